//! What a host knows of a VM's flows while it lacks their entries.

use epochwall_harness::cluster::RestartDisk;
use epochwall_policy::{Direction, PacketHeader};

use super::fixture::{Fixture, create_inbound_header};
use crate::client::fixture::{approve_tokens, wait_until};

/// The egress rule for port 53 allows this reply too.
fn is_reply_forwarded(fixture: &Fixture, host: &str, vm_port: u16) -> bool {
    let PacketHeader { source, destination, .. } = create_inbound_header(vm_port);
    let header = PacketHeader {
        source: destination,
        destination: source,
        protocol: 17,
        source_port: vm_port,
        destination_port: 53,
    };
    fixture.send_packet(host, Direction::Egress, &header).is_forwarded()
}

fn start_agent(fixture: &Fixture, host: &str) {
    fixture.cluster.restart_node(host, RestartDisk::Current).unwrap();
    wait_until("the gate is open", || fixture.run_command(host, "local wait vm").status.success());
}

/// Calls `open_flows` while `host-1` is staged and stopped, cuts over, and stops `host-0`. Its table is then late.
fn cut_over_without_table(fixture: &Fixture, open_flows: impl FnOnce()) {
    let epoch = fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].as_u64().unwrap();
    fixture.cluster.stop_node("host-1").unwrap();
    open_flows();
    fixture.commit_decision(epoch, true);
    let is_released = || fixture.send_packet("host-0", Direction::Ingress, &create_inbound_header(23)).epoch == 0;
    wait_until("host-0 has released the VM", is_released);
    fixture.cluster.stop_node("host-0").unwrap();
    start_agent(fixture, "host-1");
}

#[test]
fn restarted_agent_knows_the_rules_under_which_a_late_table_has_flows() {
    let fixture = Fixture::start();
    fixture.set_udp_rules(true);
    cut_over_without_table(&fixture, || ());
    fixture.cluster.stop_node("host-1").unwrap();
    fixture.set_udp_rules(false);
    start_agent(&fixture, "host-1");
    fixture.cluster.take_over_agent("host-1").unwrap();
    assert_eq!([5000, 5001].map(|port| is_reply_forwarded(&fixture, "host-1", port)), [false, true]);
}

#[test]
fn flow_that_may_continue_one_of_a_lost_table_ends_with_its_ingress_rule() {
    for is_lost in [false, true] {
        let fixture = Fixture::start();
        fixture.set_udp_rules(true);
        fixture.cluster.kill_node("host-0").unwrap();
        if is_lost {
            fixture.cluster.clear_runtime_directory("host-0").unwrap();
        }
        start_agent(&fixture, "host-0");
        assert!(is_reply_forwarded(&fixture, "host-0", 5000));
        fixture.set_udp_rules(false);
        assert_eq!(is_reply_forwarded(&fixture, "host-0", 5000), !is_lost);
    }
}

#[test]
fn late_entries_do_not_count_for_a_tenant_that_got_the_vm_before_a_restart() {
    let fixture = Fixture::start();
    cut_over_without_table(&fixture, || fixture.send_query("host-0", 4000));
    fixture.change_tenant("other");
    fixture.cluster.take_over_agent("host-1").unwrap();
    fixture.cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    let has_entry = || fixture.read_json("host-1", "local counters vm")["connections"] == 1;
    wait_until("the late table has arrived", has_entry);
    assert_eq!(fixture.read_json("host-1", "vm drops vm")["connections"], 0);
}

#[test]
fn table_stays_lost_after_a_second_crash_before_the_first_view() {
    let fixture = Fixture::start();
    fixture.set_udp_rules(true);
    fixture.cluster.kill_node("store-0").unwrap();
    fixture.cluster.kill_node("host-0").unwrap();
    fixture.cluster.clear_runtime_directory("host-0").unwrap();
    fixture.cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    wait_until("the agent answers", || !fixture.run_command("host-0", "local status").stdout.is_empty());
    fixture.cluster.kill_node("host-0").unwrap();
    fixture.cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    start_agent(&fixture, "host-0");
    assert!(is_reply_forwarded(&fixture, "host-0", 5000));
    fixture.set_udp_rules(false);
    assert!(!is_reply_forwarded(&fixture, "host-0", 5000));
}

#[test]
fn table_survives_a_restore_of_the_store() {
    let fixture = Fixture::start();
    fixture.set_udp_rules(true);
    let request = PacketHeader { protocol: 17, source_port: 53, ..create_inbound_header(5000) };
    assert!(fixture.send_packet("host-0", Direction::Ingress, &request).is_forwarded());
    // The flow becomes a stream, which outlasts the restore.
    assert!(is_reply_forwarded(&fixture, "host-0", 5000));
    std::thread::sleep(std::time::Duration::from_millis(2100));
    assert!(is_reply_forwarded(&fixture, "host-0", 5000));
    fixture.read_text("host-0", "cluster backup backup");
    let get_epoch = || fixture.send_packet("host-0", Direction::Ingress, &create_inbound_header(23)).epoch;
    let (old_epoch, backup) = (get_epoch(), fixture.cluster.get_directory().join("backup"));
    fixture.cluster.kill_node("store-0").unwrap();
    let arguments = [
        "--from-backup".as_ref(),
        backup.as_os_str(),
        "--confirm-stopped".as_ref(),
        "--resume-with-old-rules".as_ref(),
    ];
    fixture.cluster.restore_store("store-0", &arguments).unwrap();
    fixture.cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    approve_tokens(&fixture.cluster);
    // A restored store waits out the longest lease, which is all of one `wait_until`.
    std::thread::sleep(epochwall_lease::MAX_RAISED_LEASE);
    wait_until("the gate is open at a new epoch", || get_epoch() > old_epoch);
    assert!(is_reply_forwarded(&fixture, "host-0", 5000));
    fixture.set_udp_rules(false);
    assert_eq!([5000, 5001].map(|port| is_reply_forwarded(&fixture, "host-0", port)), [false, true]);
}

#[test]
fn revoked_flow_of_a_lost_table_stays_revoked_through_restarts() {
    let fixture = Fixture::start();
    fixture.set_udp_rules(true);
    fixture.cluster.kill_node("host-0").unwrap();
    fixture.cluster.clear_runtime_directory("host-0").unwrap();
    fixture.set_udp_rules(false);
    start_agent(&fixture, "host-0");
    let get_verdicts = || [5000, 5001].map(|port| is_reply_forwarded(&fixture, "host-0", port));
    assert_eq!(get_verdicts(), [false, true]);
    fixture.cluster.take_over_agent("host-0").unwrap();
    assert_eq!(get_verdicts(), [false, true]);
    fixture.cluster.stop_node("host-0").unwrap();
    start_agent(&fixture, "host-0");
    assert_eq!(get_verdicts(), [false, true]);
}
