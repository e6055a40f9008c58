//! Firewall rules: their types, validation, packed storage and file formats.
//!
//! [`Rule`] serializes as the public JSON form. [`RuleSet`] serializes as the compact binary form;
//! use [`rule_array`] where a set appears in JSON.

pub mod classbench;
#[cfg(feature = "files")]
pub mod convert;
mod error;
mod fields;
#[cfg(feature = "files")]
pub mod files;
mod id;
mod identity;
mod record;
mod rule;
pub mod rule_array;
mod rule_fields;
mod rule_serde;
mod rule_set;
#[cfg(feature = "utoipa")]
mod schema;
#[cfg(feature = "testing")]
pub mod testing;

pub use error::{RuleError, RuleErrorKind};
pub use fields::parse_prefix;
pub use id::{Id, IdError};
pub use identity::{MacAddress, MacAddressError, VmIdentity};
pub use ipnet;
pub use rule::{Action, Direction, PacketHeader, PortRange, Rule, protocol};
pub use rule_fields::{PrefixBits, RuleFields};
pub use rule_set::{Digest, PolicyMatch, RuleDelta, RulePatch, RuleSet, find_policy_match, is_delta_patchable};

/// The largest number of rules in one policy.
pub const MAX_RULES_PER_POLICY: usize = 100_000;
/// The most removed and added rules in a delta that needs no index build; see [`is_delta_patchable`].
pub const MAX_PATCHED_RULES: usize = 1_024;
/// The largest number of policies attached to one VM.
pub const MAX_POLICIES_PER_VM: usize = 16;
