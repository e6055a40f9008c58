//! `epochwall address-set`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use epochwall_client::types::{AddressSetPatch, AddressSetVersion, Change, NamedAddressSet, PolicyFilter};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressDelta, AddressSet, Id, files, parse_prefix};
use serde::Serialize;

use super::apply::{ApplyArgs, Content, Snapshot, VersionRow, format_history};
use super::output::{format_count, format_quantity};
use super::progress::format_change;
use super::source_revision::{ResourceWriteArgs, SourceArgs, format_source_revision};
use super::{Context, PageArgs};

#[derive(Subcommand)]
pub enum AddressSetCommand {
    /// Replace a set's addresses with those in a file, show the difference, and wait until it is enforced
    #[command(after_help = "Example:\n  epochwall address-set apply acme.office office.txt --dry-run")]
    Apply {
        set: Id,
        /// A list with one address or prefix on each line, a JSON file, or - for standard input
        file: PathBuf,
        #[command(flatten)]
        apply: ApplyArgs,
        #[command(flatten)]
        source: SourceArgs,
    },
    /// Remove and add addresses atomically, leaving the others as they are
    #[command(group = ArgGroup::new("edits").required(true).multiple(true))]
    Patch {
        set: Id,
        #[arg(long, group = "edits", value_name = "PREFIX,...", value_delimiter = ',', value_parser = parse_prefix)]
        add: Vec<IpNet>,
        #[arg(long, group = "edits", value_name = "PREFIX,...", value_delimiter = ',', value_parser = parse_prefix)]
        remove: Vec<IpNet>,
        #[command(flatten)]
        wait: ResourceWriteArgs,
    },
    /// Show a set's addresses
    Get {
        set: Id,
        /// A version from `address-set history`
        #[arg(long)]
        version: Option<u64>,
    },
    /// List address sets
    List {
        #[arg(long)]
        tenant: Option<Id>,
        /// List the operator's sets that tenants may name
        #[arg(long, conflicts_with = "tenant")]
        shared: bool,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Let every tenant read an operator's set, and name it in rules
    Share {
        set: Id,
        /// Stop sharing it. The rules that name it keep working
        #[arg(long)]
        off: bool,
        #[command(flatten)]
        wait: ResourceWriteArgs,
    },
    /// Delete a set that no rule names
    Delete {
        set: Id,
        #[command(flatten)]
        wait: ResourceWriteArgs,
    },
    /// List a set's retained versions with author and time
    History { set: Id },
    /// Restore an earlier version's addresses as a new version
    Rollback {
        set: Id,
        /// A version from `address-set history`; defaults to the previous one
        #[arg(long, value_name = "VERSION")]
        to: Option<u64>,
        #[command(flatten)]
        apply: ApplyArgs,
    },
}

impl AddressSetCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::Apply { set, file, apply, source } => {
                apply.apply_file::<AddressSet>(context, &set, file, &source).await
            }
            Self::Patch { set, add, remove, wait } => {
                let patch = AddressSetPatch { add, remove, ..Default::default() };
                let change =
                    wait.submit(context, async |options| client.patch_address_set(&set, &patch, options).await);
                context.print(&change.await?, |change| format!("{set}: {}", format_change(change)))
            }
            Self::Get { set, version } => context.print(&client.get_address_set(set, version).await?, format_set),
            Self::Share { set, off, wait } => {
                let patch = AddressSetPatch { is_shared: Some(!off), ..AddressSetPatch::default() };
                let change =
                    wait.submit(context, async |options| client.patch_address_set(&set, &patch, options).await);
                context.print(&change.await?, |_| format!("{set}: {}", if off { "not shared" } else { "shared" }))
            }
            Self::List { tenant, shared, page } => {
                let filter = PolicyFilter { tenant };
                let list_page = async |query: &_| match shared {
                    true => client.list_shared_address_sets(query).await,
                    false => client.list_address_sets(&filter, query).await,
                };
                let page = page.fetch(list_page).await?;
                context.print_page(&page, ["ID", "VERSION", "ADDRESSES", "POLICIES"], |set| {
                    [
                        set.id.to_string(),
                        set.version.to_string(),
                        set.address_count.to_string(),
                        set.policy_count.to_string(),
                    ]
                })
            }
            Self::Delete { set, wait } => {
                let change = wait.submit(context, async |options| client.delete_address_set(&set, options).await);
                context.print(&change.await?, |_| format!("{set}: deleted"))
            }
            Self::History { set } => context.print(&client.get_address_set_history(set).await?, |history| {
                format_history("ADDRESSES", history.versions.iter().map(VersionRow::from))
            }),
            Self::Rollback { set, to, apply } => apply.roll_back::<AddressSet>(context, &set, to).await,
        }
    }
}

/// The result is an address file that `apply` reads.
fn format_set(set: &NamedAddressSet) -> String {
    let heading = format!(
        "# {} at version {}{}: {}, named by {}{}",
        set.id,
        set.version,
        format_source_revision(set.source_revision),
        format_quantity(set.addresses.len(), "address"),
        format_quantity(set.policy_count, "policy"),
        if set.is_shared { ", shared with tenants" } else { "" },
    );
    if set.addresses.is_empty() {
        return heading + "\n[]";
    }
    std::iter::once(heading).chain(set.addresses.iter().map(|prefix| format!("\n{prefix}"))).collect()
}

impl From<&AddressSetVersion> for VersionRow {
    fn from(entry: &AddressSetVersion) -> Self {
        let counts = [entry.address_count, entry.added_address_count, entry.removed_address_count];
        Self { version: entry.version, author: entry.author.clone(), unix_time_ms: entry.unix_time_ms, counts }
    }
}

#[derive(Serialize)]
pub struct AddressSetPlan {
    address_set: Id,
    pub added: Vec<IpNet>,
    pub removed: Vec<IpNet>,
    policy_count: usize,
    host_count: usize,
}

impl Content for AddressSet {
    const NAME: &str = "address set";
    type Plan = AddressSetPlan;

    fn read_file(path: &Path) -> Result<Self> {
        files::read_address_file(path)
    }

    async fn fetch(client: &Client, id: &Id, version: Option<u64>) -> Result<Snapshot<Self>, ClientError> {
        let NamedAddressSet { version, policy_count, host_count, addresses, .. } =
            client.get_address_set(id, version).await?;
        Ok(Snapshot { version, user_count: policy_count, host_count, content: addresses })
    }

    async fn list_versions(client: &Client, id: &Id) -> Result<(Vec<VersionRow>, Option<Vec<u64>>), ClientError> {
        let history = client.get_address_set_history(id).await?;
        Ok((history.versions.iter().map(VersionRow::from).collect(), history.rollback_versions))
    }

    fn plan_change(&self, id: &Id, current: &Snapshot<Self>) -> AddressSetPlan {
        let AddressDelta { removed, added } = current.content.compute_delta(self);
        AddressSetPlan {
            address_set: id.clone(),
            added,
            removed,
            policy_count: current.user_count,
            host_count: current.host_count,
        }
    }

    fn format_diff(plan: &AddressSetPlan, limit: usize) -> (Vec<String>, usize) {
        let removed = plan.removed.iter().map(|prefix| format!("- {prefix}"));
        let lines = removed.chain(plan.added.iter().map(|prefix| format!("+ {prefix}")));
        (lines.take(limit).collect(), plan.removed.len() + plan.added.len())
    }

    fn format_summary(plan: &AddressSetPlan) -> String {
        format!(
            "{} added, {} removed; affects {} on {}",
            format_quantity(plan.added.len(), "address"),
            format_count(plan.removed.len()),
            format_quantity(plan.policy_count, "policy"),
            format_quantity(plan.host_count, "host"),
        )
    }

    async fn write(
        &self,
        client: &Client,
        plan: &AddressSetPlan,
        exists: bool,
        options: &WriteOptions,
    ) -> Result<Change, ClientError> {
        if !exists || plan.added.len() + plan.removed.len() >= self.len() {
            return client.put_address_set(&plan.address_set, self, options).await;
        }
        let patch = AddressSetPatch { add: plan.added.clone(), remove: plan.removed.clone(), ..Default::default() };
        client.patch_address_set(&plan.address_set, &patch, options).await
    }

    async fn roll_back(client: &Client, id: &Id, version: u64, options: &WriteOptions) -> Result<Change, ClientError> {
        client.roll_back_address_set(id, version, options).await
    }
}
