//! The ICMP errors that pass without a rule of their own, because they quote a permitted flow.

use epochwall_policy::{Action, protocol};

use super::policies::Query;
use super::{Context, VmState};
use crate::flow::{FlowKey, reverse_direction};

/// The ICMP type and code of "fragmentation needed".
const FRAGMENTATION_NEEDED: [u16; 2] = [3, 4];
const PACKET_TOO_BIG_TYPE: u16 = 2;

impl VmState {
    /// Whether the error with `error_key` quotes a permitted flow, and no fleet or operator rule denies its remote address.
    pub(super) fn is_error_related(
        &mut self,
        context: &Context<'_>,
        error_key: &FlowKey,
        quoted_key: &FlowKey,
    ) -> bool {
        let is_permitted = self.is_connection_permitted(context, quoted_key)
            || is_path_mtu_error(error_key, context) && self.is_untracked_flow(context, quoted_key);
        is_permitted && self.find_named_denial(context.gate, error_key, context.direction).is_none()
    }

    /// Whether a rule forwards the quoted packet, and its flow needs no entry: `allow-stateless` matches one of its directions, or
    /// it is a TCP connection without an entry that `allow` rules forward in both.
    fn is_untracked_flow(&self, context: &Context<'_>, key: &FlowKey) -> bool {
        let mut queries = [reverse_direction(context.direction), context.direction].map(|side| Query::new(key, side));
        self.policies.classify(context.gate, &mut queries);
        let actions = queries.map(|query| query.get_entry_action());
        actions[0] != Action::Deny && actions.contains(&Action::AllowStateless)
            || key.get_protocol() == protocol::TCP && actions == [Action::Allow; 2]
    }
}

fn is_path_mtu_error(key: &FlowKey, context: &Context<'_>) -> bool {
    let type_and_code = key.get_ports(context.direction);
    if key.is_ipv6() { type_and_code[0] == PACKET_TOO_BIG_TYPE } else { type_and_code == FRAGMENTATION_NEEDED }
}
