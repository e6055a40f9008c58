//! A port on a real TAP. Each test runs itself again in a network namespace of its own.

use std::process::Command;
use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_datapath::{Datapath, DatapathConfig, Gate, KernelDevice, PortDevices};
use epochwall_policy::Direction::Egress;
use epochwall_policy::{Action, Rule, RuleSet};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::fixture::{VALID_LEASE, build_frame, create_gate, create_id, read_port_counters, wait_until};

const NAMESPACE_VARIABLE: &str = "EPOCHWALL_TEST_IN_NAMESPACE";

fn run_script(script: &str) -> bool {
    Command::new("sh").args(["-ec", script]).status().unwrap().success()
}

/// Returns true in the process that has the namespace.
fn enter_namespace(test_name: &str) -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    if run_script("unshare -rn sh -c 'ip tuntap add a mode tap && ip link add type veth'") {
        let mut command = Command::new("unshare");
        command.arg("-rn").arg(std::env::current_exe().unwrap()).arg(test_name);
        assert!(command.env(NAMESPACE_VARIABLE, "1").status().unwrap().success());
    } else {
        eprintln!("skipped: this user cannot create a TAP and a veth in a network namespace");
    }
    false
}

/// Attaches a port whose TAP has queued a datagram for each of `payload_lengths`. Those above 1,400 bytes have
/// fragmentation offload. The process can open no descriptor afterwards, so a port that opens a socket to read an MTU fails.
fn attach_with_queued_datagrams(uplink_mtu: usize, payload_lengths: &[usize]) -> Datapath {
    let hypervisor = KernelDevice::open_tap("tap0").unwrap();
    assert!(run_script(&format!(
        "ip link add uplink mtu {uplink_mtu} type veth peer name peer
         for name in tap0 uplink peer; do ip link set $name addrgenmode none || true; ip link set $name up; done"
    )));
    let [guest, uplink] = ["tap0", "uplink"].map(|name| KernelDevice::open_interface(name).unwrap().into());
    let offload_header = [&[1, 3][..], &[42, 1400, 34, 6].map(u16::to_ne_bytes).concat()].concat();
    for &length in payload_lengths {
        let header = if length > 1400 { &offload_header[..] } else { &[0; 10] };
        let message = [header, &build_frame(Egress, 53, &vec![7; length])].concat();
        assert_eq!(rustix::io::write(&hypervisor.descriptor, &message), Ok(message.len()));
    }
    // The TAP lasts until the process exits.
    std::mem::forget(hypervisor);
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let rules = RuleSet::from_rules(vec![Rule::new(create_id("rule"), 0, Egress, Action::Allow)]).unwrap();
    let policies = vec![(create_id("policy"), Arc::new(PolicyIndex::build(&rules)))];
    datapath.publish(VALID_LEASE, vec![Gate { policies, ..create_gate(&datapath, "a", 1, 53) }]);
    setrlimit(Resource::Nofile, Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) }).unwrap();
    datapath.attach_port(create_id("a").into(), PortDevices { guest, uplink }).unwrap();
    datapath
}

#[track_caller]
fn assert_transmitted(datapath: &Datapath, expected_count: u64) {
    let read_counts = || {
        let counters = read_port_counters(datapath);
        (counters.transmitted, counters.receive_errors + counters.transmit_errors)
    };
    wait_until(|| matches!(read_counts(), (count, error_count) if count >= expected_count || error_count > 0));
    assert_eq!(read_counts(), (expected_count, 0));
}

#[test]
fn a_first_offloaded_datagram_behind_another_frame_is_transmitted() {
    if enter_namespace("a_first_offloaded_datagram_behind") {
        assert_transmitted(&attach_with_queued_datagrams(1500, &[10, 4000]), 1 + 4);
    }
}

#[test]
fn ipv4_fragments_of_an_offloaded_datagram_fit_the_uplink() {
    if enter_namespace("ipv4_fragments_of_an_offloaded") {
        assert_transmitted(&attach_with_queued_datagrams(576, &[4000]), 8);
    }
}
