//! One agent with a relay of its own. Messages between the two arrive at once.

use std::collections::VecDeque;
use std::fmt::{self, Write};
use std::hash::{DefaultHasher, Hasher};

use az::Az;
use epochwall_agent_core::{Agent, AgentAction, AgentConfig};
use epochwall_lease::LeaseTable;
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::messages::{
    AgentToRelay, Handoff, RelayToAgent, RelayToStore, Report, SessionSecret, StoreToRelay,
};
use epochwall_protocol::{LinkId, Location, Revision, Time};
use epochwall_relay_core::{Relay, RelayAction, RelayConfig};

use super::leases::answer_request;
use super::world::{Delivery, NOW};
use crate::oracle::{ConnectionTables, Oracle};
use crate::workload::{LinearIndex, parse_id};

const AGENT_LINK: LinkId = 0;
const STORE_LINK: LinkId = 1;
const RELAY_ADDRESS: &str = "relay";

#[derive(Clone, Debug)]
pub(super) struct Host {
    pub id: Id,
    pub agent: Agent<LinearIndex>,
    relay: Relay,
    /// Advances only to fire a timeout.
    pub now: Time,
    pub builds: VecDeque<(u64, RuleSet)>,
    /// The revision that the last report had received, if a gate lacked it.
    pub lagging_revision: Option<Revision>,
    /// Set by [`Self::exchange_messages`].
    pub fingerprint: u64,
    index: usize,
    process_count: u8,
    secrets: Vec<SessionSecret>,
}

pub(super) enum Output {
    ToStore(RelayToStore),
    Handoff(Delivery),
    /// Names the delivery that the agent was given as its link.
    Confirmation(usize),
}

impl Host {
    pub fn new(index: usize, oracle: &mut Oracle) -> Self {
        let id = parse_id(&format!("host-{index}"));
        let location = Location { address: RELAY_ADDRESS.into(), failure_domain: String::new(), zone: None };
        let mut relay = Relay::new(RelayConfig { location, capacity: 1, body_cache_limit_bytes: 0 });
        relay.handle_store_link_opened(STORE_LINK, parse_id("store"), NOW);
        oracle.record_start(index, id.clone(), ConnectionTables::new());
        let agent = Agent::new(build_config(&id, 0), Vec::new(), NOW);
        let (builds, secrets) = Default::default();
        Self {
            id,
            agent,
            relay,
            now: NOW,
            builds,
            lagging_revision: None,
            fingerprint: 0,
            index,
            process_count: 0,
            secrets,
        }
    }

    pub fn restart(&mut self, is_graceful: bool, oracle: &mut Oracle) {
        self.process_count += 1;
        self.builds.clear();
        self.lagging_revision = None;
        self.relay.handle_agent_link_closed(AGENT_LINK, NOW);
        let (config, mut tables) = (build_config(&self.id, self.process_count), oracle.record_exit(self.index));
        if is_graceful {
            self.agent = Agent::resume(config, self.agent.save(), self.now);
        } else {
            tables.clear();
            self.agent = Agent::new(config, self.secrets.clone(), self.now);
            self.agent.record_table_loss(self.now);
        }
        oracle.record_start(self.index, self.id.clone(), tables);
    }

    /// Runs until neither machine has an action left.
    pub fn exchange_messages(&mut self, leases: &LeaseTable, oracle: &mut Oracle) -> Vec<Output> {
        let mut outputs = Vec::new();
        loop {
            if let Some(action) = self.agent.poll_action() {
                outputs.extend(self.perform_action(action, leases, oracle));
            } else if let Some(action) = self.relay.poll_action(NOW) {
                match action {
                    RelayAction::SendToAgent(_, message) => self.deliver(message),
                    RelayAction::SendBodyToAgent(_, bytes) => {
                        self.deliver(epochwall_encoding::decode(&bytes).expect("a body decodes"))
                    }
                    RelayAction::SendToStore(_, message) => outputs.push(Output::ToStore(message)),
                    action => panic!("a relay with one host has no reason for {action:?}"),
                }
            } else if let Some((_, message)) = self.relay.poll_update(NOW) {
                self.deliver(message);
            } else {
                break;
            }
        }
        // The relay's state follows from the agent's.
        let mut hasher = CounterFreeHasher::default();
        write!(hasher, "{:?}", (&self.agent, self.now)).expect("hashing cannot fail");
        self.fingerprint = hasher.inner.finish();
        outputs
    }

    pub fn receive_store_message(&mut self, message: StoreToRelay) {
        self.relay.handle_store_message(STORE_LINK, message, NOW);
    }

    fn deliver(&mut self, message: RelayToAgent) {
        self.agent.handle_relay_message(AGENT_LINK, message, self.now);
    }

    fn perform_action(
        &mut self,
        action: AgentAction<LinearIndex>,
        leases: &LeaseTable,
        oracle: &mut Oracle,
    ) -> Option<Output> {
        let session = self.agent.get_session_key();
        let is_live = session.is_some_and(|key| oracle.ledger.sessions.get(&self.id) == Some(&key.id));
        let convert_deadline = |deadline| if is_live && deadline > Time::ZERO { Time::MAX } else { Time::ZERO };
        match action {
            AgentAction::Connect { .. } => self.relay.handle_agent_link_opened(AGENT_LINK, self.id.clone(), NOW),
            AgentAction::Send(_, message) => {
                oracle.record_message(self.index, &message);
                if let AgentToRelay::Report { report, .. } = &message {
                    let is_lagging = |report: &&Report| !report.lagging.is_empty();
                    self.lagging_revision = report.as_ref().filter(is_lagging).map(|report| report.received);
                }
                self.relay.handle_agent_message(AGENT_LINK, message, NOW);
            }
            // The agent of an expired session believes in its lease too, but the oracle treats it as void.
            AgentAction::SendToWitness { datagram, .. } => {
                oracle.record_lease_request(self.index, &datagram);
                if let Some(reply) = answer_request(leases, &datagram) {
                    self.agent.handle_lease_datagram(&reply, self.now);
                    self.agent.handle_timeout(self.now);
                }
            }
            AgentAction::StoreSecrets(secrets) => self.secrets = secrets,
            AgentAction::BuildIndex { build, rules, .. } => self.builds.push_back((build, rules)),
            AgentAction::ApplyEdits(_) | AgentAction::ApplyDelta(_) => {
                unreachable!("no policy of the model is large enough for a job")
            }
            AgentAction::CreateTable(vm) => drop(oracle.get_tables(self.index).insert(vm, Default::default())),
            AgentAction::DropTable(vm) => drop(oracle.get_tables(self.index).remove(&vm)),
            AgentAction::SetGates { lease_deadline, gates } => {
                gates.iter().for_each(|(vm, _)| self.apply_table_label(vm, oracle));
                oracle.record_gates(self.index, session, convert_deadline(lease_deadline), gates, NOW);
            }
            AgentAction::ReplaceIndexes(replacements) => {
                oracle.record_replacements(self.index, session, replacements, NOW)
            }
            AgentAction::ExtendLease(deadline) => {
                oracle.record_gates(self.index, session, convert_deadline(deadline), Vec::new(), NOW);
            }
            AgentAction::StartTransfer { vm, epoch, .. } => self.agent.handle_peer_contacted(&vm, epoch, self.now),
            AgentAction::SendHandoff { peer, handoff } => return Some(self.send_handoff(peer.host, handoff, oracle)),
            AgentAction::ConfirmHandoff(link) => return Some(Output::Confirmation(link.az::<usize>())),
            AgentAction::Disconnect(_) => panic!("the link of {} timed out", self.id),
            AgentAction::LabelTable { vm, .. } => self.apply_table_label(&vm, oracle),
            AgentAction::RecordLoss { vm, .. } => {
                let epoch = self.agent.get_table_label(&vm).map(|label| label.epoch).unwrap_or_default();
                oracle.get_tables(self.index).entry(vm).and_modify(|table| table.record_loss(epoch));
            }
            AgentAction::MarkOutdated { .. }
            | AgentAction::RecordUnknownRules { .. }
            | AgentAction::ConfirmRestoredTable { .. }
            | AgentAction::CancelTransfer(_)
            | AgentAction::SetRevokedSerials(_)
            | AgentAction::SetWitnesses(_) => {}
        }
        None
    }

    fn apply_table_label(&self, vm: &Id, oracle: &mut Oracle) {
        if let Some((table, label)) = oracle.get_tables(self.index).get_mut(vm).zip(self.agent.get_table_label(vm)) {
            table.apply_label(label, self.now);
        }
    }

    fn send_handoff(&self, target: Id, handoff: Handoff, oracle: &mut Oracle) -> Output {
        oracle.record_handoff(self.index, &handoff);
        let table = oracle.get_tables(self.index)[&handoff.vm].clone();
        Output::Handoff(Delivery { source: self.index, target, handoff, table })
    }
}

fn build_config(host: &Id, process_count: u8) -> AgentConfig {
    let random_seed = epochwall_protocol::compute_digest(format!("{host}/{process_count}").as_bytes());
    let (failure_domain, handoff_address) = Default::default();
    AgentConfig {
        zone: None,
        host: host.clone(),
        failure_domain,
        handoff_address,
        seed_addresses: vec![RELAY_ADDRESS.into()],
        random_seed,
    }
}

/// Hashes `Debug` output without the values of the fields that only number the messages of a link. Those arrive at once
/// and in order here, so states that differ in nothing else behave alike. Hashing them too would only slow the search.
#[derive(Default)]
struct CounterFreeHasher {
    inner: DefaultHasher,
    is_in_counter: bool,
}

impl Write for CounterFreeHasher {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        if !(self.is_in_counter && text.starts_with(|first: char| first.is_ascii_digit())) {
            self.inner.write(text.as_bytes());
        }
        self.is_in_counter = matches!(text, "sequence" | "update_count") || self.is_in_counter && text == ": ";
        Ok(())
    }
}
