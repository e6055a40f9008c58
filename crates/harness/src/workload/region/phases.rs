//! The rates of each phase of the `region` scenario, and `--phase`.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;

use crate::workload::scenario::MAX_EVENT_COUNT;
use crate::workload::{FaultTarget, Phase, PhaseKind, ScenarioConfig};

/// The rates below are those of this many hosts.
const FULL_HOST_COUNT: f64 = 100_000.0;
const CHANGES_PER_SECOND: f64 = 1000.0;
const RULE_BURST_FACTOR: f64 = 5.0;
const VM_CHURN_PER_SECOND: f64 = 200.0;
const GROUP_CREATIONS_PER_SECOND: f64 = 2000.0;
const MIGRATIONS_PER_HOUR: f64 = 27_000.0;
const DRAIN_MIGRATIONS_PER_HOUR: f64 = 100_000.0;
/// Each reaches every host, so this rate is not scaled.
const PATCHES_PER_SECOND: f64 = 5.0;
const DEFAULT_PHASE_SECONDS: f64 = 10.0;
const DEFAULT_REGION_SECONDS: u32 = 100;
const MAX_SETTING_VALUE: f64 = 1e7;
/// The whole scenario: each phase with its percentage of the time.
const REGION_PHASES: [(Preset, u32); 8] = [
    (Preset::Calm, 30),
    (Preset::Drain, 10),
    (Preset::RuleBurst, 10),
    (Preset::Recovery, 10),
    (Preset::Refresh, 10),
    (Preset::Recovery, 10),
    (Preset::VmBurst, 10),
    (Preset::Recovery, 10),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Preset {
    /// All of [`REGION_PHASES`].
    Region,
    Calm,
    Drain,
    RuleBurst,
    Refresh,
    VmBurst,
    Recovery,
    /// Only narrow changes.
    Narrow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Setting {
    Seconds,
    Changes,
    WideChanges,
    Patches,
    Refreshes,
    Vms,
    GroupVms,
    MigrationsPerHour,
    KillLeaderAt,
    PauseLeaderAt,
    KillRelayAt,
    PauseRelayAt,
    StutterRelayAt,
    RestartRelaysAt,
    KillZoneAt,
    ReturnAt,
}

/// `PRESET[,SETTING=NUMBER]...`
#[derive(Clone, Debug)]
pub struct PhaseArgument {
    text: String,
    preset: Preset,
    settings: Vec<(Setting, f64)>,
}

fn get_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

fn parse_name<T: ValueEnum>(text: &str) -> Result<T> {
    let list_names = || Vec::from_iter(T::value_variants().iter().map(get_name)).join(", ");
    T::from_str(text, false).map_err(|_| anyhow!("{text:?} is not one of {}", list_names()))
}

impl FromStr for PhaseArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_setting = |part: &str| {
            let (name, value) = part.split_once('=').with_context(|| format!("{part:?} is not SETTING=NUMBER"))?;
            match value.parse() {
                Ok(value @ 0.0..=MAX_SETTING_VALUE) => Ok((parse_name(name)?, value)),
                _ => bail!("{name} is {value:?}, and not a number from 0 to {MAX_SETTING_VALUE}"),
            }
        };
        let mut parts = text.split(',');
        let preset = parse_name(parts.next().unwrap_or_default())?;
        Ok(Self { text: text.to_owned(), preset, settings: parts.map(parse_setting).collect::<Result<_>>()? })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum PhaseFault {
    Kill(FaultTarget),
    Pause(FaultTarget),
    StutterRelay,
    RestartRelays,
}

/// Rates are per second, and times count from the start of the phase.
#[derive(Clone, Debug, Default)]
pub struct PhasePlan {
    pub phase: Phase,
    pub change_rate: f64,
    pub wide_change_rate: f64,
    pub patch_rate: f64,
    pub refresh_count: u64,
    /// Of creations, and of deletions.
    pub vm_churn_rate: f64,
    pub group_creation_rate: f64,
    pub migration_rate: f64,
    /// The migrations empty one host after another.
    pub is_drain: bool,
    pub faults: Vec<(u64, PhaseFault)>,
    /// When the faults end. By default, that is the last millisecond of the phase.
    pub return_ms: Option<u64>,
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
pub(super) fn round_to_integer(value: f64) -> u64 {
    value.round() as u64
}

impl PhasePlan {
    fn from_preset(preset: Preset, config: &ScenarioConfig) -> Self {
        let scale = f64::from(config.hosts) / FULL_HOST_COUNT;
        let phase = Phase { name: get_name(&preset), kind: PhaseKind::Burst, ..Phase::default() };
        let change_rate = config.changes_per_second.map_or(CHANGES_PER_SECOND * scale, f64::from);
        let mut plan = Self {
            phase: phase.clone(),
            change_rate,
            patch_rate: PATCHES_PER_SECOND,
            vm_churn_rate: VM_CHURN_PER_SECOND * scale,
            migration_rate: config.migrations_per_hour.map_or(MIGRATIONS_PER_HOUR * scale, f64::from) / 3600.0,
            ..Self::default()
        };
        match preset {
            Preset::Calm => plan.phase.kind = PhaseKind::Calm,
            Preset::Region | Preset::Recovery => plan.phase.kind = PhaseKind::Other,
            Preset::Drain => {
                plan.migration_rate *= DRAIN_MIGRATIONS_PER_HOUR / MIGRATIONS_PER_HOUR;
                plan.is_drain = true;
            }
            Preset::RuleBurst => plan.change_rate *= RULE_BURST_FACTOR,
            Preset::Refresh => plan.refresh_count = 1,
            Preset::VmBurst => plan.group_creation_rate = GROUP_CREATIONS_PER_SECOND * scale,
            Preset::Narrow => {
                plan = Self { phase: Phase { kind: PhaseKind::Other, ..phase }, change_rate, ..Self::default() }
            }
        }
        plan
    }

    fn apply_setting(&mut self, setting: Setting, value: f64) {
        let time_ms = round_to_integer(value * 1000.0);
        match setting {
            Setting::Seconds => self.phase.duration_ms = time_ms,
            Setting::Changes => self.change_rate = value,
            Setting::WideChanges => self.wide_change_rate = value,
            Setting::Patches => self.patch_rate = value,
            Setting::Refreshes => self.refresh_count = round_to_integer(value),
            Setting::Vms => self.vm_churn_rate = value,
            Setting::GroupVms => self.group_creation_rate = value,
            Setting::MigrationsPerHour => self.migration_rate = value / 3600.0,
            Setting::KillLeaderAt => self.faults.push((time_ms, PhaseFault::Kill(FaultTarget::StoreLeader))),
            Setting::PauseLeaderAt => self.faults.push((time_ms, PhaseFault::Pause(FaultTarget::StoreLeader))),
            Setting::KillRelayAt => self.faults.push((time_ms, PhaseFault::Kill(FaultTarget::Relay))),
            Setting::PauseRelayAt => self.faults.push((time_ms, PhaseFault::Pause(FaultTarget::Relay))),
            Setting::StutterRelayAt => self.faults.push((time_ms, PhaseFault::StutterRelay)),
            Setting::RestartRelaysAt => self.faults.push((time_ms, PhaseFault::RestartRelays)),
            Setting::KillZoneAt => self.faults.push((time_ms, PhaseFault::Kill(FaultTarget::Zone))),
            Setting::ReturnAt => self.return_ms = Some(time_ms),
        }
    }

    /// Returns a rate quota that no tenant exceeds.
    pub fn get_tenant_rate(&self) -> u64 {
        round_to_integer(self.change_rate + self.wide_change_rate)
    }

    /// Counts a refresh as an event for each of its prefixes.
    fn estimate_event_count(&self) -> f64 {
        let change_rate = self.change_rate + self.wide_change_rate + self.patch_rate;
        let vm_event_rate = 2.0 * self.vm_churn_rate + self.group_creation_rate + self.migration_rate;
        (change_rate + vm_event_rate) * self.phase.duration_ms as f64 / 1000.0
            + self.refresh_count as f64 * f64::from(super::events::REFRESH_SIZE)
    }
}

/// Each `--phase` starts on an idle cluster. The phases within `region` follow each other without a pause.
pub fn plan_phases(config: &ScenarioConfig) -> Result<Vec<PhasePlan>> {
    let default_arguments = ["region".parse()?];
    let (mut plans, mut start_ms) = (Vec::new(), 0);
    for argument in if config.phases.is_empty() { &default_arguments[..] } else { &config.phases } {
        let is_region = argument.preset == Preset::Region;
        let default_seconds = if is_region { DEFAULT_REGION_SECONDS.into() } else { DEFAULT_PHASE_SECONDS };
        let single_phase = [(argument.preset, 100)];
        for (index, &(preset, percent)) in if is_region { &REGION_PHASES[..] } else { &single_phase }.iter().enumerate()
        {
            let mut plan = PhasePlan::from_preset(preset, config);
            plan.apply_setting(Setting::Seconds, config.duration.map_or(default_seconds, f64::from));
            argument.settings.iter().for_each(|&(setting, value)| plan.apply_setting(setting, value));
            let duration_ms = plan.phase.duration_ms * u64::from(percent) / 100;
            ensure!(duration_ms > 0, "the phase {:?} lasts 0 ms", argument.text);
            let fault_times_ms = plan.faults.iter().map(|&(time_ms, _)| time_ms);
            ensure!(
                plan.return_ms.is_none() || fault_times_ms.clone().max().is_some_and(|ms| Some(ms) < plan.return_ms),
                "--phase {}: return-at must follow a fault",
                argument.text
            );
            for time_ms in fault_times_ms.chain(plan.return_ms) {
                ensure!(
                    time_ms < duration_ms && !is_region,
                    "--phase {}: a fault needs a single phase that lasts longer than its time, {time_ms} ms",
                    argument.text
                );
            }
            let name = if is_region { plan.phase.name } else { argument.text.clone() };
            plan.phase = Phase { name, start_ms, duration_ms, is_isolated: index == 0, ..plan.phase };
            start_ms += duration_ms;
            plans.push(plan);
        }
    }
    let event_count: f64 = plans.iter().map(PhasePlan::estimate_event_count).sum();
    ensure!(event_count <= MAX_EVENT_COUNT as f64, "{event_count:.0} events exceed the limit of {MAX_EVENT_COUNT}");
    Ok(plans)
}
