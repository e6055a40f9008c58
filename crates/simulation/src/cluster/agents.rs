//! The runtime of an agent. The oracle stands in for its datapath.

use std::collections::BTreeMap;
use std::time::Duration;

use az::Az;
use epochwall_agent_core::{
    Agent, AgentAction, AgentConfig, IndexReplacement, LossCause, ReleaseError, SavedAgent, StagedSource, TableLabel,
    TransferAdmission,
};
use epochwall_lease::Datagram;
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{AgentToRelay, Handoff, MigrationOutcome, Peer, RelayToAgent, SessionSecret};
use epochwall_protocol::{Epoch, LinkId, Location, Revision, Time};
use rand::Rng;

use super::events::{Machine, STALL_POLL_INTERVAL};
use super::network::{CLIENT, Message, SERVER, Service};
use super::{Cluster, Exit, Fault, Input, NodeId};
use crate::oracle::{ConnectionTable, ConnectionTables};
use crate::workload::{LARGE_RULE_COUNT, LinearIndex};

#[derive(Debug, Default)]
pub(super) struct AgentNode {
    process: Option<AgentProcess>,
    /// These last until the machine loses power.
    secrets: Vec<SessionSecret>,
    table_labels: BTreeMap<Id, TableLabel>,
    staged_sources: Vec<StagedSource>,
    /// `staged_sources` is no longer written.
    is_staging_file_stalled: bool,
    /// The VM of each [`AgentAction::RecordLoss`] that can drop the flows of a new guest.
    table_losses: Vec<Id>,
    /// For the tables that were told, whether their rules from before a restore or a recovery are known.
    earlier_rules: BTreeMap<Id, bool>,
    /// The VM of each [`AgentAction::MarkOutdated`].
    outdated_tables: Vec<Id>,
    /// The connection tables that a crash or a stop has left.
    table_files: ConnectionTables,
    /// The value of [`Agent::has_every_table`] that is kept with `table_files`.
    has_every_table: bool,
    /// The value of [`Agent::get_previous_boot_revision`] that is kept with it.
    previous_boot_revision: Option<Revision>,
    /// The next process knows that it is the first since the boot.
    has_rebooted: bool,
    /// The encoded state and the connection tables that a graceful restart passes on.
    saved: Option<(Vec<u8>, ConnectionTables)>,
    connection_attempt_count: u64,
    /// If set, cached flows keep the earlier indexes for this long after a replacement.
    slot_review_duration: Option<Duration>,
    /// The replacements that cached flows do not follow yet, and when they will.
    slot_review: Option<(Vec<Vec<IndexReplacement<LinearIndex>>>, Time)>,
}

#[derive(Debug)]
struct AgentProcess {
    agent: Agent<LinearIndex>,
    /// The network's id for each of the agent's link ids.
    links: BTreeMap<LinkId, LinkId>,
    /// The datagrams that wait in the socket.
    datagrams: Vec<Datagram>,
    /// Every handoff that has arrived, with its sender. The index is the link id.
    handoffs: Vec<(NodeId, Handoff, ConnectionTable)>,
    /// The handoffs that are ahead of the agent's view.
    early_handoffs: Vec<usize>,
    /// The handoffs that this process has sent, and that are neither confirmed nor cancelled.
    deliveries: BTreeMap<Id, (Peer, Handoff)>,
}

impl Cluster {
    /// Returns how often the agents of `host` have dialed a relay.
    pub fn count_connection_attempts(&self, host: NodeId) -> u64 {
        self.agents[&host].connection_attempt_count
    }

    pub(super) fn start_agent(&mut self, node: NodeId) {
        let Location { address, failure_domain, zone } = self.get_location(node);
        let first_seed = if self.config.has_store_seeds { 0 } else { self.list_dedicated_relays().start };
        let relays = &self.nodes[first_seed..self.list_dedicated_relays().end];
        let config = AgentConfig {
            host: self.get_identity(node).clone(),
            failure_domain,
            zone,
            handoff_address: address,
            seed_addresses: relays.iter().map(|relay| relay.name.to_string()).collect(),
            random_seed: self.random.random(),
        };
        let (host, now) = (config.host.clone(), self.read_clock(node));
        let (record, position) = (self.nodes[node].witness_record.clone(), self.nodes[node].position);
        let machine = self.get_agent_node(node);
        let (mut agent, tables) = match machine.saved.take() {
            Some((bytes, tables)) => {
                let (mut saved, additions): (SavedAgent, _) =
                    epochwall_encoding::decode(&bytes).expect("a saved agent decodes");
                saved.additions = additions;
                (Agent::resume(config, saved, now), tables)
            }
            None => {
                let (mut agent, tables) =
                    (Agent::new(config, machine.secrets.clone(), now), std::mem::take(&mut machine.table_files));
                tables.keys().for_each(|vm| agent.inherit_table(vm.clone(), machine.table_labels[vm].clone(), now));
                if !machine.has_every_table && !machine.has_rebooted {
                    agent.record_table_loss(now);
                }
                if let Some(revision) = machine.previous_boot_revision.filter(|_| machine.has_every_table) {
                    agent.inherit_previous_boot_revision(revision);
                }
                (agent, tables)
            }
        };
        if machine.slot_review_duration.is_some() {
            agent.enable_deferred_reviews();
        }
        agent.inherit_staged_sources(machine.staged_sources.clone());
        if let Some(view) = record {
            agent.inherit_witness_record(view);
        }
        if let Some(position) = position {
            agent.inherit_position(position);
        }
        if std::mem::take(&mut machine.has_rebooted) {
            agent.record_reboot();
        }
        let (links, datagrams, handoffs, early_handoffs, deliveries) = Default::default();
        machine.process = Some(AgentProcess { agent, links, datagrams, handoffs, early_handoffs, deliveries });
        self.oracle.record_start(node, host, tables);
        self.drive_agent(node, |_, _| {});
    }

    pub(super) fn stop_agent(&mut self, node: NodeId, exit: Exit) {
        if exit == Exit::Shutdown && !self.nodes[node].is_paused {
            self.drive_agent(node, Agent::shut_down);
        }
        let (synchronized_at, durable_position) = self.nodes[node].durable_position;
        if exit == Exit::PowerLoss && self.now < synchronized_at {
            self.count("forgotten positions");
            self.nodes[node].position = durable_position;
        }
        self.publish_reviewed_replacements(node);
        let tables = self.oracle.record_exit(node);
        let machine = self.get_agent_node(node);
        let agent = machine.process.take().expect("the node is running").agent;
        machine.has_every_table = agent.has_every_table() && exit != Exit::PowerLoss;
        machine.previous_boot_revision = agent.get_previous_boot_revision();
        match exit {
            Exit::Upgrade => {
                let saved = agent.save();
                machine.saved = Some((epochwall_encoding::encode(&(&saved, &saved.additions)), tables));
            }
            Exit::PowerLoss => (machine.secrets, machine.staged_sources) = Default::default(),
            Exit::Crash | Exit::Shutdown => machine.table_files = tables,
        }
    }

    /// Removes the connection tables that the stopped agent of `node` has left, as the restart of a container does.
    pub fn clear_runtime_directory(&mut self, node: NodeId) {
        let machine = self.get_agent_node(node);
        (machine.table_files, machine.has_every_table) = Default::default();
    }

    /// Makes the next agent of `node`, which has lost power, notice the reboot. Otherwise it takes its tables for lost.
    pub fn mark_reboot(&mut self, node: NodeId) {
        self.get_agent_node(node).has_rebooted = true;
    }

    /// Sends every unconfirmed handoff again, as a real link does until it gets an answer.
    pub fn repeat_handoffs(&mut self) {
        for node in Vec::from_iter(self.agents.keys().copied().filter(|&node| self.is_responsive(node))) {
            for (peer, handoff) in self.get_process(node).deliveries.clone().into_values() {
                self.perform_action(node, AgentAction::SendHandoff { peer, handoff });
            }
        }
    }

    pub(super) fn confirm_handoff(&mut self, node: NodeId, vm: &Id, epoch: Epoch) {
        self.get_process(node).deliveries.retain(|id, (_, handoff)| (id, handoff.epoch) != (vm, epoch));
        self.drive_agent(node, |agent, now| agent.handle_handoff_confirmed(vm, epoch, now));
    }

    /// Like the runtime, this uses the newest label, so that it can precede the label's action.
    fn apply_table_label(&mut self, node: NodeId, vm: &Id) {
        let (label, now) = (self.get_process(node).agent.get_table_label(vm).cloned(), self.read_clock(node));
        if let Some((table, label)) = self.oracle.get_tables(node).get_mut(vm).zip(label) {
            table.apply_label(&label, now);
        }
    }

    /// Removes one table of the stopped agent of `node`, as if that had crashed before it created the file.
    pub fn remove_table_file(&mut self, node: NodeId, vm: &str) {
        self.get_agent_node(node).table_files.remove(vm);
    }

    /// Discards every later write of the staged VMs of `node`, as a stalled disk or a crash before the write does.
    pub fn stall_staging_file(&mut self, node: NodeId) {
        self.get_agent_node(node).is_staging_file_stalled = true;
    }

    /// Makes the running agent of `node` and its successors take `duration` to judge their cached flows after a replacement.
    pub fn delay_slot_reviews(&mut self, node: NodeId, duration: Duration) {
        self.get_agent_node(node).slot_review_duration = Some(duration);
        self.get_process(node).agent.enable_deferred_reviews();
    }

    /// The oracle sees a replacement only once every flow follows it.
    fn publish_reviewed_replacements(&mut self, node: NodeId) {
        let session = self.get_process(node).agent.get_session_key();
        for replacements in self.get_agent_node(node).slot_review.take().into_iter().flat_map(|(list, _)| list) {
            self.oracle.record_replacements(node, session, replacements, self.now);
        }
    }

    /// Returns `None` unless the node is running.
    pub fn find_agent(&self, node: NodeId) -> Option<&Agent<LinearIndex>> {
        self.agents[&node].process.as_ref().map(|process| &process.agent)
    }

    /// Returns how often the node's agents have recorded a loss in a table of `vm`.
    pub fn count_table_losses(&self, node: NodeId, vm: &str) -> usize {
        self.agents[&node].table_losses.iter().filter(|id| id.as_str() == vm).count()
    }

    /// Returns what the node's agents have last told a table of `vm` about its rules from before a restore or a recovery.
    pub fn are_earlier_rules_known(&self, node: NodeId, vm: &str) -> Option<bool> {
        self.agents[&node].earlier_rules.get(vm).copied()
    }

    /// Returns whether the node's agents have marked a table of `vm` as outdated.
    pub fn has_outdated_table(&self, node: NodeId, vm: &str) -> bool {
        self.agents[&node].outdated_tables.iter().any(|id| id.as_str() == vm)
    }

    /// Returns the last label that the node's agent has given the table of `vm`.
    pub fn get_table_label(&self, node: NodeId, vm: &str) -> &TableLabel {
        &self.agents[&node].table_labels[vm]
    }

    /// Returns whether the host has no process, and no session that a successor could resume.
    pub fn is_host_stopped(&self, host: NodeId) -> bool {
        let machines = [host, host + self.config.host_count].map(|node| &self.agents[&node]);
        machines.iter().all(|machine| machine.process.is_none() && machine.saved.is_none())
    }

    pub fn has_unread_datagram(&self, node: NodeId) -> bool {
        self.agents[&node].process.as_ref().is_some_and(|process| !process.datagrams.is_empty())
    }

    pub fn find_primary_relay(&self, node: NodeId) -> Option<NodeId> {
        self.find_agent(node)?.get_primary_link().map(|(_, address)| self.find_node(address))
    }

    /// Gives a running agent a certificate. The simulated links check none.
    pub fn install_certificate(&mut self, node: NodeId, serial: &str) {
        self.drive_agent(node, |agent, now| agent.set_certificate_serial(serial, now));
    }

    /// The hypervisor's local call at a cutover. An agent that is stopped or paused does not answer.
    pub fn release_vm(&mut self, node: NodeId, vm: &Id, epoch: Epoch) -> Option<Result<(), ReleaseError>> {
        if !self.is_responsive(node) {
            return None;
        }
        self.send_staged_version(node, vm, epoch);
        let now = self.read_clock(node);
        let result = self.get_process(node).agent.release_for_cutover(vm, epoch, now);
        self.trace(node, format_args!("RELEASE {vm} to epoch {epoch}: {result:?}"));
        if result.is_ok() {
            self.count("hypervisor releases");
            let session = self.get_process(node).agent.get_session_key();
            self.oracle.record_release(node, session, vm, epoch);
        }
        self.drive_agent(node, |_, _| {});
        Some(result)
    }

    /// The hypervisor's local call after a migration.
    pub fn report_migration_outcome(&mut self, node: NodeId, vm: &Id, epoch: Epoch, has_arrived: bool) {
        if self.is_responsive(node) {
            self.trace(node, format_args!("OUTCOME of {vm} at epoch {epoch}: has_arrived={has_arrived}"));
            self.count("hypervisor outcomes");
            let outcome = MigrationOutcome { vm: vm.clone(), epoch, has_arrived };
            self.drive_agent(node, |agent, now| agent.report_migration_outcome(outcome, now));
        }
    }

    /// The source keeps the last version that a target could send it.
    pub fn send_staged_version(&mut self, source: NodeId, vm: &Id, epoch: Epoch) {
        let targets = self.agents.keys().filter(|&&node| self.is_responsive(node) && self.can_send(node, source));
        if let Some(version) = targets.filter_map(|&node| self.find_agent(node)?.get_staged_version(vm, epoch)).next() {
            self.get_process(source).agent.handle_peer_version(vm, epoch, Some(version));
        }
    }

    /// `None` means that the link has closed.
    pub(super) fn handle_uplink_event(&mut self, node: NodeId, link: LinkId, message: Option<RelayToAgent>) {
        let links = &self.get_process(node).links;
        let Some((&link, _)) = links.iter().find(|(_, global)| **global == link) else { return };
        self.drive_agent(node, |agent, now| match message {
            Some(message) => agent.handle_relay_message(link, message, now),
            None => agent.handle_link_closed(link, now),
        });
        for index in std::mem::take(&mut self.get_process(node).early_handoffs) {
            self.offer_handoff(node, index);
        }
    }

    pub(super) fn receive_lease_reply(&mut self, node: NodeId, datagram: Datagram) {
        self.get_process(node).datagrams.push(datagram);
        self.drive_agent(node, |_, _| {});
    }

    pub(super) fn handle_agent_timeout(&mut self, node: NodeId) {
        let datagrams = std::mem::take(&mut self.get_process(node).datagrams);
        self.drive_agent(node, |agent, now| {
            datagrams.iter().for_each(|datagram| agent.handle_lease_datagram(datagram, now));
            agent.handle_timeout(now);
        });
    }

    pub(super) fn finish_build(&mut self, node: NodeId, build: u64, rules: RuleSet) {
        let is_large = rules.len() >= LARGE_RULE_COUNT;
        if self.has_fault(Fault::StalledBuilds(node)) || is_large && self.has_fault(Fault::StalledLargeBuilds(node)) {
            return self.schedule(node, STALL_POLL_INTERVAL, Input::IndexBuilt(build, rules));
        }
        self.drive_agent(node, |agent, now| agent.handle_index_built(build, LinearIndex(rules), now));
    }

    pub(super) fn receive_handoff(&mut self, node: NodeId, sender: NodeId, handoff: Handoff, table: ConnectionTable) {
        let handoffs = &mut self.get_process(node).handoffs;
        handoffs.push((sender, handoff, table));
        let index = handoffs.len() - 1;
        self.offer_handoff(node, index);
    }

    fn offer_handoff(&mut self, node: NodeId, index: usize) {
        let (sender, handoff, table) = self.get_process(node).handoffs[index].clone();
        let (sender, now) = (self.get_identity(sender).clone(), self.read_clock(node));
        match self.get_process(node).agent.admit_sender(&sender, handoff.history, &handoff.vm, handoff.epoch, now) {
            TransferAdmission::Early => return self.get_process(node).early_handoffs.push(index),
            TransferAdmission::Refused => return self.count("refused handoffs"),
            TransferAdmission::Accepted => self.count("admitted handoffs"),
        }
        if !self.get_process(node).agent.is_peer_table_unneeded(&handoff.vm, handoff.epoch) {
            self.oracle.get_tables(node).entry(handoff.vm.clone()).and_modify(|own| own.merge_table(table, &handoff));
        }
        self.drive_agent(node, |agent, now| _ = agent.handle_handoff(index as LinkId, &sender, &handoff, now));
    }

    pub(super) fn drive_agent(&mut self, node: NodeId, handle: impl FnOnce(&mut Agent<LinearIndex>, Time)) {
        let now = self.read_clock(node);
        handle(&mut self.get_process(node).agent, now);
        if let Some(position) = self.get_process(node).agent.get_position() {
            self.oracle.record_position(node, position);
            let previous = self.nodes[node].position.replace(position);
            if previous != Some(position) && self.now >= self.nodes[node].durable_position.0 {
                self.nodes[node].durable_position = (self.now + self.config.position_sync_delay, previous);
            }
            let revision = self.get_process(node).agent.get_acknowledged_timeline().find_revision(u64::MAX);
            self.oracle.record_acknowledged_revision(node, Revision(revision), self.now);
        }
        self.perform_actions(node, now);
        let review_end = self.get_agent_node(node).slot_review.as_ref().map(|&(_, end_time)| end_time);
        if review_end.is_some_and(|time| now >= time) || self.get_process(node).agent.is_slot_review_overdue(now) {
            self.publish_reviewed_replacements(node);
            self.get_process(node).agent.finish_slot_review(now);
            self.perform_actions(node, now);
        }
        let review_end = self.get_agent_node(node).slot_review.as_ref().map_or(Time::MAX, |&(_, end_time)| end_time);
        let AgentProcess { agent, datagrams, .. } = self.get_process(node);
        let is_prompt = !datagrams.is_empty() && agent.needs_prompt_datagrams(now);
        let deadline = if is_prompt { now } else { agent.get_next_deadline().min(review_end) };
        self.set_timer(node, Machine::Agent, deadline);
    }

    fn perform_actions(&mut self, node: NodeId, now: Time) {
        loop {
            let mut has_deferred_review = false;
            while let Some(action) = self.get_process(node).agent.poll_action() {
                let agent = &self.get_process(node).agent;
                if let Some(sources) = action.changes_transfer().then(|| agent.list_staged_sources()).flatten()
                    && !self.get_agent_node(node).is_staging_file_stalled
                {
                    self.get_agent_node(node).staged_sources = sources;
                }
                let AgentNode { slot_review, slot_review_duration, .. } = self.get_agent_node(node);
                match (action, *slot_review_duration) {
                    (AgentAction::ReplaceIndexes(replacements), Some(duration)) => {
                        slot_review.get_or_insert((Vec::new(), now + duration)).0.push(replacements);
                        has_deferred_review = true;
                    }
                    (action, _) => self.perform_action(node, action),
                }
            }
            if !self.get_process(node).agent.confirm_publication(has_deferred_review, now) {
                return;
            }
        }
    }

    fn perform_action(&mut self, node: NodeId, action: AgentAction<LinearIndex>) {
        if !matches!(action, AgentAction::Send(..) | AgentAction::SendToWitness { .. } | AgentAction::StoreSecrets(_)) {
            self.trace(node, format_args!("{action:?}"));
        }
        let (clock, session) = (self.nodes[node].clock, self.get_process(node).agent.get_session_key());
        match action {
            AgentAction::Connect { link, address } => {
                let relay = self.find_node(&address);
                let global = self.connect(node, relay, Service::Relay);
                self.count("agent connections");
                self.agents.entry(node).or_default().connection_attempt_count += 1;
                self.get_process(node).links.insert(link, global);
            }
            AgentAction::Disconnect(link) => {
                let global = self.get_process(node).links.remove(&link).expect("the agent opened the link");
                self.close_link(global, CLIENT);
            }
            AgentAction::Send(link, message) => {
                self.oracle.record_message(node, &message);
                if matches!(message, AgentToRelay::Fetch(_)) {
                    self.count("policy fetches");
                }
                let global = self.get_process(node).links[&link];
                self.send(global, SERVER, Message::FromAgent(message));
            }
            AgentAction::SendToWitness { address, datagram } => {
                self.oracle.record_lease_request(node, &datagram);
                self.send_unlinked(node, self.find_node(&address), Message::LeaseRequest(datagram));
            }
            AgentAction::StoreSecrets(secrets) => self.get_agent_node(node).secrets = secrets,
            AgentAction::BuildIndex { build, rules, .. } => {
                let delay = self.config.build_duration + self.generate_latency();
                self.schedule(node, delay, Input::IndexBuilt(build, rules));
            }
            AgentAction::ApplyEdits(_) => unreachable!("no simulated policy is large enough for an edit job"),
            AgentAction::ApplyDelta(job) => {
                let (body, delay) = (job.run(), self.config.build_duration + self.generate_latency());
                assert!(body.rules.is_some(), "the delta of {:?} does not fit the host's base", body.key);
                self.count("applied deltas");
                if matches!(body.key.id, DependencyId::Set(_)) {
                    self.count("applied set deltas");
                }
                self.schedule(node, delay, Input::DeltaApplied(Box::new(body)));
            }
            AgentAction::CreateTable(vm) => drop(self.oracle.get_tables(node).insert(vm, Default::default())),
            AgentAction::RecordLoss { vm, cause, .. } => {
                let epoch = self.get_process(node).agent.get_table_label(&vm).map_or(Epoch::ZERO, |label| label.epoch);
                self.oracle.get_tables(node).entry(vm.clone()).and_modify(|table| table.record_loss(epoch));
                if !matches!(cause, LossCause::UnknownGuest(_)) {
                    self.get_agent_node(node).table_losses.push(vm);
                }
            }
            AgentAction::RecordUnknownRules { vm, .. } => {
                self.get_agent_node(node).earlier_rules.insert(vm, false);
            }
            AgentAction::ConfirmRestoredTable { vm, .. } => {
                self.get_agent_node(node).earlier_rules.insert(vm, true);
            }
            AgentAction::MarkOutdated { vm, .. } => self.get_agent_node(node).outdated_tables.push(vm),
            AgentAction::DropTable(vm) => drop(self.oracle.get_tables(node).remove(&vm)),
            AgentAction::LabelTable { vm, label } => {
                self.apply_table_label(node, &vm);
                self.get_agent_node(node).table_labels.insert(vm, *label);
            }
            AgentAction::SetGates { lease_deadline, gates } => {
                gates.iter().for_each(|(vm, _)| self.apply_table_label(node, vm));
                // The earlier replacements must reach the oracle first. The review stays pending for the agent.
                let end_time = self.get_agent_node(node).slot_review.as_ref().map(|&(_, end_time)| end_time);
                self.publish_reviewed_replacements(node);
                self.get_agent_node(node).slot_review = end_time.map(|end_time| (Vec::new(), end_time));
                self.oracle.record_gates(node, session, clock.find_time(lease_deadline), gates, self.now);
            }
            AgentAction::ReplaceIndexes(replacements) => {
                self.oracle.record_replacements(node, session, replacements, self.now);
            }
            AgentAction::ExtendLease(deadline) => {
                self.oracle.record_gates(node, session, clock.find_time(deadline), Vec::new(), self.now);
            }
            AgentAction::StartTransfer { vm, epoch, .. } => {
                assert!(self.oracle.get_tables(node).contains_key(&vm), "a transfer of {vm} has no connection table");
                self.get_process(node).deliveries.remove(&vm);
                self.schedule_soon(node, Input::PeerContacted(vm, epoch));
            }
            AgentAction::SendHandoff { peer, handoff } => {
                self.oracle.record_handoff(node, &handoff);
                self.apply_table_label(node, &handoff.vm);
                self.get_process(node).deliveries.insert(handoff.vm.clone(), (peer.clone(), handoff.clone()));
                let table = self.oracle.get_tables(node)[&handoff.vm].clone();
                self.send_unlinked(node, self.find_node(&peer.handoff_address), Message::Handoff(handoff, table));
            }
            AgentAction::ConfirmHandoff(link) => {
                let (source, Handoff { vm, epoch, .. }, _) =
                    self.get_process(node).handoffs[link.az::<usize>()].clone();
                self.send_unlinked(node, source, Message::HandoffConfirmed(vm, epoch));
            }
            AgentAction::SetWitnesses(view) => self.nodes[node].witness_record = Some(view),
            AgentAction::CancelTransfer(vm) => drop(self.get_process(node).deliveries.remove(&vm)),
            AgentAction::SetRevokedSerials(_) => {}
        }
    }

    fn get_agent_node(&mut self, node: NodeId) -> &mut AgentNode {
        self.agents.get_mut(&node).expect("the node is an agent")
    }

    fn get_process(&mut self, node: NodeId) -> &mut AgentProcess {
        self.get_agent_node(node).process.as_mut().expect("only a running node gets events")
    }
}
