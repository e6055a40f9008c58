//! Address files.

use epochwall_policy::{AddressSet, MAX_ADDRESSES_PER_SET, files::read_address_file};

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
