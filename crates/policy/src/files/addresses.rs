//! Address files: a plain list, or JSON.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, de::IgnoredAny};

use super::{ParseError, check_line_count, format_path, is_json, parse_json_document, read_text};
use crate::{
    AddressSet, address_array,
    error::quote,
    fields::{Value, parse_prefix_with_host_bits},
};

const EMPTY_SET_HINT: &str = "for a set without addresses, use a file that contains []";

/// Reads the members of one address set from `path`, or from standard input if `path` is `-`.
pub fn read_address_file(path: &Path) -> Result<AddressSet> {
    parse_addresses(&read_text(path)?).with_context(|| format_path(path))
}

pub fn parse_addresses(text: &str) -> Result<AddressSet> {
    if is_json(text) { parse_json(text) } else { Ok(parse_list(text)?) }
}

/// Parses one address or prefix on each line. `#` and `;` start a comment.
fn parse_list(text: &str) -> Result<AddressSet, ParseError> {
    check_line_count(text)?;
    let (mut prefixes, mut has_empty_list) = (Vec::new(), false);
    // A lone CR also ends a line, so that a comment cannot hide the entries after it.
    for (index, line) in text.lines().flat_map(|line| line.split('\r')).enumerate() {
        let (entry, comment) = line.split_at(line.find(['#', ';']).unwrap_or(line.len()));
        let (entry, create_error) = (entry.trim().trim_end_matches(','), |reason| ParseError::new(index + 1, reason));
        if comment.starts_with(';') && comment.split(';').any(starts_with_address) {
            let reason = "';' starts a comment; put each address on its own line, or comment it out with #";
            return Err(create_error(reason.to_owned()));
        }
        has_empty_list |= entry == "[]";
        if entry.is_empty() || entry == "[]" {
            continue;
        }
        // A spreadsheet may quote its cells.
        let entry = entry.strip_prefix('"').and_then(|entry| entry.strip_suffix('"')).unwrap_or(entry);
        if entry.contains([',', ' ', '\t']) {
            let reason = "give one address or prefix on each line, and start a comment with #";
            return Err(create_error(format!("{} has several values; {reason}", quote(entry))));
        }
        address_array::push_prefix(&mut prefixes, &Value::Text(entry.into())).map_err(create_error)?;
    }
    // A file without entries is usually a failed download, and must not empty a block list.
    if prefixes.is_empty() && !has_empty_list {
        return Err(ParseError::new(1, format!("the file has no address; {EMPTY_SET_HINT}")));
    }
    Ok(AddressSet::from_prefixes(&prefixes))
}

/// Returns whether `cell`, which follows a semicolon, may be a spreadsheet's further column of addresses.
fn starts_with_address(cell: &str) -> bool {
    let first_word = cell
        .split(|character: char| character.is_whitespace() || ",\"'-#".contains(character))
        .find(|word| !word.is_empty());
    first_word.is_some_and(|word| parse_prefix_with_host_bits(word).is_ok())
}

#[derive(Deserialize)]
struct Addresses(#[serde(with = "address_array")] AddressSet);

/// An unknown field might hold further addresses, or link to them, so it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    addresses: Option<Addresses>,
    /// From Neutron's API.
    address_group: Option<AddressGroup>,
    /// From `aws ec2 get-managed-prefix-list-entries`.
    #[serde(rename = "Entries")]
    entries: Option<Vec<PrefixListEntry>>,
    #[serde(rename = "NextToken")]
    next_token: Option<String>,
    /// From boto3.
    #[serde(rename = "ResponseMetadata")]
    _response_metadata: Option<IgnoredAny>,
    #[serde(rename = "id")]
    _id: Option<IgnoredAny>,
    #[serde(rename = "name")]
    _name: Option<IgnoredAny>,
    #[serde(rename = "description")]
    _description: Option<IgnoredAny>,
    #[serde(rename = "version")]
    _version: Option<IgnoredAny>,
    #[serde(rename = "policy_count")]
    _policy_count: Option<IgnoredAny>,
    #[serde(rename = "host_count")]
    _host_count: Option<IgnoredAny>,
    #[serde(rename = "is_shared")]
    _is_shared: Option<IgnoredAny>,
    #[serde(rename = "source_revision")]
    _source_revision: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct AddressGroup {
    addresses: Addresses,
}

#[derive(Deserialize)]
struct PrefixListEntry {
    #[serde(rename = "Cidr")]
    prefix: Value,
}

fn parse_json(text: &str) -> Result<AddressSet> {
    if text.trim_start().starts_with('[') {
        return Ok(parse_json_document::<Addresses>(text)?.0);
    }
    let Document { addresses, address_group, entries, next_token, .. } = parse_json_document(text)?;
    ensure!(next_token.is_none_or(|token| token.is_empty()), "NextToken: the export is truncated; export all pages");
    match (addresses, address_group, entries) {
        (Some(addresses), None, None) | (None, Some(AddressGroup { addresses }), None) => Ok(addresses.0),
        (None, None, Some(entries)) => {
            let mut prefixes = Vec::new();
            for entry in entries {
                address_array::push_prefix(&mut prefixes, &entry.prefix).map_err(anyhow::Error::msg)?;
            }
            Ok(AddressSet::from_prefixes(&prefixes))
        }
        _ => bail!("expected exactly one of addresses, address_group and Entries at the top level"),
    }
}
