//! Lost writes of the lists of NICs, and of the mode.

use epochwall_policy::Id;
use epochwall_protocol::messages::VmSpec;
use epochwall_state::command::Command;
use epochwall_state::{Tables, VmEdit};

use super::HISTORY;
use super::doubtful_differences::{Fleet, lose_commands, restore_state};
use crate::fixture::*;
use crate::nic_policies::{build_nic_spec, put_spec};

fn find_proposed_spec(fleet: &Fleet, fixture: &Fixture) -> Option<VmSpec> {
    fleet.compare(fixture).list_differences().pop().and_then(|difference| difference.spec)
}

#[test]
fn reconciliation_never_proposes_observe_mode() {
    for (id, policy) in [("vm", "acme.web"), ("vm", "acme.db"), ("new", "acme.db")] {
        let mut spec = build_spec(&[policy]);
        spec.identity.set_observed(true);
        let placement = (id == "new").then(|| place_vm(id, 1, epochwall_protocol::Epoch::ZERO));
        let (fleet, fixture) = lose_commands([Command::PutVm { id: parse_id(id), spec }].into_iter().chain(placement));
        assert_eq!(find_proposed_spec(&fleet, &fixture), (policy == "acme.db").then(|| build_spec(&[policy])));
    }
}

#[test]
fn only_a_write_that_gives_the_list_of_a_nic_hides_its_lost_change() {
    let (backup_spec, lost_spec) = (build_nic_spec(&[], &[&["acme.db"]]), build_nic_spec(&[], &[&[]]));
    let mut source = Fixture::new();
    source.accept(put_spec(backup_spec.clone()));
    let mut fixture = restore_state(&source.state, HISTORY.0);
    source.accept(put_spec(lost_spec.clone()));
    let fleet = Fleet::default().record_history(&source.state);
    let mut apply_edit = |edit, tenant: Option<Id>| {
        fixture.accept(Command::EditVm { id: parse_id("vm"), edit: Box::new(edit), tenant });
        fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
        assert_eq!(fixture.state.vms["vm"].spec, backup_spec);
        find_proposed_spec(&fleet, &fixture)
    };
    let mut nics = backup_spec.identity.additional_nics.clone();
    nics[0].1.set_policies(None);
    let replacement = VmEdit {
        tenant: Some(parse_id("acme")),
        operator_policies: Some(Vec::new()),
        policies: Some(Vec::new()),
        mac: Some(None),
        addresses: Some(vec![build_address(1)]),
        source_check: Some(true),
        additional_macs: Some(Vec::new()),
        dhcp_servers: Some(Vec::new()),
        serves_dhcp: Some(false),
        advertises_routers: Some(false),
        additional_nics: Some(nics),
        ..VmEdit::default()
    };
    assert_eq!(apply_edit(replacement, None), Some(lost_spec));
    let mut edit = VmEdit::default();
    *edit.nic_policies = Some(Box::new((parse_id("nic-0"), vec![parse_id("acme.db")])));
    assert_eq!(apply_edit(edit, Some(parse_id("acme"))), None);
}
