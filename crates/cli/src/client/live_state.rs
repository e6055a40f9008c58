//! `epochwall vm connections` and `vm rule-hits`.

use std::cell::RefCell;

use anyhow::Result;
use epochwall_client::types::{Connection, ConnectionPage, ConnectionState, ConnectionVerdict, Page, RuleHitPage};
use epochwall_policy::Id;

use super::output::{format_optional, format_table, format_time, print_diagnostic};
use super::progress::retry_while_limited;
use super::traffic::format_header;
use super::{Context, PageArgs};

pub fn format_connections<'a>(connections: impl IntoIterator<Item = &'a Connection>) -> String {
    let rows = connections.into_iter().map(|connection| {
        let state = match connection.state {
            ConnectionState::Opening => "opening",
            ConnectionState::Established => "established",
            ConnectionState::HalfClosed => "half_closed",
        };
        let verdict = match connection.verdict {
            ConnectionVerdict::Allow => "allow",
            ConnectionVerdict::Drop => "drop",
            ConnectionVerdict::WouldDrop => "would_drop",
        };
        [
            format_optional(connection.nic.as_ref()),
            connection.direction.to_string(),
            format_header(&connection.to_header()),
            state.to_owned(),
            format!("{} s", connection.idle_time_ms / 1000),
            verdict.to_owned(),
            format_optional(connection.policy.as_ref()),
            format_optional(connection.rule.as_ref()),
        ]
    });
    format_table(["NIC", "DIRECTION", "FIRST PACKET", "STATE", "IDLE", "VERDICT", "POLICY", "RULE"], rows)
}

pub async fn list_connections(context: &Context, vm: &Id, page: &PageArgs) -> Result<()> {
    let last_page = RefCell::new(None::<ConnectionPage>);
    let fetch_page = async |query: &_| {
        let mut page =
            retry_while_limited(context, async || context.client.list_vm_connections(vm, query).await).await?;
        page.is_complete &= last_page.borrow().as_ref().is_none_or(|last| last.is_complete);
        let items = Page { items: std::mem::take(&mut page.items), next: page.next.clone() };
        last_page.replace(Some(page));
        Ok(items)
    };
    let items = page.fetch(fetch_page).await?.items;
    let page = ConnectionPage { items, ..last_page.take().expect("there is a first page") };
    context.print(&page, |page| format_connections(&page.items))?;
    if !page.is_complete {
        print_diagnostic(&format!(
            "warning: the table of VM {vm} may lack connections, or has some of a former tenant"
        ));
    }
    context.print_next_page_hint(page.next.as_ref());
    Ok(())
}

pub async fn list_rule_hits(context: &Context, vm: &Id, page: &PageArgs) -> Result<()> {
    let last_page = RefCell::new(None::<RuleHitPage>);
    let fetch_page = async |query: &_| {
        let mut page = retry_while_limited(context, async || context.client.list_vm_rule_hits(vm, query).await).await?;
        let items = Page { items: std::mem::take(&mut page.items), next: page.next.clone() };
        last_page.replace(Some(page));
        Ok(items)
    };
    let items = page.fetch(fetch_page).await?.items;
    let page = RuleHitPage { items, ..last_page.take().expect("there is a first page") };
    context.print(&page, |page| {
        let rows =
            page.items.iter().map(|item| [item.policy.to_string(), item.rule.to_string(), item.hits.to_string()]);
        let (host, since) = (&page.host, format_time(page.since_unix_time_ms));
        format!("On {host} since {since}\n{}", format_table(["POLICY", "RULE", "HITS"], rows))
    })?;
    context.print_next_page_hint(page.next.as_ref());
    Ok(())
}
