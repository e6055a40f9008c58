//! The commands that talk to a running cluster.

mod access;
mod address_set;
mod apply;
mod audit;
mod cluster;
mod connection;
mod evacuate;
mod exit_code;
mod fleet_policies;
mod hook;
mod host;
mod import;
mod live_state;
mod local;
mod migrate;
mod migrate_hook;
mod migrate_qemu;
mod output;
mod policy;
mod preview;
mod progress;
mod reach;
mod reconcile;
mod rollback_record;
mod rules;
mod source_revision;
mod status;
mod temporary_file;
mod traffic;
mod transaction;
mod vm;
mod vm_ports;
mod vm_spec;
mod witnesses;
mod zone;

pub use hook::run_hook_process_if_requested;

use clap::{Args, Subcommand};
use epochwall_client::types::{Page, PageQuery};
use epochwall_client::{ClientError, MAX_PAGE_SIZE};

use self::connection::{Context, ContextArgs};
pub use self::exit_code::{EXIT_CODE_HELP, report_error};
pub use self::output::print_line;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Apply, inspect, roll back and convert rule sets
    Policy(Group<policy::PolicyCommand>),
    /// Apply, inspect and roll back the address sets that rules name
    AddressSet(Group<address_set::AddressSetCommand>),
    /// Write several policies and address sets atomically
    Transaction(Group<transaction::TransactionCommand>),
    /// Show and set the policies that every VM tries first
    FleetPolicies(Group<fleet_policies::FleetPoliciesCommand>),
    /// Create, place, migrate and inspect VMs
    Vm(Group<vm::VmCommand>),
    /// List, evacuate and fence hosts
    Host(Group<host::HostCommand>),
    /// List and fence the zones that have witnesses of their own
    Zone(Group<zone::ZoneCommand>),
    /// Show the cluster's state, back it up and change its voters
    Cluster(Group<cluster::ClusterCommand>),
    /// Create, list and revoke API tokens
    Token(Group<access::TokenCommand>),
    /// Show and set tenants' limits
    Quota(Group<access::QuotaCommand>),
    /// List and follow the record of who changed what
    Audit(Group<audit::AuditCommand>),
    /// Attach VMs' interfaces to this host's agent, and replay captures
    Port(local::LocalGroup<local::PortCommand>),
    /// Inspect and restart this host's agent, and release a VM at a cutover
    Local(local::LocalGroup<local::LocalCommand>),
}

/// A family of commands with the connection and output options.
#[derive(Args)]
pub struct Group<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    context: ContextArgs,
}

impl ClientCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Policy(Group { command, context }) => command.run(&context),
            Self::AddressSet(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::FleetPolicies(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Transaction(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Vm(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Host(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Zone(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Cluster(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Token(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Audit(Group { command, context }) => context.run(async |context| command.run(context).await),
            Self::Port(group) => group.run(),
            Self::Local(group) => group.run(),
            Self::Quota(Group { command, context }) => context.run(async |context| command.run(context).await),
        }
    }
}

#[derive(Args)]
pub struct PageArgs {
    /// Show at most this many items
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE_SIZE as i64))]
    limit: u16,
    /// Start after this id
    #[arg(long, value_name = "ID")]
    after: Option<String>,
    /// Show every item
    #[arg(long, conflicts_with_all = ["limit", "after"])]
    all: bool,
}

impl PageArgs {
    /// Returns the requested page, or all pages as one.
    async fn fetch<T>(
        &self,
        fetch_page: impl AsyncFn(&PageQuery) -> Result<Page<T>, ClientError>,
    ) -> anyhow::Result<Page<T>> {
        let limit = Some(if self.all { MAX_PAGE_SIZE } else { self.limit.into() });
        let mut page = fetch_page(&PageQuery { after: self.after.clone(), limit }).await?;
        while self.all && page.next.is_some() {
            let next_page = fetch_page(&PageQuery { after: page.next, limit }).await?;
            page.items.extend(next_page.items);
            page.next = next_page.next;
        }
        Ok(page)
    }
}
