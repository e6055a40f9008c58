//! What AWS and Neutron security groups share: allow rules whose remote side is a prefix or another group.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ipnet::IpNet;

use super::Conversion;
use crate::{
    Action, Direction, Id, PortRange, Rule,
    error::quote,
    fields::{check_protocol_can_match, parse_prefix, parse_prefix_with_host_bits},
    files::{MAX_FILE_ENTRIES, parse_json_document},
    record::encode_rule,
    rule_set::RuleCollector,
};

/// Security groups only allow, so their rules need no order. This leaves room for denials before them.
const PRIORITY: u32 = 1000;

/// The addresses of security groups, address groups and prefix lists, by id.
#[derive(Clone, Debug, Default)]
pub struct Members(BTreeMap<String, BTreeSet<IpNet>>);

impl Members {
    /// Parses `{"GROUP": ["ADDRESS or PREFIX", ...]}`.
    pub fn parse(json: &str) -> Result<Self> {
        ensure!(
            json.bytes().filter(|&byte| byte == b',').count() < MAX_FILE_ENTRIES,
            "the file exceeds the limit of {MAX_FILE_ENTRIES} members"
        );
        let groups: BTreeMap<String, Vec<String>> =
            parse_json_document(json).context(r#"expected members as {"sg-1": ["10.0.0.5", "10.0.1.0/24"]}"#)?;
        let parse_group = |(name, addresses): (String, Vec<String>)| {
            let parse_address = |text: &String| {
                parse_prefix(text).map_err(|reason| anyhow!("group {}: member {}: {reason}", quote(&name), quote(text)))
            };
            let prefixes = addresses.iter().map(parse_address).collect::<Result<_>>()?;
            Ok((name, prefixes))
        };
        groups.into_iter().map(parse_group).collect::<Result<_>>().map(Self)
    }
}

/// One entry of an export, before its remote side is set.
pub(super) struct Template<'a> {
    pub policy: &'a Id,
    /// Names the entry in messages.
    pub entry: &'a str,
    pub rule: Rule,
    /// Limits a group's members to one family.
    pub is_ipv6: Option<bool>,
}

pub(super) fn create_rule(id: Id, direction: Direction, action: Action) -> Rule {
    Rule::new(id, PRIORITY, direction, action)
}

/// Converts an export's port field; `field` names it in the error.
pub(super) fn convert_port(field: &str, value: i64) -> Result<u16> {
    u16::try_from(value).map_err(|_| anyhow!("{field} {value}: expected a port from 0 to 65535"))
}

/// Converts an export's ICMP type or code; `None` matches any.
pub(super) fn convert_icmp_value(field: &str, value: Option<i64>) -> Result<PortRange> {
    let Some(value) = value else { return Ok(PortRange::ANY) };
    let value = u8::try_from(value).map_err(|_| anyhow!("{field} {value}: expected an ICMP value from 0 to 255"))?;
    Ok(PortRange::single(value.into()))
}

#[derive(Default)]
struct PolicyDraft {
    collector: RuleCollector,
    derived_ids: HashSet<Id>,
}

pub(super) struct GroupConverter<'a> {
    members: &'a Members,
    policies: BTreeMap<Id, PolicyDraft>,
    /// For each group without members, the first entry and field that refer to it.
    missing_groups: BTreeMap<String, String>,
    /// The members of all references so far, including repeated ones and those of the other address family.
    expanded_member_count: usize,
    pub warnings: Vec<String>,
}

impl<'a> GroupConverter<'a> {
    pub fn new(members: &'a Members) -> Self {
        Self {
            members,
            policies: BTreeMap::new(),
            missing_groups: BTreeMap::new(),
            expanded_member_count: 0,
            warnings: Vec::new(),
        }
    }

    /// Ensures that a group without rules still yields a policy.
    pub fn add_policy(&mut self, id: &Id) {
        self.policies.entry(id.clone()).or_default();
    }

    /// Both systems match a prefix with host bits as its network.
    pub fn parse_remote_prefix(&mut self, template: &Template, field: &str, text: &str) -> Result<IpNet> {
        let prefix =
            parse_prefix_with_host_bits(text).map_err(|reason| anyhow!("{field} {}: {reason}", quote(text)))?;
        if template.is_ipv6.is_some_and(|is_ipv6| is_ipv6 != prefix.addr().is_ipv6()) {
            bail!("{field} {}: the address is not in the rule's address family", quote(text));
        }
        if prefix != prefix.trunc() {
            let (entry, network) = (template.entry, prefix.trunc());
            self.warnings
                .push(format!("{entry}: {field} {prefix} has host bits set; converted as the network {network}"));
        }
        Ok(prefix.trunc())
    }

    /// Adds the rule under the template's own id.
    pub fn add_rule(&mut self, template: &Template, remote: IpNet) -> Result<()> {
        let Some(rule) = self.complete_rule(template, remote) else { return Ok(()) };
        Ok(self.policies.entry(template.policy.clone()).or_default().collector.push_rule(&rule)?)
    }

    /// Sets the remote side. Returns `None`, with a warning, if no packet could match the rule.
    fn complete_rule(&mut self, template: &Template, remote: IpNet) -> Option<Rule> {
        let rule = set_remote(template, remote);
        let Err(error) = check_protocol_can_match(&rule) else { return Some(rule) };
        self.add_policy(template.policy);
        let warning = format!(
            "{}: protocol {} is an IPv6 extension header, which rules cannot match; it yields no IPv6 rule, so allow \
             the protocol that follows the header",
            template.entry,
            error.value.unwrap_or_default()
        );
        if self.warnings.last() != Some(&warning) {
            self.warnings.push(warning);
        }
        None
    }

    /// Adds the rule once, with a hash of its content appended to its id. The id therefore stays the
    /// same when other entries or members change, and a repeated import yields a minimal difference.
    pub fn add_derived_rule(&mut self, template: &Template, remote: IpNet) -> Result<()> {
        let Some(mut rule) = self.complete_rule(template, remote) else { return Ok(()) };
        let mut record = Vec::new();
        encode_rule(&rule, &mut record);
        let digest = ring::digest::digest(&ring::digest::SHA256, &record);
        let hash = u64::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"));
        rule.id = Id::from_validated(&format!("{:.46}-{hash:016x}", rule.id));
        let draft = self.policies.entry(template.policy.clone()).or_default();
        if draft.derived_ids.insert(rule.id.clone()) {
            draft.collector.push_rule(&rule)?;
        }
        Ok(())
    }

    /// Adds one rule per member of `group`.
    pub fn add_member_rules(&mut self, template: &Template, field: &str, group: &str) -> Result<()> {
        let entry = template.entry;
        let Some(members) = self.members.0.get(group) else {
            self.missing_groups.entry(group.to_owned()).or_insert_with(|| format!("{entry}: {field}"));
            return Ok(());
        };
        self.expanded_member_count += members.len();
        ensure!(
            self.expanded_member_count <= MAX_FILE_ENTRIES,
            "the references expand to more than {MAX_FILE_ENTRIES} members; convert fewer groups at once"
        );
        let is_in_family = |prefix: &&IpNet| template.is_ipv6.is_none_or(|is_ipv6| is_ipv6 == prefix.addr().is_ipv6());
        let mut members = members.iter().filter(is_in_family).peekable();
        if members.peek().is_none() {
            self.add_policy(template.policy);
            self.warnings.push(format!("{entry}: {field} {} has no matching members; it yields no rule", quote(group)));
        }
        members.try_for_each(|&prefix| self.add_derived_rule(template, prefix))
    }

    pub fn finish(self) -> Result<Conversion> {
        if !self.missing_groups.is_empty() {
            let format_reference = |(group, reference): (&String, _)| format!("\n  {reference} {}", quote(group));
            bail!(
                "rules refer to groups whose members are not in the file; list each group's addresses in \
                 --members FILE, as {{\"GROUP\": [\"10.0.0.5\"]}}:{}",
                self.missing_groups.iter().map(format_reference).collect::<String>()
            );
        }
        let mut policies = BTreeMap::new();
        for (id, draft) in self.policies {
            let rules = draft.collector.finish().with_context(|| format!("group {id}"))?;
            policies.insert(id, rules);
        }
        Ok(Conversion { policies, warnings: self.warnings })
    }
}

fn set_remote(template: &Template, remote: IpNet) -> Rule {
    match template.rule.direction {
        Direction::Ingress => Rule { source: Some(remote), ..template.rule.clone() },
        Direction::Egress => Rule { destination: Some(remote), ..template.rule.clone() },
    }
}
