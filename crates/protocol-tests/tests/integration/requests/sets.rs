//! Ownership, quotas, limits, versions and backups of address sets, groups and fleet policies.

use epochwall_policy::{AddressDelta, MAX_ADDRESSES_PER_SET, MAX_VMS_PER_GROUP};
use epochwall_state::command::{BulkVm, Command, Refusal};
use epochwall_state::{Quota, State, Tables};
use epochwall_store_core::{EFFECT_LOG_LIMIT_BYTES, EffectLog};

use super::build_tenant_request;
use crate::fixture::*;

fn patch_set(id: &str, removed: &[usize], added: &[usize]) -> Command {
    let [removed, added] = [removed, added].map(|numbers| numbers.iter().copied().map(build_address).collect());
    Command::PatchAddressSet { id: parse_id(id), patch: AddressDelta { removed, added } }
}

/// Creates unplaced VMs that have `acme.db`, and together the first `vm_count * address_count` addresses.
fn load_members(vm_count: usize, address_count: usize) -> Command {
    let build_vm = |index| {
        let spec = build_member_spec(&["acme.db"], index * address_count..(index + 1) * address_count);
        BulkVm { id: parse_id(&format!("member-{index}")), spec, host: None }
    };
    Command::BulkLoad { policies: Vec::new(), vms: (0..vm_count).map(build_vm).collect() }
}

fn put_member(id: &str, address: usize) -> Command {
    Command::PutVm { id: parse_id(id), spec: build_member_spec(&["acme.db"], [address]) }
}

fn count_members(state: &State) -> usize {
    state.get_members(&reference_group("acme.db"), &parse_id("acme")).len()
}

#[test]
fn missing_and_foreign_references_get_the_same_refusal() {
    let mut fixture = Fixture::new();
    for id in ["other.a", "operator"] {
        fixture.accept(put_set(id, [1]));
        fixture.accept(put_policy(id, [1]));
    }
    for id in ["acme.missing", "other.missing", "other.a", "operator"] {
        for reference in [reference_set(id), reference_group(id)] {
            let refusal = fixture.refuse(build_tenant_request(put_referrer("acme.web", [reference.clone()])));
            assert_eq!(refusal, Refusal::UnknownReference { policy: parse_id("acme.web"), reference });
        }
    }
    fixture.refuse(put_referrer("acme.web", [reference_set("other.a")]));
    fixture.accept(put_referrer("acme.web", [reference_set("operator")]));
}

#[test]
fn set_or_policy_is_deleted_only_once_no_other_policy_names_it() {
    let mut fixture = Fixture::new();
    fixture.accept(put_set("acme.db", [1]));
    fixture.accept(put_referrer("acme.db", [reference_group("acme.db")]));
    fixture.accept(put_referrer("acme.web", [reference_set("acme.db"), reference_group("acme.db")]));
    let id = parse_id("acme.db");
    let deletions = [Command::DeleteAddressSet { id: id.clone() }, Command::DeletePolicy { id }];
    for deletion in deletions.clone() {
        assert!(matches!(fixture.refuse(deletion), Refusal::Referenced { policy: Some(_), .. }));
    }
    fixture.accept(put_policy("acme.web", [1]));
    for deletion in deletions {
        fixture.accept(deletion);
    }
}

#[test]
fn tenant_cannot_edit_a_fleet_policy_or_its_set() {
    let mut fixture = Fixture::new();
    fixture.accept(build_tenant_request(put_set("acme.blocked", [1])));
    fixture.accept(build_tenant_request(put_referrer("acme.db", [reference_set("acme.blocked")])));
    fixture.accept(set_fleet_policies(&["acme.db"]));
    assert!(matches!(fixture.refuse(build_tenant_request(put_set("acme.blocked", []))), Refusal::OperatorSet(_)));
    assert!(matches!(fixture.refuse(build_tenant_request(put_policy("acme.db", []))), Refusal::OperatorPolicy(_)));
    assert!(matches!(fixture.refuse(Command::DeletePolicy { id: parse_id("acme.db") }), Refusal::FleetPolicy(_)));
}

#[test]
fn set_counts_as_a_policy_and_each_prefix_as_a_rule() {
    let mut fixture = Fixture::new();
    let quota = Quota { max_policies: 3, max_rules: 10, ..Quota::default() };
    fixture.accept(Command::SetQuota { tenant: parse_id("acme"), quota: Some(quota) });
    fixture.accept(build_tenant_request(put_set("acme.a", 0..8)));
    for (command, expected) in
        [(put_set("acme.b", []), 4), (put_set("acme.a", 0..9), 11), (patch_set("acme.a", &[], &[8]), 11)]
    {
        let refusal = fixture.refuse(build_tenant_request(command));
        assert!(matches!(refusal, Refusal::QuotaExceeded { count, .. } if count == expected), "{refusal}");
    }
    fixture.accept(build_tenant_request(patch_set("acme.a", &[0], &[7, 8])));
    fixture.accept(build_tenant_request(Command::DeleteAddressSet { id: parse_id("acme.a") }));
    assert_eq!(fixture.state.get_usage("acme").rule_count, 2);
}

#[test]
fn full_set_takes_a_replacement_but_no_addition() {
    let (mut fixture, limit) = (Fixture::new(), MAX_ADDRESSES_PER_SET);
    fixture.accept(build_tenant_request(put_set("acme.a", 0..limit)));
    for command in [patch_set("acme.a", &[], &[limit]), put_set("acme.a", 0..=limit)] {
        assert_eq!(fixture.refuse(command), Refusal::TooManyAddresses { set: parse_id("acme.a"), count: limit + 1 });
    }
    assert!(matches!(fixture.refuse(patch_set("acme.a", &[limit], &[])), Refusal::UnknownAddress { .. }));
    fixture.accept(patch_set("acme.a", &[0], &[limit]));
}

#[test]
fn group_has_a_limit_only_while_a_rule_names_it() {
    let (mut fixture, limit) = (Fixture::new(), MAX_VMS_PER_GROUP);
    let is_too_large = |refusal| matches!(refusal, Refusal::GroupTooLarge { count, .. } if count == limit + 1);
    let name_group = || put_referrer("acme.web", [reference_group("acme.db")]);
    fixture.accept(name_group());
    assert!(is_too_large(fixture.refuse(load_members(limit + 1, 1))));
    let load = fixture.accept(load_members(limit, 1)).revision;
    assert!(is_too_large(fixture.refuse(put_member("extra", limit))));

    let removal = fixture.accept(put_policy("acme.web", [1])).revision;
    fixture.accept(put_member("extra", limit));
    assert!(is_too_large(fixture.refuse(name_group())));
    let deletion = fixture.accept(delete_vm("member-0")).revision;
    assert_eq!(fixture.state.unacknowledged[&deletion].prerequisites, [load, removal]);
    fixture.accept(name_group());
    assert_eq!(count_members(&fixture.state), limit);
}

#[test]
fn group_keeps_the_limit_of_release_0_3_below_level_4() {
    let mut fixture = Fixture::with_level(epochwall_protocol::feature_level::LEVEL_3);
    fixture.accept(put_referrer("acme.web", [reference_group("acme.db")]));
    assert!(matches!(fixture.refuse(load_members(50_001, 1)), Refusal::GroupTooLarge { limit: 50_000, .. }));
}

#[test]
fn vm_version_follows_its_sets_groups_and_fleet_policies() {
    let mut fixture = Fixture::new();
    fixture.accept(put_set("acme.a", []));
    let commands = [
        put_referrer("acme.web", [reference_set("acme.a"), reference_group("acme.db")]),
        put_set("acme.a", [1]),
        put_member("member", 1),
        delete_vm("member"),
        set_fleet_policies(&["acme.db"]),
        put_policy("acme.db", [5]),
        set_fleet_policies(&[]),
    ];
    for command in commands {
        let revision = fixture.accept(command).revision;
        assert_eq!(fixture.state.get_vm_version(&parse_id("vm"), &fixture.state.vms["vm"]), revision);
        assert_eq!(fixture.state.unacknowledged[&revision].holders.to_vec(), [0]);
    }
}

#[test]
fn restored_backup_keeps_sets_fleet_policies_and_the_counts_of_shared_addresses() {
    let mut fixture = Fixture::new();
    fixture.accept(put_set("acme.a", 0..3));
    fixture.accept(put_referrer("acme.web", [reference_set("acme.a"), reference_group("acme.db")]));
    fixture.accept(set_fleet_policies(&["acme.web"]));
    fixture.accept(put_member("first", 1));
    fixture.accept(put_member("second", 1));
    let backup = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap();
    fixture.state = State::from(backup).start_history(1 << 40).into();
    assert_eq!(fixture.state.fleet.policies, [parse_id("acme.web")]);
    assert!(fixture.state.address_sets["acme.a"].content.iter().eq((0..3).map(build_address)));
    for (id, expected_count) in [("first", 1), ("second", 0)] {
        fixture.accept(delete_vm(id));
        assert_eq!(count_members(&fixture.state), expected_count);
    }
}

#[test]
fn effect_of_a_membership_change_has_the_same_size_in_a_set_of_any_size() {
    let measure_effects = |member_count| {
        let mut fixture = Fixture::new();
        fixture.accept(put_set("acme.a", 0..member_count));
        fixture.accept(load_members(member_count / 10, 10));
        fixture.accept(put_referrer("acme.web", [reference_set("acme.a"), reference_group("acme.db")]));
        let mut log = EffectLog::new(&fixture.state, EFFECT_LOG_LIMIT_BYTES);
        [patch_set("acme.a", &[0], &[1 << 20]), put_member("new", 1 << 20), delete_vm("new")].map(|command| {
            let (_, changed) = fixture.state.apply(TERM, Some(command.into()));
            log.record_entry(&fixture.state, &changed, Vec::new);
            epochwall_encoding::encode(&log.find_entry(fixture.state.revision).unwrap().effects[0].effect).len()
        })
    };
    assert_eq!(measure_effects(100_000), measure_effects(1_000));
}
