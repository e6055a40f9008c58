//! The thread that passes every event other than an entry to the state machine, so that no other thread waits for its lock.

use std::sync::Arc;

use epochwall_lease::WitnessToStore;
use epochwall_policy::Id;
use epochwall_protocol::messages::{RelayToStore, SetKind};
use epochwall_protocol::{LinkId, Time};
use epochwall_store_core::leader::{Condition, Resolution, WatchId};
use epochwall_store_core::shard::ToLeader;
use epochwall_transport::Sender;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::Machine;
use crate::machine::StoreCore;
use crate::threads::wait_for_inputs;
use crate::watches::Watcher;

pub(crate) enum Input {
    RelayOpened {
        link: LinkId,
        id: Id,
        is_embedded: bool,
        sender: Sender,
    },
    WitnessOpened {
        link: LinkId,
        id: Id,
        kind: SetKind,
    },
    LinkClosed(LinkId),
    /// The permit is released once the actions of the message are carried out.
    Relay(LinkId, RelayToStore, OwnedSemaphorePermit),
    Witness(LinkId, WitnessToStore, OwnedSemaphorePermit),
    Shard(Vec<ToLeader>),
    /// The sender is dropped unless this node leads.
    Watch(WatchId, Condition, oneshot::Sender<Resolution>),
    Unwatch(WatchId, Condition),
}

impl Machine {
    pub(crate) async fn run_coordinator(self: Arc<Self>, mut receiver: UnboundedReceiver<Input>) {
        let (mut inputs, mut permits) = (Vec::new(), Vec::new());
        self.update(|_, _| ());
        loop {
            let has_timer_expired = wait_for_inputs(&mut receiver, &mut inputs, &self.timer).await;
            self.update_in_slices(inputs.drain(..), |core, input, now| permits.extend(core.handle_input(input, now)));
            permits.clear();
            if has_timer_expired {
                self.update(|core, now| {
                    core.timer_deadline = None;
                    core.node.handle_timeout(now);
                });
            }
        }
    }

    pub(crate) fn send_input(&self, input: Input) {
        // The coordinator runs for as long as the process.
        let _ = self.inputs.send(input);
    }
}

impl StoreCore {
    fn handle_input(&mut self, input: Input, now: Time) -> Option<OwnedSemaphorePermit> {
        match input {
            Input::RelayOpened { link, id, is_embedded, sender } => {
                if !sender.carries_extensions() {
                    self.outdated_relays.insert(link);
                }
                self.relay_senders.insert(link, sender);
                self.node.handle_relay_link_opened(link, id, is_embedded, now);
            }
            Input::WitnessOpened { link, id, kind } => self.node.handle_witness_link_opened(link, id, kind),
            Input::LinkClosed(link) => {
                self.outdated_relays.remove(&link);
                self.relay_senders.remove(&link);
                self.node.handle_link_closed(link, now);
            }
            Input::Relay(link, message, permit) => {
                self.node.handle_relay_message(link, message, now);
                return Some(permit);
            }
            Input::Witness(link, message, permit) => {
                self.node.handle_witness_message(link, &message, now);
                return Some(permit);
            }
            Input::Shard(messages) => {
                messages.into_iter().for_each(|message| self.node.handle_shard_message(message, now));
            }
            Input::Watch(id, condition, sender) => {
                let (leader, replica) = self.node.get_leader_mut()?;
                leader.watch(replica, id, condition);
                self.watchers.insert(id, Watcher::Caller(sender));
            }
            Input::Unwatch(id, condition) => {
                self.watchers.remove(&id);
                let (leader, replica) = self.node.get_leader_mut()?;
                leader.unwatch(replica, id, &condition);
            }
        }
        None
    }
}
