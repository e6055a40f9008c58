//! Decides which VM a connection table belongs to, and how long it is kept.
//!
//! A table is dropped only once the next host has confirmed its copy, or its VM has left. It never passes to another VM
//! with the same id.

mod assignment;

use std::time::Duration;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use epochwall_protocol::lineage::Era;
use epochwall_protocol::messages::{Arrival, FirstArrival, GrantState, GrantView, Handoff, Peer, SessionKey, VmView};
use epochwall_protocol::{Epoch, HistoryId, LinkId, Revision, Time};
use serde::{Deserialize, Serialize};

use super::arrivals::{PeerTables, get_existence_revision, resolve_arrival};
use super::predecessors::Predecessors;
use super::session::Session;
use super::{Agent, AgentAction, RuleIndex};

/// How long a source keeps trying to deliver the table after its release, and so how long the target still admits it
/// after its grant is removed. By then a Linux peer has given up on a connection whose segments are dropped.
pub const TABLE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(16 * 60);
/// How long a new session keeps the table of a VM that its view lacks. The source of a staged migration gets its VM back
/// only after the target has answered, or has been silent for a lease.
pub const ORPHAN_RETENTION: Duration = Duration::from_secs(60);

/// What a later process needs to use a table. Keep it with the table's file, for [`Agent::inherit_table`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLabel {
    /// 0 if it is unknown.
    pub history: HistoryId,
    pub epoch: Epoch,
    pub tenant: Option<Id>,
    /// In `history`, a VM with the same id that already existed at this revision is the same VM. It is the first revision
    /// that the store knows of the VM. Release 0.3 saved the version of the specification, which can be later.
    existence_revision: Option<Revision>,
    predecessors: Predecessors,
    delivery: Option<Delivery>,
    /// The source of the undecided migration whose handoff this host holds. An abort returns the VM there.
    source: Option<Peer>,
    /// The handoff of a table that lacked late entries. Its receiver gets them if they arrive before its deadline.
    relay: Option<Delivery>,
    /// This host had the right to forward at `epoch` in its last view of `history`. Release 0.3 does not say.
    is_permitted: Extension<bool, { tags::TABLE_IS_PERMITTED }>,
    /// The target and staged epoch of a migration that may be undecided, and that this host has not released the VM to.
    target: Extension<(Peer, Epoch), { tags::TABLE_TARGET }>,
    /// The source of the migration to this host, and the time until which an abort or a revert to it counts as likely.
    former_source: Extension<(Peer, Time), { tags::TABLE_FORMER_SOURCE }>,
    /// The table was its guest's at a restore, and has only been staged since. The guest may still run here.
    has_restored_guest: Extension<(), { tags::TABLE_HAS_RESTORED_GUEST }>,
}

impl TableLabel {
    /// Returns the label of a table of which nothing else is known.
    pub fn new(history: HistoryId, epoch: Epoch) -> Self {
        Self { history, epoch, ..Self::default() }
    }

    pub fn is_permitted(&self) -> bool {
        *self.is_permitted == Some(true)
    }

    /// Lists the hosts whose entries the table lacks.
    pub fn list_awaited_hosts(&self) -> impl Iterator<Item = &Id> {
        self.predecessors.hosts.keys()
    }

    /// Whether the table awaits no entries, and provably has not been released to an undecided migration.
    fn lacks_no_peer_entries(&self, now: Time) -> bool {
        self.is_unreleased() && self.get_delivery_deadline().is_none_or(|deadline| now >= deadline)
    }

    /// Returns the newest epoch that this table has been staged for or released to, or else its own.
    fn get_next_epoch(&self) -> Epoch {
        let delivered_epoch = self.delivery.as_ref().map(|delivery| delivery.handoff.epoch);
        let epochs = [self.target.as_ref().map(|(_, epoch)| *epoch), self.get_undecided_epoch(), delivered_epoch];
        epochs.into_iter().flatten().fold(self.epoch, Epoch::max)
    }

    fn is_unreleased(&self) -> bool {
        // A table of release 0.2 has no `existence_revision`, and no record of a release.
        self.existence_revision.is_some() && self.predecessors.undecided_target.is_none()
    }

    /// Whether the next host has the guest and the table, and this copy waits only for late entries to pass on.
    fn is_only_relayed(&self) -> bool {
        self.delivery.is_none()
            && self.predecessors.undecided_target.is_none()
            && self.relay.as_ref().is_some_and(|relay| relay.handoff.epoch > self.epoch)
    }

    fn is_same_vm(&self, view: &VmView) -> bool {
        self.existence_revision
            .is_some_and(|version| get_existence_revision(view) <= version.max(self.epoch.to_revision()))
    }

    /// Returns the time until which the table may lack entries of the VM's previous host, or `None` if it is complete.
    /// After a cold move the guest has no connection to continue.
    pub fn get_delivery_deadline(&self) -> Option<Time> {
        self.predecessors.staged_epoch.and(self.predecessors.get_delivery_deadline())
    }

    /// Whether this host may still deliver the table to one that forwards without it.
    pub fn may_deliver_table(&self) -> bool {
        self.delivery.is_some()
            || self.relay.is_some()
            || self.source.is_some()
            || self.target.is_some()
            || self.former_source.is_some()
    }

    /// Whether an abort can still return the VM to the table that its source has kept.
    pub fn may_return_to_source(&self) -> bool {
        self.source.is_some()
    }

    /// Returns the staged epoch that this host has released the VM to, until the migration is decided.
    pub fn get_undecided_epoch(&self) -> Option<Epoch> {
        self.predecessors.undecided_target.as_ref().map(|(_, epoch)| *epoch)
    }

    /// Returns the time at which the last host whose table is missing lost its grant. It is far ahead while one has it.
    pub fn get_fence_time(&self) -> Time {
        self.get_delivery_deadline().unwrap_or(Time::MAX).saturating_sub(TABLE_DELIVERY_TIMEOUT)
    }
}

/// A handoff that its target has not confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Delivery {
    peer: Peer,
    handoff: Handoff,
    /// Another era may issue the handoff's epoch again.
    era: Era,
    deadline: Time,
}

/// A VM that has a connection table on this host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ConnectionTableRecord {
    /// The epoch that the table belongs to.
    pub epoch: Epoch,
    /// The VM has forwarded here, and has not been released since.
    pub is_running: bool,
    #[serde(skip)]
    pub state: TableState,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TableState {
    label: TableLabel,
    /// The table is from a session that has ended, and no view has had its VM since.
    is_orphan: bool,
    /// Set by the first view that lacks an orphan's VM.
    orphan_deadline: Option<Time>,
    /// What the table needs of the tables that peers send for an epoch. The predecessors take it over in the same event, so
    /// forgetting it can only cause a gap.
    #[serde(skip)]
    peer_tables: Option<(Epoch, PeerTables)>,
    /// See [`ConnectionTableRecord::is_complete_at`].
    #[serde(skip)]
    complete_epoch: Option<Epoch>,
}

impl ConnectionTableRecord {
    pub fn new(epoch: Epoch, is_running: bool) -> Self {
        Self { epoch, is_running, state: TableState::default() }
    }

    pub fn get_predecessors(&self) -> &Predecessors {
        &self.state.label.predecessors
    }

    pub fn get_peer_tables(&self, epoch: Epoch) -> Option<PeerTables> {
        self.state.peer_tables.filter(|&(own, _)| own == epoch).map(|(_, peer_tables)| peer_tables)
    }

    /// Whether the table had every flow of its guest, or a loss, before another host could forward at `epoch`.
    pub fn is_complete_at(&self, epoch: Epoch) -> bool {
        Some(epoch) <= self.state.complete_epoch
    }

    /// Returns `handoff` without its missing entries, if those are this table's own.
    pub fn resolve_caveats(&self, handoff: &Handoff) -> Handoff {
        let has_entries = handoff.caveats.receiver_epoch.is_some_and(|epoch| self.is_complete_at(epoch));
        let mut handoff = handoff.clone();
        handoff.caveats.missing_entries.take_if(|_| has_entries);
        handoff
    }

    /// Whether the guest may have stayed here since a restore, whatever the restored store says.
    fn may_have_restored_guest(&self, history: HistoryId) -> bool {
        let label = &self.state.label;
        label.has_restored_guest.is_some() || self.is_from_other_history(history) && label.is_permitted()
    }

    /// A table passes to a newer epoch if one view shows both, which a reused VM id cannot. Without such a view, it passes
    /// only if it may have connections that no other host has. The source of a staged grant has them all, unless a restore has
    /// returned the VM there.
    fn belongs_to(&self, history: HistoryId, view: &VmView, own: &GrantView) -> bool {
        let TableState { label, is_orphan, .. } = &self.state;
        let is_only_copy = label.delivery.is_some() && !label.predecessors.is_unused_copy()
            || *is_orphan && own.state != GrantState::Staged
            || *is_orphan && self.may_have_restored_guest(history);
        !self.is_from_other_history(history) && view.find_own_grant(self.epoch).is_some()
            || is_only_copy && label.is_same_vm(view) && !self.is_replaced_by_restore(history, view)
            || self.is_claimed(history, view, own)
    }

    /// Whether a reconciliation has confirmed this table's guest. The backup may lack that VM, or have another with its id.
    fn is_claimed(&self, history: HistoryId, view: &VmView, own: &GrantView) -> bool {
        let label = &self.state.label;
        resolve_arrival(view, own, Some(self.epoch)).0 == Some(Arrival::Reconciliation)
            && self.is_from_other_history(history)
            && label.is_permitted()
            && label.tenant.as_ref() == Some(&view.tenant)
    }

    fn is_from_other_history(&self, history: HistoryId) -> bool {
        ![0, history].contains(&self.state.label.history)
    }

    /// The entries that a restore has lost may have deleted the restored VM and reused its id.
    fn is_replaced_by_restore(&self, history: HistoryId, view: &VmView) -> bool {
        let is_recreated = self.state.label.existence_revision != Some(get_existence_revision(view));
        self.is_from_other_history(history) && is_recreated
    }

    /// A reconciliation can still give this host the VM of a table from before a restore.
    fn get_orphan_retention(&self, history: HistoryId) -> Duration {
        let is_restored = self.is_from_other_history(history) || self.may_have_restored_guest(history);
        if is_restored { TABLE_DELIVERY_TIMEOUT } else { ORPHAN_RETENTION }
    }

    fn list_deadlines(&self) -> impl Iterator<Item = Time> {
        let TableLabel { delivery, relay, .. } = &self.state.label;
        delivery.iter().chain(relay).map(|delivery| delivery.deadline).chain(self.state.orphan_deadline)
    }

    /// Returns whether an earlier session had the VM, and provably has not released it to an undecided migration.
    fn is_unreleased_orphan(&self, history: HistoryId) -> bool {
        let TableState { label, is_orphan, .. } = &self.state;
        *is_orphan && label.history == history && label.is_unreleased()
    }

    pub fn has_relay(&self) -> bool {
        self.state.label.relay.is_some()
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Takes a table that an earlier process left. The caller has given it to `vm`, which had none.
    pub fn inherit_table(&mut self, vm: Id, label: TableLabel, now: Time) {
        let mut record = ConnectionTableRecord::new(label.epoch, false);
        record.state = TableState { label, is_orphan: true, ..TableState::default() };
        record.state.orphan_deadline = self.get_session_key().map(|key| now + record.get_orphan_retention(key.history));
        self.table_records.insert(vm.clone(), record);
        self.resume_table(&vm, now);
        self.update_unreleased_orphans();
        self.reconcile(now);
    }

    pub fn get_table_label(&self, vm: &Id) -> Option<&TableLabel> {
        self.table_records.get(vm).map(|record| &record.state.label)
    }

    /// Whether a table that a peer sends for `epoch` of `vm` has only a loss or stale entries: either the guest has stayed here, or
    /// it starts here without connections.
    pub fn is_peer_table_unneeded(&self, vm: &Id, epoch: Epoch) -> bool {
        let is_reconciled = |view: &VmView| match *view.arrival {
            Some(Arrival::Return(first_epoch, FirstArrival::Reconciliation)) => first_epoch == epoch,
            arrival => arrival == Some(Arrival::Reconciliation) && view.find_own_grant(epoch).is_some(),
        };
        self.vms.get(vm).is_some_and(|vm| is_reconciled(&vm.view))
            || self
                .table_records
                .get(vm)
                .is_some_and(|record| record.get_peer_tables(epoch) == Some(PeerTables::Unneeded))
    }

    /// Returns the epoch for which the table counts that `sender` names with `epoch`. No host has forwarded between the guest's
    /// previous one and this one, so that host's last table is as current as a handoff.
    pub fn resolve_table_epoch(&self, sender: &Id, vm: &Id, epoch: Epoch) -> Epoch {
        let required = self.table_records.get(vm).and_then(|record| record.get_predecessors().get_required(sender));
        required
            .filter(|required| required.last_epoch <= epoch)
            .map_or(epoch, |required| required.next_epoch.max(epoch))
    }

    /// Gives this process the label and the unconfirmed handoff of an earlier one.
    pub(super) fn resume_table(&mut self, id: &Id, now: Time) {
        let record = self.table_records.get_mut(id).expect("the caller names a table");
        let label = &mut record.state.label;
        label.epoch = record.epoch;
        label.delivery.take_if(|delivery| now >= delivery.deadline);
        self.actions.push_back(AgentAction::LabelTable { vm: id.clone(), label: Box::new(label.clone()) });
        if let Some(Delivery { peer, handoff, .. }) = label.delivery.clone() {
            let handoff = Handoff { caveats: label.predecessors.compute_caveats(&peer.host, now), ..handoff };
            self.actions.push_back(AgentAction::SendHandoff { peer, handoff });
        }
        self.table_deadline = record.list_deadlines().chain(self.table_deadline).min();
    }

    /// Call this when the session's VMs are discarded. The next session may get them back at other epochs.
    pub(super) fn orphan_tables(&mut self) {
        for record in self.table_records.values_mut() {
            (record.state.is_orphan, record.state.orphan_deadline) = (true, None);
        }
    }

    /// Call this when a view has changed.
    pub(super) fn update_table_records(&mut self, now: Time) {
        let Some(&Session { key: SessionKey { history, .. }, era, .. }) = self.session.as_ref() else { return };
        let (mut obsolete_deliveries, mut returns, mut departed_vms) = (Vec::new(), Vec::new(), Vec::new());
        for (id, record) in &mut self.table_records {
            let own = self.vms.get(id).and_then(|vm| vm.view.get_newest_own_grant());
            // No late entries follow a restore, so such a table would only give a new VM with its id a gap.
            record.state.is_orphan &= !(record.is_from_other_history(history) && record.state.label.is_only_relayed());
            if own.is_none() {
                record.is_running = false;
                if record.state.label.history == history && record.state.label.is_permitted() {
                    departed_vms.push(id.clone());
                }
                record.state.is_orphan |= record.state.label.has_restored_guest.is_some();
                if record.state.is_orphan {
                    let deadline = now + record.get_orphan_retention(history);
                    let is_first_view = record.state.orphan_deadline.is_none();
                    record.state.orphan_deadline.get_or_insert(deadline);
                    let label = &mut record.state.label;
                    let former_source = label.former_source.0.clone().filter(|(_, deadline)| now < *deadline);
                    let next_host =
                        label.target.as_ref().map(|(peer, _)| peer.clone()).or(former_source.map(|(peer, _)| peer));
                    let peer = label.source.take().or(next_host.filter(|_| is_first_view));
                    if let Some(peer) = peer.filter(|_| label.history == history && label.delivery.is_none()) {
                        returns.push((
                            peer,
                            Handoff {
                                history,
                                vm: id.clone(),
                                epoch: record.epoch,
                                version: Revision::ZERO,
                                caveats: Default::default(),
                            },
                        ));
                    }
                }
            }
            let TableLabel { delivery, relay, .. } = &record.state.label;
            let Some(Delivery { handoff, era: release_era, .. }) = delivery.as_ref().or(relay.as_ref()) else {
                continue;
            };
            // An aborted migration back to this host leaves a revoked grant, and the peer still lacks the table.
            let is_owner = |own: &GrantView| matches!(own.state, GrantState::Pending | GrantState::Active);
            let has_returned = own.is_some_and(|own| own.epoch > handoff.epoch && is_owner(own));
            if has_returned || (handoff.history, *release_era) != (history, era) {
                obsolete_deliveries.push(id.clone());
            }
        }
        self.assign_tables(history, now);
        departed_vms.iter().for_each(|id| self.edit_table_label(id, |label| *label.is_permitted = Some(false)));
        obsolete_deliveries.iter().for_each(|id| self.cancel_delivery(id));
        // The migration may have been decided for the peer while this host had no session. Otherwise the peer refuses the table.
        // The handoff names this host's own epoch, so it passes no right to forward.
        returns.into_iter().for_each(|(peer, handoff)| self.start_delivery(peer, handoff, era, now));
        self.drop_unused_tables(now);
    }

    /// Call this when a VM's view or predecessors have changed.
    pub(super) fn update_table_label(&mut self, id: &Id, now: Time) {
        let (Some(session), Some(vm), Some(record)) = (&self.session, self.vms.get(id), self.table_records.get(id))
        else {
            return;
        };
        if record.is_from_other_history(session.key.history) && vm.view.find_own_grant(record.epoch).is_none() {
            return;
        }
        let is_undecided = vm.view.find_own_grant(record.epoch).is_some_and(|own| own.state == GrantState::Staged);
        let is_same_epoch = record.state.label.epoch == record.epoch;
        let source = match vm.grants.permitted_epoch == Some(record.epoch) {
            true => vm.view.grants.first().and_then(|grant| grant.peer.clone()),
            false => None,
        };
        // The view shows the source of a migration only until its grant is removed.
        let is_arriving = *vm.view.arrival == Some(Arrival::Migration)
            && vm.view.find_successor().is_some_and(|successor| successor.epoch == record.epoch);
        let arriving_from = vm.view.grants.first().and_then(|grant| grant.peer.as_ref()).filter(|_| is_arriving);
        let former_source = arriving_from
            .map(|peer| (peer.clone(), now + TABLE_DELIVERY_TIMEOUT))
            .or_else(|| record.state.label.former_source.0.clone().filter(|_| is_same_epoch))
            .filter(|_| vm.grants.released_epoch < record.epoch && vm.grants.transfer.is_none());
        let label = TableLabel {
            former_source: Extension(former_source),
            source: source
                .or_else(|| record.state.label.source.clone().filter(|_| is_same_epoch))
                .filter(|_| is_undecided),
            history: session.key.history,
            epoch: record.epoch,
            tenant: Some(vm.view.tenant.clone()),
            existence_revision: Some(get_existence_revision(&vm.view)),
            predecessors: vm.grants.predecessors.clone(),
            delivery: record.state.label.delivery.clone(),
            // An abort discards a staged table, so late entries go on to the VM's host until this one may forward.
            relay: record
                .state
                .label
                .relay
                .clone()
                .filter(|_| (is_same_epoch || is_undecided) && vm.grants.permitted_epoch.is_none()),
            is_permitted: Extension::new(vm.grants.permitted_epoch == Some(record.epoch)),
            target: match &vm.grants.transfer {
                Some(transfer) => Extension(vm.grants.is_staging().then(|| (transfer.peer.clone(), transfer.epoch))),
                None => record.state.label.target.clone(),
            },
            has_restored_guest: Extension(
                record.state.label.has_restored_guest.filter(|_| vm.grants.permitted_epoch.is_none()),
            ),
        };
        self.edit_table_label(id, |old| *old = label);
    }

    /// Sends the table with `handoff`, and keeps it until `peer` confirms that, even if the VM leaves the view.
    pub(super) fn start_delivery(&mut self, peer: Peer, handoff: Handoff, era: Era, now: Time) {
        let (id, deadline) = (handoff.vm.clone(), now + TABLE_DELIVERY_TIMEOUT);
        let predecessors = self.table_records[&id].get_predecessors();
        let caveats = predecessors.compute_caveats(&peer.host, now);
        // The peer's own entries need not return to it.
        let is_awaiting =
            predecessors.hosts.keys().any(|host| *host != peer.host && predecessors.is_awaited(host, now));
        let relay_deadline =
            caveats.missing_entries.filter(|_| is_awaiting).map(|(_, remaining_time)| now + remaining_time);
        self.deferred_actions
            .push(AgentAction::SendHandoff { peer: peer.clone(), handoff: Handoff { caveats, ..handoff.clone() } });
        let delivery = Delivery { peer, handoff, era, deadline };
        self.edit_table_label(&id, |label| {
            label.relay = relay_deadline.map(|deadline| Delivery { deadline, ..delivery.clone() });
            label.delivery = Some(delivery);
        });
        self.table_deadline = self.table_deadline.into_iter().chain(relay_deadline).chain([deadline]).min();
    }

    /// Whether `sender` has late entries for a VM that this host has since handed off.
    pub(super) fn is_table_relayed(&self, sender: &Id, id: &Id, epoch: Epoch, now: Time) -> bool {
        self.table_records.get(id).is_some_and(|record| {
            let predecessors = record.get_predecessors();
            record.has_relay()
                && predecessors.is_awaited(sender, now)
                && (epoch == record.epoch || predecessors.is_earlier_epoch(epoch))
        })
    }

    /// Confirms the late `handoff` of [`Self::is_table_relayed`], and sends the merged table to the VM's next host.
    pub(super) fn relay_table(&mut self, link: LinkId, sender: &Id, handoff: &Handoff, now: Time) {
        let TableLabel { delivery, relay, predecessors, .. } = self.table_records[&handoff.vm].state.label.clone();
        let (Some(relay), Some(epoch)) = (relay, predecessors.staged_epoch) else { return };
        if let Some(vm) = self.vms.get_mut(&handoff.vm) {
            vm.grants.predecessors.record_delivery(sender, handoff, now);
        }
        self.edit_table_label(&handoff.vm, |label| label.predecessors.record_delivery(sender, handoff, now));
        // An unconfirmed handoff still has to pass the right to forward.
        let next_handoff = delivery.map_or(Handoff { epoch, ..relay.handoff }, |delivery| delivery.handoff);
        self.start_delivery(relay.peer, next_handoff, relay.era, now);
        self.deferred_actions.push(AgentAction::ConfirmHandoff(link));
        self.reconcile(now);
    }

    pub(super) fn finish_delivery(&mut self, id: &Id, epoch: Epoch, now: Time) {
        self.edit_table_label(id, |label| {
            if label.delivery.take_if(|delivery| delivery.handoff.epoch == epoch).is_some() {
                (*label.target, *label.former_source) = (None, None);
            }
        });
        self.drop_unused_tables(now);
    }

    pub(super) fn cancel_delivery(&mut self, id: &Id) {
        if self.table_records[id].state.label.delivery.is_some() {
            self.actions.push_back(AgentAction::CancelTransfer(id.clone()));
        }
        self.edit_table_label(id, |label| (label.delivery, label.relay) = (None, None));
    }

    pub(super) fn drop_unused_tables(&mut self, now: Time) {
        let is_overdue = |(_, record): &(&Id, &ConnectionTableRecord)| {
            record.state.label.delivery.as_ref().is_some_and(|delivery| now >= delivery.deadline)
        };
        for id in Vec::from_iter(self.table_records.iter().filter(is_overdue).map(|(id, _)| id.clone())) {
            self.cancel_delivery(&id);
        }
        let is_unused = |id: &Id, ConnectionTableRecord { state, .. }: &mut ConnectionTableRecord| {
            state.is_orphan &= state.orphan_deadline.take_if(|deadline| now >= *deadline).is_none();
            state.label.relay.take_if(|relay| now >= relay.deadline);
            !state.is_orphan
                && state.label.relay.is_none()
                && state.label.delivery.is_none()
                && !self.vms.contains_key(id)
        };
        self.deferred_actions
            .extend(self.table_records.extract_if(.., is_unused).map(|(id, _)| AgentAction::DropTable(id)));
        self.table_deadline = self.table_records.values().flat_map(ConnectionTableRecord::list_deadlines).min();
        self.update_unreleased_orphans();
    }

    /// Unlike the list for the leader, this needs no session.
    pub(super) fn has_unreleased_orphan(&self, id: &Id) -> bool {
        self.table_records.get(id).is_some_and(|record| {
            record.is_unreleased_orphan(self.get_current_history().unwrap_or(record.state.label.history))
        })
    }

    pub(super) fn update_unreleased_orphans(&mut self) {
        let history = self.get_session_key().map(|key| key.history);
        let is_listed = |(id, record): &(&Id, &ConnectionTableRecord)| {
            history.is_some_and(|history| record.is_unreleased_orphan(history)) && !self.vms.contains_key(*id)
        };
        self.unreleased_orphans =
            self.table_records.iter().filter(is_listed).map(|(id, record)| (id.clone(), record.epoch)).collect();
    }

    fn edit_table_label(&mut self, id: &Id, edit: impl FnOnce(&mut TableLabel)) {
        let Some(TableState { label, .. }) = self.table_records.get_mut(id).map(|record| &mut record.state) else {
            return;
        };
        let old_label = label.clone();
        edit(label);
        if *label != old_label {
            self.deferred_actions.push(AgentAction::LabelTable { vm: id.clone(), label: Box::new(label.clone()) });
        }
    }
}
