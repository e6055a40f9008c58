//! Runs a thread's agent state machines.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochwall_agent_core::{Agent, AgentAction, AgentConfig, RuleIndex};
use epochwall_clock::read_authority_clock;
use epochwall_policy::{Id, RuleDelta};
use epochwall_protocol::messages::{AgentToRelay, RelayToAgent, Report};
use epochwall_protocol::{LinkId, Revision, Time};
use smallvec::SmallVec;

use crate::deferred_edits::DeferredEdits;
use crate::handoffs::Transfers;
use crate::relays::{RelayInput, RelayState, to_relay_link};
use crate::timelines::read_unix_time_ms;
use crate::worker::{Event, Worker};

/// The interval between the starts of two hosts of the process.
const START_INTERVAL: Duration = Duration::from_micros(100);
/// Keeps a host whose deadline stays in the past from occupying its thread.
const MIN_TIMER_DELAY: Duration = Duration::from_micros(100);

#[derive(Clone, Debug)]
pub(crate) struct EmptyIndex;

impl RuleIndex for EmptyIndex {
    fn apply_delta(&self, _: &RuleDelta) -> Option<Self> {
        Some(Self)
    }

    fn needs_rebuild(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum HostState {
    Running,
    Paused,
    Killed,
}

pub(crate) struct Uplink {
    pub link: LinkId,
    pub relay_index: usize,
    /// It differs from the state machine's count, because that gets deferred updates as one.
    update_count: u64,
}

pub(crate) struct SimulatedHost {
    /// Boxed, so that the rest of a thread's hosts is dense.
    pub agent: Box<Agent<EmptyIndex>>,
    pub state: HostState,
    /// Set until the host has recovered.
    pub restarted_at: Option<Time>,
    pub uplinks: SmallVec<[Uplink; 2]>,
    pub transfers: Transfers,
    deferred_edits: DeferredEdits,
    pub open_gates: BTreeSet<Id>,
    pub first_lease_unix_time_ms: Option<u64>,
    pub last_opening_unix_time_ms: Option<u64>,
    /// The sampled wide changes that the host has received and not yet reported, oldest first.
    pub unenforced_revisions: VecDeque<Revision>,
    pub last_sampled_revision: Revision,
}

impl SimulatedHost {
    fn find_uplink(&mut self, link: LinkId) -> Option<&mut Uplink> {
        self.uplinks.iter_mut().find(|uplink| uplink.link == link)
    }
}

/// Returns the number that the store has given to the host. A request and its reply have it after their kind.
fn parse_host_number(datagram: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*datagram.get(size_of::<u32>()..)?.first_chunk()?))
}

impl Worker {
    pub(crate) fn start_due_hosts(&mut self, now: Time) {
        let Some(start_time) = self.start_time else { return };
        let interval_count = (now - start_time).as_micros() / START_INTERVAL.as_micros();
        let due_count = usize::try_from(interval_count).unwrap_or(usize::MAX) / self.swarm.plan.threads.len();
        for host_index in self.hosts.len()..due_count.min(self.get_plan().hosts.len()) {
            self.hosts.push(self.create_host(host_index, now));
            self.update_host(host_index, now, |_| ());
        }
    }

    pub(crate) fn create_host(&self, host_index: usize, now: Time) -> SimulatedHost {
        let plan = self.get_plan();
        let config = AgentConfig {
            host: plan.hosts[host_index].id.clone(),
            failure_domain: plan.hosts[host_index].rack.clone(),
            zone: Some(plan.zone.clone()),
            handoff_address: self.swarm.plan.handoff_address.clone(),
            seed_addresses: vec![plan.relays[host_index % plan.relays.len()].address.clone()],
            random_seed: rand::random(),
        };
        SimulatedHost {
            agent: Box::new(Agent::new(config, Vec::new(), now)),
            state: HostState::Running,
            restarted_at: None,
            uplinks: SmallVec::new(),
            transfers: Transfers::default(),
            deferred_edits: DeferredEdits::default(),
            open_gates: BTreeSet::new(),
            first_lease_unix_time_ms: None,
            last_opening_unix_time_ms: None,
            unenforced_revisions: VecDeque::new(),
            last_sampled_revision: Revision::ZERO,
        }
    }

    /// Passes an event to a host's state machine, and carries out what it decides.
    pub(crate) fn update_host(&mut self, index: usize, now: Time, handle_event: impl FnOnce(&mut Agent<EmptyIndex>)) {
        if self.hosts[index].state != HostState::Running {
            return;
        }
        handle_event(&mut self.hosts[index].agent);
        loop {
            while let Some(action) = self.hosts[index].agent.poll_action() {
                self.perform_action(index, action, now);
            }
            if !self.advance_incoming_transfers(index, now) {
                break;
            }
        }
        let SimulatedHost { agent, deferred_edits, .. } = &mut self.hosts[index];
        let is_below_floor = agent.get_required_revision().is_some();
        deferred_edits.check_report(|report| !is_below_floor && agent.get_session_key() == Some(report.session));
        if is_below_floor && deferred_edits.get_confirmed_revision().is_some() {
            return self.apply_deferred_edits(index, now);
        }
        let deadline = agent.get_next_deadline().max(now + MIN_TIMER_DELAY);
        if self.timer_deadlines[index].is_none_or(|armed| deadline < armed) {
            self.timer_deadlines[index] = Some(deadline);
            self.timers.push(Reverse((deadline, index)));
        }
    }

    pub(crate) fn handle_host_timeout(&mut self, index: usize, now: Time) {
        if self.hosts[index].state == HostState::Running && self.hosts[index].deferred_edits.is_due(now) {
            self.apply_deferred_edits(index, now);
        }
        self.update_host(index, now, |agent| agent.handle_timeout(now));
    }

    /// Gives the state machine the edits that the host has confirmed, and checks that it would have confirmed them too.
    fn apply_deferred_edits(&mut self, index: usize, now: Time) {
        let host = &mut self.hosts[index];
        let Some((link, chained)) = host.deferred_edits.take_merged_effect() else { return };
        let (session, revision) = (host.agent.get_session_key(), chained.effect.revision);
        self.statistics.counters.merged_updates += 1;
        host.agent.handle_relay_message(link, RelayToAgent::Update(vec![chained]), now);
        if session.is_some() && host.agent.get_session_key() == session && host.agent.get_applied_revision() < revision
        {
            self.swarm.contents.record_false_confirmation(&self.get_plan().hosts[index].id, revision);
        }
        while let Some(action) = self.hosts[index].agent.poll_action() {
            match &action {
                AgentAction::Send(_, AgentToRelay::Report { report: Some(report), .. })
                    if self.hosts[index].deferred_edits.is_repeat(report) => {}
                _ => self.perform_action(index, action, now),
            }
        }
        self.update_host(index, now, |_| ());
    }

    fn send_report(&mut self, index: usize, link: LinkId, report: Option<Report>, now: Time) {
        let Some(&mut Uplink { relay_index, update_count, .. }) = self.hosts[index].find_uplink(link) else { return };
        if let Some(report) = &report {
            self.record_enforcement(index, report.get_enforced_revision());
            self.record_recovery(index, report, now);
        }
        let message = AgentToRelay::Report { update_count, report };
        self.send_to_relay(relay_index, RelayInput::AgentMessage(to_relay_link(index, link), message), now);
    }

    fn perform_action(&mut self, index: usize, action: AgentAction<EmptyIndex>, now: Time) {
        let host = &mut self.hosts[index];
        match action {
            AgentAction::Connect { link, address } => self.open_uplink(index, link, &address, now),
            AgentAction::Disconnect(link) => self.close_uplink(index, link, now),
            AgentAction::Send(link, AgentToRelay::Report { mut report, .. }) => {
                if let Some(report) = &mut report {
                    report.received = host.deferred_edits.get_confirmed_revision().unwrap_or(report.received);
                    host.deferred_edits.record_report(report);
                }
                self.send_report(index, link, report, now);
            }
            AgentAction::Send(link, message) => {
                let Some(&mut Uplink { relay_index, .. }) = host.find_uplink(link) else { return };
                self.send_to_relay(relay_index, RelayInput::AgentMessage(to_relay_link(index, link), message), now);
            }
            AgentAction::SendToWitness { address, datagram } => {
                self.hosts_by_number.extend(parse_host_number(&datagram).map(|number| (number, index)));
                self.statistics.counters.lease_requests += 1;
                self.lease_socket.queue_datagram(address, &datagram);
            }
            AgentAction::ExtendLease(_) => _ = host.first_lease_unix_time_ms.get_or_insert_with(read_unix_time_ms),
            AgentAction::BuildIndex { build, .. } => host.agent.handle_index_built(build, EmptyIndex, now),
            AgentAction::ApplyEdits(job) => host.agent.handle_edits_applied(job.run(), now),
            AgentAction::SetGates { gates, .. } => {
                for (vm, gate) in gates {
                    if gate.is_none() {
                        host.open_gates.remove(&vm);
                    } else if host.open_gates.insert(vm) {
                        host.last_opening_unix_time_ms = Some(read_unix_time_ms());
                    }
                }
            }
            AgentAction::StartTransfer { vm, epoch, peer, .. } => self.start_transfer(index, vm, epoch, &peer.host),
            AgentAction::CancelTransfer(vm) => self.cancel_transfer(index, &vm),
            AgentAction::SendHandoff { peer, handoff, .. } => self.send_handoff(index, &peer.host, handoff),
            AgentAction::ConfirmHandoff(link) => self.confirm_handoff(index, link),
            // The others concern only the datapath, the connection tables and the disk.
            _ => {}
        }
    }

    /// A host reaches only the relays of its own thread.
    fn open_uplink(&mut self, host_index: usize, link: LinkId, address: &str, now: Time) {
        let relay_index = self.get_plan().relays.iter().position(|relay| relay.address == address);
        let Some(relay_index) = relay_index.filter(|&index| !matches!(self.relays[index].state, RelayState::Killed))
        else {
            self.statistics.counters.refused_uplinks += 1;
            return self.swarm.send_event(self.thread_index, Event::UplinkClosed { host_index, link });
        };
        let id = self.get_plan().hosts[host_index].id.clone();
        self.hosts[host_index].uplinks.push(Uplink { link, relay_index, update_count: 0 });
        self.send_to_relay(relay_index, RelayInput::AgentOpened(to_relay_link(host_index, link), id), now);
    }

    pub(crate) fn close_uplink(&mut self, host_index: usize, link: LinkId, now: Time) {
        let uplinks = &mut self.hosts[host_index].uplinks;
        if let Some(position) = uplinks.iter().position(|uplink| uplink.link == link) {
            let relay_index = uplinks.remove(position).relay_index;
            self.send_to_relay(relay_index, RelayInput::AgentClosed(to_relay_link(host_index, link)), now);
        }
    }

    pub(crate) fn send_to_host(&mut self, (index, link): (usize, LinkId), message: RelayToAgent, now: Time) {
        if self.hosts[index].state != HostState::Running {
            return;
        }
        let Some(uplink) = self.hosts[index].find_uplink(link) else { return };
        if let RelayToAgent::Update(effects) = &message {
            uplink.update_count += 1;
            self.statistics.counters.updates += 1;
            self.statistics.counters.effects += effects.len() as u64;
            effects.iter().for_each(|chained| self.record_receipt(index, chained.effect.revision));
            if let Some(report) = self.hosts[index].deferred_edits.defer_update(link, effects, now).cloned() {
                self.statistics.counters.deferred_updates += 1;
                return self.send_report(index, link, Some(report), now);
            }
            self.apply_deferred_edits(index, now);
            let SimulatedHost { agent, deferred_edits, .. } = &mut self.hosts[index];
            let received = agent.get_position().map_or(Revision::ZERO, |position| position.revision);
            deferred_edits.record_early_effects(effects, received);
        }
        self.update_host(index, now, |agent| agent.handle_relay_message(link, message, now));
    }

    pub(crate) fn read_datagrams(&mut self) {
        let (datagrams, now) = (self.lease_socket.receive_datagrams(), read_authority_clock());
        for datagram in &datagrams {
            let Some(&index) = parse_host_number(datagram).and_then(|number| self.hosts_by_number.get(&number)) else {
                continue;
            };
            self.statistics.counters.lease_replies += 1;
            self.update_host(index, now, |agent| {
                let is_urgent = agent.needs_prompt_datagrams(now);
                agent.handle_lease_datagram(datagram, now);
                // Otherwise the host's own timer follows, as it does after a real agent's replies.
                if is_urgent {
                    agent.handle_timeout(now);
                }
            });
        }
    }
}
