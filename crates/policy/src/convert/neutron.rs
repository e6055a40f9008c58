//! Neutron security groups, as the networking API returns them.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Deserializer, de::Error as _};

use super::{
    Conversion, Options, Reading,
    group::{
        GroupConverter, Template, convert_description, convert_icmp_value, convert_port, create_rule, get_whole_family,
        parse_network,
    },
    neutron_ports::{Port, Subnet, add_ports},
    openstack_cli,
    owners::Owners,
};
use crate::{
    Action, AddressSet, Direction, Id, MAX_ADDRESSES_PER_SET, PortRange, Reference,
    error::quote,
    fields::{Value, parse_decimal},
    files::parse_json_document,
    protocol,
};

/// The API's protocol names that rules write as numbers.
const PROTOCOL_NAMES: [(&str, u8); 20] = [
    ("ah", 51),
    ("dccp", 33),
    ("egp", 8),
    ("esp", 50),
    ("gre", 47),
    ("hopopt", 0),
    ("igmp", 2),
    ("ip", 0),
    ("ipip", 4),
    ("ipv6-encap", 41),
    ("ipv6-frag", 44),
    ("ipv6-icmp", 58),
    ("ipv6-nonxt", 59),
    ("ipv6-opts", 60),
    ("ipv6-route", 43),
    ("ospf", 89),
    ("pgm", 113),
    ("rsvp", 46),
    ("udplite", 136),
    ("vrrp", 112),
];

/// The fields of groups and rules that have no effect on what passes.
const METADATA_FIELDS: [&str; 12] = [
    "belongs_to_default_sg",
    "created_at",
    "description",
    "is_default",
    "logging",
    "name",
    "normalized_cidr",
    "revision_number",
    "shared",
    "standard_attr_id",
    "tags",
    "updated_at",
];

/// Keeps a null distinct from a missing field.
pub(super) fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// A plugin's field might restrict a rule or make it block, so it is refused unless it is null.
fn refuse_unknown_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    let fields = BTreeMap::<String, Value>::deserialize(deserializer)?;
    match fields.iter().find(|(name, value)| **value != Value::Null && !METADATA_FIELDS.contains(&name.as_str())) {
        Some((name, _)) => Err(D::Error::custom(format!(
            "unknown field {} may change what a rule permits; remove it from the export if it does not",
            quote(name)
        ))),
        None => Ok(()),
    }
}

#[derive(Deserialize)]
struct Export {
    security_group: Option<Group>,
    security_groups: Option<Vec<Group>>,
    security_group_rules: Option<Vec<NeutronRule>>,
    address_groups: Option<Vec<AddressGroup>>,
    #[serde(default)]
    address_groups_links: Vec<PageLink>,
    #[serde(default)]
    security_groups_links: Vec<PageLink>,
    #[serde(default)]
    security_group_rules_links: Vec<PageLink>,
    ports: Option<Vec<Port>>,
    subnets: Option<Vec<Subnet>>,
    #[serde(default)]
    ports_links: Vec<PageLink>,
    #[serde(default)]
    subnets_links: Vec<PageLink>,
}

#[derive(Deserialize)]
struct AddressGroup {
    id: Id,
    addresses: Vec<String>,
    project_id: Option<String>,
    tenant_id: Option<String>,
}

#[derive(Deserialize)]
struct PageLink {
    rel: String,
}

#[derive(Deserialize)]
struct Group {
    id: Id,
    /// Absent where Neutron has only stateful groups.
    stateful: Option<bool>,
    /// From the NSX plugin: the group's rules block traffic.
    provider: Option<bool>,
    security_group_rules: Option<Vec<NeutronRule>>,
    project_id: Option<String>,
    /// The former name of `project_id`.
    tenant_id: Option<String>,
    #[serde(flatten, deserialize_with = "refuse_unknown_fields")]
    _other_fields: (),
}

/// Null means any, so a match field must be present: `deserialize_with` makes an `Option` required.
#[derive(Deserialize, PartialEq)]
pub(super) struct NeutronRule {
    pub id: Id,
    pub security_group_id: Option<Id>,
    pub direction: Direction,
    pub ethertype: String,
    pub protocol: Value,
    #[serde(deserialize_with = "Option::deserialize")]
    pub port_range_min: Option<i64>,
    #[serde(deserialize_with = "Option::deserialize")]
    pub port_range_max: Option<i64>,
    #[serde(deserialize_with = "Option::deserialize")]
    pub remote_ip_prefix: Option<String>,
    #[serde(deserialize_with = "Option::deserialize")]
    pub remote_group_id: Option<String>,
    /// Absent where Neutron has no address groups.
    #[serde(default, deserialize_with = "deserialize_present")]
    pub remote_address_group_id: Option<Option<String>>,
    pub description: Option<String>,
    pub project_id: Option<String>,
    pub tenant_id: Option<String>,
    #[serde(flatten, deserialize_with = "refuse_unknown_fields")]
    pub _other_fields: (),
}

pub(super) fn convert_export(text: &str, options: &Options) -> Result<Conversion> {
    let mut converter = GroupConverter::new(options);
    let mut is_group_stateful = HashMap::new();
    let mut address_groups = BTreeMap::new();
    let is_api_response = text.trim_start().starts_with('{');
    let mut owners = Owners::default();
    let (mut ports, mut subnets) = (None, None);
    let mut rules = if is_api_response {
        let mut export: Export =
            parse_json_document(text).context("expected a Neutron API response with all fields")?;
        (ports, subnets) = (export.ports.take(), export.subnets.take());
        read_api_response(export, &mut is_group_stateful, &mut address_groups, &mut owners)?
    } else {
        openstack_cli::read_rules(text, options.ambiguous_icmp, &mut converter.warnings)?
    };
    let get_group = |rule: &NeutronRule| rule.security_group_id.as_ref().unwrap_or(&options.default_id).clone();
    // A rule names the project that created it, which counts only if the export lacks its group.
    for rule in rules.iter().filter(|rule| !is_group_stateful.contains_key(&get_group(rule))) {
        owners.add_group(&get_group(rule), rule.project_id.as_deref().or(rule.tenant_id.as_deref()));
    }
    let selected_groups = owners.select_groups("project", options, &mut converter.warnings)?;
    rules.retain(|rule| selected_groups.contains(&get_group(rule)));
    is_group_stateful.retain(|group, _| selected_groups.contains(group));
    let mut address_sets = BTreeMap::new();
    for (id, addresses) in address_groups.into_iter().filter(|(id, _)| selected_groups.contains(id)) {
        let entry = format!("address group {id}");
        address_sets.insert(id, convert_addresses(&entry, &addresses, &mut converter.warnings).context(entry)?);
    }
    is_group_stateful.keys().for_each(|group| converter.add_policy(group));
    if is_group_stateful.is_empty() && rules.is_empty() && address_sets.is_empty() {
        // The API's rules name their group, so an earlier import did not use the file's name.
        ensure!(
            options.is_id_explicit || !is_api_response,
            "the export has no group and no rule; to empty a group's policy, give the group's id with --id"
        );
        converter.add_policy(&options.default_id);
        let id = &options.default_id;
        converter
            .warnings
            .push(format!("the export has no rule and names no group; converted as the empty policy {id}"));
    } else if is_group_stateful.is_empty() && rules.iter().any(|rule| rule.security_group_id.is_some()) {
        converter.warnings.push(
            "a list of rules omits groups without rules, so importing it leaves their policies unchanged; export \
             security_groups to include them"
                .to_owned(),
        );
    }
    let mut converted_rules = HashMap::new();
    for rule in &rules {
        // A response may list a rule both inside its group and on its own.
        if converted_rules.insert(&rule.id, rule) == Some(rule) {
            continue;
        }
        let policy = rule.security_group_id.as_ref().unwrap_or(&options.default_id);
        let is_stateful = *is_group_stateful.entry(policy.clone()).or_default().get_or_insert_with(|| {
            if !options.is_stateless {
                converter.warnings.push(format!(
                    "group {policy}: the export does not say whether it is stateful; converted as stateful, which \
                     allows replies; otherwise use --stateless"
                ));
            }
            !options.is_stateless
        });
        let action = if is_stateful { Action::Allow } else { Action::AllowStateless };
        let entry = format!("group {policy}: rule {}", rule.id);
        rule.add_rules(&mut converter, policy, &entry, action, options).context(entry)?;
    }
    let mut conversion = Conversion { address_sets, ..converter.finish()? };
    add_ports(&mut conversion, &ports.unwrap_or_default(), subnets.as_deref(), options)?;
    Ok(conversion)
}

fn convert_addresses(entry: &str, addresses: &[String], warnings: &mut Vec<String>) -> Result<AddressSet> {
    ensure!(
        addresses.len() <= MAX_ADDRESSES_PER_SET,
        "too many addresses: the limit is {MAX_ADDRESSES_PER_SET} per set"
    );
    addresses.iter().map(|text| parse_network(entry, "address", text, warnings)).collect()
}

fn read_api_response(
    export: Export,
    is_group_stateful: &mut HashMap<Id, Option<bool>>,
    address_groups: &mut BTreeMap<Id, Vec<String>>,
    owners: &mut Owners,
) -> Result<Vec<NeutronRule>> {
    for (field, links) in [
        ("address_groups_links", &export.address_groups_links),
        ("security_groups_links", &export.security_groups_links),
        ("security_group_rules_links", &export.security_group_rules_links),
        ("ports_links", &export.ports_links),
        ("subnets_links", &export.subnets_links),
    ] {
        ensure!(links.iter().all(|link| link.rel != "next"), "{field}: the export is truncated; export all pages");
    }
    let has_rule_list = export.security_group_rules.is_some();
    ensure!(
        has_rule_list
            || export.security_group.is_some()
            || export.security_groups.is_some()
            || export.address_groups.is_some(),
        "expected security_groups, security_group_rules or address_groups at the top level"
    );
    for AddressGroup { id, addresses, project_id, tenant_id } in export.address_groups.into_iter().flatten() {
        owners.add_group(&id, project_id.or(tenant_id).as_deref());
        ensure!(address_groups.insert(id.clone(), addresses).is_none(), "address group {id} appears more than once");
    }
    let mut rules = export.security_group_rules.unwrap_or_default();
    for group in export.security_groups.into_iter().flatten().chain(export.security_group) {
        ensure!(
            has_rule_list || group.security_group_rules.is_some(),
            "group {}: security_group_rules: missing field",
            group.id
        );
        ensure!(
            group.provider != Some(true),
            "group {}: provider: its rules block traffic; write them as deny rules",
            group.id
        );
        owners.add_group(&group.id, group.project_id.or(group.tenant_id).as_deref());
        let group_rules = group.security_group_rules.into_iter().flatten();
        rules.extend(group_rules.map(|rule| NeutronRule { security_group_id: Some(group.id.clone()), ..rule }));
        is_group_stateful.insert(group.id, group.stateful);
    }
    Ok(rules)
}

/// Returns `None` for any protocol.
pub(super) fn convert_protocol(value: &Value) -> Result<Option<u8>> {
    let number = match value {
        Value::Null => return Ok(None),
        Value::Text(text) => match &*text.to_ascii_lowercase() {
            "any" => return Ok(None),
            name => protocol::get_number(name)
                .or_else(|| parse_decimal(name))
                .or_else(|| PROTOCOL_NAMES.iter().find(|entry| entry.0 == name).map(|entry| entry.1)),
        },
        value => value.to_integer(),
    };
    let format_error = || format!("protocol {}: unknown protocol; use its number from 0 to 255", value.render());
    number.with_context(format_error).map(Some)
}

impl NeutronRule {
    fn add_rules(
        &self,
        converter: &mut GroupConverter,
        policy: &Id,
        entry: &str,
        action: Action,
        options: &Options,
    ) -> Result<()> {
        let is_ipv6 = match &*self.ethertype.to_ascii_lowercase() {
            "ipv4" => false,
            "ipv6" => true,
            _ => bail!("ethertype {}: expected IPv4 or IPv6", quote(&self.ethertype)),
        };
        let whole_family = get_whole_family(is_ipv6);
        let mut rule = create_rule(self.id.clone(), self.direction, action);
        rule.protocol = match convert_protocol(&self.protocol)? {
            // Neutron reads icmp in an IPv6 rule as ICMPv6.
            Some(protocol::ICMP) if is_ipv6 => Some(protocol::ICMPV6),
            Some(0) => {
                let ambiguity = format!(
                    "protocol {}: Neutron's iptables driver allows any protocol, and OVN and OVS only protocol 0",
                    self.protocol.render()
                );
                let Some(reading) = options.ambiguous_protocol else {
                    bail!("{ambiguity}; choose with --ambiguous-protocol any|zero");
                };
                let number = (reading == Reading::Zero).then_some(0);
                converter
                    .warnings
                    .push(format!("{entry}: {ambiguity}; converted as {}", number.map_or("any", |_| "0")));
                number
            }
            number => number,
        };
        (rule.source_ports, rule.destination_ports) = self.convert_ports(rule.protocol)?;
        rule.description = convert_description(self.description.as_deref())?;
        let template = Template { policy, entry, rule, is_ipv6: Some(is_ipv6), is_id_derived: false };
        let prefix = match &self.remote_ip_prefix {
            Some(text) => converter.parse_remote_prefix(&template, "remote_ip_prefix", text)?,
            None => whole_family,
        };
        // The OpenStack CLI prints the whole family beside a remote group; the group applies.
        if (&self.remote_ip_prefix, &self.remote_group_id, &self.remote_address_group_id) == (&None, &None, &None) {
            converter.warnings.push(format!(
                "{entry}: remote_address_group_id is missing; converted for any address, which is right only if this \
                 Neutron has no address groups"
            ));
        }
        let address_group = self.remote_address_group_id.as_ref().and_then(Option::as_ref);
        match (&self.remote_group_id, address_group, prefix == whole_family) {
            (None, None, _) => converter.add_prefix_rule(&template, prefix),
            (Some(group), None, true) => {
                converter.add_reference_rules(&template, "remote_group_id", group, Reference::Group)
            }
            (None, Some(group), true) => {
                converter.add_reference_rules(&template, "remote_address_group_id", group, Reference::Set)
            }
            _ => bail!("give only one of remote_ip_prefix, remote_group_id and remote_address_group_id"),
        }
    }

    fn convert_ports(&self, number: Option<u8>) -> Result<(PortRange, PortRange)> {
        match (self.port_range_min, self.port_range_max) {
            (None, None) => Ok((PortRange::ANY, PortRange::ANY)),
            (icmp_type, icmp_code) if number.is_some_and(protocol::is_icmp) => {
                Ok((convert_icmp_value("port_range_min", icmp_type)?, convert_icmp_value("port_range_max", icmp_code)?))
            }
            _ if !number.is_some_and(protocol::has_ports) => bail!(
                "port_range_min and port_range_max: rules cannot match ports of protocol {}; remove the ports or the rule",
                self.protocol.render()
            ),
            (Some(first), Some(last)) => {
                ensure!(first <= last, "port_range_min {first} is above port_range_max {last}");
                let (first, last) = (convert_port("port_range_min", first)?, convert_port("port_range_max", last)?);
                Ok((PortRange::ANY, PortRange { first, last }))
            }
            _ => bail!("port_range_min and port_range_max: give both or neither"),
        }
    }
}
