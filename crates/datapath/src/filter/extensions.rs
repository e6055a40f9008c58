//! Applies a `deny` or `pass` rule for the protocol number of an IPv6 extension header to the packets with that header.
//!
//! Such a rule is no longer accepted as input, but earlier releases stored it. It can only drop a packet: what it leaves is
//! judged by the protocol after the headers, like any other packet.

use epochwall_classifier::{Ipv6Key, Outcome};
use epochwall_policy::{Action, Direction};

use super::VmState;
use super::policies::Query;
use crate::Gate;
use crate::flow::Flow;
use crate::frame::ExtensionSet;

/// The searches of a policy for one packet: one for each kind of header, and three for the protocol after them.
pub(super) const MAX_SEARCH_COUNT: u32 = 8;

impl VmState {
    /// Returns the resolved query if a rule for one of `extensions` denies the packet, or passes it to tiers that do not
    /// allow it. A reply in a permitted connection needs no rule, so none denies it.
    pub(super) fn find_extension_denial<'a>(
        &self,
        gate: &Gate,
        flow: &'a Flow,
        extensions: ExtensionSet,
        direction: Direction,
        now: u64,
    ) -> Option<Query<'a>> {
        if extensions.is_empty() || !self.policies.has_extension_rule {
            return None;
        }
        let key = &flow.key;
        let entry_index = self.connections.find(key, self.connections.hash_key(key), now);
        let entry = entry_index.map(|entry_index| self.connections.get(entry_index));
        let origin = entry.filter(|entry| !(flow.can_open && entry.is_closed())).map(|entry| entry.get_origin());
        // The stored verdict of the entry may be outdated.
        let is_allowed = |origin: &Direction| {
            let mut queries = [Query::new(key, *origin)];
            self.policies.classify(gate, &mut queries);
            queries[0].get_action() == Some(Action::Allow)
        };
        if origin.filter(|&origin| origin != direction).filter(is_allowed).is_some() {
            return None;
        }
        let mut query = Query::new(key, direction);

        let [source, destination] = key.get_addresses(query.direction);
        let get_precedence =
            |outcome: &Outcome| (outcome.get_action().is_none(), outcome.get_priority(), outcome.get_action());
        let (mut passed_tier, mut is_diverted) = (None, false);
        for (position, (_, index)) in (0u8..).zip(&gate.policies) {
            let tier = gate.tiers.get_tier(position.into());
            if passed_tier == Some(tier) || !self.policies.is_applicable(position.into(), key) {
                continue;
            }
            let search = |protocol, [source_port, destination_port]: [u16; 2]| {
                let key = Ipv6Key::new(source, destination, protocol, source_port, destination_port);
                self.policies.search_policy(gate, position.into(), query.direction, key)
            };
            let own = search(key.get_protocol(), key.get_ports(query.direction));
            // A rule for any protocol also matches `own`, so a better outcome is that of a rule which names the header.
            let restriction = (extensions.iter_protocols().filter(|_| index.has_extension_rule()))
                .map(|protocol| search(protocol, [0, 0]))
                .filter(|outcome| matches!(outcome.get_action(), Some(Action::Deny | Action::Pass)))
                .min_by_key(get_precedence)
                .filter(|outcome| get_precedence(outcome) < get_precedence(&own));
            is_diverted |= restriction.is_some();
            let outcome = restriction.unwrap_or(own);
            match outcome.get_action() {
                None => {}
                Some(Action::Pass) => passed_tier = Some(tier),
                Some(Action::Allow | Action::AllowStateless) => return None,
                Some(Action::Deny) => {
                    (query.policy_position, query.outcome) = (position, outcome);
                    break;
                }
            }
        }
        let is_observed = gate.identity.is_observed() && query.is_tenant_drop(gate.tiers);
        (is_diverted && !is_observed).then_some(query)
    }
}
