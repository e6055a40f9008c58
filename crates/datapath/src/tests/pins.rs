//! No TCP connection opens against the origin of a copy that another host may follow.

use epochwall_policy::Direction::{Egress, Ingress};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::CopyHolder;
use crate::DropReason::{NoMatchingRule, OriginPinned};
use crate::flow::tcp_flag::{ACK, RST, SYN};

const IPV4: [&str; 2] = FAMILIES[0];

fn create_vm() -> TestVm {
    TestVm::new(&[allow_port(Egress, 0), allow_port(Ingress, 0)])
}

/// Returns the source, the target, and the segments of an outbound connection that both have.
fn stage_connection() -> (TestVm, TestVm, [Packet; 2]) {
    let (mut source, target) = (create_vm(), TestVm::new(&[allow_port(Egress, 0)]));
    let segments = source.connect(IPV4, Egress, [873, 2049]);
    source.gate.connections.set_copy_holder(CopyHolder::Target, true);
    target.import_chunks(&source.gate.connections.export_all());
    (source, target, segments)
}

#[test]
fn an_open_connection_keeps_its_origin_until_the_staging_ends() {
    let (mut source, _, [segment, reply]) = stage_connection();
    source.assert_dropped(&reply.with_flags(SYN), OriginPinned);
    source.assert_dropped(&segment.with_flags(SYN | ACK), OriginPinned);
    source.assert_forwarded(&reply);
    source.gate.connections.set_copy_holder(CopyHolder::Target, false);
    source.assert_forwarded(&reply.with_flags(SYN));
    source.assert_forwarded(&segment.with_flags(SYN | ACK));
}

#[test]
fn closed_ports_open_in_the_other_direction_once_the_target_has_confirmed_the_removal() {
    for has_takeover in [false, true] {
        let (mut source, mut target, [segment, reply]) = stage_connection();
        source.assert_forwarded(&segment.with_flags(RST));
        // This confirmation precedes the removal.
        source.gate.connections.start_confirmation();
        source.assert_dropped(&reply.with_flags(SYN), OriginPinned);
        source.gate.connections.finish_confirmation();
        // The link fails with this export.
        assert!(source.gate.connections.start_confirmation());
        source.gate.connections.export_changes();
        if has_takeover {
            let chunks = std::mem::replace(&mut source, create_vm()).gate.connections.export_all();
            source.import_chunks(&chunks);
            source.gate.connections.mark_all_exported(CopyHolder::Target);
        }
        source.assert_dropped(&reply.with_flags(SYN), OriginPinned);
        assert!(source.gate.connections.start_confirmation());
        target.import_chunks(&source.gate.connections.export_all());
        source.gate.connections.finish_confirmation();
        source.assert_forwarded(&reply.with_flags(SYN));
        target.assert_dropped(&reply, NoMatchingRule);
    }
}

#[test]
fn closed_ports_open_at_once_in_the_same_direction() {
    let (mut source, _, [segment, reply]) = stage_connection();
    source.assert_forwarded(&segment.with_flags(RST));
    source.connect(IPV4, Egress, [873, 2049]);
    source.assert_dropped(&reply.with_flags(SYN), OriginPinned);
}

#[test]
fn a_target_keeps_the_origins_of_its_source_until_the_migration_is_decided() {
    let (mut source, mut target) = (create_vm(), create_vm());
    let [segment, reply] = source.connect(IPV4, Egress, [873, 2049]);
    target.enter_next_epoch();
    target.receive_table(&source);
    target.gate.connections.set_copy_holder(CopyHolder::Source, true);
    target.assert_forwarded(&segment.with_flags(SYN));
    target.assert_forwarded(&segment.with_flags(RST));
    target.assert_dropped(&reply.with_flags(SYN), OriginPinned);
    target.gate.connections.set_copy_holder(CopyHolder::Source, false);
    target.assert_forwarded(&reply.with_flags(SYN));
}
