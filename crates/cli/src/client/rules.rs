//! Shows rules, and plans a change of a policy's rules.

use std::path::Path;

use anyhow::Result;
use epochwall_client::types::{Change, Policy, PolicyPatch, PolicyVersion};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, PortRange, Reference, Rule, RuleDelta, RuleSet, files, protocol};
use serde::Serialize;

use super::apply::{Content, Snapshot, VersionRow};
use super::output::{format_count, format_quantity, format_table};

fn format_cells(rule: &Rule) -> [String; 8] {
    let is_icmp = rule.protocol.is_some_and(protocol::is_icmp);
    let format_range =
        |label, range: PortRange| if range == PortRange::ANY { String::new() } else { format!(" {label} {range}") };
    let format_endpoint = |prefix: Option<IpNet>, reference: &Option<Reference>, ports| {
        let address = match reference {
            Some(Reference::Set(id)) => format!("set {id}"),
            Some(Reference::Group(id)) => format!("group {id}"),
            None => prefix.map_or_else(|| "any".to_owned(), |prefix| prefix.to_string()),
        };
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
        format!("{}{}", rule.action, if rule.is_logged { " (log)" } else { "" }),
        protocol,
        format_endpoint(rule.source, &rule.source_reference, rule.source_ports),
        format_endpoint(rule.destination, &rule.destination_reference, rule.destination_ports),
        rule.description.as_ref().map(ToString::to_string).unwrap_or_default(),
    ]
}

pub fn format_rule(rule: &Rule) -> String {
    let [id, priority, direction, action, protocol, source, destination, description] = format_cells(rule);
    let text = format!("{id}: priority {priority} {direction} {action} {protocol} from {source} to {destination}");
    if description.is_empty() { text } else { format!("{text}  # {description}") }
}

/// Lists `rules` in evaluation order. The last column has a header only if a rule has a description.
pub fn format_rule_table(rules: &RuleSet) -> String {
    let rows: Vec<_> = rules.iter_by_precedence().map(|rule| format_cells(&rule)).collect();
    let last_header = if rows.iter().all(|[.., description]| description.is_empty()) { "" } else { "DESCRIPTION" };
    format_table(["ID", "PRIORITY", "DIRECTION", "ACTION", "PROTOCOL", "SOURCE", "DESTINATION", last_header], rows)
}

impl From<&PolicyVersion> for VersionRow {
    fn from(entry: &PolicyVersion) -> Self {
        let counts = [entry.rule_count, entry.added_rule_count, entry.removed_rule_count];
        Self { version: entry.version, author: entry.author.clone(), unix_time_ms: entry.unix_time_ms, counts }
    }
}

#[derive(Serialize)]
pub struct PolicyPlan {
    policy: Id,
    added: Vec<Id>,
    changed: Vec<Id>,
    removed: Vec<Id>,
    vm_count: usize,
    host_count: usize,
    #[serde(skip)]
    delta: RuleDelta,
}

impl PolicyPlan {
    pub fn to_patch(&self) -> PolicyPatch {
        PolicyPatch {
            add: self.delta.added.clone(),
            remove: [&self.changed[..], &self.removed].concat(),
            ..Default::default()
        }
    }
}

impl Content for RuleSet {
    const NAME: &str = "policy";
    type Plan = PolicyPlan;

    fn read_file(path: &Path) -> Result<Self> {
        files::read_policy_file(path)
    }

    async fn fetch(client: &Client, id: &Id, version: Option<u64>) -> Result<Snapshot<Self>, ClientError> {
        let Policy { version, vm_count, host_count, rules, .. } = fetch_policy(client, id, version).await?;
        Ok(Snapshot { version, user_count: vm_count, host_count, content: rules })
    }

    async fn list_versions(client: &Client, id: &Id) -> Result<(Vec<VersionRow>, Option<Vec<u64>>), ClientError> {
        let history = client.get_policy_history(id).await?;
        Ok((history.versions.iter().map(VersionRow::from).collect(), history.rollback_versions))
    }

    fn plan_change(&self, id: &Id, current: &Snapshot<Self>) -> PolicyPlan {
        let delta = current.content.compute_delta(self);
        let old_ids: Vec<_> = delta.removed.iter().map(|rule| rule.id).collect();
        let (changed, added): (Vec<_>, _) =
            delta.added.iter().map(|rule| rule.id).partition(|id| old_ids.binary_search(id).is_ok());
        let removed = old_ids.into_iter().filter(|id| changed.binary_search(id).is_err()).collect();
        PolicyPlan {
            policy: id.clone(),
            added,
            changed,
            removed,
            vm_count: current.user_count,
            host_count: current.host_count,
            delta,
        }
    }

    fn format_diff(PolicyPlan { delta, .. }: &PolicyPlan, limit: usize) -> (Vec<String>, usize) {
        let removed = delta.removed.iter().take(limit).map(|rule| ('-', rule));
        let mut entries: Vec<_> = removed.chain(delta.added.iter().take(limit).map(|rule| ('+', rule))).collect();
        entries.sort_by(|(_, left), (_, right)| left.id.cmp(&right.id));
        let lines = entries.iter().take(limit).map(|(sign, rule)| format!("{sign} {}", format_rule(rule)));
        (lines.collect(), delta.count_rules())
    }

    fn format_summary(plan: &PolicyPlan) -> String {
        format!(
            "{} added, {} changed, {} removed; affects {} on {}",
            format_quantity(plan.added.len(), "rule"),
            format_count(plan.changed.len()),
            format_count(plan.removed.len()),
            format_quantity(plan.vm_count, "VM"),
            format_quantity(plan.host_count, "host"),
        )
    }

    async fn write(
        &self,
        client: &Client,
        plan: &PolicyPlan,
        exists: bool,
        options: &WriteOptions,
    ) -> Result<Change, ClientError> {
        if !exists || plan.delta.added.len() >= self.len() {
            return client.put_policy(&plan.policy, self, options).await;
        }
        client.patch_policy(&plan.policy, &plan.to_patch(), options).await
    }

    async fn roll_back(client: &Client, id: &Id, version: u64, options: &WriteOptions) -> Result<Change, ClientError> {
        client.roll_back_policy(id, version, options).await
    }
}

pub async fn fetch_policy(client: &Client, id: &Id, version: Option<u64>) -> Result<Policy, ClientError> {
    match version {
        Some(version) => client.get_policy_version(id, version).await,
        None => client.get_policy(id).await,
    }
}
