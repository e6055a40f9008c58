//! Lost writes that a comparison of revisions would miss, and answers that it would override.

use std::time::Duration;

use epochwall_protocol::content::DependencyId;
use epochwall_protocol::lineage::{Position, TERMS_PER_ERA};
use epochwall_protocol::messages::{ContactAges, HistoryInventory, InventoryVm, LeaseAges};
use epochwall_protocol::{Epoch, HistoryId, HostIndex, Revision, Term};
use epochwall_state::command::{Command, LostWrite, Refusal};
use epochwall_state::reconciliation::DifferenceKind::{Changed, Created, Deleted, Moved};
use epochwall_state::reconciliation::{Comparison, DifferenceKind, Obstacle};
use epochwall_state::{BulkEdit, NicEdit, State, Tables, VmEdit};

use super::{HISTORY, assert_refused, build_placement, reconcile_vm};
use crate::fixture::*;

/// The inventories of each host.
#[derive(Default)]
pub(super) struct Fleet(pub std::collections::BTreeMap<HostIndex, Vec<HistoryInventory>>);

impl Fleet {
    /// Gives each host the inventory that it has once it has applied all of `state`.
    pub fn record_history(mut self, state: &State) -> Self {
        for host in 0..3 {
            let vms = state.vms.iter().filter_map(|(id, vm)| {
                let epoch = vm.get_placement().filter(|grant| grant.host == host)?.epoch;
                let (spec_version, spec) = (vm.spec_version, Some(Box::new(vm.spec.clone())));
                Some(InventoryVm {
                    id: id.clone(),
                    epoch,
                    is_running: true,
                    spec_version,
                    spec,
                    existence_revision: Default::default(),
                })
            });
            let versions =
                state.policies.iter().map(|(id, policy)| (DependencyId::Policy(id.clone()), policy.get_version()));
            self.0.entry(host).or_default().push(HistoryInventory {
                position: state.get_position(),
                encoded_true: Default::default(),
                vms: vms.collect(),
                versions: versions.collect(),
                fleet_version: state.fleet.version,
                lease_ages: None,
                scoped_fleet_policies: epochwall_encoding::Extension::new(
                    state.fleet.list_scopes().map(|(policy, _)| policy.clone()).collect(),
                ),
            });
        }
        self
    }

    pub fn compare<'a>(&'a self, fixture: &'a Fixture) -> Comparison<'a> {
        let restore = fixture.state.restore.as_ref().unwrap();
        Comparison { tables: &fixture.state, restore, inventories: &self.0 }
    }

    fn list_differences(&self, fixture: &Fixture) -> Vec<(DifferenceKind, Option<Obstacle>)> {
        self.compare(fixture).list_differences().into_iter().map(|item| (item.kind, item.obstacle)).collect()
    }

    fn list_outdated(&self, fixture: &Fixture) -> Vec<DependencyId> {
        self.compare(fixture).list_outdated_dependencies().into_iter().cloned().collect()
    }
}

fn reload_snapshot(tables: &Tables) -> State {
    Tables::read_snapshot(&mut &encode_snapshot(tables)[..]).unwrap().into()
}

pub(super) fn restore_state(source: &State, history: HistoryId) -> Fixture {
    Fixture { state: reload_snapshot(&source.clone().start_history(history)), first_epoch: Epoch(history) }
}

/// Returns the state after `commands`, which the fixture's backup lacks.
fn apply_commands(term: Term, commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = Fixture::new().state;
    commands.into_iter().for_each(|command| _ = state.apply(term, Some(command.into())).0.unwrap());
    state
}

pub(super) fn lose_commands(commands: impl IntoIterator<Item = Command>) -> (Fleet, Fixture) {
    (Fleet::default().record_history(&apply_commands(TERM, commands)), restore_state(&Fixture::new().state, HISTORY.0))
}

fn edit_vm(edit: VmEdit, tenant: Option<&str>) -> Command {
    Command::EditVm { id: parse_id("vm"), edit: Box::new(edit), tenant: tenant.map(parse_id) }
}

fn build_quarantine(policies: &[&str]) -> VmEdit {
    VmEdit { operator_policies: Some(build_spec(policies).policies), ..VmEdit::default() }
}

fn get_web_policy() -> DependencyId {
    DependencyId::Policy(parse_id("acme.web"))
}

fn list_lost_commands() -> [Command; 4] {
    [
        place_vm("vm", 1, Epoch(7)),
        edit_vm(build_quarantine(&["acme.db"]), None),
        put_policy("acme.web", [5]),
        Command::SetFleetPolicies { policies: vec![parse_id("acme.db")] },
    ]
}

/// Returns the fixture's state after entries of `term` that reuse the revisions of the lost commands.
fn reuse_revisions(term: Term) -> State {
    let mut state = Fixture::new().state;
    (0..10).for_each(|_| drop(state.apply(term, None)));
    state
}

#[test]
fn revisions_that_a_later_era_reused_hide_no_lost_write() {
    let fleet = Fleet::default().record_history(&apply_commands(TERM, list_lost_commands()));
    let fixture = restore_state(&reuse_revisions(Term(TERMS_PER_ERA)), HISTORY.0);
    assert_eq!(fleet.list_differences(&fixture), [(Moved, None)]);
    let spec = fleet.compare(&fixture).list_differences().remove(0).spec.unwrap();
    assert_eq!(spec.operator_policies, [parse_id("acme.db")]);
    assert_eq!(fleet.list_outdated(&fixture), [get_web_policy()]);
    assert!(fleet.compare(&fixture).are_fleet_policies_outdated());
}

#[test]
fn uncommitted_tail_of_the_source_hides_no_lost_write() {
    // Only a log without strides gives the lost writes the revisions of the tail.
    let mut lost = lower_to_level_3(Fixture::new().state);
    list_lost_commands().into_iter().for_each(|command| _ = lost.apply(TERM + 1, Some(command.into())).0.unwrap());
    let fleet = Fleet::default().record_history(&lost);
    let fixture = restore_state(&reuse_revisions(TERM), HISTORY.0);
    assert_eq!(fleet.list_differences(&fixture), [(Moved, Some(Obstacle::UnknownOrder))]);
    assert_eq!(fleet.list_outdated(&fixture), [get_web_policy()]);
    assert!(fleet.compare(&fixture).are_fleet_policies_outdated());
}

#[test]
fn lost_write_is_blocked_if_the_source_served_in_a_later_era() {
    let fleet = Fleet::default().record_history(&apply_commands(TERM, list_lost_commands()));
    let fixture = restore_state(&apply_commands(Term(TERMS_PER_ERA), [Command::VerifyHistory { era: 1 }]), HISTORY.0);
    assert_eq!(fleet.list_differences(&fixture), [(Moved, Some(Obstacle::UnknownOrder))]);
}

#[test]
fn mistaken_restore_of_an_older_backup_does_not_revert_the_newer_one() {
    let newest = apply_commands(TERM, list_lost_commands());
    let mistake = restore_state(&Fixture::new().state, HISTORY.0);
    let fleet = Fleet::default().record_history(&newest).record_history(&mistake.state);
    let fixture = restore_state(&newest, 2 * HISTORY.0);
    assert_eq!(fleet.list_differences(&fixture), []);
    assert_eq!(fleet.list_outdated(&fixture), []);
}

#[test]
fn second_restore_lists_the_lost_writes_of_both_histories() {
    let (fleet, mut first) = lose_commands([put_vm("new", &[]), place_vm("new", 1, Epoch::ZERO)]);
    first.accept(edit_vm(build_quarantine(&["acme.db"]), None));
    let fleet = fleet.record_history(&first.state);
    let blocked = |kind| (kind, Some(Obstacle::RepeatedRestore));
    let fixture = restore_state(&Fixture::new().state, 2 * HISTORY.0);
    assert_eq!(fleet.list_differences(&fixture), [blocked(Created), blocked(Changed)]);
    // The source is a history that was never reconciled, and its answers stay in force.
    assert_eq!(fleet.list_differences(&restore_state(&first.state, 2 * HISTORY.0)), [blocked(Created)]);
    let _ = first.state.apply(TERM, Some(delete_vm("new").into()));
    assert_eq!(fleet.list_differences(&restore_state(&first.state, 2 * HISTORY.0)), []);
}

#[test]
fn restarted_history_keeps_its_source() {
    let (fleet, mut fixture) = lose_commands(list_lost_commands());
    fixture.accept(Command::RestartHistory { history: 2 * HISTORY.0 });
    assert_eq!(Vec::from_iter(fixture.state.restore_sources.iter().map(|source| source.history)), [1]);
    assert_eq!(fleet.list_differences(&fixture), [(Moved, None)]);
}

#[test]
fn absence_is_no_deletion() {
    let (mut fleet, fixture) = lose_commands([place_vm("vm", 1, Epoch(7))]);
    fleet.0.insert(
        1,
        vec![HistoryInventory {
            position: Position { revision: Revision(8), ..fleet.0[&0][0].position },
            ..Default::default()
        }],
    );
    assert_eq!(fleet.list_differences(&fixture), [(Deleted, Some(Obstacle::Unclaimed))]);
}

#[test]
fn write_that_changes_nothing_is_kept() {
    let (fleet, mut fixture) = lose_commands(list_lost_commands());
    let vms = vec![(parse_id("vm"), build_quarantine(&[]), Some(parse_id(HOSTS[0])))];
    fixture.accept(Command::EditBulk(BulkEdit { vms, ..BulkEdit::default() }));
    fixture.accept(put_policy("acme.web", [1]));
    fixture.accept(set_fleet_policies(&[]));
    fixture.state = reload_snapshot(&fixture.state);
    assert_eq!(fleet.list_differences(&fixture), []);
    assert_eq!(fleet.list_outdated(&fixture), []);
    assert!(!fleet.compare(&fixture).are_fleet_policies_outdated());
    assert_refused(&mut fixture, "vm", LostWrite::Edit(Box::new(build_quarantine(&["acme.db"]))), "changed");
    assert_refused(&mut fixture, "vm", build_placement(1), "placed");
}

#[test]
fn deletion_that_finds_nothing_is_kept() {
    let (fleet, mut fixture) = lose_commands([put_vm("new", &[]), place_vm("new", 1, Epoch::ZERO)]);
    assert_eq!(fleet.list_differences(&fixture), [(Created, None)]);
    let (result, _) = fixture.state.apply(TERM, Some(delete_vm("new").into()));
    assert_eq!(result, Err(Refusal::VmNotFound(parse_id("new"))));
    assert_eq!(fleet.list_differences(&fixture), []);
    assert_refused(&mut fixture, "new", LostWrite::Create(super::build_edit()), "deleted");
}

#[test]
fn later_write_of_another_field_or_of_the_placement_hides_no_quarantine() {
    let (fleet, mut fixture) = lose_commands(list_lost_commands());
    fixture.accept(place_vm("vm", 1, Epoch::from_revision(HISTORY)));
    assert_eq!(fleet.list_differences(&fixture), [(Changed, None)]);
    fixture.accept(edit_vm(VmEdit { policies: Some(Vec::new()), ..build_quarantine(&[]) }, Some("acme")));
    assert_eq!(fleet.list_differences(&fixture), [(Changed, Some(Obstacle::ChangedSinceRestore))]);
    let spec = fleet.compare(&fixture).list_differences().remove(0).spec.unwrap();
    assert_eq!((spec.operator_policies, spec.policies), (vec![parse_id("acme.db")], Vec::new()));
    fixture.accept(reconcile_vm("vm", LostWrite::Edit(Box::new(build_quarantine(&["acme.db"])))));
    assert_eq!(fleet.list_differences(&fixture), []);
}

#[test]
fn edit_of_one_nic_hides_no_lost_change_of_another_nic_or_field() {
    let build_nics = |nics: &[(&str, bool, bool)]| {
        let build_nic = |&(id, source_check, serves_dhcp)| {
            (parse_id(id), epochwall_policy::NicIdentity { source_check, serves_dhcp, ..Default::default() })
        };
        nics.iter().map(build_nic).collect::<Vec<_>>()
    };
    let set_nics = |nics| edit_vm(VmEdit { additional_nics: Some(build_nics(nics)), ..VmEdit::default() }, None);
    let backup_nics: &[_] = &[("a", false, false), ("b", false, false), ("c", false, false)];
    let lost_nics = &[("a", true, false), ("b", true, false), ("d", true, false)];
    let fleet = Fleet::default().record_history(&apply_commands(TERM, [set_nics(backup_nics), set_nics(lost_nics)]));
    let edited_nics: &[_] = &[("a", false, true), ("b", false, false), ("c", false, false)];
    let merged_nics = &[("a", true, true), ("b", true, false), ("d", true, false)];
    for is_loss_accepted in [false, true] {
        let mut fixture = restore_state(&apply_commands(TERM, [set_nics(backup_nics)]), HISTORY.0);
        for nics in [backup_nics, edited_nics, edited_nics] {
            fixture.accept(set_nics(nics));
            fixture.state = reload_snapshot(&fixture.state);
            assert_eq!(fleet.list_differences(&fixture), [(Changed, Some(Obstacle::ChangedSinceRestore))]);
        }
        let spec = fleet.compare(&fixture).list_differences().remove(0).spec.unwrap();
        assert_eq!(spec.identity.additional_nics, build_nics(merged_nics));
        let spec = fixture.state.get_vm("vm").unwrap().spec.clone();
        fixture.accept(if is_loss_accepted {
            Command::PutVm { id: parse_id("vm"), spec }
        } else {
            set_nics(merged_nics)
        });
        assert_eq!(fleet.list_differences(&fixture), []);
    }
}

fn edit_nics(removed: &[&str], nic: Option<&str>, fields: VmEdit) -> Command {
    let edit = NicEdit { removed: removed.iter().map(|id| parse_id(id)).collect(), nic: nic.map(parse_id), fields };
    Command::EditNics { id: parse_id("vm"), edit: Box::new(edit) }
}

#[test]
fn edit_of_a_nic_answers_exactly_the_fields_that_it_gives() {
    let set_flags = |source_check, serves_dhcp| {
        edit_nics(&[], Some("a"), VmEdit { source_check, serves_dhcp, ..VmEdit::default() })
    };
    let lost_commands = || [set_flags(None, None), set_flags(Some(false), Some(true))];
    // The backup has the NIC with its default values, or lacks it.
    for backup_length in [1, 0] {
        let fleet = Fleet::default().record_history(&apply_commands(TERM, lost_commands()));
        let mut fixture =
            restore_state(&apply_commands(TERM, lost_commands().into_iter().take(backup_length)), HISTORY.0);
        fixture.accept(set_flags(Some(true), None));
        fixture.state = reload_snapshot(&fixture.state);
        let [(_, nic)] =
            &fleet.compare(&fixture).list_differences().remove(0).spec.unwrap().identity.additional_nics[..]
        else {
            panic!("the VM has one additional NIC");
        };
        assert_eq!([nic.source_check, nic.serves_dhcp], [true, true]);
        fixture.accept(set_flags(None, Some(false)));
        assert_eq!(fleet.list_differences(&fixture), []);
    }
}

#[test]
fn refused_removal_of_a_nic_whose_addition_was_lost_is_an_answer() {
    let (fleet, mut fixture) = lose_commands(["a", "b"].map(|id| edit_nics(&[], Some(id), VmEdit::default())));
    assert_eq!(fleet.list_differences(&fixture), [(Changed, None)]);
    for (nic, expected) in [("a", vec![(Changed, Some(Obstacle::ChangedSinceRestore))]), ("b", Vec::new())] {
        let result = fixture.state.apply(TERM, Some(edit_nics(&[nic], None, VmEdit::default()).into())).0;
        assert_eq!(result.unwrap_err(), Refusal::UnknownNic { vm: parse_id("vm"), nic: parse_id(nic) });
        fixture.state = reload_snapshot(&fixture.state);
        assert_eq!(fleet.list_differences(&fixture), expected);
    }
}

#[test]
fn deletion_of_a_policy_whose_creation_was_lost_is_an_answer() {
    let (fleet, mut fixture) = lose_commands([put_policy("acme.new", [5])]);
    let id = parse_id("acme.new");
    assert_eq!(fleet.list_outdated(&fixture), [DependencyId::Policy(id.clone())]);
    let result = fixture.state.apply(TERM, Some(Command::DeletePolicy { id: id.clone() }.into())).0;
    assert_eq!(result.unwrap_err(), Refusal::PolicyNotFound(id));
    assert_eq!(fleet.list_outdated(&fixture), []);
}

#[test]
fn patch_hides_no_lost_rule() {
    let (fleet, mut fixture) = lose_commands(list_lost_commands());
    let patch = epochwall_policy::RulePatch { add: build_rules([9]), remove: Vec::new() };
    fixture.accept(Command::PatchPolicy { id: parse_id("acme.web"), patch });
    assert_eq!(fleet.list_outdated(&fixture), [get_web_policy()]);
    fixture.accept(Command::RecordReplacement { id: get_web_policy() });
    assert_eq!(fleet.list_outdated(&fixture), []);
}

#[test]
fn reconciled_claim_hides_no_newer_claim_of_a_late_host() {
    let early_commands = || [put_vm("new", &["acme.web"]), place_vm("new", 1, Epoch::ZERO)];
    let (mut fleet, mut fixture) = lose_commands(early_commands());
    fleet.0.remove(&2);
    let edit = VmEdit { policies: Some(vec![parse_id("acme.web")]), ..*super::build_edit() };
    let edit = VmEdit { operator_policies: Some(Vec::new()), ..edit };
    fixture.accept(reconcile_vm("new", LostWrite::Create(Box::new(edit))));
    let epoch = fixture.accept(reconcile_vm("new", build_placement(1))).epoch.unwrap();
    fixture.state = reload_snapshot(&fixture.state);
    assert_eq!(fleet.list_differences(&fixture), []);

    let quarantine =
        || Command::EditVm { id: parse_id("new"), edit: Box::new(build_quarantine(&["acme.db"])), tenant: None };
    let lost_epoch = fleet.0[&1][0].vms[0].epoch;
    let (late_fleet, _) =
        lose_commands(early_commands().into_iter().chain([place_vm("new", 2, lost_epoch), quarantine()]));
    fleet.0.insert(2, late_fleet.0[&2].clone());
    assert_eq!(fleet.list_differences(&fixture), [(Moved, Some(Obstacle::EarlierReconciliation))]);
    let difference = fleet.compare(&fixture).list_differences().remove(0);
    assert_eq!((difference.host, difference.spec.unwrap().operator_policies), (Some(2), vec![parse_id("acme.db")]));
    fixture.accept(place_vm("new", 2, epoch));
    assert_eq!(fleet.list_differences(&fixture), [(Changed, Some(Obstacle::EarlierReconciliation))]);
    // A request decides the field, whichever value it gives.
    fixture.accept(Command::EditVm { id: parse_id("new"), edit: Box::new(build_quarantine(&[])), tenant: None });
    assert_eq!(fleet.list_differences(&fixture), []);
}

#[test]
fn host_whose_lease_ended_before_the_history_is_outdated() {
    let (mut fleet, fixture) = lose_commands([put_vm("new", &[]), place_vm("new", 1, Epoch::ZERO)]);
    // With leases of 6 s, the hosts renew every 2 s, so one outage ends their leases within 2 s of each other.
    for (end_ages, expected_hosts) in [([900, 902, 901], vec![]), ([900, 904, 901], vec![1])] {
        for (inventory, end_age) in fleet.0.values_mut().flatten().zip(end_ages) {
            let [end, midpoint] = [end_age, end_age + 3].map(Duration::from_secs);
            inventory.lease_ages =
                Some(LeaseAges { end, midpoint, spans_reboot: false, leader_contact: Default::default() });
        }
        let expected_obstacle = expected_hosts.first().map(|_| Obstacle::OutdatedHost);
        assert_eq!(Vec::from_iter(fleet.compare(&fixture).list_outdated_hosts()), expected_hosts);
        assert_eq!(fleet.list_differences(&fixture), [(Created, expected_obstacle)]);
    }
}

#[test]
fn host_is_outdated_by_its_contact_with_the_leader_whenever_its_witnesses_stopped() {
    let (mut fleet, fixture) = lose_commands([]);
    // For each host, the ages of its lease's end and of its last contact.
    let cases = [
        // The witnesses of three zones stop one after another, and after the store.
        ([(912, Some(920)), (906, Some(920)), (900, Some(920))], vec![]),
        // The third host may have had a leader until its witnesses stopped.
        ([(912, Some(920)), (906, Some(920)), (900, None)], vec![0, 1]),
        // The first host is in an isolated zone, and the second is waited out although its relay has the leader.
        ([(900, Some(930)), (925, Some(920)), (900, Some(920))], vec![0, 1]),
    ];
    for (ages, expected_hosts) in cases {
        for (inventory, (end_age, contact_age)) in fleet.0.values_mut().flatten().zip(ages) {
            let [end, midpoint] = [end_age, end_age + 3].map(Duration::from_secs);
            let contact =
                contact_age.map(Duration::from_secs).map(|age| ContactAges { proven: Some(age), latest: age });
            let leader_contact = epochwall_encoding::Extension(contact);
            inventory.lease_ages = Some(LeaseAges { end, midpoint, spans_reboot: false, leader_contact });
        }
        assert_eq!(Vec::from_iter(fleet.compare(&fixture).list_outdated_hosts()), expected_hosts);
    }
}

#[test]
fn later_restore_names_a_host_until_a_reconciliation_is_finished() {
    let (mut fleet, mut first) = lose_commands([]);
    for (inventory, end_age) in fleet.0.values_mut().flatten().zip([910, 900, 900]) {
        let [end, midpoint] = [end_age, end_age + 3].map(Duration::from_secs);
        inventory.lease_ages =
            Some(LeaseAges { end, midpoint, spans_reboot: false, leader_contact: Default::default() });
    }
    let fleet = fleet.record_history(&first.state);
    let list_hosts =
        |source: &State| Vec::from_iter(fleet.compare(&restore_state(source, 2 * HISTORY.0)).list_outdated_hosts());
    assert_eq!(list_hosts(&first.state), [0]);
    first.accept(Command::FinishReconciliation);
    assert_eq!(list_hosts(&first.state), [0; 0]);
}

#[test]
fn host_without_a_session_in_a_later_history_is_outdated() {
    let (fleet, first) = lose_commands(list_lost_commands());
    let mut fleet = fleet.record_history(&first.state);
    fleet.0.get_mut(&2).unwrap().pop();
    let fixture = restore_state(&Fixture::new().state, 2 * HISTORY.0);
    assert_eq!(Vec::from_iter(fleet.compare(&fixture).list_outdated_hosts()), [2]);
}

#[test]
fn source_that_never_served_needs_no_inventory() {
    let (mut fleet, mut first) = lose_commands(list_lost_commands());
    fleet.0.get_mut(&2).unwrap().clear();
    assert_eq!(fleet.compare(&restore_state(&first.state, 2 * HISTORY.0)).list_hosts_without_inventory(), [2]);
    first.accept(Command::VerifyHistory { era: 0 });
    assert_eq!(fleet.compare(&restore_state(&first.state, 2 * HISTORY.0)).list_hosts_without_inventory(), [0, 1, 2]);
}

/// Applies each difference as a confirmed plan does.
fn apply_differences(fleet: &Fleet, fixture: &mut Fixture) {
    for difference in fleet.compare(fixture).list_differences() {
        if let Some(spec) = difference.spec {
            let edit = VmEdit { operator_policies: Some(spec.operator_policies), ..VmEdit::default() };
            fixture.accept(reconcile_vm("vm", LostWrite::Edit(Box::new(edit))));
        }
        fixture.accept(reconcile_vm("vm", build_placement(difference.host.unwrap() as usize)));
    }
    fixture.state = reload_snapshot(&fixture.state);
}

#[test]
fn reconciled_value_outranks_the_claims_of_earlier_histories() {
    for uses_first_backup in [false, true] {
        let (mut fleet, mut fixture) = (Fleet::default(), Fixture::new());
        let changes: [(usize, &[&str]); 3] = [(1, &["first"]), (2, &["second"]), (1, &["third"])];
        for (_, policies) in changes {
            fixture.accept(put_policy(policies[0], [1]));
        }
        let first_backup = reload_snapshot(&fixture.state);
        for (restore_count, (host, policies)) in (1..).zip(changes) {
            let backup = reload_snapshot(if uses_first_backup { &first_backup } else { &fixture.state });
            fixture.accept(place_vm("vm", host, fixture.state.vms["vm"].latest_epoch));
            fixture.accept(edit_vm(build_quarantine(policies), None));
            fleet = fleet.record_history(&fixture.state);
            fixture = restore_state(&backup, restore_count * HISTORY.0);
            let obstacle = (uses_first_backup && restore_count > 1).then_some(Obstacle::RepeatedRestore);
            assert_eq!(fleet.list_differences(&fixture), [(Moved, obstacle)]);
            apply_differences(&fleet, &mut fixture);
            assert_eq!(fixture.state.vms["vm"].spec.operator_policies, build_spec(policies).policies);
            assert_eq!(fleet.list_differences(&fixture), [], "after {restore_count} restores");
        }
    }
}

#[test]
fn later_restore_hides_no_late_claim_of_an_earlier_history() {
    let (mut fleet, mut fixture) = lose_commands([place_vm("vm", 1, Epoch(7))]);
    apply_differences(&fleet, &mut fixture);
    let lost_epoch = fleet.0[&1][0].vms[0].epoch;
    let (late_fleet, _) = lose_commands([place_vm("vm", 1, Epoch(7)), place_vm("vm", 2, lost_epoch)]);
    fleet.0.insert(2, late_fleet.0[&2].clone());
    for restore_count in [2, 3] {
        let backup = reload_snapshot(&fixture.state);
        fixture.accept(put_vm("unplaced", &[]));
        fleet = fleet.record_history(&fixture.state);
        fixture = restore_state(&backup, restore_count * HISTORY.0);
        assert_eq!(fleet.list_differences(&fixture), [(Moved, Some(Obstacle::EarlierReconciliation))]);
    }
}

#[test]
fn expired_lease_blocks_only_the_differences_of_its_history() {
    for expired_restore in 1..=3 {
        let (mut fleet, mut fixture) = (Fleet::default(), Fixture::new());
        for (restore_count, host) in (1..).zip([1, 2, 1]) {
            let backup = reload_snapshot(&fixture.state);
            fixture.accept(place_vm("vm", host, fixture.state.vms["vm"].latest_epoch));
            fleet = fleet.record_history(&fixture.state);
            let is_expired = restore_count == expired_restore;
            for (&index, inventories) in &mut fleet.0 {
                let end_age = if is_expired && index > 0 { 910 } else { 900 };
                let [end, midpoint] = [end_age, end_age + 3].map(Duration::from_secs);
                inventories.last_mut().unwrap().lease_ages =
                    Some(LeaseAges { end, midpoint, spans_reboot: false, leader_contact: Default::default() });
            }
            fixture = restore_state(&backup, restore_count * HISTORY.0);
            assert_eq!(fleet.list_differences(&fixture), [(Moved, is_expired.then_some(Obstacle::OutdatedHost))]);
            assert_eq!(fleet.compare(&fixture).list_outdated_hosts().len(), if is_expired { 2 } else { 0 });
            // A second restore of the same backup lacks the same changes.
            let repeated_fleet = Fleet(fleet.0.clone()).record_history(&fixture.state);
            let repeated = restore_state(&backup, restore_count * HISTORY.0 + HISTORY.0 / 2);
            assert_eq!(repeated_fleet.compare(&repeated).list_outdated_hosts().len(), if is_expired { 2 } else { 0 });
            apply_differences(&fleet, &mut fixture);
            fixture.accept(Command::FinishReconciliation);
        }
    }
}

#[test]
fn rival_claim_advises_no_plan_that_the_store_refuses() {
    let add_nic = |id| edit_nics(&[], Some(id), VmEdit::default());
    let (mut fleet, mut fixture) = lose_commands([place_vm("vm", 1, Epoch(7)), add_nic("a")]);
    fleet.0.insert(0, lose_commands([]).0.0[&0].clone());
    let rival = [(Moved, Some(Obstacle::RivalHost(parse_id(HOSTS[0]))))];
    fixture.accept(edit_vm(build_quarantine(&["acme.db"]), None));
    assert_eq!(fleet.list_differences(&fixture), rival);
    fixture.accept(add_nic("b"));
    assert_eq!(fleet.list_differences(&fixture), [(Moved, Some(Obstacle::ChangedSinceRestore))]);
    fixture.accept(add_nic("a"));
    assert_eq!(fleet.list_differences(&fixture), rival);
    fixture.accept(reconcile_vm("vm", build_placement(1)));
}
