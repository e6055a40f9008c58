//! Runs `virsh`.

use std::time::Duration;

use anyhow::{Context, Result};
use epochwall_host_network::run_program_with_input;

const PROGRAM_TIMEOUT: Duration = Duration::from_secs(10);

/// `virsh` takes a numeric `domain` for an id, so a UUID is safer than a name.
pub async fn run_virsh(command: &str, domain: &str, arguments: &[&str]) -> Result<()> {
    let arguments = [&["--connect", "qemu:///system", command, "--domain", domain], arguments].concat();
    let result = tokio::time::timeout(PROGRAM_TIMEOUT, run_program_with_input("virsh", &arguments, "")).await;
    result.with_context(|| format!("`virsh {command}` has not ended within {PROGRAM_TIMEOUT:?}"))?.map(drop)
}
