//! Sessions, and the witness sets that can renew their leases.

use std::sync::Arc;

use az::Az;
use epochwall_encoding::Extension;
use epochwall_lease::{Floor, LeaseCommand, LeaseTable};
use epochwall_policy::Id;
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4};
use epochwall_protocol::lineage::{Continuity, Lineage};
use epochwall_protocol::messages::{Member, SessionKey, SessionRequest, SetKind, SetStatus};
use epochwall_protocol::{Epoch, HistoryId, HostIndex, Revision, SessionId, compute_digest};

use super::{Host, Session, State, Tables, Vm};
use crate::command::{Outcome, Refusal};

impl Session {
    /// Returns whether `request` proves that this session can no longer forward.
    pub fn is_abandoned_by(&self, request: &SessionRequest) -> bool {
        request.abandoned_secrets.iter().any(|secret| compute_digest(secret) == self.nonce)
    }
}

impl Tables {
    /// Returns the members of the current sets of dedicated witnesses.
    pub fn list_dedicated_witnesses(&self) -> impl Iterator<Item = &Member> {
        let sets = self.leases.list_sets().iter();
        sets.filter(|set| set.kind == SetKind::Dedicated && set.status == SetStatus::Current)
            .flat_map(|set| &set.members)
    }

    /// Gives the same result whether a replica read `sets` from a snapshot or from the log.
    pub fn inherit_witness_sets(&mut self, sets: Vec<(Revision, Vec<Member>)>) {
        let revision = sets.last().map_or(Revision::ZERO, |(generation, _)| *generation);
        self.leases = LeaseTable::from_version_1(self.history, revision, self.leases.get_lease(), sets.clone());
        self.released_witness_sets = sets;
    }
}

impl State {
    /// Returns the host's session before `session`, and a revision from which on no earlier one has held a new grant.
    pub fn find_previous_end(&self, host: HostIndex, session: SessionId) -> Option<(SessionId, Revision)> {
        let era = self.lineage.find_era(session.to_revision());
        let (previous, end) = self.get_host(host).session_end.0?;
        if self.lineage.find_era(end) == era {
            return Some((previous, end));
        }
        // A restore or a recovery may have lost a later session, whose id is unknown. That session got no grant of this era.
        (era == self.lineage.get_era()).then(|| (SessionId::ZERO, self.lineage.get_first_revision()))
    }

    pub(super) fn open_session(&mut self, id: Id, request: SessionRequest) -> Result<Outcome, Refusal> {
        self.check_agent_level(&id, *request.feature_level)?;
        let zone = Extension(self.choose_session_zone(&id, &request)?);
        if self.are_sessions_held() {
            return Err(Refusal::Void);
        }
        let known_host = self.find_host(id.as_str());
        if let Some(host) = known_host
            && let Some(live) = &self.get_host(host).session
        {
            if !live.is_abandoned_by(&request) {
                return Err(Refusal::SessionLive(id));
            }
            self.end_sessions(&[(host, live.id)])?;
        }
        let session = Session { id: SessionId::from_revision(self.revision), nonce: request.nonce, zone };
        let SessionRequest { failure_domain, handoff_address, feature_level, description, .. } = request;
        let host = known_host.unwrap_or_else(|| self.indexes.add_host(id.clone(), None));
        let (session, session_end) =
            (Some(session), known_host.map(|host| self.get_host(host).session_end).unwrap_or_default());
        self.store_host(
            host,
            Host {
                id,
                failure_domain,
                handoff_address,
                session,
                is_removed: false,
                feature_level,
                session_end,
                description,
            },
        );
        self.tables.lineage.record_session(host);
        if known_host.is_none() && (LEVEL_3..LEVEL_4).contains(&self.feature_level) {
            self.tables.recent_joins.insert(host, self.tables.revision);
        }
        // A source must reconnect to this host, possibly at a new handoff address.
        for id in self.list_unsettled_vms(host) {
            self.store_vm(id.clone(), Vm::clone(&self.vms[&id]));
        }
        self.accept()
    }

    pub(super) fn end_sessions(&mut self, sessions: &[(HostIndex, SessionId)]) -> Result<Outcome, Refusal> {
        for &(host, session) in sessions {
            if self.get_session_id(host) == Some(session) {
                let session_end = Extension((self.feature_level >= LEVEL_4).then_some((session, self.revision)));
                self.store_host(host, Host { session: None, session_end, ..self.get_host(host).clone() });
                self.fence_host(host);
                // Nothing waits for this floor. It stops a process that still uses the session at its next renewal.
                if self.feature_level >= LEVEL_3 {
                    let floors = vec![(host, Floor::from_barred_session(session))];
                    self.tables.leases.apply(self.tables.revision, &LeaseCommand::RaiseFloors(floors));
                }
            }
        }
        self.accept()
    }

    /// A grant is removed only after its holder has closed the gate or lost its session. So a session without grants
    /// forwards nothing, and can end without a fence, unless it may hold grants from lost entries.
    pub(super) fn remove_host(&mut self, id: Id, silent_session: Option<SessionId>) -> Result<Outcome, Refusal> {
        let Some(host) = self.find_host(id.as_str()) else { return Err(Refusal::HostNotFound(id)) };
        let vms = self.get_host_vms(host);
        if let Some(vm) = vms.first() {
            return Err(Refusal::HostHasVms { host: id, vm: vm.clone(), vm_count: vms.len() });
        }
        // Either decision gives a grant to a host that may have lost its own.
        let names_host = |vm: &&Id| {
            self.get_blocking_migration(&self.vms[*vm])
                .is_some_and(|migration| [migration.source, migration.target].contains(&host))
        };
        if let Some(vm) = self.indexes.migrating_vms.iter().find(names_host) {
            return Err(Refusal::HostInMigration { host: id, vm: vm.clone() });
        }
        if let Some(session) = self.get_session_id(host) {
            if silent_session != Some(session) || self.lineage.continuity != Continuity::Verified {
                return Err(Refusal::HostHasSession(id));
            }
            self.end_sessions(&[(host, session)])?;
        }
        self.apply_lease_command(&LeaseCommand::SetProbation { host, lease: None })?;
        self.indexes.remove_host(&id);
        self.tables.cordoned_hosts.remove(&host);
        self.tables.recent_joins.remove(&host);
        // The record names the serial to revoke, and keeps the certificates that it replaced from being renewed.
        if self.feature_level < LEVEL_3 {
            self.tables.certificates.remove(&format!("agent/{id}"));
        }
        Arc::make_mut(&mut self.tables.hosts[host as usize]).is_removed = true;
        self.accept()
    }

    fn store_host(&mut self, index: HostIndex, host: Host) {
        self.indexes.set_session(index, host.session.as_ref().map(|session| session.id));
        self.indexes.set_session_zone(index, host.get_session_zone());
        match self.tables.hosts.get_mut(index as usize) {
            Some(slot) => *slot = Arc::new(host),
            None => self.tables.hosts.push_back(Arc::new(host)),
        }
        self.effects.sessions.push(index);
    }

    /// A change of the witness sets is held by every session, because a set is retired only once none uses it.
    pub(super) fn apply_lease_command(&mut self, command: &LeaseCommand) -> Result<Outcome, Refusal> {
        if let LeaseCommand::SetProbation { host, .. } = *command
            && self.hosts.get(host as usize).is_some_and(|host| host.is_removed)
        {
            return Err(Refusal::Void);
        }
        if let LeaseCommand::Slots(command) = command {
            if self.feature_level < LEVEL_4 {
                return Err(Refusal::Void);
            }
            self.leases.check_slot_command(command).map_err(Refusal::WitnessSlots)?;
        }
        let had_secret = self.leases.has_secret();
        self.tables.had_dedicated_set |=
            self.feature_level >= LEVEL_3 && self.list_dedicated_witnesses().next().is_some();
        self.effects.has_new_witnesses = self.tables.leases.apply(self.tables.revision, command);
        self.effects.is_notice = matches!(command, LeaseCommand::AnnounceSet { .. });
        self.effects.has_new_secret = self.leases.has_secret() != had_secret;
        self.accept()
    }

    pub(super) fn install_released_witnesses(&mut self, members: Vec<Member>) -> Result<Outcome, Refusal> {
        let mut sets = self.released_witness_sets.clone();
        sets.push((self.revision, members));
        self.tables.inherit_witness_sets(sets);
        self.accept()
    }

    pub(super) fn retire_released_witnesses(&mut self, generation: Revision) -> Result<Outcome, Refusal> {
        let mut sets = self.released_witness_sets.clone();
        sets.drain(..sets.partition_point(|(other, _)| *other < generation).min(sets.len().saturating_sub(1)));
        self.tables.inherit_witness_sets(sets);
        self.accept()
    }

    /// Returns whether `session` is the live one of `host`.
    pub fn is_session_live(&self, host: HostIndex, session: SessionKey) -> bool {
        session.history == self.history && self.get_session_id(host) == Some(session.id)
    }

    /// Starts a new history from restored tables. `history` also becomes the revision, so it must exceed every revision
    /// that the old history issued. The old store nodes must be stopped; the lease table waits out the old leases.
    pub fn start_history(mut self, history: HistoryId) -> Tables {
        self.tables.record_restore();
        self.tables.history = history;
        self.tables.revision = Revision(history);
        let list_session = |host| Some((host, self.get_session_id(host)?));
        let sessions: Vec<_> = (0..self.hosts.len().az::<HostIndex>()).filter_map(list_session).collect();
        self.end_sessions(&sessions).expect("end_sessions refuses nothing");
        self.tables.unacknowledged.clear();
        self.tables.zone_backlogs = Extension::NONE;
        self.tables.recent_joins.clear();
        self.tables.lineage = Lineage::new(Continuity::Restored);
        self.tables.uploads.clear();
        self.tables.placement_outcomes = Default::default();
        self.tables.audit.start_history(history);
        self.tables.leases = self.leases.start_history(history);
        self.tables.released_witness_sets.clear();
        // The old history may have issued later epochs and versions, which must not outrank the restored ones.
        for (id, vm) in self.tables.vms.clone() {
            // A host keeps the connection table of a VM that existed when it labeled the table.
            if !vm.is_deleted {
                self.tables.first_spec_versions.entry(id.clone()).or_insert(vm.spec_version);
            }
            let mut vm = Vm { spec_version: Revision(history), modified: Revision(history), ..Vm::clone(&vm) };
            // A lost entry may have ended observe mode.
            vm.spec.identity.set_observed(false);
            for (age, grant) in (0..).zip(vm.grants.iter_mut().rev()) {
                (grant.epoch, grant.since, vm.latest_epoch) = (Epoch(history - age), Revision(history), Epoch(history));
            }
            vm.migration = vm.get_open_migration().cloned().map(Box::new);
            if let Some(migration) = &mut vm.migration {
                migration.epoch = Epoch(history);
                // The lost entries may have moved the guest since, so a source that missed its arrival lacks connections.
                *migration.source_arrival = migration.source_arrival.map(|(epoch, _)| (epoch, Default::default()));
            }
            self.tables.vms.insert(id, Arc::new(vm));
        }
        self.tables
    }
}
