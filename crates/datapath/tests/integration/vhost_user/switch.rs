//! An uplink that is a front end. A second datapath's back end stands in for the switch.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use epochwall_datapath::{VhostUserDevice, VhostUserFrontEnd};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketType};

use super::*;

fn list_disconnections(datapath: &Datapath) -> Vec<String> {
    datapath.get_port_status(&create_id("a").into()).unwrap().disconnections
}

fn wait_for_disconnection(datapath: &Datapath, reason: &str) {
    wait_until(|| list_disconnections(datapath).iter().any(|text| text.contains(reason)));
}

/// Returns the switch, and the front end behind it.
fn start_switch(path: &Path, label: &str) -> (Datapath, FrontEnd) {
    let (mut network, uplink) = FrontEnd::listen(&path.with_file_name(label), BASIC | OFFLOADS | MERGED_BUFFERS);
    let (switch, guest) = (start_with_open_gate(), VhostUserDevice::new(path.to_owned()).unwrap().into());
    switch.attach_port(create_id("a").into(), PortDevices { guest, uplink }).unwrap();
    network.start();
    (switch, network)
}

/// Returns the link, its switch and the uplink's socket.
fn create_link(pair_count: usize) -> (Link, Datapath, PathBuf) {
    let (datapath, directory) = (start_with_open_gate(), tempfile::tempdir().unwrap());
    let (mut guest, device) = FrontEnd::listen(&directory.path().join("guest"), BASIC | OFFLOADS | MERGED_BUFFERS);
    let path = directory.path().join("uplink");
    let uplink = VhostUserFrontEnd::listen(path.clone(), pair_count).unwrap().into();
    datapath.attach_port(create_id("a").into(), PortDevices { guest: device, uplink }).unwrap();
    guest.start();
    let (switch, network) = start_switch(&path, "network");
    (Link { datapath, guest, uplink: network, _directory: directory }, switch, path)
}

fn wait_for_switch(link: &Link) {
    wait_until(|| list_disconnections(&link.datapath).is_empty());
}

#[test]
fn frames_cross_while_the_rings_wrap_around_and_after_takeovers() {
    let (mut link, _switch, _) = create_link(1);
    wait_for_switch(&link);
    for round in 0..2100u16 {
        // The front ends never reuse memory, so the buffers are small.
        let [request, reply] = [Ingress, Egress].map(|direction| build_frame(direction, 53, &round.to_be_bytes()));
        [&mut link.guest, &mut link.uplink].into_iter().for_each(|side| side.add_receive_buffers(1, 128));
        link.uplink.send_frame(&request);
        link.guest.assert_next_frame(&request);
        link.guest.send_frame(&reply);
        link.uplink.assert_next_frame(&reply);
        if round % 1000 == 0 {
            let frame = build_frame(Ingress, 53, b"queued");
            link.guest.add_receive_buffers(1, 2048);
            link.take_over(|link| link.uplink.send_frame(&frame));
            link.guest.assert_next_frame(&frame);
        }
    }
}

#[test]
fn an_offloaded_frame_arrives_whole_from_merged_buffers() {
    let (mut link, _switch, _) = create_link(1);
    wait_for_switch(&link);
    let message = build_offloaded_segment(&Vec::from_iter((0..=250).cycle().take(60_000)), 1448);
    link.guest.add_receive_buffers(40, 1536);
    link.uplink.send_message(&message);
    assert_eq!(link.guest.receive_message(), [&message[..10], &[40, 0], &message[12..]].concat());
}

#[test]
fn a_new_switch_connects_after_one_that_exited_or_sent_garbage() {
    let (mut link, switch, path) = create_link(1);
    wait_for_switch(&link);
    link.assert_forwarding(b"first");
    drop(switch);
    wait_for_disconnection(&link.datapath, "no switch has connected");
    let mut stranger = UnixStream::connect(&path).unwrap();
    stranger.write_all(&[0xff; 20]).unwrap();
    wait_for_disconnection(&link.datapath, "is no reply");
    assert_eq!(stranger.read_to_end(&mut Vec::new()).unwrap(), 12);
    let _switch;
    (_switch, link.uplink) = start_switch(&path, "second");
    wait_for_switch(&link);
    link.assert_forwarding(b"second");
}

#[test]
fn a_switch_with_one_pair_of_queues_is_refused_for_two() {
    let (link, _switch, _) = create_link(2);
    wait_for_disconnection(&link.datapath, "lacks the features 0x400000");
}

#[test]
fn only_a_socket_without_a_listener_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let [path, file_path] = ["socket", "file"].map(|name| directory.path().join(name));
    let stale_socket = rustix::net::socket(AddressFamily::UNIX, SocketType::STREAM, None).unwrap();
    rustix::net::bind(stale_socket, &SocketAddrUnix::new(&path).unwrap()).unwrap();
    let _device = VhostUserFrontEnd::listen(path.clone(), 1).unwrap();
    std::fs::write(&file_path, "data").unwrap();
    for (path, pair_count) in [(&path, 1), (&file_path, 1), (&directory.path().join("new"), 0), (&"relative".into(), 1)]
    {
        assert!(VhostUserFrontEnd::listen(path.clone(), pair_count).is_err(), "{path:?}");
    }
    assert_eq!(std::fs::read(file_path).unwrap(), b"data");
}
