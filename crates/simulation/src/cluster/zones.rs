//! The layout of zones, and an operator's fence of one.

use epochwall_lease::{SlotList, WitnessSlot};
use epochwall_state::command::Command;
use epochwall_state::{ZoneBacklog, ZoneCommand};

use super::{Cluster, Config, Fault, NodeId};
use crate::workload::parse_id;

pub(super) fn format_zone(zone: usize) -> String {
    format!("zone-{zone}")
}

pub(super) fn create_zone_slots(config: &Config) -> SlotList {
    let create_slot = |index| {
        let address = format!("witness-{index}");
        WitnessSlot { id: parse_id(&address), address, zone: Some(format_zone(index % config.zone_count)) }
    };
    SlotList::from_unchecked_slots((0..config.witness_count).map(create_slot).collect())
}

impl Cluster {
    /// Returns `None` if [`Config::zone_count`] is 0. A duplicate agent is in the zone of its host.
    pub fn find_zone(&self, node: NodeId) -> Option<usize> {
        let roles =
            [self.list_stores(), self.list_dedicated_relays(), self.list_dedicated_witnesses(), self.list_hosts()];
        let first = roles.into_iter().find(|nodes| nodes.contains(&node)).map_or(self.list_hosts().end, |it| it.start);
        (node - first).checked_rem(self.config.zone_count)
    }

    /// Omits the duplicate agents.
    pub fn list_zone_nodes(&self, zone: usize) -> Vec<NodeId> {
        (0..self.list_hosts().end).filter(|&node| self.find_zone(node) == Some(zone)).collect()
    }

    pub fn list_zone_witnesses(&self, zone: usize) -> Vec<NodeId> {
        self.list_dedicated_witnesses().filter(|&node| self.find_zone(node) == Some(zone)).collect()
    }

    pub fn create_zone_partition(&self, zone: usize) -> Fault {
        let nodes = self.list_nodes().filter(|&node| self.find_zone(node) == Some(zone));
        Fault::Partitioned(nodes.map(|node| 1 << node).sum())
    }

    pub fn find_zone_backlog(&self, zone: usize) -> Option<&ZoneBacklog> {
        self.get_state().find_zone_backlog(&format_zone(zone))
    }

    /// Returns the entry of `zone fence`. A majority of the zone's witnesses must be stopped now, and may start at any time.
    pub fn create_zone_fence(&self, zone: usize) -> Command {
        let zone = format_zone(zone);
        let registration = self.get_state().leases.compute_zone_registration(&zone);
        Command::Zone { zone, command: ZoneCommand::Fence { registration } }
    }
}
