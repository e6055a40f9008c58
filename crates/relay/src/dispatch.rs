//! Carries out the state machine's actions. A socket write takes far longer than deciding on it, so writes happen
//! outside the lock: a few on the calling thread, which saves a wake-up, and the rest on the workers in parallel.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::messages::{RelayToAgent, RelayToLeader};
use epochwall_protocol::relay::{Relay, RelayAction};
use epochwall_protocol::{LinkId, Time};
use epochwall_transport::Sender;

use crate::throttle::Throttle;
use crate::witness_client::WitnessClients;
use crate::workers::IdleWorkers;
use crate::{RelayNode, read_clock};

/// The number of updates, and of other messages, that a thread takes for each acquisition of the lock.
const WRITE_BATCH_SIZE: usize = 8;

type AgentMessages = Vec<(Sender, RelayToAgent)>;

pub(crate) struct Core {
    pub relay: Relay,
    senders: HashMap<LinkId, Sender>,
    /// One for each host that has ever connected.
    throttles: HashMap<Id, Arc<Throttle>>,
    throttles_by_link: HashMap<LinkId, Arc<Throttle>>,
    next_link: LinkId,
    /// Messages for agents, apart from updates, which stay in the state machine until a thread is ready to write them.
    outbox: VecDeque<(Sender, RelayToAgent)>,
    witness_clients: WitnessClients,
    idle_workers: IdleWorkers,
}

impl Core {
    pub fn new(relay: Relay, worker_count: usize) -> Self {
        let (senders, throttles, throttles_by_link, outbox, witness_clients) = Default::default();
        Self {
            relay,
            senders,
            throttles,
            throttles_by_link,
            next_link: 0,
            outbox,
            witness_clients,
            idle_workers: IdleWorkers::new(worker_count),
        }
    }

    fn count_waiting_messages(&self) -> usize {
        self.outbox.len() + self.relay.count_queued_updates()
    }

    fn take_updates(&mut self, messages: &mut AgentMessages, now: Time) {
        for (link, batch) in std::iter::from_fn(|| self.relay.poll_update(now)).take(WRITE_BATCH_SIZE) {
            let Some(sender) = self.senders.get(&link) else { continue };
            messages.extend(batch.into_iter().map(|message| (sender.clone(), message)));
        }
    }

    fn take_outbox(&mut self, messages: &mut AgentMessages) {
        messages.extend(self.outbox.drain(..self.outbox.len().min(WRITE_BATCH_SIZE)));
    }
}

impl RelayNode {
    /// Passes an event to the state machine, and carries out what it decides.
    pub fn update<T>(self: &Arc<Self>, handle_event: impl FnOnce(&mut Relay, Time) -> T) -> T {
        self.update_as_worker(None, handle_event).0
    }

    /// Like [`Self::update`]. Also returns whether messages still wait, in which case `worker` must call again.
    pub(crate) fn update_as_worker<T>(
        self: &Arc<Self>,
        worker: Option<usize>,
        handle_event: impl FnOnce(&mut Relay, Time) -> T,
    ) -> (T, bool) {
        let mut core = self.core.lock();
        let (waiting_count, now) = (core.count_waiting_messages(), read_clock());
        let result = handle_event(&mut core.relay, now);
        let (mut messages, mut leader_messages) = (Vec::new(), Vec::new());
        while let Some(action) = core.relay.poll_action() {
            self.start_action(&mut core, action, &mut messages, &mut leader_messages);
        }
        // Work that was already waiting has its workers. Another thread helps only with what its event has added.
        if worker.is_some() || core.count_waiting_messages() > waiting_count {
            core.take_updates(&mut messages, now);
            core.take_outbox(&mut messages);
        }
        let waiting_count = core.count_waiting_messages();
        worker.into_iter().for_each(|index| core.idle_workers.set_idle(index, waiting_count == 0));
        let needed_workers = core.idle_workers.take_needed(waiting_count);
        drop(core);
        needed_workers.into_iter().for_each(|index| self.workers[index].wake());
        leader_messages.into_iter().for_each(|(sender, message)| sender.send(&message));
        write_messages(&mut messages);
        (result, waiting_count > 0)
    }

    fn start_action(
        self: &Arc<Self>,
        core: &mut Core,
        action: RelayAction,
        messages: &mut AgentMessages,
        leader_messages: &mut Vec<(Sender, RelayToLeader)>,
    ) {
        match action {
            // The worker that read the fetch encodes the reply before it reads on, so fetches cannot fill the outbox.
            RelayAction::SendToAgent(link, RelayToAgent::Policy { history, id, version, rules }) => {
                core.throttles_by_link.get(&link).inspect(|throttle| throttle.charge_policy(rules.get_encoded_size()));
                let policy = RelayToAgent::Policy { history, id, version, rules };
                messages.extend(core.senders.get(&link).map(|sender| (sender.clone(), policy)));
            }
            RelayAction::SendToAgent(link, message) => {
                core.outbox.extend(core.senders.get(&link).map(|sender| (sender.clone(), message)));
            }
            RelayAction::CloseAgentLink(link) => core.senders.get(&link).into_iter().for_each(Sender::close),
            // Written under the lock, so that no other thread's message overtakes it.
            RelayAction::SendToLeader(link, hello @ RelayToLeader::Hello(_)) => {
                core.senders.get(&link).into_iter().for_each(|sender| sender.send(&hello));
            }
            RelayAction::SendToLeader(link, message) => {
                leader_messages.extend(core.senders.get(&link).map(|sender| (sender.clone(), message)));
            }
            RelayAction::AskWitness(witness, request) => core.witness_clients.send_request(self, witness, request),
            RelayAction::LoadSnapshot => drop(self.runtime.spawn(self.clone().load_snapshot())),
            RelayAction::SetRevokedSerials(serials) => self.endpoint.set_revoked_serials(serials.into_iter().collect()),
        }
    }

    pub(crate) fn register_link(&self, sender: Sender) -> LinkId {
        let mut core = self.core.lock();
        let link = core.next_link;
        core.next_link += 1;
        core.senders.insert(link, sender);
        link
    }

    pub(crate) fn register_throttle(&self, link: LinkId, host: Id) -> Arc<Throttle> {
        let mut core = self.core.lock();
        let throttle = core.throttles.entry(host).or_default().clone();
        core.throttles_by_link.insert(link, throttle.clone());
        throttle
    }

    pub(crate) fn unregister_link(&self, link: LinkId) {
        let mut core = self.core.lock();
        core.senders.remove(&link);
        core.throttles_by_link.remove(&link);
    }
}

fn write_messages(messages: &mut AgentMessages) {
    for (sender, message) in messages.drain(..) {
        match message {
            RelayToAgent::Policy { .. } => sender.send_bulk(&message),
            _ => sender.send(&message),
        }
    }
}
