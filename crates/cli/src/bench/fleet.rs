//! `epochwall bench fleet`: runs a workload on real processes.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use epochwall_harness::bench::BenchConfig;
use epochwall_harness::workload::{Scenario, ScenarioConfig, Workload};

#[derive(clap::Args)]
pub struct FleetArgs {
    /// Generate the workload
    #[arg(long, required_unless_present = "workload")]
    scenario: Option<Scenario>,
    #[command(flatten)]
    scenario_config: ScenarioConfig,
    /// Read the workload from hosts.jsonl, policies.jsonl, vms.jsonl and events.jsonl in this directory
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["scenario", "ScenarioConfig"])]
    workload: Option<PathBuf>,
    /// Write the workload to this directory instead of running it
    #[arg(long, value_name = "DIRECTORY")]
    write_workload: Option<PathBuf>,
    #[command(flatten)]
    config: BenchConfig,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run_benchmark(args: &FleetArgs) -> Result<()> {
    let workload = match (&args.workload, args.scenario) {
        (Some(directory), _) => Workload::read_directory(directory)?,
        (None, scenario) => scenario.expect("clap requires one of them").generate_workload(&args.scenario_config)?,
    };
    if let Some(directory) = &args.write_workload {
        return workload.write_directory(directory);
    }
    let mut config = args.config.clone();
    let scenario_rate = args.scenario.and_then(|scenario| scenario.get_tenant_rate(&args.scenario_config));
    config.tenant_changes_per_second = config.tenant_changes_per_second.or(scenario_rate);
    let report = epochwall_harness::bench::run_benchmark(&std::env::current_exe()?, workload, &config)?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    ensure!(report.promise_violations == 0, "the run had {} promise violations", report.promise_violations);
    ensure!(report.crashed_node_count == 0, "{} nodes exited by themselves", report.crashed_node_count);
    Ok(())
}
