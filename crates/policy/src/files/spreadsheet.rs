//! CSV rule files: one rule per row, with the field names as the header.

use smol_str::{SmolStr, StrExt};

use super::{
    EMPTY_POLICY_HINT, FileCollector, ParseError,
    table::{NOTE_COLUMNS, Table},
};
use crate::{
    RuleError, RuleSet,
    error::quote,
    fields::{Field, RuleFields, Value},
    protocol,
};

/// Characters that editors substitute for the hyphen in a range.
const DASHES: [char; 7] = ['-', '\u{2010}', '\u{2011}', '\u{2012}', '\u{2013}', '\u{2014}', '\u{2212}'];

pub(super) fn open_table(text: &str) -> Result<Table<'_>, ParseError> {
    Table::open(text, &Field::ALL.map(|entry| entry.1))
}

pub(super) fn parse_policy(text: &str) -> Result<RuleSet, ParseError> {
    let mut table = open_table(text)?;
    let mut columns = Vec::new();
    for (index, name) in table.columns.iter().enumerate() {
        if let Some(field) = Field::from_name(name) {
            columns.push((index, field));
        } else if !name.is_empty() && !NOTE_COLUMNS.contains(&name.as_str()) {
            let (fields, notes) = (Field::join_names(), NOTE_COLUMNS.join(", "));
            return Err(
                table.create_error(format!("unknown column {}; the columns are {fields}, {notes}", quote(name)))
            );
        }
    }
    let header_line = table.line;
    let mut collector = FileCollector::default();
    while table.read_row()? {
        let fields = read_fields(&table, &columns).map_err(|error| table.create_error(error))?;
        collector.push_rule::<&str>(&fields, table.line, Vec::new)?;
    }
    if collector.rule_lines.is_empty() {
        return Err(ParseError::new(header_line, format!("no rules follow the header; {EMPTY_POLICY_HINT}")));
    }
    collector.finish()
}

fn read_fields(table: &Table, columns: &[(usize, Field)]) -> Result<RuleFields, RuleError> {
    let get_cell = |index| table.get_cell(index).unwrap_or_default();
    let mut fields = RuleFields::default();
    for &(index, field) in columns {
        // A set, a group or a description may be named `any`.
        let accepts_any = matches!(
            field,
            Field::Protocol
                | Field::Source
                | Field::Destination
                | Field::SourcePorts
                | Field::DestinationPorts
                | Field::IcmpType
                | Field::IcmpCode
        );
        let cell = get_cell(index);
        let is_any = accepts_any && cell.eq_ignore_ascii_case("any");
        if !cell.is_empty() && !is_any {
            fields.insert(field, Value::Text(normalize_cell(field, cell)));
        }
    }
    // A blank cell may be a forgotten value, so it is valid only where the protocol has no such field, or another
    // column gives the address.
    let are_blank =
        |group: [Field; 3]| columns.iter().all(|(index, field)| !group.contains(field) || get_cell(*index).is_empty());
    let is_blank_refused = |field| match field {
        Field::Protocol => true,
        Field::Source | Field::SourceSet | Field::SourceGroup => are_blank(Field::SOURCES),
        Field::Destination | Field::DestinationSet | Field::DestinationGroup => are_blank(Field::DESTINATIONS),
        Field::SourcePorts | Field::DestinationPorts => fields.get_protocol().is_some_and(protocol::has_ports),
        Field::IcmpType | Field::IcmpCode => fields.get_protocol().is_some_and(protocol::is_icmp),
        Field::Id | Field::Priority | Field::Direction | Field::Action | Field::Description | Field::Log => false,
    };
    match columns.iter().find(|&&(index, field)| get_cell(index).is_empty() && is_blank_refused(field)) {
        Some((_, field)) => {
            let reason = match field {
                Field::SourceSet | Field::SourceGroup => {
                    "the cell is blank; give a value, or write any in a source column"
                }
                Field::DestinationSet | Field::DestinationGroup => {
                    "the cell is blank; give a value, or write any in a destination column"
                }
                _ => "the cell is blank; give a value, or write any to match anything",
            };
            Err(RuleError::invalid_field(field.get_name(), None, reason).with_rule(fields.get_id()))
        }
        None => Ok(fields),
    }
}

fn normalize_cell(field: Field, cell: &str) -> SmolStr {
    if field == Field::Description {
        return cell.into();
    }
    // Data frames write a column of integers with blank cells as `22.0`.
    let is_text = field == Field::Id || Field::SOURCES.contains(&field) || Field::DESTINATIONS.contains(&field);
    let cell = cell.strip_suffix(".0").filter(|_| !is_text).unwrap_or(cell);
    match cell.split_once(DASHES) {
        Some((first, last)) if matches!(field, Field::SourcePorts | Field::DestinationPorts) => {
            [first.trim(), "-", last.trim()].into_iter().collect()
        }
        _ => cell.to_ascii_lowercase_smolstr(),
    }
}
