//! Replaces a policy's rules: shows the difference, then applies exactly that difference.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use epochwall_client::types::{BulkPolicy, Change, Policy, PolicyPatch};
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::{Id, RuleDelta, RuleSet, files};
use serde::{Deserialize, Serialize};

use super::Context;
use super::output::{format_count, format_quantity, print_line};
use super::policy::format_rule;
use super::progress::{WaitArgs, format_change, retry_while_limited};

/// The number of difference lines that are shown without `--full-diff`.
const DIFF_LINE_LIMIT: usize = 40;

#[derive(Args)]
pub struct ApplyArgs {
    /// Show the difference and the number of affected VMs, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Show every changed rule, not only the first 40 lines
    #[arg(long)]
    full_diff: bool,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(Serialize)]
struct Report<'a> {
    policy: &'a Id,
    /// 0 if the policy did not exist.
    previous_version: u64,
    added: Vec<Id>,
    changed: Vec<Id>,
    removed: Vec<Id>,
    vm_count: usize,
    host_count: usize,
    /// Absent in a dry run.
    #[serde(flatten)]
    change: Option<Change>,
}

impl ApplyArgs {
    pub async fn apply_file(&self, context: &Context, id: &Id, file: PathBuf) -> Result<()> {
        let parsing = tokio::task::spawn_blocking(move || files::read_policy_file(&file));
        let current = find_policy(context, id).await;
        let rules = parsing.await??;
        self.apply_rules(context, id, current?, &rules).await
    }

    pub async fn roll_back(&self, context: &Context, id: &Id, version: Option<u64>) -> Result<()> {
        let client = &context.client;
        let current = client.get_policy(id).await?;
        let version = match version {
            Some(version) => version,
            None => {
                let mut versions = client.get_policy_history(id).await?.versions.into_iter().map(|entry| entry.version);
                let previous = versions.find(|&version| version < current.version);
                previous.with_context(|| format!("policy {id} has no earlier version"))?
            }
        };
        let earlier = client.get_policy_version(id, version).await?;
        self.apply_rules(context, id, Some(current), &earlier.rules).await
    }

    async fn apply_rules(&self, context: &Context, id: &Id, current: Option<Policy>, rules: &RuleSet) -> Result<()> {
        let Policy { version, vm_count, host_count, rules: old_rules, .. } = current.unwrap_or_else(|| Policy {
            id: id.clone(),
            version: 0,
            vm_count: 0,
            host_count: 0,
            rules: RuleSet::default(),
        });
        let delta = old_rules.compute_delta(rules);
        let old_ids: Vec<_> = delta.removed.iter().map(|rule| rule.id).collect();
        let (changed, added): (Vec<_>, _) =
            delta.added.iter().map(|rule| rule.id).partition(|id| old_ids.binary_search(id).is_ok());
        let removed = old_ids.iter().filter(|id| changed.binary_search(id).is_err()).cloned().collect();
        let mut report = Report {
            policy: id,
            previous_version: version,
            added,
            changed,
            removed,
            vm_count,
            host_count,
            change: None,
        };
        if !context.is_json {
            print_line(&(self.format_diff(&delta) + &format_summary(&report)))?;
        }
        if !self.dry_run {
            let patch = PolicyPatch { add: delta.added, remove: old_ids };
            let write = async |options: &WriteOptions| match version > 0 && patch.add.len() < rules.len() {
                true => context.client.patch_policy(id, &patch, options).await,
                false => context.client.put_policy(id, rules, options).await,
            };
            // The condition refuses the write if the policy changed after the difference was computed.
            report.change = Some(self.wait.submit(context, Some(version), write).await?);
        }
        context.print(&report, |report| match &report.change {
            Some(change) => format!("{id}: {}", format_change(change)),
            None => format!("{id}: dry run, nothing changed"),
        })
    }

    /// Returns the removed and added rules in id order, each on a line of its own.
    fn format_diff(&self, delta: &RuleDelta) -> String {
        let limit = if self.full_diff { usize::MAX } else { DIFF_LINE_LIMIT };
        let removed = delta.removed.iter().take(limit).map(|rule| ('-', rule));
        let mut entries: Vec<_> = removed.chain(delta.added.iter().take(limit).map(|rule| ('+', rule))).collect();
        entries.sort_by(|(_, left), (_, right)| left.id.cmp(&right.id));
        entries.truncate(limit);
        let mut text: String = entries.iter().map(|(sign, rule)| format!("{sign} {}\n", format_rule(rule))).collect();
        let omitted_count = delta.removed.len() + delta.added.len() - entries.len();
        if omitted_count > 0 {
            text += &format!("... {}; use --full-diff to see all\n", format_quantity(omitted_count, "more line"));
        }
        text
    }
}

fn format_summary(report: &Report) -> String {
    format!(
        "{}: {} added, {} changed, {} removed; affects {} on {}",
        report.policy,
        format_quantity(report.added.len(), "rule"),
        format_count(report.changed.len()),
        format_count(report.removed.len()),
        format_quantity(report.vm_count, "VM"),
        format_quantity(report.host_count, "host"),
    )
}

async fn find_policy(context: &Context, id: &Id) -> Result<Option<Policy>, ClientError> {
    match retry_while_limited(context, async || context.client.get_policy(id).await).await {
        Err(error) if error.get_status() == Some(404) => Ok(None),
        result => result.map(Some),
    }
}

/// Validates the whole file, then applies its policies one by one.
pub async fn import_policies(context: &Context, file: &Path, apply: &ApplyArgs) -> Result<()> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Document {
        policies: Vec<BulkPolicy>,
    }
    let document: Document = files::parse_json_document(&files::read_text(file)?)
        .with_context(|| format!("{} is not valid output of `policy convert`", file.display()))?;
    ensure!(!document.policies.is_empty(), "{}: the file holds no policy", file.display());
    let mut ids = BTreeSet::new();
    if let Some(policy) = document.policies.iter().find(|policy| !ids.insert(&policy.id)) {
        bail!("{}: policy {} appears more than once", file.display(), policy.id);
    }
    // Reading every policy first finds a name that the token cannot reach before anything changes.
    let mut current_policies = Vec::new();
    for policy in &document.policies {
        current_policies.push(find_policy(context, &policy.id).await?);
    }
    for (BulkPolicy { id, rules }, current) in document.policies.into_iter().zip(current_policies) {
        apply.apply_rules(context, &id, current, &rules).await?;
    }
    Ok(())
}
