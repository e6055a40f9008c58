//! Replaces the content of a policy or an address set: shows the difference, then applies exactly that difference.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use clap::Args;
use epochwall_client::types::{BulkLoad, Change, ChangeState};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::Id;
use epochwall_state::HISTORY_LIMIT;
use serde::Serialize;

use super::Context;
use super::exit_code::UsageError;
use super::output::{format_optional, format_quantity, format_table, format_time, print_line};
use super::progress::{WaitArgs, format_change, retry_while_limited};
use super::rollback_record::{PendingRollback, RollbackRecord};
use super::source_revision::SourceArgs;

/// The number of difference lines that are shown without `--full-diff`.
const DIFF_LINE_LIMIT: usize = 40;

/// One version of a policy or an address set. The default stands for one that does not exist.
#[derive(Default)]
pub struct Snapshot<C> {
    pub version: u64,
    /// The VMs of a policy, or the policies that name a set.
    pub user_count: usize,
    pub host_count: usize,
    pub content: C,
}

/// One row of a history.
pub struct VersionRow {
    pub version: u64,
    pub author: Option<Id>,
    pub unix_time_ms: Option<u64>,
    /// The numbers of all, of added and of removed items.
    pub counts: [usize; 3],
}

/// The rules of a policy, or the members of an address set.
pub trait Content: Default + Send + Sized + 'static {
    const NAME: &str;
    /// Serializes as the part of `--json` output that describes the difference.
    type Plan: Serialize;

    fn read_file(path: &Path) -> Result<Self>;
    async fn fetch(client: &Client, id: &Id, version: Option<u64>) -> Result<Snapshot<Self>, ClientError>;
    /// Returns the newest version first.
    /// Also returns the history's `rollback_versions`.
    async fn list_versions(client: &Client, id: &Id) -> Result<(Vec<VersionRow>, Option<Vec<u64>>), ClientError>;
    fn plan_change(&self, id: &Id, current: &Snapshot<Self>) -> Self::Plan;
    /// Returns up to `limit` lines for removed and added items, and the number of all such lines.
    fn format_diff(plan: &Self::Plan, limit: usize) -> (Vec<String>, usize);
    fn format_summary(plan: &Self::Plan) -> String;
    /// Sends the smaller of a patch and a replacement. `exists` tells whether a patch is possible.
    async fn write(
        &self,
        client: &Client,
        plan: &Self::Plan,
        exists: bool,
        options: &WriteOptions,
    ) -> Result<Change, ClientError>;
    /// The store restores `version` itself, because it may hold rules that are no longer accepted as input.
    async fn roll_back(client: &Client, id: &Id, version: u64, options: &WriteOptions) -> Result<Change, ClientError>;
}

#[derive(Args)]
pub struct ApplyArgs {
    /// Show the difference and what it affects, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Show the whole difference, not only the first 40 lines
    #[arg(long)]
    full_diff: bool,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(Serialize)]
struct Report<P> {
    #[serde(flatten)]
    plan: P,
    /// 0 if the policy or set did not exist.
    previous_version: u64,
    /// Absent in a dry run.
    #[serde(flatten)]
    change: Option<Change>,
}

#[derive(Serialize)]
struct VmReport {
    vm_count: usize,
    /// Absent in a dry run.
    #[serde(flatten)]
    change: Option<Change>,
}

impl ApplyArgs {
    pub async fn apply_file<C: Content>(
        &self,
        context: &Context,
        id: &Id,
        file: PathBuf,
        source: &SourceArgs,
    ) -> Result<()> {
        let parsing = tokio::task::spawn_blocking(move || C::read_file(&file));
        let current = fetch_current(context, id).await;
        let content = parsing.await??;
        self.apply_content(context, id, current?, &content, source).await
    }

    pub async fn roll_back<C: Content>(&self, context: &Context, id: &Id, version: Option<u64>) -> Result<()> {
        let record = RollbackRecord::new(&context.token, C::NAME, id);
        let (current, version) = match version {
            Some(version) => (fetch_version::<C>(context, id, None).await?, version),
            None => self.choose_rollback_version(context, id, &record).await?,
        };
        let target = fetch_version::<C>(context, id, Some(version)).await?;
        let plan = target.content.plan_change(id, &current);
        let write =
            async |_: &C::Plan, options: &WriteOptions| C::roll_back(&context.client, id, version, options).await;
        let revision = self.apply_plan::<C>(context, id, plan, current.version, write).await?;
        if let Some(version) = revision.filter(|revision| *revision > current.version)
            && let Err(error) = record.add_confirmed_version(version)
        {
            eprintln!("warning: cannot record that this rollback succeeded: {error:#}; the next one needs --to");
        }
        if !self.dry_run
            && let Err(error) = record.remove_pending()
        {
            eprintln!("warning: cannot remove the record of this rollback: {error}; the next one needs --to");
        }
        Ok(())
    }

    /// Returns the current version and the number of the previous one, and records both.
    async fn choose_rollback_version<C: Content>(
        &self,
        context: &Context,
        id: &Id,
        record: &RollbackRecord,
    ) -> Result<(Snapshot<C>, u64)> {
        let earlier = record.read_pending()?;
        // A run that ends before it has read the history can be repeated after a later write too.
        let start_result =
            (earlier.is_none() && !self.dry_run).then(|| record.write_pending(&PendingRollback::UNKNOWN));
        let read_versions = async {
            let current = fetch_version::<C>(context, id, None).await?;
            let previous = find_previous_version(context, id, &current, record).await?;
            anyhow::Ok((current, previous))
        };
        let (current, previous) = read_versions.await.inspect_err(|error| match start_result {
            // If the record remains, the next run only needs `--to`.
            Some(Ok(())) if !is_transient(error) => drop(record.remove_pending()),
            Some(Err(error)) => eprintln!("warning: {error:#}; repeat this rollback only with --to"),
            _ => {}
        })?;
        let pending = PendingRollback { undone_version: current.version, restored_version: previous };
        check_repeat::<C>(earlier, id, &pending)?;
        if !self.dry_run
            && let Err(error) = record.write_pending(&pending)
        {
            eprintln!("warning: {error:#}; if this rollback fails, repeat it with `--to {previous}`");
        }
        Ok((current, previous))
    }

    pub async fn apply_content<C: Content>(
        &self,
        context: &Context,
        id: &Id,
        current: Snapshot<C>,
        content: &C,
        source: &SourceArgs,
    ) -> Result<()> {
        // A patch would need the stored source revision as its base.
        let can_patch = current.version > 0 && !source.is_given();
        let write = async |plan: &C::Plan, options: &WriteOptions| {
            let options = WriteOptions { is_replacement: true, ..source.extend_options(context, options).await? };
            content.write(&context.client, plan, can_patch, &options).await
        };
        self.apply_plan::<C>(context, id, content.plan_change(id, &current), current.version, write).await.map(drop)
    }

    pub async fn load_vms(&self, context: &Context, load: &BulkLoad) -> Result<()> {
        let change = self.submit(context, None, async |options| context.client.load_bulk(load, options).await).await?;
        context.print(&VmReport { vm_count: load.vms.len(), change }, |report| {
            let result = report.change.as_ref().map_or("dry run, nothing changed".to_owned(), format_change);
            format!("{}: {result}", format_quantity(report.vm_count, "VM"))
        })
    }

    pub fn print_plan<C: Content>(&self, context: &Context, id: &Id, plan: &C::Plan) -> Result<()> {
        if !context.is_json {
            let limit = if self.full_diff { usize::MAX } else { DIFF_LINE_LIMIT };
            let (mut lines, line_count) = C::format_diff(plan, limit);
            if line_count > limit {
                lines.push(format!(
                    "... {}; use --full-diff to see all",
                    format_quantity(line_count - limit, "more line")
                ));
            }
            lines.push(format!("{id}: {}", C::format_summary(plan)));
            print_line(&lines.join("\n"))?;
        }
        Ok(())
    }

    /// `plan` leads from `version` to what `write` writes. Returns the revision if it is known to be enforced.
    async fn apply_plan<C: Content>(
        &self,
        context: &Context,
        id: &Id,
        plan: C::Plan,
        version: u64,
        write: impl AsyncFn(&C::Plan, &WriteOptions) -> Result<Change, ClientError>,
    ) -> Result<Option<u64>> {
        self.print_plan::<C>(context, id, &plan)?;
        // The condition refuses the write if the content changed after the difference was computed.
        let change = self.submit(context, Some(version), async |options| write(&plan, options).await).await?;
        print_result(context, id, plan, version, change.clone())?;
        Ok(change.filter(|change| change.state == ChangeState::Enforced).map(|change| change.revision))
    }

    /// Returns `None` in a dry run.
    pub async fn submit(
        &self,
        context: &Context,
        if_match: Option<u64>,
        write: impl AsyncFn(&WriteOptions) -> Result<Change, ClientError>,
    ) -> Result<Option<Change>> {
        if self.dry_run { Ok(None) } else { self.wait.submit(context, if_match, write).await.map(Some) }
    }
}

/// `change` is `None` in a dry run.
pub fn print_result(
    context: &Context,
    id: &Id,
    plan: impl Serialize,
    previous_version: u64,
    change: Option<Change>,
) -> Result<()> {
    context.print(&Report { plan, previous_version, change }, |report| match &report.change {
        Some(change) => format!("{id}: {}", format_change(change)),
        None => format!("{id}: dry run, nothing changed"),
    })
}

/// Returns whether a read that failed with `error` may succeed when it is repeated.
fn is_transient(error: &anyhow::Error) -> bool {
    let status = error.downcast_ref::<ClientError>().map(ClientError::get_status);
    status.is_some_and(|status| status.is_none_or(|status| status == 429 || status >= 500))
}

/// Refuses `planned` if an earlier run that did not succeed was meant to undo another version.
fn check_repeat<C: Content>(earlier: Option<PendingRollback>, id: &Id, planned: &PendingRollback) -> Result<()> {
    let earlier = earlier.filter(|earlier| earlier.undone_version != planned.undone_version);
    let Some(PendingRollback { undone_version, restored_version }) = earlier else { return Ok(()) };
    let (name, current, previous) = (C::NAME, planned.undone_version, planned.restored_version);
    let reason = if undone_version == PendingRollback::UNKNOWN.undone_version {
        format!("ended before it had read the history, and version {current} may have been written since")
    } else {
        format!(
            "from version {undone_version} to version {restored_version} was not confirmed, and version {current} has \
             been written since"
        )
    };
    Err(UsageError(format!(
        "this command may be a repeat: a rollback of {name} {id} {reason}; read the history, and name the version to \
         restore: `--to {previous}` undoes version {current}"
    ))
    .into())
}

/// Returns the version before `current`, unless the command may be the repeat of a rollback whose result was not confirmed.
/// That would restore what it was meant to undo, or undo what was written since.
async fn find_previous_version<C: Content>(
    context: &Context,
    id: &Id,
    current: &Snapshot<C>,
    record: &RollbackRecord,
) -> Result<u64> {
    let (mut rows, rollbacks) =
        retry_while_limited(context, async || C::list_versions(&context.client, id).await).await?;
    rows.retain(|row| row.version <= current.version);
    let (name, previous) = (C::NAME, rows.get(1).with_context(|| format!("{} {id} has no earlier version", C::NAME))?);
    let (current, previous) = (current.version, previous.version);
    // A version without a time is not the first: the history has dropped the one before it.
    let is_truncated = rows.len() >= HISTORY_LIMIT || rows.last().is_some_and(|row| row.unix_time_ms.is_none());
    let confirmed_versions = record.read_confirmed_versions();
    // A later rollback of the token settles one that the history has dropped.
    let may_have_run = rollbacks.is_none_or(|versions| {
        let retained = versions.iter().filter(|&&version| rows.iter().any(|row| row.version == version));
        versions.first().into_iter().chain(retained).any(|version| !confirmed_versions.contains(version))
    });
    if !confirmed_versions.contains(&current)
        && let Some(relation) = describe_undo::<C>(context, id, &rows, is_truncated && may_have_run).await?
    {
        return Err(UsageError(format!(
            "version {current} of {name} {id} {relation} version {previous}; `epochwall cluster wait {current}` waits \
             until it is enforced, and `--to {previous}` restores version {previous} all the same"
        ))
        .into());
    }
    if !may_have_run {
        return Ok(previous);
    }
    let token = retry_while_limited(context, async || context.client.get_identity().await).await?.id;
    let reason = match rows.iter().position(|row| row.author.as_ref() == Some(&token)) {
        Some(0) => None,
        Some(index) if confirmed_versions.contains(&rows[index].version) => None,
        Some(index) if index + 1 < rows.len() => {
            let (own, undone) = (rows[index].version, rows[index + 1].version);
            let relation = describe_undo::<C>(context, id, &rows[index..], is_truncated).await?;
            relation
                .map(|relation| format!("the last write of token {token}, version {own}, {relation} version {undone}"))
        }
        _ => is_truncated.then(|| format!("the history no longer has the last write of token {token}")),
    };
    let reason = match reason {
        Some(reason) => Some(reason),
        None if is_truncated => Some("the history has dropped versions, which may include its first run".to_owned()),
        None => find_unconfirmed_undo::<C>(context, id, &rows, &token, &confirmed_versions).await?.map(|version| {
            format!("version {version} of token {token} undoes its predecessor, and was not confirmed on this machine")
        }),
    };
    let Some(reason) = reason else { return Ok(previous) };
    Err(UsageError(format!(
        "this command may be a repeat from before version {current} of {name} {id}: {reason}; `--to {previous}` undoes \
         version {current} all the same"
    ))
    .into())
}

/// Returns a version before the current one that may be this command's first run. `rows` is the whole history.
async fn find_unconfirmed_undo<C: Content>(
    context: &Context,
    id: &Id,
    rows: &[VersionRow],
    token: &Id,
    confirmed_versions: &[u64],
) -> Result<Option<u64>> {
    for (index, row) in rows.iter().enumerate().skip(1) {
        if row.author.as_ref().is_none_or(|author| author == token)
            && !confirmed_versions.contains(&row.version)
            && describe_undo::<C>(context, id, &rows[index..], false).await?.is_some()
        {
            return Ok(Some(row.version));
        }
    }
    Ok(None)
}

/// Returns how the first of `rows` relates to the second, if it may have restored the version before that.
async fn describe_undo<C: Content>(
    context: &Context,
    id: &Id,
    rows: &[VersionRow],
    is_truncated: bool,
) -> Result<Option<&'static str>> {
    let [newest, _, oldest, ..] = rows else {
        return Ok(is_truncated.then_some("may already undo"));
    };
    if newest.counts[0] != oldest.counts[0] {
        return Ok(None);
    }
    let newest = fetch_version::<C>(context, id, Some(newest.version)).await?;
    let plan = fetch_version::<C>(context, id, Some(oldest.version)).await?.content.plan_change(id, &newest);
    Ok((C::format_diff(&plan, 0).1 == 0).then_some("already undoes"))
}

async fn fetch_version<C: Content>(
    context: &Context,
    id: &Id,
    version: Option<u64>,
) -> Result<Snapshot<C>, ClientError> {
    retry_while_limited(context, async || C::fetch(&context.client, id, version).await).await
}

pub async fn fetch_current<C: Content>(context: &Context, id: &Id) -> Result<Snapshot<C>, ClientError> {
    match fetch_version(context, id, None).await {
        Err(error) if error.get_status() == Some(404) => Ok(Snapshot::default()),
        result => result,
    }
}

/// `count_header` names the column of the number of items.
pub fn format_history(count_header: &str, rows: impl Iterator<Item = VersionRow>) -> String {
    let rows = rows.map(|row| {
        let [item_count, added_count, removed_count] = row.counts;
        [
            row.version.to_string(),
            format_optional(row.unix_time_ms.map(format_time)),
            format_optional(row.author),
            item_count.to_string(),
            format!("+{added_count} -{removed_count}"),
        ]
    });
    format_table(["VERSION", "TIME", "AUTHOR", count_header, "CHANGE"], rows)
}
