//! Times each stage of the leader's work on one thread, without sockets: for an election, narrow changes and wide ones.
//!
//! `cargo run --release -p epochwall-store --example measure_leader -- --hosts 100000 --shards 2`

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use az::Az;
use clap::Parser;
use epochwall_lease::{FencerConfig, LeaseCommand};
use epochwall_policy::{Action, Direction, Id, Rule, RulePatch, RuleSet};
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::messages::{
    Confirmation, Delivery, Hello, HostBatch, HostEvent, RelayToStore, Report, SessionKey, SessionRequest, Slot,
    StoreToRelay, VmSpec,
};
use epochwall_protocol::{HostIndex, LinkId, Location, Term, Time};
use epochwall_state::command::{BulkVm, Command};
use epochwall_state::{State, Tables};
use epochwall_store_core::leader::LeaderConfig;
use epochwall_store_core::shard::{Shard, ShardAction, ShardCount, ToShard};
use epochwall_store_core::{EFFECT_LOG_LIMIT_BYTES, RelayQueues, StoreAction, StoreNode};
use rand::prelude::*;

const TERM: Term = Term(1);
const HOSTS_PER_RELAY: u32 = 1_000;
/// The mean in the region scenario.
const NARROW_HOST_COUNT: usize = 47;
/// At 10,000 changes per second.
const CHANGE_INTERVAL: Duration = Duration::from_micros(100);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 100_000)]
    hosts: u32,
    #[arg(long, default_value_t = 2)]
    shards: usize,
}

#[derive(Default)]
struct Stopwatch(BTreeMap<&'static str, Duration>);

impl Stopwatch {
    fn measure<T>(&mut self, stage: &'static str, run: impl FnOnce() -> T) -> T {
        let (start, result) = (Instant::now(), run());
        *self.0.entry(stage).or_default() += start.elapsed();
        result
    }

    /// Prints the time of each stage for each of `count` items, and starts again.
    fn print_stages(&mut self, title: &str, count: u32) {
        let stages = std::mem::take(&mut self.0);
        println!("{title}: {:.2?}", stages.values().sum::<Duration>() / count);
        stages.into_iter().for_each(|(stage, duration)| println!("    {stage}: {:.2?}", duration / count));
    }
}

struct Benchmark {
    node: StoreNode,
    shards: Vec<Shard>,
    queues: RelayQueues,
    relay_count: LinkId,
    now: Time,
    stopwatch: Stopwatch,
}

fn create_id(name: &str, number: impl std::fmt::Display) -> Id {
    format!("{name}{number}").parse().expect("the id is valid")
}

/// Every host has a VM with the policy `t.wide`, and two of the narrow policies.
fn create_state(host_count: u32, policy_count: usize, random: &mut impl Rng) -> State {
    let mut state = State::from(Tables::new(1, Duration::from_secs(5)));
    let mut apply_command = |command: Command| state.apply(TERM, Some(command.into())).0.expect("the command is valid");
    apply_command(Command::Lease(LeaseCommand::InstallSecret([1; 32])));
    let narrow_policies = Vec::from_iter((0..policy_count).map(|number| create_id("t.p", number)));
    for id in narrow_policies.iter().cloned().chain([create_id("t.wide", "")]) {
        apply_command(Command::PutPolicy { id, rules: RuleSet::default() });
    }
    for number in 0..host_count {
        let (abandoned_secrets, failure_domain, handoff_address, feature_level, description) = Default::default();
        let request = SessionRequest {
            nonce: [0; 32],
            abandoned_secrets,
            failure_domain,
            handoff_address,
            feature_level,
            description,
        };
        let host = create_id("host-", number);
        apply_command(Command::OpenSession { host: host.clone(), request });
        let policies = narrow_policies.choose_multiple(random, 2).cloned().chain([create_id("t.wide", "")]).collect();
        let (tenant, operator_policies, identity) = (create_id("t", ""), Vec::new(), Default::default());
        let spec = VmSpec { tenant, operator_policies, policies, identity };
        let vms = vec![BulkVm { id: create_id("vm-", number), spec, host: Some(host) }];
        apply_command(Command::BulkLoad { policies: Vec::new(), vms });
    }
    let acknowledgement = Command::Acknowledge { through: state.revision, except: Vec::new() };
    state.apply(TERM, Some(acknowledgement.into())).0.expect("the command is valid");
    state
}

impl Benchmark {
    /// Returns what each relay tells a new leader: its hosts, which have two random relays each, and their reports.
    fn create_replays(&self, random: &mut impl Rng) -> Vec<HostBatch> {
        let (state, mut batches) = (self.node.get_state().expect("it is restored"), Vec::new());
        batches.resize_with(self.relay_count.az::<usize>(), HostBatch::default);
        let mut hosts = Vec::from_iter(0..state.hosts.len().az::<HostIndex>());
        hosts.shuffle(random);
        for host in hosts {
            let session = SessionKey { history: state.history, id: state.get_session_id(host).expect("it has one") };
            let (lagging, preparing, statuses, dropped_vm_ms, feature_level, description) = Default::default();
            let (sequence, era, received) = (1, 0, state.revision);
            let mut report = Report {
                session,
                sequence,
                era,
                received,
                lagging,
                preparing,
                statuses,
                dropped_vm_ms,
                feature_level,
                description,
                migration_outcomes: Default::default(),
            };
            *report.feature_level = Some(LEVEL_3);
            for (relay, is_primary) in rand::seq::index::sample(random, batches.len(), 2).into_iter().zip([true, false])
            {
                let (slot, host) = ((batches[relay].events.len() / 2).az::<Slot>(), state.get_host(host).id.clone());
                let events = [HostEvent::Attached { host, is_primary }, HostEvent::Report(report.clone())];
                batches[relay].events.extend(events.map(|event| (slot, event)));
            }
        }
        batches
    }

    fn elect_leader(&mut self, replays: Vec<HostBatch>) {
        let (node, now) = (&mut self.node, self.now);
        self.stopwatch.measure("leader: start", || {
            node.handle_raft_status(Some(TERM), Vec::new(), now);
            drop(node.apply_entry(TERM, None, now));
        });
        for (link, batch) in (0..).zip(replays) {
            let location = Location { address: link.to_string(), failure_domain: String::new(), zone: None };
            let hello = Hello {
                history: 1,
                term: TERM,
                location,
                capacity: 4 * HOSTS_PER_RELAY,
                former_hosts: Default::default(),
            };
            self.node.handle_relay_link_opened(link, create_id("relay-", link), false, now);
            self.node.handle_relay_message(link, RelayToStore::Hello(hello), now);
            let message = RelayToStore::Hosts(batch);
            self.stopwatch.measure("leader: replays", || self.node.handle_relay_message(link, message, now));
            self.pass_messages();
        }
    }

    fn change_policy(&mut self, id: Id) {
        let rule = Rule::new(create_id("rule-", self.now.as_micros()), 1, Direction::Ingress, Action::Allow);
        let patch = RulePatch { add: RuleSet::from_rules(vec![rule]).expect("the rule is valid"), remove: Vec::new() };
        let request = Some(Command::PatchPolicy { id, patch }.into());
        let (result, ..) = self.stopwatch.measure("leader: apply", || self.node.apply_entry(TERM, request, self.now));
        result.expect("the patch is valid");
    }

    /// Runs for `duration`. Every host confirms at once.
    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += CHANGE_INTERVAL;
            let now = self.now;
            self.pass_messages();
            while let Some((link, batch)) = self.stopwatch.measure("links: queues", || self.queues.take_batch(now)) {
                let confirm_delivery = |delivery: &Delivery| Confirmation {
                    revision: delivery.effect.revision,
                    slots: delivery.targets.iter().map(|&(slot, _)| slot).collect(),
                };
                let confirmations = batch.iter().map(confirm_delivery).collect();
                let message = StoreToRelay::Deliver(batch);
                self.stopwatch
                    .measure("links: encoding", || drop(black_box(epochwall_transport::encode(&{ message }))));
                let message = ToShard::from_confirmations(link, HostBatch { confirmations, ..HostBatch::default() });
                for shard in &mut self.shards {
                    self.stopwatch.measure("shards: confirmations", || shard.handle_message(message.clone(), now));
                }
            }
            for shard in &mut self.shards {
                self.stopwatch.measure("shards: hedges", || shard.handle_timeout(now));
            }
            if now >= self.node.get_next_deadline() {
                for link in 0..self.relay_count {
                    self.node.handle_relay_message(link, RelayToStore::Pong(Default::default()), now);
                }
                self.stopwatch.measure("leader: timers", || self.node.handle_timeout(now));
            }
        }
    }

    fn pass_messages(&mut self) {
        let Self { node, shards, queues, stopwatch, now, .. } = self;
        let mut messages = vec![Vec::new(); shards.len()];
        stopwatch.measure("leader: actions", || {
            while let Some(action) = node.poll_action() {
                match action {
                    StoreAction::SendToShard(shard, message) => messages[shard].push(message),
                    StoreAction::Propose(command) => drop(node.apply_entry(TERM, Some(command.into()), *now)),
                    _ => {}
                }
            }
        });
        for (shard, messages) in shards.iter_mut().zip(messages) {
            stopwatch
                .measure("shards: commands", || messages.into_iter().for_each(|it| shard.handle_message(it, *now)));
            let mut events = Vec::new();
            stopwatch.measure("links: queues", || {
                while let Some(action) = shard.poll_action() {
                    match action {
                        ShardAction::Deliver(link, delivery) => queues.push_delivery(link, delivery),
                        ShardAction::SendToLeader(event) => events.push(event),
                    }
                }
            });
            stopwatch
                .measure("leader: answers", || events.into_iter().for_each(|it| node.handle_shard_message(it, *now)));
        }
    }

    fn print_stages(&mut self, title: &str, count: u32) {
        self.run_for(Duration::from_millis(20));
        let pending_count = self.node.get_leader().expect("it leads").0.list_pending_revisions().len();
        assert_eq!(pending_count, 0, "{title}: changes are still pending");
        self.stopwatch.print_stages(title, count);
    }
}

fn main() {
    let (Options { hosts: host_count, shards }, mut random) = (Options::parse(), SmallRng::seed_from_u64(1));
    let (shard_count, policy_count) =
        (ShardCount::from_limit(shards), (2 * host_count as usize / NARROW_HOST_COUNT).max(2));
    let config = LeaderConfig { fencer: FencerConfig::default(), secret: [1; 32], shard_count };
    let mut benchmark = Benchmark {
        node: StoreNode::new(config, EFFECT_LOG_LIMIT_BYTES),
        shards: vec![Shard::default(); shard_count.get()],
        queues: RelayQueues::default(),
        relay_count: (host_count / HOSTS_PER_RELAY).max(2).into(),
        now: Time::ZERO,
        stopwatch: Stopwatch::default(),
    };
    benchmark.node.restore_state(create_state(host_count, policy_count, &mut random));
    benchmark.elect_leader(benchmark.create_replays(&mut random));
    benchmark.print_stages("An election", 1);
    for _ in 0..30_000 {
        benchmark.change_policy(create_id("t.p", random.random_range(0..policy_count)));
        benchmark.run_for(CHANGE_INTERVAL);
    }
    benchmark.print_stages("A narrow change", 30_000);
    for _ in 0..100 {
        benchmark.change_policy(create_id("t.wide", ""));
        benchmark.run_for(Duration::from_millis(20));
    }
    benchmark.print_stages("A host of a wide change", 100 * host_count);
}
