//! Delimited text as spreadsheets save it: any common separator, title rows and empty rows.

use std::io::{Read, Take};

use az::Az;
use csv::{Reader, ReaderBuilder, StringRecord};

use super::{LineCounter, MAX_FILE_ENTRIES, ParseError};
use crate::{Direction, error::quote};

/// Columns of free text, which are not part of a rule.
pub(crate) const NOTE_COLUMNS: [&str; 5] = ["comment", "comments", "note", "notes", "remarks"];
const SEPARATORS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// The header must be among this many leading rows that are not empty.
const MAX_HEADER_ROW: usize = 20;
/// A row is the header if it has this many known column names.
const MIN_KNOWN_COLUMNS: usize = 3;

/// The limit on one row, with the blank lines before it.
const MAX_ROW_BYTES: u64 = 256 << 10;

pub(crate) struct Table<'a> {
    reader: Reader<Take<&'a [u8]>>,
    separator: u8,
    lines: LineCounter<'a>,
    row: StringRecord,
    /// The normalized column names; empty for a column without a name.
    pub columns: Vec<String>,
    /// The line of the current row, which is the header until [`Self::read_row`] is called.
    pub line: usize,
}

/// Lowercases a column name and joins its words with underscores.
pub(crate) fn normalize_column(name: &str) -> String {
    name.trim().to_lowercase().replace(|character: char| character == '-' || character.is_whitespace(), "_")
}

fn create_reader<R: Read>(input: R, separator: u8) -> Reader<R> {
    ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(input)
}

/// The reader accepts an open quote at the end of its input. Such a quote would absorb a further row.
fn ends_within_quotes(row: &[u8], separator: u8) -> bool {
    create_reader(row.chain(&b"\nrow"[..]), separator).into_byte_records().count() == 1
}

impl<'a> Table<'a> {
    /// Finds the separator and the header row by `known_columns`.
    pub fn open(text: &'a str, known_columns: &[&str]) -> Result<Self, ParseError> {
        let find_header = |separator| Self::find_header(text, separator, known_columns).transpose();
        // Under the wrong separator, a quote can make a row too long, so any success takes precedence.
        let table = SEPARATORS.into_iter().filter_map(find_header).min_by_key(Result::is_err).unwrap_or_else(|| {
            let names = known_columns.join(", ");
            Err(ParseError::new(1, format!("no header row; name the columns in the first row, from: {names}")))
        })?;
        let mut names: Vec<&String> = table.columns.iter().filter(|name| !name.is_empty()).collect();
        names.sort_unstable();
        match names.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(table.create_error(format!("column {} is repeated; give it once", quote(pair[0])))),
            None => Ok(table),
        }
    }

    fn find_header(text: &'a str, separator: u8, known_columns: &[&str]) -> Result<Option<Self>, ParseError> {
        let reader = create_reader(text.as_bytes().take(0), separator);
        let mut table = Self {
            reader,
            separator,
            lines: LineCounter::new(text),
            row: StringRecord::new(),
            columns: Vec::new(),
            line: 1,
        };
        let mut misplaced_rule_line = None;
        for _ in 0..MAX_HEADER_ROW {
            if !table.read_record()? {
                break;
            }
            table.columns = table.row.iter().map(normalize_column).collect();
            if table.columns.iter().filter(|name| known_columns.contains(&name.as_str())).count() >= MIN_KNOWN_COLUMNS {
                let reason = "a rule is above the header row; move the header to the top";
                return misplaced_rule_line.map_or(Ok(Some(table)), |line| Err(ParseError::new(line, reason)));
            }
            if Direction::ALL.iter().any(|direction| table.columns.iter().any(|cell| cell == direction.as_str())) {
                misplaced_rule_line.get_or_insert(table.line);
            }
        }
        Ok(None)
    }

    /// Advances to the next row that is not empty. Returns `false` at the end of the text.
    fn read_record(&mut self) -> Result<bool, ParseError> {
        loop {
            let offset = self.reader.position().byte().az::<usize>();
            let line_end_count = self.lines.text[offset..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
            self.line = self.lines.advance_to(offset + line_end_count);
            self.reader.get_mut().set_limit(MAX_ROW_BYTES);
            let has_record = self.reader.read_record(&mut self.row).map_err(|error| self.create_error(error))?;
            if self.reader.get_ref().limit() == 0 {
                let limit = MAX_ROW_BYTES >> 10;
                return Err(self.create_error(format!("the row exceeds {limit} KiB; check its quotes and line ends")));
            }
            if !has_record {
                return Ok(false);
            }
            if self.line > MAX_FILE_ENTRIES {
                return Err(self.create_error(format!("the file exceeds the limit of {MAX_FILE_ENTRIES} rows")));
            }
            let rest = &self.lines.text[offset..];
            if self.reader.position().byte().az::<usize>() == self.lines.text.len()
                && ends_within_quotes(rest, self.separator)
            {
                return Err(
                    self.create_error("the file ends within a cell; close its quote, unless the file is truncated")
                );
            }
            if !self.row.as_slice().trim().is_empty() {
                return Ok(true);
            }
        }
    }

    /// Advances to the next data row. Returns `false` at the end of the text.
    pub fn read_row(&mut self) -> Result<bool, ParseError> {
        if !self.read_record()? {
            return Ok(false);
        }
        for (index, cell) in self.row.iter().map(str::trim).enumerate() {
            // A quote that is never closed would otherwise absorb the following rules.
            let reason = if cell.contains(['\r', '\n']) {
                "spans several lines; close its quote or remove the line break"
            } else if !cell.is_empty() && self.columns.get(index).is_none_or(String::is_empty) {
                "has no column name; name the column, or check this row for an extra separator"
            } else {
                continue;
            };
            return Err(self.create_error(format!("cell {} ({}) {reason}", index + 1, quote(cell))));
        }
        // Even a blank surplus cell shows that the values before it have shifted.
        if self.row.len() > self.columns.len() {
            let (cell_count, column_count) = (self.row.len(), self.columns.len());
            return Err(self.create_error(format!(
                "the row has {cell_count} cells, and the header {column_count}; check this row for an extra separator"
            )));
        }
        Ok(true)
    }

    /// Returns the trimmed cell, or `None` if the row ends before `index`.
    pub fn get_cell(&self, index: usize) -> Option<&str> {
        self.row.get(index).map(str::trim)
    }

    pub fn create_error(&self, reason: impl std::fmt::Display) -> ParseError {
        ParseError::new(self.line, reason)
    }
}
