//! VMs, their placement and migration, and packet explanations.

pub(super) mod nics;

use std::net::IpAddr;

use epochwall_policy::{
    Direction, Id, MAX_ADDITIONAL_MACS_PER_NIC, MAX_ADDRESSES_PER_NIC, MAX_DHCP_SERVERS_PER_NIC, MAX_POLICIES_PER_VM,
    MacAddress, Rule, Tier, parse_prefix,
};
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use self::nics::{Nic, NicPatch, PolicyLists};
use super::bounded::{deserialize_list, deserialize_optional_list};
use super::{MatchedMember, PassedTier, PortState};

/// How a VM's filter treats a packet that the tenant's tier drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VmMode {
    #[default]
    Enforce,
    /// It passes, and its flow is logged as `would_drop`.
    Observe,
}

impl VmMode {
    pub const ALL: [Self; 2] = [Self::Enforce, Self::Observe];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Enforce => "enforce",
            Self::Observe => "observe",
        }
    }
}

/// With an operator token each omitted field gets its default, apart from `operator_policies`, `network`, `mode` and
/// `log_drops`. With a tenant token it changes only the lists of `policies` and `log_drops`, and each other field must be
/// omitted or keep its value.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmSpec {
    pub tenant: Id,
    /// In evaluation order. They are those of the primary NIC if each of `additional_nics` has `policies`, and else of every NIC.
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(max_items = 16)]
    pub policies: Vec<Id>,
    /// Evaluated before `policies`. If omitted, it keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(max_items = 16)]
    pub operator_policies: Option<Vec<Id>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mac: Option<MacAddress>,
    /// The addresses or prefixes that the VM may send from.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_addresses")]
    #[schema(value_type = Option<Vec<String>>, max_items = 256)]
    pub addresses: Option<Vec<IpNet>>,
    /// False lets a router VM send from any address. Defaults to true.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_check: Option<bool>,
    /// MAC addresses that the VM may use besides `mac`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_list::<_, _, MAX_ADDITIONAL_MACS_PER_NIC>")]
    #[schema(max_items = 32)]
    pub additional_macs: Option<Vec<MacAddress>>,
    /// The unicast addresses of the DHCP servers and relays that the VM may exchange DHCP messages with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_list::<_, _, MAX_DHCP_SERVERS_PER_NIC>")]
    #[schema(value_type = Option<Vec<String>>, max_items = 16)]
    pub dhcp_servers: Option<Vec<IpAddr>>,
    /// True lets the VM send DHCP replies. Defaults to false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serves_dhcp: Option<bool>,
    /// True lets the VM send router advertisements. Defaults to false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertises_routers: Option<bool>,
    /// The NICs besides the primary one, which the fields above describe.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "nics::deserialize_nics")]
    #[schema(max_items = 15)]
    pub additional_nics: Option<Vec<Nic>>,
    /// The NICs of the VM with equal values share their connections. Null removes it. If omitted, it keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<Id>)]
    pub network: Option<Option<Id>>,
    /// Only an operator can change it. If omitted, it keeps its value, or becomes `enforce` with a new `tenant`.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub mode: Option<VmMode>,
    /// True logs the flows that match no rule. If omitted, it keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub log_drops: Option<bool>,
    /// The revision of this content in the system that owns it. It must exceed the stored one, or equal it with equal content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
}

impl VmSpec {
    pub fn new(tenant: Id, policies: Vec<Id>) -> Self {
        Self {
            tenant,
            policies,
            operator_policies: None,
            mac: None,
            addresses: None,
            source_check: None,
            additional_macs: None,
            dhcp_servers: None,
            serves_dhcp: None,
            advertises_routers: None,
            additional_nics: None,
            network: None,
            mode: None,
            log_drops: None,
            source_revision: None,
        }
    }
}

/// The fields of a VM to change. The others keep their values. A tenant token can change only the lists of `policies`, and `log_drops`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmPatch {
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub tenant: Option<Id>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_patch_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(nullable = false, max_items = 16)]
    pub policies: Option<Vec<Id>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_patch_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(nullable = false, max_items = 16)]
    pub operator_policies: Option<Vec<Id>>,
    /// Null removes it.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<MacAddress>)]
    pub mac: Option<Option<MacAddress>>,
    /// The addresses or prefixes that the VM may send from.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_patch_addresses")]
    #[schema(value_type = Option<Vec<String>>, nullable = false, max_items = 256)]
    pub addresses: Option<Vec<IpNet>>,
    /// False lets a router VM send from any address.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub source_check: Option<bool>,
    /// MAC addresses that the VM may use besides `mac`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_patch_list::<_, _, MAX_ADDITIONAL_MACS_PER_NIC>")]
    #[schema(nullable = false, max_items = 32)]
    pub additional_macs: Option<Vec<MacAddress>>,
    /// The unicast addresses of the DHCP servers and relays that the VM may exchange DHCP messages with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_patch_list::<_, _, MAX_DHCP_SERVERS_PER_NIC>")]
    #[schema(value_type = Option<Vec<String>>, nullable = false, max_items = 16)]
    pub dhcp_servers: Option<Vec<IpAddr>>,
    /// True lets the VM send DHCP replies.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub serves_dhcp: Option<bool>,
    /// True lets the VM send router advertisements.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub advertises_routers: Option<bool>,
    /// The NICs besides the primary one, which the fields above describe.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_patch_nics")]
    #[schema(nullable = false, max_items = 15)]
    pub additional_nics: Option<Vec<Nic>>,
    /// The NICs of the VM with equal values share their connections. Null removes it. If omitted, it keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<Id>)]
    pub network: Option<Option<Id>>,
    /// Only an operator can change it. If omitted, it keeps its value, or becomes `enforce` with a new `tenant`.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub mode: Option<VmMode>,
    /// True logs the flows that match no rule. If omitted, it keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    pub log_drops: Option<bool>,
    /// The revision of the result in the system that owns it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
    /// The `source_revision` that must be stored. Defaults to `source_revision` minus 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_source_revision: Option<u64>,
}

impl From<VmSpec> for VmPatch {
    fn from(spec: VmSpec) -> Self {
        Self {
            tenant: Some(spec.tenant),
            policies: Some(spec.policies),
            operator_policies: spec.operator_policies,
            mac: spec.mac.map(Some),
            addresses: spec.addresses,
            source_check: spec.source_check,
            additional_macs: spec.additional_macs,
            dhcp_servers: spec.dhcp_servers,
            serves_dhcp: spec.serves_dhcp,
            advertises_routers: spec.advertises_routers,
            additional_nics: spec.additional_nics,
            network: spec.network,
            mode: spec.mode,
            log_drops: spec.log_drops,
            source_revision: spec.source_revision,
            base_source_revision: None,
        }
    }
}

/// Distinguishes a null field from an omitted one.
pub(super) fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(input).map(Some)
}

/// Null could mean "unchanged" or, as for `mac`, "empty".
fn reject_null<T, E: serde::de::Error>(list: Option<T>) -> Result<Option<T>, E> {
    list.map(Some).ok_or_else(|| E::custom("null is not a list: use [] to empty it, or omit the field to keep it"))
}

fn deserialize_patch_list<'de, D: Deserializer<'de>, T: Deserialize<'de>, const LIMIT: usize>(
    input: D,
) -> Result<Option<Vec<T>>, D::Error> {
    reject_null(deserialize_optional_list::<_, _, LIMIT>(input)?)
}

fn deserialize_patch_addresses<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<IpNet>>, D::Error> {
    reject_null(deserialize_addresses(input)?)
}

fn deserialize_patch_nics<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<Nic>>, D::Error> {
    reject_null(nics::deserialize_nics(input)?)
}

pub(super) fn deserialize_addresses<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<IpNet>>, D::Error> {
    let texts = deserialize_optional_list::<_, String, MAX_ADDRESSES_PER_NIC>(input)?;
    let parse_address = |text: &String| parse_prefix(text).map_err(|reason| format!("address {text:.80?}: {reason}"));
    let addresses = texts.map(|texts| texts.iter().map(parse_address).collect::<Result<_, _>>());
    addresses.transpose().map_err(serde::de::Error::custom)
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Vm {
    pub id: Id,
    pub tenant: Id,
    pub policies: Vec<Id>,
    pub operator_policies: Vec<Id>,
    pub mac: Option<MacAddress>,
    #[schema(value_type = Vec<String>)]
    pub addresses: Vec<IpNet>,
    pub source_check: bool,
    #[serde(default)]
    pub additional_macs: Vec<MacAddress>,
    #[schema(value_type = Vec<String>)]
    #[serde(default)]
    pub dhcp_servers: Vec<IpAddr>,
    #[serde(default)]
    pub serves_dhcp: bool,
    #[serde(default)]
    pub advertises_routers: bool,
    #[serde(default)]
    pub additional_nics: Vec<Nic>,
    #[serde(default)]
    pub network: Option<Id>,
    #[serde(default)]
    pub mode: VmMode,
    #[serde(default)]
    pub log_drops: bool,
    /// Null before the first placement, after an unplacement, and while a migration has lost its source.
    pub host: Option<Id>,
    /// The epoch that `host` holds, or 0.
    pub epoch: u64,
    /// The newest epoch issued, which is the staged one during a migration. 0 before the first placement.
    pub latest_epoch: u64,
    /// The revision of the last change to the specification or to an attached policy. It is also the `ETag`.
    pub version: u64,
    /// The revision of the last change to the specification alone. A store of release 0.3 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spec_version: Option<u64>,
    /// The migration that awaits its cutover or abort.
    pub migration: Option<Migration>,
    /// Set shortly after a cutover.
    pub last_cutover: Option<Cutover>,
    /// The staged epoch of a migration that is undecided, but no longer open, because the VM returned to its restarted
    /// source. A cutover or an abort of it still works.
    pub recovered_migration_epoch: Option<u64>,
    /// The migration that is undecided, or whose decision gave the VM its present `host` and `epoch`.
    #[serde(default)]
    pub current_migration: Option<MigrationRecord>,
    /// That of the last write, if another system owns the resource.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_revision: Option<u64>,
}

impl Vm {
    /// Returns the migration that a cutover or an abort can still decide, whether or not it is open.
    pub fn get_undecided_migration(&self) -> Option<&MigrationRecord> {
        self.current_migration.as_ref().filter(|migration| migration.decision.is_none())
    }

    pub fn to_spec(&self) -> VmSpec {
        VmSpec {
            tenant: self.tenant.clone(),
            policies: self.policies.clone(),
            operator_policies: Some(self.operator_policies.clone()),
            mac: self.mac,
            addresses: Some(self.addresses.clone()),
            source_check: Some(self.source_check),
            additional_macs: Some(self.additional_macs.clone()),
            dhcp_servers: Some(self.dhcp_servers.clone()),
            serves_dhcp: Some(self.serves_dhcp),
            advertises_routers: Some(self.advertises_routers),
            additional_nics: Some(self.additional_nics.clone()),
            network: Some(self.network.clone()),
            mode: Some(self.mode),
            log_drops: Some(self.log_drops),
            source_revision: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Migration {
    pub source: Id,
    pub target: Id,
    pub epoch: u64,
    pub state: MigrationState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MigrationState {
    Staged,
    /// The source's session ended. No host forwards for the VM until a cutover or an abort.
    SourceLost,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MigrationRecord {
    pub source: Id,
    pub target: Id,
    /// The epoch that was staged.
    pub epoch: u64,
    /// Null while the migration is undecided.
    pub decision: Option<MigrationDecision>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MigrationDecision {
    Cutover,
    Abort,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cutover {
    pub epoch: u64,
    /// An upper bound of the time during which neither gate was open. Null if the handoff was not confirmed.
    pub gap_us: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VmFilter {
    pub tenant: Option<Id>,
    /// Only the VMs that are placed on this host.
    pub host: Option<Id>,
    /// Only the VMs that this policy is attached to.
    pub policy: Option<Id>,
    /// Only the VMs of which some NIC's `addresses` contain this IP address.
    #[param(value_type = Option<String>)]
    pub address: Option<IpAddr>,
    /// Only the VMs with (true) or without (false) an undecided migration.
    pub migrating: Option<bool>,
    /// Only the VMs that were moved from this host, and whose new gate has not yet been seen open.
    pub departing_from: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    pub host: Id,
    /// The VM's `latest_epoch`. Required unless this is the first placement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_epoch: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Unplacement {
    /// The VM's `latest_epoch`.
    pub expected_epoch: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationTarget {
    pub target: Id,
    /// If set, the request is refused unless this is the VM's `latest_epoch`, and it replaces a recovered migration to `target`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_epoch: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationAbort {
    /// The epoch that preparing the migration returned.
    pub epoch: u64,
    /// If true, the request is refused unless the source answers that it has not released the VM.
    #[serde(default)]
    pub unless_released: bool,
    /// If true, the request also returns a VM that this migration's cutover has placed, even to a cordoned source.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reverts_cutover: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StagedEpoch {
    /// The epoch that preparing the migration returned.
    pub epoch: u64,
}

/// The first packet of a connection.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PacketQuery {
    pub direction: Direction,
    /// `tcp`, `udp`, `sctp`, `icmp`, `icmpv6` or 0-255.
    #[param(example = "tcp")]
    pub protocol: String,
    #[param(value_type = String, example = "203.0.113.9")]
    pub source: IpAddr,
    #[param(value_type = String, example = "10.0.0.5")]
    pub destination: IpAddr,
    /// Defaults to 49152, an ephemeral port.
    #[param(maximum = 65535)]
    pub source_port: Option<u16>,
    /// Required for a protocol with ports.
    #[param(maximum = 65535)]
    pub destination_port: Option<u16>,
    /// Required for ICMP.
    #[param(maximum = 255)]
    pub icmp_type: Option<u8>,
    /// Defaults to 0.
    #[param(maximum = 255)]
    pub icmp_code: Option<u8>,
    /// One of the VM's `additional_nics`. Defaults to the primary NIC.
    pub nic: Option<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Forward,
    Drop,
}

/// What the VM's port decides for a packet, under the committed rules, its tracked connections and its present state.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub verdict: Verdict,
    pub reason: String,
    /// The counter of a dropped packet, such as `denied_by_rule`, or the `port_state` that stops a permitted one.
    pub drop_reason: Option<String>,
    /// True if the packet passes only because the VM is in observe mode.
    #[serde(default)]
    pub would_drop: bool,
    /// Null if the filter drops the packet, the VM is not placed, or its host did not say.
    #[serde(default)]
    pub port_state: Option<PortState>,
    /// The conditions under which the verdict is the opposite. Each depends on the payload or on the host's state.
    pub exceptions: Vec<String>,
    /// Null if no rule matches, or if the packet is decided before the rules.
    pub policy: Option<Id>,
    /// Null if `policy` is, or if the caller cannot read the policy.
    pub rule: Option<Rule>,
    /// The tier of `policy`.
    pub tier: Option<Tier>,
    /// The members by which `rule` matches.
    pub members: Vec<MatchedMember>,
    /// The tiers that a rule ended before the decision.
    pub passes: Vec<PassedTier>,
    pub version: u64,
    pub epoch: u64,
    pub host: Option<Id>,
}
