//! A small correct history, which each test doctors.
//!
//! | Time | Revision | Write |
//! |---|---|---|
//! | 100 | 1 | Policy `web` allows port 80 and tracked connections |
//! | 200 | 2 | VM `vm` gets `web` |
//! | 300 | 3 | Placed on `a` |
//! | 1000 | 4 | Port 81 replaces port 80 |
//! | 2000 | 5 | Staged on `b` |
//! | 3000 | 6 | Cutover |
//! | 4000 | 7 | Tracked connections are revoked |
//! | 5000 | 8 | Deleted |
//!
//! Each write is committed 10 µs and acknowledged 50 µs after it was sent. A read or probe takes 2 µs.

use epochwall_policy::{Action, Direction, PortRange, Rule};

use crate::history::*;
use crate::judge::{judge_history, judge_in_shards};
use crate::packet::{CONNECTION_PORT, Packet};
use crate::rules::{Padding, compute_digest, create_id};

pub const FORWARDED: u8 = 0;
pub const DROPPED: u8 = 1;
/// The epoch and version of a closed gate.
pub const CLOSED: (u64, u64) = (0, 0);

pub fn create_web_rule(port: u16) -> Rule {
    Rule {
        destination_ports: PortRange::single(port),
        ..Rule::new(create_id("web"), 1, Direction::Ingress, Action::Allow)
    }
}

pub fn create_connection_rule(action: Action) -> Rule {
    Rule {
        destination_ports: PortRange::single(CONNECTION_PORT),
        ..Rule::new(create_id("connections"), 1, Direction::Egress, action)
    }
}

pub fn create_packet(destination_port: u16) -> Packet {
    Packet { direction: Direction::Ingress, destination_port, ..Packet::create_connection(0) }
}

pub fn create_reply(connection_index: u32) -> Packet {
    Packet { is_reply: true, ..Packet::create_connection(connection_index) }
}

pub fn create_policy_value(version: u64, port: u16) -> ReadValue {
    let digest = compute_digest([create_web_rule(port), create_connection_rule(Action::Allow)]);
    ReadValue::Policy { version, digest }
}

pub fn create_vm_value(host: &str, epoch: u64, staged_epoch: Option<u64>) -> ReadValue {
    let (policies, host, latest_epoch) = (vec![create_id("web")], Some(create_id(host)), staged_epoch.unwrap_or(epoch));
    ReadValue::Vm(VmValue {
        version: 4,
        policies,
        host,
        epoch,
        latest_epoch,
        staged_epoch,
        second_nic: None,
        is_observed: false,
    })
}

pub fn create_put_vm(policies: &[&str]) -> Operation {
    Operation::PutVm(VmSpecification { policies: policies.iter().map(create_id).collect(), ..Default::default() })
}

pub fn create_placement(host: &str, expected_epoch: Option<u64>) -> Operation {
    Operation::Place { host: create_id(host), expected_epoch }
}

pub fn create_history() -> History {
    let settings = Settings { lease_ms: 1, are_faults_known: true, ..Settings::default() };
    let mut history = History { settings, ..History::default() };
    let rules = vec![create_web_rule(80), create_connection_rule(Action::Allow)];
    history.add_write(100, 1, Operation::PutPolicy { rules, padding: Padding::default() });
    history.add_write(200, 2, create_put_vm(&["web"]));
    history.add_write(300, 3, create_placement("a", None));
    history.add_write(1000, 4, Operation::PatchPolicy { rules: vec![create_web_rule(81)] });
    history.add_write(2000, 5, Operation::Prepare { target: create_id("b") });
    history.add_write(3000, 6, Operation::Cutover { epoch: 5 });
    history.add_write(4000, 7, Operation::PatchPolicy { rules: vec![create_connection_rule(Action::Deny)] });
    history.add_write(5000, 8, Operation::DeleteVm);
    history.add_probe(500, "a", Packet::create_connection(0), FORWARDED, (3, 2));
    history
}

impl History {
    /// The write's epoch is its revision, or the one that a cutover names.
    pub fn add_write(&mut self, sent: Time, revision: u64, operation: Operation) -> &mut Write {
        let object = create_id(if operation.is_policy_write() { "web" } else { "vm" });
        let epoch = if let Operation::Cutover { epoch } = operation { epoch } else { revision };
        let commit = Some(Commit { received: sent + 10, revision, epoch: Some(epoch) });
        self.writes.push_mut(Write {
            object,
            operation,
            sent,
            commit,
            acknowledged: Some(sent + 50),
            refusal: None,
            is_abandoned: false,
        })
    }

    pub fn get_write(&mut self, revision: usize) -> &mut Write {
        &mut self.writes[revision - 1]
    }

    pub fn add_probe(&mut self, sent: Time, host: &str, packet: Packet, verdict: u8, gate: (u64, u64)) -> &mut Probe {
        let (vm, host, (epoch, version)) = (create_id("vm"), create_id(host), gate);
        let reply = Some(Reply { verdict, epoch, version });
        self.probes.push_mut(Probe { vm, host, is_to_duplicate: false, packet, sent, received: sent + 2, reply })
    }

    pub fn add_read(&mut self, sent: Time, value: ReadValue) -> &mut Read {
        let object = create_id(if matches!(value, ReadValue::Vm(_) | ReadValue::NoVm) { "vm" } else { "web" });
        self.reads.push_mut(Read {
            object,
            store: create_id("store"),
            sent,
            received: sent + 2,
            is_final: false,
            value,
        })
    }

    pub fn add_fault(&mut self, node: &str, start: Time, end: Time) -> &mut Fault {
        let (nodes, effect) = (vec![create_id(node)], Effect::Outage);
        self.faults.push_mut(Fault {
            name: "kill".into(),
            nodes,
            peers: Vec::new(),
            start,
            end,
            recovered: end,
            suspends_leases: false,
            effect,
        })
    }

    pub fn add_release(&mut self, sent: Time) {
        self.releases.push(Release { vm: create_id("vm"), epoch: 5, sent, confirmed: Some(sent + 10) });
    }

    /// Asserts that the judge finds violations of exactly these promises, with one shard and with several.
    #[track_caller]
    pub fn assert_violations(&self, expected: &[Promise]) {
        let report = judge_history(self.clone());
        assert_eq!(report.violation_counts.keys().copied().collect::<Vec<_>>(), expected, "{report}");
        for shard_count in [2, 7] {
            let sharded_report = judge_in_shards(self.clone(), shard_count);
            assert_eq!(
                (&sharded_report.violation_counts, &sharded_report.counts),
                (&report.violation_counts, &report.counts)
            );
        }
    }
}

/// Asserts that the correct history, changed by `doctor`, violates exactly these promises.
#[track_caller]
pub fn assert_doctored(expected: &[Promise], doctor: impl FnOnce(&mut History)) {
    let mut history = create_history();
    doctor(&mut history);
    history.assert_violations(expected);
}

#[track_caller]
pub fn assert_probe(expected: &[Promise], sent: Time, host: &str, packet: Packet, verdict: u8, gate: (u64, u64)) {
    assert_doctored(expected, |history| _ = history.add_probe(sent, host, packet, verdict, gate));
}

#[track_caller]
pub fn assert_read(expected: &[Promise], sent: Time, value: ReadValue) {
    assert_doctored(expected, |history| _ = history.add_read(sent, value));
}
