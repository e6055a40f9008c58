//! `epochwall fleet-policies`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use clap::Subcommand;
use epochwall_client::types::{Change, FleetPolicies, FleetPolicyList, FleetPreview, FleetScope, Percent};
use epochwall_policy::Id;

use super::Context;
use super::output::{format_count, format_fields, format_list, format_quantity};
use super::progress::{WaitArgs, format_change};

#[derive(Subcommand)]
pub enum FleetPoliciesCommand {
    /// Show the fleet policies in evaluation order, their scopes, and a pending revert
    Get,
    /// Replace the fleet policies, and wait until every host enforces them
    #[command(after_help = "Examples:\n  epochwall fleet-policies set block-list platform\n  \
                            epochwall fleet-policies set canary block-list --scope canary=5% --revert-after 10m")]
    Set {
        /// In evaluation order
        #[arg(required = true, value_delimiter = ',')]
        policies: Vec<Id>,
        /// Apply a policy to POLICY=5% of the VMs, to POLICY=tenants:ID,... or to POLICY=all. Other policies keep their scopes
        #[arg(long = "scope", value_name = "POLICY=SCOPE", value_parser = parse_scope)]
        scopes: Vec<(Id, Option<FleetScope>)>,
        #[command(flatten)]
        write: WriteArgs,
    },
    /// Remove all fleet policies
    Clear {
        #[command(flatten)]
        write: WriteArgs,
    },
    /// Keep a list that was set with --revert-after
    Confirm {
        /// The revision that `set` printed, which is the list's version
        revision: u64,
        #[command(flatten)]
        wait: WaitArgs,
    },
}

#[derive(clap::Args)]
pub struct WriteArgs {
    /// Count the VMs that would be affected, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Return to the previous list after this time, from 1s to 24h, unless the new one is confirmed
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    revert_after: Option<Duration>,
    #[command(flatten)]
    wait: WaitArgs,
}

fn parse_scope(text: &str) -> Result<(Id, Option<FleetScope>), String> {
    let parse_parts = || -> Result<_> {
        const USAGE: &str = "use POLICY=5%, POLICY=tenants:ID,... or POLICY=all";
        let (policy, scope) = text.split_once('=').context(USAGE)?;
        let scope = if let Some(tenants) = scope.strip_prefix("tenants:") {
            Some(FleetScope::Tenants(tenants.split(',').map(str::parse).collect::<Result<_, _>>()?))
        } else if let Some(percent) = scope.strip_suffix('%') {
            let percent = Percent::try_from(percent.parse::<f64>().context(USAGE)?);
            Some(FleetScope::Percent(percent.map_err(|reason| anyhow!(reason))?))
        } else {
            ensure!(scope == "all", USAGE);
            None
        };
        Ok((policy.parse()?, scope))
    };
    parse_parts().map_err(|error| error.to_string())
}

impl FleetPoliciesCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::Get => context.print(&client.get_fleet_policies().await?, format_fleet),
            Self::Set { policies, scopes, write } => write.submit(context, policies, scopes).await,
            Self::Clear { write } => write.submit(context, Vec::new(), Vec::new()).await,
            Self::Confirm { revision, wait } => {
                let change =
                    wait.submit(context, None, async |options| client.confirm_fleet_policies(revision, options).await);
                context.print(&change.await?, |_| format!("fleet policies: version {revision} is confirmed"))
            }
        }
    }
}

impl WriteArgs {
    async fn submit(self, context: &Context, policies: Vec<Id>, edits: Vec<(Id, Option<FleetScope>)>) -> Result<()> {
        let client = &context.client;
        let (mut list, mut if_match, mut edited_ids) =
            (FleetPolicyList { policies, scopes: None }, None, BTreeSet::new());
        for (policy, _) in &edits {
            ensure!(list.policies.contains(policy), "--scope names policy {policy}, which is not in the list");
            ensure!(edited_ids.insert(policy.clone()), "--scope names policy {policy} more than once");
        }
        if !edits.is_empty() {
            list.scopes = Some(edits.into_iter().filter_map(|(policy, scope)| Some((policy, scope?))).collect());
        }
        // The condition also tells reconciliation that the unchanged scopes are copies.
        if let Some(new_scopes) = list.scopes.as_mut().filter(|_| edited_ids.len() < list.policies.len()) {
            let FleetPolicies { mut scopes, version, .. } = client.get_fleet_policies().await?;
            scopes.retain(|policy, _| list.policies.contains(policy) && !edited_ids.contains(policy));
            new_scopes.extend(scopes);
            if_match = Some(version);
        }
        if self.dry_run {
            return context.print(&client.preview_fleet_policies(&list).await?, format_preview);
        }
        let write = async |options: &_| client.put_fleet_list(&list, self.revert_after, options).await;
        let change = self.wait.submit(context, if_match, write).await?;
        // An unchanged list starts no timer, and keeps a running one.
        let is_pending = self.revert_after.is_some()
            && !client
                .get_fleet_policies()
                .await
                .is_ok_and(|fleet| fleet.pending_revert.and_then(|pending| pending.revert_after_ms).is_none());
        context.print(&change, |change @ Change { revision, .. }| {
            let hint = format!("\nit reverts unless you run `epochwall fleet-policies confirm {revision}`");
            format!("fleet policies: {}{}", format_change(change), if is_pending { &hint } else { "" })
        })
    }
}

fn format_policies(policies: &[Id], scopes: &BTreeMap<Id, FleetScope>) -> String {
    format_list(policies.iter().map(|policy| match scopes.get(policy) {
        None => policy.to_string(),
        Some(FleetScope::Percent(percent)) => format!("{policy} ({percent})"),
        Some(FleetScope::Tenants(tenants)) => format!("{policy} (tenants {})", format_list(tenants)),
    }))
}

fn format_fleet(fleet: &FleetPolicies) -> String {
    let mut fields =
        vec![("Policies", format_policies(&fleet.policies, &fleet.scopes)), ("Version", fleet.version.to_string())];
    if let Some(pending) = &fleet.pending_revert {
        let time = pending.revert_after_ms.map_or("suspended by a restore or a recovery".to_owned(), |timeout_ms| {
            format!(
                "{} after the commit, unless confirmed",
                humantime::format_duration(Duration::from_millis(timeout_ms))
            )
        });
        fields.extend([("Revert", time), ("Reverts to", format_policies(&pending.policies, &pending.scopes))]);
    }
    format_fields(fields)
}

fn format_preview(preview: &FleetPreview) -> String {
    let lines = preview.policies.iter().map(|counts| {
        let [added, removed] = [counts.added_vm_count, counts.removed_vm_count].map(format_count);
        format!("{}: {} ({added} added, {removed} removed)\n", counts.id, format_quantity(counts.vm_count, "VM"))
    });
    let (affected, total) = (format_count(preview.affected_vm_count), format_quantity(preview.vm_count, "VM"));
    lines.collect::<String>() + &format!("affects {affected} of {total}; nothing was changed (dry run)")
}
