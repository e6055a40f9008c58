//! The output of `aws ec2 describe-security-groups` and `describe-security-group-rules`.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, de::IgnoredAny};

use super::{
    Conversion, Options,
    group::{GroupConverter, Template, convert_description, convert_icmp_value, convert_port, create_rule},
    owners::Owners,
};
use crate::{
    Action, Direction, Id, PortRange, Reference, Rule, error::quote, fields::parse_decimal, files::parse_json_document,
    protocol,
};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Export {
    security_groups: Option<Vec<Group>>,
    security_group_rules: Option<Vec<GroupRule>>,
    next_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Group {
    group_id: Id,
    owner_id: Option<String>,
    ip_permissions: Vec<Permission>,
    ip_permissions_egress: Vec<Permission>,
}

/// An unknown field might restrict the permission, so it is refused.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Permission {
    ip_protocol: String,
    from_port: Option<i64>,
    to_port: Option<i64>,
    #[serde(default)]
    ip_ranges: Vec<Remote>,
    #[serde(default)]
    ipv6_ranges: Vec<Remote>,
    #[serde(default)]
    prefix_list_ids: Vec<Remote>,
    #[serde(default)]
    user_id_group_pairs: Vec<Remote>,
}

#[derive(Deserialize)]
struct Remote {
    #[serde(rename = "CidrIp", alias = "CidrIpv6", alias = "PrefixListId", alias = "GroupId")]
    value: Option<String>,
    #[serde(rename = "Description")]
    description: Option<String>,
}

#[derive(Clone, Copy)]
enum RemoteKind {
    Prefix { is_ipv6: bool },
    Reference(fn(Id) -> Reference),
}

/// An entry of `describe-security-group-rules`: a permission with one remote side. An unknown field is refused.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct GroupRule {
    security_group_rule_id: Id,
    group_id: Id,
    is_egress: bool,
    ip_protocol: String,
    from_port: Option<i64>,
    to_port: Option<i64>,
    cidr_ipv4: Option<String>,
    cidr_ipv6: Option<String>,
    prefix_list_id: Option<String>,
    referenced_group_info: Option<Remote>,
    description: Option<String>,
    group_owner_id: Option<String>,
    #[serde(rename = "SecurityGroupRuleArn")]
    _resource_name: Option<IgnoredAny>,
    #[serde(rename = "Tags")]
    _tags: Option<IgnoredAny>,
}

/// The names of a permission's IPv4, IPv6, prefix list and group sides in each kind of export.
const PERMISSION_FIELDS: [&str; 4] =
    ["IpRanges.CidrIp", "Ipv6Ranges.CidrIpv6", "PrefixListIds.PrefixListId", "UserIdGroupPairs.GroupId"];
const RULE_FIELDS: [&str; 4] = ["CidrIpv4", "CidrIpv6", "PrefixListId", "ReferencedGroupInfo.GroupId"];

const EXPECTED_INPUT: &str =
    "expected the JSON output of `aws ec2 describe-security-groups` or `describe-security-group-rules`";

pub(super) fn convert_export(text: &str, options: &Options) -> Result<Conversion> {
    ensure!(
        !text.trim_start().starts_with('['),
        "{EXPECTED_INPUT}, which is an object, but the file is an array; export again without --query"
    );
    let export: Export = parse_json_document(text).context(EXPECTED_INPUT)?;
    ensure!(
        export.next_token.is_none_or(|token| token.is_empty()),
        "NextToken: the export is truncated; export again without --max-items and --no-paginate"
    );
    let mut converter = GroupConverter::new(options);
    match (export.security_groups, export.security_group_rules) {
        (Some(groups), None) => add_groups(&mut converter, &groups)?,
        (None, Some(rules)) => add_group_rules(&mut converter, rules)?,
        _ => bail!("{EXPECTED_INPUT}, with either SecurityGroups or SecurityGroupRules at the top level"),
    }
    converter.finish()
}

fn add_groups(converter: &mut GroupConverter, groups: &[Group]) -> Result<()> {
    ensure!(!groups.is_empty(), "SecurityGroups: the export has no group");
    let mut owners = Owners::default();
    groups.iter().for_each(|group| owners.add_group(&group.group_id, group.owner_id.as_deref()));
    let selected_groups = owners.select_groups("account", converter.options, &mut converter.warnings)?;
    for group in groups.iter().filter(|group| selected_groups.contains(&group.group_id)) {
        let Group { group_id, ip_permissions, ip_permissions_egress, .. } = group;
        converter.add_policy(group_id);
        for (field, direction, permissions) in [
            ("IpPermissions", Direction::Ingress, ip_permissions),
            ("IpPermissionsEgress", Direction::Egress, ip_permissions_egress),
        ] {
            for (index, permission) in permissions.iter().enumerate() {
                let entry = format!("group {group_id}: {field}[{index}]");
                permission.add_rules(converter, group_id, &entry, direction, None).context(entry)?;
            }
        }
    }
    Ok(())
}

fn add_group_rules(converter: &mut GroupConverter, rules: Vec<GroupRule>) -> Result<()> {
    ensure!(!rules.is_empty(), "SecurityGroupRules: the export has no rule");
    converter.warnings.push(
        "a list of rules omits groups without rules, so importing it leaves their policies unchanged; export \
         describe-security-groups to include them"
            .to_owned(),
    );
    let mut owners = Owners::default();
    rules.iter().for_each(|rule| owners.add_group(&rule.group_id, rule.group_owner_id.as_deref()));
    let selected_groups = owners.select_groups("account", converter.options, &mut converter.warnings)?;
    for rule in rules.into_iter().filter(|rule| selected_groups.contains(&rule.group_id)) {
        let entry = format!("group {}: rule {}", rule.group_id, rule.security_group_rule_id);
        let group = rule.referenced_group_info.map(|group| group.value);
        let remotes = [rule.cidr_ipv4.map(Some), rule.cidr_ipv6.map(Some), rule.prefix_list_id.map(Some), group];
        ensure!(remotes.iter().flatten().count() == 1, "{entry}: give exactly one of {}", RULE_FIELDS.join(", "));
        let [ip_ranges, ipv6_ranges, prefix_list_ids, user_id_group_pairs] = remotes
            .map(|value| Vec::from_iter(value.map(|value| Remote { value, description: rule.description.clone() })));
        let GroupRule { ip_protocol, from_port, to_port, .. } = rule;
        let permission = Permission {
            ip_protocol,
            from_port,
            to_port,
            ip_ranges,
            ipv6_ranges,
            prefix_list_ids,
            user_id_group_pairs,
        };
        let direction = if rule.is_egress { Direction::Egress } else { Direction::Ingress };
        permission
            .add_rules(converter, &rule.group_id, &entry, direction, Some(rule.security_group_rule_id))
            .context(entry)?;
    }
    Ok(())
}

impl Permission {
    /// `rule_id` is the id of a [`GroupRule`].
    fn add_rules(
        &self,
        converter: &mut GroupConverter,
        policy: &Id,
        entry: &str,
        direction: Direction,
        rule_id: Option<Id>,
    ) -> Result<()> {
        let is_id_derived = rule_id.is_none();
        let rule = self.convert_match(rule_id.unwrap_or_else(|| Id::from_validated(direction.as_str())), direction)?;
        let has_ignored_ports = !rule.protocol.is_some_and(has_port_fields)
            && !matches!((self.from_port, self.to_port), (None, None) | (Some(-1), Some(-1)));
        if has_ignored_ports {
            let protocol = &self.ip_protocol;
            let warning =
                format!("{entry}: AWS ignores FromPort and ToPort for IpProtocol {protocol}; so does the rule");
            converter.warnings.push(warning);
        }
        let mut template = Template { policy, entry, rule, is_ipv6: None, is_id_derived };
        let sides = [
            (&self.ip_ranges, RemoteKind::Prefix { is_ipv6: false }),
            (&self.ipv6_ranges, RemoteKind::Prefix { is_ipv6: true }),
            (&self.prefix_list_ids, RemoteKind::Reference(Reference::Set)),
            (&self.user_id_group_pairs, RemoteKind::Reference(Reference::Group)),
        ];
        for (field, (remotes, kind)) in
            if is_id_derived { PERMISSION_FIELDS } else { RULE_FIELDS }.into_iter().zip(sides)
        {
            for remote in remotes {
                let value = remote.value.as_ref().with_context(|| format!("{field}: missing field"))?;
                template.rule.description = convert_description(remote.description.as_deref())?;
                match kind {
                    RemoteKind::Prefix { is_ipv6 } => {
                        template.is_ipv6 = Some(is_ipv6);
                        let prefix = converter.parse_remote_prefix(&template, field, value)?;
                        converter.add_prefix_rule(&template, prefix)?;
                    }
                    RemoteKind::Reference(create_reference) => {
                        template.is_ipv6 = None;
                        converter.add_reference_rules(&template, field, value, create_reference)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn convert_match(&self, id: Id, direction: Direction) -> Result<Rule> {
        let name = self.ip_protocol.to_ascii_lowercase();
        let number = protocol::get_number(&name).or_else(|| parse_decimal(&name));
        if number.is_none() && name != "-1" {
            bail!("IpProtocol {}: expected tcp, udp, icmp, icmpv6, -1 or a number from 0 to 255", quote(&name));
        }
        let mut rule = create_rule(id, direction, Action::Allow);
        rule.protocol = number;
        let Some(number) = number.filter(|&number| has_port_fields(number)) else { return Ok(rule) };
        match (self.from_port, self.to_port) {
            (Some(-1), Some(-1)) => {}
            (None, None) if number == protocol::ICMPV6 => {}
            (Some(first), Some(last)) if protocol::is_icmp(number) => {
                rule.source_ports = convert_icmp_value("FromPort", Some(first).filter(|&value| value != -1))?;
                rule.destination_ports = convert_icmp_value("ToPort", Some(last).filter(|&value| value != -1))?;
            }
            (Some(first), Some(last)) => {
                ensure!(first <= last, "FromPort {first} is above ToPort {last}");
                rule.destination_ports =
                    PortRange { first: convert_port("FromPort", first)?, last: convert_port("ToPort", last)? };
            }
            _ => bail!("IpProtocol {name} needs both FromPort and ToPort"),
        }
        Ok(rule)
    }
}

/// AWS allows all ports of any other protocol, SCTP included.
fn has_port_fields(number: u8) -> bool {
    matches!(number, protocol::TCP | protocol::UDP) || protocol::is_icmp(number)
}
