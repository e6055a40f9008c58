//! The output of `aws ec2 describe-security-groups`.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use super::{
    Conversion, Options,
    group::{GroupConverter, Template, convert_icmp_value, convert_port, create_rule},
};
use crate::{
    Action, Direction, Id, PortRange, Rule, error::quote, fields::parse_decimal, files::parse_json_document, protocol,
};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Export {
    security_groups: Vec<Group>,
    next_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Group {
    group_id: Id,
    ip_permissions: Vec<Permission>,
    #[serde(default)]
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
}

pub(super) fn convert_export(text: &str, options: &Options) -> Result<Conversion> {
    let export: Export =
        parse_json_document(text).context("expected the JSON output of `aws ec2 describe-security-groups`")?;
    ensure!(
        export.next_token.is_none_or(|token| token.is_empty()),
        "NextToken: the export is truncated; export again without --max-items and --no-paginate"
    );
    ensure!(!export.security_groups.is_empty(), "SecurityGroups: the export has no group");
    let mut converter = GroupConverter::new(&options.members);
    for Group { group_id, ip_permissions, ip_permissions_egress } in &export.security_groups {
        converter.add_policy(group_id);
        for (field, direction, permissions) in [
            ("IpPermissions", Direction::Ingress, ip_permissions),
            ("IpPermissionsEgress", Direction::Egress, ip_permissions_egress),
        ] {
            for (index, permission) in permissions.iter().enumerate() {
                let entry = format!("group {group_id}: {field}[{index}]");
                permission.add_rules(&mut converter, group_id, &entry, direction).context(entry)?;
            }
        }
    }
    converter.finish()
}

impl Permission {
    fn add_rules(&self, converter: &mut GroupConverter, policy: &Id, entry: &str, direction: Direction) -> Result<()> {
        let rule = self.convert_match(direction)?;
        let has_ignored_ports = !rule.protocol.is_some_and(has_port_fields)
            && !matches!((self.from_port, self.to_port), (None, None) | (Some(-1), Some(-1)));
        if has_ignored_ports {
            let protocol = &self.ip_protocol;
            let warning =
                format!("{entry}: AWS ignores FromPort and ToPort for IpProtocol {protocol}; so does the rule");
            converter.warnings.push(warning);
        }
        let mut template = Template { policy, entry, rule, is_ipv6: None };
        for (field, remotes, is_ipv6) in [
            ("IpRanges.CidrIp", &self.ip_ranges, Some(false)),
            ("Ipv6Ranges.CidrIpv6", &self.ipv6_ranges, Some(true)),
            ("PrefixListIds.PrefixListId", &self.prefix_list_ids, None),
            ("UserIdGroupPairs.GroupId", &self.user_id_group_pairs, None),
        ] {
            template.is_ipv6 = is_ipv6;
            for remote in remotes {
                let value = remote.value.as_ref().with_context(|| format!("{field}: missing field"))?;
                if is_ipv6.is_some() {
                    let prefix = converter.parse_remote_prefix(&template, field, value)?;
                    converter.add_derived_rule(&template, prefix)?;
                } else {
                    converter.add_member_rules(&template, field, value)?;
                }
            }
        }
        Ok(())
    }

    fn convert_match(&self, direction: Direction) -> Result<Rule> {
        let name = self.ip_protocol.to_ascii_lowercase();
        let number = protocol::get_number(&name).or_else(|| parse_decimal(&name));
        if number.is_none() && name != "-1" {
            bail!("IpProtocol {}: expected tcp, udp, icmp, icmpv6, -1 or a number from 0 to 255", quote(&name));
        }
        let mut rule = create_rule(Id::from_validated(direction.as_str()), direction, Action::Allow);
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
