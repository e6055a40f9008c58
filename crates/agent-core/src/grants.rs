//! The right to forward a VM's traffic: gained from the log or a handoff, and released exactly once for each epoch.

use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::GrantState::{Active, Pending, Revoked, Staged};
use epochwall_protocol::messages::{GrantView, Handoff, HandoffResult, Peer, VmView};
use epochwall_protocol::{Epoch, HistoryId, LinkId, Revision, Time};
use serde::{Deserialize, Serialize};

use super::arrivals::{LossCause, PeerTables, find_previous_host};
use super::hosted_vms::HostedVm;
use super::predecessors::Predecessors;
use super::tables::ConnectionTableRecord;
use super::{Agent, AgentAction, RuleIndex, TABLE_DELIVERY_TIMEOUT};

/// After this long without a confirmation, the source lets the log activate the target.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(250);

/// Whether a peer may send the connection table or the handoff for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferAdmission {
    Accepted,
    /// The view is older than the epoch. Ask again after the next update.
    Early,
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReleaseError {
    #[error("VM {0} is not active on this host")]
    NotActive(Id),
    #[error("this host does not see epoch {epoch} of VM {vm} as staged")]
    NotStaged { vm: Id, epoch: Epoch },
    #[error(
        "{target} has not confirmed that it has version {version} of the rules of VM {vm}; the gate stays open here"
    )]
    TargetBehind { vm: Id, target: Id, version: Revision },
    #[error(
        "VM {vm} is not on this host, whose agent has restarted or lost its session since epoch {epoch}; whether it was \
         released for that epoch is unknown here, so read the VM from the store"
    )]
    OutcomeUnknown { vm: Id, epoch: Epoch },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct GrantTracker {
    /// The epoch at which this host alone may forward.
    pub permitted_epoch: Option<Epoch>,
    /// The newest epoch that this session has released.
    pub released_epoch: Epoch,
    /// The gate opens only at this version or later, so that the VM's rules never step back.
    pub minimum_version: Revision,
    /// The gate has been open under a lease since the last release.
    pub has_forwarded: bool,
    #[serde(skip)]
    pub predecessors: Predecessors,
    pub transfer: Option<Transfer>,
    /// The link whose handoff is confirmed once the gate is open.
    #[serde(skip)]
    pub handoff_link: Option<LinkId>,
}

/// The move of a VM from this host to the holder of `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub epoch: Epoch,
    pub peer: Peer,
    pub is_contacted: bool,
    /// The version at which the peer can open the gate, as last stated on the current link.
    #[serde(skip)]
    pub peer_version: Option<Revision>,
    pub released_at: Option<Time>,
    pub result: Option<HandoffResult>,
}

impl GrantTracker {
    /// The label of `table` has what an earlier session knew, whose view may have had hosts that this one lacks, and which may
    /// have received their tables.
    fn track_predecessors(&mut self, view: &VmView, own: &GrantView, table: &ConnectionTableRecord, now: Time) {
        let (inherited, previous_host) = (table.get_predecessors(), find_previous_host(view, own));
        if self.predecessors.epoch != own.epoch && inherited.epoch == own.epoch {
            self.predecessors = inherited.clone();
        } else if self.predecessors.epoch != own.epoch {
            let peer_tables = table.get_peer_tables(own.epoch);
            self.predecessors = Predecessors::new(own.epoch);
            self.predecessors.staged_epoch = match own.state {
                Staged => Some(own.epoch),
                _ => self.transfer.as_ref().map(|transfer| transfer.epoch),
            };
            if peer_tables.is_none() {
                // An abort removes the grant of a target without a session at once.
                let released = self.transfer.iter().filter(|transfer| transfer.released_at.is_some());
                let hosts = view.list_predecessors(own.epoch).chain(released.map(|transfer| &transfer.peer.host));
                self.predecessors.hosts = hosts.map(|host| (host.clone(), None)).collect();
            }
            if inherited.epoch < own.epoch {
                self.predecessors.inherit_missing_entries(inherited, own.state == Staged, now);
            }
            if let (Some(PeerTables::Required), Some(previous_host)) = (peer_tables, previous_host) {
                self.predecessors.hosts.remove(&previous_host.0);
                self.predecessors.require_table(previous_host);
            }
        }
        // After the cutover, a source that has lost its session sends the table that it has saved.
        if let Some(source @ (host, _)) = previous_host
            && self.predecessors.hosts.get(host).is_some_and(|deadline| deadline.is_none_or(|time| time.is_zero()))
        {
            self.predecessors.require_table(source);
        }
        let is_cut_over =
            |epoch| view.grants.iter().any(|grant| grant.epoch == epoch && matches!(grant.state, Pending | Active));
        self.predecessors.undecided_target.take_if(|(_, epoch)| is_cut_over(*epoch));
        for (host, deadline) in &mut self.predecessors.hosts {
            if view.list_predecessors(own.epoch).all(|other| other != host) {
                // A source that is removed before the cutover was fenced. Refusing its handoff from now on makes this
                // host's report, on which the leader recovers the source, final.
                deadline.get_or_insert(if own.state == Staged { Time::ZERO } else { now + TABLE_DELIVERY_TIMEOUT });
            }
        }
        if self.predecessors.hosts.values().any(|deadline| *deadline == Some(Time::ZERO)) {
            self.predecessors.loss_deadline.get_or_insert(now + TABLE_DELIVERY_TIMEOUT);
            if matches!(own.state, Pending | Active) {
                // After the cutover, this host's table is no longer a mere copy of the fenced source's.
                self.predecessors.hosts.retain(|_, deadline| *deadline != Some(Time::ZERO));
            }
        }
    }

    /// Returns the revoked epoch of a target that has connections which no other host has: its source was fenced during the
    /// staging, or has handed off to an earlier session. No third host holds a grant, so the handoff to the pending one
    /// permits only what the log would.
    fn find_inherited_epoch(&self, view: &VmView) -> Option<Epoch> {
        let [ref earlier @ .., GrantView { epoch, state: Revoked, peer: None, .. }, ref next] = view.grants[..] else {
            return None;
        };
        if next.state != Pending || next.peer.is_none() || earlier.iter().any(|grant| grant.peer != next.peer) {
            return None;
        }
        let is_table_complete = self.predecessors.hosts.is_empty();
        let is_source_fenced = self.predecessors.hosts.values().any(|deadline| *deadline == Some(Time::ZERO));
        let is_unused = self.permitted_epoch.is_none() && self.released_epoch < epoch;
        ((is_source_fenced || is_table_complete) && is_unused && self.predecessors.epoch == epoch).then_some(epoch)
    }

    pub fn is_staging(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.released_at.is_none())
    }

    pub fn is_handing_off(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.released_at.is_some() && transfer.result.is_none())
    }

    /// Returns the deadline of a handoff that is still unconfirmed.
    pub fn expire_handoff(&mut self, now: Time) -> Option<Time> {
        let transfer = self.transfer.as_mut().filter(|transfer| transfer.result.is_none())?;
        let deadline = transfer.released_at? + HANDOFF_TIMEOUT;
        if now >= deadline {
            transfer.result = Some(HandoffResult { epoch: transfer.epoch, gap_us: None });
        }
        (now < deadline).then_some(deadline)
    }
}

impl<I: RuleIndex> Agent<I> {
    /// The hypervisor has paused the VM for the cutover to `epoch`. This needs no store, so it is refused while the target
    /// would need one to open its gate. A repeat succeeds unless `epoch` has been revoked.
    pub fn release_for_cutover(&mut self, id: &Id, epoch: Epoch, now: Time) -> Result<(), ReleaseError> {
        if self.check_release(id, epoch)? {
            self.measure_outage(now);
            self.release_epoch(id, now);
            self.reconcile(now);
        }
        Ok(())
    }

    /// Returns the error of [`Self::release_for_cutover`], or false if the VM is already released.
    pub fn check_release(&self, id: &Id, epoch: Epoch) -> Result<bool, ReleaseError> {
        if self.find_completed_release(id, epoch).is_some() {
            return Ok(false);
        }
        let Some(vm) = self.vms.get(id) else {
            // No view tells this host what has become of a release from before it discarded its VMs.
            let has_discarded_vms = self.is_stopping
                || self.get_session_key().is_none_or(|session| session.id.to_revision() > epoch.to_revision());
            return Err(match has_discarded_vms && !self.has_unreleased_orphan(id) {
                true => ReleaseError::OutcomeUnknown { vm: id.clone(), epoch },
                false => ReleaseError::NotActive(id.clone()),
            });
        };
        let transfer = vm.grants.transfer.as_ref().filter(|transfer| transfer.epoch == epoch);
        if transfer.is_some_and(|transfer| transfer.released_at.is_some()) {
            let is_held = vm.view.grants.iter().any(|grant| grant.epoch == epoch && grant.state != Revoked);
            return if is_held { Ok(false) } else { Err(ReleaseError::NotStaged { vm: id.clone(), epoch }) };
        }
        let own_grant = vm.grants.permitted_epoch.and_then(|epoch| vm.view.find_own_grant(epoch));
        if own_grant.is_none_or(|grant| grant.state != Active) {
            return Err(ReleaseError::NotActive(id.clone()));
        }
        let is_staged = matches!(&vm.view.grants[..], [_, staged] if staged.state == Staged && staged.epoch == epoch);
        let Some(Transfer { peer, peer_version, .. }) = transfer.filter(|_| is_staged) else {
            return Err(ReleaseError::NotStaged { vm: id.clone(), epoch });
        };
        let version = vm.get_minimum_version(&self.vms.shared);
        match *peer_version >= Some(version) {
            true => Ok(true),
            false => Err(ReleaseError::TargetBehind { vm: id.clone(), target: peer.host.clone(), version }),
        }
    }

    /// Returns the version at which a handoff for `epoch` would open the gate. Pass each value to the source's
    /// [`Self::handle_peer_version`]. This host keeps that version until it has a newer one, or is below its floor.
    pub fn get_staged_version(&self, vm: &Id, epoch: Epoch) -> Option<Revision> {
        let has_epoch =
            |vm: &HostedVm| vm.view.find_own_grant(epoch).is_some() || vm.grants.predecessors.is_earlier_epoch(epoch);
        let version =
            self.vms.get(vm).filter(|vm| has_epoch(vm)).and_then(|vm| vm.versions.get_ready_version(&self.vms.shared));
        // The sender of a late table waits for any version as the sign of its admission.
        version.or(self.table_records.get(vm).filter(|record| record.has_relay()).map(|_| Revision::ZERO))
    }

    /// The source of `vm` has a release for `epoch` that waits for [`Self::get_staged_version`].
    pub fn handle_waiting_release(&mut self, vm: &Id, epoch: Epoch) {
        self.vms.record_awaited_epoch(vm, epoch);
    }

    pub fn handle_peer_version(&mut self, vm: &Id, epoch: Epoch, version: Option<Revision>) {
        if let Some(transfer) = self.vms.get_transfer_mut(vm).filter(|transfer| transfer.epoch == epoch) {
            transfer.peer_version = version;
        }
    }

    /// `sender` is the id in the certificate of the link's peer. It is admitted while it holds a grant before `epoch`.
    ///
    /// The log does not wait for a table that is slow to arrive. So a sender whose grant is removed after the cutover is
    /// still admitted, until its handoff ends the table or [`TABLE_DELIVERY_TIMEOUT`] has passed.
    pub fn admit_sender(&self, sender: &Id, history: HistoryId, vm: &Id, epoch: Epoch, now: Time) -> TransferAdmission {
        let is_admitted = |vm: &HostedVm| {
            let is_awaited = vm.grants.predecessors.is_awaited(sender, now);
            vm.view.get_newest_own_grant().is_some_and(|own| own.epoch == epoch)
                && (vm.view.list_predecessors(epoch).any(|host| host == sender) || is_awaited)
                || is_awaited && vm.grants.predecessors.is_earlier_epoch(epoch)
        };
        match &self.session {
            Some(session) if session.key.history != history => TransferAdmission::Refused,
            Some(_) if self.is_table_relayed(sender, vm, epoch, now) => TransferAdmission::Accepted,
            Some(session) if session.received >= epoch.to_revision() => match self.vms.get(vm) {
                Some(vm) if is_admitted(vm) => TransferAdmission::Accepted,
                _ => TransferAdmission::Refused,
            },
            _ => TransferAdmission::Early,
        }
    }

    pub fn handle_handoff(&mut self, link: LinkId, sender: &Id, handoff: &Handoff, now: Time) -> TransferAdmission {
        let admission = self.admit_sender(sender, handoff.history, &handoff.vm, handoff.epoch, now);
        if admission == TransferAdmission::Accepted && self.is_table_relayed(sender, &handoff.vm, handoff.epoch, now) {
            self.relay_table(link, sender, handoff, now);
            return admission;
        }
        let Some(vm) = self.vms.get_mut(&handoff.vm).filter(|_| admission == TransferAdmission::Accepted) else {
            return admission;
        };
        let table = &self.table_records[&handoff.vm];
        let handoff = &table.resolve_caveats(handoff);
        // An outdated table is only a copy of one that this host has had, so it has none of the sender's own entries.
        let predecessors = &vm.grants.predecessors;
        let late_epoch = predecessors.staged_epoch.filter(|_| predecessors.hosts.contains_key(sender));
        let missing_epoch = predecessors.get_required(sender).map(|required| required.last_epoch).or(late_epoch);
        if handoff.caveats.is_outdated && missing_epoch.is_some_and(|epoch| !table.is_complete_at(epoch)) {
            let (vm, cause) = (handoff.vm.clone(), LossCause::UnavailableTable);
            self.actions.push_back(AgentAction::RecordLoss { vm, time: now, cause });
        }
        if vm.grants.predecessors.is_earlier_epoch(handoff.epoch) {
            vm.grants.predecessors.record_delivery(sender, handoff, now);
            self.deferred_actions.push(AgentAction::ConfirmHandoff(link));
            self.update_table_label(&handoff.vm, now);
            self.reconcile(now);
            return TransferAdmission::Accepted;
        }
        let is_revoked = vm.view.find_own_grant(handoff.epoch).is_none_or(|grant| grant.state == Revoked);
        if is_revoked || handoff.epoch <= vm.grants.released_epoch {
            return TransferAdmission::Refused;
        }
        if vm.grants.permitted_epoch.replace(handoff.epoch) != Some(handoff.epoch) {
            vm.grants.minimum_version = vm.grants.minimum_version.max(handoff.version);
        }
        vm.grants.handoff_link = Some(link);
        vm.grants.predecessors.record_delivery(sender, handoff, now);
        // The VM has returned, so an abort sends this table's earlier entries with the later ones.
        self.cancel_delivery(&handoff.vm);
        self.update_table_label(&handoff.vm, now);
        self.reconcile(now);
        TransferAdmission::Accepted
    }

    /// `sender` has stopped forwarding for good without a handoff, and this host has merged its whole table, which lacks no
    /// late entries.
    pub fn handle_final_copy(&mut self, sender: &Id, history: HistoryId, id: &Id, epoch: Epoch, now: Time) {
        if self.admit_sender(sender, history, id, epoch, now) == TransferAdmission::Accepted
            && let Some(vm) = self.vms.get_mut(id).filter(|vm| vm.grants.predecessors.epoch == epoch)
        {
            vm.grants.predecessors.hosts.remove(sender);
            self.update_table_label(id, now);
            self.reconcile(now);
        }
    }

    pub fn handle_peer_contacted(&mut self, vm: &Id, epoch: Epoch, now: Time) {
        self.set_contact(vm, epoch, true, now);
    }

    pub fn handle_peer_lost(&mut self, vm: &Id, epoch: Epoch, now: Time) {
        self.handle_peer_version(vm, epoch, None);
        self.set_contact(vm, epoch, false, now);
    }

    fn set_contact(&mut self, vm: &Id, epoch: Epoch, is_contacted: bool, now: Time) {
        // After the release, the copy no longer decides anything.
        if let Some(transfer) = self.find_transfer(vm, epoch).filter(|transfer| transfer.released_at.is_none()) {
            transfer.is_contacted = is_contacted;
        }
        self.reconcile(now);
    }

    pub fn handle_handoff_confirmed(&mut self, vm: &Id, epoch: Epoch, now: Time) {
        if let Some(transfer) = self.find_transfer(vm, epoch)
            && let Some(released_at) = transfer.released_at
        {
            let gap_us = u32::try_from(now.saturating_sub(released_at).as_micros()).ok();
            transfer.result.get_or_insert(HandoffResult { epoch, gap_us });
        }
        self.finish_delivery(vm, epoch, now);
        self.reconcile(now);
    }

    fn find_transfer(&mut self, vm: &Id, epoch: Epoch) -> Option<&mut Transfer> {
        self.vms.get_mut(vm)?.grants.transfer.as_mut().filter(|transfer| transfer.epoch == epoch)
    }

    /// Call this when the VM's view has changed.
    pub(super) fn follow_grants(&mut self, id: &Id, now: Time) {
        let current_version = self.vms[id].versions.get_current_version(&self.vms.shared);
        let vm = self.vms.get_mut(id).expect("the caller names a hosted VM");
        let table_epoch = self.table_records.get(id).map(|record| record.epoch);
        if let Some(epoch) = vm.grants.find_inherited_epoch(&vm.view).filter(|&epoch| table_epoch == Some(epoch)) {
            // The release below hands the table on before any gate can open.
            vm.grants.permitted_epoch = Some(epoch);
            vm.grants.minimum_version = current_version;
        }
        let is_revoked = |epoch| vm.view.find_own_grant(epoch).is_none_or(|grant| grant.state == Revoked);
        if vm.grants.permitted_epoch.is_some_and(is_revoked) {
            self.release_epoch(id, now);
        }
        let vm = self.vms.get_mut(id).expect("the caller names a hosted VM");
        let (view, grants) = (&vm.view, &mut vm.grants);
        let Some(own) = view.get_newest_own_grant() else { return };
        if own.state == Active && own.epoch > grants.released_epoch {
            // The previous host's version cannot be later than this view's, whether a handoff stated none or a wrong one.
            let stated_version = grants.permitted_epoch.map_or(Revision::MAX, |_| grants.minimum_version);
            grants.minimum_version = stated_version.min(current_version);
            grants.permitted_epoch.get_or_insert(own.epoch);
        }
        grants.track_predecessors(view, own, &self.table_records[id], now);
        let successor = view.find_successor().filter(|_| grants.permitted_epoch.is_some());
        let target = successor.and_then(|grant| Some((grant.epoch, grant.peer.as_ref()?)));
        match (target, &grants.transfer) {
            (Some(target), Some(transfer)) if target == (transfer.epoch, &transfer.peer) => {}
            (Some((epoch, peer)), _) => {
                grants.transfer = Some(Transfer::new(epoch, peer));
                self.actions.push_back(AgentAction::StartTransfer { vm: id.clone(), epoch, peer: peer.clone() });
            }
            (None, _) if grants.is_staging() => {
                grants.transfer = None;
                self.actions.push_back(AgentAction::CancelTransfer(id.clone()));
            }
            (None, _) => {}
        }
        self.update_table_label(id, now);
    }

    /// Gives up the permitted epoch, and passes the right to forward to the staged or pending grant in the view.
    fn release_epoch(&mut self, id: &Id, now: Time) {
        let (Some(session), Some(vm)) = (&self.session, self.vms.get_mut(id)) else { return };
        let grants = &mut vm.grants;
        let Some(released_epoch) = grants.permitted_epoch.take() else { return };
        grants.released_epoch = released_epoch;
        grants.has_forwarded = false;
        grants.handoff_link = None;
        self.table_records.entry(id.clone()).and_modify(|table_record| table_record.is_running = false);
        // A grant that has left the view was fenced, and the right to forward has passed on without this host.
        let successor = vm.view.find_own_grant(released_epoch).and(vm.view.find_successor());
        if let Some(GrantView { epoch, peer: None, .. }) = successor {
            // No other host has forwarded in between, so an aborted target has no table to deliver.
            grants.predecessors.epoch = *epoch;
        }
        match successor {
            None => {}
            Some(GrantView { epoch, peer: None, .. }) => grants.permitted_epoch = Some(*epoch),
            Some(GrantView { epoch, state, peer: Some(peer) }) => {
                grants.predecessors.undecided_target = (*state == Staged).then(|| (peer.host.clone(), *epoch));
                grants.transfer =
                    Some(Transfer { is_contacted: true, released_at: Some(now), ..Transfer::new(*epoch, peer) });
                let (history, version) = (session.key.history, grants.minimum_version);
                let handoff = Handoff { history, vm: id.clone(), epoch: *epoch, version, caveats: Default::default() };
                let (peer, era) = (peer.clone(), session.era);
                // The label must show the release before the handoff leaves, or a restarted agent would deny it.
                self.update_table_label(id, now);
                self.start_delivery(peer, handoff, era, now);
            }
        }
    }
}

impl Transfer {
    fn new(epoch: Epoch, peer: &Peer) -> Self {
        Self { epoch, peer: peer.clone(), is_contacted: false, peer_version: None, released_at: None, result: None }
    }
}
