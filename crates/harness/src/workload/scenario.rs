//! The built-in scenarios: event schedules over a generated fleet.

use anyhow::{Result, ensure};
use az::SaturatingAs;

use super::Workload;
use super::event_generator::EventGenerator;
use super::fleet_generator::{PRODUCTION_FLEET, STORM_FLEET, generate_fleet};
use super::production::{SetPlan, add_production_events, add_sets};
use super::region::{PhaseArgument, generate_region, plan_phases};

const DEFAULT_CHANGES_PER_SECOND: u32 = 300;
const DEFAULT_WIDE_SET_INTERVAL_SECONDS: u64 = 5;
pub(super) const MAX_EVENT_COUNT: u64 = 20_000_000;
/// The schedule holds every replacement's rules in memory, about 2 MB per second.
const MAX_PRODUCTION_SECONDS: u32 = 3600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Narrow rule changes, and 8,000 migrations an hour per 30,000 hosts.
    Steady,
    /// Adds an evacuation of 2,000 VMs per five minutes, and a change on one VM in twelve every 2 s.
    Storm,
    /// The storm with edits of every size and width, bursts, whole replacements, VM churn, aborts, races and sets.
    Production,
    /// Three zones with large groups, a fleet-wide block list and VM churn, in calm phases and in bursts.
    Region,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ScenarioConfig {
    /// Number of hosts; the fleet has 20 VMs on each.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(2..=100_000))]
    pub hosts: u32,
    /// Length of the event schedule, in seconds [default: 100 for production and region, otherwise 30].
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(..=86_400))]
    pub duration: Option<u32>,
    /// Rate of narrow rule changes, besides the production scenario's bursts and replacements [default: 300; for region, 1 per 100 hosts].
    #[arg(long)]
    pub changes_per_second: Option<u32>,
    /// For region: run this phase on an idle cluster, instead of the whole scenario; repeatable. Such as narrow,changes=3000,seconds=20.
    #[arg(long = "phase", value_name = "PRESET[,SETTING=NUMBER]...")]
    pub phases: Vec<PhaseArgument>,
    /// Only add and remove rules in the production scenario: no replacements, VM events, migrations or sets.
    #[arg(long = "edits-only", conflicts_with = "migrations_per_hour")]
    pub is_edits_only: bool,
    /// Omit the production scenario's groups, address sets and fleet policy.
    #[arg(long = "without-sets")]
    pub is_without_sets: bool,
    /// Mean time between the wide changes that sets add to the production scenario. Half of them reach every VM.
    #[arg(
        long = "wide-set-interval",
        value_name = "SECONDS",
        default_value_t = DEFAULT_WIDE_SET_INTERVAL_SECONDS,
        value_parser = clap::value_parser!(u64).range(1..=MAX_PRODUCTION_SECONDS.into()),
        conflicts_with_all = ["is_edits_only", "is_without_sets"],
    )]
    pub wide_set_interval_seconds: u64,
    /// Rate of migrations besides the evacuation [default: 8,000 per 30,000 hosts; for region, 27,000 per 100,000].
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=3_600_000))]
    pub migrations_per_hour: Option<u32>,
    /// Rate of extra changes from one tenant, which then makes no other changes.
    #[arg(long, default_value_t = 0)]
    pub abusive_changes_per_second: u32,
    /// Seeds the fleet, and the events unless --event-seed is given.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Seeds the events alone, for different schedules on one loaded fleet.
    #[arg(long)]
    pub event_seed: Option<u64>,
}

impl ScenarioConfig {
    pub fn new(hosts: u32, duration: u32) -> Self {
        Self {
            hosts,
            duration: Some(duration),
            changes_per_second: None,
            phases: Vec::new(),
            is_edits_only: false,
            is_without_sets: false,
            wide_set_interval_seconds: DEFAULT_WIDE_SET_INTERVAL_SECONDS,
            migrations_per_hour: None,
            abusive_changes_per_second: 0,
            seed: 1,
            event_seed: None,
        }
    }

    /// Applies to every scenario but `region`.
    pub(super) fn get_change_rate(&self) -> u32 {
        self.changes_per_second.unwrap_or(DEFAULT_CHANGES_PER_SECOND)
    }
}

impl Scenario {
    pub fn generate_workload(self, config: &ScenarioConfig) -> Result<Workload> {
        let duration_seconds = config.duration.unwrap_or(if self == Self::Production { 100 } else { 30 });
        let change_rate = u64::from(config.get_change_rate()) + u64::from(config.abusive_changes_per_second);
        ensure!(
            change_rate * u64::from(duration_seconds) <= MAX_EVENT_COUNT,
            "{change_rate} changes per second for {duration_seconds} s exceed the limit of {MAX_EVENT_COUNT} events"
        );
        ensure!(self == Self::Production || !config.is_edits_only, "--edits-only needs --scenario production");
        ensure!(self == Self::Production || !config.is_without_sets, "--without-sets needs --scenario production");
        ensure!(
            self != Self::Production || duration_seconds <= MAX_PRODUCTION_SECONDS,
            "--duration {duration_seconds} exceeds the production scenario's limit of {MAX_PRODUCTION_SECONDS} s"
        );
        if self == Self::Region {
            ensure!(config.abusive_changes_per_second == 0, "--scenario region has no --abusive-changes-per-second");
            return generate_region(config);
        }
        ensure!(config.phases.is_empty(), "--phase needs --scenario region");
        let profile = if self == Self::Production { &PRODUCTION_FLEET } else { &STORM_FLEET };
        let (mut workload, layout) = generate_fleet(profile, config.hosts as usize, config.seed);
        let mut generator =
            EventGenerator::new(&workload, layout, config.event_seed.unwrap_or(config.seed), duration_seconds);
        let narrow_policies = generator.list_narrow_policies(config.abusive_changes_per_second > 0)?;
        if self != Self::Production {
            generator.add_narrow_changes(config.get_change_rate().into(), &narrow_policies)?;
        }
        generator.add_abusive_changes(config.abusive_changes_per_second.into());
        if !config.is_edits_only {
            generator.add_migrations(config.migrations_per_hour, self != Self::Steady);
        }
        match self {
            Self::Steady | Self::Region => {}
            Self::Storm => generator.add_wide_changes(),
            Self::Production => add_production_events(&mut generator, &narrow_policies, config)?,
        }
        let has_sets = self == Self::Production && !config.is_edits_only && !config.is_without_sets;
        let set_plan =
            has_sets.then(|| SetPlan::new(&mut generator, &narrow_policies, config.wide_set_interval_seconds * 1000));
        workload.events = generator.events;
        workload.events.sort_by_key(|event| event.time_ms);
        if let Some(plan) = set_plan {
            add_sets(&mut workload, plan, config.seed)?;
        }
        Ok(workload)
    }

    /// Returns the rate quota that the busiest tenant needs, if the default may be too low.
    pub fn get_tenant_rate(self, config: &ScenarioConfig) -> Option<u32> {
        let rate = match self {
            Self::Production => config.get_change_rate(),
            Self::Region => plan_phases(config).ok()?.iter().map(|plan| plan.get_tenant_rate()).max()?.saturating_as(),
            Self::Steady | Self::Storm => return None,
        };
        (rate > DEFAULT_CHANGES_PER_SECOND).then_some(rate)
    }
}
