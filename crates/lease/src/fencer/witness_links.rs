//! Tracks the witnesses that report to the leader, and registers or refuses their processes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::{Member, MemberTag, SetKind, SetStatus};
use epochwall_protocol::{LinkId, Revision, Time, add_drift_margin};

use super::{Context, FencerAction, FencerInput, expire_proposals};
use crate::feed::{StoreToWitness, WitnessStatus};
use crate::slots::{Succession, WitnessRefusal};
use crate::table::{LeaseCommand, LeaseTable, SlotCommand};
use crate::timing::STATUS_TIMEOUT;
use crate::witness::WitnessPhase;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessHealth {
    pub member: Member,
    pub kind: SetKind,
    /// It belongs to a set that fences must cover.
    pub is_member: bool,
    /// It is registered, and in contact with the leader.
    pub is_healthy: bool,
    /// The time since its last status. `None` without a link.
    pub silence: Option<Duration>,
}

#[derive(Clone, Debug)]
struct Peer {
    member: Member,
    tag: MemberTag,
    kind: SetKind,
    status: WitnessStatus,
    heard_at: Time,
    refusal: Option<WitnessRefusal>,
}

impl Peer {
    fn is_healthy(&self, table: &LeaseTable, now: Time) -> bool {
        now < self.heard_at + STATUS_TIMEOUT
            && self.status.phase == WitnessPhase::Active
            && table.is_process_registered(&self.member.id, self.status.nonce)
    }
}

/// What the last tick has shown.
#[derive(Clone, Debug)]
struct ClusterFacts {
    voters: Vec<Id>,
    supports_slots: bool,
}

#[derive(Clone, Debug)]
pub(super) struct WitnessLinks {
    started_at: Time,
    /// `None` until the first tick.
    facts: Option<ClusterFacts>,
    peers: BTreeMap<LinkId, Peer>,
    /// When each witness's registration was last proposed.
    registrations: BTreeMap<Id, Time>,
    /// Each released slot's registration, and when this leader first saw it released.
    releases: BTreeMap<Id, (Option<Revision>, Time)>,
}

impl WitnessLinks {
    pub fn new(now: Time) -> Self {
        let (peers, registrations, releases) = Default::default();
        Self { started_at: now, facts: None, peers, registrations, releases }
    }

    pub fn handle_tick(&mut self, table: &LeaseTable, input: &FencerInput, now: Time) {
        let FencerInput { voters, supports_slots, .. } = *input;
        if self.facts.as_ref().is_none_or(|facts| facts.voters != voters || facts.supports_slots != supports_slots) {
            self.facts = Some(ClusterFacts { voters: voters.to_vec(), supports_slots });
        }
        self.releases.retain(|id, (registration, _)| {
            table.is_slot_released(id) && table.find_registration_revision(id) == *registration
        });
        for id in table.get_witness_slots().list_occupied_ids().filter(|id| table.is_slot_released(id)) {
            self.releases.entry(id.clone()).or_insert((table.find_registration_revision(id), now));
        }
    }

    pub fn handle_status(
        &mut self,
        context: &mut Context,
        link: LinkId,
        id: &Id,
        kind: SetKind,
        status: &WitnessStatus,
    ) {
        let Context { table, now, .. } = *context;
        let member =
            Member { id: id.clone(), address: status.address.clone(), failure_domain: status.failure_domain.clone() };
        let mut peer =
            Peer { tag: member.compute_tag(), member, kind, status: status.clone(), heard_at: now, refusal: None };
        expire_proposals(&mut self.registrations, now);
        match self.plan_registration(table, &peer, now) {
            Ok(Some(command)) if !self.registrations.contains_key(id) => {
                self.registrations.insert(id.clone(), now);
                context.propose(command);
            }
            Ok(_) => {}
            Err(refusal) => peer.refusal = Some(refusal),
        }
        // A witness of release 0.3 states no machine, and cannot decode the message.
        let is_news = self.peers.get(&link).is_none_or(|old| old.refusal != peer.refusal);
        if is_news && kind == SetKind::Dedicated && status.machine.is_some() {
            let reason = peer.refusal.as_ref().map(ToString::to_string);
            context.actions.push_back(FencerAction::Send(link, StoreToWitness::Refusal(reason)));
        }
        self.peers.insert(link, peer);
    }

    /// Returns the entry, if one is due, that registers the process of `peer`.
    fn plan_registration(
        &self,
        table: &LeaseTable,
        peer: &Peer,
        now: Time,
    ) -> Result<Option<LeaseCommand>, WitnessRefusal> {
        let Some(facts) = &self.facts else { return Ok(None) };
        let Peer { member, kind, status, .. } = peer;
        let (id, nonce, machine) = (member.id.clone(), status.nonce, *status.machine);
        match (find_id_owner(table, &facts.voters, &id), kind) {
            (Some(SetKind::Store), SetKind::Dedicated) => return Err(WitnessRefusal::IdOfStoreNode(id)),
            (Some(SetKind::Dedicated), SetKind::Store) => return Ok(None),
            _ => {}
        }
        let replaces = table.find_registration_revision(&id);
        let has_table = status.table.is_some_and(|(history, _)| history == table.get_history());
        let is_new = has_table && status.phase == WitnessPhase::Registering { replaces };
        if !facts.supports_slots {
            return Ok(is_new.then_some(LeaseCommand::RegisterWitness { id, nonce, replaces }));
        }
        let succession = table.check_admission(member, *kind, machine)?;
        // The successor waits out only the approvals from before its own start.
        let has_release_aged = self.releases.get(&id).is_some_and(|&(registration, since)| {
            registration == replaces && now >= since + add_drift_margin(table.get_longest_lease())
        });
        // A process that was registered below feature level 4 is registered again, to record its machine.
        let lacks_record = peer.is_healthy(table, now)
            && (succession == Succession::Released || !table.get_witness_slots().has_occupant(&id));
        let command = SlotCommand::Register { member: member.clone(), kind: *kind, nonce, machine, replaces };
        let is_due = (is_new || lacks_record) && (succession != Succession::Released || has_release_aged);
        Ok(is_due.then_some(LeaseCommand::Slots(command)))
    }

    /// Returns the time until every running witness has reported to this leader.
    pub fn get_status_wait(&self, now: Time) -> Duration {
        (self.started_at + STATUS_TIMEOUT).saturating_sub(now)
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub fn get_tag(&self, link: LinkId) -> Option<MemberTag> {
        self.peers.get(&link).map(|peer| peer.tag)
    }

    /// Returns whether the process on `link` has run for the longest lease, so that it knows of each host that renews there.
    pub fn has_observed_lease(&self, table: &LeaseTable, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|Peer { status, .. }| {
            status.phase == WitnessPhase::Active
                && status.table.is_some_and(|(history, _)| history == table.get_history())
                && status.inherited_wait.is_zero()
        })
    }

    /// Returns the link of each member of `sets`.
    pub fn list_member_links(&self, sets: &[Vec<MemberTag>]) -> BTreeSet<LinkId> {
        sets.iter().flatten().filter_map(|&tag| self.find_peer(tag)).map(|(link, _)| link).collect()
    }

    pub fn find_status(&self, tag: MemberTag) -> Option<&WitnessStatus> {
        self.find_peer(tag).map(|(_, peer)| &peer.status)
    }

    pub fn list_witnesses(&self, table: &LeaseTable, now: Time) -> Vec<WitnessHealth> {
        let members =
            table.list_sets().iter().flat_map(|set| set.members.iter().map(|member| (member, set.kind, true)));
        let others = self.peers.values().map(|peer| (&peer.member, peer.kind, false));
        let mut witnesses = BTreeMap::new();
        for (member, kind, is_member) in members.chain(others) {
            let member = table.resolve_member(member);
            witnesses.entry((member.id.clone(), member.address.clone())).or_insert_with(|| {
                let peer = self.find_peer(member.compute_tag()).map(|(_, peer)| peer);
                let is_healthy = peer.is_some_and(|peer| peer.is_healthy(table, now));
                let silence = peer.map(|peer| now.saturating_sub(peer.heard_at));
                WitnessHealth { member, kind, is_member, is_healthy, silence }
            });
        }
        witnesses.into_values().collect()
    }

    /// Returns each refused process once, by id.
    pub fn list_refusals(&self) -> Vec<(Member, WitnessRefusal)> {
        let refused = self.peers.values().filter_map(|peer| {
            Some(((&peer.member.id, peer.status.nonce), (peer.member.clone(), peer.refusal.clone()?)))
        });
        refused.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    pub fn list_healthy_members(&self, table: &LeaseTable, kind: SetKind, now: Time) -> BTreeMap<Id, Member> {
        let peers = self.peers.values().filter(|peer| peer.kind == kind && peer.is_healthy(table, now));
        peers.map(|peer| (peer.member.id.clone(), peer.member.clone())).collect()
    }

    pub fn has_dedicated_witness(&self) -> bool {
        self.peers.values().any(|peer| peer.kind == SetKind::Dedicated && peer.refusal.is_none())
    }

    /// Prefers an active process, and then the most recently heard link.
    fn find_peer(&self, tag: MemberTag) -> Option<(LinkId, &Peer)> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.tag == tag);
        let newest = peers.clone().map(|(_, peer)| peer.heard_at).max()?;
        let is_active =
            |peer: &Peer| peer.status.phase == WitnessPhase::Active && newest < peer.heard_at + STATUS_TIMEOUT;
        peers.max_by_key(|(_, peer)| (is_active(peer), peer.heard_at)).map(|(&link, peer)| (link, peer))
    }
}

/// Registrations are by id alone, so a dedicated witness and a store node with one id would supersede each other. The id
/// belongs to the store node while that is a voter or a member, and otherwise to the dedicated witness that has a slot or a set.
fn find_id_owner(table: &LeaseTable, voters: &[Id], id: &Id) -> Option<SetKind> {
    let is_member = |kind| {
        let sets = table.list_sets().iter().filter(|set| set.kind == kind && set.status != SetStatus::Stopped);
        sets.flat_map(|set| &set.members).any(|member| member.id == *id)
    };
    let has_slot = table.get_slot_state().get_slots().is_some_and(|slots| slots.iter().any(|slot| slot.id == *id));
    if voters.contains(id) || is_member(SetKind::Store) {
        return Some(SetKind::Store);
    }
    (has_slot || is_member(SetKind::Dedicated)).then_some(SetKind::Dedicated)
}
