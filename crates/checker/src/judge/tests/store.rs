use super::fixture::*;
use crate::history::Promise::*;
use crate::history::{Operation, ReadValue};

#[test]
fn a_read_shows_the_old_value_only_until_the_commit_is_known() {
    assert_read(&[], 1005, create_policy_value(1, 80));
    assert_read(&[], 1005, create_policy_value(4, 81));
    assert_read(&[Linearizability], 1011, create_policy_value(1, 80));
    assert_read(&[Linearizability], 500, ReadValue::NoPolicy);
}

#[test]
fn a_read_or_a_gate_that_shows_a_change_binds_later_reads() {
    assert_doctored(&[Linearizability], |history| {
        history.add_read(1001, create_policy_value(4, 81));
        history.add_read(1005, create_policy_value(1, 80));
    });
    assert_doctored(&[Linearizability], |history| {
        history.add_probe(1001, "a", create_packet(81), FORWARDED, (3, 4));
        history.add_read(1005, create_policy_value(1, 80));
    });
}

#[test]
fn a_read_shows_neither_other_rules_nor_a_future_write() {
    assert_read(&[Linearizability], 1100, create_policy_value(4, 80));
    assert_read(&[Linearizability], 900, create_policy_value(4, 81));
}

#[test]
fn a_read_of_a_vm_shows_its_current_placement() {
    assert_read(&[], 2500, create_vm_value("a", 3, Some(5)));
    assert_read(&[], 3500, create_vm_value("b", 5, None));
    assert_read(&[], 5100, ReadValue::NoVm);
    assert_read(&[Linearizability], 2500, create_vm_value("a", 3, None));
    assert_read(&[Linearizability], 2500, create_vm_value("b", 5, None));
    assert_read(&[Linearizability], 3500, create_vm_value("a", 3, Some(5)));
    assert_read(&[Linearizability], 3500, create_vm_value("a", 5, None));
    assert_read(&[Linearizability], 3500, ReadValue::NoVm);
}

#[test]
fn the_final_state_holds_every_committed_write() {
    assert_doctored(&[Durability], |history| history.add_read(9000, create_policy_value(4, 81)).is_final = true);
}

#[test]
fn a_revision_is_never_reused_or_issued_out_of_order() {
    let patch = || Operation::PatchPolicy { rules: vec![create_web_rule(82)] };
    assert_doctored(&[Durability], |history| _ = history.add_write(5005, 8, patch()));
    assert_doctored(&[Durability], |history| {
        history.add_write(6000, 20, patch());
        history.add_write(6100, 10, patch());
    });
}

#[test]
fn a_late_or_contrary_placement_must_be_refused() {
    for (operation, expected) in [
        (create_placement("c", Some(5)), &[][..]),
        (create_placement("c", Some(3)), &[P3]),
        (Operation::Abort { epoch: 5 }, &[P3]),
    ] {
        assert_doctored(expected, |history| history.get_write(8).operation = operation);
    }
}

#[test]
fn an_epoch_is_never_reused() {
    assert_doctored(&[P3], |history| {
        history.add_write(6000, 9, create_put_vm(&["web"]));
        history.add_write(6100, 10, create_placement("a", None)).commit.as_mut().unwrap().epoch = Some(3);
    });
}

#[test]
fn a_refused_write_changes_nothing() {
    assert_doctored(&[Linearizability], |history| {
        let write = history.get_write(8);
        write.commit = None;
        write.acknowledged = None;
        write.refusal = Some("conflict".into());
        history.add_read(5100, ReadValue::NoVm);
    });
    assert_doctored(&[Durability], |history| history.get_write(8).refusal = Some("not-found".into()));
}

#[test]
fn every_write_completes_once_the_faults_stop() {
    assert_doctored(&[Recovery], |history| history.get_write(7).acknowledged = None);
    assert_doctored(&[Recovery], |history| history.get_write(8).commit = None);
}

#[test]
fn only_a_vm_write_that_equals_the_previous_one_may_return_its_revision() {
    assert_doctored(&[], |history| _ = history.add_write(250, 2, create_put_vm(&["web"])));
    assert_doctored(&[Durability], |history| _ = history.add_write(250, 2, create_put_vm(&[])));
    // The VM was deleted in between.
    assert_doctored(&[Durability], |history| _ = history.add_write(6000, 2, create_put_vm(&["web"])));
}

#[test]
fn the_acknowledgement_of_an_unchanged_vm_write_counts_for_the_previous_one() {
    for (sent, expected) in [(4650, &[][..]), (4651, &[P1])] {
        assert_doctored(expected, |history| {
            history.writes.pop();
            history.add_write(4500, 8, create_put_vm(&[])).acknowledged = Some(4900);
            history.add_write(4600, 8, create_put_vm(&[]));
            history.add_probe(sent, "b", create_packet(81), FORWARDED, (5, 7));
        });
    }
}
