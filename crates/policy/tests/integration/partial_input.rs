//! A file is understood whole, or refused.

use epochwall_policy::convert::{Conversion, Options, Source, convert_text};
use epochwall_policy::files::{Format, parse_addresses, parse_policy, read_policy_file};
use epochwall_policy::{Action, Reference};
use serde_json::{Value, json};

use crate::assert_contains;

fn create_options() -> Options {
    Options::new("default".parse().unwrap())
}

fn convert_json(source: Source, export: &Value, options: &Options) -> Result<Conversion, String> {
    convert_text(source, &export.to_string(), options).map_err(|error| format!("{error:#}"))
}

/// Returns a response with the fields of a current Neutron, and the given ones.
fn build_neutron_export(group_fields: Value, rule_fields: Value) -> Value {
    let common = json!({"project_id": "p", "tenant_id": "p", "description": "", "standard_attr_id": 7, "tags": ["a"],
        "created_at": "2026-01-01T00:00:00Z", "updated_at": "2026-01-01T00:00:00Z", "revision_number": 1});
    let merge =
        |parts: [&Value; 3]| Value::from_iter(parts.into_iter().flat_map(|part| part.as_object().unwrap().clone()));
    let rule = json!({"id": "r", "security_group_id": "g", "direction": "ingress", "ethertype": "IPv4", "protocol": "tcp",
        "port_range_min": 22, "port_range_max": 22, "remote_ip_prefix": null, "remote_group_id": null,
        "remote_address_group_id": null, "normalized_cidr": "0.0.0.0/0", "belongs_to_default_sg": false});
    let rules = [merge([&common, &rule, &rule_fields])];
    let group = json!({"id": "g", "name": "web", "stateful": true, "shared": false, "security_group_rules": rules});
    json!({"security_groups": [merge([&common, &group, &group_fields])]})
}

#[test]
fn rule_that_restricts_authentication_headers_needs_an_ipv4_address() {
    let parse_rule = |action, source| {
        let text = format!("id,priority,direction,action,protocol,source\nah,1,ingress,{action},51,{source}\n");
        parse_policy(&text, Format::Csv)
    };
    for action in ["deny", "pass"] {
        assert_contains(&parse_rule(action, "any").unwrap_err().to_string(), &["extension header", "0.0.0.0/0"]);
        parse_rule(action, "0.0.0.0/0").unwrap();
    }
    parse_rule("allow", "any").unwrap();
}

#[test]
fn address_file_with_an_unread_address_is_refused() {
    for (text, expected) in [
        (r#"{"addresses": ["192.0.2.1"], "ipv6_addresses": ["2001:db8::1"]}"#, "ipv6_addresses"),
        (r#"{"addresses": ["192.0.2.1"], "next": "page-2"}"#, "next"),
        ("\"192.0.2.1\";\"2001:db8::1\"\r\n", "line 1"),
        ("192.0.2.1;2001:db8::1  # scanner\n", "line 1"),
        ("192.0.2.1;office;192.0.2.9/24 scanner\n", "line 1"),
        ("192.0.2.1;Rack #4;192.0.2.2\n", "line 1"),
        ("192.0.2.1;\u{a0}192.0.2.2\n", "line 1"),
        ("192.0.2.1;'192.0.2.2'\n", "line 1"),
        ("192.0.2.1;\r\n;2001:db8::1\r\n", "line 2"),
    ] {
        assert_contains(&format!("{:#}", parse_addresses(text).unwrap_err()), &[expected]);
    }
    for text in [
        "192.0.2.1 ; replaces 192.0.2.2\n# 192.0.2.3; 192.0.2.4\n",
        r#"{"id": "s", "version": 1, "policy_count": 0, "host_count": 0, "addresses": ["192.0.2.1"]}"#,
    ] {
        assert_eq!(parse_addresses(text).unwrap().len(), 1);
    }
}

#[test]
fn empty_list_may_follow_a_comment() {
    assert!(parse_addresses("# s at version 1\n[]\n").unwrap().is_empty());
    assert!(parse_addresses("# s at version 1\n").is_err());
}

#[test]
fn tenant_qualifies_the_references_of_a_sheet() {
    let text = "id,priority,direction,action,source_set,destination_group\na,1,ingress,allow,office,default\n\
                b,1,ingress,allow,acme.vpn,acme.db\n";
    let options = Options { tenant: Some("acme".parse().unwrap()), ..create_options() };
    let conversion = convert_text(Source::Csv, text, &options).unwrap();
    let rules = conversion.policies["acme.default"].iter();
    let references: Vec<_> =
        rules.map(|rule| (rule.source_reference.unwrap(), rule.destination_reference.unwrap())).collect();
    let expected = [("acme.office", "acme.default"), ("acme.vpn", "acme.db")]
        .map(|(set, group)| (Reference::Set(set.parse().unwrap()), Reference::Group(group.parse().unwrap())));
    assert_eq!(references, expected);
}

#[test]
fn row_with_more_cells_than_the_header_is_refused() {
    let text =
        "id,priority,direction,action,protocol,destination_ports,description\nadmin,1,ingress,deny,tcp,22,3389,\n";
    assert_contains(
        &parse_policy(text, Format::Csv).unwrap_err().to_string(),
        &["line 2", "8 cells", "extra separator"],
    );
}

#[test]
fn sheet_that_ends_within_a_quoted_cell_is_refused() {
    let text =
        "id,priority,direction,action,protocol,description,destination_ports\na,1,ingress,allow,tcp,5\" disk,\"2200\"";
    parse_policy(text, Format::Csv).unwrap();
    for length in text.len() - 4..text.len() {
        assert_contains(&parse_policy(&text[..length], Format::Csv).unwrap_err().to_string(), &["line 2", "truncated"]);
    }
}

#[test]
fn openstack_export_that_ends_within_a_row_is_refused() {
    let header = r#""ID","IP Protocol","Ethertype","IP Range","Port Range","Direction","Remote Security Group","Remote Address Group""#;
    let quoted = format!("{header}\n\"a\",\"tcp\",\"IPv4\",\"0.0.0.0/0\",\"22:22\",\"ingress\",\"\",\"office\"\n");
    for text in [quoted.replace('"', ""), quoted] {
        for length in 0..=text.len() {
            let is_row_complete =
                text[..length].ends_with('\n') || text[..length].ends_with('"') && text[length..].starts_with('\n');
            let result = convert_text(Source::Neutron, &text[..length], &create_options());
            assert_eq!(result.is_ok(), is_row_complete, "{:?}: {result:?}", &text[..length]);
        }
    }
}

#[test]
fn neutron_field_that_may_restrict_a_rule_is_refused() {
    let convert = |group, rule| convert_json(Source::Neutron, &build_neutron_export(group, rule), &create_options());
    let conversion = convert(json!({"provider": false, "policy": null}), json!({"local_ip_prefix": null})).unwrap();
    assert_eq!((conversion.policies["g"].len(), conversion.warnings.len()), (1, 0));
    assert_contains(&convert(json!({"provider": true}), json!({})).unwrap_err(), &["provider"]);
    for (field, value) in
        [("local_ip_prefix", json!("10.0.0.6/32")), ("action", json!("deny")), ("enabled", json!(false))]
    {
        assert_contains(&convert(json!({}), json!({field: value})).unwrap_err(), &[field]);
    }
}

#[test]
fn neutron_rule_without_its_address_group_field_gets_a_warning() {
    let mut export = build_neutron_export(json!({}), json!({}));
    export["security_groups"][0]["security_group_rules"][0].as_object_mut().unwrap().remove("remote_address_group_id");
    let conversion = convert_json(Source::Neutron, &export, &create_options()).unwrap();
    assert_contains(&conversion.warnings.concat(), &["rule r", "remote_address_group_id"]);
}

#[test]
fn stateless_option_applies_to_a_group_that_omits_stateful() {
    let mut export = build_neutron_export(json!({}), json!({}));
    export["security_groups"][0].as_object_mut().unwrap().remove("stateful");
    for (is_stateless, action, warning_count) in [(true, Action::AllowStateless, 0), (false, Action::Allow, 1)] {
        let conversion = convert_json(Source::Neutron, &export, &Options { is_stateless, ..create_options() }).unwrap();
        assert_eq!(
            (conversion.policies["g"].get("r").unwrap().action, conversion.warnings.len()),
            (action, warning_count)
        );
    }
}

#[test]
fn aws_export_is_not_narrowed_silently() {
    let permission = json!({"IpProtocol": "51", "UserIdGroupPairs": [{"GroupId": "sg-1"}]});
    let mut export = json!({"SecurityGroups": [{"GroupId": "sg-1", "IpPermissions": [permission]}]});
    assert_contains(&convert_json(Source::Aws, &export, &create_options()).unwrap_err(), &["IpPermissionsEgress"]);
    export["SecurityGroups"][0]["IpPermissionsEgress"] = json!([]);
    let conversion = convert_json(Source::Aws, &export, &create_options()).unwrap();
    assert_eq!(conversion.policies["sg-1"].len(), 1);
    assert_contains(&conversion.warnings.concat(), &["protocol 51", "no IPv6 rule"]);
}

#[test]
fn yaml_tag_is_refused_on_any_node() {
    let rule = "{id: a, priority: 1, direction: ingress, action: allow}";
    for text in [format!("- !deny {rule}"), format!("!deny [{rule}]"), format!("!x rules: [{rule}]")] {
        assert_contains(&parse_policy(&text, Format::Yaml).unwrap_err().to_string(), &["tags"]);
    }
}

#[test]
fn yaml_whose_comment_lists_fields_is_not_read_as_a_sheet() {
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("commented-rules.txt");
    let text = "# fields: id, priority, direction, action\n- {id: a, priority: 1, direction: ingress, action: allow}\n";
    std::fs::write(&path, text).unwrap();
    assert_eq!(read_policy_file(&path).unwrap().len(), 1);
}

#[test]
fn openstack_export_with_an_unknown_column_is_refused() {
    let sheet = include_str!("../data/openstack.csv").replace("\"ID\"", "\"ID\",\"Action\"");
    for text in [sheet.lines().next().unwrap(), r#"[{"ID": "a", "Action": "deny"}]"#] {
        let error = convert_text(Source::Neutron, text, &create_options()).unwrap_err();
        assert_contains(&format!("{error:#}").to_lowercase(), &["unknown", "action"]);
    }
}
