//! Two mock QMP servers and a model of the firewall, with one injected fault. The QMP behaviour is QEMU 10.0's.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use epochwall_hypervisor::{Driver, Firewall, NicPort, Placement, VmNetwork};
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
    /// The netdevs whose links were set up.
    pub raised_links: Vec<Value>,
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
    next_epoch: u64,
    pub is_target_agent_down: bool,
    /// The target's agent confirms a lease, but its gate does not open.
    pub is_target_partitioned: bool,
    /// The target lacks a rule change, so a cutover is not proposed until its timeout.
    pub is_target_lagging: bool,
    /// The target does not load the last part of the copy.
    pub is_final_phase_stalled: bool,
    reverted_epoch: Option<u64>,
    pub is_release_stalled: bool,
    pub is_target_port_dead: bool,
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
    is_driver_crashed: bool,
}

impl World {
    fn advance_step(&mut self) {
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
            }
        }
    }

    fn end_process(&mut self, side: usize) {
        self.copies[side].run_state = "exited";
        self.end_copy("failed");
    }

    /// A source resumes by itself after a failed copy, and its target exits.
    fn end_copy(&mut self, status: &'static str) {
        let [source, target] = &mut self.copies;
        if source.migration_status == "active" {
            (source.migration_status, target.run_state) = (status, "exited");
            if source.run_state != "exited" {
                source.run_state = "running";
            }
        }
    }

    fn advance_copy(&mut self) {
        let [source, target] = &mut self.copies;
        match (source.run_state, source.migration_status) {
            (_, "active") if target.run_state == "exited" => self.end_copy("failed"),
            ("running", "active") => source.run_state = "finish-migrate",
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
        if !is_safe {
            self.violations.push(format!("copy {side} was resumed in {self:?}"));
        }
        self.is_target_stale |= side == SOURCE;
        self.copies[side].run_state = "running";
        self.copies[side].has_run = true;
    }

    /// Returns the reply's value, or its error class.
    fn execute_command(&mut self, side: usize, command: &str, arguments: &Value) -> Result<Value, &'static str> {
        let copy = &mut self.copies[side];
        match (command, copy.run_state, copy.migration_status) {
            ("query-status", status, _) => return Ok(json!({"status": status})),
            ("qom-get", ..) => return copy.tag.clone().ok_or("DeviceNotFound"),
            ("qom-set", ..) => *copy.tag.as_mut().ok_or("DeviceNotFound")? = arguments["value"].clone(),
            ("object-add", ..) if copy.tag.is_none() => copy.tag = Some(arguments["identity"].clone()),
            ("query-migrate", ..) => {
                self.advance_copy();
                let status = self.copies[side].migration_status;
                return Ok(if status == "none" { json!({}) } else { json!({"status": status}) });
            }
            ("stop", "inmigrate", _) => copy.starts_when_loaded = false,
            ("migrate-set-capabilities", _, status) if status != "active" && status != "setup" => {}
            ("migrate-incoming", "inmigrate", "none") => copy.migration_status = "setup",
            ("migrate", "running", status) if status != "active" => {
                self.copies.iter_mut().for_each(|copy| copy.migration_status = "active");
            }
            ("human-monitor-command", ..) if arguments["command-line"] == "info qtree" => {
                return Ok(copy.device_tree.as_str().into());
            }
            ("human-monitor-command", ..) => return Ok(copy.network_description.as_str().into()),
            ("query-block", ..) => return Ok(json!([{"inserted": {"file": copy.disk_file}}, {"device": "empty"}])),
            ("query-chardev", ..) => {
                let filenames = [("port", copy.chardev_filenames[0]), ("spare", copy.chardev_filenames[1])];
                return Ok(filenames.map(|(label, filename)| json!({"label": label, "filename": filename})).into());
            }
            ("set_link", ..) => copy.raised_links.push(arguments["name"].clone()),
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
            raised_links: Vec::new(),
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
            is_target_agent_down: false,
            is_target_partitioned: false,
            is_target_lagging: false,
            is_final_phase_stalled: false,
            reverted_epoch: None,
            is_release_stalled: false,
            is_target_port_dead: false,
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
        Driver::new(self.clone(), "vm".parse().unwrap(), self.get_socket(SOURCE), self.get_socket(TARGET))
    }

    /// Returns `None` if the driver crashed.
    pub async fn run_driver(&self) -> Option<Result<u64>> {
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
            let reply = match self.answer_command(side, request["execute"].as_str().unwrap(), &request["arguments"])? {
                Ok(result) => json!({"return": result, "id": request["id"]}),
                Err(class) => json!({"error": {"class": class, "desc": "invalid state"}, "id": request["id"]}),
            };
            lines.get_mut().write_all(format!("{}\r\n{reply}\r\n", json!({"event": "MIGRATION"})).as_bytes()).await?;
            ensure!(request["execute"] != "quit");
        }
        Ok(())
    }

    fn answer_command(&self, side: usize, command: &str, arguments: &Value) -> Result<Result<Value, &'static str>> {
        let mut world = self.world.lock();
        ensure!(world.is_reachable(side));
        if command == "qmp_capabilities" {
            return Ok(Ok(json!({})));
        }
        world.advance_step();
        ensure!(world.is_reachable(side));
        let result = world.execute_command(side, command, arguments);
        world.advance_step();
        ensure!(world.is_reachable(side) || (command == "quit" && !world.copies[side].is_disconnected));
        Ok(result)
    }

    async fn call_firewall<T>(&self, needs_store: bool, call: impl FnOnce(&mut World) -> Result<T>) -> Result<T> {
        tokio::task::yield_now().await;
        let mut world = self.world.lock();
        let is_available = |world: &World| !(world.is_driver_crashed || (needs_store && world.is_store_down));
        world.advance_step();
        ensure!(is_available(&world), "the store is unavailable");
        let result = call(&mut world);
        world.advance_step();
        ensure!(is_available(&world), "the store is unavailable");
        result
    }
}

impl Firewall for Testbed {
    async fn check_hosts(&self) -> Result<()> {
        self.call_firewall(false, |_| Ok(())).await
    }

    async fn read_network(&self) -> Result<VmNetwork> {
        self.call_firewall(false, |world| Ok(world.network.clone())).await
    }

    async fn list_source_ports(&self) -> Vec<NicPort> {
        self.world.lock().network.source_nics.clone()
    }

    async fn find_dead_target_port(&self, expected: &[NicPort]) -> Option<String> {
        let world = self.world.lock();
        (world.is_target_port_dead || expected.iter().any(|port| !port.is_among(&world.network.target_nics)))
            .then(|| "the port is disconnected".to_owned())
    }

    async fn check_source_agent(&self) -> Result<()> {
        self.call_firewall(false, |world| (world.open_gate == Some(SOURCE)).then_some(()).context("the gate is closed"))
            .await
    }

    async fn check_target_agent(&self) -> Result<()> {
        self.call_firewall(false, |world| (!world.is_target_agent_down).then_some(()).context("the agent is down"))
            .await
    }

    async fn read_placement(&self) -> Result<Placement> {
        // Without the store, only the target agent's grant is known.
        let needs_store = matches!(self.world.lock().placement, Placement::OnSource | Placement::Aborted(_));
        self.call_firewall(needs_store, |world| Ok(world.placement)).await
    }

    async fn stage_target(&self) -> Result<u64> {
        let needs_store = !matches!(self.world.lock().placement, Placement::Staged(_));
        self.call_firewall(needs_store, |world| {
            if needs_store {
                world.placement = Placement::Staged(world.next_epoch);
                world.next_epoch += 1;
            }
            Ok(world.placement.get_epoch().unwrap())
        })
        .await
    }

    async fn hand_off(&self, epoch: u64) -> Result<()> {
        if self.world.lock().is_release_stalled {
            std::future::pending::<()>().await;
        }
        self.call_firewall(false, |world| {
            ensure!(
                world.placement == Placement::Staged(epoch) && !world.is_target_agent_down,
                "the release is refused"
            );
            world.handoff_victim.into_iter().for_each(|side| world.end_process(side));
            world.open_gate = if world.is_handoff_lost { None } else { Some(TARGET) };
            ensure!(!world.is_handoff_lost, "the target's gate did not open");
            Ok(())
        })
        .await
    }

    async fn is_handed_off(&self, _epoch: u64) -> Result<bool> {
        self.call_firewall(false, |world| Ok(world.open_gate == Some(TARGET))).await
    }

    async fn propose_cutover(&self, _epoch: u64) -> Result<()> {
        ensure!(!self.world.lock().is_target_lagging, "the target lacks a rule change");
        Ok(())
    }

    async fn is_cutover_blocked(&self) -> bool {
        self.world.lock().open_gate != Some(TARGET)
    }

    async fn cut_over(&self, epoch: u64) -> Result<u64> {
        self.call_firewall(true, |world| {
            if world.is_target_lagging {
                world.violations.push("the paused VM waited for the whole timeout of a cutover".to_owned());
                anyhow::bail!("the cutover timed out");
            }
            let is_accepted = [Placement::Staged(epoch), Placement::OnTarget(epoch)].contains(&world.placement);
            ensure!(is_accepted, "the migration was aborted");
            (world.placement, world.open_gate) = (
                Placement::OnTarget(epoch),
                (!world.is_target_agent_down && !world.is_target_partitioned).then_some(TARGET),
            );
            world.open_gate.map(|_| epoch).context("the target's gate did not open")
        })
        .await
    }

    async fn abort_migration(&self, epoch: u64) -> Result<()> {
        ensure!(self.world.lock().placement != Placement::OnTarget(epoch), "the migration was cut over");
        self.return_to_source(epoch).await
    }

    async fn return_to_source(&self, epoch: u64) -> Result<()> {
        self.call_firewall(true, |world| {
            let is_reverted = world.placement == Placement::OnSource && world.reverted_epoch == Some(epoch);
            ensure!(is_reverted || world.placement.get_epoch() == Some(epoch), "epoch {epoch} is not staged");
            let is_cut_over = is_reverted || world.placement == Placement::OnTarget(epoch);
            world.reverted_epoch = is_cut_over.then_some(epoch);
            world.placement = if is_cut_over { Placement::OnSource } else { Placement::Aborted(epoch) };
            world.open_gate = Some(SOURCE);
            Ok(())
        })
        .await
    }
}
