//! Installs the witness sets, fixes open slots, and retires old sets.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::{Member, MemberTag, SetId, SetKind, SetStatus, WitnessSet};
use epochwall_protocol::{Time, add_drift_margin};

use super::witness_links::WitnessLinks;
use super::{Context, FencerInput, PROPOSAL_TIMEOUT, claim_proposal};
use crate::feed::WitnessStatus;
use crate::slots::{SET_SIZES, SlotList, SlotState, WitnessSlot};
use crate::table::{LeaseCommand, LeaseTable, SlotCommand};
use crate::timing::{SETTLING_DELAY, WITHDRAWAL_DELAY};

#[derive(Clone, Debug)]
struct Plan {
    /// Empty to withdraw the set.
    members: Vec<Member>,
    /// No further witness can join.
    is_complete: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Membership {
    /// Since when the current dedicated set has lacked a healthy majority.
    unusable_since: Option<Time>,
    /// The members that the set of each kind and zone is to get, and since when.
    plans: BTreeMap<(SetKind, Option<String>), (Vec<Member>, Time)>,
    /// Since when an installation has been waiting for the table to stand still.
    installing_since: Option<Time>,
    /// The id and time of the last proposed installation.
    installation: Option<(SetId, Time)>,
    /// The last proposal for the slots, and its time.
    slot_proposal: Option<(SlotCommand, Time)>,
    /// When each old set has surely granted its last lease, and when its retirement was last proposed.
    retirements: BTreeMap<SetId, (Time, Option<Time>)>,
}

impl Membership {
    /// Returns whether floors should wait, because each one would void the installation that is under way.
    pub fn is_installing(&self, now: Time) -> bool {
        // An installation that cannot proceed holds floors back for only a part of the time.
        self.installing_since.is_some_and(|since| (now - since).as_millis() % 1000 < PROPOSAL_TIMEOUT.as_millis())
    }

    /// `is_store_set_used` returns whether most hosts renew at the store nodes.
    pub fn update_sets(
        &mut self,
        context: &mut Context,
        links: &WitnessLinks,
        input: &FencerInput,
        witness_limit: usize,
        is_store_set_used: impl Fn() -> bool,
    ) {
        let Context { table, now, .. } = *context;
        self.retire_sets(context, links, input);
        let healthy_members = links.list_healthy_members(table, SetKind::Dedicated, now);
        let slots = choose_slots(table, &healthy_members, witness_limit);
        let is_open = *table.get_slot_state() == SlotState::Open;
        let is_withdrawal_due = self.is_set_unusable(table, &healthy_members, now)
            // Witnesses that only the store nodes cannot hear may be all that the hosts reach.
            && is_store_set_used();
        let mut dedicated_plan = plan_dedicated_set(table, None, &slots, &healthy_members, is_withdrawal_due);
        if let Some(plan) = dedicated_plan.as_mut().filter(|_| is_open) {
            plan.is_complete &= slots.len() == get_set_size(witness_limit);
        }
        // A leader of release 0.3 relies on its own way to install a set, in case it recovers from a rollback.
        let dedicated_plan = dedicated_plan.filter(|_| input.supports_slots);
        let slot_command = match *table.get_slot_state() {
            SlotState::Open => (dedicated_plan.is_none() && can_adopt_set(table, links, input, witness_limit, now))
                .then(|| SlotCommand::Adopt { settings_revision: table.get_settings_revision() }),
            // A voter's disk without the change is an earlier image, which the operator's attestation does not cover.
            SlotState::Pending { revision, needs_every_voter: true, .. } if input.stored_revision < revision => None,
            SlotState::Pending { revision, .. } => Some(SlotCommand::Confirm { revision }),
            SlotState::Fixed(_) => None,
        };
        let slot_command = slot_command.filter(|_| table.get_settings().lineage.continuity == Continuity::Verified);
        if let Some(command) = table.plan_machine_confirmation().or(slot_command) {
            self.propose_slot_command(context, command);
        }
        let mut ready_plan = None;
        // A zone's set is never withdrawn, because its hosts may be cut off with it.
        let zone_plans = table.list_zones().into_iter().map(|zone| {
            let slots = table.list_slots().select_zone(Some(zone));
            (SetKind::Dedicated, Some(zone), plan_dedicated_set(table, Some(zone), &slots, &healthy_members, false))
        });
        let store_plan = plan_store_set(table, links, input.voters, now);
        for (kind, zone, plan) in
            zone_plans.chain([(SetKind::Dedicated, None, dedicated_plan), (SetKind::Store, None, store_plan)])
        {
            let key = (kind, zone.map(str::to_owned));
            let old_plan = self.plans.remove(&key);
            let Some(Plan { members, is_complete }) = plan else { continue };
            let since = old_plan.filter(|(old_members, _)| *old_members == members).map_or(now, |(_, since)| since);
            if is_complete || now >= since + SETTLING_DELAY {
                ready_plan = Some((kind, members.clone()));
            }
            self.plans.insert(key, (members, since));
        }
        self.installing_since = ready_plan.is_some().then(|| self.installing_since.unwrap_or(now));
        if let Some((kind, members)) = ready_plan {
            self.install_set(context, links, kind, members);
        }
    }

    fn propose_slot_command(&mut self, context: &mut Context, command: SlotCommand) {
        let last = self.slot_proposal.as_ref();
        if last.is_none_or(|(other, time)| *other != command || context.now >= *time + PROPOSAL_TIMEOUT) {
            self.slot_proposal = Some((command.clone(), context.now));
            context.propose(LeaseCommand::Slots(command));
        }
    }

    /// Returns whether the current dedicated set has lacked a healthy majority for [`WITHDRAWAL_DELAY`].
    fn is_set_unusable(&mut self, table: &LeaseTable, healthy_members: &BTreeMap<Id, Member>, now: Time) -> bool {
        let current = table.get_current_members(SetKind::Dedicated);
        let is_healthy = |member: &&Member| {
            healthy_members.get(&member.id).is_some_and(|other| other.address == table.resolve_member(member).address)
        };
        let lacks_majority = !current.is_empty() && current.iter().filter(is_healthy).count() <= current.len() / 2;
        self.unusable_since = lacks_majority.then(|| self.unusable_since.unwrap_or(now));
        self.unusable_since.is_some_and(|since| now >= since + WITHDRAWAL_DELAY)
    }

    /// Proposes the set once a majority can approve for it, so that no agent depends on a later table reaching them.
    fn install_set(&mut self, context: &mut Context, links: &WitnessLinks, kind: SetKind, members: Vec<Member>) {
        let Context { table, now, .. } = *context;
        let id = table.get_revision();
        let is_ready = |member: &&Member| {
            links
                .find_status(member.compute_tag())
                .is_some_and(|status| status.table == Some((table.get_history(), id)))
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

    fn retire_sets(&mut self, context: &mut Context, links: &WitnessLinks, input: &FencerInput) {
        let Context { table, sets, now, .. } = *context;
        self.retirements.retain(|id, _| table.list_sets().iter().any(|set| set.id == *id));
        for (set, tags) in table.list_sets().iter().zip(sets.iter()) {
            let is_covered = is_covered_by_current_set(table, set);
            let lease = if is_covered { Duration::ZERO } else { add_drift_margin(table.get_longest_lease()) };
            let wait = match set.status {
                SetStatus::Replaced { revision } if input.acknowledged_view_revision >= revision => lease,
                SetStatus::Replaced { .. } if set.is_announced() && set.id > table.get_revision() => lease,
                // The leader's verification retires it.
                SetStatus::Stopped if set.kind == SetKind::Unlisted => continue,
                SetStatus::Stopped if table.find_set_zone(set).is_some() => add_drift_margin(table.get_max_lease()),
                SetStatus::Stopped => lease,
                SetStatus::OtherHistory if has_left_other_history(table, links, set, tags) => Duration::ZERO,
                _ => continue,
            };
            let (since, proposed_at) = self.retirements.entry(set.id).or_insert((now, None));
            if now >= *since + wait && !is_set_needed(table, set) && claim_proposal(proposed_at, now) {
                context.propose(LeaseCommand::RetireSet { set: set.id });
            }
        }
    }
}

/// Returns new members for the store set if the voters, or their addresses, have changed.
fn plan_store_set(table: &LeaseTable, links: &WitnessLinks, voters: &[Id], now: Time) -> Option<Plan> {
    let current = table.get_current_members(SetKind::Store);
    let candidates = links.list_healthy_members(table, SetKind::Store, now);
    let find_member = |id: &Id| candidates.get(id).or(current.iter().find(|member| member.id == *id));
    let mut members: Vec<_> = voters.iter().filter_map(find_member).cloned().collect();
    members.sort_by(|left, right| left.id.cmp(&right.id));
    let healthy_count = voters.iter().filter(|id| candidates.contains_key(*id)).count();
    let is_complete = members.len() == voters.len();
    (healthy_count > voters.len() / 2 && members != current).then_some(Plan { members, is_complete })
}

/// Returns the witnesses that the dedicated set is to have.
fn choose_slots(table: &LeaseTable, healthy_members: &BTreeMap<Id, Member>, witness_limit: usize) -> SlotList {
    let size = get_set_size(witness_limit.min(healthy_members.len()));
    let current_size = table.get_current_members(SetKind::Dedicated).len();
    match *table.get_slot_state() {
        SlotState::Pending { .. } => table.list_current_slots(),
        SlotState::Open if size > current_size || witness_limit == 0 => {
            spread_members(healthy_members.values().collect(), size)
        }
        _ => table.list_slots().select_zone(None),
    }
}

/// Returns a plan unless the current set is the right one, or no majority of `slots` runs.
fn plan_dedicated_set(
    table: &LeaseTable,
    zone: Option<&str>,
    slots: &SlotList,
    healthy_members: &BTreeMap<Id, Member>,
    is_withdrawal_due: bool,
) -> Option<Plan> {
    let current = table.get_current_zone_members(SetKind::Dedicated, zone);
    let find_healthy =
        |slot: &WitnessSlot| healthy_members.get(&slot.id).filter(|member| member.address == slot.address);
    let healthy_count = slots.iter().filter_map(find_healthy).count();
    if healthy_count <= slots.len() / 2 {
        let is_due = is_withdrawal_due || slots.is_empty() && !current.is_empty();
        return is_due.then_some(Plan { members: Vec::new(), is_complete: true });
    }
    let find_member = |slot: &WitnessSlot| {
        let listed = current.iter().find(|member| (&member.id, &member.address) == (&slot.id, &slot.address));
        find_healthy(slot).or(listed).cloned().unwrap_or_else(|| slot.create_member())
    };
    let members = Vec::from_iter(slots.iter().map(find_member));
    let is_current = members.len() == current.len() && members.iter().all(|member| current.contains(member));
    (!is_current).then_some(Plan { members, is_complete: healthy_count == slots.len() })
}

/// The slots stay open while the cluster is being set up, and while its witnesses are too few for a set.
fn can_adopt_set(
    table: &LeaseTable,
    links: &WitnessLinks,
    input: &FencerInput,
    witness_limit: usize,
    now: Time,
) -> bool {
    let current_size = table.get_current_members(SetKind::Dedicated).len();
    let has_settled = input.has_resources && links.get_status_wait(now).is_zero();
    let expects_witnesses = current_size > 0 || input.had_dedicated_set || links.has_dedicated_witness();
    let is_final = witness_limit == 0 || has_settled && (SET_SIZES.contains(&current_size) || !expects_witnesses);
    input.supports_slots && is_final
}

fn has_left_other_history(table: &LeaseTable, links: &WitnessLinks, set: &WitnessSet, tags: &[MemberTag]) -> bool {
    let has_left = |status: &&WitnessStatus| {
        status.table.is_some_and(|(history, _)| history == table.get_history()) && status.inherited_wait.is_zero()
    };
    tags.iter().filter_map(|&tag| links.find_status(tag)).filter(has_left).count() >= set.get_majority()
}

/// Returns whether the replaced `set` differs from the current one only in failure domains. A witness's answer to a fence
/// covers its approvals for every set, so the fences of the current set outlast the leases of `set`.
fn is_covered_by_current_set(table: &LeaseTable, set: &WitnessSet) -> bool {
    let current_tags =
        table.get_current_zone_members(set.kind, table.find_set_zone(set)).iter().map(Member::compute_tag);
    matches!(set.status, SetStatus::Replaced { .. }) && set.members.iter().map(Member::compute_tag).eq(current_tags)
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

fn get_set_size(limit: usize) -> usize {
    SET_SIZES.into_iter().find(|&size| size <= limit).unwrap_or(0)
}

/// Picks `size` of the `candidates`, spread over failure domains.
fn spread_members(mut candidates: Vec<&Member>, size: usize) -> SlotList {
    let mut members: Vec<&Member> = Vec::new();
    while members.len() < size {
        let count_neighbors = |candidate: &&Member| {
            members.iter().filter(|other| other.failure_domain == candidate.failure_domain).count()
        };
        candidates.sort_by_key(count_neighbors);
        members.push(candidates.remove(0));
    }
    SlotList::from_witnesses(members.into_iter().map(|member| (member.id.clone(), member.address.clone())))
}
