//! Runs a thread's agent state machines.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochwall_agent_core::{Agent, AgentAction, AgentConfig, RuleIndex};
use epochwall_clock::read_authority_clock;
use epochwall_policy::{Id, RuleDelta};
use epochwall_protocol::messages::{AgentToRelay, RelayToAgent};
use epochwall_protocol::{LinkId, Revision, Time};

use crate::handoffs::Transfers;
use crate::relays::to_relay_link;
use crate::set_edits::DeferredSetEdits;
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

pub(crate) struct SimulatedHost {
    pub agent: Agent<EmptyIndex>,
    /// Each open link, with the index of its relay.
    uplinks: Vec<(LinkId, usize)>,
    pub transfers: Transfers,
    set_edits: DeferredSetEdits,
    pub open_gates: BTreeSet<Id>,
    pub first_lease_unix_time_ms: Option<u64>,
    pub last_opening_unix_time_ms: Option<u64>,
    /// The sampled wide changes that the host has received and not yet reported, oldest first.
    pub unenforced_revisions: VecDeque<Revision>,
    pub last_sampled_revision: Revision,
}

impl SimulatedHost {
    fn find_relay(&self, link: LinkId) -> Option<usize> {
        self.uplinks.iter().find(|(other, _)| *other == link).map(|&(_, relay_index)| relay_index)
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
            let plan = self.get_plan();
            let config = AgentConfig {
                host: plan.hosts[host_index].id.clone(),
                failure_domain: plan.hosts[host_index].rack.clone(),
                zone: Some(plan.zone.clone()),
                handoff_address: self.swarm.plan.handoff_address.clone(),
                seed_addresses: vec![plan.relays[host_index % plan.relays.len()].address.clone()],
                random_seed: rand::random(),
            };
            self.hosts.push(SimulatedHost {
                agent: Agent::new(config, Vec::new(), now),
                uplinks: Vec::new(),
                transfers: Transfers::default(),
                set_edits: DeferredSetEdits::default(),
                open_gates: BTreeSet::new(),
                first_lease_unix_time_ms: None,
                last_opening_unix_time_ms: None,
                unenforced_revisions: VecDeque::new(),
                last_sampled_revision: Revision::ZERO,
            });
            self.update_host(host_index, now, |_| ());
        }
    }

    /// Passes an event to a host's state machine, and carries out what it decides.
    pub(crate) fn update_host(&mut self, index: usize, now: Time, handle_event: impl FnOnce(&mut Agent<EmptyIndex>)) {
        handle_event(&mut self.hosts[index].agent);
        loop {
            while let Some(action) = self.hosts[index].agent.poll_action() {
                self.perform_action(index, action, now);
            }
            if !self.advance_incoming_transfers(index, now) {
                break;
            }
        }
        let deadline = self.hosts[index].agent.get_next_deadline().max(now + MIN_TIMER_DELAY);
        if self.timer_deadlines[index].is_none_or(|armed| deadline < armed) {
            self.timer_deadlines[index] = Some(deadline);
            self.timers.push(Reverse((deadline, index)));
        }
    }

    fn perform_action(&mut self, index: usize, action: AgentAction<EmptyIndex>, now: Time) {
        let host = &mut self.hosts[index];
        match action {
            AgentAction::Connect { link, address } => self.open_uplink(index, link, &address, now),
            AgentAction::Disconnect(link) => self.close_uplink(index, link, now),
            AgentAction::Send(link, message) => {
                let Some(relay_index) = host.find_relay(link) else { return };
                if let AgentToRelay::Report { report: Some(report), .. } = &message {
                    host.set_edits.record_report(report);
                    self.record_enforcement(index, report.get_enforced_revision());
                }
                self.relays[relay_index].relay.handle_agent_message(to_relay_link(index, link), message, now);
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
        let Some(relay_index) = self.get_plan().relays.iter().position(|relay| relay.address == address) else {
            self.statistics.counters.refused_uplinks += 1;
            return self.swarm.send_event(self.thread_index, Event::UplinkClosed { host_index, link });
        };
        let id = self.get_plan().hosts[host_index].id.clone();
        self.hosts[host_index].uplinks.push((link, relay_index));
        self.relays[relay_index].relay.handle_agent_link_opened(to_relay_link(host_index, link), id, now);
    }

    pub(crate) fn close_uplink(&mut self, host_index: usize, link: LinkId, now: Time) {
        for (_, relay_index) in self.hosts[host_index].uplinks.extract_if(.., |(other, _)| *other == link) {
            self.relays[relay_index].relay.handle_agent_link_closed(to_relay_link(host_index, link), now);
        }
    }

    pub(crate) fn send_to_host(&mut self, (index, link): (usize, LinkId), mut message: RelayToAgent, now: Time) {
        if self.hosts[index].find_relay(link).is_none() {
            return;
        }
        if let RelayToAgent::Update(effects) = &mut message {
            self.statistics.counters.updates += 1;
            self.statistics.counters.effects += effects.len() as u64;
            effects.iter().for_each(|chained| self.record_receipt(index, chained.effect.revision));
            let SimulatedHost { agent, set_edits, .. } = &mut self.hosts[index];
            let received = agent.get_position().map_or(Revision::ZERO, |position| position.revision);
            self.statistics.counters.deferred_set_edits += set_edits.rewrite_effects(effects, received);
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
