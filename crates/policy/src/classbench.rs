//! The ClassBench filter format: `@source destination low : high low : high protocol/mask [flags/mask]`.

use az::Az;
use ipnet::IpNet;

use crate::{
    Action, Direction, Id, PortRange, Rule,
    error::quote,
    fields::{check_structure, parse_decimal, parse_prefix_with_host_bits},
};

/// A line that is not a ClassBench filter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {reason}")]
pub struct ClassBenchError {
    /// 1-based.
    pub line: usize,
    pub reason: String,
}

/// One line of a filter file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filter {
    /// An ingress allow rule with the line's exact 5-tuple, which the public form may not be able to
    /// express. Its priority is the 0-based line index and its id is `r` followed by that index.
    pub rule: Rule,
    /// Whether the line also tests TCP flags, which `rule` ignores.
    pub has_flags: bool,
}

/// Returns [`Filter::rule`] for each line that is not blank.
pub fn parse_rules(text: &str) -> Result<Vec<Rule>, ClassBenchError> {
    iter_filters(text).map(|filter| filter.map(|filter| filter.rule)).collect()
}

/// Parses each line that is not blank.
pub fn iter_filters(text: &str) -> impl Iterator<Item = Result<Filter, ClassBenchError>> {
    let lines = text.lines().flat_map(|line| line.split('\r')).enumerate().filter(|(_, line)| !line.trim().is_empty());
    lines.map(|(index, line)| parse_filter(index, line).map_err(|reason| ClassBenchError { line: index + 1, reason }))
}

fn parse_filter(index: usize, line: &str) -> Result<Filter, String> {
    let columns: Vec<&str> = line.split_whitespace().take(11).collect();
    let [
        source,
        destination,
        source_first,
        ":",
        source_last,
        destination_first,
        ":",
        destination_last,
        protocol,
        ref flags @ ..,
    ] = columns[..]
    else {
        return Err(format!(
            "{}: expected a filter such as \"@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF\"",
            quote(line)
        ));
    };
    let priority = u32::try_from(index).map_err(|_| "too many lines")?;
    let rule = Rule {
        source: Some(parse_network("source", source.strip_prefix('@').unwrap_or(source))?),
        destination: Some(parse_network("destination", destination)?),
        source_ports: parse_range("source_ports", source_first, source_last)?,
        destination_ports: parse_range("destination_ports", destination_first, destination_last)?,
        protocol: match parse_masked(protocol) {
            Some((_, 0)) => None,
            Some((number @ 0..=0xff, 0xff)) => Some(number.az::<u8>()),
            _ => return Err(format!("protocol {}: use a value with mask 0xFF, or 0x00/0x00", quote(protocol))),
        },
        ..Rule::new(Id::from_validated(&format!("r{index}")), priority, Direction::Ingress, Action::Allow)
    };
    check_structure(&rule).map_err(|error| error.with_rule(None).to_string())?;
    let flags_mask = match flags {
        [] => Some(0),
        [flags] => parse_masked(flags).map(|(_, mask)| mask),
        _ => None,
    };
    let flags_mask = flags_mask
        .ok_or_else(|| format!("flags {}: expected one value/mask, such as 0x0000/0x0000", quote(&flags.join(" "))))?;
    Ok(Filter { rule, has_flags: flags_mask != 0 })
}

/// The format compares addresses under the prefix mask, so host bits have no meaning.
fn parse_network(field: &str, text: &str) -> Result<IpNet, String> {
    let prefix = parse_prefix_with_host_bits(text).map_err(|reason| format!("{field} {}: {reason}", quote(text)))?;
    Ok(prefix.trunc())
}

fn parse_range(field: &str, first: &str, last: &str) -> Result<PortRange, String> {
    let parse_port =
        |text| parse_decimal(text).ok_or_else(|| format!("{field} {}: use a port from 0 to 65535", quote(text)));
    Ok(PortRange { first: parse_port(first)?, last: parse_port(last)? })
}

fn parse_masked(text: &str) -> Option<(u16, u16)> {
    let parse_hexadecimal =
        |text: &str| u16::from_str_radix(text.strip_prefix("0x").or(text.strip_prefix("0X"))?, 16).ok();
    let (value, mask) = text.split_once('/')?;
    parse_hexadecimal(value).zip(parse_hexadecimal(mask))
}
