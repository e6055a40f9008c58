//! A store node with its shards and its relays' queues on one thread, for the simulation, the models and tests.

use std::collections::VecDeque;
use std::time::Duration;

use epochwall_protocol::Time;
use epochwall_protocol::messages::StoreToRelay;

use crate::leader::{LeaderConfig, LeaderView};
use crate::shard::{Shard, ShardAction, ShardIndex, ShardReader, ToLeader, ToShard};
use crate::{RelayQueues, Replica, StoreAction, StoreNode};

/// Messages in order, each with the time of its arrival.
#[derive(Clone, Debug)]
struct Channel<T>(VecDeque<(Time, T)>);

impl<T> Channel<T> {
    fn get_next_arrival(&self) -> Option<Time> {
        self.0.front().map(|(time, _)| *time)
    }

    fn pop_message(&mut self, now: Time) -> Option<T> {
        self.0.pop_front_if(|(time, _)| *time <= now).map(|(_, message)| message)
    }
}

#[derive(Clone, Debug)]
struct ShardThread {
    shard: Shard,
    input: Channel<ToShard>,
    output: Channel<ToLeader>,
    /// Of each further message, in each direction.
    delay: Duration,
    is_paused: bool,
}

/// Its [`Self::poll_action`] never returns [`StoreAction::SendToShard`].
#[derive(Clone, Debug)]
pub struct ShardedNode {
    node: StoreNode,
    shards: ShardThreads,
    queues: RelayQueues,
}

#[derive(Clone, Debug)]
struct ShardThreads(Vec<ShardThread>);

impl ShardReader for ShardThreads {
    fn read_shard(&self, index: ShardIndex, read: &mut dyn FnMut(&Shard)) {
        read(&self.0[index].shard);
    }
}

impl std::ops::Deref for ShardedNode {
    type Target = StoreNode;

    fn deref(&self) -> &StoreNode {
        &self.node
    }
}

impl std::ops::DerefMut for ShardedNode {
    fn deref_mut(&mut self) -> &mut StoreNode {
        &mut self.node
    }
}

impl ShardedNode {
    /// Messages between the leader and its shards arrive within the [`Self::poll_action`] that sends them.
    pub fn new(config: LeaderConfig, effect_log_limit_bytes: usize) -> Self {
        let thread = ShardThread {
            shard: Shard::default(),
            input: Channel(VecDeque::new()),
            output: Channel(VecDeque::new()),
            delay: Duration::ZERO,
            is_paused: false,
        };
        let shards = ShardThreads(vec![thread; config.shard_count.get()]);
        Self { node: StoreNode::new(config, effect_log_limit_bytes), shards, queues: RelayQueues::default() }
    }

    pub fn set_shard_delay(&mut self, shard: ShardIndex, delay: Duration) {
        self.shards.0[shard].delay = delay;
    }

    /// A paused shard handles no message and no timeout.
    pub fn set_shard_paused(&mut self, shard: ShardIndex, is_paused: bool) {
        self.shards.0[shard].is_paused = is_paused;
    }

    pub fn get_leader(&self) -> Option<(LeaderView<'_>, &Replica)> {
        self.node.view_leader(&self.shards)
    }

    /// Also passes on the messages that have arrived by `now`.
    pub fn poll_action(&mut self, now: Time) -> Option<StoreAction> {
        loop {
            match self.node.poll_action() {
                Some(StoreAction::SendToShard(index, message)) => {
                    let thread = &mut self.shards.0[index];
                    thread.input.0.push_back((now + thread.delay, message));
                }
                Some(action) => return Some(action),
                None if self.pass_messages(now) => {}
                None => break,
            }
        }
        let (link, batch) = self.queues.take_batch(now)?;
        Some(StoreAction::SendToRelay(link, StoreToRelay::Deliver(batch)))
    }

    /// Returns when [`Self::handle_timeout`] is next due. Any other call can change it.
    pub fn get_next_deadline(&self) -> Time {
        let threads = self.shards.0.iter();
        let running = threads.clone().filter(|thread| !thread.is_paused);
        (running.flat_map(|thread| [thread.input.get_next_arrival(), thread.shard.get_next_deadline()]))
            .chain(threads.map(|thread| thread.output.get_next_arrival()))
            .chain([self.queues.get_next_deadline()])
            .flatten()
            .fold(self.node.get_next_deadline(), Time::min)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.pass_messages(now);
        self.node.handle_timeout(now);
        for thread in self.shards.0.iter_mut().filter(|thread| !thread.is_paused) {
            thread.shard.handle_timeout(now);
        }
    }

    /// Returns whether the leader got a message.
    fn pass_messages(&mut self, now: Time) -> bool {
        let mut has_message = false;
        for thread in &mut self.shards.0 {
            loop {
                while let Some(action) = thread.shard.poll_action() {
                    match action {
                        ShardAction::Deliver(link, delivery) => self.queues.push_delivery(link, delivery),
                        ShardAction::SendToLeader(message) => thread.output.0.push_back((now + thread.delay, message)),
                    }
                }
                let Some(message) = (!thread.is_paused).then(|| thread.input.pop_message(now)).flatten() else { break };
                thread.shard.handle_message(message, now);
            }
            while let Some(message) = thread.output.pop_message(now) {
                self.node.handle_shard_message(message, now);
                has_message = true;
            }
        }
        has_message
    }
}
