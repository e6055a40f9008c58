//! The real [admission](epochwall_store_core::admission) of writes, before a log and a fleet that are queues of seeded capacities.
//!
//! A run has a calm phase with a stall, a flood, a recovery, and a calm phase with a dead host. Time advances by 1 ms.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use az::Az;
use epochwall_protocol::Time;
use epochwall_protocol::timing::LEADER_TICK_INTERVAL;
use epochwall_store_core::admission::{
    ACTIVE_WRITE_LIMIT, Admission, BacklogLimit, Decision, Flow, SAMPLE_INTERVAL, WriteClass,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const STALL_START_MS: u64 = 300;
const FLOOD_MS: Range<u64> = 3_000..13_000;
/// The backlog of the flood's first windows has drained by then.
const STEADY_FLOOD_MS: Range<u64> = 10_000..FLOOD_MS.end;
const RECOVERY_END_MS: u64 = FLOOD_MS.end + 2_000;
/// The host's lease ends with this range.
const DEAD_HOST_MS: Range<u64> = 16_000..21_000;
const END_MS: u64 = 22_000;
/// The documented 1.4 s, and one sample.
const MAX_WAIT_MS: u64 = 1_404;
/// A flooding caller learns of the overload at once after the documented 1 s.
const IMMEDIATE_REFUSAL_MS: u64 = 1_000;

#[derive(Clone, Debug)]
struct Config {
    /// These two are in writes per millisecond.
    commit_capacity: usize,
    delivery_capacity: usize,
    /// These two apply without a queue.
    commit_ms: u64,
    delivery_ms: u64,
    stall_ms: u64,
    /// Whether the stall is of the log, or of the fleet.
    is_log_stalled: bool,
    /// The flood's multiple of the capacity.
    flood_factor: f64,
    /// The same flows' multiple in the calm phases.
    calm_factor: f64,
    flood_class: WriteClass,
    flood_flow_count: usize,
    /// No write arrives for this long after the flood.
    idle_ms: u64,
    /// The share of the changes that wait for the dead host.
    dead_host_share: f64,
}

impl Config {
    fn generate(random: &mut SmallRng) -> Self {
        Self {
            commit_capacity: random.random_range(2..=20),
            delivery_capacity: random.random_range(2..=20),
            commit_ms: random.random_range(1..=10),
            delivery_ms: random.random_range(1..=80),
            stall_ms: random.random_range(0..=700),
            is_log_stalled: random.random(),
            flood_factor: random.random_range(2..=6_usize) as f64,
            calm_factor: 0.4,
            flood_class: *[WriteClass::Tenant, WriteClass::Vm].choose(random).expect("there are classes"),
            flood_flow_count: *[1, 3, 20].choose(random).expect("there are counts"),
            idle_ms: random.random_range(0..=500),
            dead_host_share: random.random_range(0.0..=1.0),
        }
    }

    /// A fleet on a slow network, whose flood is a burst within its capacity.
    fn generate_distant(random: &mut SmallRng) -> Self {
        Self {
            delivery_capacity: random.random_range(2..=10),
            delivery_ms: random.random_range(100..=250),
            stall_ms: 0,
            flood_factor: 0.7,
            calm_factor: 0.1,
            ..Self::generate(random)
        }
    }

    fn is_overloaded(&self) -> bool {
        self.flood_factor > 1.0
    }

    fn get_capacity(&self) -> usize {
        self.commit_capacity.min(self.delivery_capacity)
    }

    /// Returns each flow with its writes per millisecond in calm phases and in the flood. The quiet ones come first, and stay
    /// below their fair shares.
    fn list_flows(&self) -> Vec<(Flow, [f64; 2])> {
        let capacity = self.get_capacity() as f64;
        let create_flow = |class, owner: String| Flow { class, owner: owner.parse().expect("the id is valid") };
        let quiet_flows = QUIET_CLASSES.map(|class| {
            let share = if class == self.flood_class { 0.004 } else { 0.05 };
            (create_flow(class, "quiet".into()), [share * capacity; 2])
        });
        let rates =
            [self.calm_factor, self.flood_factor].map(|factor| factor * capacity / self.flood_flow_count as f64);
        let create_flood = |index| (create_flow(self.flood_class, format!("flood-{index}")), rates);
        quiet_flows.into_iter().chain((0..self.flood_flow_count).map(create_flood)).collect()
    }
}

const QUIET_CLASSES: [WriteClass; 4] =
    [WriteClass::Tenant, WriteClass::Vm, WriteClass::Placement, WriteClass::Operator];

#[derive(Clone, Copy, Debug)]
struct Write {
    flow_index: usize,
    arrival_ms: u64,
    /// Its caller stops waiting as soon as it is queued.
    is_cancelled: bool,
}

impl Write {
    fn is_quiet(self) -> bool {
        self.flow_index < QUIET_CLASSES.len()
    }
}

/// What a run has met, so that a test can tell that its checks were not vacuous.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub offered_writes: usize,
    pub acknowledged_writes: usize,
    pub immediate_refusals: usize,
    pub expired_writes: usize,
    pub cancelled_writes: usize,
    /// Samples that found no room in the backlog.
    pub full_backlogs: usize,
    /// Writes that arrived while the window of active ones was full.
    pub full_windows: usize,
}

struct Run {
    config: Config,
    random: SmallRng,
    now_ms: u64,
    admission: Admission<Write>,
    backlog_limit: BacklogLimit,
    /// For each flow, the arrival times of its queued writes.
    queued_times: Vec<VecDeque<u64>>,
    /// These two have the time at which each write has entered them.
    uncommitted: VecDeque<(u64, Write)>,
    undelivered: VecDeque<(u64, Write)>,
    /// The changes that wait for the dead host.
    blocked_count: usize,
    steady_acknowledgement_count: usize,
    counts: Counts,
}

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

/// Returns the first violation, with its time and the run's configuration.
pub fn run_overload_seed(seed: u64) -> Result<Counts, String> {
    run_seed(seed, Config::generate)
}

/// The same for a burst within the capacity of a fleet whose changes take 100 to 250 ms without a queue.
pub fn run_distant_fleet_seed(seed: u64) -> Result<Counts, String> {
    run_seed(seed, Config::generate_distant)
}

fn run_seed(seed: u64, generate_config: fn(&mut SmallRng) -> Config) -> Result<Counts, String> {
    let mut random = SmallRng::seed_from_u64(seed);
    let config = generate_config(&mut random);
    let flows = config.list_flows();
    let mut run = Run {
        config,
        random,
        now_ms: 0,
        admission: Admission::default(),
        backlog_limit: BacklogLimit::new(Time::ZERO),
        queued_times: vec![VecDeque::new(); flows.len()],
        uncommitted: VecDeque::new(),
        undelivered: VecDeque::new(),
        blocked_count: 0,
        steady_acknowledgement_count: 0,
        counts: Counts::default(),
    };
    let result = (0..END_MS).try_for_each(|now_ms| run.run_step(now_ms, &flows)).and_then(|()| run.check_totals());
    result.map(|()| run.counts).map_err(|error| format!("seed {seed} at {} ms: {error}; {:?}", run.now_ms, run.config))
}

impl Run {
    fn run_step(&mut self, now_ms: u64, flows: &[(Flow, [f64; 2])]) -> Result<(), String> {
        self.now_ms = now_ms;
        let now = Time::from_millis(now_ms);
        let is_stalled = (STALL_START_MS..STALL_START_MS + self.config.stall_ms).contains(&now_ms);
        if !(is_stalled && self.config.is_log_stalled) {
            self.commit_writes();
        }
        if !is_stalled || self.config.is_log_stalled {
            self.deliver_changes()?;
        }
        let is_idle =
            now_ms >= DEAD_HOST_MS.end || (FLOOD_MS.end..FLOOD_MS.end + self.config.idle_ms).contains(&now_ms);
        for (flow_index, (flow, rates)) in flows.iter().enumerate().filter(|_| !is_idle) {
            let rate = rates[usize::from(FLOOD_MS.contains(&now_ms))];
            for _ in 0..(rate + self.random.random::<f64>()).az::<usize>() {
                self.offer_write(flow_index, flow)?;
            }
        }
        if now_ms == DEAD_HOST_MS.end {
            self.counts.acknowledged_writes += std::mem::take(&mut self.blocked_count);
        }
        let pending_count = self.undelivered.len() + self.blocked_count;
        let is_due = |interval: Duration| now.as_millis().is_multiple_of(interval.as_millis());
        if is_due(LEADER_TICK_INTERVAL) {
            self.backlog_limit.handle_tick(pending_count, now);
        }
        if is_due(SAMPLE_INTERVAL) && self.admission.is_sampling() {
            let room = self.backlog_limit.get_room(pending_count);
            self.counts.full_backlogs += usize::from(room == 0);
            for write in self.admission.record_sample(room, now) {
                self.dequeue_write(write)?;
                self.check_refusal(write)?;
                self.counts.expired_writes += 1;
            }
        }
        self.start_queued_writes()?;
        let active_count = self.admission.get_active_count();
        require!(
            active_count == self.uncommitted.len(),
            "active_count {active_count} differs from the uncommitted writes"
        );
        require!(active_count <= ACTIVE_WRITE_LIMIT, "{active_count} writes are uncommitted");
        let oldest_ms = self.queued_times.iter().filter_map(|times| times.front()).min().unwrap_or(&now_ms);
        require!(now_ms - oldest_ms <= MAX_WAIT_MS, "a write of {oldest_ms} ms still waits for its turn");
        require!(*oldest_ms == now_ms || self.admission.is_sampling(), "no sample would expire a queued write");
        Ok(())
    }

    fn offer_write(&mut self, flow_index: usize, flow: &Flow) -> Result<(), String> {
        let write = Write { flow_index, arrival_ms: self.now_ms, is_cancelled: self.random.random_bool(0.1) };
        self.counts.offered_writes += 1;
        self.counts.full_windows += usize::from(self.uncommitted.len() == ACTIVE_WRITE_LIMIT);
        let oldest_wait_ms = self.queued_times[flow_index].front().map_or(0, |oldest_ms| self.now_ms - oldest_ms);
        let decision = self.admission.request_turn(flow.clone(), Time::from_millis(self.now_ms), || write);
        require!(
            (decision == Decision::Refuse) == (oldest_wait_ms >= IMMEDIATE_REFUSAL_MS),
            "{write:?} gets {decision:?} behind a write of its flow that has waited for {oldest_wait_ms} ms"
        );
        match decision {
            Decision::Start => {
                require!(self.queued_times.iter().all(VecDeque::is_empty), "{write:?} overtakes a queued write");
                self.uncommitted.push_back((self.now_ms, write));
            }
            Decision::Queue => self.queued_times[flow_index].push_back(self.now_ms),
            Decision::Refuse => {
                self.check_refusal(write)?;
                self.counts.immediate_refusals += 1;
            }
        }
        Ok(())
    }

    fn start_queued_writes(&mut self) -> Result<(), String> {
        while let Some(write) = self.admission.poll_turn() {
            self.dequeue_write(write)?;
            if write.is_cancelled {
                self.admission.return_turn();
                self.counts.cancelled_writes += 1;
            } else {
                self.uncommitted.push_back((self.now_ms, write));
            }
        }
        Ok(())
    }

    /// A write leaves the queue once, so one that is refused cannot also start.
    fn dequeue_write(&mut self, write: Write) -> Result<(), String> {
        let oldest_ms = self.queued_times[write.flow_index].pop_front();
        require!(
            oldest_ms == Some(write.arrival_ms),
            "{write:?} leaves a queue whose oldest write is of {oldest_ms:?}"
        );
        Ok(())
    }

    fn check_refusal(&self, write: Write) -> Result<(), String> {
        require!(!write.is_quiet(), "{write:?} is refused below its flow's fair share");
        let is_overloaded = self.config.is_overloaded() && (FLOOD_MS.start..RECOVERY_END_MS).contains(&self.now_ms);
        require!(is_overloaded, "{write:?} is refused within the capacity");
        Ok(())
    }

    fn commit_writes(&mut self) {
        for _ in 0..self.config.commit_capacity {
            let is_due = |(start_ms, _): &mut (u64, Write)| *start_ms + self.config.commit_ms <= self.now_ms;
            let Some((_, write)) = self.uncommitted.pop_front_if(is_due) else { return };
            self.admission.release_weight(1);
            if DEAD_HOST_MS.contains(&self.now_ms) && self.random.random_bool(self.config.dead_host_share) {
                self.blocked_count += 1;
            } else {
                self.undelivered.push_back((self.now_ms, write));
            }
        }
    }

    fn deliver_changes(&mut self) -> Result<(), String> {
        let Config { commit_capacity, commit_ms, delivery_ms, .. } = self.config;
        for _ in 0..self.config.delivery_capacity {
            let is_due = |(start_ms, _): &mut (u64, Write)| *start_ms + delivery_ms <= self.now_ms;
            let Some((start_ms, write)) = self.undelivered.pop_front_if(is_due) else { break };
            self.backlog_limit.record_completion(Duration::from_millis(self.now_ms - start_ms));
            self.counts.acknowledged_writes += 1;
            self.steady_acknowledgement_count += usize::from(STEADY_FLOOD_MS.contains(&self.now_ms));
            let latency_ms = self.now_ms - write.arrival_ms;
            let unqueued_start_ms = if self.config.is_overloaded() { DEAD_HOST_MS.start } else { FLOOD_MS.start };
            let limit_ms = if write.arrival_ms >= unqueued_start_ms {
                commit_ms + delivery_ms + 20
            } else if write.is_quiet() && STEADY_FLOOD_MS.contains(&write.arrival_ms) {
                (ACTIVE_WRITE_LIMIT / commit_capacity) as u64 + 300
            } else if write.arrival_ms < FLOOD_MS.end {
                RECOVERY_END_MS - write.arrival_ms
            } else {
                RECOVERY_END_MS - FLOOD_MS.end
            };
            require!(latency_ms <= limit_ms, "{write:?} took {latency_ms} ms, expected at most {limit_ms}");
        }
        Ok(())
    }

    fn check_totals(&self) -> Result<(), String> {
        let counts = self.counts;
        let refusal_count = counts.immediate_refusals + counts.expired_writes;
        let answer_count = counts.acknowledged_writes + refusal_count + counts.cancelled_writes;
        require!(answer_count == counts.offered_writes, "not every write has one answer: {counts:?}");
        require!(!self.admission.is_sampling(), "an idle store still takes samples");
        let possible_count = self.config.get_capacity() * STEADY_FLOOD_MS.count();
        let count = self.steady_acknowledgement_count;
        require!(
            10 * count >= 9 * possible_count || !self.config.is_overloaded(),
            "the flood completed {count} of {possible_count} possible changes"
        );
        Ok(())
    }
}
