//! The table's part in the [witness slots](crate::slots).

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use epochwall_policy::Id;
use epochwall_protocol::lineage::{Continuity, Era};
use epochwall_protocol::messages::{Member, SetKind, SetStatus, WitnessSet};
use epochwall_protocol::{Revision, compute_digest};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{LeaseTable, Registration};
use crate::slots::{
    AdmissionContext, MachineId, SlotCommandError, SlotList, SlotState, Succession, WitnessRefusal, WitnessSlot,
    WitnessSlots,
};

static OPEN_SLOTS: LazyLock<WitnessSlots> = LazyLock::new(WitnessSlots::default);

/// Each needs feature level 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotCommand {
    /// Void unless the process is admissible, and `replaces` is the revision of the witness's registration, so that a dead
    /// process displaces no live one.
    Register { member: Member, kind: SetKind, nonce: u64, machine: Option<MachineId>, replaces: Option<Revision> },
    /// Chooses the members of the current dedicated set, or none, for open slots. Void if the settings have changed.
    Adopt { settings_revision: Revision },
    /// An operator states that no earlier disk image of a voter will ever run. Void unless the log is verified.
    Change(SlotList),
    /// Fixes the slots that are pending since `revision`, which is committed. Void unless the log is verified.
    Confirm { revision: Revision },
    /// An operator states that every machine that has run the witness is stopped for good. Void unless `era` is the
    /// current one, and `registration` is the revision of the witness's registration.
    Release { id: Id, era: Era, registration: Option<Revision> },
    /// States that the registrations through `revision` are committed, so that a recovery can rely on their machines.
    ConfirmMachines { revision: Revision },
}

impl LeaseTable {
    /// Fails if `command` is an operator's, and would be void.
    pub fn check_slot_command(&self, command: &SlotCommand) -> Result<(), SlotCommandError> {
        let lineage = &self.settings.lineage;
        match command {
            SlotCommand::Change(_) if self.has_zones() => Err(SlotCommandError::FixedZones),
            SlotCommand::Change(_) if lineage.continuity != Continuity::Verified => {
                Err(SlotCommandError::UnverifiedHistory)
            }
            SlotCommand::Release { id, era, registration } => {
                if *era != lineage.get_era() || self.find_registration_revision(id) != *registration {
                    return Err(SlotCommandError::RegistrationMismatch(id.clone()));
                }
                let address = self.get_witness_slots().find_expected_address(id, &self.settings.sets);
                address.map(drop).ok_or_else(|| SlotCommandError::NoSlot(id.clone()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn apply_slot_command(&mut self, revision: Revision, command: &SlotCommand) {
        if self.check_slot_command(command).is_err() {
            return;
        }
        let is_verified = self.settings.lineage.continuity == Continuity::Verified;
        match *command {
            SlotCommand::Register { ref member, kind, nonce, machine, replaces } => {
                let Ok(succession) = self.check_admission(member, kind, machine) else { return };
                if self.find_registration_revision(&member.id) == replaces {
                    let registration = Registration { nonce, revision };
                    self.edit_settings(revision).registrations.insert(member.id.clone(), registration);
                    let slots = self.slots.get_or_insert_default();
                    slots.record_occupant(member, kind, machine, succession, &self.settings.sets);
                }
            }
            SlotCommand::Adopt { settings_revision } => {
                if settings_revision == self.settings_revision
                    && is_verified
                    && *self.get_slot_state() == SlotState::Open
                {
                    let slots = self.list_slots();
                    self.set_slot_state(revision, SlotState::Pending { slots, revision, needs_every_voter: false });
                }
            }
            SlotCommand::Change(ref slots) => {
                if self.get_slot_state().get_slots() != Some(slots) {
                    let slots = slots.clone();
                    self.set_slot_state(revision, SlotState::Pending { slots, revision, needs_every_voter: true });
                }
            }
            SlotCommand::Confirm { revision: expected } => match self.get_slot_state() {
                SlotState::Pending { slots, revision: since, .. } if *since == expected && is_verified => {
                    self.set_slot_state(revision, SlotState::Fixed(slots.clone()));
                }
                _ => {}
            },
            SlotCommand::ConfirmMachines { revision } => self.confirm_machines(revision),
            SlotCommand::Release { ref id, era, .. } => {
                self.slots.get_or_insert_default().release_slot(id, era, &self.settings.sets);
            }
        }
    }

    /// Call this for an entry whose proposer had applied the log through `committed_revision`.
    fn confirm_machines(&mut self, committed_revision: Revision) {
        let mut ids = Vec::from_iter(self.get_witness_slots().provisional_ids.iter().cloned());
        ids.retain(|id| self.find_registration_revision(id) > Some(committed_revision));
        self.slots.get_or_insert_default().provisional_ids = ids.into();
    }

    /// Call this only before the history's first entry.
    pub fn fix_slots(&mut self, slots: SlotList) {
        let zones = OrdMap::from_iter(slots.iter().filter_map(|slot| Some((slot.id.clone(), slot.zone.clone()?))));
        *Arc::make_mut(&mut self.settings).witness_zones = Some(zones).filter(|zones| !zones.is_empty());
        self.slots.get_or_insert_default().state = SlotState::Fixed(slots);
    }

    /// Call this only before a restored history's first entry, and from feature level 5.
    pub fn inherit_machines(&mut self, source: &Self) {
        *self.slots.get_or_insert_default().source_machines = Some(source.get_witness_slots().list_machines());
    }

    /// Call this for the first entry of a recovery. Its lost entries may have installed the slots as a set, and an
    /// attestation of an earlier era says nothing about that set. They may also have given a slot without a confirmed machine
    /// to another one.
    pub fn announce_slots(&mut self, revision: Revision) {
        let SlotState::Fixed(slots) = &self.get_slot_state().clone() else { return };
        for id in self.get_witness_slots().provisional_ids.clone() {
            self.edit_settings(revision).registrations.remove(&id);
            self.slots.get_or_insert_default().remove_occupant(&id);
        }
        let vacant_ids = slots.iter().map(|slot| slot.id.clone());
        let vacant_ids = vacant_ids.filter(|id| !self.settings.registrations.contains_key(id)).collect();
        // Lost entries may have opened sessions in any zone.
        for zone in BTreeSet::from_iter(slots.iter().map(|slot| slot.zone.as_deref())) {
            let slots = &slots.select_zone(zone);
            let is_fenced_with_slots = |set: &WitnessSet| can_renew(set) && self.has_slot_members(set, slots);
            if !self.settings.sets.iter().any(is_fenced_with_slots) {
                self.announce_set(revision, slots.iter().map(WitnessSlot::create_member).collect());
            }
        }
        self.slots.get_or_insert_default().uncertain_ids = vacant_ids;
    }

    /// Returns whether the slots are fixed, and no other dedicated set can renew. Only then do all lineages that descend from this
    /// table, and that no attestation has ruled out, use the same witnesses.
    pub fn are_slots_final(&self) -> bool {
        let SlotState::Fixed(slots) = self.get_slot_state() else { return false };
        let is_usable = |set: &&WitnessSet| set.kind == SetKind::Dedicated && can_renew(set) && !set.is_announced();
        self.settings.sets.iter().filter(is_usable).all(|set| self.has_slot_members(set, slots))
    }

    /// Returns the command that confirms every provisional machine of this committed table, if there is one.
    pub(crate) fn plan_machine_confirmation(&self) -> Option<SlotCommand> {
        let revisions =
            self.get_witness_slots().provisional_ids.iter().filter_map(|id| self.find_registration_revision(id));
        revisions.max().map(|revision| SlotCommand::ConfirmMachines { revision })
    }

    pub fn get_slot_state(&self) -> &SlotState {
        &self.get_witness_slots().state
    }

    /// Returns the slots, or while they are open the members of the current dedicated set.
    pub fn list_slots(&self) -> SlotList {
        self.get_slot_state().get_slots().cloned().unwrap_or_else(|| self.list_current_slots())
    }

    pub(crate) fn list_current_slots(&self) -> SlotList {
        let members = self.get_current_members(SetKind::Dedicated).iter().map(|member| self.resolve_member(member));
        SlotList::from_witnesses(members.map(|member| (member.id, member.address)))
    }

    /// Disregards the sets of zones.
    pub fn get_current_members(&self, kind: SetKind) -> &[Member] {
        self.get_current_zone_members(kind, None)
    }

    /// Returns `member` with the address of the process that answers fences for it.
    pub fn resolve_member(&self, member: &Member) -> Member {
        Member { address: self.get_witness_slots().resolve_address(member).to_owned(), ..member.clone() }
    }

    pub fn is_process_registered(&self, id: &Id, nonce: u64) -> bool {
        self.settings.registrations.get(id).is_some_and(|registration| registration.nonce == nonce)
    }

    pub fn find_registration_revision(&self, id: &Id) -> Option<Revision> {
        self.settings.registrations.get(id).map(|registration| registration.revision)
    }

    /// Returns a name for the current processes of `ids` in this era, so that a late attestation covers no later one.
    pub fn compute_registration_digest<'a>(&self, ids: impl IntoIterator<Item = &'a Id>) -> String {
        let nonces = ids.into_iter().map(|id| self.settings.registrations.get(id).map_or(0, |known| known.nonce));
        let numbers = [self.history, self.settings.lineage.get_era()].into_iter().chain(nonces);
        let digest = compute_digest(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)));
        format!("{:016x}", u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")))
    }

    /// Returns whether any machine may take over the slot of `id`.
    pub fn is_slot_released(&self, id: &Id) -> bool {
        self.get_witness_slots().is_released(id, self.settings.lineage.get_era())
    }

    pub(crate) fn check_admission(
        &self,
        member: &Member,
        kind: SetKind,
        machine: Option<MachineId>,
    ) -> Result<Succession, WitnessRefusal> {
        let lineage = &self.settings.lineage;
        let is_uncertain = self.get_witness_slots().uncertain_ids.contains(&member.id);
        let may_lack_registration = (lineage.continuity == Continuity::Recovered || is_uncertain)
            && !self.settings.registrations.contains_key(&member.id);
        let context = AdmissionContext { sets: &self.settings.sets, era: lineage.get_era(), may_lack_registration };
        self.get_witness_slots().check_admission(member, kind, machine, &context)
    }

    pub(crate) fn get_witness_slots(&self) -> &WitnessSlots {
        self.slots.as_ref().unwrap_or(&OPEN_SLOTS)
    }

    fn has_slot_members(&self, set: &WitnessSet, slots: &SlotList) -> bool {
        let slots = slots.select_zone(self.find_set_zone(set));
        slots.matches_members(&Vec::from_iter(set.members.iter().map(|member| self.resolve_member(member))))
    }

    /// The new revision voids every installation that was proposed for the earlier slots.
    fn set_slot_state(&mut self, revision: Revision, state: SlotState) {
        self.edit_settings(revision);
        self.slots.get_or_insert_default().state = state;
    }
}

fn can_renew(set: &WitnessSet) -> bool {
    matches!(set.status, SetStatus::Current | SetStatus::Replaced { .. })
}
