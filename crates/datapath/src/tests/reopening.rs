//! A remote SYN replaces a revoked TCP entry only once the VM has accepted the new connection.

use epochwall_policy::Direction::{Egress, Ingress};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::ConnectionRevoked;
use crate::flow::tcp_flag::{ACK, RST, SYN};

/// Returns the VM's and the peer's segment of a revoked outbound connection, whose ports an ingress rule admits.
fn revoke_connection(is_outdated: bool) -> (TestVm, [Packet; 2]) {
    let mut vm = TestVm::allow_everything();
    let segments = vm.connect(FAMILIES[0], Egress, [20000, 443]);
    vm.set_rules(&[allow_port(Ingress, 0)]);
    match is_outdated {
        true => vm.gate.connections.mark_outdated(vm.gate.epoch),
        false => vm.advance_seconds(61),
    }
    (vm, segments)
}

#[test]
fn remote_syn_does_not_revive_a_revoked_connection() {
    for is_outdated in [false, true] {
        let (mut vm, [segment, reply]) = revoke_connection(is_outdated);
        vm.assert_forwarded(&reply.with_flags(SYN));
        // The VM's socket answers the SYN with one bare ACK, and a peer that has lost the connection resets it.
        vm.assert_forwarded(&segment);
        vm.assert_forwarded(&reply.with_flags(RST));
        for seconds in [0, 120] {
            vm.advance_seconds(seconds);
            vm.assert_dropped(&reply, ConnectionRevoked);
            vm.assert_dropped(&segment, ConnectionRevoked);
        }
    }
}

#[test]
fn syn_ack_replaces_a_revoked_entry_only_after_a_syn_that_is_still_permitted() {
    let (mut vm, [segment, reply]) = revoke_connection(false);
    vm.assert_dropped(&segment.with_flags(SYN | ACK), ConnectionRevoked);
    vm.assert_forwarded(&reply.with_flags(SYN));
    vm.set_rules(&[]);
    vm.assert_dropped(&segment.with_flags(SYN | ACK), ConnectionRevoked);
    vm.set_rules(&[allow_port(Ingress, 0)]);
    let [reply, segment] = vm.connect(FAMILIES[0], Ingress, [20000, 443]);
    vm.advance_seconds(3600);
    vm.assert_forwarded(&segment);
    vm.assert_forwarded(&reply);
}
