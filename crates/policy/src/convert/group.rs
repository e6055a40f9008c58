//! What AWS and Neutron security groups share: allow rules whose remote side is a prefix, a group or an address set.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};

use super::{Conversion, Options};
use crate::{
    Action, Description, Direction, Id, PortRange, Reference, Rule,
    error::quote,
    fields::{check_address_family, check_protocol_can_match, parse_prefix, parse_prefix_with_host_bits},
    files::{MAX_FILE_ENTRIES, parse_json_document},
    protocol,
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
        let MemberLists(groups) =
            parse_json_document(json).context(r#"expected members as {"sg-1": ["10.0.0.5", "10.0.1.0/24"]}"#)?;
        let parse_group = |(name, addresses): (String, Vec<String>)| {
            let parse_address = |text: &String| {
                let result = parse_prefix(text).and_then(|prefix| check_address_family(prefix).map(|()| prefix));
                result.map_err(|reason| anyhow!("group {}: member {}: {reason}", quote(&name), quote(text)))
            };
            let prefixes = addresses.iter().map(parse_address).collect::<Result<_>>()?;
            Ok((name, prefixes))
        };
        groups.into_iter().map(parse_group).collect::<Result<_>>().map(Self)
    }
}

/// Unlike a plain map, it refuses a repeated key instead of keeping the last value.
struct MemberLists(BTreeMap<String, Vec<String>>);

impl<'de> Visitor<'de> for MemberLists {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if self.0.contains_key(&name) {
                return Err(A::Error::custom(format_args!("group {} is listed twice", quote(&name))));
            }
            self.0.insert(name, map.next_value()?);
        }
        Ok(self)
    }
}

impl<'de> Deserialize<'de> for MemberLists {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(Self(BTreeMap::new()))
    }
}

/// One entry of an export, before its remote side is set.
pub(super) struct Template<'a> {
    pub policy: &'a Id,
    /// Names the entry in messages.
    pub entry: &'a str,
    pub rule: Rule,
    /// Limits the rule to one family.
    pub is_ipv6: Option<bool>,
    /// Whether the export has no id for the rule, so that one is derived from its content.
    pub is_id_derived: bool,
}

pub(super) fn convert_description(text: Option<&str>) -> Result<Option<Description>> {
    Description::parse(text.unwrap_or_default()).map_err(|reason| anyhow!("description: {reason}"))
}

/// Both systems match a prefix with host bits as its network. `entry` and `field` name `text` in messages.
pub(super) fn parse_network(entry: &str, field: &str, text: &str, warnings: &mut Vec<String>) -> Result<IpNet> {
    let result = parse_prefix_with_host_bits(text).and_then(|prefix| check_address_family(prefix).map(|()| prefix));
    let prefix = result.map_err(|reason| anyhow!("{field} {}: {reason}", quote(text)))?;
    let network = prefix.trunc();
    if prefix != network {
        warnings.push(format!("{entry}: {field} {prefix} has host bits set; converted as the network {network}"));
    }
    Ok(network)
}

pub(super) fn get_whole_family(is_ipv6: bool) -> IpNet {
    if is_ipv6 { Ipv6Net::default().into() } else { Ipv4Net::default().into() }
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
    pub options: &'a Options,
    policies: BTreeMap<Id, PolicyDraft>,
    /// The members of all references so far, including repeated ones and those of the other address family.
    expanded_member_count: usize,
    pub warnings: Vec<String>,
}

impl<'a> GroupConverter<'a> {
    pub fn new(options: &'a Options) -> Self {
        Self { options, policies: BTreeMap::new(), expanded_member_count: 0, warnings: Vec::new() }
    }

    /// Ensures that a group without rules still yields a policy.
    pub fn add_policy(&mut self, id: &Id) {
        self.policies.entry(id.clone()).or_default();
    }

    pub fn parse_remote_prefix(&mut self, template: &Template, field: &str, text: &str) -> Result<IpNet> {
        let prefix = parse_network(template.entry, field, text, &mut self.warnings)?;
        if template.is_ipv6.is_some_and(|is_ipv6| is_ipv6 != prefix.addr().is_ipv6()) {
            bail!("{field} {}: the address is not in the rule's address family", quote(text));
        }
        Ok(prefix)
    }

    pub fn add_prefix_rule(&mut self, template: &Template, remote: IpNet) -> Result<()> {
        let mut rule = template.rule.clone();
        match rule.direction {
            Direction::Ingress => rule.source = Some(remote),
            Direction::Egress => rule.destination = Some(remote),
        }
        self.add_rule(template, rule)
    }

    /// Adds a rule that names the group or set `name`, or one rule for each of its members if the options list them.
    pub fn add_reference_rules(
        &mut self,
        template: &Template,
        field: &str,
        name: &str,
        create_reference: fn(Id) -> Reference,
    ) -> Result<()> {
        if let Some(members) = self.options.members.0.get(name) {
            return self.add_member_rules(template, field, name, members);
        }
        let id = Id::new(name).and_then(|id| self.options.qualify_id(&id)).context(field.to_owned())?;
        let (mut rule, reference) = (template.rule.clone(), Some(create_reference(id)));
        // A reference matches both families, so the VM's own side carries the limit.
        let family = template.is_ipv6.map(get_whole_family);
        match rule.direction {
            Direction::Ingress => rule = Rule { source_reference: reference, destination: family, ..rule },
            Direction::Egress => rule = Rule { destination_reference: reference, source: family, ..rule },
        }
        // Such a protocol matches only IPv4, and its IPv6 half gets the warning.
        if family.is_none() && rule.protocol.is_some_and(protocol::is_ipv6_extension) {
            for is_ipv6 in [false, true] {
                let template = Template { is_ipv6: Some(is_ipv6), rule: template.rule.clone(), ..*template };
                self.add_reference_rules(&template, field, name, create_reference)?;
            }
            return Ok(());
        }
        self.add_rule(template, rule)
    }

    fn add_rule(&mut self, template: &Template, mut rule: Rule) -> Result<()> {
        if !self.check_rule_can_match(template, &rule) {
            return Ok(());
        }
        let draft = self.policies.entry(template.policy.clone()).or_default();
        if template.is_id_derived {
            rule.id = derive_rule_id(&rule);
            if !draft.derived_ids.insert(rule.id.clone()) {
                return Ok(());
            }
        }
        Ok(draft.collector.push_rule(&rule)?)
    }

    /// Returns `false`, with a warning, if no packet could match the rule.
    fn check_rule_can_match(&mut self, template: &Template, rule: &Rule) -> bool {
        let Err(error) = check_protocol_can_match(rule) else { return true };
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
        false
    }

    fn add_member_rules(
        &mut self,
        template: &Template,
        field: &str,
        group: &str,
        members: &BTreeSet<IpNet>,
    ) -> Result<()> {
        let entry = template.entry;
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
        let template = Template { is_id_derived: true, rule: template.rule.clone(), ..*template };
        members.try_for_each(|&prefix| self.add_prefix_rule(&template, prefix))
    }

    pub fn finish(self) -> Result<Conversion> {
        let mut policies = BTreeMap::new();
        for (id, draft) in self.policies {
            let rules = draft.collector.finish().with_context(|| format!("group {id}"))?;
            policies.insert(id, rules);
        }
        Ok(Conversion { policies, warnings: self.warnings, ..Conversion::default() })
    }
}

/// Appends a hash of what `rule` matches to its id. The id therefore stays the same when other entries, members or its
/// description change, and a repeated import yields a minimal difference.
fn derive_rule_id(rule: &Rule) -> Id {
    let mut record = Vec::new();
    encode_rule(&Rule { description: None, ..rule.clone() }, &mut record);
    let digest = ring::digest::digest(&ring::digest::SHA256, &record);
    let hash = u64::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"));
    Id::from_validated(&format!("{:.46}-{hash:016x}", rule.id))
}
