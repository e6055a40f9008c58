//! What a policy, a set or group, or a list of policies has recently stopped allowing.
//!
//! A host that may lack the entry of a flow other than TCP cannot tell its reply from a first packet. It must know whether
//! an earlier version of the rules allowed the opposite direction. The store keeps the answer with the rules, and a host
//! follows it through edits with the same methods.
//!
//! A record is an upper bound, so any part of it may be dropped by raising its pruned revision. Expiry, overflow, restores
//! and rules that arrive without a record all do that.

mod port_bitmap;
mod removed_members;
mod removed_rules;
mod timeline;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::port_bitmap::PortBitmap;
use self::removed_members::RemovedMembers;
use self::removed_rules::{MAX_RULE_COUNT, MatchFields, RemovedRules};
pub use self::timeline::RevisionTimeline;
use crate::{Action, AddressDelta, Direction, PacketHeader, RuleDelta, RuleFields, protocol};

/// How long a removal is kept after its acknowledgement. A flow with a longer timeout may be dropped needlessly.
pub const REVOCATION_RETENTION: Duration = Duration::from_secs(16 * 60);
/// A larger removal from a set prunes its record, because indexing it would delay other changes.
const MAX_REMOVED_MEMBERS_PER_EDIT: usize = 8_192;

/// The default says that nothing was ever revoked. Cloning is O(1).
///
/// Each query takes a `first_revision`, and ignores the changes at or below it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationRecord {
    /// Nothing is known of the changes through this revision.
    pruned_revision: u64,
    /// See [`Self::has_changed_since`]. At least `pruned_revision`.
    changed_revision: u64,
    removals: Option<Arc<Removals>>,
    /// By direction. See [`Self::may_have_revoked_tcp`].
    tcp_revisions: [u64; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Removals {
    rules: RemovedRules,
    members: RemovedMembers,
}

impl RevocationRecord {
    /// Returns the record of something whose changes through `revision` are unknown.
    pub fn from_pruned_revision(revision: u64) -> Self {
        Self { pruned_revision: revision, changed_revision: revision, ..Self::default() }
    }

    pub fn get_pruned_revision(&self) -> u64 {
        self.pruned_revision
    }

    /// Whether a list or a set has changed at all, or a policy has gained a rule other than `allow` or lost a `pass` rule.
    /// Rules for TCP do not count.
    #[inline]
    pub fn has_changed_since(&self, first_revision: u64) -> bool {
        self.changed_revision > first_revision
    }

    /// Whether a policy has lost an `allow` or `pass` rule for TCP in `direction`, or has gained one with another action than `allow`.
    pub fn may_have_revoked_tcp(&self, direction: Direction, first_revision: u64) -> bool {
        self.pruned_revision.max(self.tcp_revisions[direction as usize]) > first_revision
    }

    /// Whether a removed `allow` rule of a policy, or one of a detached policy, may match a packet other than TCP.
    pub fn may_match_removed_rule(&self, direction: Direction, header: &PacketHeader, first_revision: u64) -> bool {
        self.pruned_revision > first_revision
            || self
                .removals
                .as_ref()
                .is_some_and(|removals| removals.rules.may_match(direction, header, first_revision))
    }

    /// Returns a bitmap that has each packet for which [`Self::may_match_removed_rule`] is true.
    pub fn collect_removed_ports(&self, first_revision: u64) -> PortBitmap {
        let initial = if self.pruned_revision > first_revision { PortBitmap::ALL } else { PortBitmap::default() };
        let ports = self.removals.iter().flat_map(|removals| removals.rules.list_ports());
        ports
            .filter(|(revision, _)| *revision > first_revision)
            .fold(initial, |all, (_, ports)| all.merge_bitmap(&ports))
    }

    /// Whether a removed member of a set may contain `address`.
    pub fn may_match_removed_member(&self, address: IpAddr, first_revision: u64) -> bool {
        self.pruned_revision > first_revision
            || self.removals.as_ref().is_some_and(|removals| removals.members.may_match(address, first_revision))
    }

    /// Records an edit of a policy, in time proportional to `delta`.
    pub fn add_rule_edit(&mut self, revision: u64, delta: &RuleDelta) {
        let is_relevant = |rule: &RuleFields| rule.protocol != Some(protocol::TCP);
        let (mut is_changed, mut removed_rules, mut excess_ports) = (false, Vec::new(), PortBitmap::default());
        let mut record_tcp_change = |rule: &RuleFields, may_revoke: bool| {
            if may_revoke && rule.protocol.is_none_or(|number| number == protocol::TCP) {
                let last_revision = &mut self.tcp_revisions[rule.direction as usize];
                *last_revision = revision.max(*last_revision);
            }
        };
        delta.added.visit_fields(|rule| {
            record_tcp_change(rule, rule.action != Action::Allow);
            is_changed |= is_relevant(rule) && rule.action != Action::Allow;
        });
        delta.removed.visit_fields(|rule| {
            record_tcp_change(rule, matches!(rule.action, Action::Allow | Action::Pass));
            match rule.action {
                Action::Allow if removed_rules.len() == MAX_RULE_COUNT => excess_ports.add_allow_rule(rule),
                Action::Allow if is_relevant(rule) => removed_rules.push(MatchFields::from(rule)),
                Action::Pass => is_changed |= is_relevant(rule),
                _ => {}
            }
        });
        if is_changed {
            self.add_change(revision);
        }
        if !removed_rules.is_empty() {
            self.get_removals_mut().rules.add_rules(revision, &removed_rules);
        }
        if !excess_ports.is_empty() {
            self.get_removals_mut().rules.add_ports(revision, excess_ports);
        }
    }

    /// Records an edit of a set or a group, and prunes the oldest removed members beyond `member_limit`.
    pub fn add_member_edit(&mut self, revision: u64, delta: &AddressDelta, member_limit: usize) {
        self.add_change(revision);
        if delta.removed.len() > MAX_REMOVED_MEMBERS_PER_EDIT {
            self.prune_through(revision);
        } else if !delta.removed.is_empty() {
            self.get_removals_mut().members.add_members(revision, &delta.removed);
            self.limit_members(member_limit);
        }
    }

    /// Records a change that removes nothing, such as an attachment or a new order in a list of policies.
    pub fn add_change(&mut self, revision: u64) {
        self.changed_revision = self.changed_revision.max(revision);
    }

    /// Records that a list has lost a policy, whose `allow` rules have `allowed_ports`.
    pub fn add_detachment(&mut self, revision: u64, allowed_ports: PortBitmap, policy_record: &Self) {
        self.add_change(revision);
        let earlier_ports = policy_record.removals.iter().flat_map(|removals| removals.rules.list_ports());
        for (revision, ports) in earlier_ports.chain([(revision, allowed_ports)]) {
            if !ports.is_empty() {
                self.get_removals_mut().rules.add_ports(revision, ports);
            }
        }
        self.prune_through(policy_record.pruned_revision);
    }

    /// Drops the removals through `revision`. Unlike [`Self::prune_through`], it changes no answer if there are none.
    pub fn expire_through(&mut self, revision: u64) {
        let Some(Removals { rules, members }) = self.removals.as_deref() else { return };
        if let Some(last_revision) = rules.find_last_revision(revision).max(members.find_last_revision(revision)) {
            self.prune_through(last_revision);
        }
    }

    /// Forgets every change through `revision`.
    pub fn prune_through(&mut self, revision: u64) {
        self.add_change(revision);
        self.pruned_revision = self.pruned_revision.max(revision);
        self.tcp_revisions = self.tcp_revisions.map(|last| if last > revision { last } else { 0 });
        if let Some(Removals { rules, members }) = self.removals.as_mut().map(Arc::make_mut) {
            rules.remove_through(revision);
            members.remove_through(revision);
        }
        self.removals.take_if(|removals| **removals == Removals::default());
    }

    /// Prunes the oldest removed members beyond `member_limit`.
    pub fn limit_members(&mut self, member_limit: usize) {
        if let Some(revision) = self.removals.as_ref().and_then(|removals| removals.members.find_excess(member_limit)) {
            self.prune_through(revision);
        }
    }

    /// Returns an upper bound of the encoding's size that is close to the memory.
    pub fn get_size_bytes(&self) -> usize {
        let count_bytes = |Removals { rules, members }: &Removals| rules.get_size_bytes() + members.get_size_bytes();
        size_of::<Self>() + self.removals.as_deref().map_or(0, |removals| size_of::<Removals>() + count_bytes(removals))
    }

    fn get_removals_mut(&mut self) -> &mut Removals {
        Arc::make_mut(self.removals.get_or_insert_default())
    }
}
