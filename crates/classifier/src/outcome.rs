//! The result of one lookup.

use epochwall_policy::Action;

use crate::entry::{ACTION_MASK, ACTION_SHIFT};

/// Token bits 0-20: the rule's block number times 8, plus its lane.
pub(crate) const TOKEN_POSITION_MASK: u32 = (1 << 21) - 1;
/// Token bit 21: the block belongs to the remainder.
pub(crate) const TOKEN_REMAINDER: u32 = 1 << 21;
/// Token bit 22: the part is for egress.
pub(crate) const TOKEN_EGRESS: u32 = 1 << 22;
/// Token bit 23: the part is for IPv6.
pub(crate) const TOKEN_IPV6: u32 = 1 << 23;

/// The best matching rule of one policy, or no match (the default).
///
/// The priority is in the high half, above the action and the token, so the lowest value wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outcome(pub(crate) u64);

impl Outcome {
    pub(crate) const NO_MATCH: Self = Self(u64::MAX);

    #[inline(always)]
    pub(crate) fn new(priority: u32, attributes: u32, token: u32) -> Self {
        Self(u64::from(priority) << 32 | u64::from(attributes & ACTION_MASK | token))
    }

    /// Returns `None` if no rule matched.
    #[inline]
    pub fn get_action(self) -> Option<Action> {
        Action::ALL.get(((self.0 as u32 & ACTION_MASK) >> ACTION_SHIFT) as usize).copied()
    }

    #[inline]
    pub fn get_priority(self) -> Option<u32> {
        (self != Self::NO_MATCH).then_some((self.0 >> 32) as u32)
    }

    /// Returns the argument for [`crate::PolicyIndex::get_fingerprint`] on the index that was searched.
    #[inline]
    pub fn get_token(self) -> Option<u32> {
        (self != Self::NO_MATCH).then_some(self.0 as u32 & ((1 << ACTION_SHIFT) - 1))
    }
}

impl Default for Outcome {
    #[inline]
    fn default() -> Self {
        Self::NO_MATCH
    }
}
