//! `epochwall policy`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use epochwall_client::types::{Page, Policy, PolicyFilter, PolicyPatch, VmFilter};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, RuleSet, convert, files};
use serde::Serialize;

use super::apply::{ApplyArgs, VersionRow, format_history};
use super::connection::ContextArgs;
use super::import::import_policies;
use super::output::{format_list, format_quantity};
use super::preview::PreviewArgs;
use super::progress::format_change;
use super::rules::{fetch_policy, format_rule_table};
use super::source_revision::{ResourceWriteArgs, SourceArgs, format_source_revision};
use super::{Context, PageArgs};

#[derive(Subcommand)]
pub enum PolicyCommand {
    #[command(flatten)]
    Remote(RemoteCommand),
    /// Convert rules from another firewall's export; needs no cluster
    Convert(convert::ConvertArgs),
}

#[derive(Subcommand)]
pub enum RemoteCommand {
    /// Replace a policy's rules with those in a file, show the difference, and wait until it is enforced
    #[command(after_help = "Example:\n  epochwall policy apply acme.web web.yaml --dry-run")]
    Apply {
        policy: Id,
        /// A YAML, JSON or CSV file, or - for standard input
        file: PathBuf,
        #[command(flatten)]
        apply: ApplyArgs,
        #[command(flatten)]
        source: SourceArgs,
        #[command(flatten)]
        preview: PreviewArgs,
    },
    /// Apply each address set, policy and VM in the output of `policy convert`
    Import {
        /// A JSON file, or - for standard input
        file: PathBuf,
        #[command(flatten)]
        apply: ApplyArgs,
    },
    /// Remove and add rules atomically, leaving the others as they are
    #[command(group = ArgGroup::new("edits").required(true).multiple(true))]
    Patch {
        policy: Id,
        /// A YAML, JSON or CSV file of rules to add, or - for standard input
        #[arg(long, group = "edits", value_name = "FILE")]
        add: Option<PathBuf>,
        #[arg(long, group = "edits", value_name = "RULE,...", value_delimiter = ',')]
        remove: Vec<Id>,
        #[command(flatten)]
        wait: ResourceWriteArgs,
    },
    /// Show a policy's rules in evaluation order
    Get {
        policy: Id,
        /// A version from `policy history`
        #[arg(long)]
        version: Option<u64>,
    },
    /// List the VMs and addresses that a rule matches when it names the policy as a group
    Members {
        policy: Id,
        /// Only this tenant's VMs; a rule matches those of the filtered VM's tenant
        #[arg(long)]
        tenant: Option<Id>,
        #[command(flatten)]
        page: PageArgs,
    },
    /// List policies
    List {
        #[arg(long)]
        tenant: Option<Id>,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Delete a policy that no VM uses and no other policy names as a group
    Delete {
        policy: Id,
        #[command(flatten)]
        wait: ResourceWriteArgs,
    },
    /// List a policy's retained versions with author and time
    History { policy: Id },
    /// Restore an earlier version's rules as a new version
    Rollback {
        policy: Id,
        /// A version from `policy history`; defaults to the previous one
        #[arg(long, value_name = "VERSION")]
        to: Option<u64>,
        #[command(flatten)]
        apply: ApplyArgs,
    },
}

impl PolicyCommand {
    pub fn run(self, context: &ContextArgs) -> Result<()> {
        match self {
            Self::Convert(arguments) => convert::run(arguments),
            Self::Remote(command) => context.run(async |context| command.run(context).await),
        }
    }
}

impl RemoteCommand {
    async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::Apply { policy, file, apply, preview, .. } if preview.connections => {
                preview.preview_file(context, &apply, &policy, file).await
            }
            Self::Apply { policy, file, apply, source, .. } => {
                apply.apply_file::<RuleSet>(context, &policy, file, &source).await
            }
            Self::Import { file, apply } => import_policies(context, &file, &apply).await,
            Self::Patch { policy, add, remove, wait } => {
                let add = add.as_deref().map(files::read_policy_file).transpose()?.unwrap_or_default();
                let patch = PolicyPatch { add, remove, ..Default::default() };
                let change = wait.submit(context, async |options| client.patch_policy(&policy, &patch, options).await);
                context.print(&change.await?, |change| format!("{policy}: {}", format_change(change)))
            }
            Self::Get { policy, version } => {
                context.print(&fetch_policy(client, &policy, version).await?, format_policy)
            }
            Self::Members { policy, tenant, page } => list_members(context, policy, tenant, &page).await,
            Self::List { tenant, page } => {
                let filter = PolicyFilter { tenant };
                let page = page.fetch(async |query| client.list_policies(&filter, query).await).await?;
                context.print_page(&page, ["ID", "VERSION", "RULES", "VMS"], |policy| {
                    let (rule_count, vm_count) = (policy.rule_count.to_string(), policy.vm_count.to_string());
                    [policy.id.to_string(), policy.version.to_string(), rule_count, vm_count]
                })
            }
            Self::Delete { policy, wait } => {
                let change = wait.submit(context, async |options| client.delete_policy(&policy, options).await);
                context.print(&change.await?, |_| format!("{policy}: deleted"))
            }
            Self::History { policy } => context.print(&client.get_policy_history(policy).await?, |history| {
                format_history("RULES", history.versions.iter().map(VersionRow::from))
            }),
            Self::Rollback { policy, to, apply } => apply.roll_back::<RuleSet>(context, &policy, to).await,
        }
    }
}

async fn list_members(context: &Context, policy: Id, tenant: Option<Id>, page: &PageArgs) -> Result<()> {
    #[derive(Serialize)]
    struct Member {
        vm: Id,
        tenant: Id,
        addresses: Vec<IpNet>,
    }
    let filter = VmFilter { policy: Some(policy.clone()), tenant, ..VmFilter::default() };
    let Page { items, next } = page.fetch(async |query| context.client.list_vms(&filter, query).await).await?;
    let items = items
        .into_iter()
        .map(|vm| {
            // A NIC without a list of its own has the VM's.
            let has_policy = |list: Option<&Vec<Id>>| {
                vm.operator_policies.contains(&policy) || list.unwrap_or(&vm.policies).contains(&policy)
            };
            let nics =
                vm.additional_nics.iter().map(|nic| (nic.policies.as_ref().and_then(Option::as_ref), &nic.addresses));
            let members = [(None, &vm.addresses)].into_iter().chain(nics).filter(|&(list, _)| has_policy(list));
            let addresses = members.flat_map(|(_, addresses)| addresses).copied().collect();
            Member { vm: vm.id, tenant: vm.tenant, addresses }
        })
        .collect();
    context.print_page(&Page { items, next }, ["VM", "TENANT", "ADDRESSES"], |member| {
        [member.vm.to_string(), member.tenant.to_string(), format_list(&member.addresses)]
    })
}

fn format_policy(policy: &Policy) -> String {
    format!(
        "{} at version {}{}: {}, attached to {}\n{}",
        policy.id,
        policy.version,
        format_source_revision(policy.source_revision),
        format_quantity(policy.rules.len(), "rule"),
        format_quantity(policy.vm_count, "VM"),
        format_rule_table(&policy.rules)
    )
}
