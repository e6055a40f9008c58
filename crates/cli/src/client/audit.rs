//! `epochwall audit`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use az::SaturatingAs;
use clap::{Args, Subcommand};
use epochwall_client::types::{AuditPage, AuditQuery, AuditRecord};
use epochwall_client::{ClientError, MAX_PAGE_SIZE};
use epochwall_policy::Id;

use super::Context;
use super::output::{escape_control_characters, format_time, is_output_closed};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A line of text names this many resources of a bulk load.
const NAMED_RESOURCE_LIMIT: usize = 5;

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Print the recorded writes, oldest first, one on each line
    List {
        #[command(flatten)]
        filter: AuditFilter,
        /// Stop after this many records
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        limit: Option<u32>,
    },
    /// Print writes as they are committed, through outages. Starts at the end unless --after or --since is given
    Follow {
        #[command(flatten)]
        filter: AuditFilter,
    },
}

#[derive(Args)]
pub struct AuditFilter {
    /// Start after the record with this sequence number
    #[arg(long, value_name = "SEQUENCE")]
    after: Option<u64>,
    /// Only the writes of this recent period, such as 90m or 7d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Only the writes of this tenant's resources
    #[arg(long)]
    tenant: Option<Id>,
    /// Only the writes made with this token
    #[arg(long, value_name = "TOKEN_ID")]
    author: Option<Id>,
    /// Only the writes of this resource or collection, such as vms/web-1, policies/acme.web or tokens
    #[arg(long)]
    resource: Option<String>,
    /// Fail instead of warning if records were dropped before this command read them
    #[arg(long)]
    fail_on_gap: bool,
}

impl AuditCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::List { filter, limit } => {
                let mut reader = AuditReader::new(filter);
                let mut remaining_count = limit.map_or(usize::MAX, |limit| limit as usize);
                loop {
                    reader.query.limit = Some(remaining_count.min(MAX_PAGE_SIZE));
                    let page = context.client.list_audit_records(&reader.query).await?;
                    reader.print_page(context, &page)?;
                    remaining_count -= page.items.len();
                    if !page.has_more {
                        return Ok(());
                    } else if remaining_count == 0 {
                        eprintln!("There may be more records: use --after {}.", page.next);
                        return Ok(());
                    }
                }
            }
            Self::Follow { filter } => AuditReader::new(filter).follow_trail(context).await,
        }
    }
}

struct AuditReader {
    query: AuditQuery,
    should_fail_on_gap: bool,
    /// The end of the last gap that was reported.
    reported_gap: Option<u64>,
}

impl AuditReader {
    fn new(AuditFilter { after, since, tenant, author, resource, fail_on_gap }: AuditFilter) -> Self {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let since_unix_time_ms = since.map(|since| now.saturating_sub(since).as_millis().saturating_as::<u64>());
        let query = AuditQuery { after, limit: Some(MAX_PAGE_SIZE), tenant, author, resource, since_unix_time_ms };
        Self { query, should_fail_on_gap: fail_on_gap, reported_gap: None }
    }

    async fn follow_trail(mut self, context: &Context) -> Result<()> {
        if self.query.after.is_none() && self.query.since_unix_time_ms.is_none() {
            self.query.after = Some(u64::MAX);
        }
        // Only the first request may fail for an outage, so that a wrong address is reported.
        let mut result = Ok(context.client.list_audit_records(&self.query).await?);
        loop {
            match &result {
                Ok(page) => self.print_page(context, page)?,
                Err(error) => eprintln!("warning: {}; retrying", escape_control_characters(&format!("{error}"))),
            }
            if is_output_closed() {
                return Ok(());
            }
            if !result.is_ok_and(|page| page.has_more) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            result = match context.client.list_audit_records(&self.query).await {
                Err(error) if !is_temporary(&error) => return Err(error.into()),
                result => result,
            };
        }
    }

    /// Also advances the query past `page`.
    fn print_page(&mut self, context: &Context, page: &AuditPage) -> Result<()> {
        if let Some(end) = page.dropped_through.filter(|_| page.dropped_through > self.reported_gap) {
            let start = self.query.after.unwrap_or(0);
            let message = format!(
                "records after sequence {start} and up to {end} were dropped by retention or a restore, or a recovery may have lost records that were already read"
            );
            if self.should_fail_on_gap {
                bail!(message);
            }
            eprintln!("warning: {message}");
            self.reported_gap = Some(end);
        }
        self.query.after = Some(page.next);
        page.items.iter().try_for_each(|record| context.print(record, format_record))
    }
}

fn is_temporary(error: &ClientError) -> bool {
    matches!(error, ClientError::Unreachable(_))
        || error.get_problem().is_some_and(|problem| matches!(problem.status, 429 | 503 | 504))
}

fn format_record(record: &AuditRecord) -> String {
    let AuditRecord { sequence, author, method, path, resources, .. } = record;
    let user = record.user.as_ref().map(|user| format!(" for {user}")).unwrap_or_default();
    let mut line = format!("{sequence}  {}  {author}{user}  {method} {path}", format_time(record.unix_time_ms));
    if !matches!(&resources[..], [resource] if path.contains(resource)) {
        line += &format!("  {}", resources[..resources.len().min(NAMED_RESOURCE_LIMIT)].join(","));
        if let Some(count @ 1..) = resources.len().checked_sub(NAMED_RESOURCE_LIMIT) {
            line += &format!(" and {count} more");
        }
    }
    if !record.body.is_empty() {
        let words: Vec<_> = record.body.split_whitespace().collect();
        line += &format!("  {}{}", words.join(" "), if record.is_body_truncated { "..." } else { "" });
    }
    escape_control_characters(&line)
}
