//! Starts and stops nodes, and injects faults.

use std::time::Duration;

use rand::seq::SliceRandom;

use super::{Clock, Cluster, Input, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    /// The process is killed.
    Crash,
    /// Connections vanish silently, the clock restarts, and an agent's secrets are lost.
    PowerLoss,
    /// An agent closes its gates and asks to end its session. It does not wait for the answer.
    Shutdown,
    /// An agent passes its session to the next process.
    Upgrade,
}

/// A condition that lasts until it is repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Stopped(NodeId, Exit),
    /// The node handles no event. An agent's workers still forward under the gates that it last published.
    Paused(NodeId),
    /// Nothing that the first node sends reaches the second.
    Blocked(NodeId, NodeId),
    /// The node neither sends nor receives.
    Isolated(NodeId),
    /// The nodes in the bit mask and the others cannot reach each other.
    Partitioned(u64),
    /// A leader commits nothing, and stays the leader.
    StalledDisk(NodeId),
    /// A store node applies nothing.
    StalledApply(NodeId),
    /// A store node's shard with this index handles no message and no timeout.
    StalledShard(NodeId, usize),
    /// A store node's proposals wait before they reach its log, possibly until a later term.
    StalledProposals(NodeId),
    StalledBuilds(NodeId),
    /// An agent finishes no build of a policy that is too large to travel as an edit.
    StalledLargeBuilds(NodeId),
    /// Each message from this relay to an agent takes 2 to 3 s longer.
    SlowRelay(NodeId),
    /// This relay completes one handshake with an agent in this many milliseconds. The others queue, and may time out.
    SlowHandshakes(NodeId, u16),
    /// This relay sends one update in this many milliseconds, and answers pings at once.
    SlowUpdates(NodeId, u16),
    /// Each message on a link of this node takes this many milliseconds longer, in each direction. Datagrams do not.
    Delayed(NodeId, u16),
    /// The same for the datagrams from and to this node.
    DelayedDatagrams(NodeId, u16),
    /// A second agent runs with this host's certificate, on another machine.
    Duplicated(NodeId),
}

impl Cluster {
    pub fn inject(&mut self, fault: Fault) {
        self.trace(0, format_args!("FAULT {fault:?}"));
        self.faults.insert(fault);
        match fault {
            Fault::Stopped(node, exit) => self.stop_node(node, exit),
            Fault::Paused(node) => self.nodes[node].is_paused = self.nodes[node].is_running,
            Fault::Duplicated(host) => self.start_node(host + self.config.host_count),
            _ => self.update_reachability(),
        }
    }

    pub fn inject_for(&mut self, fault: Fault, duration: Duration) {
        self.inject(fault);
        self.repairs.insert((self.now + duration, fault));
    }

    pub fn repair(&mut self, fault: Fault) {
        if !self.faults.remove(&fault) {
            return;
        }
        self.trace(0, format_args!("REPAIR {fault:?}"));
        match fault {
            Fault::Stopped(node, _) if node < self.list_hosts().end => self.start_node(node),
            Fault::Stopped(node, _) if self.has_fault(Fault::Duplicated(node - self.config.host_count)) => {
                self.start_node(node);
            }
            Fault::Paused(node) => self.nodes[node].is_paused = false,
            Fault::Duplicated(host) => self.stop_node(host + self.config.host_count, Exit::Crash),
            Fault::StalledShard(node, _) if self.nodes[node].is_running => {
                self.schedule_soon(node, Input::ResumeShards)
            }
            _ => self.update_reachability(),
        }
        self.release_held_events();
    }

    pub fn list_faults(&self) -> Vec<Fault> {
        self.faults.iter().copied().collect()
    }

    pub fn repair_all(&mut self) {
        self.repairs.clear();
        self.faults.clone().into_iter().for_each(|fault| self.repair(fault));
    }

    pub fn restart_node(&mut self, node: NodeId, exit: Exit) {
        self.inject(Fault::Stopped(node, exit));
        self.repair(Fault::Stopped(node, exit));
    }

    pub fn has_fault(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    /// Returns false while a fault that `create_fault` builds limits the node's rate of work. Otherwise the caller does that work.
    pub(super) fn claim_turn(&mut self, node: NodeId, create_fault: fn(NodeId, u16) -> Fault) -> bool {
        let mut faults = self.faults.range(create_fault(node, 0)..=create_fault(node, u16::MAX));
        let Some(&(Fault::SlowHandshakes(_, interval_ms) | Fault::SlowUpdates(_, interval_ms))) = faults.next() else {
            return true;
        };
        let is_idle = self.now >= self.nodes[node].busy_until;
        if is_idle {
            self.nodes[node].busy_until = self.now + Duration::from_millis(interval_ms.into());
        }
        is_idle
    }

    pub(super) fn is_responsive(&self, node: NodeId) -> bool {
        self.nodes[node].is_running && !self.nodes[node].is_paused
    }

    pub(super) fn can_send(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.nodes[sender].blocked_mask & (1 << receiver) == 0
    }

    fn update_reachability(&mut self) {
        for sender in self.list_nodes() {
            let get_mask = |fault: &Fault| match *fault {
                Fault::Blocked(from, to) if from == sender => 1 << to,
                Fault::Isolated(node) if node == sender => u64::MAX,
                Fault::Isolated(node) => 1 << node,
                Fault::Partitioned(mask) if mask & (1 << sender) != 0 => !mask,
                Fault::Partitioned(mask) => mask,
                _ => 0,
            };
            let mask = self.faults.iter().map(get_mask).fold(0, |mask, other| mask | other);
            self.nodes[sender].blocked_mask = mask & !(1 << sender);
        }
    }

    /// Each sender's packets stay in order. The senders, and the node's own timers, come in a random order.
    fn release_held_events(&mut self) {
        let mut ranks: Vec<_> = (0..=self.nodes.len()).collect();
        ranks.shuffle(&mut self.random);
        let mut events = std::mem::take(&mut self.held_events);
        events.sort_by_key(|event| match &event.input {
            Input::Receive(packet) => ranks[packet.sender + 1],
            _ => ranks[0],
        });
        events.into_iter().for_each(|event| self.dispatch(event));
    }

    pub(super) fn start_node(&mut self, node: NodeId) {
        if std::mem::replace(&mut self.nodes[node].is_running, true) {
            return;
        }
        self.nodes[node].incarnation += 1;
        if node >= self.list_hosts().start {
            return self.start_agent(node);
        }
        let (is_store, is_witness) = (node < self.config.store_count, self.list_dedicated_witnesses().contains(&node));
        if is_store {
            self.start_store(node);
        }
        if !is_witness {
            self.start_relay(node);
        }
        if is_store || is_witness {
            self.start_witness(node);
        }
        self.schedule_soon(node, Input::TickStoreLinks);
    }

    fn stop_node(&mut self, node: NodeId, exit: Exit) {
        if !self.nodes[node].is_running {
            return;
        }
        if node >= self.list_hosts().start {
            self.stop_agent(node, exit);
        }
        if let Some(store) = self.stores.get_mut(node) {
            store.stop();
        }
        self.close_links(node, exit == Exit::PowerLoss);
        let machine = &mut self.nodes[node];
        machine.is_running = false;
        machine.is_paused = false;
        machine.incarnation += 1;
        machine.timers = Default::default();
        machine.store_links.clear();
        machine.relay = None;
        machine.witness = None;
        if exit == Exit::PowerLoss {
            machine.clock = Clock::generate(&mut self.random, self.config.clock_error_ppm, self.now);
            machine.witness_record.take_if(|_| !self.agents.contains_key(&node));
        }
    }
}
