//! `epochwall policy apply --dry-run --connections`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use epochwall_client::types::{Preview, PreviewQuery};
use epochwall_policy::{Id, RuleSet};
use serde::Serialize;

use super::Context;
use super::apply::{ApplyArgs, Content, fetch_current};
use super::exit_code::UnknownStateError;
use super::live_state::format_connections;
use super::output::{format_count, format_list, format_quantity};
use super::progress::retry_while_limited;
use super::rules::PolicyPlan;

/// For each VM, without `--json`.
const SHOWN_SAMPLE_COUNT: usize = 10;

#[derive(Args)]
pub struct PreviewArgs {
    /// With --dry-run: also ask the hosts which live connections the change would cut
    #[arg(long, requires = "dry_run")]
    pub connections: bool,
    /// With --connections: only these VMs, up to 100 [default: all of the policy's]
    #[arg(long, requires = "connections", value_name = "VM,...", value_delimiter = ',')]
    vms: Vec<Id>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    plan: PolicyPlan,
    previous_version: u64,
    #[serde(flatten)]
    preview: Preview,
}

impl PreviewArgs {
    pub async fn preview_file(&self, context: &Context, apply: &ApplyArgs, id: &Id, file: PathBuf) -> Result<()> {
        let parsing = tokio::task::spawn_blocking(move || RuleSet::read_file(&file));
        let current = fetch_current::<RuleSet>(context, id).await;
        let (rules, current) = (parsing.await??, current?);
        let plan = rules.plan_change(id, &current);
        apply.print_plan::<RuleSet>(context, id, &plan)?;
        let (query, patch) =
            (PreviewQuery { vms: (!self.vms.is_empty()).then(|| format_list(&self.vms)) }, plan.to_patch());
        let preview = match current.version {
            // No VM has a policy that does not exist.
            0 => Preview { policy_version: 0, cut_connection_count: 0, is_complete: true, vms: Vec::new() },
            _ => {
                retry_while_limited(context, async || context.client.preview_policy_patch(id, &patch, &query).await)
                    .await?
            }
        };
        ensure!(preview.policy_version == current.version, "policy {id} has changed meanwhile; repeat the command");
        let report = Report { plan, previous_version: current.version, preview };
        context.print(&report, |report| format_preview(id, &report.preview))?;
        match report.preview.vms.iter().filter(|vm| !vm.is_complete).count() {
            0 => Ok(()),
            count => {
                Err(UnknownStateError(format!("the preview of {} is incomplete", format_quantity(count, "VM"))).into())
            }
        }
    }
}

fn format_preview(id: &Id, preview: &Preview) -> String {
    let format_total = |count| format_count(usize::try_from(count).unwrap_or(usize::MAX));
    let mut lines = Vec::new();
    for vm in &preview.vms {
        if vm.cut_connection_count > 0 {
            let (cut_count, count) = (format_total(vm.cut_connection_count), format_total(vm.connection_count));
            lines.push(format!("{}: would cut {cut_count} of {count}", vm.vm));
            lines.extend(
                format_connections(vm.samples.iter().take(SHOWN_SAMPLE_COUNT)).lines().map(|line| format!("  {line}")),
            );
        }
        let reason = vm.incomplete_reason.as_deref().map(super::output::escape_control_characters);
        lines.extend(reason.map(|reason| format!("{}: incomplete: {reason}", vm.vm)));
    }
    if let count @ 1.. = preview.vms.iter().filter(|vm| vm.has_stateless_rules).count() {
        lines.push(format!(
            "The flows of allow-stateless rules are not tracked, and not counted, on {}",
            format_quantity(count, "VM")
        ));
    }
    let cut_count = format_quantity(usize::try_from(preview.cut_connection_count).unwrap_or(usize::MAX), "connection");
    let (bound, vm_count) =
        (if preview.is_complete { "" } else { "at least " }, format_quantity(preview.vms.len(), "VM"));
    lines.push(format!("{id}: would cut {bound}{cut_count}; asked about {vm_count}; dry run, nothing changed"));
    lines.join("\n")
}
