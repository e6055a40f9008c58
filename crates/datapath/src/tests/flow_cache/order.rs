//! The order of hits and misses.

use super::*;
use crate::flow_cache::maintenance::CacheMaintenance;

fn is_hit(vm: &CachedVm, packet: &Packet) -> bool {
    vm.port.send_to_kernel(packet.direction, &create_message(packet))
}

#[test]
fn a_handshake_does_not_overtake_a_queued_reset_of_the_previous_connection() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let [other_request, _] = vm.open_flow([9, 53]);
    let segment = Packet::create_tcp(FAMILIES[0], Egress, [9, 80], ACK);
    vm.send_packet(&segment.with_flags(SYN).with_bytes(4, &999u32.to_be_bytes()));
    assert!(!is_hit(&vm, &segment.with_flags(RST)));
    assert!(is_hit(&vm, &segment.to_reply().with_flags(SYN | ACK)) && is_hit(&vm, &other_request));
    assert!(!is_hit(&vm, &segment));
    for packet in [&segment.with_flags(RST), &segment] {
        assert!(vm.port.send_to_worker(Egress, &create_message(packet)));
    }
    assert!(is_hit(&vm, &segment));
}

#[test]
fn a_flow_hits_again_after_an_empty_queue_or_1024_frames() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let [request, _] = vm.open_flow([9, 53]);
    let mut maintenance = CacheMaintenance::new(vm.port.cache.clone());
    let mut offloaded_message = create_message(&request);
    offloaded_message[1] = crate::frame::virtio::NEEDS_FRAGMENTATION;
    for (frame_counts, expected_miss_count) in [(&[Some(1), None][..], 1), (&[Some(64); 17], 16)] {
        assert!(!vm.port.send_to_kernel(Egress, &offloaded_message));
        let misses = frame_counts.iter().take_while(|&&frame_count| {
            maintenance.start_receive(Egress);
            maintenance.finish_receive(Egress, frame_count);
            !is_hit(&vm, &request)
        });
        assert_eq!(misses.count(), expected_miss_count);
    }
}
