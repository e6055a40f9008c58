//! Kills, pauses and restarts simulated hosts and relays.

use anyhow::Result;
use epochwall_harness::swarm::FaultAction;
use epochwall_policy::Id;
use epochwall_protocol::Time;

use crate::hosts::HostState;
use crate::relays::{RelayState, SimulatedRelay};
use crate::worker::{Event, Worker};

impl Worker {
    /// Ignores the `nodes` of other threads.
    pub(crate) fn inject_fault(&mut self, action: FaultAction, nodes: &[Id], now: Time) -> Result<()> {
        for id in nodes {
            if let Some(&location) = self.swarm.host_locations.get(id) {
                if location.thread_index == self.thread_index {
                    self.inject_host_fault(action, location.host_index, now);
                }
            } else if let Some(index) = self.get_plan().relays.iter().position(|relay| relay.id == *id) {
                self.inject_relay_fault(action, index, now)?;
            }
        }
        Ok(())
    }

    /// A paused host loses the messages that it gets meanwhile. A restarted one has an empty disk.
    fn inject_host_fault(&mut self, action: FaultAction, index: usize, now: Time) {
        match (action, self.hosts[index].state) {
            (FaultAction::Kill, _) => {
                self.hosts[index].state = HostState::Killed;
                self.hosts[index].open_gates.clear();
                while let Some(uplink) = self.hosts[index].uplinks.last() {
                    self.close_uplink(index, uplink.link, now);
                }
            }
            (FaultAction::Pause, HostState::Running) => self.hosts[index].state = HostState::Paused,
            (FaultAction::Resume, HostState::Paused) => self.hosts[index].state = HostState::Running,
            (FaultAction::Restart, HostState::Killed) => {
                self.hosts[index] = self.create_host(index, now);
                self.hosts[index].restarted_at = Some(now);
            }
            _ => {}
        }
        self.update_host(index, now, |agent| agent.handle_timeout(now));
    }

    fn inject_relay_fault(&mut self, action: FaultAction, index: usize, now: Time) -> Result<()> {
        match (action, &mut self.relays[index].state) {
            (FaultAction::Kill, _) => {
                self.relays[index].kill();
                for (host_index, host) in self.hosts.iter_mut().enumerate() {
                    while let Some(position) = host.uplinks.iter().position(|uplink| uplink.relay_index == index) {
                        let link = host.uplinks.remove(position).link;
                        self.swarm.send_event(self.thread_index, Event::UplinkClosed { host_index, link });
                    }
                }
            }
            (FaultAction::Pause, state @ RelayState::Running) => *state = RelayState::Paused(Vec::new()),
            (FaultAction::Resume, RelayState::Paused(inputs)) => {
                let inputs = std::mem::take(inputs);
                self.relays[index].state = RelayState::Running;
                inputs.into_iter().for_each(|input| self.send_to_relay(index, input, now));
            }
            (FaultAction::Restart, RelayState::Killed) => {
                self.relays[index] = SimulatedRelay::start(&self.swarm, self.thread_index, index)?;
            }
            _ => {}
        }
        Ok(())
    }
}
