use std::time::Duration;

use az::Az;
use epochwall_datapath::{CaptureError, Datapath, DatapathConfig, DropReason, read_capture};
use epochwall_policy::Direction::{Egress, Ingress};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketBlock;
use pcap_file::pcapng::blocks::interface_description::InterfaceDescriptionBlock;

use crate::fixture::{VALID_LEASE, build_fragments, build_frame, create_gate, create_id};

fn write_pcap(datalink: DataLink, frame: &[u8], original_length: usize) -> Vec<u8> {
    let mut writer = PcapWriter::with_header(Vec::new(), PcapHeader { datalink, ..Default::default() }).unwrap();
    writer.write_packet(&PcapPacket::new(Duration::ZERO, original_length.az::<u32>(), frame).unwrap()).unwrap();
    writer.into_inner()
}

#[test]
fn both_capture_formats_give_their_frames() {
    let frame = build_frame(Ingress, 53, &[1]);
    let mut writer = PcapNgWriter::new(Vec::new()).unwrap();
    writer.write_pcapng_block(InterfaceDescriptionBlock::new(DataLink::ETHERNET, 0)).unwrap();
    let packet = EnhancedPacketBlock {
        original_len: frame.len().az::<u32>(),
        data: frame.as_slice().into(),
        ..Default::default()
    };
    writer.write_pcapng_block(packet).unwrap();
    for file in [writer.into_inner(), write_pcap(DataLink::ETHERNET, &frame, frame.len())] {
        assert_eq!(read_capture(file.as_slice()).unwrap(), std::slice::from_ref(&frame));
        assert!(matches!(read_capture(&file[..file.len() - 1]), Err(CaptureError::Malformed { frame_count: 0, .. })));
    }
}

#[test]
fn unusable_captures_are_refused_with_the_cause() {
    let read_error = |file: &[u8]| read_capture(file).unwrap_err().to_string();
    assert!(read_error(&write_pcap(DataLink::LINUX_SLL, &[0; 60], 60)).contains("LINUX_SLL"));
    assert!(read_error(&write_pcap(DataLink::ETHERNET, &[0; 60], 1500)).contains("frame 1 has 60 of its 1500 bytes"));
    assert!(read_error(b"").contains("not a readable pcap"));
}

#[test]
fn a_replay_tracks_its_own_connections_and_leaves_the_live_table_alone() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let gate = create_gate(&datapath, "a", 1, 53);
    datapath.publish(VALID_LEASE, vec![gate.clone()]);
    let ([first, last], [_, orphan]) = (build_fragments(53, 1), build_fragments(53, 2));
    let reply = build_frame(Egress, 53, &[]);
    let mut frames =
        vec![(Egress, reply.clone().into()), (Ingress, orphan.into()), (Ingress, last.into()), (Ingress, first.into())];
    frames.resize(200, (Egress, reply.into()));
    let mut expected = vec![Err(DropReason::NoMatchingRule), Err(DropReason::MissingFirstFragment)];
    expected.resize(200, Ok(()));
    assert_eq!(datapath.replay_frames(create_id("a"), None, frames), expected);
    assert_eq!(gate.connections.get_counters(), Default::default());
    assert_eq!(datapath.replay_frames(create_id("b"), None, vec![]), []);
}
