//! Held sessions, and the revocations of tokens that a restore or a recovery loses.

use epochwall_simulation::cluster::{Cluster, Config, Exit};
use epochwall_simulation::workload::{Edit, parse_id};
use epochwall_state::command::Command;
use epochwall_state::{Token, TokenRole};

use crate::scenario::*;

fn create_token(id: &str) -> Command {
    let (id, role) = (parse_id(id), TokenRole::Orchestrator);
    let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms: None, is_read_only: false };
    Command::CreateToken { digest: [1; 32], token }
}

#[test]
fn held_sessions_keep_every_gate_closed_through_elections_until_their_release() {
    run_scenario(Config::default(), |scenario| {
        let backup = scenario.take_backup();
        scenario.restore_with_held_sessions(backup);
        scenario.run_until(TIMEOUT * 2, Cluster::is_log_verified).unwrap();
        let revision = scenario.enforce_change("web", LEASE);
        scenario.list_stores().for_each(|store| scenario.restart_node(store, Exit::Crash));
        scenario.wait(LEASE * 2);
        assert_eq!(find_host(scenario, "vm"), None);
        // A leader that proposed sessions in vain would fill the log.
        let idle_revision = scenario.get_state().revision;
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_state().revision, idle_revision);
        scenario.accept(Command::ReleaseSessions);
        let source = scenario.source;
        scenario.wait_for_gate(TIMEOUT, source);
        assert!(scenario.get_gate("vm").unwrap().1 >= revision);
        scenario.change_policy("web", Edit::Patch);
    });
}

#[test]
fn host_proves_the_loss_of_a_token_revocation() {
    run_scenario(Config { witness_count: 0, relay_count: 0, ..Config::default() }, |scenario| {
        scenario.accept(create_token("leaver"));
        scenario.wait(LEASE);
        let backup = scenario.take_backup();
        scenario.accept(Command::RevokeToken { id: parse_id("leaver") });
        scenario.wait(millis(200));
        scenario.lose_disks(backup);
        scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
        assert!(scenario.get_state().tokens.is_empty());
    });
}
