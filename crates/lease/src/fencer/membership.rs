//! Registers witnesses, chooses the witness sets, and retires old ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::{Member, SetId, SetKind, SetStatus, WitnessSet};
use epochwall_protocol::{LinkId, Revision, Time, add_drift_margin};

use super::{Context, FencerInput, PROPOSAL_TIMEOUT, claim_proposal, expire_proposals};
use crate::feed::WitnessStatus;
use crate::table::{LeaseCommand, LeaseTable};
use crate::timing::{REPLACEMENT_DELAY, SETTLING_DELAY, STATUS_TIMEOUT};
use crate::witness::WitnessPhase;
use epochwall_protocol::messages::MemberTag;

const SET_SIZES: [usize; 2] = [5, 3];
/// The majority of the smallest set. A set of this size needs the same members as that set with one of them down.
const REDUCED_SET_SIZE: usize = 2;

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
}

impl Peer {
    fn is_healthy(&self, table: &LeaseTable, now: Time) -> bool {
        let registration = table.get_settings().registrations.get(&self.member.id);
        now < self.heard_at + STATUS_TIMEOUT
            && self.status.phase == WitnessPhase::Active
            && registration.is_some_and(|registration| registration.nonce == self.status.nonce)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Membership {
    started_at: Time,
    /// `None` until the first tick.
    voters: Option<Vec<Id>>,
    peers: BTreeMap<LinkId, Peer>,
    registrations: BTreeMap<Id, Time>,
    /// When each member of the current dedicated set was first found unhealthy.
    missing_since: BTreeMap<Id, Time>,
    /// The members that each kind of set is to get, and since when.
    plans: BTreeMap<SetKind, (Vec<Member>, Time)>,
    /// Since when an installation has been waiting for the table to stand still.
    installing_since: Option<Time>,
    /// The id and time of the last proposed installation.
    installation: Option<(SetId, Time)>,
    /// The table's revision at this leader's first tick.
    first_revision: Option<Revision>,
    announced_at: Option<Time>,
    /// The dedicated witnesses that would improve on the current set. This leader's announcement of them is not retired.
    pub chosen_members: Vec<Member>,
    /// When each old set has surely granted its last lease, and when its retirement was last proposed.
    retirements: BTreeMap<SetId, (Time, Option<Time>)>,
}

impl Membership {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            voters: None,
            peers: BTreeMap::new(),
            registrations: BTreeMap::new(),
            missing_since: BTreeMap::new(),
            plans: BTreeMap::new(),
            installing_since: None,
            installation: None,
            first_revision: None,
            announced_at: None,
            chosen_members: Vec::new(),
            retirements: BTreeMap::new(),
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
        self.peers
            .insert(link, Peer { tag: member.compute_tag(), member, kind, status: status.clone(), heard_at: now });
        expire_proposals(&mut self.registrations, now);
        if let WitnessPhase::Registering { replaces } = status.phase
            && status.table.is_some_and(|(history, _)| history == table.get_history())
            && table.get_settings().registrations.get(id).map(|registration| registration.revision) == replaces
            && !self.registrations.contains_key(id)
            && self.may_register(table, id, kind)
        {
            self.registrations.insert(id.clone(), now);
            context.propose(LeaseCommand::RegisterWitness { id: id.clone(), nonce: status.nonce, replaces });
        }
    }

    /// Returns the time until every running witness has reported to this leader.
    pub fn get_status_wait(&self, now: Time) -> Duration {
        (self.started_at + STATUS_TIMEOUT).saturating_sub(now)
    }

    /// Registrations are by id alone, so a dedicated witness and a store node with one id would supersede each other. The id
    /// belongs to the store node while that is a voter or a member, and otherwise to the dedicated witness.
    fn may_register(&self, table: &LeaseTable, id: &Id, kind: SetKind) -> bool {
        let Some(voters) = &self.voters else { return false };
        let is_member = |kind| {
            let sets = table.list_sets().iter().filter(|set| set.kind == kind && set.status != SetStatus::Stopped);
            sets.flat_map(|set| &set.members).any(|member| member.id == *id)
        };
        let belongs_to_store = voters.contains(id) || is_member(SetKind::Store);
        match kind {
            SetKind::Store => belongs_to_store || !is_member(SetKind::Dedicated),
            _ => !belongs_to_store,
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub fn get_tag(&self, link: LinkId) -> Option<MemberTag> {
        self.peers.get(&link).map(|peer| peer.tag)
    }

    /// Returns the most recently heard link of each member of `sets`.
    pub fn list_member_links(&self, sets: &[Vec<MemberTag>]) -> BTreeSet<LinkId> {
        sets.iter().flatten().filter_map(|&tag| self.find_peer(tag)).map(|(link, _)| link).collect()
    }

    /// Returns whether floors should wait, because each one would void the installation that is under way.
    pub fn is_installing(&self, now: Time) -> bool {
        // An installation that cannot proceed holds floors back for only a part of the time.
        self.installing_since.is_some_and(|since| (now - since).as_millis() % 1000 < PROPOSAL_TIMEOUT.as_millis())
    }

    /// `is_store_set_used` returns whether most hosts renew at the store nodes.
    pub fn update_sets(
        &mut self,
        context: &mut Context,
        input: &FencerInput,
        witness_limit: usize,
        is_store_set_used: impl Fn() -> bool,
    ) {
        let Context { table, now, .. } = *context;
        if self.voters.as_deref() != Some(input.voters) {
            self.voters = Some(input.voters.to_vec());
        }
        self.retire_sets(context, input);
        let store_plan = self.plan_store_set(table, input.voters, now);
        // Witnesses that only the store nodes cannot hear may be all that the hosts reach.
        let is_safe =
            |members: &Vec<Member>| !members.is_empty() || get_set_size(witness_limit) == 0 || is_store_set_used();
        // No set can be added while a voter is down, but one that has lost its majority is still dropped.
        let first_revision = *self.first_revision.get_or_insert(table.get_revision());
        let is_stored = |revision| input.stored_revision.is_none_or(|stored| stored >= revision);
        // The tail of an earlier leader may retire that leader's announcement.
        let find_announcement = |members: &[Member]| {
            table
                .list_sets()
                .iter()
                .find(|set| set.is_announced() && set.id >= first_revision && set.members == members)
        };
        let can_install = |members: &[Member]| {
            input.are_hosts_informed
                && is_stored(find_announcement(members).map_or(table.get_settings_revision(), |set| set.id + 1))
        };
        let dedicated_plan =
            self.plan_dedicated_set(table, witness_limit, input.had_dedicated_set, can_install, now).filter(is_safe);
        let mut ready_plan = None;
        for (kind, plan, full_size) in [
            (SetKind::Dedicated, dedicated_plan, get_set_size(witness_limit)),
            (SetKind::Store, store_plan, input.voters.len()),
        ] {
            let old_plan = self.plans.remove(&kind);
            let Some(members) = plan else { continue };
            let since = old_plan.filter(|(old_members, _)| *old_members == members).map_or(now, |(_, since)| since);
            let needs_announcement = kind == SetKind::Dedicated
                && input.stored_revision.is_some()
                && !members.is_empty()
                && find_announcement(&members).is_none();
            // The members of an announced set have already settled.
            if members.len() == full_size || now >= since + SETTLING_DELAY || find_announcement(&members).is_some() {
                if !needs_announcement {
                    ready_plan = Some((kind, members.clone()));
                } else if claim_proposal(&mut self.announced_at, now) {
                    context.propose(LeaseCommand::AnnounceSet { members: members.clone() });
                }
            }
            self.plans.insert(kind, (members, since));
        }
        self.installing_since = ready_plan.is_some().then(|| self.installing_since.unwrap_or(now));
        if let Some((kind, members)) = ready_plan {
            self.install_set(context, kind, members);
        }
    }

    pub fn list_witnesses(&self, table: &LeaseTable, now: Time) -> Vec<WitnessHealth> {
        let members =
            table.list_sets().iter().flat_map(|set| set.members.iter().map(|member| (member, set.kind, true)));
        let others = self.peers.values().map(|peer| (&peer.member, peer.kind, false));
        let mut witnesses = BTreeMap::new();
        for (member, kind, is_member) in members.chain(others) {
            witnesses.entry((&member.id, &member.address)).or_insert_with(|| {
                let peer = self.find_peer(member.compute_tag()).map(|(_, peer)| peer);
                let is_healthy = peer.is_some_and(|peer| peer.is_healthy(table, now));
                let silence = peer.map(|peer| now.saturating_sub(peer.heard_at));
                WitnessHealth { member: member.clone(), kind, is_member, is_healthy, silence }
            });
        }
        witnesses.into_values().collect()
    }

    fn find_peer(&self, tag: MemberTag) -> Option<(LinkId, &Peer)> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.tag == tag);
        peers.max_by_key(|(_, peer)| peer.heard_at).map(|(&link, peer)| (link, peer))
    }

    fn list_candidates(&self, table: &LeaseTable, kind: SetKind, now: Time) -> BTreeMap<Id, Member> {
        let peers = self.peers.values().filter(|peer| peer.kind == kind && peer.is_healthy(table, now));
        peers.map(|peer| (peer.member.id.clone(), peer.member.clone())).collect()
    }

    /// Returns new members for the store set if the voters, or their addresses, have changed.
    fn plan_store_set(&self, table: &LeaseTable, voters: &[Id], now: Time) -> Option<Vec<Member>> {
        let current = get_current_members(table, SetKind::Store);
        let candidates = self.list_candidates(table, SetKind::Store, now);
        let voters: BTreeSet<_> = voters.iter().collect();
        let find_member = |id: &&Id| candidates.get(*id).or(current.iter().find(|member| member.id == **id));
        let members: Vec<_> = voters.iter().filter_map(find_member).cloned().collect();
        let healthy_count = voters.iter().filter(|id| candidates.contains_key(**id)).count();
        (healthy_count > voters.len() / 2 && members != current).then_some(members)
    }

    fn plan_dedicated_set(
        &mut self,
        table: &LeaseTable,
        limit: usize,
        had_dedicated_set: bool,
        can_install: impl Fn(&[Member]) -> bool,
        now: Time,
    ) -> Option<Vec<Member>> {
        let current = get_current_members(table, SetKind::Dedicated);
        let candidates = self.list_candidates(table, SetKind::Dedicated, now);
        let missing = current.iter().filter(|member| candidates.get(&member.id) != Some(*member));
        self.missing_since = missing
            .map(|member| (member.id.clone(), self.missing_since.get(&member.id).copied().unwrap_or(now)))
            .collect();
        let is_retained =
            |member: &&Member| self.missing_since.get(&member.id).is_none_or(|&since| now < since + REPLACEMENT_DELAY);
        let retained: Vec<_> = current.iter().filter(is_retained).cloned().collect();
        let may_reduce = (had_dedicated_set || !current.is_empty()) && get_set_size(limit) > 0;
        let size = match candidates.len() == REDUCED_SET_SIZE && may_reduce {
            true => REDUCED_SET_SIZE,
            false => get_set_size(limit.min(candidates.len())),
        };
        let members = choose_members(candidates.into_values().collect(), &retained, size);
        let has_heard_all = current.is_empty() || self.get_status_wait(now).is_zero();
        let is_unusable = !current.is_empty() && retained.len() <= current.len() / 2;
        let is_better = is_unusable || current.len() > limit || score_members(&members) > score_members(&retained);
        self.chosen_members = if is_better { members.clone() } else { Vec::new() };
        if !members.is_empty() && !can_install(&members) {
            return (has_heard_all && is_unusable).then(Vec::new);
        }
        (has_heard_all && is_better).then_some(members)
    }

    /// Proposes the set once a majority can approve for it, so that no agent depends on a later table reaching them.
    fn install_set(&mut self, context: &mut Context, kind: SetKind, members: Vec<Member>) {
        let Context { table, now, .. } = *context;
        let id = table.get_revision();
        let is_ready = |member: &&Member| {
            self.find_peer(member.compute_tag())
                .is_some_and(|(_, peer)| peer.status.table == Some((table.get_history(), id)))
        };
        let is_proposed = self.installation.is_some_and(|(other, time)| other == id && now < time + PROPOSAL_TIMEOUT);
        if table.has_secret()
            && !is_proposed
            && (members.is_empty() || members.iter().filter(is_ready).count() > members.len() / 2)
        {
            self.installation = Some((id, now));
            context.propose(LeaseCommand::InstallSet { id, kind, members });
        }
    }

    fn retire_sets(&mut self, context: &mut Context, input: &FencerInput) {
        let Context { table, sets, now, .. } = *context;
        self.retirements.retain(|id, _| table.list_sets().iter().any(|set| set.id == *id));
        for (set, tags) in table.list_sets().iter().zip(sets) {
            let lease = add_drift_margin(table.get_longest_lease());
            let wait = match set.status {
                SetStatus::Replaced { revision } if input.acknowledged_view_revision >= revision => lease,
                // The leader's verification retires it.
                SetStatus::Stopped if set.kind == SetKind::Unlisted => continue,
                SetStatus::Stopped => lease,
                SetStatus::OtherHistory if self.has_left_other_history(table, set, tags) => Duration::ZERO,
                _ => continue,
            };
            let (since, proposed_at) = self.retirements.entry(set.id).or_insert((now, None));
            // A voter may take longer than a lease to store it.
            let is_chosen = set.is_announced()
                && input.are_hosts_informed
                && set.members == self.chosen_members
                && self.first_revision.is_some_and(|first_revision| set.id >= first_revision);
            if now >= *since + wait && !is_chosen && !is_set_needed(table, set) && claim_proposal(proposed_at, now) {
                context.propose(LeaseCommand::RetireSet { set: set.id });
            }
        }
    }

    fn has_left_other_history(&self, table: &LeaseTable, set: &WitnessSet, tags: &[MemberTag]) -> bool {
        let statuses = tags.iter().filter_map(|&tag| self.find_peer(tag)).map(|(_, peer)| &peer.status);
        let has_left = |status: &&WitnessStatus| {
            status.table.is_some_and(|(history, _)| history == table.get_history()) && status.inherited_wait.is_zero()
        };
        statuses.filter(has_left).count() >= set.get_majority()
    }
}

/// Returns whether a suspension still depends on `set`. The wait before its retirement runs meanwhile.
fn is_set_needed(table: &LeaseTable, set: &WitnessSet) -> bool {
    match set.status {
        // Sessions that the log does not know may use the set. The verification outlasts their leases.
        SetStatus::Replaced { .. } => table.get_settings().lineage.continuity == Continuity::Recovered,
        // The stopped store nodes show which of the sets that hosts report are fenced.
        SetStatus::Stopped => set.kind == SetKind::Store && table.find_unlisted_set().is_some(),
        SetStatus::Current | SetStatus::OtherHistory => false,
    }
}

fn get_current_members(table: &LeaseTable, kind: SetKind) -> &[Member] {
    let set = table.list_sets().iter().find(|set| set.kind == kind && set.status == SetStatus::Current);
    set.map_or(&[], |set| &set.members)
}

fn get_set_size(limit: usize) -> usize {
    SET_SIZES.into_iter().find(|&size| size <= limit).unwrap_or(0)
}

/// Picks `size` of the `candidates`, spread over failure domains, and keeps `retained` members on a tie.
fn choose_members(mut candidates: Vec<Member>, retained: &[Member], size: usize) -> Vec<Member> {
    let mut members: Vec<Member> = Vec::new();
    while members.len() < size {
        candidates.sort_by_key(|candidate| {
            let neighbor_count =
                members.iter().filter(|other| other.failure_domain == candidate.failure_domain).count();
            (neighbor_count, !retained.contains(candidate))
        });
        members.push(candidates.remove(0));
    }
    members
}

fn score_members(members: &[Member]) -> (usize, usize) {
    (members.len(), members.iter().map(|member| &member.failure_domain).collect::<BTreeSet<_>>().len())
}
