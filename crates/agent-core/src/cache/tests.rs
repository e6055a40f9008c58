use std::ops::Range;

use epochwall_policy::{Action, Direction, Rule, RuleDelta, RuleSet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{AgentAction, BuildPriority};

const HISTORY: HistoryId = 1;
const POLICY: &str = "acme.web";
const KEY: Revision = Revision(7);
const LARGE_RULE_COUNT: u32 = 25_000;

#[derive(Clone, Debug)]
struct TestIndex {
    rules: RuleSet,
    patched_rule_count: usize,
}

impl RuleIndex for TestIndex {
    /// Like the real index, it accepts a rule twice.
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        let rules = self.rules.apply_delta(delta).unwrap_or_else(|_| self.rules.clone());
        Some(Self { rules, patched_rule_count: self.patched_rule_count + delta.count_rules() })
    }

    fn needs_rebuild(&self) -> bool {
        self.patched_rule_count >= 280
    }
}

fn parse_id(text: &str) -> DependencyId {
    DependencyId::Policy(text.parse().unwrap())
}

fn get_name(id: &DependencyId) -> String {
    let DependencyId::Policy(id) = id else { panic!("{id} is not a policy") };
    id.to_string()
}

fn build_rules(priorities: Range<u32>) -> RuleSet {
    let build_rule = |n| Rule::new(format!("r{n}").parse().unwrap(), n, Direction::Ingress, Action::Allow);
    RuleSet::from_rules(priorities.map(build_rule).collect()).unwrap()
}

struct RunningBuild {
    number: u64,
    rules: RuleSet,
    base: Option<(RuleSet, TestIndex)>,
    priority: BuildPriority,
}

struct Fixture {
    cache: DependencyCache<TestIndex>,
    urgent_ids: Vec<DependencyId>,
    last_version: Revision,
}

impl Fixture {
    fn new() -> Self {
        let mut cache = DependencyCache::default();
        cache.enter_history(HISTORY);
        Self { cache, urgent_ids: Vec::new(), last_version: Revision(10) }
    }

    /// [`POLICY`] has one rule, and is indexed.
    fn with_indexed_policy() -> Self {
        let mut fixture = Self::new();
        fixture.replace_policy(POLICY, &build_rules(0..1));
        fixture.run_only_build();
        fixture
    }

    /// [`POLICY`] has so many rules that edits need jobs, and is indexed.
    fn with_large_policy() -> Self {
        let mut fixture = Self::new();
        fixture.replace_policy(POLICY, &build_rules(0..3_000));
        fixture.run_only_build();
        fixture
    }

    #[track_caller]
    fn start_only_edit_job(&mut self) -> EditJob {
        self.cache.apply_deferred_edits();
        let mut jobs = self.cache.start_edit_jobs();
        assert_eq!(jobs.len(), 1);
        jobs.remove(0)
    }

    fn allocate_version(&mut self) -> Revision {
        self.last_version += 1;
        self.last_version
    }

    fn announce_policy(&mut self, policy: &str) -> Revision {
        let version = self.allocate_version();
        self.cache.announce_version(&DependencyUpdate { id: parse_id(policy), version, edits: Vec::new() });
        version
    }

    fn replace_policy(&mut self, policy: &str, rules: &RuleSet) {
        let version = self.announce_policy(policy);
        self.cache.handle_fetched(HISTORY, &parse_id(policy), version, Content::Rules(rules.clone()));
    }

    /// Returns whether the new version is indexed.
    fn add_rules(&mut self, priorities: Range<u32>) -> bool {
        let (id, version) = (parse_id(POLICY), self.allocate_version());
        let delta = RuleDelta { added: build_rules(priorities), ..RuleDelta::default() };
        let edits = vec![Arc::new(Edit { base: self.cache.get_current(&id).0, version, delta: Delta::Rules(delta) })];
        self.cache.announce_version(&DependencyUpdate { id, version, edits })
    }

    fn announce_prepared(&mut self) -> bool {
        let version = self.allocate_version();
        self.cache.announce_prepared(&parse_id(POLICY), version, KEY, None)
    }

    fn start_fetches(&mut self) -> Vec<(String, Option<Revision>)> {
        self.cache.apply_deferred_edits();
        let tasks = self.cache.start_fetches(&|id| self.urgent_ids.contains(id));
        tasks.into_iter().map(|task| (get_name(&task.id), task.key)).collect()
    }

    fn start_builds(&mut self) -> Vec<RunningBuild> {
        self.cache.apply_deferred_edits();
        let convert_action = |action| match action {
            AgentAction::BuildIndex { build, rules, base, priority } => {
                RunningBuild { number: build, rules, base, priority }
            }
            _ => panic!("expected a build"),
        };
        self.cache.start_builds(&|id| self.urgent_ids.contains(id)).into_iter().map(convert_action).collect()
    }

    #[track_caller]
    fn start_only_build(&mut self) -> RunningBuild {
        let mut builds = self.start_builds();
        assert_eq!(builds.len(), 1);
        builds.remove(0)
    }

    /// Returns the policies and versions that have become available.
    fn finish_build(&mut self, build: RunningBuild) -> Vec<(String, Revision)> {
        let patched = build.base.and_then(|(rules, index)| index.apply_delta(&rules.compute_delta(&build.rules)));
        let index = patched.unwrap_or(TestIndex { rules: build.rules, patched_rule_count: 0 });
        let available = self.cache.handle_built(build.number, index);
        available.into_iter().map(|(id, version, _)| (get_name(&id), version)).collect()
    }

    #[track_caller]
    fn run_only_build(&mut self) -> Vec<(String, Revision)> {
        let build = self.start_only_build();
        self.finish_build(build)
    }

    /// Prepares three rules, and starts their fetch.
    fn start_preparation(&mut self) {
        assert!(self.cache.prepare(&parse_id(POLICY), KEY));
        assert_eq!(self.start_fetches(), [(POLICY.to_owned(), Some(KEY))]);
    }

    fn answer_prepared_fetch(&mut self) {
        self.cache.handle_prepared_fetched(HISTORY, &parse_id(POLICY), KEY, Content::Rules(build_rules(0..3)));
    }

    fn get_index(&self) -> Option<TestIndex> {
        let Index::Rules(index) = self.cache.get_current(&parse_id(POLICY)).1? else { panic!("expected rules") };
        Some(index)
    }

    fn count_indexed_rules(&self) -> Option<usize> {
        self.get_index().map(|index| index.rules.len())
    }

    #[track_caller]
    fn assert_idle(&mut self) {
        assert!(self.start_fetches().is_empty() && self.start_builds().is_empty());
        assert!(self.cache.start_edit_jobs().is_empty());
    }
}

#[test]
fn small_and_urgent_builds_start_while_large_builds_fill_their_queue() {
    let (mut fixture, large_rules) = (Fixture::new(), build_rules(0..LARGE_RULE_COUNT));
    for policy in ["a.0", "a.1", "b.0", "b.1", "c.0", "c.1"] {
        fixture.replace_policy(policy, &large_rules);
    }
    assert_eq!(fixture.start_builds().len(), 2);
    for policy in ["a.small", "operator"] {
        fixture.replace_policy(policy, &build_rules(0..1));
        assert_eq!(fixture.run_only_build()[0].0, policy);
    }
    fixture.urgent_ids.push(parse_id("c.1"));
    assert_eq!(fixture.start_only_build().priority, BuildPriority::ClosedGate);
}

#[test]
fn owners_get_equal_build_time_and_each_of_their_policies_a_turn() {
    let mut fixture = Fixture::new();
    let policies = [("a.0", 2_000), ("a.1", 1_000), ("b.0", 500), ("c.0", 2_000), ("c.1", 2_000), ("c.2", 2_000)];
    let rule_sets = BTreeMap::from(policies.map(|(policy, rule_count)| (policy, build_rules(0..rule_count))));
    rule_sets.iter().for_each(|(policy, rules)| fixture.replace_policy(policy, rules));
    let (mut running, mut now) = (Vec::new(), 0);
    let mut built_rule_counts = BTreeMap::<String, usize>::new();
    for _ in 0..300 {
        running.extend(fixture.start_builds().into_iter().map(|build| (now + build.rules.len(), build)));
        assert_eq!(running.len(), 2);
        running.sort_by_key(|(finish_time, _)| *finish_time);
        let (finish_time, build) = running.remove(0);
        now = finish_time;
        let (policy, _) = fixture.finish_build(build).remove(0);
        fixture.replace_policy(&policy, &rule_sets[policy.as_str()]);
        *built_rule_counts.entry(policy.clone()).or_default() += rule_sets[policy.as_str()].len();
    }
    assert_eq!(built_rule_counts.len(), policies.len());
    for owner in ["a.", "b.", "c."] {
        let counts = built_rule_counts.iter().filter(|(policy, _)| policy.starts_with(owner));
        let share = counts.map(|(_, count)| count).sum::<usize>() as f64 / (2 * now) as f64;
        assert!((0.3..0.37).contains(&share), "{owner}: {built_rule_counts:?}");
    }
}

#[test]
fn fetches_of_one_owner_leave_slots_to_others() {
    let mut fixture = Fixture::new();
    (0..100).for_each(|number| _ = fixture.announce_policy(&format!("a.{number}")));
    assert_eq!(fixture.start_fetches().len(), 8);
    fixture.announce_policy("z.0");
    assert_eq!(fixture.start_fetches(), [("z.0".to_owned(), None)]);
}

#[test]
fn replacement_waits_neither_for_a_rebuild_nor_for_a_larger_build_of_its_policy() {
    let mut fixture = Fixture::with_indexed_policy();
    assert!(fixture.add_rules(1..300));
    let rebuild = fixture.start_only_build();
    assert_eq!(rebuild.priority, BuildPriority::Rebuild);
    fixture.replace_policy(POLICY, &build_rules(0..LARGE_RULE_COUNT));
    let large_build = fixture.start_only_build();
    fixture.replace_policy(POLICY, &build_rules(0..2));
    fixture.run_only_build();
    for build in [large_build, rebuild] {
        fixture.finish_build(build);
        assert_eq!(fixture.count_indexed_rules(), Some(2));
    }
    fixture.assert_idle();
}

#[test]
fn rebuilt_index_catches_up_with_a_large_delta_in_another_build() {
    let mut fixture = Fixture::with_indexed_policy();
    assert!(fixture.add_rules(1..300));
    let rebuild = fixture.start_only_build();
    assert!(fixture.add_rules(300..450));
    fixture.finish_build(rebuild);
    assert_eq!(fixture.get_index().unwrap().patched_rule_count, 449);
    let catch_up = fixture.start_only_build();
    assert_eq!(catch_up.base.as_ref().map(|(rules, _)| rules.len()), Some(300));
    assert!(fixture.add_rules(450..500));
    fixture.finish_build(catch_up);
    let index = fixture.get_index().unwrap();
    assert_eq!((index.rules, index.patched_rule_count), (build_rules(0..500), 200));
    fixture.assert_idle();
}

#[test]
fn edits_of_a_large_policy_reach_its_index_at_once_and_its_rules_in_a_job() {
    let (mut fixture, id) = (Fixture::with_large_policy(), parse_id(POLICY));
    assert!(fixture.add_rules(3_000..3_100));
    let job = fixture.start_only_edit_job();
    assert!(fixture.add_rules(3_100..3_101));
    fixture.assert_idle();
    assert_eq!(fixture.cache.entries[&id].count_items(), 3_000);
    assert_eq!(
        fixture.cache.list_contents(),
        [(id.clone(), fixture.last_version, Content::Rules(build_rules(0..3_101)))]
    );
    fixture.cache.handle_edits_applied(job.run());
    fixture.assert_idle();
    assert_eq!(fixture.cache.entries[&id].content, Some((fixture.last_version, Content::Rules(build_rules(0..3_101)))));
}

#[test]
fn result_of_an_edit_job_is_ignored_after_a_replacement() {
    let mut fixture = Fixture::with_large_policy();
    fixture.add_rules(3_000..3_100);
    let job = fixture.start_only_edit_job();
    fixture.replace_policy(POLICY, &build_rules(0..2));
    fixture.cache.handle_edits_applied(job.run());
    fixture.run_only_build();
    assert_eq!(fixture.count_indexed_rules(), Some(2));
}

#[test]
fn edit_that_does_not_fit_in_a_job_discards_the_rules_the_index_and_the_running_build() {
    let mut fixture = Fixture::with_large_policy();
    fixture.add_rules(3_000..3_300);
    let job = fixture.start_only_edit_job();
    fixture.cache.handle_edits_applied(job.run());
    let rebuild = fixture.start_only_build();
    fixture.add_rules(0..20);
    let job = fixture.start_only_edit_job();
    fixture.cache.handle_edits_applied(job.run());
    assert_eq!((fixture.count_indexed_rules(), fixture.start_fetches()), (None, vec![(POLICY.to_owned(), None)]));
    fixture.cache.handle_fetched(HISTORY, &parse_id(POLICY), fixture.last_version, Content::Rules(build_rules(0..5)));
    assert_eq!(fixture.finish_build(rebuild), []);
    fixture.run_only_build();
    assert_eq!(fixture.count_indexed_rules(), Some(5));
}

/// Jobs and builds finish in random order, between edits and replacements.
#[test]
fn index_of_an_edited_policy_is_always_current_and_is_eventually_rebuilt() {
    for seed in 0..30 {
        let (mut fixture, mut random) = (Fixture::with_large_policy(), StdRng::seed_from_u64(seed));
        let (mut jobs, mut builds, mut rule_count) = (Vec::new(), Vec::new(), 3_000);
        for step in 0..160 {
            let was_current = fixture.get_index().is_some();
            match random.random_range(if step < 100 { 0..100 } else { 50..100 }) {
                0..2 => {
                    rule_count = random.random_range(2_000..2_100);
                    fixture.replace_policy(POLICY, &build_rules(0..rule_count));
                }
                2..50 => {
                    let added_count = [1, 20, 150][random.random_range(0..3)];
                    assert_eq!(fixture.add_rules(rule_count..rule_count + added_count), was_current, "seed {seed}");
                    rule_count += added_count;
                }
                50..80 => jobs.pop().into_iter().for_each(|job: EditJob| fixture.cache.handle_edits_applied(job.run())),
                _ if builds.is_empty() => {}
                _ => {
                    fixture.finish_build(builds.swap_remove(random.random_range(0..builds.len())));
                    assert!(fixture.get_index().is_some() || !was_current, "seed {seed}");
                }
            }
            builds.extend(fixture.start_builds());
            jobs.extend(fixture.cache.start_edit_jobs());
            assert_eq!(fixture.start_fetches(), [], "seed {seed}");
            assert!(fixture.count_indexed_rules().is_none_or(|count| count == rule_count as usize), "seed {seed}");
        }
        assert!(jobs.is_empty() && builds.is_empty(), "seed {seed}");
        let index = fixture.get_index().expect("no build is left");
        assert!(!index.needs_rebuild() && index.rules == build_rules(0..rule_count), "seed {seed}");
    }
}

#[test]
fn prepared_index_is_used_only_once_it_is_announced() {
    for (mut fixture, initial_rule_count) in [(Fixture::new(), None), (Fixture::with_indexed_policy(), Some(1))] {
        let id = parse_id(POLICY);
        fixture.start_preparation();
        fixture.answer_prepared_fetch();
        let build = fixture.start_only_build();
        assert_eq!((build.priority, fixture.cache.is_preparing(&id, KEY)), (BuildPriority::Preparation, true));
        assert_eq!(fixture.finish_build(build), []);
        assert!(!fixture.cache.is_preparing(&id, KEY));
        assert_eq!(fixture.count_indexed_rules(), initial_rule_count);
        assert_eq!(fixture.cache.get_content(&id).map(|content| content.count_items()), initial_rule_count);
        fixture.cache.remove_dependencies(&initial_rule_count.is_none().then(|| id.clone()).into_iter().collect());
        assert!(fixture.announce_prepared());
        assert_eq!((fixture.count_indexed_rules(), fixture.cache.prepared.len()), (Some(3), 0));
        assert!(fixture.add_rules(3..4));
        fixture.assert_idle();
        assert_eq!(fixture.cache.get_content(&id), Some(Content::Rules(build_rules(0..4))));
    }
}

#[test]
fn announcement_adopts_the_running_build_of_a_prepared_body() {
    for mut fixture in [Fixture::new(), Fixture::with_indexed_policy()] {
        fixture.start_preparation();
        fixture.answer_prepared_fetch();
        let build = fixture.start_only_build();
        assert!(!fixture.announce_prepared() && !fixture.add_rules(3..4));
        fixture.assert_idle();
        let versions = [fixture.last_version - 1, fixture.last_version];
        assert_eq!(fixture.finish_build(build), versions.map(|version| (POLICY.to_owned(), version)));
        assert_eq!(fixture.count_indexed_rules(), Some(4));
        fixture.assert_idle();
    }
}

#[test]
fn announcement_adopts_the_fetch_of_a_prepared_body() {
    for mut fixture in [Fixture::new(), Fixture::with_indexed_policy()] {
        fixture.start_preparation();
        assert!(!fixture.announce_prepared() && !fixture.add_rules(3..4));
        fixture.assert_idle();
        fixture.answer_prepared_fetch();
        fixture.run_only_build();
        assert_eq!(fixture.count_indexed_rules(), Some(4));
        fixture.assert_idle();
    }
}

#[test]
fn announced_version_is_fetched_if_its_prepared_body_is_unknown_or_its_fetch_is_lost() {
    let mut fixture = Fixture::new();
    assert!(!fixture.announce_prepared());
    assert_eq!(fixture.start_fetches(), [(POLICY.to_owned(), None)]);
    let lose_fetch: [fn(&mut DependencyCache<TestIndex>); 2] =
        [DependencyCache::forget_fetches, |cache| cache.discard_prepared(&parse_id(POLICY), KEY)];
    for lose_fetch in lose_fetch {
        let mut fixture = Fixture::new();
        fixture.start_preparation();
        fixture.announce_prepared();
        lose_fetch(&mut fixture.cache);
        assert_eq!(fixture.start_fetches(), [(POLICY.to_owned(), None)]);
    }
}

#[test]
fn prepared_body_is_dropped_when_discarded_and_with_its_history() {
    let drop_body: [fn(&mut DependencyCache<TestIndex>); 2] =
        [|cache| cache.enter_history(HISTORY + 1), |cache| cache.discard_prepared(&parse_id(POLICY), KEY)];
    for drop_body in drop_body {
        let (mut fixture, id) = (Fixture::new(), parse_id(POLICY));
        fixture.start_preparation();
        fixture.answer_prepared_fetch();
        let build = fixture.start_only_build();
        drop_body(&mut fixture.cache);
        fixture.start_preparation();
        fixture.finish_build(build);
        assert!(fixture.cache.is_preparing(&id, KEY));
    }
}

#[test]
fn prepared_bodies_are_limited_in_number_and_bytes_for_each_owner() {
    let (mut fixture, id) = (Fixture::new(), parse_id(POLICY));
    assert_eq!((0..100).filter(|&key| fixture.cache.prepare(&id, Revision(key))).count(), 32);
    let rules = build_rules(0..100_000)
        .iter()
        .map(|rule| Rule { id: format!("{:x<40}", rule.id).parse().unwrap(), ..rule })
        .collect();
    let rules = RuleSet::from_rules(rules).unwrap();
    let mut fetched_count = 0;
    while let Some((_, Some(key))) = fixture.start_fetches().pop() {
        fixture.cache.handle_prepared_fetched(HISTORY, &id, key, Content::Rules(rules.clone()));
        fetched_count += 1;
    }
    assert_eq!(fetched_count, (64_usize << 20).div_ceil(rules.get_encoded_size()));
    assert!(
        fixture.cache.is_preparing(&id, Revision::ZERO) && !fixture.cache.is_preparing(&id, Revision(31)),
        "no write waits for room"
    );
    assert!(fixture.cache.prepare(&parse_id("other.web"), KEY));
    assert_eq!(fixture.start_fetches(), [("other.web".to_owned(), Some(KEY))]);
    fixture.cache.discard_prepared(&id, Revision::ZERO);
    assert_eq!(fixture.start_fetches().len(), 1);
}

#[test]
fn policies_that_always_need_a_fetch_starve_no_later_one() {
    let mut fixture = Fixture::new();
    (0..2 * queues::CANDIDATE_LIMIT).for_each(|index| _ = fixture.announce_policy(&format!("acme.busy{index}")));
    fixture.announce_policy(POLICY);
    let is_fetched = (0..100).any(|_| {
        let fetches = fixture.start_fetches();
        for (policy, _) in &fetches {
            let version = fixture.cache.get_current(&parse_id(policy)).0;
            fixture.announce_policy(policy);
            fixture.cache.handle_fetched(HISTORY, &parse_id(policy), version, Content::Rules(build_rules(0..1)));
        }
        fetches.iter().any(|(policy, _)| policy == POLICY)
    });
    assert!(is_fetched);
}

#[test]
fn policies_that_always_need_a_build_starve_no_later_one() {
    let mut fixture = Fixture::new();
    let busy_policies = Vec::from_iter((0..queues::CANDIDATE_LIMIT).map(|index| format!("acme.busy{index}")));
    busy_policies.iter().for_each(|policy| fixture.replace_policy(policy, &build_rules(0..1)));
    fixture.replace_policy(POLICY, &build_rules(0..2));
    for _ in 0..4 * queues::CANDIDATE_LIMIT {
        for RunningBuild { number, rules, .. } in fixture.start_builds() {
            busy_policies.iter().for_each(|policy| fixture.replace_policy(policy, &build_rules(0..1)));
            fixture.cache.handle_built(number, TestIndex { rules, patched_rule_count: 0 });
        }
    }
    assert!(fixture.cache.get_current(&parse_id(POLICY)).1.is_some());
}

fn list_backlog_policies() -> Vec<String> {
    (0..4 * queues::CANDIDATE_LIMIT).map(|index| format!("acme.backlog{index:03}")).collect()
}

#[test]
fn fetch_waits_for_no_backlog_of_another_priority() {
    for is_backlog_urgent in [false, true] {
        let (mut fixture, backlog) = (Fixture::new(), list_backlog_policies());
        let urgent_policies = if is_backlog_urgent { backlog.clone() } else { vec![POLICY.to_owned()] };
        fixture.urgent_ids = urgent_policies.iter().map(|policy| parse_id(policy)).collect();
        backlog.iter().for_each(|policy| _ = fixture.announce_policy(policy));
        assert_eq!(fixture.start_fetches().len(), 8);
        fixture.announce_policy(POLICY);
        assert_eq!(fixture.start_fetches(), [(POLICY.to_owned(), None)]);
    }
}

#[test]
fn small_build_waits_for_no_backlog_of_a_larger_size_class() {
    let (mut fixture, large_rules) = (Fixture::new(), build_rules(0..3_000));
    list_backlog_policies().iter().for_each(|policy| fixture.replace_policy(policy, &large_rules));
    fixture.replace_policy(POLICY, &large_rules);
    fixture.start_only_build();
    fixture.replace_policy(POLICY, &build_rules(0..1));
    assert_eq!(fixture.run_only_build()[0].0, POLICY);
}

#[test]
fn queued_build_that_becomes_urgent_overtakes_the_backlog() {
    let (mut fixture, backlog) = (Fixture::new(), list_backlog_policies());
    backlog.iter().for_each(|policy| fixture.replace_policy(policy, &build_rules(0..1)));
    fixture.start_only_build();
    fixture.urgent_ids.push(parse_id(backlog.last().unwrap()));
    let priorities = Vec::from_iter((0..8).flat_map(|_| fixture.start_builds()).map(|build| build.priority));
    assert_eq!(priorities, [BuildPriority::ClosedGate]);
}

#[test]
fn first_fetches_of_many_owners_take_turns_and_examine_few_entries() {
    let mut fixture = Fixture::new();
    let policies = Vec::from_iter((0..80).map(|index| format!("tenant{}.p{}", index % 20, index / 20)));
    policies.iter().for_each(|policy| _ = fixture.announce_policy(policy));
    let check_count = std::cell::Cell::new(0);
    let is_urgent = |_: &DependencyId| {
        check_count.set(check_count.get() + 1);
        true
    };
    let (mut running, mut owners) = (VecDeque::from(fixture.cache.start_fetches(&is_urgent)), Vec::new());
    while let Some(task) = running.pop_front() {
        assert_eq!(running.len() + 1, (policies.len() - owners.len()).min(16), "a slot is idle");
        owners.push(task.get_owner().to_owned());
        let version = fixture.cache.get_current(&task.id).0;
        fixture.cache.handle_fetched(HISTORY, &task.id, version, Content::Rules(RuleSet::default()));
        running.extend(fixture.cache.start_fetches(&is_urgent));
    }
    assert_eq!(Vec::from_iter(owners.chunks(20).map(|round| BTreeSet::from_iter(round).len())), [20; 4]);
    assert!(check_count.get() <= 4 * policies.len(), "{} checks of a priority", check_count.get());
}

#[test]
fn record_of_a_set_is_limited_by_its_size_after_the_edit() {
    assert_record_of_a_changing_set_is_whole(true);
}

#[test]
fn record_of_a_set_is_not_limited_by_the_size_of_a_lagging_index() {
    assert_record_of_a_changing_set_is_whole(false);
}

fn assert_record_of_a_changing_set_is_whole(is_fetched: bool) {
    let (mut fixture, id) = (Fixture::new(), DependencyId::Set("acme.peers".parse().unwrap()));
    let build_set = |indexes: Range<u32>| -> AddressSet {
        indexes.map(|index| std::net::IpAddr::V4((2 * index).into()).into()).collect()
    };
    let sets = [0..600, 600..601, 0..600, 600..601, 0..600].map(build_set);
    let mut base = fixture.allocate_version();
    fixture.cache.announce_version(&DependencyUpdate { id: id.clone(), version: base, edits: Vec::new() });
    fixture.cache.adopt_record(&id, Some(VersionedRecord { version: base, record: Default::default() }));
    if is_fetched {
        fixture.cache.handle_fetched(HISTORY, &id, base, Content::Addresses(sets[0].clone()));
    }
    for pair in sets.windows(2) {
        let version = fixture.allocate_version();
        let edits = vec![Arc::new(Edit { base, version, delta: Delta::Addresses(pair[0].compute_delta(&pair[1])) })];
        assert_eq!(fixture.cache.announce_version(&DependencyUpdate { id: id.clone(), version, edits }), is_fetched);
        fixture.cache.apply_deferred_edits();
        assert_eq!(fixture.cache.get_record(&id, version).get_pruned_revision(), 0, "version {version}");
        base = version;
    }
}
