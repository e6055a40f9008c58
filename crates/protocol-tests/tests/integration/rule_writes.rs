//! Which writes a cutover holds back.

use epochwall_protocol::messages::VmSpec;
use epochwall_state::command::{BulkVm, Command};
use epochwall_state::{BulkEdit, VmEdit};

use crate::fixture::*;

#[test]
fn write_is_predicted_to_change_a_vm_exactly_if_it_does() {
    let mut fixture = Fixture::new();
    let put_member = |id, tenant, address| {
        let spec = VmSpec { tenant: parse_id(tenant), ..build_member_spec(&["acme.db"], [address]) };
        Command::PutVm { id: parse_id(id), spec }
    };
    let convert_to_bulk_load = |command| match command {
        Command::PutPolicy { id, rules } => Command::BulkLoad { policies: vec![(id, rules)], vms: Vec::new() },
        Command::PutVm { id, spec } => {
            Command::BulkLoad { policies: Vec::new(), vms: vec![BulkVm { id, spec, host: None }] }
        }
        other => panic!("expected a policy or a VM, got {other:?}"),
    };
    let convert_to_bulk_edit = |command| {
        let mut bulk = BulkEdit::default();
        match command {
            Command::PutPolicy { id, rules } => bulk.policies.push((id, rules)),
            Command::PutAddressSet { id, addresses } => bulk.address_sets.push((id, addresses)),
            Command::PutVm { id, spec } => {
                bulk.vms.push((id, VmEdit { policies: Some(spec.policies), ..VmEdit::default() }, None));
            }
            other => panic!("expected a policy, a set or a VM, got {other:?}"),
        }
        Command::EditBulk(bulk)
    };
    for (command, expected) in [
        (put_set("acme.set", [1]), false),
        (put_member("member", "acme", 1), false),
        (put_referrer("acme.web", [reference_set("acme.set"), reference_group("acme.db")]), true),
        (put_set("acme.set", [2]), true),
        (put_set("acme.other", [2]), false),
        (put_policy("acme.db", [7]), false),
        (put_member("member", "acme", 2), true),
        (put_member("foreign", "globex", 3), false),
        (put_member("foreign", "acme", 3), true),
        (put_member("foreign", "globex", 3), true),
        (convert_to_bulk_load(put_policy("acme.db", [8])), false),
        (convert_to_bulk_load(put_member("foreign", "globex", 4)), false),
        (convert_to_bulk_load(put_member("member", "acme", 5)), true),
        (convert_to_bulk_edit(put_policy("acme.db", [9])), false),
        (convert_to_bulk_edit(put_set("acme.other", [3])), false),
        (convert_to_bulk_edit(put_set("acme.set", [3])), true),
        (convert_to_bulk_edit(put_vm("member", &[])), true),
        (put_vm("unrelated", &[]), false),
        (convert_to_bulk_edit(put_vm("member", &["acme.db"])), true),
        (delete_vm("member"), true),
        (put_policy("fleet", [1]), false),
        (set_fleet_policies(&["fleet"]), true),
        (put_policy("fleet", [2]), true),
        (convert_to_bulk_load(put_policy("fleet", [3])), true),
        (convert_to_bulk_edit(put_policy("fleet", [4])), true),
        (put_vm("vm", &[]), true),
        (prepare_migration("vm", 1), false),
    ] {
        let get_version = |fixture: &Fixture| fixture.state.get_vm_version(&parse_id("vm"), &fixture.state.vms["vm"]);
        let (predicted, version) =
            (fixture.state.may_change_vm_version(&parse_id("vm"), &command), get_version(&fixture));
        fixture.accept(command.clone());
        assert_eq!([predicted, get_version(&fixture) != version], [expected; 2], "{command:?}");
    }
}
