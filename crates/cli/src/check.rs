//! `epochwall check`: records a cluster's behavior under load and faults, and judges it against the promises.

use std::io::Write;

use anyhow::{Result, ensure};
use epochwall_checker::{CheckOptions, run_check};

#[derive(clap::Args)]
pub struct CheckCommand {
    #[command(flatten)]
    options: CheckOptions,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(command: CheckCommand) -> Result<()> {
    let report = run_check(&std::env::current_exe()?, &command.options)?;
    let text = if command.json { serde_json::to_string(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    let violation_count = report.get_violation_count();
    ensure!(violation_count == 0, "the history has {violation_count} violations");
    Ok(())
}
