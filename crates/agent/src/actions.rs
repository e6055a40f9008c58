//! Carries out the state machine's actions, in order.

use std::sync::Arc;

use epochwall_agent_core::{Agent, AgentAction, Gate, GateIndex, IndexReplacement};
use epochwall_clock::read_lease_clock;
use epochwall_datapath::CopyHolder;
use epochwall_policy::Id;
use epochwall_protocol::Time;
use epochwall_protocol::content::DependencyId;

use crate::logging::LoggedState;
use crate::relay_links::RelayLink;
use crate::transfer_source::{Destination, TargetMessage, Transfer};
use crate::{AgentCore, AgentNode, Index};

impl AgentNode {
    /// Passes an event to the state machine, and carries out what it decides.
    pub fn update<T>(self: &Arc<Self>, handle_event: impl FnOnce(&mut Agent<Index>, Time) -> T) -> T {
        let mut core = self.core.lock();
        let (before, now) = (LoggedState::read(&core.agent), read_lease_clock());
        let read_marker = |agent: &Agent<Index>| (agent.has_every_table(), agent.get_previous_boot_revision());
        let old_marker = read_marker(&core.agent);
        let result = handle_event(&mut core.agent, now);
        if let Some(position) = core.agent.get_position() {
            self.position_file.set_position(position);
        }
        self.final_view_file.follow_history(&mut core.agent);
        self.release_file.set_releases(core.agent.get_completed_releases());
        let mut has_changed_transfer = false;
        loop {
            while let Some(action) = core.agent.poll_action() {
                has_changed_transfer |= action.changes_transfer();
                self.perform_action(&mut core, action);
            }
            let has_deferred_review = std::mem::take(&mut core.has_deferred_review);
            if has_deferred_review {
                self.review_deferred.notify_one();
            }
            if !core.agent.confirm_publication(has_deferred_review, now) {
                break;
            }
        }
        if read_marker(&core.agent) != old_marker {
            core.write_complete_marker();
        }
        if let Some(delay) = self.position_file.schedule_writing() {
            self.position_timer.set_delay(delay);
        }
        if let Some(sources) = has_changed_transfer.then(|| core.agent.list_staged_sources()).flatten() {
            self.staging_file.set_sources(sources);
        }
        let session = core.agent.get_session_terms().map(|terms| (terms.history, terms.host));
        if session.is_some() && std::mem::replace(&mut core.published_session, session) != session {
            self.session.send_replace(session);
        }
        let deadline = core.agent.get_next_deadline();
        if core.deadline.replace(deadline) != Some(deadline) {
            self.timer.set_delay(deadline.saturating_sub(now));
        }
        if core.agent.needs_prompt_datagrams(now) {
            self.prompt_datagrams_needed.notify_one();
        }
        before.log_changes(&core.agent, now);
        self.state_changed.notify_waiters();
        result
    }

    /// Never returns. Judges the cached flows that publications have left, in slices between the other events.
    pub(crate) async fn continue_slot_reviews(self: Arc<Self>) {
        loop {
            self.review_deferred.notified().await;
            // One event covers the last slice and its result, so no publication can defer a review in between.
            let review_slice = |agent: &mut Agent<Index>, now| {
                let is_overdue = agent.is_slot_review_overdue(now);
                if is_overdue {
                    tracing::warn!("the review of cached flows is overdue; the workers forward those that are left");
                }
                let is_pending = self.datapath.continue_slot_reviews(is_overdue);
                if !is_pending {
                    agent.finish_slot_review(read_lease_clock());
                }
                is_pending
            };
            while self.update(review_slice) {
                tokio::task::yield_now().await;
            }
        }
    }

    pub(crate) fn perform_action(self: &Arc<Self>, core: &mut AgentCore, action: AgentAction<Index>) {
        match action {
            AgentAction::Connect { link, address } => {
                core.relay_links.insert(link, RelayLink::connect(self, link, address));
            }
            AgentAction::Disconnect(link) => drop(core.relay_links.remove(&link)),
            AgentAction::Send(link, message) => {
                if let Some(to) = core.relay_links.get(&link) {
                    to.send(&message);
                }
            }
            AgentAction::SendToWitness { address, datagram } => self.lease_socket.send(&address, &datagram),
            AgentAction::SetWitnesses(view) => {
                self.lease_socket.set_view(&view);
                self.record_file.set_view(&view);
            }
            AgentAction::StoreSecrets(secrets) => self.resources.lock.write_secrets(secrets),
            AgentAction::SetRevokedSerials(serials) => self.endpoint.set_revoked_serials(serials.into_iter().collect()),
            AgentAction::BuildIndex { build, rules, base, priority } => {
                tokio::spawn(self.clone().build_index(build, rules, base, priority));
            }
            AgentAction::ApplyEdits(job) => drop(tokio::spawn(self.clone().apply_edits(job))),
            AgentAction::ApplyDelta(job) if job.is_short() => {
                core.agent.handle_delta_applied(job.run(), read_lease_clock())
            }
            AgentAction::ApplyDelta(job) => drop(tokio::spawn(self.clone().apply_delta(job))),
            AgentAction::CreateTable(vm) => core.start_vm_state(&self.datapath, vm),
            AgentAction::RecordLoss { vm, time, cause } => core.record_loss(&vm, time, cause),
            AgentAction::RecordUnknownRules { vm, revision } => core.tables[&vm].record_unknown_rules(revision.0),
            AgentAction::ConfirmRestoredTable { vm, epoch, history } => {
                core.tables[&vm].confirm_restored_table(epoch.0, history);
            }
            AgentAction::MarkOutdated { vm, epoch } => core.tables[&vm].mark_outdated(epoch.0),
            AgentAction::DropTable(vm) => core.remove_vm_state(&vm),
            AgentAction::LabelTable { vm, label } => core.label_table(vm, *label),
            AgentAction::SetGates { lease_deadline, gates } => {
                gates.iter().for_each(|(vm, _)| core.follow_tenant(vm));
                // A label's action follows its gate, and the first packet needs the late gap.
                gates.iter().filter(|(_, gate)| gate.is_some()).for_each(|(vm, _)| core.apply_table_label(vm));
                let convert_change =
                    |(vm, gate): (Id, Option<_>)| (vm.clone(), gate.map(|gate| core.convert_gate(vm, gate)));
                let is_deferred = self.datapath.update_gates(lease_deadline, gates.into_iter().map(convert_change));
                core.has_deferred_review |= is_deferred;
            }
            AgentAction::ReplaceIndexes(replacements) => {
                core.has_deferred_review |=
                    self.datapath.replace_indexes(replacements.into_iter().map(convert_replacement).collect());
            }
            AgentAction::ExtendLease(deadline) => self.datapath.extend_lease(deadline),
            AgentAction::StartTransfer { vm, epoch, peer } => {
                let history = core.agent.get_session_key().map_or(0, |session| session.history);
                let destination = Destination { history, vm: vm.clone(), epoch };
                let transfer = Transfer::start(self, peer, destination, core.tables[&vm].clone());
                if let Some(transfer) = core.transfers.insert(vm, transfer) {
                    transfer.cancel();
                }
            }
            AgentAction::CancelTransfer(vm) => {
                core.tables.get(&vm).into_iter().for_each(|table| table.set_copy_holder(CopyHolder::Target, false));
                if let Some(transfer) = core.transfers.remove(&vm) {
                    transfer.cancel();
                }
            }
            AgentAction::SendHandoff { peer, handoff } => {
                let destination = Destination::from(&handoff);
                let transfer = match core.transfers.remove(&handoff.vm) {
                    Some(transfer) if transfer.leads_to(&peer, &destination) => transfer,
                    other => {
                        if let Some(transfer) = other {
                            transfer.cancel();
                        }
                        Transfer::start(self, peer, destination, core.tables[&handoff.vm].clone())
                    }
                };
                let vm = handoff.vm.clone();
                core.tables[&vm].record_gate_version(handoff.version.0);
                core.tables[&vm].repeat_checkpoint();
                transfer.finish(handoff, core.traffic.hash_tenant(&vm));
                transfer.set_traffic(self.sample_traffic(core, &vm, false));
                core.traffic.mark_handed_off(vm.clone());
                core.transfers.insert(vm, transfer);
            }
            AgentAction::ConfirmHandoff(link) => {
                if let Some(source) = core.source_links.get(&link) {
                    source.send(&TargetMessage::HandoffConfirmed);
                }
            }
        }
    }
}

fn convert_replacement(replacement: IndexReplacement<Index>) -> epochwall_datapath::IndexReplacement {
    let IndexReplacement { vms, dependency, version, index, record } = replacement;
    let index = match (dependency.to_reference(), dependency, index) {
        (_, DependencyId::Policy(id), GateIndex::Rules(index)) => epochwall_datapath::GateIndex::Policy(id, index.0),
        (Some(reference), _, GateIndex::Addresses(set)) => epochwall_datapath::GateIndex::Set(reference, set),
        (_, dependency, _) => unreachable!("the replacement of {dependency:?} is of another kind"),
    };
    epochwall_datapath::IndexReplacement::new(vms, version.0, index, record)
}

impl AgentCore {
    pub(crate) fn start_vm_state(&mut self, datapath: &epochwall_datapath::Datapath, vm: Id) {
        self.create_table(datapath, &vm);
        self.traffic.start_history(vm.clone());
        self.follow_tenant(&vm);
    }

    pub(crate) fn remove_vm_state(&mut self, vm: &Id) {
        self.traffic.remove_history(vm);
        self.drop_table(vm);
    }

    fn convert_gate(&self, vm: Id, gate: Gate<Index>) -> epochwall_datapath::Gate {
        let Gate { epoch, version, tenant, identity, policies, tiers, sets, list_records, policy_records, set_records } =
            gate;
        let timeline = self.agent.get_acknowledged_timeline().clone();
        let policies = policies.into_iter().map(|(id, index)| (id, index.0)).collect();
        epochwall_datapath::Gate {
            connections: self.tables[&vm].clone(),
            vm,
            tenant,
            epoch: epoch.0,
            version: version.0,
            identity,
            policies,
            tiers: epochwall_datapath::Tiers { fleet_count: tiers.fleet_count, operator_count: tiers.operator_count },
            sets,
            records: epochwall_datapath::GateRecords {
                lists: list_records,
                policies: policy_records,
                sets: set_records,
                timeline,
            },
        }
    }
}
