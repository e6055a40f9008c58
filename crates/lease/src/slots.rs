//! The witness slots, and the machine on which each witness is registered.
//!
//! Once the slots are fixed, only their witnesses form a dedicated set. So a disk image either names every witness that
//! later entries can have used, or shows that its slots were open.

use std::collections::BTreeSet;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::lineage::Era;
use epochwall_protocol::messages::{Member, SetKind, SetStatus, WitnessSet};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// The sizes of a dedicated set, greatest first.
pub(crate) const SET_SIZES: [usize; 2] = [5, 3];
/// Every host gets the addresses of all zones' witnesses.
const ZONE_LIMIT: usize = 9;

/// Only one process has it at a time. So a process with its predecessor's proves that the predecessor has stopped.
pub type MachineId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessSlot {
    pub id: Id,
    pub address: String,
    /// The slots of one zone form one set. `None` is the set of all hosts. Either every slot has a zone, or none has.
    pub zone: Option<String>,
}

impl WitnessSlot {
    pub fn new(id: Id, address: String) -> Self {
        Self { id, address, zone: None }
    }

    pub(crate) fn create_member(&self) -> Member {
        Member { id: self.id.clone(), address: self.address.clone(), failure_domain: String::new() }
    }
}

/// A list of slots that can form a set, or one for each zone, sorted by id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotList(Vec<WitnessSlot>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SlotListError {
    #[error("{0} witnesses are named; a cluster has 0, 3 or 5")]
    WrongCount(usize),
    #[error("witness {0} is named more than once")]
    RepeatedId(Id),
    #[error("more than one witness has the address {0}")]
    RepeatedAddress(String),
    #[error("witness {0} has the id of a store node")]
    IdOfStoreNode(Id),
    #[error("witness {id} has the address {address:?}; expected the HOST:PORT at which hosts reach it")]
    InvalidAddress { id: Id, address: String },
    #[error("zone {zone} has {count} witnesses; a zone has 3 or 5")]
    WrongZoneCount { zone: String, count: usize },
    #[error("witnesses are named for {0} zones; a cluster has 2 to {ZONE_LIMIT} zones with witnesses")]
    WrongNumberOfZones(usize),
}

impl SlotList {
    pub fn new(witnesses: Vec<(Id, String)>, store_ids: &[Id]) -> Result<Self, SlotListError> {
        if !witnesses.is_empty() && !SET_SIZES.contains(&witnesses.len()) {
            return Err(SlotListError::WrongCount(witnesses.len()));
        }
        Self::from_witnesses(witnesses).check_slots(store_ids)
    }

    /// Each of `slots` must have a zone.
    pub fn from_zone_slots(slots: Vec<WitnessSlot>, store_ids: &[Id]) -> Result<Self, SlotListError> {
        let slots = Self::from_unchecked_slots(slots);
        let zones = BTreeSet::from_iter(slots.iter().map(|slot| slot.zone.as_deref().expect("each slot has a zone")));
        if !(2..=ZONE_LIMIT).contains(&zones.len()) {
            return Err(SlotListError::WrongNumberOfZones(zones.len()));
        }
        for zone in zones {
            let count = slots.select_zone(Some(zone)).len();
            if !SET_SIZES.contains(&count) {
                return Err(SlotListError::WrongZoneCount { zone: zone.to_owned(), count });
            }
        }
        slots.check_slots(store_ids)
    }

    /// Returns the slots that form the set of `zone`.
    pub fn select_zone(&self, zone: Option<&str>) -> Self {
        Self(self.iter().filter(|slot| slot.zone.as_deref() == zone).cloned().collect())
    }

    fn check_slots(self, store_ids: &[Id]) -> Result<Self, SlotListError> {
        let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for WitnessSlot { id, address, .. } in self.iter() {
            if !is_reachable_address(address) {
                return Err(SlotListError::InvalidAddress { id: id.clone(), address: address.clone() });
            }
            if store_ids.contains(id) {
                return Err(SlotListError::IdOfStoreNode(id.clone()));
            }
            if !ids.insert(id) {
                return Err(SlotListError::RepeatedId(id.clone()));
            }
            if !addresses.insert(address) {
                return Err(SlotListError::RepeatedAddress(address.clone()));
            }
        }
        Ok(self)
    }

    /// Makes none of the checks of [`Self::new`].
    pub fn from_witnesses(witnesses: impl IntoIterator<Item = (Id, String)>) -> Self {
        Self::from_unchecked_slots(witnesses.into_iter().map(|(id, address)| WitnessSlot::new(id, address)).collect())
    }

    pub fn from_unchecked_slots(mut slots: Vec<WitnessSlot>) -> Self {
        slots.sort_by(|left, right| left.id.cmp(&right.id));
        Self(slots)
    }

    pub(crate) fn matches_members(&self, members: &[Member]) -> bool {
        let has_slot =
            |member: &Member| self.iter().any(|slot| (&slot.id, &slot.address) == (&member.id, &member.address));
        self.len() == members.len() && members.iter().all(has_slot)
    }
}

impl std::ops::Deref for SlotList {
    type Target = [WitnessSlot];

    fn deref(&self) -> &[WitnessSlot] {
        &self.0
    }
}

fn is_reachable_address(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_unspecified = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>().is_ok_and(|ip| ip.is_unspecified());
    let is_printable = address.len() <= 255 && !address.contains(|c: char| c.is_control() || c.is_whitespace());
    !host.is_empty() && !is_unspecified && is_printable && port.parse::<u16>().is_ok_and(|port| port != 0)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotState {
    /// Any witnesses can form a set.
    #[default]
    Open,
    /// The entry at `revision` has chosen them. It may be an uncommitted one that a recovery has kept, so they form no new
    /// set, and do not show which sets lost entries had.
    Pending {
        slots: SlotList,
        revision: Revision,
        /// An operator has chosen them. A voter's disk that lacks them may have other fixed slots, if only in an uncommitted entry.
        needs_every_voter: bool,
    },
    /// Only with these, and once the sets of earlier slots are retired, does a recovery need no attestation.
    Fixed(SlotList),
}

impl SlotState {
    /// Returns `None` while the slots are open.
    pub fn get_slots(&self) -> Option<&SlotList> {
        match self {
            Self::Open => None,
            Self::Fixed(slots) | Self::Pending { slots, .. } => Some(slots),
        }
    }
}

/// Why the leader does not register a dedicated witness.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessRefusal {
    #[error("{0} is the id of a store node; give this witness a certificate with another id")]
    IdOfStoreNode(Id),
    #[error(
        "{0} has no witness slot; name it in `epochwall cluster set-witnesses`, or in `store init --witness` for a new \
         cluster"
    )]
    NoSlot(Id),
    #[error(
        "the slot of {id} has the address {expected}, and this process advertises {actual}; correct --advertise, or if \
         every other machine that has run {id} is stopped for good, run `epochwall cluster replace-witness {id} \
         --confirm-stopped`"
    )]
    WrongAddress { id: Id, expected: String, actual: String },
    #[error(
        "{0} is registered on another machine, which may still renew leases; stop it there for good, and run \
         `epochwall cluster replace-witness {0} --confirm-stopped`"
    )]
    OtherMachine(Id),
    #[error(
        "the recovered log has never registered {0}, so lost entries may have registered it on another machine; if every \
         other machine that has run it is stopped for good, run `epochwall cluster replace-witness {0} --confirm-stopped`"
    )]
    UnknownInRecovery(Id),
}

/// Why an operator's command for the slots is void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SlotCommandError {
    #[error("the witness slots cannot change while the store is suspended")]
    UnverifiedHistory,
    #[error("{0} has no witness slot")]
    NoSlot(Id),
    #[error(
        "{0} has registered, or the store has recovered, since the request; check again which witnesses are stopped"
    )]
    RegistrationMismatch(Id),
    #[error("the witness slots of zones are fixed at `store init`; only a restore changes them")]
    FixedZones,
}

/// How a process relates to the earlier ones with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// It answers only for its own address. An earlier process there is assumed to have stopped.
    Unproven,
    /// The predecessor had stopped before this process started.
    SameMachine,
    /// An operator has attested the predecessor's stop, possibly after this process started.
    Released,
}

/// Where a witness was last registered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Occupant {
    address: String,
    /// The addresses at which sets still list its stopped predecessors. It answers fences for them.
    former_addresses: Vec<String>,
    /// `None` for a witness of release 0.3.
    machine: Option<MachineId>,
    /// The era in which an operator has attested that it is stopped for good.
    released_in: Option<Era>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WitnessSlots {
    pub state: SlotState,
    /// Includes the witnesses of the store nodes.
    occupants: OrdMap<Id, Occupant>,
    /// The fixed slots that a recovery found without a registration, and that still have none. An image with the lost entries
    /// may name a machine for each, and would take that machine's answer to a fence for the slot's.
    pub uncertain_ids: OrdSet<Id>,
    /// The dedicated witnesses whose last registration has a new machine, and may be an uncommitted entry. A later leader may then
    /// have admitted another machine.
    pub provisional_ids: OrdSet<Id>,
    /// After a restore, the machine of each witness in the source, until the witness registers on another. A recovery admits it to a
    /// vacant slot: had lost entries registered another machine, that one would have replaced it for good.
    pub source_machines: Extension<OrdMap<Id, MachineId>, { tags::SOURCE_MACHINES }>,
}

/// What an admission depends on besides the slots.
pub(crate) struct AdmissionContext<'a> {
    pub sets: &'a [WitnessSet],
    pub era: Era,
    /// The log has no registration of the witness, and a recovery may have lost one.
    pub may_lack_registration: bool,
}

impl WitnessSlots {
    /// Returns the slots of a restore, whose operator attests that every witness is stopped.
    pub fn start_history(&self) -> Self {
        let state = self.state.get_slots().cloned().map_or(SlotState::Open, SlotState::Fixed);
        Self { state, source_machines: self.source_machines.clone(), ..Self::default() }
    }

    /// Returns the last machine of each witness, unless an operator has released it.
    pub fn list_machines(&self) -> OrdMap<Id, MachineId> {
        let mut machines = self.source_machines.0.clone().unwrap_or_default();
        for (id, occupant) in &self.occupants {
            match occupant.machine.filter(|_| occupant.released_in.is_none()) {
                Some(machine) => machines.insert(id.clone(), machine),
                None => machines.remove(id),
            };
        }
        machines
    }

    fn is_source_machine(&self, id: &Id, machine: Option<MachineId>) -> bool {
        machine.is_some_and(|machine| self.source_machines.iter().any(|machines| machines.get(id) == Some(&machine)))
    }

    /// Returns the address of the slot of `id`, or else that at which one of `sets` lists the dedicated witness.
    pub fn find_expected_address<'a>(&'a self, id: &Id, sets: &'a [WitnessSet]) -> Option<&'a str> {
        let slot = self.state.get_slots().and_then(|slots| slots.iter().find(|slot| slot.id == *id));
        let can_renew = |set: &&WitnessSet| {
            set.kind == SetKind::Dedicated && matches!(set.status, SetStatus::Current | SetStatus::Replaced { .. })
        };
        let member = sets.iter().rev().filter(can_renew).flat_map(|set| &set.members).find(|member| member.id == *id);
        slot.map(|slot| slot.address.as_str()).or(member.map(|member| self.resolve_address(member)))
    }

    pub fn check_admission(
        &self,
        member: &Member,
        kind: SetKind,
        machine: Option<MachineId>,
        context: &AdmissionContext,
    ) -> Result<Succession, WitnessRefusal> {
        let (id, occupant) = (member.id.clone(), self.occupants.get(&member.id));
        let succession = match occupant {
            Some(occupant) if machine.is_some() && occupant.machine == machine => Succession::SameMachine,
            Some(occupant) if occupant.released_in == Some(context.era) => Succession::Released,
            _ => Succession::Unproven,
        };
        let expected = match self.find_expected_address(&id, context.sets) {
            _ if kind == SetKind::Store => return Ok(succession),
            Some(expected) => expected,
            None if self.state == SlotState::Open => return Ok(succession),
            None => return Err(WitnessRefusal::NoSlot(id)),
        };
        // A change of the slot's address proves no machine's stop, so the occupant stays. It must take the new address.
        let may_move = match succession {
            Succession::Unproven => false,
            Succession::SameMachine => occupant.is_some_and(|occupant| occupant.address == expected),
            Succession::Released => true,
        };
        match occupant {
            _ if member.address != expected && !may_move => {
                Err(WitnessRefusal::WrongAddress { id, expected: expected.into(), actual: member.address.clone() })
            }
            _ if succession != Succession::Unproven => Ok(succession),
            Some(Occupant { machine: Some(_), .. }) => Err(WitnessRefusal::OtherMachine(id)),
            _ if self.is_source_machine(&id, machine) => Ok(succession),
            _ if context.may_lack_registration => Err(WitnessRefusal::UnknownInRecovery(id)),
            _ => Ok(succession),
        }
    }

    /// Records an admitted process. Its slot takes its address.
    pub fn record_occupant(
        &mut self,
        member: &Member,
        kind: SetKind,
        machine: Option<MachineId>,
        succession: Succession,
        sets: &[WitnessSet],
    ) {
        let Member { id, address, .. } = member;
        self.uncertain_ids.remove(id);
        if !self.is_source_machine(id, machine) {
            self.source_machines.iter_mut().for_each(|machines| _ = machines.remove(id));
        }
        // The leader has applied the registration that a process on the same machine replaces.
        match kind == SetKind::Dedicated && machine.is_some() && succession != Succession::SameMachine {
            true => self.provisional_ids.insert(id.clone()),
            false => self.provisional_ids.remove(id),
        };
        let predecessor = self.occupants.remove(id);
        let has_stopped = |other: &String| match succession {
            Succession::Unproven => false,
            Succession::SameMachine => {
                predecessor.iter().any(|old| old.address == *other || old.former_addresses.contains(other))
            }
            // The attestation covers every machine, at any address.
            Succession::Released => true,
        };
        let members = sets.iter().flat_map(|set| &set.members).filter(|other| other.id == *id);
        let addresses = BTreeSet::from_iter(members.map(|other| other.address.clone()));
        let former_addresses = addresses.into_iter().filter(|other| other != address && has_stopped(other)).collect();
        let occupant = Occupant { address: address.clone(), former_addresses, machine, released_in: None };
        self.occupants.insert(id.clone(), occupant);
        if let SlotState::Fixed(slots) | SlotState::Pending { slots, .. } = &mut self.state
            && kind == SetKind::Dedicated
        {
            slots.0.iter_mut().filter(|slot| slot.id == *id).for_each(|slot| slot.address = address.clone());
        }
    }

    /// Call this for a registration that states no machine, or that a recovery discards.
    pub fn remove_occupant(&mut self, id: &Id) {
        self.provisional_ids.remove(id);
        self.occupants.remove(id);
    }

    /// Lets any machine take over the slot of `id` during `era`.
    pub fn release_slot(&mut self, id: &Id, era: Era, sets: &[WitnessSet]) {
        let Some(address) = self.find_expected_address(id, sets).map(str::to_owned) else { return };
        self.source_machines.iter_mut().for_each(|machines| _ = machines.remove(id));
        let vacant = Occupant { address, former_addresses: Vec::new(), machine: None, released_in: None };
        self.occupants.entry(id.clone()).or_insert(vacant).released_in = Some(era);
    }

    pub fn is_released(&self, id: &Id, era: Era) -> bool {
        self.occupants.get(id).is_some_and(|occupant| occupant.released_in == Some(era))
    }

    pub fn list_occupied_ids(&self) -> impl Iterator<Item = &Id> {
        self.occupants.keys()
    }

    pub fn has_occupant(&self, id: &Id) -> bool {
        self.occupants.contains_key(id)
    }

    /// Returns the address of the process that answers fences for `member`.
    pub fn resolve_address<'a>(&'a self, member: &'a Member) -> &'a str {
        let occupant = self.occupants.get(&member.id);
        let successor = occupant.filter(|occupant| occupant.former_addresses.contains(&member.address));
        successor.map_or(&member.address, |occupant| &occupant.address)
    }
}
