//! Conversion of other firewalls' exports.

use epochwall_policy::convert::{Conversion, Members, Options, Reading, Source, convert_text};

use crate::assert_contains;

const AWS: &str = include_str!("../data/aws.json");
const NEUTRON: &str = include_str!("../data/neutron.json");
const OPENSTACK_CSV: &str = include_str!("../data/openstack.csv");
const CLASSBENCH: &str = include_str!("../data/classbench.txt");

fn create_options() -> Options {
    Options::new("default".parse().unwrap())
}

fn create_options_with_members(json: &str) -> Options {
    Options { members: Members::parse(json).unwrap(), ..create_options() }
}

#[track_caller]
fn assert_refused(source: Source, text: &str, expected: &[&str]) {
    assert_contains(&format!("{:#}", convert_text(source, text, &create_options()).unwrap_err()), expected);
}

/// Each rule is written as its public fields other than id and priority.
#[track_caller]
fn assert_rules(conversion: &Conversion, policy: &str, expected: &[&str]) {
    let format_rule = |rule| {
        let json = serde_json::to_string(&rule).unwrap().replace(['"', '}'], "").replace(',', " ");
        json.split_once("direction:").unwrap().1.replace("action:", "").replace("protocol:", "")
    };
    let mut actual: Vec<String> = conversion.policies[policy].iter().map(format_rule).collect();
    actual.sort();
    assert_eq!(actual, expected);
}

fn wrap_aws_permission(permission: &str) -> String {
    format!(
        r#"{{"SecurityGroups": [{{"GroupId": "sg-1", "IpPermissions": [{{{permission}}}], "IpPermissionsEgress": []}}]}}"#
    )
}

#[test]
fn aws_protocols_and_icmp_fields_keep_their_meaning() {
    let conversion = convert_text(Source::Aws, AWS, &create_options()).unwrap();
    let expected = [
        "egress allow destination:0.0.0.0/0",
        "ingress allow icmp source:10.0.0.0/8 icmp_type:0 icmp_code:0",
        "ingress allow icmp source:10.0.0.0/8 icmp_type:8",
        "ingress allow icmpv6 source:2001:db8::/32",
        "ingress allow tcp source:0.0.0.0/0 destination_ports:80-443 description:Public",
        "ingress allow tcp source:::/0 destination_ports:80-443",
    ];
    assert_rules(&conversion, "sg-0a1", &expected);
    assert_rules(&conversion, "sg-0b2", &[]);
    assert_eq!(conversion.warnings, [""; 0]);
}

#[test]
fn listed_members_replace_references_with_stable_rule_ids() {
    let export = wrap_aws_permission(
        r#""IpProtocol": "-1", "UserIdGroupPairs": [{"GroupId": "sg-2", "UserId": "1"}], "PrefixListIds": [{"PrefixListId": "pl-3"}]"#,
    );
    let convert = |members| convert_text(Source::Aws, &export, &create_options_with_members(members)).unwrap();
    let old = convert(r#"{"sg-2": ["10.0.0.5"], "pl-3": []}"#);
    assert_rules(&old, "sg-1", &["ingress allow source:10.0.0.5/32"]);
    assert_contains(&old.warnings.concat(), &["pl-3", "no rule"]);
    let new = convert(r#"{"sg-2": ["10.0.0.5"], "pl-3": ["10.0.0.1", "10.0.0.5"]}"#);
    let delta = old.policies["sg-1"].compute_delta(&new.policies["sg-1"]);
    assert_eq!((delta.removed.len(), delta.added.len()), (0, 1));
    assert_contains(&Members::parse(r#"{"sg-2": ["10.0.0.5/24"]}"#).unwrap_err().to_string(), &["sg-2", "host bits"]);
}

#[test]
fn aws_references_are_kept_in_the_tenants_namespace() {
    let options = Options { tenant: "acme".parse().ok(), ..create_options() };
    let export = wrap_aws_permission(
        r#""IpProtocol": "-1", "UserIdGroupPairs": [{"GroupId": "sg-1", "Description": "Peers"}, {"GroupId": "sg-2"}],
           "PrefixListIds": [{"PrefixListId": "pl-3"}]"#,
    );
    let conversion = convert_text(Source::Aws, &export, &options).unwrap();
    let expected = [
        "ingress allow source_group:acme.sg-1 description:Peers",
        "ingress allow source_group:acme.sg-2",
        "ingress allow source_set:acme.pl-3",
    ];
    assert_rules(&conversion, "acme.sg-1", &expected);
    assert_eq!(conversion.warnings.len(), 2);
    assert_contains(&conversion.warnings.concat(), &["address set \"acme.pl-3\"", "group \"acme.sg-2\""]);
    let renamed = convert_text(Source::Aws, &export.replace("Peers", "Cluster"), &options).unwrap();
    assert!(renamed.policies["acme.sg-1"].iter_ids().eq(conversion.policies["acme.sg-1"].iter_ids()));

    let export = wrap_aws_permission(r#""IpProtocol": "44", "UserIdGroupPairs": [{"GroupId": "sg-1"}]"#);
    let conversion = convert_text(Source::Aws, &export, &create_options()).unwrap();
    assert_rules(&conversion, "sg-1", &["ingress allow 44 source_group:sg-1 destination:0.0.0.0/0"]);
    assert_contains(&conversion.warnings.concat(), &["extension header"]);
}

#[test]
fn aws_rule_lists_keep_their_ids() {
    let export = r#"{"SecurityGroupRules": [
        {"SecurityGroupRuleId": "sgr-1", "GroupId": "sg-1", "GroupOwnerId": "1", "IsEgress": false, "IpProtocol": "tcp",
         "FromPort": 22, "ToPort": 22, "CidrIpv4": "203.0.113.0/24", "Description": "SSH", "Tags": []},
        {"SecurityGroupRuleId": "sgr-2", "GroupId": "sg-1", "IsEgress": true, "IpProtocol": "-1", "FromPort": -1,
         "ToPort": -1, "ReferencedGroupInfo": {"GroupId": "sg-2", "UserId": "1"}},
        {"SecurityGroupRuleId": "sgr-3", "GroupId": "sg-2", "IsEgress": true, "IpProtocol": "icmp", "FromPort": 8,
         "ToPort": -1, "PrefixListId": "pl-3"}]}"#;
    let conversion = convert_text(Source::Aws, export, &create_options()).unwrap();
    let expected = [
        "egress allow destination_group:sg-2",
        "ingress allow tcp source:203.0.113.0/24 destination_ports:22 description:SSH",
    ];
    assert_rules(&conversion, "sg-1", &expected);
    assert_rules(&conversion, "sg-2", &["egress allow icmp destination_set:pl-3 icmp_type:8"]);
    assert!(conversion.policies["sg-1"].iter_ids().eq(["sgr-1", "sgr-2"]));
    for (old, new, expected) in [
        (r#""CidrIpv4": "203.0.113.0/24","#, "", "rule sgr-1: give exactly one of"),
        (r#""Tags": []"#, r#""PrefixListId": "pl-3""#, "rule sgr-1: give exactly one of"),
        (r#""IsEgress": false,"#, "", "IsEgress"),
        (r#""Tags""#, r#""Condition""#, "Condition"),
        ("203.0.113.0/24", "::/0", "CidrIpv4 \"::/0\""),
        ("sgr-2", "sgr-1", "duplicate id"),
    ] {
        assert_refused(Source::Aws, &export.replacen(old, new, 1), &[expected]);
    }
}

#[test]
fn neutron_address_groups_become_sets_and_references_keep_their_ethertype() {
    let export = NEUTRON
        .replacen('{', r#"{"address_groups": [{"id": "x", "addresses": ["10.0.0.0/8", "2001:db8::1/128"]}], "#, 1)
        .replacen(
            r#""remote_address_group_id": null"#,
            r#""remote_address_group_id": "x", "description": "Backups""#,
            1,
        );
    let conversion = convert_text(Source::Neutron, &export, &create_options()).unwrap();
    let expected = r#""action":"allow","source":"::/0","destination_set":"x","description":"Backups"}"#;
    assert_contains(&serde_json::to_string(&conversion.policies["g1"].get("a")).unwrap(), &[expected]);
    assert_eq!(conversion.address_sets["x"].len(), 2);
    assert_eq!(conversion.warnings, [""; 0]);
}

#[test]
fn aws_entries_that_could_widen_access_are_refused_or_reported() {
    assert_refused(Source::Aws, &AWS.replacen('{', r#"{"NextToken": "x", "#, 1), &["NextToken", "truncated"]);
    assert_refused(Source::Aws, NEUTRON, &["describe-security-groups", "SecurityGroups"]);
    for (permission, expected) in [
        (r#""IpProtocol": "tcp", "FromPort": 22"#, "needs both FromPort and ToPort"),
        (r#""IpProtocol": "tcp", "FromPort": -1, "ToPort": 22"#, "FromPort -1"),
        (r#""IpProtocol": "tcp", "FromPort": 23, "ToPort": 22"#, "FromPort 23 is above ToPort 22"),
        (r#""IpProtocol": "icmp", "FromPort": 256, "ToPort": 0"#, "FromPort 256"),
        (r#""IpProtocol": "gre""#, "IpProtocol \"gre\""),
        (r#""IpProtocol": "-1", "Condition": 1"#, "Condition"),
        (r#""IpProtocol": "-1", "IpRanges": [{}]"#, "IpRanges.CidrIp: missing"),
        (r#""IpProtocol": "-1", "IpRanges": [{"CidrIp": "::/0"}]"#, "address family"),
    ] {
        assert_refused(Source::Aws, &wrap_aws_permission(permission), &[expected]);
    }
    let export = wrap_aws_permission(
        r#""IpProtocol": "132", "FromPort": 1, "ToPort": 2, "IpRanges": [{"CidrIp": "10.0.0.5/8"}]"#,
    );
    let conversion = convert_text(Source::Aws, &export, &create_options()).unwrap();
    assert_rules(&conversion, "sg-1", &["ingress allow sctp source:10.0.0.0/8"]);
    assert_contains(&conversion.warnings.concat(), &["AWS ignores FromPort", "10.0.0.5/8 has host bits"]);
}

#[test]
fn neutron_null_means_any_within_the_ethertype() {
    let conversion = convert_text(Source::Neutron, NEUTRON, &create_options()).unwrap();
    let expected = [
        "egress allow destination:::/0",
        "ingress allow icmpv6 source:::/0 icmp_type:128 icmp_code:0",
        "ingress allow tcp source:203.0.113.0/24 destination_ports:22",
    ];
    assert_rules(&conversion, "g1", &expected);
    let expected = ["ingress allow-stateless 112 source:0.0.0.0/0", "ingress allow-stateless source:10.0.0.0/8"];
    assert_rules(&conversion, "g2", &expected);
    assert_eq!(conversion.warnings, [""; 0]);
}

#[test]
fn neutron_entries_that_could_widen_access_are_refused() {
    for (old, new, expected) in [
        (r#""protocol": "6", "#, "", "missing field `protocol`"),
        (r#""remote_ip_prefix": "203.0.113.0/24", "#, "", "missing field `remote_ip_prefix`"),
        (
            r#""protocol": "6""#,
            r#""protocol": "dccp""#,
            "rule b: port_range_min and port_range_max: rules cannot match",
        ),
        (r#""protocol": "6""#, r#""protocol": null"#, "rules cannot match ports of protocol null"),
        (r#""port_range_max": 22"#, r#""port_range_max": null"#, "give both or neither"),
        ("vrrp", "vrp", "group g2: rule e: protocol \"vrp\""),
        ("203.0.113.0/24", "::/0", "address family"),
        (r#""remote_group_id": null"#, r#""remote_group_id": "G 2""#, "rule a: remote_group_id: invalid id"),
        (r#"{"id": "b","#, r#"{"id": "b", "remote_address_group_id": "x","#, "give only one of"),
        ("{", r#"{"security_groups_links": [{"rel": "next", "href": ""}], "#, "truncated"),
        ("security_groups", "groups", "expected security_groups"),
    ] {
        assert_refused(Source::Neutron, &NEUTRON.replacen(old, new, 1), &[expected]);
    }
}

#[test]
fn neutron_protocol_zero_needs_an_explicit_reading() {
    let header = OPENSTACK_CSV.lines().next().unwrap();
    for name in ["0", "ip", "IP", "hopopt"] {
        let text = format!("{header}\nz,{name},IPv4,10.0.0.0/8,,ingress,,\n");
        assert_refused(Source::Neutron, &text, &["rule z", "--ambiguous-protocol"]);
        assert_refused(Source::Neutron, &NEUTRON.replace("vrrp", name), &["rule e", "--ambiguous-protocol"]);
        for (reading, expected) in [(Reading::Any, ""), (Reading::Zero, " 0")] {
            let options = Options { ambiguous_protocol: Some(reading), ..create_options() };
            let conversion = convert_text(Source::Neutron, &text, &options).unwrap();
            assert_rules(&conversion, "default", &[&format!("ingress allow{expected} source:10.0.0.0/8")]);
            assert_contains(&conversion.warnings.concat(), &["rule z", "OVN"]);
        }
    }
}

#[test]
fn ipv6_extension_headers_yield_a_warning_and_no_rule() {
    let header = OPENSTACK_CSV.lines().next().unwrap();
    for name in ["ah", "ipv6-frag", "ipv6-opts", "ipv6-route", "51"] {
        let text = format!("{header}\nz,{name},IPv6,::/0,,ingress,,\n");
        let conversion = convert_text(Source::Neutron, &text, &create_options()).unwrap();
        assert_rules(&conversion, "default", &[]);
        assert_contains(&conversion.warnings.concat(), &["rule z", "extension header"]);
    }
    let export = wrap_aws_permission(
        r#""IpProtocol": "51", "IpRanges": [{"CidrIp": "10.0.0.0/8"}], "Ipv6Ranges": [{"CidrIpv6": "::/0"}]"#,
    );
    let conversion = convert_text(Source::Aws, &export, &create_options()).unwrap();
    assert_rules(&conversion, "sg-1", &["ingress allow 51 source:10.0.0.0/8"]);
    assert_contains(&conversion.warnings.concat(), &["IpPermissions[0]", "protocol 51", "extension header"]);
}

#[test]
fn an_emptied_group_yields_an_empty_policy() {
    for text in [OPENSTACK_CSV.lines().next().unwrap(), "[]"] {
        assert_rules(&convert_text(Source::Neutron, text, &create_options()).unwrap(), "default", &[]);
    }
    let text = r#"{"security_group_rules": []}"#;
    assert_refused(Source::Neutron, text, &["no rule", "--id"]);
    let options = Options { is_id_explicit: true, ..create_options() };
    assert_rules(&convert_text(Source::Neutron, text, &options).unwrap(), "default", &[]);
    assert_refused(Source::Aws, r#"{"SecurityGroups": []}"#, &["no group"]);
}

#[test]
fn a_remote_group_wins_over_the_printed_ip_range() {
    let json = r#"[{"ID": "a", "IP Protocol": "tcp", "Ethertype": "IPv4", "IP Range": "0.0.0.0/0", "Port Range": "80:81",
        "Direction": "ingress", "Remote Security Group": "g2", "Remote Address Group": null, "Security Group": "g1"}]"#;
    assert_refused(
        Source::Neutron,
        &json.replace(r#""Remote Security Group": "g2", "#, ""),
        &["Remote Security Group: missing"],
    );
    let conversion = convert_text(Source::Neutron, json, &create_options()).unwrap();
    assert_rules(
        &conversion,
        "g1",
        &["ingress allow tcp source_group:g2 destination:0.0.0.0/0 destination_ports:80-81"],
    );
    assert_refused(Source::Neutron, &json.replace("Remote Security", "Remote"), &["unknown field `Remote Group`"]);
    let mut options = create_options_with_members(r#"{"g2": ["10.0.0.5", "2001:db8::5"]}"#);
    let conversion = convert_text(Source::Neutron, json, &options).unwrap();
    assert_rules(&conversion, "g1", &["ingress allow tcp source:10.0.0.5/32 destination_ports:80-81"]);
    assert_contains(&conversion.warnings.concat(), &["g1", "--stateless"]);
    options.is_stateless = true;
    let conversion = convert_text(Source::Neutron, json, &options).unwrap();
    assert_rules(&conversion, "g1", &["ingress allow-stateless tcp source:10.0.0.5/32 destination_ports:80-81"]);
}

#[test]
fn openstack_csv_survives_a_spreadsheet_but_not_truncation() {
    let expected = [
        "egress allow destination:::/0",
        "ingress allow icmp source:0.0.0.0/0 icmp_type:0 icmp_code:1",
        "ingress allow tcp source:203.0.113.0/24 destination_ports:22",
    ];
    let resaved = format!("Rules\r\n{}", OPENSTACK_CSV.replace('"', "").replace(',', ";").to_uppercase());
    for text in [OPENSTACK_CSV, &resaved] {
        assert_rules(&convert_text(Source::Neutron, text, &create_options()).unwrap(), "default", &expected);
    }
    assert_refused(
        Source::Neutron,
        &format!("{}\"", OPENSTACK_CSV.trim_end_matches(['"', ',', '\n'])),
        &["line 4", "fewer cells"],
    );
    let truncated = OPENSTACK_CSV.trim_end_matches(['"', ',', '\n']);
    assert_refused(Source::Neutron, truncated, &["line 4", "ends within a cell"]);
    assert_refused(Source::Neutron, &OPENSTACK_CSV.replace("22:22", "22:22:00"), &["line 3", "Port Range"]);
}

#[test]
fn an_unprinted_icmp_value_needs_an_explicit_reading() {
    for (ports, reading, expected) in [
        ("", Reading::Any, ""),
        ("", Reading::Zero, " icmp_type:0 icmp_code:0"),
        ("type=3", Reading::Any, " icmp_type:3"),
        ("type=3", Reading::Zero, " icmp_type:3 icmp_code:0"),
    ] {
        let header = OPENSTACK_CSV.lines().next().unwrap();
        let text = format!("{header}\nc,icmp,IPv4,0.0.0.0/0,{ports},ingress,,\n");
        assert_refused(Source::Neutron, &text, &["line 2", "rule c", "Port Range", "--ambiguous-icmp"]);
        let options = Options { ambiguous_icmp: Some(reading), ..create_options() };
        let conversion = convert_text(Source::Neutron, &text, &options).unwrap();
        assert_rules(&conversion, "default", &[&format!("ingress allow icmp source:0.0.0.0/0{expected}")]);
        assert_contains(&conversion.warnings.concat(), &["rule c", "converted as"]);
    }
}

#[test]
fn classbench_losses_are_reported() {
    let convert = |text: &str| convert_text(Source::Classbench, text, &create_options()).unwrap();
    let conversion = convert(CLASSBENCH);
    let expected = [
        "ingress allow source:0.0.0.0/0 destination:0.0.0.0/0",
        "ingress allow tcp source:10.0.0.0/8 destination:192.0.2.1/32 destination_ports:80",
    ];
    assert_rules(&conversion, "default", &expected);
    assert_eq!(conversion.warnings, [""; 0]);
    assert_eq!(convert(&CLASSBENCH.to_uppercase().replace('\n', "\r")).policies, conversion.policies);
    for (old, new, rule_count, expected) in [
        ("0x0000/0x0000", "0x1000/0x1000", 2, "TCP flags"),
        ("0x06/0xFF", "0x00/0x00", 4, "line 1: ports without a protocol"),
        ("0x06/0xFF", "0x2f/0xFF", 1, "line 1: protocol 47 has no ports"),
    ] {
        let conversion = convert(&CLASSBENCH.replacen(old, new, 1));
        assert_eq!(conversion.policies["default"].len(), rule_count);
        assert_contains(&conversion.warnings.concat(), &[expected]);
    }
    assert_refused(Source::Classbench, &CLASSBENCH.replace("80 : 80", "81 : 80"), &["line 1", "reversed"]);
}
