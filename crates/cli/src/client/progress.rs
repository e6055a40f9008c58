//! Waits for a change's enforcement, and shows how far it has come.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use epochwall_client::types::{Change, ChangeState};
use epochwall_client::{ClientError, WriteOptions};
use indicatif::{ProgressBar, ProgressStyle};

use super::Context;
use super::exit_code::{UnconfirmedChange, is_unconfirmed};
use super::output::{format_count, format_list, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two progress lines when standard error is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

/// A progress bar on a terminal, and occasional lines in a log.
pub struct Progress {
    bar: ProgressBar,
    last_line_time: Option<Instant>,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{bar:30} {wide_msg}").expect("the template is valid");
        Self { bar: ProgressBar::no_length().with_style(style), last_line_time: None }
    }

    pub fn update(&mut self, done_count: usize, total_count: usize, message: String) {
        if !self.bar.is_hidden() {
            self.bar.set_length(total_count as u64);
            self.bar.set_position(done_count as u64);
            self.bar.set_message(message);
        } else if self.last_line_time.is_none_or(|time| time.elapsed() >= LINE_INTERVAL) {
            self.last_line_time = Some(Instant::now());
            print_diagnostic(&message);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

#[derive(Args)]
pub struct WaitArgs {
    /// Return once the change is committed, without waiting until it is enforced
    #[arg(long)]
    no_wait: bool,
}

impl WaitArgs {
    /// Commits a change with `write`, pausing while the rate limit refuses it, then waits for its enforcement.
    pub async fn submit(
        &self,
        context: &Context,
        if_match: Option<u64>,
        write: impl AsyncFn(&WriteOptions) -> Result<Change, ClientError>,
    ) -> Result<Change> {
        let options = WriteOptions { if_match, ..WriteOptions::without_waiting() };
        let change = retry_while_limited(context, async || write(&options).await).await?;
        if self.no_wait || change.state == ChangeState::Enforced {
            return Ok(change);
        }
        let revision = change.revision;
        let result = wait_until_enforced(context, revision).await;
        let result = result.map(|enforced| Change {
            epoch: change.epoch,
            observed_vm_count: change.observed_vm_count,
            ..enforced
        });
        result.map_err(|error| anyhow::Error::new(error).context(UnconfirmedChange { revision }))
    }
}

/// For a failure after earlier writes of the same command, which `progress` describes. The exit code of a refusal would say
/// that nothing has changed, so such an error loses its type.
pub fn describe_partial_failure(error: anyhow::Error, progress: String) -> anyhow::Error {
    let is_refusal = error.downcast_ref::<ClientError>().is_some_and(ClientError::is_definite_refusal);
    let error = if is_refusal && !error.is::<UnconfirmedChange>() { anyhow::anyhow!("{error:#}") } else { error };
    error.context(progress)
}

/// For a failure that keeps the command from sending its later writes, as `remedy` says. Exit code 6 would say that waiting
/// completes the command, so such an error loses its type.
pub fn describe_skipped_writes(error: anyhow::Error, remedy: impl FnOnce() -> String) -> anyhow::Error {
    if is_unconfirmed(&error) { anyhow::anyhow!("{}: {error:#}", remedy()) } else { error }
}

/// Repeats `call` after each 429, until the timeout.
pub async fn retry_while_limited<T>(
    context: &Context,
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + context.timeout;
    loop {
        let result = call().await;
        let refusal = result.as_ref().err().filter(|error| error.is_definite_refusal());
        match refusal.and_then(|error| error.get_problem()?.retry_after_ms).map(Duration::from_millis) {
            Some(delay) if Instant::now() + delay < deadline => tokio::time::sleep(delay).await,
            _ => return result,
        }
    }
}

pub async fn wait_until_enforced(context: &Context, revision: u64) -> Result<Change, ClientError> {
    let mut progress = Progress::new();
    let enforcement =
        retry_while_limited(context, async || context.client.get_change(revision, &WriteOptions::default()).await);
    let report_progress = async {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let change = context.client.get_change(revision, &WriteOptions::without_waiting()).await;
            if let Ok(Change { host_count: Some(total), awaited_host_count: Some(awaited), awaited_hosts, .. }) = change
            {
                let done = total.saturating_sub(awaited);
                let mut message = format!("enforced on {} of {} hosts", format_count(done), format_count(total));
                if !awaited_hosts.is_empty() {
                    let ellipsis = if awaited > 3 { ",..." } else { "" };
                    message += &format!("; waiting for {}{ellipsis}", format_list(awaited_hosts.iter().take(3)));
                }
                progress.update(done, total, message);
            }
        }
    };
    tokio::select! {
        result = enforcement => result,
        never = report_progress => never,
    }
}

pub fn format_change(change: &Change) -> String {
    let state = if change.state == ChangeState::Enforced { "enforced" } else { "committed" };
    let warning = change.observed_vm_count.map(|count| {
        let subject = if count == 1 { "VM is" } else { "VMs are" };
        format!("; {} {subject} in observe mode, where the tenant's rules drop nothing", format_count(count))
    });
    format!("revision {} is {state}{}", change.revision, warning.unwrap_or_default())
}
