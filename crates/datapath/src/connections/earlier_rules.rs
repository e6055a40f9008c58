//! What a guest's rules allowed before a restore or a recovery of the store, whose records may lack that.
//!
//! It is a fact about the guest, so it serves every gap, and moves with the table. Each direction has one [`Slot`].

use az::SaturatingAs;
use epochwall_policy::{Direction, PortBitmap, REVOCATION_RETENTION};

use super::entry::Entry;
use super::slot::{Slot, SlotKind};
use super::store::ConnectionStore;

/// Each unexpired flow with `origin` that a version before `revision` has allowed is in [`Self::get_ports`].
#[derive(Clone, Copy)]
pub(crate) struct EarlierRules {
    pub revision: u64,
    origin: Direction,
    udp_bits: [u128; 2],
}

impl EarlierRules {
    pub fn new(revision: u64, origin: Direction, ports: &PortBitmap) -> Self {
        Self { revision, origin, udp_bits: ports.get_udp_bits(origin) }
    }

    pub fn get_ports(&self) -> PortBitmap {
        PortBitmap::from_udp_bits(self.udp_bits)
    }

    fn excludes_ports(&self) -> bool {
        self.udp_bits != [u128::MAX; 2]
    }

    pub(super) fn from_slot(entry: &Entry) -> Option<Self> {
        let Slot { words: [revision, bits @ ..], ports, .. } = *Slot::from_entry(entry, SlotKind::EarlierRules)?;
        Some(Self { revision, origin: *Direction::ALL.get(usize::from(ports[0]))?, udp_bits: bytemuck::cast(bits) })
    }

    fn to_slot(self, now: u64) -> Slot {
        let [first, second, third, fourth] = bytemuck::cast(self.udp_bits);
        let expiry = now + REVOCATION_RETENTION.as_millis().saturating_as::<u64>();
        Slot::new(
            SlotKind::EarlierRules,
            [self.revision, first, second, third, fourth],
            [self.origin as u16, 0],
            expiry,
        )
    }
}

/// The table's part of [`EarlierRules`].
#[derive(Default)]
pub(super) struct EarlierRuleState {
    /// By origin.
    slot_indexes: [Option<u32>; 2],
    /// The epoch of the gate that closed last, and the ports that its rules have allowed, if the table had a gap then.
    closed_gate: Option<(u64, Box<[PortBitmap; 2]>)>,
    /// The table may lack flows of which no other host knows, so it takes no narrower rules from one.
    is_doubtful: bool,
}

impl ConnectionStore {
    pub fn get_earlier_rules(&self, origin: Direction) -> Option<EarlierRules> {
        EarlierRules::from_slot(self.get(self.earlier_rules.slot_indexes[origin as usize]?))
    }

    /// Keeps the rules of the later revision, and merges those of one.
    pub(super) fn add_earlier_rules(&mut self, mut rules: EarlierRules, now: u64) {
        match self.get_earlier_rules(rules.origin) {
            _ if self.earlier_rules.is_doubtful && rules.excludes_ports() => return,
            Some(own) if own.revision > rules.revision => return,
            Some(own) if own.revision == rules.revision => {
                rules.udp_bits = [0, 1].map(|index| own.udp_bits[index] | rules.udp_bits[index]);
            }
            _ => {}
        }
        let origin = rules.origin as usize;
        self.earlier_rules.slot_indexes[origin] =
            self.earlier_rules.slot_indexes[origin].or_else(|| self.allocate_slot());
        self.earlier_rules.slot_indexes[origin]
            .into_iter()
            .for_each(|index| self.write_slot(index, rules.to_slot(now)));
    }

    /// Says that the table lacks flows of a host that cannot tell their rules.
    pub(super) fn doubt_earlier_rules(&mut self, now: u64) {
        self.earlier_rules.is_doubtful = true;
        self.forget_earlier_rules(now);
    }

    /// Says that the guest may have run on another host, under rules that this one has not had.
    pub(super) fn forget_earlier_rules(&mut self, now: u64) {
        for rules in Direction::ALL.map(|origin| self.get_earlier_rules(origin)).into_iter().flatten() {
            self.add_earlier_rules(EarlierRules::new(rules.revision, rules.origin, &PortBitmap::ALL), now);
        }
    }

    /// `ports` are by origin.
    pub fn record_closed_gate(&mut self, epoch: u64, ports: Option<[PortBitmap; 2]>) {
        self.earlier_rules.closed_gate = ports.map(|ports| (epoch, Box::new(ports)));
    }

    /// Says that no gate of the guest has been open between that of `epoch` and the version `revision`.
    pub(super) fn confirm_closed_gate(&mut self, epoch: u64, revision: u64, now: u64) {
        if let Some((_, ports)) = self.earlier_rules.closed_gate.take().filter(|(closed, _)| *closed == epoch) {
            self.earlier_rules.is_doubtful = false;
            for origin in Direction::ALL {
                self.add_earlier_rules(EarlierRules::new(revision, origin, &ports[origin as usize]), now);
            }
        }
    }
}
