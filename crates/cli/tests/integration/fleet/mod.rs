//! The main job end to end: development clusters, the demo and the fleet benchmark.

mod benchmark;
mod dev_cluster;
mod main_job;

use std::process::{Command, Output};
use std::time::{Duration, Instant};

const BINARY: &str = env!("CARGO_BIN_EXE_epochwall");

/// Runs `epochwall` with the words of `command`, followed by `arguments`.
fn run_command(command: &str, arguments: &[&std::path::Path]) -> Output {
    Command::new(BINARY).args(command.split_whitespace()).args(arguments).output().unwrap()
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
fn run_successfully(command: &str, arguments: &[&std::path::Path]) -> String {
    let output = run_command(command, arguments);
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "`{command}` failed:\n{stdout}\n{}", String::from_utf8_lossy(&output.stderr));
    stdout
}

#[track_caller]
fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
