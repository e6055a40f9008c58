//! Gives each grant a table, and each table that does not descend from the last epoch whose gate may have been open a gap.

use epochwall_policy::Id;
use epochwall_protocol::messages::{Arrival, GrantState, GrantView, VmView};
use epochwall_protocol::{HistoryId, Time};

use super::ConnectionTableRecord;
use crate::arrivals::{
    KeptTable, LossCause, PeerTables, Staleness, find_previous_host, has_ended_with_boot, has_source,
    may_have_connections, resolve_arrival,
};
use crate::{Agent, AgentAction, RuleIndex};

impl ConnectionTableRecord {
    /// Whether `own` is a staging that a restore has left without a source, on the host that had the guest. No entries arrive for
    /// it, so the table stays as it is until a placement, a cutover or a reconciliation says where the guest is.
    fn awaits_decision(&self, history: HistoryId, view: &VmView, own: &GrantView) -> bool {
        let is_target = own.state == GrantState::Staged
            || own.state == GrantState::Revoked && *view.arrival == Some(Arrival::Migration);
        is_target && !has_source(view, own) && self.is_from_other_history(history) && self.state.label.is_permitted()
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Call this when a view has changed. The agent has a session of `history`.
    pub(super) fn assign_tables(&mut self, history: HistoryId, now: Time) {
        if self.history_start.0 != history {
            self.history_start = (history, now);
        }
        let list_change = |(id, view): (&Id, &VmView)| {
            let own = view.get_newest_own_grant()?;
            match self.table_records.get(id) {
                Some(record) if record.awaits_decision(history, view, own) => None,
                Some(record) if record.belongs_to(history, view, own) => {
                    let is_assigned = record.epoch == own.epoch && !record.is_from_other_history(history);
                    (!is_assigned || record.state.is_orphan).then(|| (id.clone(), true))
                }
                _ => Some((id.clone(), false)),
            }
        };
        for (id, is_kept) in Vec::from_iter(self.vms.iter().map(|(id, vm)| (id, &vm.view)).filter_map(list_change)) {
            if is_kept { self.keep_table(&id, history, now) } else { self.create_table(&id, history, now) }
        }
        self.table_loss.take_if(|loss| !loss.outlasts_view(now));
        self.previous_boot_revision = None;
    }

    fn keep_table(&mut self, id: &Id, history: HistoryId, now: Time) {
        let (vm, record) = (&self.vms[id], self.table_records.get_mut(id).expect("the caller has found the table"));
        let own = vm.view.get_newest_own_grant().expect("the caller has found the grant");
        let (arrival, arrival_epoch) = resolve_arrival(&vm.view, own, Some(record.epoch));
        let (is_from_other_history, label) = (record.is_from_other_history(history), &record.state.label);
        let is_permitted = match is_from_other_history {
            true => label.is_permitted(),
            false => vm.grants.permitted_epoch == Some(record.epoch),
        };
        let is_late = label.get_delivery_deadline().is_some();
        let staleness = KeptTable { epoch: record.epoch, is_from_other_history, is_permitted, is_late }
            .compute_staleness(&vm.view, own);
        if staleness != Staleness::Current {
            self.actions.push_back(AgentAction::MarkOutdated { vm: id.clone(), epoch: own.epoch });
        } else if is_from_other_history {
            self.actions.push_back(AgentAction::ConfirmRestoredTable { vm: id.clone(), epoch: record.epoch, history });
        }
        let is_replaceable = !is_from_other_history && find_previous_host(&vm.view, own).is_some();
        let peer_tables = match staleness {
            Staleness::OutdatedWithLoss if is_replaceable => Some((own.epoch, PeerTables::Required)),
            // Either the guest has stayed here, or it starts here without connections.
            _ if is_from_other_history && arrival == Some(Arrival::Placement) => {
                Some((arrival_epoch, PeerTables::Unneeded))
            }
            Staleness::Current if record.epoch != own.epoch && label.lacks_no_peer_entries(now) => {
                Some((own.epoch, PeerTables::Unneeded))
            }
            _ => None,
        };
        if staleness == Staleness::OutdatedWithLoss && !is_replaceable {
            let cause = if is_from_other_history { LossCause::Restore } else { LossCause::UnavailableTable };
            self.actions.push_back(AgentAction::RecordLoss { vm: id.clone(), time: now, cause });
        }
        let state = &mut record.state;
        state.complete_epoch = (!is_from_other_history && !is_late).then(|| state.label.get_next_epoch());
        if is_from_other_history || record.epoch != own.epoch {
            state.peer_tables = peer_tables;
            // Only the recovery of a source leaves its migration undecided, and that follows the end of its session.
            let may_be_recovered = state.is_orphan && !is_from_other_history && staleness == Staleness::Current;
            state.label.target.take_if(|_| !may_be_recovered);
        }
        if is_from_other_history && is_permitted && own.state == GrantState::Staged {
            *state.label.has_restored_guest = Some(());
        }
        (record.epoch, state.is_orphan, state.orphan_deadline) = (own.epoch, false, None);
    }

    fn create_table(&mut self, id: &Id, history: HistoryId, now: Time) {
        let view = &self.vms[id].view;
        let own = view.get_newest_own_grant().expect("the caller has found the grant");
        let old_label = self.table_records.get(id).map(|record| &record.state.label);
        if old_label.is_some_and(|label| label.delivery.is_some()) {
            self.actions.push_back(AgentAction::CancelTransfer(id.clone()));
        }
        let mut record = ConnectionTableRecord::new(own.epoch, false);
        // Late entries that this host would have passed on still arrive here.
        if let Some(label) = old_label.filter(|label| label.relay.is_some())
            && label.history == history
            && label.is_same_vm(view)
        {
            record.state.label.predecessors = label.predecessors.clone();
            record.state.label.relay = label.relay.clone().filter(|_| own.state == GrantState::Staged);
        }
        let has_ended = has_ended_with_boot(view, own, self.previous_boot_revision);
        let is_awaited = !has_ended && find_previous_host(view, own).is_some();
        record.state.peer_tables = is_awaited.then_some((own.epoch, PeerTables::Required));
        let loss = if has_ended { None } else { self.find_loss(id, own, history, now) };
        self.table_records.insert(id.clone(), record);
        self.actions.push_back(AgentAction::CreateTable(id.clone()));
        self.actions.extend(loss.map(|(time, cause)| AgentAction::RecordLoss { vm: id.clone(), time, cause }));
        if let Some(revision) = loss.and(self.table_loss).and_then(|loss| loss.unproven_revision) {
            self.actions.push_back(AgentAction::RecordUnknownRules { vm: id.clone(), revision });
        }
    }

    /// Returns until when and why the guest of `own` may have had flows that neither a new table nor a peer's has.
    fn find_loss(&self, id: &Id, own: &GrantView, history: HistoryId, now: Time) -> Option<(Time, LossCause)> {
        let (session, view, record) = (self.session.as_ref()?, &self.vms[id].view, self.table_records.get(id));
        let restored_label = record.filter(|record| record.is_from_other_history(history)).map(|it| &it.state.label);
        let (arrival, arrival_epoch) = resolve_arrival(view, own, record.map(|record| record.epoch));
        let (session_id, has_previous_host) = (session.key.id, find_previous_host(view, own).is_some());
        let is_staged = own.state == GrantState::Staged;
        // A handoff opens even a staged epoch, whose file exists by then. No session has had a guest that has come since the boot.
        let may_have_forwarded = match is_staged {
            true => self.table_loss.is_some(),
            false => !has_previous_host || self.previous_boot_revision.is_none(),
        };
        let was_held = arrival_epoch.to_revision() < session.previous_end.unwrap_or(session_id.to_revision());
        if restored_label.is_some_and(|label| if is_staged { label.is_permitted() } else { !label.is_only_relayed() }) {
            Some((now, LossCause::Restore))
        } else if was_held && may_have_forwarded {
            Some((now, LossCause::LostTable))
        } else if is_staged {
            (!has_source(view, own)).then_some((now, LossCause::UnavailableTable))
        } else if may_have_connections(view, own, arrival, session_id) && !has_previous_host {
            Some((now, LossCause::UnavailableTable))
        } else if let Some(time) =
            self.table_loss.and_then(|loss| loss.find_time(arrival_epoch.to_revision(), session_id))
        {
            Some((time, LossCause::LostTable))
        } else {
            let may_be_running = view.origin.as_ref().is_some_and(|origin| origin.may_be_running);
            (may_be_running && !has_previous_host && !has_source(view, own))
                .then_some((self.history_start.1, LossCause::UnknownGuest(history)))
        }
    }
}
