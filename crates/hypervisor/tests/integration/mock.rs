//! Two mock QMP servers with injected faults. The QMP behaviour is QEMU 10.0's.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use epochwall_hypervisor::{Driver, DriverOptions, Placement, RunState, VmNetwork};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Notify;

pub const SOURCE: usize = 0;
pub const TARGET: usize = 1;
pub const EPOCH: u64 = 7;
pub const MAC: &str = "52:54:00:00:00:05";
const NETWORK_DESCRIPTION: &str = "nic: index=0,type=nic,model=virtio-net-pci,macaddr=52:54:00:00:00:05\r
 \\ net: index=0,type=vhost-user,vhost-user0 to port\r
 \\ unused: index=0,type=vhost-user,vhost-user0 to spare\r
 \\ kernel: index=0,type=tap,ifname=tap0,script=no,downscript=no\r
";
const MEMORY_VIEWS: &str = "FlatView #0\r
 AS \"memory\", root: system\r
  00000000febfa000-00000000febfafff (prio 0, i/o): virtio-pci-device-virtio-net owner:{dev id=nic}\r
";

/// A reply's value, or its error class.
type Reply = Result<Value, &'static str>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    CrashDriver,
    Cancel,
    Kill(usize),
    /// The QMP socket fails while the process lives.
    Disconnect(usize),
    FailCopy,
    /// The target loads the VM, but its confirmation is lost, so the source resumes by itself.
    BreakReturnPath,
    LoseHandoff,
    StopStore,
    /// The guest's owner sends `stop` or `cont` to the copy that has the guest, outside the switchover.
    SetRunState(RunState),
}

#[derive(Debug)]
pub struct MockQemu {
    /// `exited` once the process is gone.
    pub run_state: &'static str,
    pub migration_status: &'static str,
    pub starts_when_loaded: bool,
    pub is_disconnected: bool,
    /// A fault, not the driver, ended the process.
    pub was_killed: bool,
    pub has_run: bool,
    pub has_announced: bool,
    /// The link of the netdev `net`.
    pub is_link_up: bool,
    pub capabilities: BTreeSet<String>,
    /// The events that precede the next reply.
    events: Vec<Value>,
    /// The `identity` of the driver's object.
    pub tag: Option<Value>,
    /// The output of `info network` and of `info qtree`.
    pub network_description: String,
    pub device_tree: String,
    pub disk_file: &'static str,
    /// The `filename` of the chardevs `port` and `spare`.
    pub chardev_filenames: [&'static str; 2],
}

#[derive(Debug)]
pub struct World {
    pub copies: [MockQemu; 2],
    pub placement: Placement,
    pub network: VmNetwork,
    /// The epoch that the next preparation stages.
    pub next_epoch: u64,
    pub options: DriverOptions,
    /// The state that the guest's owner has set last.
    pub owner_run_state: RunState,
    /// How many more queries the copy takes before its last part.
    pub remaining_pass_count: usize,
    pub is_target_agent_down: bool,
    /// The target's agent confirms a lease, but its gate does not open.
    pub is_target_partitioned: bool,
    /// The target lacks a rule change, so a cutover is not proposed until its timeout.
    pub is_target_lagging: bool,
    /// The target does not load the last part of the copy.
    pub is_final_phase_stalled: bool,
    /// During that stall, the source answers only out-of-band commands.
    pub is_monitor_blocked: bool,
    pub reverted_epoch: Option<u64>,
    pub is_release_stalled: bool,
    pub is_target_port_dead: bool,
    pub is_port_list_stalled: bool,
    /// What the source's agent says of the port of the netdev `net`.
    pub was_detached_queue_started: Option<bool>,
    /// The side whose process dies during the handoff.
    pub handoff_victim: Option<usize>,
    pub open_gate: Option<usize>,
    pub is_store_down: bool,
    pub is_handoff_lost: bool,
    is_return_path_broken: bool,
    /// The source has run since the target loaded the VM.
    pub is_target_stale: bool,
    /// Each fault with the step at which it occurs. Every request is two steps: before and after its effect.
    pub faults: Vec<(usize, Fault)>,
    pub step_count: usize,
    pub violations: Vec<String>,
    crash: Arc<Notify>,
    cancellation: Arc<Notify>,
    /// Requests that a crashed driver has already sent have no effect.
    pub is_driver_crashed: bool,
}

impl World {
    pub fn advance_step(&mut self) {
        let step = self.step_count;
        self.step_count += 1;
        for (_, fault) in self.faults.extract_if(.., |(at, _)| *at == step).collect::<Vec<_>>() {
            match fault {
                Fault::CrashDriver => {
                    self.is_driver_crashed = true;
                    self.crash.notify_one();
                }
                Fault::Cancel => self.cancellation.notify_one(),
                Fault::Kill(side) => {
                    self.copies[side].was_killed |= self.copies[side].run_state != "exited";
                    self.end_process(side);
                }
                Fault::Disconnect(side) => self.copies[side].is_disconnected = true,
                Fault::FailCopy => self.end_copy("failed"),
                Fault::BreakReturnPath => self.is_return_path_broken = true,
                Fault::LoseHandoff => self.is_handoff_lost = true,
                Fault::StopStore => self.is_store_down = true,
                Fault::SetRunState(run_state) => self.set_owner_run_state(run_state),
            }
        }
    }

    pub fn set_owner_run_state(&mut self, run_state: RunState) {
        let copy = &mut self.copies[if self.copies[TARGET].has_run { TARGET } else { SOURCE }];
        let (status, event) = match (copy.run_state, run_state) {
            ("running", RunState::Paused) => ("paused", "STOP"),
            ("paused", RunState::Running) => ("running", "RESUME"),
            _ => return,
        };
        (copy.run_state, self.owner_run_state) = (status, run_state);
        copy.events.push(json!({"event": event}));
    }

    /// Lets a copy in progress end without a driver.
    pub fn complete_copy(&mut self) {
        self.remaining_pass_count = 0;
        (0..3).for_each(|_| self.advance_copy());
    }

    pub fn end_process(&mut self, side: usize) {
        self.copies[side].run_state = "exited";
        self.end_copy("failed");
    }

    /// A source resumes by itself after a failed copy, and its target exits.
    fn end_copy(&mut self, status: &'static str) {
        let [source, target] = &mut self.copies;
        if source.migration_status == "active" {
            (source.migration_status, target.run_state) = (status, "exited");
            if source.run_state == "finish-migrate" && self.owner_run_state == RunState::Paused {
                source.run_state = "paused";
            } else if source.run_state == "finish-migrate" {
                source.run_state = "running";
                source.events.push(json!({"event": "RESUME"}));
            }
        }
    }

    fn advance_copy(&mut self) {
        let [source, target] = &mut self.copies;
        match (source.run_state, source.migration_status) {
            (_, "active") if target.run_state == "exited" => self.end_copy("failed"),
            ("running" | "paused", "active") if self.remaining_pass_count > 0 => self.remaining_pass_count -= 1,
            (status @ ("running" | "paused"), "active") => {
                let (pass, has_events) = (json!({"event": "MIGRATION_PASS"}), source.capabilities.contains("events"));
                source.events.extend(has_events.then(|| pass.clone()));
                source.events.extend((status == "running").then(|| json!({"event": "STOP"})));
                if has_events {
                    source.events.extend([json!({"event": "MIGRATION", "data": {"status": "device"}}), pass]);
                }
                source.run_state = "finish-migrate";
                target.is_link_up = source.is_link_up;
            }
            ("finish-migrate", "active") if self.is_final_phase_stalled => {}
            ("finish-migrate", "active") => {
                (source.migration_status, target.migration_status, target.run_state) =
                    ("completed", "completed", "paused");
                if target.starts_when_loaded {
                    self.resume_copy(TARGET);
                }
                if self.is_return_path_broken {
                    self.copies[SOURCE].migration_status = "failed";
                    self.resume_copy(SOURCE);
                }
            }
            ("finish-migrate", "completed") => source.run_state = "postmigrate",
            _ => {}
        }
    }

    fn resume_copy(&mut self, side: usize) {
        let is_safe = match side {
            SOURCE => !self.copies[TARGET].has_run,
            _ => !self.is_target_stale && self.copies[SOURCE].run_state != "running" && self.open_gate == Some(TARGET),
        };
        if !is_safe || self.owner_run_state == RunState::Paused {
            self.violations.push(format!("copy {side} was resumed in {self:?}"));
        }
        self.is_target_stale |= side == SOURCE;
        self.copies[side].run_state = "running";
        self.copies[side].has_run = true;
        self.copies[side].events.push(json!({"event": "RESUME"}));
    }

    fn execute_command(&mut self, side: usize, command: &str, arguments: &Value) -> Reply {
        let copy = &mut self.copies[side];
        match (command, copy.run_state, copy.migration_status) {
            ("query-status", status, _) => return Ok(json!({"status": status})),
            ("qom-get", ..) if arguments["property"] == "netdev" => return Ok("net".into()),
            ("qom-get", ..) => return copy.tag.clone().ok_or("DeviceNotFound"),
            ("qom-set", ..) => *copy.tag.as_mut().ok_or("DeviceNotFound")? = arguments["value"].clone(),
            ("object-add", ..) if copy.tag.is_none() => copy.tag = Some(arguments["identity"].clone()),
            ("query-migrate", ..) => {
                self.advance_copy();
                let status = self.copies[side].migration_status;
                return Ok(if status == "none" { json!({}) } else { json!({"status": status}) });
            }
            ("stop", "inmigrate", _) => copy.starts_when_loaded = false,
            ("query-migrate-capabilities", ..) => {
                let describe = |name| json!({"capability": name, "state": copy.capabilities.contains(name)});
                return Ok(["events", "return-path", "xbzrle"].map(describe).into());
            }
            ("migrate-set-capabilities", _, status) if status != "active" && status != "setup" => {
                for entry in arguments["capabilities"].as_array().unwrap() {
                    let name = entry["capability"].as_str().unwrap();
                    copy.capabilities.remove(name);
                    copy.capabilities.extend((entry["state"] == true).then(|| name.to_owned()));
                }
            }
            ("migrate-incoming", "inmigrate", "none") => copy.migration_status = "setup",
            ("migrate", "running" | "paused", status) if status != "active" => {
                assert!(copy.capabilities.contains("return-path"));
                self.copies.iter_mut().for_each(|copy| copy.migration_status = "active");
            }
            ("human-monitor-command", ..) => {
                return Ok(match arguments["command-line"].as_str().unwrap() {
                    "info qtree" => copy.device_tree.as_str().into(),
                    "info network" => copy.network_description.as_str().into(),
                    "info mtree -f -o" => MEMORY_VIEWS.into(),
                    "xp /1bu 0xfebfa006" => format!("00000000febfa006:   {}\r\n", u8::from(copy.is_link_up)).into(),
                    _ => "unknown command\r\n".into(),
                });
            }
            ("query-block", ..) => return Ok(json!([{"inserted": {"file": copy.disk_file}}, {"device": "empty"}])),
            ("query-chardev", ..) => {
                let filenames = [("port", copy.chardev_filenames[0]), ("spare", copy.chardev_filenames[1])];
                return Ok(filenames.map(|(label, filename)| json!({"label": label, "filename": filename})).into());
            }
            ("set_link", ..) => copy.is_link_up |= arguments["name"] == "net",
            ("yank", _, "active") => self.end_copy("failed"),
            ("migrate_cancel", ..) => self.end_copy("cancelled"),
            ("blockdev-set-active", "paused", _) => {}
            ("cont", "paused" | "postmigrate", _) => self.resume_copy(side),
            ("announce-self", ..) => copy.has_announced = copy.run_state == "running" && self.open_gate == Some(side),
            ("quit", ..) => {
                if side == TARGET && copy.has_run {
                    self.violations.push(format!("the target was ended after it had run in {self:?}"));
                }
                self.end_process(side);
            }
            _ => return Err("GenericError"),
        }
        Ok(json!({}))
    }

    fn is_reachable(&self, side: usize) -> bool {
        self.copies[side].run_state != "exited" && !self.copies[side].is_disconnected && !self.is_driver_crashed
    }
}

#[derive(Clone)]
pub struct Testbed {
    pub world: Arc<Mutex<World>>,
    directory: Arc<TempDir>,
}

impl Testbed {
    /// The servers end with the runtime.
    pub fn start(faults: &[(usize, Fault)]) -> Self {
        let create_copy = |run_state, migration_status| MockQemu {
            run_state,
            migration_status,
            starts_when_loaded: true,
            is_disconnected: false,
            was_killed: false,
            has_run: false,
            has_announced: false,
            is_link_up: true,
            capabilities: BTreeSet::new(),
            events: Vec::new(),
            tag: None,
            network_description: NETWORK_DESCRIPTION.to_owned(),
            device_tree: format!("      dev: virtio-net-pci, id \"nic\"\r\n        mac = \"{MAC}\"\r\n"),
            disk_file: "/disks/vm",
            chardev_filenames: ["unix:/port,server=on", "disconnected:unix:/spare,server=on"],
        };
        let world = World {
            // The source still reports the migration that brought the VM there.
            copies: [create_copy("running", "completed"), create_copy("inmigrate", "none")],
            placement: Placement::OnSource,
            network: VmNetwork { macs: [MAC.parse().unwrap()].into(), ..VmNetwork::default() },
            next_epoch: EPOCH,
            options: DriverOptions { pause_timeout: Duration::from_secs(600), run_state: None, link_setting: None },
            owner_run_state: RunState::Running,
            remaining_pass_count: 0,
            is_target_agent_down: false,
            is_target_partitioned: false,
            is_target_lagging: false,
            is_final_phase_stalled: false,
            is_monitor_blocked: false,
            reverted_epoch: None,
            is_release_stalled: false,
            is_target_port_dead: false,
            is_port_list_stalled: false,
            was_detached_queue_started: None,
            handoff_victim: None,
            open_gate: Some(SOURCE),
            is_store_down: false,
            is_handoff_lost: false,
            is_return_path_broken: false,
            is_target_stale: false,
            faults: faults.to_vec(),
            step_count: 0,
            violations: Vec::new(),
            crash: Arc::default(),
            cancellation: Arc::default(),
            is_driver_crashed: false,
        };
        let testbed = Self { world: Arc::new(Mutex::new(world)), directory: Arc::new(TempDir::new().unwrap()) };
        for side in [SOURCE, TARGET] {
            let (listener, testbed) = (UnixListener::bind(testbed.get_socket(side)).unwrap(), testbed.clone());
            tokio::spawn(async move {
                loop {
                    let _ = testbed.serve_client(side, listener.accept().await.unwrap().0).await;
                }
            });
        }
        testbed
    }

    /// Restores the store, the sockets and the driver, and discards the faults that have not occurred.
    pub fn repair_faults(&self) {
        let mut world = self.world.lock();
        world.is_store_down = false;
        world.is_driver_crashed = false;
        world.faults.clear();
        world.copies.iter_mut().for_each(|copy| copy.is_disconnected = false);
    }

    fn get_socket(&self, side: usize) -> PathBuf {
        self.directory.path().join(side.to_string())
    }

    pub fn create_driver(&self) -> Driver<Self> {
        let options = self.world.lock().options;
        Driver::new(self.clone(), "vm".parse().unwrap(), self.get_socket(SOURCE), self.get_socket(TARGET), options)
    }

    /// Gives the next runs the owner's `--run-state`, if `result` is an error that asks for it.
    fn answer_run_state_request<T>(&self, result: &Result<T>) -> bool {
        let mut world = self.world.lock();
        let is_requested = world.options.run_state.is_none()
            && result.as_ref().is_err_and(|error| format!("{error:#}").contains("no command has recorded"));
        if is_requested {
            world.options.run_state = Some(world.owner_run_state);
        }
        is_requested
    }

    /// Runs `--roll-back`, and repeats it with `--run-state` if it asks for that.
    pub async fn roll_back(&self) -> Result<RunState> {
        let result = self.create_driver().abort_migration().await;
        if self.answer_run_state_request(&result) { self.create_driver().abort_migration().await } else { result }
    }

    /// Like [`Self::run_driver_once`], and repeats the command with `--run-state` if it asks for that.
    pub async fn run_driver(&self) -> Option<Result<u64>> {
        let result = self.run_driver_once().await?;
        if self.answer_run_state_request(&result) { self.run_driver_once().await } else { Some(result) }
    }

    /// Returns `None` if the driver crashed.
    pub async fn run_driver_once(&self) -> Option<Result<u64>> {
        let (crash, cancellation) = {
            let mut world = self.world.lock();
            (world.crash, world.cancellation, world.is_driver_crashed) = Default::default();
            (world.crash.clone(), world.cancellation.clone())
        };
        tokio::select! {
            biased;
            () = crash.notified() => None,
            result = self.create_driver().migrate_vm("tcp:192.0.2.1:4444", cancellation.notified()) => {
                Some(result.map(|report| report.epoch))
            }
        }
    }

    async fn serve_client(&self, side: usize, stream: UnixStream) -> Result<()> {
        let mut lines = BufReader::new(stream).lines();
        lines.get_mut().write_all(b"{\"QMP\": {\"capabilities\": []}}\r\n").await?;
        while let Some(line) = lines.next_line().await? {
            let request: Value = serde_json::from_str(&line)?;
            let is_blocked = {
                let world = self.world.lock();
                world.is_monitor_blocked && world.copies[side].run_state == "finish-migrate"
            };
            let Some(command) = request["execute"].as_str().filter(|_| !is_blocked).or(request["exec-oob"].as_str())
            else {
                continue;
            };
            let (events, result) = self.answer_command(side, command, &request["arguments"])?;
            let reply = match result {
                Ok(result) => json!({"return": result, "id": request["id"]}),
                Err(class) => json!({"error": {"class": class, "desc": "invalid state"}, "id": request["id"]}),
            };
            let messages = events.into_iter().chain([json!({"event": "MIGRATION"}), reply]);
            lines
                .get_mut()
                .write_all(String::from_iter(messages.map(|message| format!("{message}\r\n"))).as_bytes())
                .await?;
            ensure!(request["execute"] != "quit");
        }
        Ok(())
    }

    /// Returns the events that precede the reply, and the reply.
    fn answer_command(&self, side: usize, command: &str, arguments: &Value) -> Result<(Vec<Value>, Reply)> {
        let mut world = self.world.lock();
        ensure!(world.is_reachable(side));
        if command == "qmp_capabilities" {
            world.copies[side].events.clear();
            return Ok((Vec::new(), Ok(json!({}))));
        }
        world.advance_step();
        ensure!(world.is_reachable(side));
        let result = world.execute_command(side, command, arguments);
        let events = std::mem::take(&mut world.copies[side].events);
        world.advance_step();
        ensure!(world.is_reachable(side) || (command == "quit" && !world.copies[side].is_disconnected));
        Ok((events, result))
    }
}
