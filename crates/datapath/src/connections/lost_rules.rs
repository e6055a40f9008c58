//! The rule versions under which a table that is now lost had flows.

use std::time::Duration;

use epochwall_policy::Direction;

use super::entry::Timeouts;
use super::{ConnectionStore, ConnectionTable};
use crate::clock::{read_clock, to_milliseconds};
use crate::filter::{EarlierRules, RuleVersion};
use crate::flow::FlowKey;

/// Each version, and the time in milliseconds of the clock after which it forwarded nothing.
pub(super) type LostRules = Vec<(EarlierRules, u64)>;

impl ConnectionTable {
    /// Adds `bytes` from [`RuleVersion::encode_flow_rules`], which were in force until `end_time` for the table of
    /// [`Self::record_loss`]. Until its entries would have expired, a packet is dropped if it may be a reply in a flow that
    /// they allowed and that is now denied.
    pub fn add_lost_rules(&self, bytes: &[u8], end_time: Duration) {
        if let Some(gate) = RuleVersion::decode_gate(bytes, Self::new(self.config)) {
            let mut rules = EarlierRules::default();
            rules.add_version(gate);
            self.lost_rules.lock().push((rules, to_milliseconds(end_time)));
        }
    }

    /// Frees the versions of [`Self::add_lost_rules`] whose flows have expired.
    pub fn free_lost_rules(&self) {
        let cutoff_time = to_milliseconds(read_clock().saturating_sub(self.config.get_longest_flow_lifetime()));
        self.lost_rules.lock().retain(|(_, end_time)| *end_time >= cutoff_time);
    }

    /// Whether a lost table may have had an entry with `key` and `origin` that has not expired.
    pub(crate) fn may_have_lost_entry(
        &self,
        store: &ConnectionStore,
        key: &FlowKey,
        origin: Direction,
        now: u64,
    ) -> bool {
        store.may_be_lost(key, now) && !key.shows_origin() && {
            let lifetime = Timeouts::new(&self.config).get_longest_lifetime(key);
            self.lost_rules
                .lock()
                .iter()
                .any(|(rules, end_time)| now < end_time + lifetime && rules.has_allowed(key, origin))
        }
    }
}
