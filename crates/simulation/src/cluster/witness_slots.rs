//! What an operator does about the witness slots.

use epochwall_lease::{LeaseCommand, SlotCommand, SlotList, SlotState, WitnessRefusal};
use epochwall_state::command::Command;
use rand::Rng;

use super::{Backup, Cluster, Exit, NodeId};

impl Cluster {
    /// Attests that no earlier disk image will run, and gives the slots to `witnesses`.
    pub fn change_slots(&mut self, witnesses: impl IntoIterator<Item = NodeId>) {
        let witnesses =
            witnesses.into_iter().map(|node| (self.get_identity(node).clone(), self.get_location(node).address));
        let command = SlotCommand::Change(SlotList::from_witnesses(witnesses));
        self.count("slot changes");
        self.submit(Command::Lease(LeaseCommand::Slots(command)).into());
    }

    /// Returns whether an operator has since attested that the disk image `backup` is destroyed.
    pub fn is_image_destroyed(&self, backup: &Backup) -> bool {
        let tables = backup.get_tables();
        self.raft.slot_change_revision > tables.revision
            && matches!(tables.leases.get_slot_state(), SlotState::Fixed(_))
    }

    /// Stops `witness` for good on its machine, and starts it on another.
    pub fn move_witness(&mut self, witness: NodeId) {
        self.nodes[witness].machine = self.random.random();
        self.restart_node(witness, Exit::PowerLoss);
    }

    /// Does what `cluster replace-witness` does, for each witness whose refusal that ends. Returns whether there was one.
    pub fn release_refused_slots(&mut self) -> bool {
        let leader = self.get_leader().and_then(|node| self.stores[node].machine.as_ref()?.get_leader());
        let Some((leader, state)) = leader else { return false };
        let refused = leader.list_refused_witnesses().into_iter();
        let releases =
            refused.filter(|(_, refusal)| !matches!(refusal, WitnessRefusal::NoSlot(_))).map(|(member, _)| {
                let registration = state.leases.find_registration_revision(&member.id);
                SlotCommand::Release { id: member.id, era: state.lineage.get_era(), registration }
            });
        let releases = Vec::from_iter(releases);
        for release in &releases {
            self.count("slot releases");
            self.submit(Command::Lease(LeaseCommand::Slots(release.clone())).into());
        }
        !releases.is_empty()
    }
}
