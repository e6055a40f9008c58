//! The recent rule changes that may have revoked a flow. Only after such a change can a packet be dropped as part of an
//! evicted flow.
//!
//! From its first flow other than TCP or an echo on, a table has a slot with its gate's version and the expiry of the
//! latest such change.
//! A process that imports the slot knows that nothing else was revoked if its own gate has that version.

use epochwall_policy::{Action, Direction, Rule, protocol};

use super::evicted::{FlowRange, RULE_VERSION};
use super::store::ConnectionStore;
use crate::flow::FlowKey;

/// Bounds the memory of the changed rules, and the comparisons for one packet. A further change applies to every flow.
const MAX_RULE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Revocations {
    /// The gate version up to which the changes are recorded.
    version: Option<u64>,
    /// Whether `version` is from this process, and not imported.
    is_local: bool,
    /// Whether an import had a flow other than TCP or an echo. Release 0.2 exports those without a version.
    pub has_imported_flows: bool,
    /// Each changed rule, and the time at which every flow from before the change has expired.
    rules: Vec<(Rule, u64)>,
    /// That time for a change that may have revoked any flow.
    wildcard_expiry: u64,
    slot: Option<u32>,
}

impl ConnectionStore {
    /// Whether a flow with `key` and `origin` may have been revoked up to the gate's `version`, and not have expired.
    pub fn may_be_revoked(&self, key: &FlowKey, origin: Direction, version: u64, now: u64) -> bool {
        let (revocations, header) = (&self.revocations, key.to_header(origin));
        revocations.version != Some(version)
            || now < revocations.wildcard_expiry
            || revocations
                .rules
                .iter()
                .any(|(rule, expiry)| now < *expiry && rule.matches_with(origin, &header, |_, _| true))
    }

    /// Call this for each rule that a new gate has added or removed, before [`Self::adopt_version`].
    pub fn record_rule_change(&mut self, rule: &Rule, is_added: bool, now: u64) {
        let is_grant = rule.action == if is_added { Action::Allow } else { Action::Deny };
        if is_grant || rule.protocol == Some(protocol::TCP) {
            return;
        }
        let (expiry, rules) = (self.get_revocation_expiry(now), &mut self.revocations.rules);
        if rules.len() == MAX_RULE_COUNT {
            rules.retain(|(_, expiry)| now < *expiry);
        }
        match rules.len() {
            MAX_RULE_COUNT => self.record_unknown_change(now),
            _ => rules.push((rule.clone(), expiry)),
        }
    }

    /// As [`Self::record_rule_change`], for a change that may have revoked any flow.
    pub fn record_unknown_change(&mut self, now: u64) {
        self.revocations.wildcard_expiry = self.get_revocation_expiry(now);
    }

    fn get_revocation_expiry(&self, now: u64) -> u64 {
        let lifetimes = [0, protocol::UDP, protocol::ICMP].map(|protocol| self.get_longest_lifetime(protocol));
        (now + lifetimes.into_iter().fold(0, u64::max)).next_multiple_of(1000)
    }

    /// Says that every change up to the gate's `version` is recorded.
    #[inline]
    pub fn adopt_version(&mut self, version: u64, now: u64) {
        if (self.revocations.version, self.revocations.is_local) != (Some(version), true) {
            self.change_version(version, now);
        }
    }

    #[cold]
    fn change_version(&mut self, version: u64, now: u64) {
        let Revocations { version: imported_version, is_local, has_imported_flows, .. } = self.revocations;
        if !is_local && imported_version.map_or(has_imported_flows, |other| other != version) {
            self.record_unknown_change(now);
        }
        (self.revocations.version, self.revocations.is_local) = (Some(version), true);
        self.update_version_slot();
    }

    /// Call this for each import, with its range that has [`RULE_VERSION`].
    pub(super) fn import_version(&mut self, range: Option<&FlowRange>, now: u64) {
        let version = range.and_then(|range| u64::try_from(range.first.0).ok());
        if !self.revocations.is_local {
            self.revocations.version = version.or(self.revocations.version);
        } else if version != self.revocations.version {
            self.record_unknown_change(now);
        }
        if let Some(range) = range {
            let expiry = range.expiry.min(self.get_revocation_expiry(now));
            // An expired time arrives as `now`, which must not be rounded into the future.
            let expiry = if expiry > now { expiry.next_multiple_of(1000) } else { 0 };
            self.revocations.wildcard_expiry = self.revocations.wildcard_expiry.max(expiry);
            self.create_version_slot();
        }
        self.update_version_slot();
    }

    #[inline]
    pub(super) fn create_version_slot(&mut self) {
        if self.revocations.slot.is_none() && self.revocations.version.is_some() {
            self.revocations.slot = self.allocate_slot();
            self.update_version_slot();
        }
    }

    fn update_version_slot(&mut self) {
        let Revocations { version: Some(version), slot: Some(slot), wildcard_expiry, ref rules, .. } = self.revocations
        else {
            return;
        };
        let (client, expiry) =
            ((version.into(), 0), rules.iter().map(|(_, expiry)| *expiry).fold(wildcard_expiry, u64::max));
        let range = FlowRange { service: RULE_VERSION, first: client, last: client, ports: [0; 2], expiry };
        if FlowRange::from_slot(self.get(slot)) != Some(range) {
            self.write_slot(slot, range.to_slot());
        }
    }
}
