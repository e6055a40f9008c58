//! The result of one lookup.

use az::{Az, WrappingAs};
use epochwall_policy::Action;

use crate::block::BLOCK_LANES;
use crate::entry::{
    ACTION_SHIFT, CONTESTED_MASK, IS_CONTESTED, IS_CONTESTED_BY_TABLE, PRECEDENCE_MASK, decode_priority,
};

/// The bits that an outcome takes from a rule's attributes.
pub(crate) const OUTCOME_MASK: u64 = PRECEDENCE_MASK | CONTESTED_MASK;
/// Token bit 19: the block belongs to a remainder.
pub(crate) const TOKEN_REMAINDER: u32 = 1 << 19;
/// Token bit 20: the part is for egress. Until a lookup finishes, this bit holds [`IS_CONTESTED_BY_TABLE`].
#[expect(clippy::cast_possible_truncation, reason = "the value fits, and a constant cannot call `az`")]
pub(crate) const TOKEN_EGRESS: u32 = IS_CONTESTED_BY_TABLE as u32;
/// Token bit 21: the part is for IPv6. Until a lookup finishes, this bit holds [`IS_CONTESTED`].
#[expect(clippy::cast_possible_truncation, reason = "the value fits, and a constant cannot call `az`")]
pub(crate) const TOKEN_IPV6: u32 = IS_CONTESTED as u32;
/// Token bit 22: the rule has a reference, and bits 0-15 are its position among such rules.
pub(crate) const TOKEN_SET_RULE: u32 = 1 << ACTION_SHIFT;
/// Where an outcome keeps [`TOKEN_SET_RULE`].
const IS_SET_RULE: u64 = 1 << 32;

/// Returns token bits 0-15, the number of the rule's block, and bits 16-18, its lane.
#[inline(always)]
pub(crate) fn encode_position(block_number: usize, lane: usize) -> u32 {
    (block_number | lane << u16::BITS).az::<u32>()
}

/// Returns the block number and the lane in `token`.
#[inline]
pub(crate) fn decode_position(token: u32) -> (usize, usize) {
    (usize::from(token.wrapping_as::<u16>()), (token >> u16::BITS) as usize % BLOCK_LANES)
}

/// The best matching rule of one policy, or no match (the default).
///
/// The priority is above the action and the token, so the lowest value wins until the rules with references are searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome(pub(crate) u64);

impl Outcome {
    pub(crate) const NO_MATCH: Self = Self(u64::MAX);

    #[inline(always)]
    pub(crate) fn new(attributes: u64, token: u32) -> Self {
        Self(attributes & OUTCOME_MASK | u64::from(token))
    }

    #[inline(always)]
    pub(crate) fn from_set_rule(precedence: u64, token: u32) -> Self {
        Self(precedence | IS_SET_RULE | u64::from(token))
    }

    /// Whether there is no match, or a rule with `precedence` precedes it.
    #[inline(always)]
    pub(crate) fn is_overridden_by(self, precedence: u64) -> bool {
        self.0 & !IS_SET_RULE > precedence | u64::from(TOKEN_SET_RULE - 1)
    }

    /// Returns `None` if no rule matched.
    #[inline]
    pub fn get_action(self) -> Option<Action> {
        (self != Self::NO_MATCH).then_some(Action::ALL[(self.0 >> ACTION_SHIFT) as usize & 0b11])
    }

    #[inline]
    pub fn get_priority(self) -> Option<u32> {
        (self != Self::NO_MATCH).then_some(decode_priority(self.0))
    }

    /// Whether a rule has matched through a set or a group.
    pub fn is_set_rule(self) -> bool {
        self != Self::NO_MATCH && self.0 & IS_SET_RULE != 0
    }

    /// Returns the argument for [`crate::PolicyIndex::get_fingerprint`] on the index that was searched.
    #[inline]
    pub fn get_token(self) -> Option<u32> {
        let set_rule_bit = u32::from(self.0 & IS_SET_RULE != 0) * TOKEN_SET_RULE;
        (self != Self::NO_MATCH).then_some(self.0.wrapping_as::<u32>() & (TOKEN_SET_RULE - 1) | set_rule_bit)
    }
}

impl Default for Outcome {
    #[inline]
    fn default() -> Self {
        Self::NO_MATCH
    }
}
