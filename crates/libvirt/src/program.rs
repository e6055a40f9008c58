//! Runs `virsh` and `ip`.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

const PROGRAM_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run_program(program: &str, arguments: &[&str]) -> Result<()> {
    let output = Command::new(program).args(arguments).stdin(Stdio::null()).kill_on_drop(true).output();
    let output = async { anyhow::Ok(tokio::time::timeout(PROGRAM_TIMEOUT, output).await??) };
    let output = output.await.with_context(|| format!("cannot run {program} {}", arguments.join(" ")))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

pub async fn set_interface_down(name: &str) -> Result<()> {
    run_program("ip", &["link", "set", "dev", name, "down"]).await
}
