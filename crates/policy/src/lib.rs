//! Firewall rules: their types, validation, packed storage and file formats.
//!
//! [`Rule`] serializes as the public JSON form. [`RuleSet`] serializes as the compact binary form;
//! use [`rule_array`] where a set appears in JSON.

#![forbid(unsafe_code)]

pub mod address_array;
pub mod classbench;
#[cfg(feature = "files")]
pub mod convert;
mod description;
mod error;
mod fields;
#[cfg(feature = "files")]
pub mod files;
mod id;
mod identity;
mod matching;
mod record;
mod reference;
mod revocations;
mod rule;
pub mod rule_array;
mod rule_fields;
mod rule_serde;
mod rule_set;
#[cfg(feature = "utoipa")]
mod schema;
#[cfg(feature = "testing")]
pub mod testing;

pub use description::Description;
pub use epochwall_address_set::{AddressDelta, AddressSet};
pub use error::{RuleError, RuleErrorKind};
pub use fields::{check_address_family, detect_logged_rules, parse_prefix};
pub use id::{Id, IdError};
pub use identity::{MacAddress, MacAddressError, NicIdentity, VmIdentity};
pub use ipnet;
pub use matching::{PolicyMatch, Tier, TieredMatch, find_policy_match, find_tiered_match};
pub use reference::{Reference, ReferenceNumber, ReferenceTable};
pub use revocations::{PortBitmap, REVOCATION_RETENTION, RevisionTimeline, RevocationRecord};
pub use rule::{Action, Direction, PacketHeader, PortRange, Rule, protocol};
pub use rule_fields::{PrefixBits, RuleFields};
pub use rule_set::{Digest, PackedRuleDelta, RuleDelta, RulePatch, RuleSet, is_delta_patchable};

/// The largest number of rules in one policy.
pub const MAX_RULES_PER_POLICY: usize = 100_000;
/// The largest number of rules in one policy that name an address set or a group.
pub const MAX_SET_RULES_PER_POLICY: usize = 4_096;
/// The largest [`RuleSet::get_encoded_size`]. Only descriptions and references can make a policy so large.
pub const MAX_POLICY_BYTES: usize = 16 << 20;
/// The largest number of prefixes in one address set.
pub const MAX_ADDRESSES_PER_SET: usize = 1_000_000;
/// The largest number of VMs in a group that a rule names.
pub const MAX_VMS_PER_GROUP: usize = 200_000;
/// The most removed and added rules in a delta that needs no index build; see [`is_delta_patchable`].
pub const MAX_PATCHED_RULES: usize = 1_024;
/// The largest number of policies attached to one VM.
pub const MAX_POLICIES_PER_VM: usize = 16;
/// The largest sum of the lengths of the lists of a VM's NICs.
pub const MAX_NIC_POLICIES_PER_VM: usize = 128;
/// The largest number of NICs of one VM, besides its primary one.
pub const MAX_ADDITIONAL_NICS_PER_VM: usize = 15;
/// The greatest number of `addresses` of one NIC.
pub const MAX_ADDRESSES_PER_NIC: usize = 256;
/// The greatest number of `additional_macs` of one NIC.
pub const MAX_ADDITIONAL_MACS_PER_NIC: usize = 32;
/// The greatest number of `dhcp_servers` of one NIC.
pub const MAX_DHCP_SERVERS_PER_NIC: usize = 16;
