//! Decides a permitted packet without an entry, which may be a reply in a connection whose entry is missing.

use epochwall_policy::{Action, Direction, PacketHeader, PortBitmap, protocol};

use super::policies::{PolicyTracker, Query};
use super::revocations::{collect_allowed_ports, may_have_revoked_tcp};
use super::{Context, VmState};
use crate::Gate;
use crate::connections::{Gap, Origins};
use crate::flow::{Flow, FlowKey, reverse_direction, to_bits};

/// What a gap means for one packet.
pub(super) enum GapVerdict {
    /// It is no reply in a missing connection, or its own rule decides it anyway.
    Unaffected,
    /// It may be a reply in a connection that the rules now deny.
    Revoked,
    /// Either side may have opened its flow. The entry gets `origins`, and `action` from the rules of both.
    Ambiguous { origins: Origins, action: Action },
}

/// The first gate of an epoch with a late gap. No other host has forwarded under a later version, so a later change reveals
/// no missing connection.
pub(super) struct FirstGate {
    gate: Gate,
    policies: PolicyTracker,
}

impl FirstGate {
    /// Whether it is of the epoch of `gate`, and gives each NIC the same keys and lists.
    fn is_like(&self, gate: &Gate) -> bool {
        self.gate.epoch == gate.epoch && self.gate.identity == gate.identity
    }
}

/// Returns the verdict on a connection that needs two rules with these actions.
pub(super) fn combine_actions(actions: [Action; 2]) -> Action {
    [Action::Deny, Action::AllowStateless].into_iter().find(|action| actions.contains(action)).unwrap_or(Action::Allow)
}

/// Whether no TCP connection with `origin`, whose first packet `gate` gives `action`, can have opened under `first_version` or later.
pub(super) fn was_always_denied(gate: &Gate, origin: Direction, action: Action, first_version: u64) -> bool {
    action == Action::Deny
        && (first_version == gate.version
            || first_version < gate.version && !may_have_revoked_tcp(gate, origin, first_version))
}

impl PolicyTracker {
    /// Returns the verdict on a connection with `key` whose first packet had direction `origin`.
    #[cold]
    pub(super) fn classify_origin(&self, gate: &Gate, key: &FlowKey, origin: Direction) -> Action {
        let mut queries = [Query::new(key, origin)];
        self.classify(gate, &mut queries);
        queries[0].get_entry_action()
    }
}

impl VmState {
    /// Whether the rules may have allowed an unexpired connection that `gap` covers. `policies` has adopted `gate`.
    fn may_gap_hide(
        &self,
        (gate, policies): (&Gate, &PolicyTracker),
        key: &FlowKey,
        origin: Direction,
        gap: Gap,
        now: u64,
    ) -> bool {
        let first_revision = if let Gap::Late { first_revision } = gap { first_revision } else { 0 };
        if key.get_protocol() == protocol::TCP {
            let first_gate = self.first_gate.as_deref().filter(|first| first.is_like(gate));
            let gate = first_gate.map_or(gate, |first| &first.gate);
            return first_revision < gate.version && may_have_revoked_tcp(gate, origin, first_revision)
                || first_gate.is_some_and(|first| first.policies.classify_origin(gate, key, origin) == Action::Allow);
        }
        let oldest_packet_time = now.saturating_sub(self.connections.get_lifetime(key));
        let enforced_revision = self.policies.find_enforced_revision(gate, oldest_packet_time);
        let (first_revision, earlier_ports) = self.apply_earlier_rules(origin, first_revision.max(enforced_revision));
        earlier_ports.may_match(origin, key.get_protocol(), key.get_ports(origin)[1])
            || policies.may_have_allowed(gate, key, origin, first_revision)
    }

    /// Returns the revision from which the records count, and the ports that the versions from `first_revision` up to it allowed.
    fn apply_earlier_rules(&self, origin: Direction, first_revision: u64) -> (u64, PortBitmap) {
        match self.connections.get_earlier_rules(origin) {
            Some(rules) if first_revision < rules.revision => (rules.revision, rules.get_ports()),
            _ => (first_revision, PortBitmap::default()),
        }
    }

    /// Keeps the UDP ports that the gaps can cover, because the next gate may be of a restored store.
    pub fn record_closing_gate(&mut self, gate: &Gate, now: u64) {
        let collect_ports = || {
            let oldest_packet_time = now.saturating_sub(self.connections.get_protocol_lifetime(protocol::UDP));
            let enforced_revision = self.policies.find_enforced_revision(gate, oldest_packet_time);
            Direction::ALL.map(|origin| {
                let (first_revision, earlier_ports) = self.apply_earlier_rules(origin, enforced_revision);
                earlier_ports.merge_bitmap(&collect_allowed_ports(gate, first_revision))
            })
        };
        let ports = self.connections.has_table_gap(now).then(collect_ports);
        self.connections.record_closed_gate(gate.epoch, ports);
        self.connections.record_last_version(gate.version);
    }

    /// See [`crate::ConnectionTable::confirm_origins`].
    pub fn confirm_origins(&mut self, gate: &Gate) {
        if self.connections.has_unjudged_outdated_entries()
            && let Some(policies) = PolicyTracker::from_gate(gate)
        {
            self.connections.judge_outdated_entries(|entry, first_version| {
                let reverse = reverse_direction(entry.get_origin());
                was_always_denied(gate, reverse, policies.classify_origin(gate, &entry.key, reverse), first_version)
            });
        }
    }

    /// Call this for each gate that opens or changes during a late gap.
    pub fn keep_first_gate(&mut self, gate: &Gate) {
        if self.connections.has_late_gap()
            && self.first_gate.as_ref().is_none_or(|first| first.gate.epoch != gate.epoch)
        {
            // The gate's own table would keep itself alive.
            let gate = Gate { connections: gate.connections.create_unused_table().into(), ..gate.clone() };
            self.first_gate = PolicyTracker::from_gate(&gate).map(|policies| Box::new(FirstGate { gate, policies }));
        }
    }

    /// Frees the rules of [`Self::keep_first_gate`] if the late gap has ended.
    pub fn release_first_gate(&mut self) {
        self.first_gate.take_if(|_| !self.connections.has_late_gap());
    }

    /// `own_action` is that of the rule for the packet's own direction.
    #[cold]
    pub(super) fn check_gaps(&mut self, context: &Context<'_>, flow: &Flow, own_action: Action) -> GapVerdict {
        let (&Context { gate, direction, now, .. }, key) = (context, &flow.key);
        let origin = reverse_direction(direction);
        self.connections.follow_local_syn(flow, direction);
        // A SYN or an echo request answers nothing, and other ICMP messages have no entries.
        let may_be_reply = flow.can_open != key.shows_origin();
        if may_be_reply && self.connections.has_flow_caches() && self.connections.may_span_nics(context.nic_tag) {
            self.connections.collect_key(*key, now);
        }
        let Some(gap) = may_be_reply.then(|| self.connections.find_gap(key, origin, now)).flatten() else {
            return GapVerdict::Unaffected;
        };
        let reverse_action = self.policies.classify_origin(gate, key, origin);
        if reverse_action != Action::Allow && !self.may_gap_hide((gate, &self.policies), key, origin, gap, now) {
            return GapVerdict::Unaffected;
        }
        match combine_actions([own_action, reverse_action]) {
            Action::Deny => GapVerdict::Revoked,
            _ if key.shows_origin() => GapVerdict::Unaffected,
            action @ Action::Allow if gap != Gap::Lost => {
                GapVerdict::Ambiguous { origins: Origins::Provisional, action }
            }
            action => GapVerdict::Ambiguous { origins: Origins::Both, action },
        }
    }

    /// See [`crate::ConnectionTable::has_connection`].
    pub fn has_connection(
        &mut self,
        gate: &Gate,
        scope: crate::ConnectionScope<'_>,
        origin: Direction,
        header: &PacketHeader,
        is_revoked: bool,
        now: u64,
    ) -> bool {
        let PacketHeader { source, destination, protocol, source_port, destination_port } = *header;
        let addresses = [source, destination].map(to_bits);
        let key = FlowKey::new(origin, source.is_ipv6(), protocol, addresses, [source_port, destination_port]);
        let nic_tag = scope.nic.map(|nic| crate::flow::compute_connection_tag(&gate.identity, nic));
        let key = key.with_nic_tag(nic_tag.unwrap_or(0));
        self.connections.collect_key(key, now);
        let store = &self.connections;
        let mut indexes = store
            .find_live_entries(key, now)
            .filter(|&index| nic_tag.is_none() || store.get(index).key == key)
            .filter(|&index| scope.has_former_tenants || !store.get(index).has_former_tenant())
            .peekable();
        if indexes.peek().is_none() {
            let gap = store.find_gap(&key, origin, now).filter(|_| is_revoked);
            return gap.is_some_and(|gap| {
                PolicyTracker::from_gate(gate)
                    .is_some_and(|policies| self.may_gap_hide((gate, &policies), &key, origin, gap, now))
            });
        }
        indexes.any(|index| {
            let entry = store.get(index);
            let is_replaceable = entry.is_closed() || is_revoked && store.is_replaceable(index, now);
            if entry.has_assumed_origin() {
                let mut reverse = [Query::new(&entry.key, reverse_direction(entry.get_origin()))];
                PolicyTracker::from_gate(gate).inspect(|policies| drop(policies.classify(gate, &mut reverse)));
                let is_denied = reverse[0].get_action() == Some(Action::Deny);
                return if entry.get_origin() == origin {
                    !is_replaceable && (is_revoked || !is_denied)
                } else {
                    is_denied
                };
            }
            // An entry with both origins passes only what each direction's own rule allows.
            if entry.has_both_origins() { is_revoked } else { entry.get_origin() == origin && !is_replaceable }
        })
    }
}
