//! Sessions, and the witness sets that can renew their leases.

use std::sync::Arc;

use epochwall_policy::Id;

use super::{Host, Session, State, Tables, Vm, Witness, WitnessSet};
use crate::command::{Outcome, Refusal, SessionRequest};
use crate::lineage::{Continuity, Lineage};
use crate::{HistoryId, HostIndex, Revision, SessionId, compute_digest};

impl Session {
    /// Returns whether `request` proves that this session can no longer forward.
    pub fn is_abandoned_by(&self, request: &SessionRequest) -> bool {
        request.abandoned_secrets.iter().any(|secret| compute_digest(secret) == self.nonce)
    }
}

impl State {
    pub(super) fn open_session(&mut self, id: Id, request: SessionRequest) -> Result<Outcome, Refusal> {
        let known_host = self.find_host(id.as_str());
        if let Some(host) = known_host
            && let Some(live) = &self.get_host(host).session
        {
            if !live.is_abandoned_by(&request) {
                return Err(Refusal::SessionLive(id));
            }
            self.end_sessions(&[(host, live.id)])?;
        }
        let witness_generation = self.get_witness_set().generation;
        let session = Session { id: self.revision, nonce: request.nonce, lease: self.lease, witness_generation };
        let SessionRequest { failure_domain, handoff_address, .. } = request;
        let host = known_host.unwrap_or_else(|| self.indexes.add_host(id.clone(), None));
        self.store_host(host, Host { id, failure_domain, handoff_address, session: Some(session) });
        self.tables.lineage.record_session(host);
        // A source must reconnect to this host, possibly at a new handoff address.
        for id in self.list_unsettled_vms(host) {
            self.store_vm(id.clone(), Vm::clone(&self.vms[&id]));
        }
        self.accept()
    }

    pub(super) fn end_sessions(&mut self, sessions: &[(HostIndex, SessionId)]) -> Result<Outcome, Refusal> {
        for &(host, session) in sessions {
            if self.get_session_id(host) == Some(session) {
                self.store_host(host, Host { session: None, ..self.get_host(host).clone() });
                self.fence_host(host);
            }
        }
        self.accept()
    }

    fn store_host(&mut self, index: HostIndex, host: Host) {
        self.indexes.sessions[index as usize] = host.session.as_ref().map(|session| session.id);
        match self.tables.hosts.get_mut(index as usize) {
            Some(slot) => *slot = Arc::new(host),
            None => self.tables.hosts.push_back(Arc::new(host)),
        }
        self.effects.sessions.push(index);
    }

    pub(super) fn install_witnesses(&mut self, members: Vec<Witness>) -> Result<Outcome, Refusal> {
        self.tables.witness_sets.push(WitnessSet { generation: self.tables.revision, members });
        self.accept()
    }

    pub(super) fn retire_witnesses(&mut self, generation: Revision) -> Result<Outcome, Refusal> {
        let generation = generation.min(self.get_witness_set().generation);
        self.tables.witness_sets.retain(|set| set.generation >= generation);
        self.accept()
    }

    /// Starts a new history from restored tables. `history` also becomes the revision, so it must exceed every revision
    /// that the old history issued. The caller must ensure that no lease of the old history is still valid.
    pub fn start_history(mut self, history: HistoryId) -> Tables {
        (self.tables.history, self.tables.revision) = (history, history);
        let list_session = |host| Some((host, self.get_session_id(host)?));
        let sessions: Vec<_> = (0..self.hosts.len() as HostIndex).filter_map(list_session).collect();
        self.end_sessions(&sessions).expect("end_sessions refuses nothing");
        self.tables.unacknowledged.clear();
        self.tables.lineage = Lineage::new(Continuity::Restored);
        self.tables.store_addresses.clear();
        self.tables.uploads.clear();
        self.tables.witness_sets = vec![WitnessSet { generation: history, members: Vec::new() }];
        // The old history may have issued later epochs and versions, which must not outrank the restored ones.
        for (id, vm) in self.tables.vms.clone() {
            let mut vm = Vm { spec_version: history, modified: history, ..Vm::clone(&vm) };
            for (age, grant) in (0..).zip(vm.grants.iter_mut().rev()) {
                (grant.epoch, grant.since, vm.latest_epoch) = (history - age, history, history);
            }
            vm.migration = vm.get_open_migration().cloned().map(Box::new);
            vm.migration.iter_mut().for_each(|migration| migration.epoch = history);
            self.tables.vms.insert(id, Arc::new(vm));
        }
        self.tables
    }
}
