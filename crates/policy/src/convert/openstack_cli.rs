//! The JSON and CSV output of `openstack security group rule list`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;

use super::{
    Reading,
    neutron::{NeutronRule, convert_protocol, deserialize_present},
};
use crate::{
    Direction, Id,
    error::quote,
    fields::{Value, parse_decimal},
    files::{
        is_json, parse_json_document,
        table::{NOTE_COLUMNS, Table, normalize_column},
    },
    protocol,
};

/// An empty value means any, so all but the last column are required. `Security Group` is printed
/// only when the command lists several groups.
const COLUMNS: [&str; 9] = [
    "ID",
    "IP Protocol",
    "Ethertype",
    "IP Range",
    "Port Range",
    "Direction",
    "Remote Security Group",
    "Remote Address Group",
    OPTIONAL_COLUMN,
];
const OPTIONAL_COLUMN: &str = "Security Group";

/// One row's values in the order of [`COLUMNS`]; `None` for a missing column.
type Row = [Option<Value>; COLUMNS.len()];

/// An unknown column might restrict a rule, so it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRow {
    #[serde(rename = "ID", default, deserialize_with = "deserialize_present")]
    id: Option<Value>,
    #[serde(rename = "IP Protocol", default, deserialize_with = "deserialize_present")]
    protocol: Option<Value>,
    #[serde(rename = "Ethertype", default, deserialize_with = "deserialize_present")]
    ethertype: Option<Value>,
    #[serde(rename = "IP Range", default, deserialize_with = "deserialize_present")]
    prefix: Option<Value>,
    #[serde(rename = "Port Range", default, deserialize_with = "deserialize_present")]
    ports: Option<Value>,
    #[serde(rename = "Direction", default, deserialize_with = "deserialize_present")]
    direction: Option<Value>,
    #[serde(rename = "Remote Security Group", default, deserialize_with = "deserialize_present")]
    remote_group: Option<Value>,
    #[serde(rename = "Remote Address Group", default, deserialize_with = "deserialize_present")]
    address_group: Option<Value>,
    #[serde(rename = "Security Group")]
    group: Option<Value>,
}

pub(super) fn read_rules(
    text: &str,
    ambiguous_icmp: Option<Reading>,
    warnings: &mut Vec<String>,
) -> Result<Vec<NeutronRule>> {
    let mut rules = Vec::new();
    let mut push_row = |row: Row| convert_row(row, ambiguous_icmp, warnings).map(|rule| rules.push(rule));
    if is_json(text) {
        let rows: Vec<JsonRow> =
            parse_json_document(text).context("expected the output of `openstack security group rule list -f json`")?;
        for (index, row) in rows.into_iter().enumerate() {
            let JsonRow { id, protocol, ethertype, prefix, ports, direction, remote_group, address_group, group } = row;
            push_row([id, protocol, ethertype, prefix, ports, direction, remote_group, address_group, group])
                .with_context(|| format!("entry at index {index}"))?;
        }
    } else {
        let names = COLUMNS.map(normalize_column);
        let mut table = Table::open(text, &names.each_ref().map(String::as_str))?;
        let is_known =
            |column: &String| column.is_empty() || names.contains(column) || NOTE_COLUMNS.contains(&column.as_str());
        if let Some(column) = table.columns.iter().find(|column| !is_known(column)) {
            bail!(table.create_error(format!(
                "unknown column {} may change what a rule permits; remove it if it does not",
                quote(column)
            )));
        }
        let indexes = names.map(|name| table.columns.iter().position(|column| *column == name));
        if let Some((name, _)) =
            COLUMNS.iter().zip(indexes).find(|(name, index)| index.is_none() && **name != OPTIONAL_COLUMN)
        {
            return Err(describe_missing_column(name));
        }
        while table.read_row()? {
            if indexes.iter().flatten().any(|&index| table.get_cell(index).is_none()) {
                bail!(table.create_error("the row has fewer cells than the header; export the rules again"));
            }
            let row = indexes.map(|index| table.get_cell(index?).map(|cell| Value::Text(cell.into())));
            push_row(row).with_context(|| format!("line {}", table.line))?;
        }
        // An empty or shortened last cell has a meaning, so the row must show that it is whole.
        ensure!(
            text.ends_with(['\n', '\r', '"']),
            "the last row has no line end, so the export may be truncated; export it again, or end the line if it is whole"
        );
    }
    Ok(rules)
}

fn describe_missing_column(name: &str) -> anyhow::Error {
    anyhow!("{name}: missing column; export all columns with a current OpenStack CLI")
}

fn convert_row(row: Row, ambiguous_icmp: Option<Reading>, warnings: &mut Vec<String>) -> Result<NeutronRule> {
    let mut cells: [Option<String>; COLUMNS.len()] = Default::default();
    for ((cell, value), name) in cells.iter_mut().zip(row).zip(COLUMNS) {
        *cell = match value {
            None if name == OPTIONAL_COLUMN => None,
            None => return Err(describe_missing_column(name)),
            Some(Value::Null) => None,
            Some(Value::Text(text)) => Some(text.to_ascii_lowercase()).filter(|text| !matches!(&**text, "" | "none")),
            Some(Value::Integer(number)) => Some(number.to_string()),
            Some(value) => bail!("{name} {}: expected text", value.render()),
        };
    }
    let [id, protocol, ethertype, remote_ip_prefix, ports, direction, remote_group_id, address_group, group] = cells;
    let id = Id::new(&id.unwrap_or_default()).context("ID")?;
    let direction_name = direction.unwrap_or_default();
    let direction = Direction::ALL.into_iter().find(|direction| direction.as_str() == direction_name);
    let protocol = protocol.map_or(Value::Null, |name| Value::Text(name.into()));
    let ports = ports.unwrap_or_default();
    let entry = || format!("rule {id}: Port Range {}", quote(&ports));
    let is_icmp = convert_protocol(&protocol).with_context(|| format!("rule {id}"))?.is_some_and(protocol::is_icmp);
    let (mut port_range_min, mut port_range_max) = parse_port_range(&ports, is_icmp).with_context(entry)?;
    if is_icmp && port_range_max.is_none() {
        // The CLI omits a type or code that is 0, as it does one that is any.
        let omitted = if port_range_min.is_none() { "type and code" } else { "code" };
        let ambiguity = format!("{}: the CLI prints the same for ICMP {omitted} 0 and any", entry());
        let reading = match ambiguous_icmp {
            None => bail!("{ambiguity}; convert the API's response instead, or choose with --ambiguous-icmp any|zero"),
            Some(Reading::Any) => "any",
            Some(Reading::Zero) => {
                port_range_min = port_range_min.or(Some(0));
                port_range_max = Some(0);
                "0"
            }
        };
        warnings.push(format!("{ambiguity}; converted as {reading}"));
    }
    Ok(NeutronRule {
        security_group_id: group.as_deref().map(Id::new).transpose().context("Security Group")?,
        direction: direction
            .ok_or_else(|| anyhow!("rule {id}: Direction {}: expected ingress or egress", quote(&direction_name)))?,
        id,
        ethertype: ethertype.unwrap_or_default(),
        protocol,
        port_range_min,
        port_range_max,
        remote_ip_prefix,
        remote_group_id,
        remote_address_group_id: Some(address_group),
        description: None,
        project_id: None,
        tenant_id: None,
        _other_fields: (),
    })
}

/// Returns the API's `port_range_min` and `port_range_max`.
fn parse_port_range(text: &str, is_icmp: bool) -> Result<(Option<i64>, Option<i64>)> {
    let parse_labeled = |label, text: &str| parse_decimal(text.strip_prefix(label)?);
    let range = match text.split_once(':') {
        None if text.is_empty() => return Ok((None, None)),
        None if is_icmp => parse_labeled("type=", text).map(|icmp_type| (Some(icmp_type), None)),
        None => None,
        // Neutron accepts a code only with a type, so the omitted type is 0.
        Some(("", code)) if is_icmp => parse_labeled("code=", code).map(|code| (Some(0), Some(code))),
        Some((first, last)) => {
            let (first_label, last_label) = if is_icmp { ("type=", "code=") } else { ("", "") };
            let range = parse_labeled(first_label, first).zip(parse_labeled(last_label, last));
            range.map(|(first, last)| (Some(first), Some(last)))
        }
    };
    range.context(if is_icmp { "expected type=N or type=N:code=N" } else { "expected FIRST:LAST, such as 22:22" })
}
