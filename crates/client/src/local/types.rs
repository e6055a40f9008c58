//! The JSON types of an agent's local API.

use std::collections::BTreeMap;
use std::path::PathBuf;

use epochwall_policy::{Direction, Id, MacAddress, PacketHeader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgentStatus {
    pub host: Id,
    pub process_id: u32,
    /// Null while the agent has no session.
    pub session: Option<u64>,
    /// 0 without a valid lease, and then nothing is forwarded.
    pub lease_remaining_ms: u64,
    pub gates: Vec<GateStatus>,
}

/// The host's newest grant on one VM.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GateStatus {
    pub vm: Id,
    pub epoch: u64,
    pub grant: GrantState,
    /// The complete rule set is indexed.
    pub is_ready: bool,
    /// The gate is open at `epoch`, under a valid lease.
    pub is_open: bool,
    /// The rule version of an open gate.
    pub version: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GrantState {
    Staged,
    Pending,
    Active,
    Revoked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GrantQuery {
    /// Lists only this VM.
    pub vm: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostGrants {
    /// Without a session, the agent does not know its VMs, and `grants` is empty.
    pub has_session: bool,
    pub grants: Vec<VmGrant>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VmGrant {
    #[serde(flatten)]
    pub gate: GateStatus,
    /// The epoch that is staged or pending on another host.
    pub successor_epoch: Option<u64>,
    pub nics: Vec<GuestNic>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GuestNic {
    /// Null for the primary NIC.
    pub id: Option<Id>,
    pub mac: Option<MacAddress>,
    pub network: Option<Id>,
}

/// How the hypervisor's part of the migration with the staged `epoch` has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MigrationReport {
    pub epoch: u64,
    /// True asks for the cutover, and counts on the source only after its release. False asks for the abort.
    pub has_arrived: bool,
}

/// The hypervisor copies the guest for the staged `epoch`, so the store does not abort that migration.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopyReport {
    pub epoch: u64,
    /// How long the report holds. Without it, the report holds until the next one.
    pub timeout_ms: Option<u32>,
}

/// The detachment of a vhost-user port from a connected QEMU.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detachment {
    pub vhost_user: PathBuf,
    /// QEMU starts the queues only while the guest runs, has a driver for the NIC, and has its link up.
    pub was_queue_started: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The hypervisor is to cancel the copy, or not to start it.
    pub is_abort_requested: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenQuery {
    /// The lowest epoch that counts.
    #[serde(default)]
    pub epoch: u64,
    pub timeout_ms: Option<u64>,
}

/// Each side of a port has either an interface or a vhost-user socket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PortSpec {
    /// The interface that leads to the VM.
    pub tap: Option<String>,
    /// The absolute path of the socket on which the VM's hypervisor listens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vhost_user: Option<PathBuf>,
    /// The interface that leads to the network.
    pub uplink: Option<String>,
    /// The absolute path of the socket on which a user-space switch listens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_vhost_user: Option<PathBuf>,
    /// The absolute path of the socket on which the agent listens for a user-space switch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_vhost_user_server: Option<PathBuf>,
    /// With `uplink_vhost_user_server`: the pairs of queues, 1 by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_queues: Option<usize>,
    /// Only in the request for a NIC's first port: for how long the connections of the running guest get entries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub adopt_connections_ms: Option<u64>,
}

/// The longest `adopt_connections_ms`.
pub const MAX_ADOPTION_MS: u64 = 24 * 60 * 60 * 1000;

/// The adoption that a port has started in this agent process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdoptionStatus {
    /// 0 once it has ended.
    pub remaining_ms: u64,
    pub adopted_connections: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Port {
    pub vm: Id,
    /// Null for the VM's primary NIC.
    pub nic: Option<Id>,
    #[serde(flatten)]
    pub spec: PortSpec,
    /// The path of each vhost-user socket without a peer, and the name of each interface that is deleted or down, with the reason.
    #[serde(default)]
    pub disconnections: Vec<String>,
    /// Why large frames are lost, as with different MTUs. The answer to an attachment also says if the TAP was up without a filter.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Frames in both directions, counted by this agent process.
    pub received: u64,
    pub transmitted: u64,
    /// Frames that passed the filter, and that an interface refused because it was down or full, or its MTU was too low.
    pub transmit_errors: u64,
    /// Frames that were lost before the filter, mostly because the port's queue was full.
    pub receive_errors: u64,
    /// Frames that were still queued when the gate opened.
    pub discarded: u64,
    /// `gate_closed`, `identity_undeclared` or `lease_expired` while the VM's or the host's state makes the port drop every frame.
    pub drop_reason: Option<String>,
    #[serde(default)]
    pub flow_cache: FlowCacheStatus,
    #[serde(default)]
    pub adoption: Option<AdoptionStatus>,
}

/// Whether the kernel forwards the frames of a port's permitted connections.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FlowCacheStatus {
    pub is_used: bool,
    /// Why it is not used. An agent of release 0.3 gives no reason.
    pub reason: Option<String>,
    /// Those of the port's received and transmitted frames that the kernel has forwarded.
    pub forwarded: u64,
}

/// What this agent process has counted for one VM since its epoch began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VmCounters {
    pub ingress: PacketCounts,
    pub egress: PacketCounts,
    /// Includes expired connections whose entries have not been reused.
    pub connections: u64,
    pub created_connections: u64,
    pub evicted_connections: u64,
    /// The current rules that have any hits.
    pub rules: Vec<RuleHits>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PacketCounts {
    pub forwarded: u64,
    /// By drop reason.
    pub dropped: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuleHits {
    pub policy: Id,
    pub rule: Id,
    /// New connections, and packets that belong to no tracked connection.
    pub hits: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DroppedPacket {
    /// Counts the VM's logged drops from 1.
    pub sequence: u64,
    pub unix_time_ms: u64,
    pub version: u64,
    pub direction: Direction,
    pub reason: String,
    /// `source`, `destination`, `protocol`, `source_port` and `destination_port`; for ICMP, the ports are its type and code.
    /// Null if the frame has no readable transport header.
    #[schema(value_type = Option<Object>)]
    pub header: Option<PacketHeader>,
    /// The policy whose `deny` rule matched.
    pub policy: Option<Id>,
    /// That rule, unless it has since been changed or removed.
    pub rule: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplayQuery {
    /// By default, a frame from the VM's `mac` is egress and any other is ingress.
    pub direction: Option<Direction>,
    /// One of the VM's `additional_nics`. Defaults to the primary NIC.
    pub nic: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FrameVerdict {
    pub direction: Direction,
    /// Null if the frame would be forwarded.
    pub drop_reason: Option<String>,
}
