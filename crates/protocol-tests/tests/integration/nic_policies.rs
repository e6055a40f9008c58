//! The lists of NICs and observe mode, in the replicated state.

use epochwall_policy::{Id, NicIdentity};
use epochwall_protocol::feature_level::{LEVEL_4, LEVEL_5};
use epochwall_protocol::messages::VmSpec;
use epochwall_state::command::{Command, Refusal, Request};
use epochwall_state::{NicEdit, PolicyLists, State, Tables, VmEdit};

use crate::fixture::*;

/// The primary NIC has address 1, and each additional NIC the next.
pub fn build_nic_spec(primary_policies: &[&str], nic_lists: &[&[&str]]) -> VmSpec {
    let mut spec = build_member_spec(primary_policies, [1]);
    for (index, policies) in nic_lists.iter().enumerate() {
        let mut nic = NicIdentity { addresses: vec![build_address(2 + index)], ..NicIdentity::default() };
        nic.set_policies(Some(build_spec(policies).policies));
        spec.identity.additional_nics.push((parse_id(&format!("nic-{index}")), nic));
    }
    spec
}

pub fn put_spec(spec: VmSpec) -> Command {
    Command::PutVm { id: parse_id("vm"), spec }
}

#[test]
fn group_has_the_addresses_of_the_nics_with_its_policy() {
    for is_named_first in [true, false] {
        let mut fixture = Fixture::new();
        let referrer = put_referrer("acme.peers", [reference_group("acme.web"), reference_group("acme.db")]);
        is_named_first.then(|| fixture.accept(referrer.clone()));
        let mut list_members = |spec| {
            fixture.accept(put_spec(spec));
            fixture.accept(referrer.clone());
            ["acme.web", "acme.db"].map(|policy| {
                let members = fixture.state.get_members(&reference_group(policy), &parse_id("acme"));
                Vec::from_iter((1..=2).filter(|&number| members.contains_prefix(build_address(number))))
            })
        };
        assert_eq!(list_members(build_nic_spec(&["acme.web"], &[&["acme.db"]])), [vec![1], vec![2]]);
        assert_eq!(list_members(build_nic_spec(&["acme.db"], &[&["acme.web"]])), [vec![2], vec![1]]);
        assert_eq!(list_members(build_nic_spec(&["acme.web"], &[&["acme.web"]])), [vec![1, 2], vec![]]);
        let spec = VmSpec { operator_policies: vec![parse_id("acme.db")], ..build_nic_spec(&[], &[&["acme.web"]]) };
        assert_eq!(list_members(spec), [vec![2], vec![1, 2]]);
    }
}

#[test]
fn invalid_lists_change_nothing() {
    let mut fixture = Fixture::new();
    let names = Vec::from_iter((0..16).map(|index| format!("acme.p{index}")));
    names.iter().for_each(|name| _ = fixture.accept(put_policy(name, [1])));
    let (all, vm) = (Vec::from_iter(names.iter().map(String::as_str)), parse_id("vm"));
    fixture.accept(put_spec(build_nic_spec(&all, &[&all[..]; 7])));
    let refusal = fixture.refuse(put_spec(build_nic_spec(&all, &[&all[..]; 8])));
    assert_eq!(refusal, Refusal::TooManyNicPolicies { vm: vm.clone(), count: 144 });
    let repeated = Refusal::RepeatedPolicy { vm: vm.clone(), policy: parse_id("acme.db") };
    assert_eq!(fixture.refuse(put_spec(build_nic_spec(&[], &[&["acme.db", "acme.db"]]))), repeated);
    let spec = VmSpec { operator_policies: vec![parse_id("acme.db")], ..build_nic_spec(&[], &[&["acme.db"]]) };
    assert_eq!(fixture.refuse(put_spec(spec)), repeated);
    let mut spec = build_nic_spec(&[], &[&[], &[]]);
    spec.identity.additional_nics[1].1.set_policies(None);
    assert_eq!(fixture.refuse(put_spec(spec)), Refusal::MixedPolicyLists { vm, nic: parse_id("nic-1") });
}

#[test]
fn snapshot_keeps_every_field_and_a_restore_ends_observe_mode() {
    let (mut fixture, mut spec) = (Fixture::new(), build_nic_spec(&["acme.web"], &[&["acme.db"]]));
    spec.identity.primary_nic.set_network(Some(parse_id("public")));
    spec.identity.set_observed(true);
    *spec.identity.drop_logging = Some(());
    fixture.accept(put_spec(spec.clone()));
    let reloaded = State::from(Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap());
    let count_observed =
        |state: &State| [state.count_observed_vms(), state.count_observed_policy_vms(&parse_id("acme.db"))];
    for state in [&fixture.state, &reloaded] {
        assert_eq!((&state.vms["vm"].spec, count_observed(state)), (&spec, [1, 1]));
    }
    let restored = State::from(reloaded.start_history(1_000_000));
    spec.identity.set_observed(false);
    assert_eq!((&restored.vms["vm"].spec, count_observed(&restored)), (&spec, [0, 0]));
    fixture.accept(delete_vm("vm"));
    assert_eq!(count_observed(&fixture.state), [0, 0]);
}

#[test]
fn only_an_edit_that_uses_a_new_field_needs_level_4() {
    let needs_level = |change: fn(&mut VmEdit)| {
        let mut edit = VmEdit::default();
        change(&mut edit);
        let command = Command::EditVm { id: parse_id("vm"), edit: Box::new(edit), tenant: None };
        let encoded = Request::from(command.clone()).encode_at_level(LEVEL_4);
        assert_eq!(format!("{:?}", Request::decode(&encoded).unwrap().command), format!("{command:?}"));
        command.has_level_4_vm_fields()
    };
    assert!(needs_level(|edit| *edit.is_observed = Some(true)));
    assert!(needs_level(|edit| *edit.log_drops = Some(true)));
    assert!(needs_level(|edit| *edit.network = Some(Some(parse_id("bond")))));
    assert!(needs_level(|edit| *edit.nic_policies = Some(Box::new((parse_id("nic"), Vec::<Id>::new())))));
    assert!(needs_level(|edit| edit.additional_nics = Some(build_nic_spec(&[], &[&[]]).identity.additional_nics)));
    assert!(!needs_level(
        |edit| (*edit.is_observed, *edit.log_drops, *edit.network) = (Some(false), Some(false), Some(None))
    ));
}

#[test]
fn replacement_for_another_tenant_keeps_no_omitted_list_with_a_policy_of_the_previous_tenant() {
    let mut fixture = Fixture::new();
    for policy in ["globex.web", "baseline"] {
        fixture.accept(put_policy(policy, [1]));
    }
    let old = build_nic_spec(&["acme.web"], &[&["acme.db", "baseline"], &["baseline"]]);
    let mut list_nic_policies = |tenant: &str, policies: Option<&[&str]>| {
        fixture.accept(put_spec(old.clone()));
        let mut nics = old.identity.additional_nics.clone();
        nics.iter_mut().for_each(|(_, nic)| nic.set_policies(None));
        let (tenant, policies) = (Some(parse_id(tenant)), policies.map(|ids| build_spec(ids).policies));
        let edit = VmEdit { tenant, policies, additional_nics: Some(nics), ..VmEdit::default() };
        fixture.accept(Command::EditVm { id: parse_id("vm"), edit: Box::new(edit), tenant: None });
        let nics = &fixture.state.vms["vm"].spec.identity.additional_nics;
        Vec::from_iter(nics.iter().map(|(_, nic)| nic.get_policies().unwrap().len()))
    };
    assert_eq!(list_nic_policies("globex", Some(&["globex.web"])), [0, 1]);
    assert_eq!(list_nic_policies("acme", Some(&[])), [2, 1]);
    assert_eq!(list_nic_policies("globex", None), [0, 1]);
}

#[test]
fn new_tenant_inherits_no_list_with_a_policy_of_the_former_one() {
    let list_policies = |level, spec: &VmSpec, has_primary_list: bool, edits_nics| {
        let mut fixture = Fixture::with_level(level);
        ["base", "globex.web"].iter().for_each(|id| _ = fixture.accept(put_policy(id, [1])));
        fixture.accept(put_spec(spec.clone()));
        let (id, policies) = (parse_id("vm"), has_primary_list.then(|| vec![parse_id("globex.web")]));
        let policy_lists = epochwall_encoding::Extension(has_primary_list.then_some(PolicyLists::PerNic));
        let fields = VmEdit { tenant: Some(parse_id("globex")), policies, policy_lists, ..VmEdit::default() };
        fixture.accept(match edits_nics {
            true => Command::EditNics { id, edit: Box::new(NicEdit { fields, ..NicEdit::default() }) },
            false => Command::EditVm { id, edit: Box::new(fields), tenant: None },
        });
        Vec::from_iter(fixture.state.get_vm("vm").unwrap().spec.iter_tenant_policies().map(Id::to_string))
    };
    let split = build_nic_spec(&["acme.web"], &[&["acme.db", "base"], &["base"]]);
    let mut shared = build_nic_spec(&["acme.web"], &[&[]]);
    shared.identity.additional_nics[0].1.set_policies(None);
    for edits_nics in [false, true] {
        assert_eq!(list_policies(LEVEL_5, &split, true, edits_nics), ["globex.web", "base"]);
        assert_eq!(list_policies(LEVEL_5, &split, false, edits_nics), ["base"]);
        assert_eq!(list_policies(LEVEL_5, &shared, true, edits_nics), ["globex.web"]);
        assert_eq!(list_policies(LEVEL_5, &shared, false, edits_nics), [""; 0]);
        assert_eq!(list_policies(LEVEL_4, &shared, true, edits_nics), ["globex.web", "acme.web"]);
    }
}
