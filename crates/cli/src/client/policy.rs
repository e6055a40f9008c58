//! `epochwall policy`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use epochwall_client::types::{Policy, PolicyFilter, PolicyHistory, PolicyPatch};
use epochwall_policy::{Id, PortRange, Rule, convert, files, protocol};

use super::connection::ContextArgs;
use super::output::{format_optional, format_quantity, format_table, format_time};
use super::policy_apply::{ApplyArgs, import_policies};
use super::progress::{WaitArgs, format_change};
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
    },
    /// Apply each policy in the output of `policy convert`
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
        wait: WaitArgs,
    },
    /// Show a policy's rules in evaluation order
    Get {
        policy: Id,
        /// A version from `policy history`
        #[arg(long)]
        version: Option<u64>,
    },
    /// List policies
    List {
        #[arg(long)]
        tenant: Option<Id>,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Delete a policy that no VM uses
    Delete {
        policy: Id,
        #[command(flatten)]
        wait: WaitArgs,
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
            Self::Apply { policy, file, apply } => apply.apply_file(context, &policy, file).await,
            Self::Import { file, apply } => import_policies(context, &file, &apply).await,
            Self::Patch { policy, add, remove, wait } => {
                let add = add.as_deref().map(files::read_policy_file).transpose()?.unwrap_or_default();
                let patch = PolicyPatch { add, remove };
                let change =
                    wait.submit(context, None, async |options| client.patch_policy(&policy, &patch, options).await);
                context.print(&change.await?, |change| format!("{policy}: {}", format_change(change)))
            }
            Self::Get { policy, version: None } => context.print(&client.get_policy(policy).await?, format_policy),
            Self::Get { policy, version: Some(version) } => {
                context.print(&client.get_policy_version(policy, version).await?, format_policy)
            }
            Self::List { tenant, page } => {
                let filter = PolicyFilter { tenant };
                let page = page.fetch(async |query| client.list_policies(&filter, query).await).await?;
                context.print_page(&page, ["ID", "VERSION", "RULES", "VMS"], |policy| {
                    let (rule_count, vm_count) = (policy.rule_count.to_string(), policy.vm_count.to_string());
                    [policy.id.to_string(), policy.version.to_string(), rule_count, vm_count]
                })
            }
            Self::Delete { policy, wait } => {
                let change = wait.submit(context, None, async |options| client.delete_policy(&policy, options).await);
                context.print(&change.await?, |_| format!("{policy}: deleted"))
            }
            Self::History { policy } => context.print(&client.get_policy_history(policy).await?, format_history),
            Self::Rollback { policy, to, apply } => apply.roll_back(context, &policy, to).await,
        }
    }
}

const RULE_HEADER: [&str; 7] = ["ID", "PRIORITY", "DIRECTION", "ACTION", "PROTOCOL", "SOURCE", "DESTINATION"];

fn format_rule_cells(rule: &Rule) -> [String; 7] {
    let is_icmp = rule.protocol.is_some_and(protocol::is_icmp);
    let format_range =
        |label, range: PortRange| if range == PortRange::ANY { String::new() } else { format!(" {label} {range}") };
    let format_endpoint = |prefix: Option<epochwall_policy::ipnet::IpNet>, ports| {
        let address = prefix.map_or_else(|| "any".to_owned(), |prefix| prefix.to_string());
        if is_icmp { address } else { address + &format_range("port", ports) }
    };
    let mut protocol = match rule.protocol {
        Some(number) => protocol::get_name(number).map_or_else(|| number.to_string(), str::to_owned),
        None => "any".to_owned(),
    };
    if is_icmp {
        protocol += &(format_range("type", rule.source_ports) + &format_range("code", rule.destination_ports));
    }
    [
        rule.id.to_string(),
        rule.priority.to_string(),
        rule.direction.to_string(),
        rule.action.to_string(),
        protocol,
        format_endpoint(rule.source, rule.source_ports),
        format_endpoint(rule.destination, rule.destination_ports),
    ]
}

pub fn format_rule(rule: &Rule) -> String {
    let [id, priority, direction, action, protocol, source, destination] = format_rule_cells(rule);
    format!("{id}: priority {priority} {direction} {action} {protocol} from {source} to {destination}")
}

fn format_policy(policy: &Policy) -> String {
    format!(
        "{} at version {}: {}, attached to {}\n{}",
        policy.id,
        policy.version,
        format_quantity(policy.rules.len(), "rule"),
        format_quantity(policy.vm_count, "VM"),
        format_table(RULE_HEADER, policy.rules.iter_by_precedence().map(|rule| format_rule_cells(&rule)))
    )
}

fn format_history(history: &PolicyHistory) -> String {
    let rows = history.versions.iter().map(|entry| {
        [
            entry.version.to_string(),
            format_optional(entry.unix_time_ms.map(format_time)),
            format_optional(entry.author.as_ref()),
            entry.rule_count.to_string(),
            format!("+{} -{}", entry.added_rule_count, entry.removed_rule_count),
        ]
    });
    format_table(["VERSION", "TIME", "AUTHOR", "RULES", "CHANGE"], rows)
}
