//! The rule versions under which a table that is now lost had flows.

use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Direction;
use parking_lot::Mutex;

use super::entry::Timeouts;
use super::{ConnectionStore, ConnectionTable};
use crate::clock::{read_clock, to_milliseconds};
use crate::filter::{EarlierRules, RuleVersion};
use crate::flow::FlowKey;

/// An indexed version, which tables can share. It is locked after a table's own locks.
#[derive(Clone)]
pub struct LostVersion(Arc<Mutex<EarlierRules>>);

/// Each version, and the time in milliseconds of the clock after which it forwarded nothing.
pub(super) type LostRules = Vec<(LostVersion, u64)>;

impl ConnectionTable {
    /// Indexes `bytes` from [`RuleVersion::encode_flow_rules`]. Returns `None` if they are malformed.
    pub fn decode_lost_version(&self, bytes: &[u8]) -> Option<LostVersion> {
        let mut rules = EarlierRules::default();
        rules.add_version(RuleVersion::decode_gate(bytes, Self::new(self.config))?);
        Some(LostVersion(Arc::new(Mutex::new(rules))))
    }

    /// Adds `version`, which was in force until `end_time` for the table of [`Self::record_loss`]. Until its entries would
    /// have expired, a packet is dropped if it may be a reply in a flow that `version` allowed and that is now denied.
    pub fn add_lost_rules(&self, version: LostVersion, end_time: Duration) {
        self.lost_rules.lock().push((version, to_milliseconds(end_time)));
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
                .any(|(version, end_time)| now < end_time + lifetime && version.0.lock().has_allowed(key, origin))
        }
    }
}
