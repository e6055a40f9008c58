//! The limit on the size of one host's VMs.

use epochwall_protocol::Epoch;
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{BulkEdit, State, Tables, VmEdit};

use crate::fixture::*;

/// At 4 KiB each, these VMs fill a host.
const FULL_VM_COUNT: usize = 768 << 8;

fn load_vms(ids: impl Iterator<Item = String>) -> Command {
    let edit = VmEdit { can_create: true, tenant: Some(parse_id("acme")), ..VmEdit::default() };
    let vms = ids.map(|id| (parse_id(&id), edit.clone(), Some(parse_id(HOSTS[2]))));
    Command::EditBulk(BulkEdit { vms: vms.collect(), ..BulkEdit::default() })
}

#[test]
fn write_that_enlarges_a_full_host_is_refused_and_the_host_can_shrink() {
    let mut fixture = Fixture::new();
    let assert_refused = |fixture: &mut Fixture, command: Command| {
        let refusal = fixture.state.apply(TERM, Some(command.into())).0.unwrap_err();
        assert!(matches!(&refusal, Refusal::HostFull { host, .. } if host.as_str() == HOSTS[2]), "{refusal:?}");
    };
    let add_address = |id: &str| Command::PutVm { id: parse_id(id), spec: build_member_spec(&[], [7]) };
    fixture.accept(load_vms((1..FULL_VM_COUNT).map(|index| format!("full-{index}"))));
    assert_refused(&mut fixture, load_vms(["last", "surplus"].map(String::from).into_iter()));
    assert!(fixture.state.get_vm("last").is_none());
    fixture.accept(load_vms(["last".to_owned()].into_iter()));
    fixture.state = State::from(Tables::clone(&fixture.state));

    fixture.accept(put_vm("unplaced", &[]));
    assert_refused(&mut fixture, place_vm("unplaced", 2, Epoch::ZERO));
    assert_refused(&mut fixture, prepare_migration("vm", 2));
    assert_refused(&mut fixture, add_address("last"));
    fixture.accept(put_vm("last", &["acme.web"]));
    let epoch = fixture.state.vms[&parse_id("last")].latest_epoch;
    fixture.accept(place_vm("last", 2, epoch));

    let epoch = fixture.state.vms[&parse_id("full-1")].latest_epoch;
    fixture.accept(delete_vm("full-1"));
    fixture.accept(retire_grant("full-1", epoch));
    fixture.accept(add_address("last"));
}
