//! Passes a session, with its grants and released epochs, to a successor process in the same boot.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::{
    BodyKey, Directory, HostDescription, RuleChanges, SessionSecret, VmView, WitnessView,
};
use epochwall_protocol::revocations::VersionedRecord;
use epochwall_protocol::{Revision, Term, Time};
use serde::{Deserialize, Serialize};

use super::cache::DependencyUpdate;
use super::dependency_graph::DependencyGraph;
use super::grants::GrantTracker;
use super::hosted_vms::HostedVm;
use super::inventory::FinalViews;
use super::lost_tables::TableLoss;
use super::predecessors::Predecessors;
use super::report::OutageMeter;
use super::session::Session;
use super::tables::{ConnectionTableRecord, TableState};
use super::timelines::Timelines;
use super::{Agent, AgentAction, AgentConfig, CompletedReleases, RuleIndex};

/// Everything but the links and the indexes. A change to the encoding needs a new takeover format version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAgent {
    secrets: Vec<SessionSecret>,
    session: Option<Session>,
    directory: Arc<Directory>,
    vms: Vec<(Id, VmView, GrantTracker)>,
    graph: DependencyGraph,
    announced_versions: Vec<(DependencyId, Revision)>,
    body_keys: Vec<BodyKey>,
    /// Each with the revision of the effect that asked for it. The successor fetches them again.
    prepared_keys: Vec<(Revision, BodyKey)>,
    contents: Vec<(DependencyId, Revision, Content)>,
    table_records: BTreeMap<Id, ConnectionTableRecord>,
    outage: OutageMeter,
    records: Extension<SavedRecords, { tags::SAVED_RECORDS }>,
    table_loss: Extension<TableLoss, { tags::SAVED_TABLE_LOSS }>,
    previous_boot_revision: Extension<Revision, { tags::SAVED_BOOT_REVISION }>,
    /// Encoded separately.
    #[serde(skip)]
    pub additions: SavedAdditions,
}

type SavedRecords = (Vec<(DependencyId, VersionedRecord)>, Timelines);

/// What takeover format 3 adds to [`SavedAgent`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedAdditions {
    predecessors: BTreeMap<Id, Predecessors>,
    table_states: BTreeMap<Id, TableState>,
    /// The addresses of the relays whose links work.
    relay_addresses: Vec<String>,
    /// The term of the session's position.
    term: Term,
    final_views: FinalViews,
    completed_releases: CompletedReleases,
}

impl SavedAgent {
    /// Lets the rules travel apart from the rest. Each must have its value again before [`Agent::resume`].
    pub fn iter_rules_mut(&mut self) -> impl Iterator<Item = (&DependencyId, &mut RuleSet)> {
        self.contents.iter_mut().filter_map(|(id, _, content)| match content {
            Content::Rules(rules) => Some((&*id, rules)),
            Content::Addresses(_) => None,
        })
    }

    /// Returns a reading of the predecessor's clock from before it saved this.
    pub fn get_clock_reading(&self) -> Time {
        self.outage.get_measurement_time()
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Whether a successor would lose nothing. It gets only the newest rules, so it could not open a gate that still
    /// uses older ones while a policy is fetched. And it would delay a handoff that a paused VM waits for. An agent that is
    /// stopping has forgotten its grants and given up its session, so it is never resumable again.
    pub fn is_resumable(&self) -> bool {
        let is_vm_resumable = |(id, vm): (&Id, &HostedVm)| {
            let is_lagging = vm.open_epoch.is_some() && vm.versions.get_lag().is_some() && !self.vms.is_outdated(id);
            !is_lagging && !vm.grants.is_handing_off()
        };
        let is_up_to_date = !self.vms.has_outdated_vms() || self.cache.are_all_current();
        !self.is_stopping && is_up_to_date && self.vms.list_unsettled().all(is_vm_resumable)
    }

    /// One process owns a session at a time: stop the workers first, and do not use the agent once a successor may resume.
    pub fn save(&self) -> SavedAgent {
        SavedAgent {
            secrets: self.secrets.list.clone(),
            session: self.session.clone(),
            directory: self.uplinks.get_directory().clone(),
            vms: self.vms.list_grants(),
            graph: self.vms.graph.clone(),
            announced_versions: self.cache.list_announced_versions(),
            body_keys: self.fetches.list_keys().cloned().collect(),
            prepared_keys: self.fetches.list_prepared_keys().collect(),
            contents: self.cache.list_contents(),
            table_records: self.table_records.clone(),
            outage: self.outage.clone(),
            records: Extension(self.session.as_ref().map(|_| (self.cache.list_records(), self.timelines.clone()))),
            table_loss: Extension(self.table_loss),
            previous_boot_revision: Extension(self.previous_boot_revision),
            additions: SavedAdditions {
                predecessors: self.vms.iter().map(|(id, vm)| (id.clone(), vm.grants.predecessors.clone())).collect(),
                table_states: self
                    .table_records
                    .iter()
                    .map(|(id, record)| (id.clone(), record.state.clone()))
                    .collect(),
                term: self.get_position().map_or(Term::ZERO, |position| position.term),
                final_views: self.final_views.clone(),
                completed_releases: self.completed_releases.clone(),
                relay_addresses: self.uplinks.list_working_addresses(self.outage.get_measurement_time()),
            },
        }
    }

    /// Takes the last witness view of an earlier process.
    pub fn inherit_witness_record(&mut self, witnesses: WitnessView) {
        self.uplinks.record_store_addresses(&self.config, &witnesses);
        self.abandoned_session.get_or_insert_default().witnesses = witnesses;
    }

    /// Takes the last position of an earlier process. The leader sees it before it opens a session.
    pub fn inherit_position(&mut self, position: Position) {
        self.abandoned_session.get_or_insert_default().position = position;
    }

    /// Returns the policy that a running [`AgentAction::BuildIndex`] is for.
    pub fn find_build_policy(&self, build: u64) -> Option<&DependencyId> {
        self.cache.find_build_policy(build)
    }

    /// Each gate reopens as soon as its indexes are rebuilt. The caller restores the connection tables.
    pub fn resume(config: AgentConfig, saved: SavedAgent, now: Time) -> Self {
        let mut agent = Self::create(config, saved.secrets, now);
        agent.reported_description = HostDescription::from_zone(agent.config.zone.clone());
        (agent.session, agent.table_records, agent.outage) = (saved.session, saved.table_records, saved.outage);
        agent.table_loss = saved.table_loss.0;
        agent.previous_boot_revision = saved.previous_boot_revision.0;
        agent.actions.push_back(AgentAction::StoreSecrets(agent.secrets.list.clone()));
        let SavedAdditions {
            mut predecessors,
            mut table_states,
            relay_addresses,
            final_views,
            term,
            completed_releases,
        } = saved.additions;
        for id in Vec::from_iter(agent.table_records.keys().cloned()) {
            if let Some((record, state)) = agent.table_records.get_mut(&id).zip(table_states.remove(&id)) {
                record.state = state;
            }
            agent.resume_table(&id, now);
        }
        agent.session.iter_mut().for_each(|session| session.term = term);
        agent.final_views = final_views;
        agent.completed_releases = completed_releases;
        agent.uplinks.inherit_addresses(relay_addresses);
        let revoked_serials = agent.uplinks.adopt_directory(&agent.config, saved.directory, now);
        agent.actions.extend(revoked_serials.map(AgentAction::SetRevokedSerials));
        if let Some(view) = agent.get_renewer().map(|renewer| renewer.get_view().clone()) {
            agent.uplinks.record_store_addresses(&agent.config, &view);
            agent.actions.push_back(AgentAction::SetWitnesses(view));
        }
        if let Some(key) = agent.get_session_key() {
            saved.body_keys.iter().for_each(|key| agent.fetches.record_key(key));
            agent.cache.enter_history(key.history);
            for (id, version) in saved.announced_versions {
                agent.cache.announce_version(&DependencyUpdate { id, version, edits: Vec::new() });
            }
            let records;
            (records, agent.timelines) = saved.records.0.unwrap_or_default();
            records.into_iter().for_each(|(id, record)| agent.cache.adopt_record(&id, Some(record)));
            for (id, version, content) in saved.contents {
                agent.cache.handle_fetched(key.history, &id, version, content);
            }
            for (revision, key) in saved.prepared_keys {
                agent.fetches.prepare_bodies(&mut agent.cache, revision, &[key], now);
            }
        }
        for (id, view, mut grants) in saved.vms {
            if grants.is_staging() {
                grants.transfer = None;
            }
            grants.predecessors = predecessors.remove(&id).unwrap_or_default();
            agent.vms.set_view(&id, view, Revision::ZERO).grants = grants;
            agent.vms.get_mut(&id).expect("the VM was just added").is_inherited = true;
        }
        let (fleet, references) = (Some(saved.graph.fleet.clone()), saved.graph.list_references());
        agent.vms.update_graph(&RuleChanges { fleet, references, ..RuleChanges::default() }, Revision::ZERO);
        agent.vms.add_versions(&agent.cache);
        for id in agent.vms.keys().cloned().collect::<Vec<_>>() {
            agent.follow_grants(&id, now);
        }
        agent.update_unreleased_orphans();
        agent.reconcile(now);
        agent
    }
}

#[cfg(test)]
mod tests {
    use epochwall_lease::{LeaseCommand, LeaseTable, Renewer};
    use epochwall_protocol::SessionId;
    use epochwall_protocol::messages::SessionKey;

    use super::*;

    #[derive(Clone, Debug)]
    struct NoIndex;

    impl RuleIndex for NoIndex {
        fn apply_delta(&self, _: &epochwall_policy::RuleDelta) -> Option<Self> {
            None
        }

        fn needs_rebuild(&self) -> bool {
            false
        }
    }

    fn create_config() -> AgentConfig {
        AgentConfig {
            host: "host".parse().unwrap(),
            failure_domain: String::new(),
            zone: None,
            handoff_address: String::new(),
            seed_addresses: vec!["relay:1".into()],
            random_seed: [0; 32],
        }
    }

    #[test]
    fn final_view_survives_a_reload() {
        let mut leases = LeaseTable::new(1, Time::from_secs(5));
        leases.apply(Revision(5), &LeaseCommand::InstallSecret([0; 32]));
        let renewer = Renewer::new(leases.get_session_terms(0, SessionId(1)).unwrap(), leases.get_witness_view());
        let mut agent = Agent::<NoIndex>::new(create_config(), Vec::new(), Time::ZERO);
        agent.session = Some(Session::new(SessionKey { history: 1, id: SessionId(1) }, renewer));
        agent.record_final_view();
        assert!(agent.list_final_views(0..2).is_empty(), "the session of history 1 continues");
        agent.adopt_session(2, None);
        let successor = Agent::<NoIndex>::resume(create_config(), agent.save(), Time::ZERO);
        assert_eq!(successor.list_final_views(0..2).len(), 1);
    }
}
