//! Passes a session, with its grants and released epochs, to a successor process in the same boot.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_policy::{Id, RuleSet};
use serde::{Deserialize, Serialize};

use super::gates::Resident;
use super::grants::GrantTracker;
use super::policies::PolicyUpdate;
use super::report::OutageMeter;
use super::session::Session;
use super::{Agent, AgentAction, AgentConfig, RuleIndex};
use crate::command::SessionSecret;
use crate::messages::{BodyKey, Directory, VmView};
use crate::{Revision, Time};

/// Everything but the links and the indexes. A change to the encoding needs a new takeover format version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAgent {
    secrets: Vec<SessionSecret>,
    session: Option<Session>,
    directory: Arc<Directory>,
    vms: Vec<(Id, VmView, GrantTracker)>,
    announced_versions: Vec<(Id, Revision)>,
    body_keys: Vec<BodyKey>,
    rules: Vec<(Id, Revision, RuleSet)>,
    residents: BTreeMap<Id, Resident>,
    outage: OutageMeter,
}

impl<I: RuleIndex> Agent<I> {
    /// Whether a successor would lose nothing. It gets only the newest rules, so it could not open a gate that still
    /// uses older ones while a policy is fetched. And it does not repeat a handoff that is unconfirmed.
    pub fn is_resumable(&self) -> bool {
        self.vms.list_unsettled().all(|(_, vm)| {
            let is_lagging = vm.open_epoch.is_some() && vm.versions.get_lag().is_some();
            !is_lagging && !vm.grants.is_handing_off()
        })
    }

    /// One process owns a session at a time: stop the workers first, and do not use the agent once a successor may resume.
    pub fn save(&self) -> SavedAgent {
        SavedAgent {
            secrets: self.secrets.list.clone(),
            session: self.session.clone(),
            directory: self.uplinks.get_directory().clone(),
            vms: self.vms.iter().map(|(id, vm)| (id.clone(), vm.view.clone(), vm.grants.clone())).collect(),
            announced_versions: self.policies.list_announced_versions(),
            body_keys: self.fetches.list_keys().cloned().collect(),
            rules: self.policies.list_rules(),
            residents: self.residents.clone(),
            outage: self.outage.clone(),
        }
    }

    /// Each gate reopens as soon as its indexes are rebuilt. The caller restores the connection tables.
    pub fn resume(config: AgentConfig, saved: SavedAgent, now: Time) -> Self {
        let mut agent = Self::create(config, saved.secrets, now);
        (agent.session, agent.residents, agent.outage) = (saved.session, saved.residents, saved.outage);
        agent.actions.push_back(AgentAction::StoreSecrets(agent.secrets.list.clone()));
        let revoked_serials = agent.uplinks.adopt_directory(&agent.config, saved.directory, now);
        agent.actions.extend(revoked_serials.map(AgentAction::SetRevokedSerials));
        agent.actions.extend(agent.get_renewer().map(|renewer| AgentAction::SetWitnesses(renewer.get_view().clone())));
        saved.body_keys.iter().for_each(|key| agent.fetches.record_key(key));
        if let Some(key) = agent.get_session_key() {
            agent.policies.enter_history(key.history);
            for (id, version) in saved.announced_versions {
                agent.policies.announce(&PolicyUpdate { id, version, edits: Vec::new() });
            }
            for (id, version, rules) in saved.rules {
                agent.policies.handle_fetched(key.history, &id, version, rules);
            }
        }
        for (id, view, mut grants) in saved.vms {
            if grants.is_staging() {
                grants.transfer = None;
            }
            let vm = agent.vms.set_view(&id, view);
            vm.grants = grants;
            vm.versions.add_version(&vm.view, &agent.policies, 0);
            agent.follow_grants(&id, now);
        }
        agent.vms.index_policies();
        agent.reconcile(now);
        agent
    }
}
