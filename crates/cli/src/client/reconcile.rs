//! `epochwall cluster reconcile`.

use std::io::Write as _;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use epochwall_client::types::{
    Cluster, DifferenceKind, Problem, Reconciliation, ReconciliationFailure, ReconciliationPlan, ReconciliationQuery,
    ReconciliationResult, VmDifference,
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
    #[arg(long, value_name = "FILE", conflicts_with = "dry_run")]
    plan: Option<PathBuf>,
    /// Assert that you have checked the VMs of each host that does not report, so that it is no reason to exit with 1
    #[arg(long)]
    ignore_unreported_hosts: bool,
    /// Accept that the restore which began this history may have lost changes that no host knows. Until then the command
    /// exits with 1. It applies no further difference
    #[arg(long, value_name = "HISTORY_ID", conflicts_with = "dry_run")]
    accept_lost_changes: Option<u64>,
}

impl ReconcileArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let plan: ReconciliationPlan = if let Some(path) = &self.plan {
            let read_plan = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
            read_plan().with_context(|| format!("cannot read {}", path.display()))?
        } else {
            context.client.plan_reconciliation(&ReconciliationQuery::default()).await?
        };
        if self.dry_run {
            return context.print(&plan, format_plan);
        }
        let history_id = plan.history_id;
        if let Some(accepted_id) = self.accept_lost_changes {
            ensure!(
                accepted_id == history_id,
                "--accept-lost-changes is {accepted_id}, but the plan is for history {history_id}; nothing changed"
            );
        }
        match self.plan {
            Some(_) => writeln!(std::io::stderr(), "{}", format_hosts(&plan))?,
            None => confirm_plan(&plan)?,
        }
        let mut remainders = list_remainders(&plan, self.ignore_unreported_hosts);
        for revocation in &plan.lost_revocations {
            if let Err(error) = context.client.revoke_certificate(&revocation.serial).await {
                remainders.push(format!("certificate {} is not revoked: {error}", revocation.serial));
            }
        }
        let (differences, blocked): (Vec<_>, Vec<_>) =
            plan.differences.into_iter().partition(|difference| difference.blocked_reason.is_none());
        let total = apply_differences(context, history_id, &differences).await?;
        if self.accept_lost_changes.is_some() {
            context.client.accept_lost_changes(history_id).await?;
        }
        // A saved plan may be outdated, or edited.
        let cluster = context.client.get_cluster().await?;
        ensure!(
            cluster.history_id == history_id,
            "the plan is for history {history_id}, but the store has history {}; make a new plan",
            cluster.history_id
        );
        if cluster.are_sessions_held {
            remainders.push(
                "hosts that joined after the backup are unknown while the sessions are held, so repeat this command \
                 after `epochwall cluster release-sessions`"
                    .to_owned(),
            );
        }
        if cluster.host_count > plan.hosts.len() && !plan.hosts.is_empty() {
            remainders.push("hosts have joined since the plan was made, so make a new one".to_owned());
        }
        match cluster.unaccepted_loss_after_revision {
            Some(revision) => remainders.push(format!(
                "changes after revision {revision} may be lost although no host knows them, so repeat them from your own \
                 records, and then pass --accept-lost-changes {history_id}"
            )),
            None if plan.unreported_hosts.is_empty() || self.ignore_unreported_hosts => {
                finish_reconciliation(context, history_id, !plan.unreported_hosts.is_empty()).await?;
            }
            None => {}
        }
        context.print(&total, |total| {
            let failures = total.failures.iter().map(|failure| format!("{}: {}", failure.vm, failure.detail));
            let summary = format!("reconciled {}", format_quantity(total.enforced_count, "VM"));
            Vec::from_iter(failures.map(|line| escape_control_characters(&line)).chain([summary])).join("\n")
        })?;
        let (failure_count, blocked_count) = (total.failures.len(), blocked.len());
        if failure_count + blocked_count > 0 {
            remainders
                .insert(0, format!("some VMs are not reconciled: {failure_count} failed, {blocked_count} blocked"));
        }
        ensure!(remainders.is_empty(), "{}; see --dry-run", remainders.join("; "));
        Ok(())
    }
}

/// Halves each request that is refused as a whole for its content, so that only the VMs which cause that fail.
async fn apply_differences(
    context: &Context,
    history_id: u64,
    differences: &[VmDifference],
) -> Result<ReconciliationResult> {
    let mut total = ReconciliationResult::default();
    let mut chunks = Vec::from_iter(differences.chunks(DIFFERENCES_PER_REQUEST).rev());
    while let Some(chunk) = chunks.pop() {
        let request = Reconciliation { history_id, differences: chunk.to_vec(), are_hosts_checked: false };
        let error = match context.client.apply_reconciliation(&request).await {
            Ok(result) => {
                total.enforced_count += result.enforced_count;
                total.failures.extend(result.failures);
                continue;
            }
            Err(error) => error,
        };
        let is_about_content =
            |problem: &&Problem| [400, 413, 422].contains(&problem.status) || problem.get_code() == "upgrade-required";
        match (error.get_problem().filter(is_about_content), chunk) {
            (None, _) => return Err(error.into()),
            (Some(problem), [VmDifference { vm, .. }]) => {
                total.failures.push(ReconciliationFailure { vm: vm.clone(), detail: problem.detail.clone() });
            }
            (Some(_), _) => chunks.extend(chunk.chunks(chunk.len().div_ceil(2)).rev()),
        }
    }
    Ok(total)
}

/// Without this request, the next restore's reconciliation names the hosts of this one too.
async fn finish_reconciliation(context: &Context, history_id: u64, has_unreported_hosts: bool) -> Result<()> {
    let request = Reconciliation { history_id, differences: Vec::new(), are_hosts_checked: true };
    let Err(error) = context.client.apply_reconciliation(&request).await else { return Ok(()) };
    // A read-only token suffices if the operator has nothing to state.
    let is_optional = error.get_status() == Some(403) && !has_unreported_hosts;
    if is_optional { Ok(()) } else { Err(error.into()) }
}

/// Describes what `plan` names but cannot apply, apart from blocked VMs.
fn list_remainders(plan: &ReconciliationPlan, ignores_unreported_hosts: bool) -> Vec<String> {
    let has_outdated_rules = !plan.outdated_policies.is_empty() || !plan.outdated_address_sets.is_empty();
    let remainders = [
        (has_outdated_rules, "some policies or address sets have lost changes, and must be replaced as a whole"),
        (
            plan.are_fleet_policies_outdated,
            "the list of fleet policies has lost a change, and must be set again, with a --scope for each policy and no \
             pending revert",
        ),
        (
            !plan.unreported_hosts.is_empty() && !ignores_unreported_hosts,
            "some hosts did not report, so check their VMs and pass --ignore-unreported-hosts",
        ),
    ];
    remainders.into_iter().filter(|(is_present, _)| *is_present).map(|(_, text)| text.to_owned()).collect()
}

/// A host can claim anything, so no option skips this for a plan that the operator has not seen.
fn confirm_plan(plan: &ReconciliationPlan) -> Result<()> {
    writeln!(std::io::stderr(), "{}", format_plan(plan))?;
    let count = plan.differences.iter().filter(|difference| difference.blocked_reason.is_none()).count();
    let subjects = [(count, "VM"), (plan.lost_revocations.len(), "certificate")];
    let subjects = subjects.into_iter().filter(|&(count, _)| count > 0);
    let subjects = Vec::from_iter(subjects.map(|(count, noun)| format_quantity(count, noun)));
    if !subjects.is_empty() {
        write!(std::io::stderr(), "These are the hosts' claims. Apply those of {}? [yes/no] ", subjects.join(" and "))?;
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim() == "yes",
            "not confirmed, and nothing changed; a script can use --dry-run --json and --plan"
        );
    }
    Ok(())
}

/// Describes what a restore still needs from its operator, if anything.
pub fn format_open_steps(cluster: &Cluster) -> Option<String> {
    let steps = [
        (cluster.suspended_token_count > 0).then(|| {
            let count = format_quantity(cluster.suspended_token_count, "token");
            format!("The restore has suspended {count}; see `epochwall token list --suspended`.")
        }),
        cluster.unaccepted_loss_after_revision.map(|revision| {
            format!(
                "The restore has lost the changes after revision {revision}. Repeat them, and run `epochwall cluster \
                 reconcile --accept-lost-changes {}`.",
                cluster.history_id
            )
        }),
        (cluster.are_sessions_held)
            .then(|| "No traffic passes until you run `epochwall cluster release-sessions`.".to_owned()),
    ];
    Some(Vec::from_iter(steps.into_iter().flatten()).join("\n")).filter(|text| !text.is_empty())
}

fn format_hosts(plan: &ReconciliationPlan) -> String {
    let rows = plan.hosts.iter().map(|host| [host.host.to_string(), format_optional(host.last_revision)]);
    format!("{}\nThe backup ends at revision {}.", format_table(["HOST", "LAST REVISION"], rows), plan.backup_revision)
}

fn format_plan(plan: &ReconciliationPlan) -> String {
    let mut sections = vec![format_hosts(plan)];
    if !plan.lost_revocations.is_empty() {
        let rows = plan.lost_revocations.iter().map(|revocation| {
            let host_count = format!("{} of {}", revocation.host_count, plan.hosts.len());
            [revocation.serial.clone(), format_optional(revocation.node.as_ref()), host_count]
        });
        sections.push(format_table(["CERTIFICATE TO REVOKE", "NODE", "CLAIMING HOSTS"], rows));
    }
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
