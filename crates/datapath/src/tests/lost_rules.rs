//! What a table drops of the flows that a lost one may have had.

use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{RuleSet, Tier};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::ConnectionRevoked;
use crate::RuleVersion;
use crate::flow::{FlowKey, to_bits};

const IPV4: [&str; 2] = FAMILIES[0];

#[test]
fn possible_reply_in_a_revoked_flow_of_a_lost_table_is_dropped_until_its_entry_would_have_expired() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let [reply, other_reply, own_request] =
        [[53, 9], [53, 10], [54, 9]].map(|ports| Packet::create_udp(IPV4, Egress, ports, 0));
    let mut vm = TestVm::new(&rules);
    let policies = vec![(Tier::Tenant, RuleSet::from_rules(rules.to_vec()).unwrap())];
    let bytes = RuleVersion { policies, sets: Vec::new() }.encode_flow_rules().unwrap();
    vm.gate.connections.record_loss(vm.pipeline.now);
    let version = vm.gate.connections.decode_lost_version(&bytes).unwrap();
    vm.gate.connections.add_lost_rules(version, vm.pipeline.now - std::time::Duration::from_secs(30));
    vm.assert_forwarded(&other_reply);
    vm.set_rules(&rules[1..]);
    vm.assert_dropped(&reply, ConnectionRevoked);
    let key = FlowKey::new(Egress, false, 17, IPV4.map(|address| to_bits(address.parse().unwrap())), [53, 9]);
    assert!(vm.gate.connections.has_connection(Ingress, &key.to_header(Ingress), true, vm.gate.version));
    vm.assert_forwarded(&own_request);
    vm.connect(IPV4, Egress, [53, 9]);
    vm.advance_seconds(150);
    vm.assert_dropped(&reply, ConnectionRevoked);
    vm.advance_seconds(2);
    vm.assert_forwarded(&reply);
}
