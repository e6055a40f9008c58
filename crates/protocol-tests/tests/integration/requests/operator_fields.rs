//! What only an operator may change, and the partial and conditional writes of VMs.

use epochwall_protocol::Revision;
use epochwall_state::{BulkEdit, PolicyWrite, VmEdit};

use super::*;

fn edit_vm(edit: VmEdit) -> Command {
    Command::EditVm { id: parse_id("vm"), edit: Box::new(edit), tenant: None }
}

fn set_operator_policies(policies: &[&str]) -> Command {
    edit_vm(VmEdit { operator_policies: Some(build_spec(policies).policies), ..VmEdit::default() })
}

#[test]
fn tenant_cannot_write_a_policy_while_it_is_an_operator_policy() {
    let (mut fixture, id) = (Fixture::new(), parse_id("acme.db"));
    let first_version = fixture.state.get_policy_version(&id);
    fixture.accept(put_policy("acme.db", [3]));
    let plan = PolicyWrite::Put(build_rules([])).plan_upload(&id, Some(&fixture.state.policies[&id])).unwrap();
    let upload = fixture.accept(build_tenant_request(plan.build_begin_command())).revision;
    fixture.accept(Command::ExtendUpload { upload, chunk: plan.chunks[0].clone() });
    fixture.accept(set_operator_policies(&["acme.db"]));
    fixture.state = restore_state(&fixture.state);
    for command in [
        put_policy("acme.db", []),
        Command::PatchPolicy { id: id.clone(), patch: RulePatch { add: build_rules([0]), remove: Vec::new() } },
        Command::RollbackPolicy { id: id.clone(), version: first_version },
        plan.build_begin_command(),
        plan.build_commit_command(upload),
    ] {
        assert_eq!(fixture.refuse(build_tenant_request(command)), Refusal::OperatorPolicy(id.clone()));
    }
    fixture.accept(put_policy("acme.db", [4]));
    fixture.accept(set_operator_policies(&[]));
    fixture.accept(build_tenant_request(put_policy("acme.db", [])));
}

#[test]
fn entry_of_level_1_may_write_an_operator_policy() {
    let mut fixture = create_level_1_fixture();
    fixture.accept(Request { feature_level: 1, ..set_operator_policies(&["acme.db"]).into() });
    fixture.accept(Request { feature_level: 1, ..build_tenant_request(put_policy("acme.db", [])) });
    fixture.refuse(Request { feature_level: 1, ..delete_vm("missing").into() });
    let (result, _) = fixture.state.apply(TERM, Some(build_tenant_request(put_policy("acme.db", [1]))));
    assert!(matches!(result, Err(Refusal::OperatorPolicy(_))));
}

#[test]
fn bulk_edit_is_refused_whole_if_an_item_changed_or_is_missing() {
    let (mut fixture, vm) = (Fixture::new(), parse_id("vm"));
    let version = fixture.state.get_vm_version(&parse_id("vm"), &fixture.state.vms["vm"]);
    let build_bulk = |can_create, expected_vm_versions| {
        let edit = VmEdit { can_create, tenant: Some(parse_id("acme")), ..VmEdit::default() };
        let (policies, vms) = (vec![(parse_id("new"), build_rules([1]))], vec![(vm.clone(), edit, None)]);
        Command::EditBulk(BulkEdit { policies, vms, expected_vm_versions, ..BulkEdit::default() })
    };
    let conditional = build_bulk(true, vec![(vm.clone(), version)]);
    fixture.accept(conditional.clone());
    fixture.accept(put_vm("vm", &[]));
    assert!(matches!(fixture.refuse(conditional.clone()), Refusal::ItemVersionMismatch { kind: "VM", .. }));
    fixture.accept(delete_vm("vm"));
    fixture.accept(retire_grant("vm", fixture.first_epoch));
    assert!(matches!(fixture.refuse(conditional), Refusal::ItemVersionMismatch { actual: Revision::ZERO, .. }));
    assert_eq!(fixture.refuse(build_bulk(false, Vec::new())), Refusal::VmNotFound(vm));
    let bulk = BulkEdit { expected_policy_versions: vec![(parse_id("new"), Revision::ZERO)], ..BulkEdit::default() };
    assert!(matches!(fixture.refuse(Command::EditBulk(bulk)), Refusal::ItemVersionMismatch { kind: "policy", .. }));
}

#[test]
fn repeated_bulk_load_waits_for_the_placement_that_it_repeats() {
    let mut fixture = Fixture::new();
    fixture.accept(put_vm("new", &[]));
    let vms = vec![BulkVm { id: parse_id("new"), spec: build_spec(&[]), host: Some(parse_id(HOSTS[1])) }];
    let [first, repeat] =
        [(); 2].map(|()| fixture.accept(Command::BulkLoad { policies: Vec::new(), vms: vms.clone() }).revision);
    assert_eq!(fixture.state.unacknowledged[&repeat].prerequisites, [first]);
}
