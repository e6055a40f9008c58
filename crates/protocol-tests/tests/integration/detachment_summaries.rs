//! Changes that accumulate behind a dead host take linear memory, and still wait for every relevant detachment.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_lease::{SlotList, WitnessSlot};
use epochwall_protocol::feature_level::{FEATURE_LEVEL, LEVEL_4, LEVEL_5};
use epochwall_protocol::messages::HostDescription;
use epochwall_protocol::{Epoch, HostIndex, Revision};
use epochwall_state::command::Command;
use epochwall_state::{State, Tables, ZoneCommand};

use crate::fixture::*;

fn put_member(id: &str, policies: &[&str], address: usize) -> Command {
    Command::PutVm { id: parse_id(id), spec: build_member_spec(policies, [address]) }
}

fn toggle_attachment(index: u32) -> Command {
    put_vm("vm", if index.is_multiple_of(2) { &[] } else { &["acme.web"] })
}

/// Each returns the write with an index. `vm` is on host 0, and `peer` on host 1 names the group `acme.web`.
const WORKLOADS: [fn(u32) -> Vec<Command>; 4] = [
    |index| vec![put_member("vm", if index % 2 == 0 { &[] } else { &["acme.web", "acme.peers"] }, 1)],
    |index| vec![toggle_attachment(index), put_policy("acme.web", [index + 2])],
    |index| vec![put_member("vm", &["acme.web"], index as usize % 2)],
    |index| {
        let references = (index % 2 == 0).then(|| reference_set("acme.set"));
        vec![put_referrer("acme.web", references), put_set("acme.set", [index as usize])]
    },
];

fn run_workload(level: u32, workload: fn(u32) -> Vec<Command>, write_count: u32) -> State {
    let mut fixture = Fixture::with_level(level);
    fixture.accept(put_set("acme.set", []));
    fixture.accept(put_referrer("acme.peers", [reference_group("acme.web")]));
    fixture.accept(put_vm("peer", &["acme.peers"]));
    fixture.accept(place_vm("peer", 1, Epoch::ZERO));
    for index in 0..write_count {
        workload(index).into_iter().for_each(|command| _ = fixture.accept(command));
        if index == write_count / 2 {
            fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
        }
    }
    fixture.state
}

/// Returns the confirmations that each change needs, directly or through its prerequisites.
fn list_confirmations(state: &State) -> BTreeMap<Revision, BTreeSet<(Revision, HostIndex)>> {
    let mut confirmations = BTreeMap::<_, BTreeSet<_>>::new();
    for (&revision, change) in &state.unacknowledged {
        let mut needed = BTreeSet::from_iter(change.holders.iter().map(|host| (revision, host)));
        needed.extend(change.get_host_prerequisites());
        change.prerequisites.iter().for_each(|earlier| needed.extend(&confirmations[earlier]));
        confirmations.insert(revision, needed);
    }
    confirmations
}

#[test]
fn waiting_changes_take_linear_memory() {
    for (index, workload) in WORKLOADS.into_iter().enumerate() {
        let changes = run_workload(LEVEL_5, workload, 2_000).unacknowledged.clone();
        let lengths = changes.values().map(|change| change.prerequisites.len() + change.get_host_prerequisites().len());
        let longest = lengths.max().unwrap();
        assert!((100..300).contains(&longest), "a change of workload {index} has {longest} prerequisites");
    }
}

#[test]
fn change_needs_every_confirmation_that_it_needs_without_summaries() {
    for (index, workload) in WORKLOADS.into_iter().enumerate() {
        let [plain, summarized] =
            [LEVEL_4, LEVEL_5].map(|level| list_confirmations(&run_workload(level, workload, 300)));
        assert!(plain.values().any(|needed| needed.len() > 140), "workload {index} has too few detachments");
        for (revision, needed) in plain {
            assert!(needed.is_subset(&summarized[&revision]), "revision {revision} of workload {index}");
        }
    }
}

#[test]
fn repeated_deletion_waits_after_its_summary_is_acknowledged() {
    let mut fixture = Fixture::new();
    (0..300).for_each(|index| _ = fixture.accept(toggle_attachment(index)));
    let summary = fixture.accept(put_policy("acme.web", [2])).revision;
    fixture.accept(toggle_attachment(0));
    let delete_policy = || Command::DeletePolicy { id: parse_id("acme.web") };
    let deletion = fixture.accept(delete_policy()).revision;
    // The detachments can still wait for other hosts.
    let except = Vec::from_iter(fixture.state.unacknowledged.keys().copied().filter(|&revision| revision != summary));
    fixture.accept(Command::Acknowledge { through: deletion, except });
    assert_eq!(fixture.accept(delete_policy()).revision, deletion);
}

#[test]
fn summary_hides_no_later_detachment_in_an_isolated_zone() {
    let mut fixture = Fixture::new();
    let mut tables = Tables::clone(&fixture.state);
    let create_slot = |index: usize| {
        let zone = Some(["a", "b"][index / 3].to_owned());
        WitnessSlot { id: parse_id(&format!("witness-{index}")), address: format!("witness-{index}:1"), zone }
    };
    tables.fix_witness_slots(SlotList::from_zone_slots((0..6).map(create_slot).collect(), &[]).unwrap());
    fixture.state = tables.into();
    for (host, zone) in [(0, "a"), (1, "b")] {
        let Command::OpenSession { host, mut request } = open_session(host, 1, &[0]) else { unreachable!() };
        (*request.feature_level, request.description) =
            (Some(FEATURE_LEVEL), HostDescription::from_zone(Some(zone.into())));
        fixture.accept(Command::OpenSession { host, request });
    }
    fixture.accept(put_vm("far", &[]));
    fixture.accept(place_vm("far", 1, Epoch::ZERO));
    fixture.accept(Command::Acknowledge { through: fixture.state.revision, except: Vec::new() });
    fixture.accept(Command::Zone { zone: "b".into(), command: ZoneCommand::Isolate });
    (0..300).for_each(|index| _ = fixture.accept(toggle_attachment(index)));
    let summary = fixture.accept(put_policy("acme.web", [2])).revision;
    assert!(!fixture.state.is_blocked(summary));
    fixture.accept(put_vm("far", &["acme.web"]));
    let detachment = fixture.accept(put_vm("far", &[])).revision;
    // No host of another zone is awaited for it, so only the zone's marker stands for it.
    fixture.accept(Command::Acknowledge { through: detachment, except: vec![summary] });
    let revision = fixture.accept(put_policy("acme.web", [3])).revision;
    assert!(fixture.state.is_blocked(revision));
}
