//! Carries out the state machine's actions. A socket write takes far longer than deciding on it, so writes happen
//! outside the lock: a few on the calling thread, which saves a wake-up, and the rest on the workers in parallel.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use epochwall_clock::read_authority_clock;
use epochwall_encoding::Encoded;
use epochwall_policy::Id;
use epochwall_protocol::messages::{RelayToAgent, RelayToStore};
use epochwall_protocol::{LinkId, Time};
use epochwall_relay_core::{Relay, RelayAction};
use epochwall_transport::{Outbox, Sender};

use crate::RelayNode;
use crate::throttle::Throttle;
use crate::update_encoder::encode_message;
use crate::workers::IdleWorkers;

/// The number of updates, and of other messages, that a thread takes for each acquisition of the lock.
const WRITE_BATCH_SIZE: usize = 8;
/// With fewer hosts, each writes an effect's position to its disk at once.
const SHARED_HOST_COUNT: u32 = 8;

enum AgentMessage {
    Control(RelayToAgent),
    Body(Encoded),
}

pub(crate) struct RelayCore {
    pub relay: Relay,
    pub timer_deadline: Option<Time>,
    senders: HashMap<LinkId, Sender>,
    /// One for each host that has ever connected.
    throttles: HashMap<Id, Arc<Throttle>>,
    throttles_by_link: HashMap<LinkId, Arc<Throttle>>,
    next_link: LinkId,
    /// Messages for agents, apart from updates, which stay in the state machine until a thread is ready to write them.
    agent_outbox: VecDeque<(Sender, AgentMessage)>,
    store_outbox: Outbox<RelayToStore>,
    idle_workers: IdleWorkers,
}

impl RelayCore {
    pub fn new(relay: Relay, worker_count: usize) -> Self {
        Self {
            relay,
            timer_deadline: None,
            senders: HashMap::new(),
            throttles: HashMap::new(),
            throttles_by_link: HashMap::new(),
            next_link: 0,
            agent_outbox: VecDeque::new(),
            store_outbox: Outbox::default(),
            idle_workers: IdleWorkers::new(worker_count),
        }
    }

    fn count_waiting_messages(&self) -> usize {
        self.agent_outbox.len() + self.relay.count_queued_updates()
    }

    /// Returns the next batch of writes, updates first.
    fn take_messages(&mut self, now: Time) -> Vec<(Sender, AgentMessage)> {
        let mut messages = Vec::with_capacity(self.count_waiting_messages().min(WRITE_BATCH_SIZE));
        for (link, effects, host_count) in std::iter::from_fn(|| self.relay.poll_effects(now)).take(WRITE_BATCH_SIZE) {
            let Some(sender) = self.senders.get(&link) else { continue };
            let update = match host_count >= SHARED_HOST_COUNT && sender.carries_extensions() {
                true => RelayToAgent::SharedUpdate(effects, host_count),
                false => RelayToAgent::Update(effects),
            };
            messages.push((sender.clone(), AgentMessage::Control(update)));
        }
        messages.extend(self.agent_outbox.drain(..self.agent_outbox.len().min(WRITE_BATCH_SIZE)));
        messages
    }

    fn queue_agent_message(&mut self, link: LinkId, message: AgentMessage) {
        self.agent_outbox.extend(self.senders.get(&link).map(|sender| (sender.clone(), message)));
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
        let (backlog_count, now) = (core.count_waiting_messages(), read_authority_clock());
        let result = handle_event(&mut core.relay, now);
        while let Some(action) = core.relay.poll_action(now) {
            self.start_action(&mut core, action);
        }
        // Work that was already waiting has its workers. Another thread helps only with what its event has added.
        let should_write = worker.is_some() || core.count_waiting_messages() > backlog_count;
        let messages = if should_write { core.take_messages(now) } else { Vec::new() };
        if let Some(deadline) = core.relay.get_next_deadline() {
            self.timer.advance_deadline(&mut core.timer_deadline, deadline, now);
        }
        let waiting_count = core.count_waiting_messages();
        if let Some(index) = worker {
            core.idle_workers.set_idle(index, waiting_count == 0);
        }
        let needed_workers = core.idle_workers.take_needed(waiting_count);
        Outbox::write_messages(&mut core, |core| &mut core.store_outbox);
        drop(core);
        needed_workers.into_iter().for_each(|index| self.workers[index].wake());
        for (sender, message) in messages {
            match message {
                AgentMessage::Control(message) => sender.send_encoded(encode_message(&message)),
                AgentMessage::Body(encoded) => sender.send_bulk_encoded(encoded),
            }
        }
        (result, waiting_count > 0)
    }

    fn start_action(&self, core: &mut RelayCore, action: RelayAction) {
        match action {
            RelayAction::SendToAgent(link, RelayToAgent::DirectoryDelta(_))
                if core.senders.get(&link).is_some_and(|sender| !sender.carries_extensions()) =>
            {
                let directory = RelayToAgent::Directory(core.relay.get_directory());
                core.queue_agent_message(link, AgentMessage::Control(directory));
            }
            RelayAction::SendToAgent(link, message) => core.queue_agent_message(link, AgentMessage::Control(message)),
            RelayAction::SendBodyToAgent(link, encoded) => {
                if let Some(throttle) = core.throttles_by_link.get(&link) {
                    throttle.charge_body(&encoded);
                }
                core.queue_agent_message(link, AgentMessage::Body(encoded));
            }
            RelayAction::CloseAgentLink(link) => {
                if let Some(sender) = core.senders.get(&link) {
                    sender.close();
                }
            }
            RelayAction::SendToStore(link, message) => {
                if let Some(sender) = core.senders.get(&link) {
                    core.store_outbox.push_message(sender.clone(), message);
                }
            }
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
