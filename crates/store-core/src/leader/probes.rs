//! Asks the shards for their late hosts, in rounds. Only a shard's prompt answer shows that a host's lateness is its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_lease::{count_mass_lateness_hosts, get_long_wait};
use epochwall_protocol::timing::{LEADER_TICK_INTERVAL, RELAY_STALL_TIMEOUT};
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::{Change, State};

use super::acknowledgements::Acknowledgements;
use super::shards::ShardLinks;
use crate::shard::messages::{Deferral, HostProgress, Probe, ProbeAnswer, ShardCommand};
use crate::shard::{ShardCount, ShardIndex};

/// While so many hosts are late that none gets an early floor, a sample of them shows that. The others are listed after this
/// long, or a quarter of the lease. A wide change that is merely slow thus costs the leader nothing for most of its hosts.
const SAMPLING_TIMEOUT: Duration = Duration::from_secs(1);
/// A sample has at least this many hosts, so a small fleet is never sampled.
const MIN_SAMPLE_SIZE: usize = 256;
/// Each listed host delays the next round by this much, several times what it costs, so a mass failure cannot occupy the leader.
const INTERVAL_PER_HOST: Duration = Duration::from_micros(10);
/// The same for a host that only its shard has visited.
const INTERVAL_PER_UNSAMPLED_HOST: Duration = Duration::from_micros(1);

/// What the leader knows of its changes' waits without asking the shards.
#[derive(Clone, Copy)]
pub(super) struct Waits<'a> {
    pub acknowledgements: &'a Acknowledgements,
    pub probes: &'a Probes,
}

impl Waits<'_> {
    /// Returns `None` unless the change is pending. Otherwise returns the late hosts that it awaits, or until there are any,
    /// some of its holders in each shard that has not confirmed it.
    pub fn list_awaited_hosts(self, revision: Revision) -> Option<BTreeSet<HostIndex>> {
        let Self { acknowledgements, probes } = self;
        let list_shard_hosts = |(shard, revision, change): (ShardIndex, Revision, Arc<Change>)| {
            let is_awaited = |probed: &&HostProgress| probed.awaited.is_some_and(|awaited| awaited.oldest <= revision);
            let mut hosts =
                Vec::from_iter(probes.answers[shard].hosts.iter().filter(is_awaited).map(|probed| probed.host));
            if hosts.is_empty() {
                let holders = change.holders.iter().filter(|&host| probes.count.get_shard(host) == shard);
                hosts.extend(holders.take(MIN_SAMPLE_SIZE));
            }
            hosts
        };
        let shards = acknowledgements.list_awaited_shards(revision).into_iter();
        acknowledgements.is_pending(revision).then(|| shards.flat_map(list_shard_hosts).collect())
    }
}

#[derive(Clone, Debug)]
pub(super) struct Probes {
    count: ShardCount,
    /// Each shard's last answer.
    answers: Vec<ProbeAnswer>,
    /// The earliest [`ProbeAnswer::served_since`] since the fencer's last tick.
    pub served_since: Option<Time>,
    /// How long each shard has kept its probe waiting, if it has one. This counts ticks, so a pause of the leader adds nothing.
    waits: Vec<Option<Duration>>,
    /// A shard has kept a probe waiting for [`RELAY_STALL_TIMEOUT`] since the last round that began with none waiting.
    is_round_slow: bool,
    next_round_at: Time,
}

impl Probes {
    pub fn new(count: ShardCount, now: Time) -> Self {
        let (answers, waits) = (vec![ProbeAnswer::default(); count.get()], vec![None; count.get()]);
        Self { count, answers, served_since: None, waits, is_round_slow: false, next_round_at: now }
    }

    /// Probes each shard that has answered, if a round is due. Returns whether the fencer must run without a complete round.
    /// `select_hosts` returns the hosts to describe even if they are not late, and those to omit. It is told whether the last
    /// round had overdue hosts beyond its sample.
    pub fn handle_tick(
        &mut self,
        state: &State,
        shards: &mut ShardLinks,
        select_hosts: impl FnOnce(bool) -> (BTreeSet<HostIndex>, Option<Deferral>),
        now: Time,
    ) -> bool {
        self.waits.iter_mut().flatten().for_each(|wait| *wait += LEADER_TICK_INTERVAL);
        let longest_wait = self.waits.iter().flatten().max().copied();
        self.is_round_slow |= longest_wait >= Some(RELAY_STALL_TIMEOUT);
        if now < self.next_round_at || longest_wait.is_some() && !self.is_round_slow {
            return false;
        }
        self.is_round_slow &= longest_wait.is_some();
        let (hosts, deferral) = select_hosts(self.answers.iter().any(|answer| answer.unsampled_count > 0));
        let long_wait = get_long_wait(state.leases.get_lease());
        for partition in shards.list_partitions() {
            if self.waits[partition.index].is_none() {
                self.waits[partition.index] = Some(Duration::ZERO);
                let probe = Probe {
                    watched_hosts: hosts.iter().copied().filter(|&host| partition.contains(host)).collect(),
                    sample_size: count_mass_lateness_hosts(state.count_sessions()).max(MIN_SAMPLE_SIZE),
                    sampling_timeout: SAMPLING_TIMEOUT.min(long_wait),
                    deferral: deferral.clone(),
                    long_wait,
                };
                shards.send_command(partition.index, ShardCommand::Probe(Box::new(probe)));
            }
        }
        if self.is_round_slow {
            self.postpone_round(now);
        }
        self.is_round_slow
    }

    /// Returns whether the answer completes the round.
    pub fn record_answer(&mut self, shard: ShardIndex, answer: ProbeAnswer, now: Time) -> bool {
        self.served_since = self.served_since.into_iter().chain(answer.served_since).min();
        self.answers[shard] = answer;
        self.postpone_round(now);
        self.waits[shard] = None;
        self.waits.iter().all(Option::is_none)
    }

    fn postpone_round(&mut self, now: Time) {
        let sum_counts = |count: fn(&ProbeAnswer) -> usize| self.answers.iter().map(count).sum::<usize>();
        let interval = INTERVAL_PER_HOST * sum_counts(|answer| answer.hosts.len()).saturating_as::<u32>()
            + INTERVAL_PER_UNSAMPLED_HOST * sum_counts(|answer| answer.unsampled_count).saturating_as::<u32>();
        self.next_round_at = now + interval.saturating_sub(LEADER_TICK_INTERVAL);
    }

    pub fn count_long_waits(&self) -> usize {
        self.answers.iter().map(|answer| answer.long_wait_count).sum()
    }

    /// Returns whether a shard has kept this round waiting. It may then have held back effects or confirmations too.
    pub fn is_round_slow(&self) -> bool {
        self.is_round_slow
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = &HostProgress> {
        self.answers.iter().flat_map(|answer| &answer.hosts)
    }

    pub fn find_host(&self, host: HostIndex) -> Option<&HostProgress> {
        let answer = &self.answers[self.count.get_shard(host)].hosts;
        Some(&answer[answer.binary_search_by_key(&host, |progress| progress.host).ok()?])
    }
}
