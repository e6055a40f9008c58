//! Tells the leader what only Raft knows of the voters, and what its witness sets depend on.

use std::time::Duration;

use epochwall_lease::LeaseCommand;
use epochwall_policy::Id;
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::{Member, SetId, SetKind, SetStatus, WitnessSet};
use epochwall_state::Tables;
use epochwall_state::command::{Command, Request};

use crate::Store;

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// For a check that opens a link to every voter.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);

impl Store {
    pub(crate) async fn report_voters(self) {
        let report_revisions = async {
            loop {
                tokio::time::sleep(CHECK_INTERVAL).await;
                self.report_stored_revision().await;
            }
        };
        let stop_sets = async {
            loop {
                tokio::time::sleep(QUERY_INTERVAL).await;
                self.stop_vacated_set().await;
            }
        };
        tokio::join!(report_revisions, stop_sets);
    }

    async fn report_stored_revision(&self) {
        let read = self.read_leader(|leader, state, _| leader.needs_stored_revision(state).then_some(state.revision));
        if let Ok(Some(revision)) = read
            && self.0.consensus.wait_for_every_voter().await
        {
            self.0.machine.update(|core, _| {
                core.node.get_leader_mut().map(|(leader, _)| leader.record_stored_revision(revision))
            });
        }
    }

    /// A recovery waits for a majority of each witness set, which cannot answer if the voters have moved.
    async fn stop_vacated_set(&self) {
        let recovered_era = self.read_leader(|leader, state, _| {
            let is_waiting = leader.get_suspension().is_some() && state.lineage.continuity == Continuity::Recovered;
            is_waiting.then(|| state.lineage.get_era())
        });
        let Ok(Some(era)) = recovered_era else { return };
        let vacated = self.0.consensus.list_vacated_addresses().await;
        let found = self
            .read_leader(|_, state, _| find_vacated_set(state, &vacated).filter(|_| state.lineage.get_era() == era));
        if let Ok(Some(set)) = found {
            tracing::info!(%set, "the voters have moved, so their witness set has stopped");
            let request = Request::from(Command::Lease(LeaseCommand::AttestStopped { set }));
            // The next check repeats a proposal that has failed.
            let _ = self.0.consensus.propose(self.0.machine.encode_request(&request)).await;
        }
    }
}

/// Returns a set of store nodes from before the recovery, of which no majority remains.
fn find_vacated_set(tables: &Tables, vacated: &[(Id, String)]) -> Option<SetId> {
    let has_moved = |member: &Member| {
        let Member { id, address, .. } = tables.leases.resolve_member(member);
        vacated.contains(&(id, address))
    };
    let is_vacated = |set: &&WitnessSet| {
        let remaining_count = set.members.iter().filter(|member| !has_moved(member)).count();
        set.kind == SetKind::Store && set.status != SetStatus::Stopped && remaining_count < set.get_majority()
    };
    // A later set may have voters that have moved back.
    let sets = tables.leases.list_sets().iter().filter(|set| set.id < tables.lineage.get_first_revision());
    sets.filter(|_| tables.lineage.continuity == Continuity::Recovered).find(is_vacated).map(|set| set.id)
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::Term;
    use epochwall_protocol::lineage::TERMS_PER_ERA;
    use epochwall_state::State;

    use super::*;

    #[test]
    fn a_set_has_stopped_once_a_majority_has_vacated_its_addresses() {
        let nodes: Vec<(Id, String)> = ["a", "b", "c"].map(|id| (id.parse().unwrap(), format!("{id}:1"))).into();
        let members = nodes.iter().cloned().map(|(id, address)| Member { id, address, failure_domain: String::new() });
        let mut state = State::from(Tables::new(1, Duration::from_secs(5)));
        let _ = state.apply(Term(1), None);
        let id = state.leases.get_revision();
        let installation = LeaseCommand::InstallSet { id, kind: SetKind::Store, members: members.collect() };
        state.apply(Term(1), Some(Command::Lease(installation).into())).0.unwrap();
        assert_eq!(find_vacated_set(&state, &nodes), None);
        let _ = state.apply(Term(TERMS_PER_ERA), None);
        assert_eq!([1, 2].map(|count| find_vacated_set(&state, &nodes[..count])), [None, Some(id)]);
    }
}
