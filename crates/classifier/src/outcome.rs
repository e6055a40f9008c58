//! The result of one lookup.

use epochwall_policy::Action;

use crate::entry::{
    ACTION_SHIFT, CONTESTED_MASK, IS_CONTESTED, IS_CONTESTED_BY_TABLE, PRECEDENCE_MASK, decode_priority,
};

/// Token bits 0-18: the rule's block number times 8, plus its lane.
pub(crate) const TOKEN_POSITION_MASK: u32 = (1 << 19) - 1;
/// Token bit 19: the block belongs to a remainder.
pub(crate) const TOKEN_REMAINDER: u32 = 1 << 19;
/// Token bit 20: the part is for egress. Until a lookup finishes, this bit holds [`IS_CONTESTED_BY_TABLE`].
pub(crate) const TOKEN_EGRESS: u32 = IS_CONTESTED_BY_TABLE as u32;
/// Token bit 21: the part is for IPv6. Until a lookup finishes, this bit holds [`IS_CONTESTED`].
pub(crate) const TOKEN_IPV6: u32 = IS_CONTESTED as u32;

/// The best matching rule of one policy, or no match (the default).
///
/// The priority is above the action and the token, so the lowest value wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outcome(pub(crate) u64);

impl Outcome {
    pub(crate) const NO_MATCH: Self = Self(u64::MAX);

    #[inline(always)]
    pub(crate) fn new(attributes: u64, token: u32) -> Self {
        Self(attributes & (PRECEDENCE_MASK | CONTESTED_MASK) | u64::from(token))
    }

    /// Replaces [`CONTESTED_MASK`] by the token bits of the part.
    #[inline(always)]
    pub(crate) fn finish(self, part_token: u32) -> Self {
        // Only `NO_MATCH` has both action bits. Arithmetic keeps its bits set without an unpredictable branch.
        let kept_bit = self.0 >> 1 & self.0 >> 2 & IS_CONTESTED;
        Self(self.0 & !CONTESTED_MASK | kept_bit | kept_bit >> 1 | u64::from(part_token))
    }

    /// Returns `None` if no rule matched.
    #[inline]
    pub fn get_action(self) -> Option<Action> {
        Action::ALL.get((self.0 >> ACTION_SHIFT) as usize & 0b11).copied()
    }

    #[inline]
    pub fn get_priority(self) -> Option<u32> {
        (self != Self::NO_MATCH).then_some(decode_priority(self.0))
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
