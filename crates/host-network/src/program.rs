//! Runs the programs that configure the host's network.

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

/// Returns the standard output.
pub(crate) async fn run_program(program: &str, arguments: &[&str]) -> Result<Vec<u8>> {
    let package = match program {
        "ip" | "tc" => "iproute2",
        "ovs-vsctl" => "Open vSwitch",
        _ => program,
    };
    let output = Command::new(program).args(arguments).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run `{program}`, which is part of {package}"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}

/// Runs `ip link` with `arguments`.
pub(crate) async fn change_link(arguments: &[&str]) -> Result<()> {
    let result = run_program("ip", &[&["link"], arguments].concat()).await;
    result.map(drop).with_context(|| format!("`ip link {}` failed", arguments.join(" ")))
}

/// The JSON output of iproute2 6.1 repeats the name `match` in an object, so the callers read text.
pub(crate) async fn show_filters(location: &[&str]) -> Result<String> {
    Ok(String::from_utf8_lossy(&run_program("tc", &[&["filter", "show"], location].concat()).await?).into_owned())
}
