//! The table's part in the [witness slots](crate::slots).

use std::sync::LazyLock;

use epochwall_policy::Id;
use epochwall_protocol::lineage::{Continuity, Era};
use epochwall_protocol::messages::{Member, SetKind, SetStatus, WitnessSet};
use epochwall_protocol::{Revision, compute_digest};
use serde::{Deserialize, Serialize};

use super::{LeaseTable, Registration};
use crate::slots::{
    AdmissionContext, MachineId, SlotList, SlotState, Succession, WitnessRefusal, WitnessSlot, WitnessSlots,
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
}

impl LeaseTable {
    pub(super) fn apply_slot_command(&mut self, revision: Revision, command: &SlotCommand) {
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
                    self.set_pending_slots(revision, self.list_slots());
                }
            }
            SlotCommand::Change(ref slots) => {
                if is_verified && self.get_slot_state().get_slots() != Some(slots) {
                    self.set_pending_slots(revision, slots.clone());
                }
            }
            SlotCommand::Confirm { revision: expected } => match self.get_slot_state() {
                SlotState::Pending { slots, revision: since, .. } if *since == expected && is_verified => {
                    self.set_slot_state(revision, SlotState::Fixed(slots.clone()));
                }
                _ => {}
            },
            SlotCommand::Release { ref id, era, registration } => {
                if era == self.settings.lineage.get_era() && self.find_registration_revision(id) == registration {
                    self.slots.get_or_insert_default().release_slot(id, era, &self.settings.sets);
                }
            }
        }
    }

    /// Call this only before the history's first entry.
    pub fn fix_slots(&mut self, slots: SlotList) {
        self.slots.get_or_insert_default().state = SlotState::Fixed(slots);
    }

    /// Call this for the first entry of a recovery. Its lost entries may have installed the slots as a set, and an
    /// attestation of an earlier era says nothing about that set.
    pub fn announce_slots(&mut self, revision: Revision) {
        let SlotState::Fixed(slots) = self.get_slot_state() else { return };
        let is_fenced_with_slots = |set: &WitnessSet| {
            matches!(set.status, SetStatus::Current | SetStatus::Replaced { .. })
                && slots.matches_members(&Vec::from_iter(set.members.iter().map(|member| self.resolve_member(member))))
        };
        if !slots.is_empty() && !self.settings.sets.iter().any(is_fenced_with_slots) {
            let members = slots.iter().map(WitnessSlot::create_member).collect();
            self.announce_set(revision, members);
        }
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

    pub fn get_current_members(&self, kind: SetKind) -> &[Member] {
        let set = self.list_sets().iter().find(|set| set.kind == kind && set.status == SetStatus::Current);
        set.map_or(&[], |set| &set.members)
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
        let may_lack_registration =
            lineage.continuity == Continuity::Recovered && !self.settings.registrations.contains_key(&member.id);
        let context = AdmissionContext { sets: &self.settings.sets, era: lineage.get_era(), may_lack_registration };
        self.get_witness_slots().check_admission(member, kind, machine, &context)
    }

    pub(crate) fn get_witness_slots(&self) -> &WitnessSlots {
        self.slots.as_ref().unwrap_or(&OPEN_SLOTS)
    }

    fn set_pending_slots(&mut self, revision: Revision, slots: SlotList) {
        let needs_every_voter =
            !matches!(self.get_slot_state(), SlotState::Open | SlotState::Pending { needs_every_voter: false, .. });
        self.set_slot_state(revision, SlotState::Pending { slots, revision, needs_every_voter });
    }

    /// The new revision voids every installation that was proposed for the earlier slots.
    fn set_slot_state(&mut self, revision: Revision, state: SlotState) {
        self.edit_settings(revision);
        self.slots.get_or_insert_default().state = state;
    }
}
