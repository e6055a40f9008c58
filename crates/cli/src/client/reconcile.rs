//! `epochwall cluster reconcile`.

use std::io::Write as _;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use epochwall_client::types::{
    DifferenceKind, Reconciliation, ReconciliationPlan, ReconciliationQuery, ReconciliationResult, VmDifference,
};

use super::Context;
use super::output::{escape_control_characters, format_list, format_optional, format_quantity, format_table};

/// Keeps each request far within its timeout.
const DIFFERENCES_PER_REQUEST: usize = 2_000;

#[derive(Args)]
pub struct ReconcileArgs {
    /// List the differences, and change nothing. With --json, print a plan for --plan
    #[arg(long)]
    dry_run: bool,
    /// Apply exactly this plan from --dry-run --json, which you may edit, instead of asking the hosts and then you
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dry_run", "ignore_unreported_hosts"])]
    plan: Option<PathBuf>,
    /// Assert that no VM has moved to a host that does not report, so that a VM which left its host counts as deleted
    #[arg(long)]
    ignore_unreported_hosts: bool,
}

impl ReconcileArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let plan = if let Some(path) = &self.plan {
            let read_plan = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
            read_plan().with_context(|| format!("cannot read {}", path.display()))?
        } else {
            let query = ReconciliationQuery { ignore_unreported_hosts: Some(self.ignore_unreported_hosts) };
            let plan = context.client.plan_reconciliation(&query).await?;
            if self.dry_run {
                return context.print(&plan, format_plan);
            }
            confirm_plan(&plan)?;
            plan
        };
        let (differences, blocked): (Vec<_>, Vec<_>) =
            plan.differences.into_iter().partition(|difference| difference.blocked_reason.is_none());
        let mut total = ReconciliationResult::default();
        for differences in differences.chunks(DIFFERENCES_PER_REQUEST) {
            let request = Reconciliation { history_id: plan.history_id, differences: differences.to_vec() };
            let result = context.client.apply_reconciliation(&request).await?;
            total.enforced_count += result.enforced_count;
            total.failures.extend(result.failures);
        }
        context.print(&total, |total| {
            let failures = total.failures.iter().map(|failure| format!("{}: {}", failure.vm, failure.detail));
            let summary = format!("reconciled {}", format_quantity(total.enforced_count, "VM"));
            Vec::from_iter(failures.map(|line| escape_control_characters(&line)).chain([summary])).join("\n")
        })?;
        let (failure_count, blocked_count) = (total.failures.len(), blocked.len());
        ensure!(
            failure_count + blocked_count == 0,
            "some VMs are not reconciled: {failure_count} failed, {blocked_count} blocked; see --dry-run"
        );
        Ok(())
    }
}

/// A host can claim anything, so no option skips this for a plan that the operator has not seen.
fn confirm_plan(plan: &ReconciliationPlan) -> Result<()> {
    writeln!(std::io::stderr(), "{}", format_plan(plan))?;
    let count = plan.differences.iter().filter(|difference| difference.blocked_reason.is_none()).count();
    if count > 0 {
        write!(
            std::io::stderr(),
            "These are the hosts' claims. Apply those of {}? [yes/no] ",
            format_quantity(count, "VM")
        )?;
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim() == "yes",
            "not confirmed, and nothing changed; a script can use --dry-run --json and --plan"
        );
    }
    Ok(())
}

fn format_plan(plan: &ReconciliationPlan) -> String {
    let mut sections = Vec::new();
    if !plan.differences.is_empty() {
        sections.push(format_table(["VM", "CHANGE", "FROM", "TO", "DETAILS"], plan.differences.iter().map(format_row)));
    }
    if !plan.unreported_hosts.is_empty() {
        let rows = plan.unreported_hosts.iter().map(|host| [host.host.to_string(), host.reason.clone()]);
        sections.push(format_table(["UNREPORTED HOST", "REASON"], rows));
    }
    for (noun, ids) in [("policies", &plan.outdated_policies), ("address sets", &plan.outdated_address_sets)] {
        if !ids.is_empty() {
            sections.push(format!("{noun} whose changes after the backup are lost: {}", format_list(ids)));
        }
    }
    if plan.are_fleet_policies_outdated {
        sections.push("the list of fleet policies changed after the backup, and that change is lost".to_owned());
    }
    let count_kind = |kind| plan.differences.iter().filter(|difference| difference.kind == kind).count();
    let [created, moved, changed, deleted] =
        [DifferenceKind::Created, DifferenceKind::Moved, DifferenceKind::Changed, DifferenceKind::Deleted]
            .map(count_kind);
    let blocked = plan.differences.iter().filter(|difference| difference.blocked_reason.is_some()).count();
    sections.push(format!("{created} created, {moved} moved, {changed} changed, {deleted} deleted; {blocked} blocked"));
    sections.join("\n\n")
}

fn format_row(difference: &VmDifference) -> [String; 5] {
    let spec = serde_json::json!(difference.spec);
    let fields = difference.changed_fields.iter().map(|name| format!("{name}={}", spec[name]));
    let details = difference.blocked_reason.iter().map(|reason| format!("BLOCKED: {reason};")).chain(fields);
    [
        difference.vm.to_string(),
        format!("{:?}", difference.kind).to_lowercase(),
        format_optional(difference.restored_host.as_ref()),
        format_optional(difference.host.as_ref()),
        Vec::from_iter(details).join(" "),
    ]
}
