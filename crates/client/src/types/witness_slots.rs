//! The witness slots, and the attestations about witnesses.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The only witnesses that can form a dedicated set.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct WitnessSlots {
    pub state: WitnessSlotsState,
    /// While they are open, the members of the current dedicated set.
    pub slots: Vec<WitnessSlot>,
    /// The witnesses that have a link to the leader, and that it does not accept.
    pub refused_witnesses: Vec<RefusedWitness>,
}

/// A recovery needs an attestation unless they are fixed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WitnessSlotsState {
    /// Any witnesses can form a set.
    #[default]
    Open,
    /// They take effect once every voter has stored them.
    Pending,
    Fixed,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WitnessSlot {
    pub id: Id,
    pub address: String,
    /// Names the slot's current process, for a replacement.
    pub registration: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RefusedWitness {
    pub id: Id,
    pub address: String,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WitnessAddress {
    pub id: Id,
    /// The `HOST:PORT` that the witness advertises.
    pub address: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WitnessSlotChange {
    /// None, three or five.
    pub slots: Vec<WitnessAddress>,
    /// Must be true. Asserts that no earlier image of a voter's disk will ever run.
    pub are_old_images_destroyed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WitnessReplacement {
    /// The slot's `registration`, as read before the old machine's stop was checked.
    pub registration: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WitnessFence {
    /// The set's `registration`. With it, a late request is refused if a member has registered since, or the store has recovered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registration: Option<String>,
    /// Asserts that no other image of a voter's disk will ever run. A recovery whose witness slots are not fixed requires it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_old_images_destroyed: bool,
}
