//! `epochwall port` and `epochwall local`, which call the agent of this host.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use epochwall_client::local::{
    AGENT_SOCKET_NAME, AgentClient, AgentStatus, FrameVerdict, GateStatus, Port, PortSpec, ReplayQuery, VmCounters,
};
use epochwall_client::{DEFAULT_TIMEOUT_MS, MAX_BODY_BYTES, MAX_TIMEOUT_MS};
use epochwall_host_network::{PlugSpec, plug_port, unplug_port};
use epochwall_policy::{Direction, Id};
use serde::Serialize;

use super::output::{format_fields, format_optional, format_table, print_diagnostic, print_line};
use super::traffic::{format_counts, format_drops};

#[derive(Subcommand)]
pub enum PortCommand {
    /// Connect a VM's NIC to a bridge through its filter: create the TAP and an uplink, attach them, and set them up
    Plug {
        vm: Id,
        /// One of the VM's additional NICs [default: the primary NIC]
        #[arg(long, value_name = "ID")]
        nic: Option<Id>,
        /// The VM's TAP. It is created if it is missing, and taken off the bridge if it is a member
        #[arg(long, value_name = "INTERFACE")]
        tap: String,
        /// A Linux bridge, or one of Open vSwitch
        #[arg(long)]
        bridge: String,
        /// The MTU of the TAP and the uplink [default: the bridge's, or an existing TAP's if that is larger]
        #[arg(long, value_name = "BYTES")]
        mtu: Option<u32>,
        /// With Open vSwitch: the name of the NIC's logical switch port in OVN
        #[arg(long, value_name = "NAME")]
        iface_id: Option<String>,
        /// With Open vSwitch: the VLAN of which the uplink is an access port
        #[arg(long, value_name = "ID")]
        vlan: Option<u16>,
        /// Create the TAP for a NIC with several queues
        #[arg(long)]
        multi_queue: bool,
        /// The user who may open a created TAP without CAP_NET_ADMIN [default: this command's user]
        #[arg(long, value_name = "USER")]
        tap_owner: Option<String>,
        #[command(flatten)]
        adoption: AdoptionOption,
    },
    /// Detach the port of a VM's NIC, and delete the interfaces that `port plug` has created
    Unplug {
        vm: Id,
        /// One of the VM's additional NICs [default: the primary NIC]
        #[arg(long, value_name = "ID")]
        nic: Option<Id>,
    },
    /// Filter a VM's NIC between existing interfaces or vhost-user sockets, and disconnect them from the host's own network stack
    #[command(group = ArgGroup::new("guest").required(true), group = ArgGroup::new("network").required(true))]
    Attach {
        vm: Id,
        /// One of the VM's additional NICs [default: the primary NIC]
        #[arg(long, value_name = "ID")]
        nic: Option<Id>,
        /// The VM's TAP, which must not be in a bridge
        #[arg(long, group = "guest", value_name = "INTERFACE")]
        tap: Option<String>,
        /// The vhost-user socket on which the VM's hypervisor listens, or will listen
        #[arg(long, group = "guest", value_name = "SOCKET")]
        vhost_user: Option<PathBuf>,
        /// This NIC's own way to the network: one end of a veth pair, or a TAP in a bridge
        #[arg(long, group = "network", value_name = "INTERFACE")]
        uplink: Option<String>,
        /// The vhost-user socket on which a user-space switch listens for this NIC, as a virtio-user front end
        #[arg(long, group = "network", value_name = "SOCKET")]
        uplink_vhost_user: Option<PathBuf>,
        /// The vhost-user socket on which the agent listens for a switch, such as a dpdkvhostuserclient port of Open vSwitch
        #[arg(long, group = "network", value_name = "SOCKET")]
        uplink_vhost_user_server: Option<PathBuf>,
        /// The pairs of queues of that socket, up to 8 [default: 1]
        #[arg(long, value_name = "COUNT")]
        uplink_queues: Option<usize>,
        #[command(flatten)]
        adoption: AdoptionOption,
    },
    /// Stop forwarding for a VM's NIC
    Detach {
        vm: Id,
        /// One of the VM's additional NICs [default: the primary NIC]
        #[arg(long, value_name = "ID")]
        nic: Option<Id>,
    },
    /// List the attached ports
    List,
    /// Judge the frames of a pcap or pcapng file by a VM's current rules; nothing is transmitted
    Replay {
        vm: Id,
        file: PathBuf,
        /// ingress or egress [default: egress for frames from the VM's MAC address, otherwise ingress]
        #[arg(long, value_parser = super::vm::parse_direction)]
        direction: Option<Direction>,
        /// One of the VM's additional NICs [default: the primary NIC]
        #[arg(long, value_name = "ID")]
        nic: Option<Id>,
    },
}

#[derive(Args)]
pub struct AdoptionOption {
    /// Keep the permitted connections of a running guest, if it sends on them within this time, of up to 24 hours. Only
    /// for the NIC's first port, once the VM is placed on this host
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    adopt_connections: Option<Duration>,
}

#[derive(Subcommand)]
pub enum LocalCommand {
    /// Show the session, the lease and every gate
    Status,
    /// Close the gate of a paused VM and hand it off to the staged target; needs no store
    Release {
        vm: Id,
        /// The staged epoch
        #[arg(long)]
        epoch: u64,
    },
    /// Wait until a VM's gate is open
    Wait {
        vm: Id,
        /// The lowest epoch that counts
        #[arg(long, default_value_t = 0)]
        epoch: u64,
        #[arg(long, default_value_t = DEFAULT_TIMEOUT_MS, value_name = "MS")]
        #[arg(value_parser = clap::value_parser!(u64).range(..=MAX_TIMEOUT_MS))]
        timeout_ms: u64,
    },
    /// Show a VM's packet counters and the hits of each rule
    Counters { vm: Id },
    /// Show a sample of a VM's recent drops
    Drops { vm: Id },
    /// Replace the agent by a new process of the installed binary, keeping its session, ports and connections
    Restart,
}

#[derive(Serialize)]
struct Unplugging<'a> {
    vm: &'a Id,
    nic: Option<&'a Id>,
    was_plugged: bool,
}

/// A family of commands with the options that find the agent.
#[derive(Args)]
pub struct LocalGroup<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    /// The agent's data directory
    #[arg(long, global = true, env = "EPOCHWALL_DATA_DIRECTORY", default_value = "/var/lib/epochwall/agent")]
    data_directory: PathBuf,
    /// Print JSON for scripts
    #[arg(long, global = true)]
    json: bool,
}

impl<C: Subcommand> LocalGroup<C> {
    fn call_agent<T: Serialize, E: Into<anyhow::Error>>(
        &self,
        call: impl AsyncFnOnce(AgentClient) -> Result<T, E>,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        let agent = AgentClient::new(self.data_directory.join(AGENT_SOCKET_NAME));
        let value = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(call(agent))
            .map_err(Into::into)?;
        print_line(&if self.json { serde_json::to_string(&value)? } else { format_text(&value) })
    }
}

impl LocalGroup<PortCommand> {
    pub fn run(&self) -> Result<()> {
        match &self.command {
            PortCommand::Plug { vm, nic, tap, bridge, mtu, iface_id, vlan, multi_queue, tap_owner, adoption } => {
                let spec = PlugSpec {
                    tap: tap.clone(),
                    bridge: bridge.clone(),
                    mtu: *mtu,
                    iface_id: iface_id.clone(),
                    vlan: *vlan,
                    is_multi_queue: *multi_queue,
                    tap_owner: tap_owner.clone(),
                    adopt_connections: adoption.adopt_connections,
                    refuses_member: false,
                };
                let plug = async |agent| plug_port(&agent, vm, nic.as_ref(), &spec).await.inspect(print_warnings);
                self.call_agent(plug, |port| format!("{}: plugged into {bridge}", format_port_id(port)))
            }
            PortCommand::Unplug { vm, nic } => {
                let unplug = async |agent| {
                    let was_plugged = unplug_port(&agent, vm, nic.as_ref()).await?;
                    anyhow::Ok(Unplugging { vm, nic: nic.as_ref(), was_plugged })
                };
                self.call_agent(unplug, |result| {
                    let outcome = if result.was_plugged { "unplugged" } else { "was not plugged" };
                    format!("{}: {outcome}", format_nic_id(vm, nic.as_ref()))
                })
            }
            PortCommand::Attach {
                vm,
                nic,
                tap,
                vhost_user,
                uplink,
                uplink_vhost_user,
                uplink_vhost_user_server,
                uplink_queues,
                adoption,
            } => {
                let resolve_path = |path: &Option<PathBuf>| path.as_ref().map(std::path::absolute).transpose();
                let spec = PortSpec {
                    tap: tap.clone(),
                    vhost_user: resolve_path(vhost_user)?,
                    uplink: uplink.clone(),
                    uplink_vhost_user: resolve_path(uplink_vhost_user)?,
                    uplink_vhost_user_server: resolve_path(uplink_vhost_user_server)?,
                    uplink_queues: *uplink_queues,
                    adopt_connections_ms: adoption
                        .adopt_connections
                        .map(|period| period.as_millis().try_into().unwrap_or(u64::MAX)),
                };
                let attach =
                    async |agent: AgentClient| agent.attach_port(vm, nic.as_ref(), &spec).await.inspect(print_warnings);
                self.call_agent(attach, |port| format!("{}: attached", format_port_id(port)))
            }
            PortCommand::Detach { vm, nic } => {
                let detach = async |agent: AgentClient| agent.detach_port(vm, nic.as_ref()).await;
                self.call_agent(detach, |port| format!("{}: detached", format_port_id(port)))
            }
            PortCommand::List => self.call_agent(async |agent| agent.list_ports().await, |ports| format_ports(ports)),
            PortCommand::Replay { vm, file, direction, nic } => {
                let capture = read_capture_file(file).with_context(|| format!("cannot read {}", file.display()))?;
                let query = ReplayQuery { direction: *direction, nic: nic.clone() };
                let replay = async |agent: AgentClient| agent.replay_capture(vm, &query, capture).await;
                self.call_agent(replay, |verdicts| format_verdicts(verdicts))
            }
        }
    }
}

impl LocalGroup<LocalCommand> {
    pub fn run(&self) -> Result<()> {
        let format_gate = |gate: &GateStatus| format_gates(std::slice::from_ref(gate));
        match &self.command {
            LocalCommand::Status => self.call_agent(async |agent| agent.get_status().await, format_status),
            LocalCommand::Release { vm, epoch } => {
                self.call_agent(async |agent| agent.release_vm(vm, *epoch).await, format_gate)
            }
            LocalCommand::Wait { vm, epoch, timeout_ms } => {
                let timeout = Duration::from_millis(*timeout_ms);
                self.call_agent(async |agent| agent.wait_until_open(vm, *epoch, timeout).await, format_gate)
            }
            LocalCommand::Counters { vm } => {
                self.call_agent(async |agent| agent.get_counters(vm).await, format_counters)
            }
            LocalCommand::Drops { vm } => {
                self.call_agent(async |agent| agent.list_drops(vm).await, |drops| format_drops(drops))
            }
            LocalCommand::Restart => self.call_agent(async |agent| agent.restart_agent().await, format_status),
        }
    }
}

fn read_capture_file(path: &Path) -> Result<Vec<u8>> {
    let mut capture = Vec::new();
    File::open(path)?.take(MAX_BODY_BYTES as u64 + 1).read_to_end(&mut capture)?;
    ensure!(capture.len() <= MAX_BODY_BYTES, "it exceeds {} MiB; split it with `editcap -c`", MAX_BODY_BYTES >> 20);
    Ok(capture)
}

fn print_warnings(port: &Port) {
    port.warnings.iter().for_each(|warning| print_diagnostic(&format!("warning: {warning}")));
}

fn format_port_id(port: &Port) -> String {
    format_nic_id(&port.vm, port.nic.as_ref())
}

fn format_nic_id(vm: &Id, nic: Option<&Id>) -> String {
    nic.map_or_else(|| vm.to_string(), |nic| format!("{vm}/{nic}"))
}

fn format_port_side(interface: &Option<String>, socket: &Option<PathBuf>) -> String {
    format_optional(interface.clone().or(socket.as_ref().map(|path| path.display().to_string())))
}

fn format_ports(ports: &[Port]) -> String {
    let rows = ports.iter().map(|port| {
        let reason = port.drop_reason.as_ref().or(port.disconnections.first());
        let state = match (reason, port.warnings.first()) {
            (Some(reason), _) => format!("drops all: {reason}"),
            (None, Some(warning)) => format!("lossy: {warning}"),
            (None, None) => match port.adoption.filter(|adoption| adoption.remaining_ms > 0) {
                Some(adoption) => format!(
                    "open; adopts for {} s more, {} so far",
                    adoption.remaining_ms.div_ceil(1000),
                    adoption.adopted_connections
                ),
                None => "open".to_owned(),
            },
        };
        let flow_cache = match &port.flow_cache.reason {
            _ if port.flow_cache.is_used => format!("{} frames", port.flow_cache.forwarded),
            Some(reason) => format!("off: {reason}"),
            None => "off".to_owned(),
        };
        let [received, transmitted, receive_errors, transmit_errors] =
            [port.received, port.transmitted, port.receive_errors, port.transmit_errors].map(|count| count.to_string());
        [
            format_port_id(port),
            format_port_side(&port.spec.tap, &port.spec.vhost_user),
            format_port_side(
                &port.spec.uplink,
                &port.spec.uplink_vhost_user.clone().or(port.spec.uplink_vhost_user_server.clone()),
            ),
            received,
            transmitted,
            transmit_errors,
            receive_errors,
            state,
            flow_cache,
        ]
    });
    format_table(
        [
            "VM",
            "GUEST",
            "UPLINK",
            "RECEIVED",
            "TRANSMITTED",
            "TRANSMIT ERRORS",
            "RECEIVE ERRORS",
            "STATE",
            "FLOW CACHE",
        ],
        rows,
    )
}

/// Frames are numbered from 1, as in Wireshark.
fn format_verdicts(verdicts: &[FrameVerdict]) -> String {
    let rows = verdicts.iter().zip(1..).map(|(FrameVerdict { direction, drop_reason }, number): (_, u64)| {
        [number.to_string(), direction.to_string(), drop_reason.as_deref().unwrap_or("forwarded").to_owned()]
    });
    format_table(["FRAME", "DIRECTION", "VERDICT"], rows)
}

fn format_status(status: &AgentStatus) -> String {
    let fields = format_fields([
        ("host", status.host.to_string()),
        ("process", status.process_id.to_string()),
        ("session", format_optional(status.session)),
        ("lease", format!("{} ms left", status.lease_remaining_ms)),
    ]);
    format!("{fields}\n\n{}", format_gates(&status.gates))
}

fn format_gates(gates: &[GateStatus]) -> String {
    let rows = gates.iter().map(|gate| {
        [
            gate.vm.to_string(),
            gate.epoch.to_string(),
            format!("{:?}", gate.grant).to_lowercase(),
            if gate.is_ready { "ready" } else { "loading" }.to_owned(),
            if gate.is_open { "open" } else { "closed" }.to_owned(),
            format_optional(gate.version),
        ]
    });
    format_table(["VM", "EPOCH", "GRANT", "RULES", "GATE", "VERSION"], rows)
}

fn format_counters(counters: &VmCounters) -> String {
    let VmCounters { connections, created_connections, evicted_connections, .. } = counters;
    let fields = format_fields([
        ("ingress", format_counts(&counters.ingress)),
        ("egress", format_counts(&counters.egress)),
        ("connections", format!("{connections} tracked, {created_connections} created, {evicted_connections} evicted")),
    ]);
    let rows =
        counters.rules.iter().map(|rule| [rule.policy.to_string(), rule.rule.to_string(), rule.hits.to_string()]);
    format!("{fields}\n\n{}", format_table(["POLICY", "RULE", "HITS"], rows))
}
