//! Address files.

use epochwall_policy::convert::{Members, Options, Source, convert_text};
use epochwall_policy::files::{Format, parse_policy, read_address_file};
use epochwall_policy::{AddressSet, MAX_ADDRESSES_PER_SET, address_array, rule_array};

use crate::assert_contains;

const LIST: &str =
    "# Scanners\n; another comment\n\n192.0.2.1\n  198.51.100.0/24 ; SBL1\n\"2001:DB8::/32\" # lab\n192.0.2.1/32\n";

fn read_file(content: impl AsRef<[u8]>) -> Result<AddressSet, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    read_address_file(file.path()).map_err(|error| format!("{error:#}"))
}

#[test]
fn every_form_yields_the_same_set() {
    let array = r#"["192.0.2.1/32", "198.51.100.0/24", "2001:db8::/32"]"#;
    let expected: AddressSet = serde_json::from_str::<Vec<_>>(array).unwrap().into_iter().collect();
    for text in [
        LIST.to_owned(),
        format!("\u{feff}{}", LIST.replace('\n', "\r\n")),
        LIST.replace('\n', "\r"),
        LIST.replacen('\n', "\r", 4),
        LIST.replace(".1\n", ".1,\n"),
        array.to_owned(),
        format!(r#"{{"addresses": {array}, "ResponseMetadata": {{"HTTPStatusCode": 200}}}}"#),
        format!(r#"{{"id": "a", "version": 3, "addresses": {array}}}"#),
        format!(r#"{{"address_group": {{"name": "a", "addresses": {array}}}}}"#),
        r#"{"Entries": [{"Cidr": "192.0.2.1/32"}, {"Cidr": "198.51.100.0/24"}, {"Cidr": "2001:db8::/32"}]}"#.to_owned(),
    ] {
        assert_eq!(read_file(&text).as_ref(), Ok(&expected), "{text}");
    }
    assert!(read_file("[]").unwrap().is_empty());
}

#[test]
fn a_file_that_could_be_misread_is_refused() {
    for (text, expected) in [
        ("", "has no address"),
        ("# download failed\n", "has no address"),
        ("10.0.0.1\r\n10.0.0.5/24\r\n", "line 2: address \"10.0.0.5/24\": host bits are set"),
        ("10.0.0.1 10.0.0.2", "has several values"),
        ("10.0.0.0/8,office", "has several values"),
        ("10.0.0.1-10.0.0.9", "use one address or one prefix"),
        ("010.0.0.1", "use one address or one prefix"),
        ("::ffff:192.0.2.7", "no IPv4 packet matches; use 192.0.2.7/32"),
        ("::FFFF:c000:200/120", "use 192.0.2.0/24"),
        ("::ffff:192.0.2.0/24", "use 192.0.2.0/24"),
        (r#"["::192.0.2.7"]"#, "use 192.0.2.7/32"),
        (r#"{"Entries": [{"Cidr": "::ffff:192.0.2.7/128"}]}"#, "use 192.0.2.7/32"),
        ("10.0.0.1; 10.0.0.2", "put each address on its own line"),
        (r#"["10.0.0.1", null]"#, "address null"),
        (r#"{"adresses": []}"#, "unknown field `adresses`"),
        ("{}", "expected exactly one of"),
        (r#"{"Entries": [], "NextToken": "a"}"#, "truncated"),
        (&"::\n".repeat(MAX_ADDRESSES_PER_SET + 1), "line 1000001: too many addresses: the limit is 1000000"),
    ] {
        assert_contains(&read_file(text).unwrap_err(), &[expected]);
    }
}

#[test]
fn unroutable_ipv6_ranges_are_ipv6() {
    let ranges = ["::", "::1", "::/96", "::ffff:0:0/96", "::224.0.0.0/100", "64:ff9b::192.0.2.7"];
    assert!(ranges.into_iter().all(|range| read_file(range).unwrap().iter().all(|prefix| prefix.addr().is_ipv6())));
}

#[test]
fn stored_ipv4_in_ipv6_notation_stays_readable_and_is_refused_as_input() {
    let open_json = serde_json::Deserializer::from_str;
    let members = r#"["::ffff:192.0.2.7/128"]"#;
    assert_eq!(address_array::deserialize_stored(&mut open_json(members)).unwrap().len(), 1);
    assert!(address_array::deserialize(&mut open_json(members)).is_err());
    for field in ["source", "destination"] {
        let create_rules = |value| {
            format!(r#"[{{"id": "a", "priority": 1, "direction": "ingress", "action": "deny", "{field}": "{value}"}}]"#)
        };
        let rules = create_rules("::ffff:192.0.2.7");
        assert_eq!(rule_array::parse_json(rules.as_bytes()).unwrap().len(), 1);
        let error = rule_array::deserialize_input(&mut serde_json::Deserializer::from_str(&rules)).unwrap_err();
        assert_contains(&error.to_string(), &[field, "use 192.0.2.7/32"]);
        let describe_refusal = |rules: &str| parse_policy(rules, Format::Json).unwrap_err().to_string();
        assert_contains(&describe_refusal(&rules), &[field, "use 192.0.2.7/32"]);
        assert_contains(&describe_refusal(&create_rules("0.0.0.0")), &["use 0.0.0.0/0 for any address, or 0.0.0.0/32"]);
        assert_contains(&describe_refusal(&create_rules("::")), &["use ::/0 for any address"]);
    }
}

#[test]
fn converters_refuse_ipv4_in_ipv6_notation_and_warn_about_host_bits() {
    let convert = |source, text: &str| convert_text(source, text, &Options::new("default".parse().unwrap()));
    let convert_group = |address| {
        convert(Source::Neutron, &format!(r#"{{"address_groups": [{{"id": "a", "addresses": ["{address}"]}}]}}"#))
    };
    let conversion = convert_group("10.0.0.5/24").unwrap();
    assert_eq!(Vec::from_iter(conversion.address_sets["a"].iter()), ["10.0.0.0/24".parse().unwrap()]);
    assert_contains(&conversion.warnings.concat(), &["has host bits set"]);
    let export = r#"{"SecurityGroups": [{"GroupId": "sg-1", "IpPermissionsEgress": [],
        "IpPermissions": [{"IpProtocol": "-1", "Ipv6Ranges": [{"CidrIpv6": "::ffff:192.0.2.7/128"}]}]}]}"#;
    for error in [
        convert_group("::ffff:192.0.2.7/128").unwrap_err(),
        convert(Source::Aws, export).unwrap_err(),
        Members::parse(r#"{"sg-1": ["::ffff:192.0.2.7"]}"#).unwrap_err(),
    ] {
        assert_contains(&format!("{error:#}"), &["use 192.0.2.7/32"]);
    }
}
