//! The `epochwall` binary. Nothing here starts a runtime or a thread: each command starts only what it needs, because
//! one machine may run thousands of agents.

#![forbid(unsafe_code)]

#[cfg(feature = "test-tools")]
mod bench;
#[cfg(feature = "test-tools")]
mod check;
mod client;
#[cfg(feature = "test-tools")]
mod dev;
mod node;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use epochwall_allocator::SubcommandAllocator;

#[global_allocator]
static ALLOCATOR: SubcommandAllocator = SubcommandAllocator::new();

/// A distributed per-VM firewall with confirmed rule changes and fenced live migration.
#[derive(Parser)]
#[command(name = "epochwall", version, after_long_help = client::EXIT_CODE_HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(Box<client::ClientCommand>),
    #[command(flatten)]
    Node(node::NodeCommand),
    /// Run a benchmark
    #[command(subcommand)]
    #[cfg(feature = "test-tools")]
    Bench(bench::BenchCommand),
    /// Record a cluster under load and faults, and judge the record against the promises
    #[cfg(feature = "test-tools")]
    Check(check::CheckCommand),
    /// Start a small cluster, filter traffic, change a rule, migrate a VM and cut off a host
    #[cfg(feature = "test-tools")]
    Demo,
    /// Start and stop clusters for development and benchmarks
    #[command(subcommand)]
    #[cfg(feature = "test-tools")]
    Dev(dev::DevCommand),
    /// Create a certificate authority, and request, sign, issue, rotate and inspect node certificates
    #[command(subcommand)]
    Certificate(epochwall_authority::CertificateCommand),
    /// Print the OpenAPI document of the HTTP API
    Openapi,
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Client(command) => command.run(),
        Command::Node(command) => command.run(),
        #[cfg(feature = "test-tools")]
        Command::Bench(command) => bench::run_command(command),
        #[cfg(feature = "test-tools")]
        Command::Check(command) => check::run_command(command),
        #[cfg(feature = "test-tools")]
        Command::Demo => epochwall_harness::demo::run_demo(&std::env::current_exe()?),
        #[cfg(feature = "test-tools")]
        Command::Dev(command) => dev::run(command),
        Command::Certificate(command) => epochwall_authority::run_command(command),
        Command::Openapi => client::print_line(&epochwall_api::generate_openapi_json()),
        Command::Completions { shell } => {
            // `generate` panics on a closed pipe, so it writes to memory.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "epochwall", &mut script);
            client::print_line(String::from_utf8(script)?.trim_end())
        }
    }
}

fn main() -> ExitCode {
    client::run_hook_process_if_requested();
    let arguments = node::expand_config_file(std::env::args_os().collect());
    match arguments.and_then(|arguments| run_command(Cli::parse_from(arguments).command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => client::report_error(&error),
    }
}
