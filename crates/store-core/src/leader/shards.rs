//! The leader's messages to its shards.

use std::collections::VecDeque;

use epochwall_protocol::HostIndex;

use crate::StoreAction;
use crate::shard::messages::{Generation, ShardCommand};
use crate::shard::{Partition, ShardCount, ShardIndex, ToShard};

#[derive(Clone, Debug)]
pub(super) struct ShardLinks {
    pub count: ShardCount,
    /// Of the leader. A message of another generation is from shards that it did not start.
    pub generation: Generation,
    queue: VecDeque<(ShardIndex, ShardCommand)>,
}

impl ShardLinks {
    pub fn new(count: ShardCount, generation: Generation) -> Self {
        Self { count, generation, queue: VecDeque::new() }
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        let count = self.count;
        (0..count.get()).map(move |index| Partition { count, index })
    }

    pub fn send_command(&mut self, shard: ShardIndex, command: ShardCommand) {
        self.queue.push_back((shard, command));
    }

    pub fn send_for_host(&mut self, host: HostIndex, command: ShardCommand) {
        self.send_command(self.count.get_shard(host), command);
    }

    pub fn broadcast_command(&mut self, command: &ShardCommand) {
        (0..self.count.get()).for_each(|shard| self.send_command(shard, command.clone()));
    }

    pub fn poll_action(&mut self) -> Option<StoreAction> {
        self.queue.pop_front().map(|(shard, command)| StoreAction::SendToShard(shard, ToShard(command)))
    }
}
