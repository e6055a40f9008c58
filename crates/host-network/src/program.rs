//! Runs the programs that configure the host's network.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::run_blocking;

/// Returns the standard output.
pub(crate) async fn run_program(program: &str, arguments: &[&str]) -> Result<Vec<u8>> {
    run_program_with_input(program, arguments, "").await
}

pub async fn run_program_with_input(program: &str, arguments: &[&str], input: &str) -> Result<Vec<u8>> {
    let package = match program {
        "ip" | "tc" => "iproute2",
        "nft" => "nftables",
        "ovs-vsctl" => "Open vSwitch",
        "virsh" => "libvirt",
        _ => program,
    };
    let mut command = Command::new(program);
    command.args(arguments).kill_on_drop(true).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // `spawn` blocks until the kernel has read the executable.
    let child = run_blocking(move || command.spawn()).await;
    let mut child = child.with_context(|| format!("cannot run `{program}`, which is part of {package}"))?;
    let mut stdin = child.stdin.take().expect("the input is piped");
    // The exit status says why a program has not read its input.
    let write_input = async move { _ = stdin.write_all(input.as_bytes()).await };
    let output = tokio::join!(child.wait_with_output(), write_input).0?;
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
