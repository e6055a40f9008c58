//! When the revision that a late source has stated stands for the report of its handoff.

use epochwall_protocol::Epoch;
use epochwall_protocol::messages::{HandoffResult, *};
use epochwall_state::Decision;

use crate::fixture::*;
use crate::leader_fixture::*;

/// Host 0 receives the cutover of `vm` a lease late, and reports that its handoff has begun. Returns the new epoch.
fn start_late_handoff() -> (LeaderFixture, Epoch) {
    let mut fixture = LeaderFixture::new();
    let epoch = fixture.commit(prepare_migration("vm", 1));
    fixture.confirm(PRIMARY, &[0, 1], epoch);
    let revision = fixture.commit(finish_migration("vm", Epoch::from_revision(epoch), Decision::Cutover));
    fixture.confirm(PRIMARY, &[1], revision);
    fixture.run_for(5_050);
    report_handoff(&mut fixture, None);
    (fixture, Epoch::from_revision(epoch))
}

fn report_handoff(fixture: &mut LeaderFixture, handoff: Option<HandoffResult>) {
    let mut report = fixture.create_report(0, fixture.get_state().revision);
    report.statuses.push(VmStatus {
        vm: parse_id("vm"),
        epoch: fixture.get_state().vms["vm"].grants[0].epoch,
        is_ready: true,
        is_open: false,
        contacted_epoch: None,
        is_handing_off: handoff.is_none(),
        handoff,
    });
    fixture.send_event(PRIMARY, 0, HostEvent::Report(report));
}

#[test]
fn late_source_keeps_its_revoked_grant_while_it_hands_off() {
    let (mut fixture, epoch) = start_late_handoff();
    fixture.run_for(250);
    assert_eq!(fixture.get_state().vms["vm"].grants.len(), 2);
    let handoff = Some(HandoffResult { epoch, gap_us: Some(1) });
    report_handoff(&mut fixture, handoff);
    let vm = &fixture.get_state().vms["vm"];
    assert_eq!((vm.grants.len(), vm.migration.as_ref().unwrap().handoff), (1, handoff));
}

#[test]
fn late_source_that_reports_no_result_loses_its_revoked_grant_and_keeps_its_session() {
    let (mut fixture, _) = start_late_handoff();
    fixture.run_for(1_100);
    assert_eq!(fixture.get_state().vms["vm"].grants.len(), 1);
    assert!(fixture.get_state().get_session_id(0).is_some());
}
