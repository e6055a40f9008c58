//! Rule files in YAML, JSON and CSV, and address files. Errors name the file, line, rule, field and fix.

mod addresses;
mod json;
mod spreadsheet;
pub(crate) mod table;
mod yaml;

use std::{
    fmt,
    fs::File,
    io::{self, Read},
    path::Path,
};

pub use addresses::{parse_addresses, read_address_file};
use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;

use crate::{
    RuleError, RuleSet,
    error::quote,
    fields::{RuleFields, check_input_rule},
    rule_set::RuleCollector,
};

/// The size limit of an input file.
pub const MAX_FILE_BYTES: u64 = 256 << 20;

/// The limit on a file's rows, JSON objects and arrays, group members and converted rules. Each of them needs far
/// more memory than its shortest text.
pub(crate) const MAX_FILE_ENTRIES: usize = 2_000_000;

/// The limit on the lines of one policy's file: 50 for each rule.
const MAX_POLICY_LINES: usize = 50 * crate::MAX_RULES_PER_POLICY;

const EMPTY_POLICY_HINT: &str = "for a policy without rules, use a JSON or YAML file that contains []";

/// The keys beside `rules` that `policy get --json` prints. They do not affect the rules.
const METADATA_KEYS: [&str; 5] = ["id", "version", "vm_count", "host_count", "source_revision"];

/// What can precede the first key of a JSON document.
const JSON_OPENING_CHARACTERS: [char; 6] = ['[', '{', ' ', '\t', '\r', '\n'];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Yaml,
    Json,
    Csv,
}

impl Format {
    /// Selects by extension, or by content for standard input and other extensions.
    fn select(path: &Path, text: &str) -> Self {
        match path.extension().map(|extension| extension.to_ascii_lowercase()).as_ref().and_then(|text| text.to_str()) {
            Some("yaml" | "yml") => Self::Yaml,
            Some("json") => Self::Json,
            Some("csv" | "tsv") => Self::Csv,
            // YAML's flow style also starts with a bracket, but has no quote before its first key.
            _ if is_json(text) && text.trim_start_matches(JSON_OPENING_CHARACTERS).starts_with('"') => Self::Json,
            // A YAML comment or description can look like a header.
            _ if spreadsheet::open_table(text).is_ok() && parse_policy(text, Self::Yaml).is_err() => Self::Csv,
            _ => Self::Yaml,
        }
    }
}

pub(crate) fn is_json(text: &str) -> bool {
    text.trim_start().starts_with(['{', '['])
}

/// Why a file's content was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {reason}")]
pub struct ParseError {
    /// 1-based.
    pub line: usize,
    pub reason: String,
}

impl ParseError {
    pub(crate) fn new(line: usize, reason: impl fmt::Display) -> Self {
        Self { line, reason: reason.to_string() }
    }
}

/// Reads the rules of one policy from `path`, or from standard input if `path` is `-`.
pub fn read_policy_file(path: &Path) -> anyhow::Result<RuleSet> {
    let text = read_text(path)?;
    parse_policy(&text, Format::select(path, &text)).with_context(|| format_path(path))
}

pub fn parse_policy(text: &str, format: Format) -> Result<RuleSet, ParseError> {
    // An empty file is usually the output of a failed command, and must not remove a policy's rules.
    if text.trim().is_empty() {
        return Err(ParseError::new(1, format!("the file is empty; {EMPTY_POLICY_HINT}")));
    }
    check_line_count(text)?;
    match format {
        Format::Yaml => yaml::parse_policy(text),
        Format::Json => json::parse_policy(text),
        Format::Csv => spreadsheet::parse_policy(text),
    }
}

/// Bounds the work on lines that hold no rule, such as comments.
pub(crate) fn check_line_count(text: &str) -> Result<(), ParseError> {
    if LineCounter::new(text).advance_to(text.len()) > MAX_POLICY_LINES {
        return Err(ParseError::new(
            MAX_POLICY_LINES,
            format!("the file exceeds the limit of {MAX_POLICY_LINES} lines"),
        ));
    }
    Ok(())
}

/// Reads UTF-8, or UTF-16 with a byte-order mark, from `path`, or from standard input if `path` is `-`.
///
/// Invalid bytes become U+FFFD, which only a description accepts.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let read_bytes = || {
        let reader: Box<dyn Read> =
            if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        reader.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file exceeds the limit of {} MiB", MAX_FILE_BYTES >> 20);
        ensure!(!bytes.starts_with(b"PK\x03\x04"), "this is a workbook or a ZIP archive; save the sheet as CSV");
        Ok(bytes)
    };
    Ok(encoding_rs::UTF_8.decode(&read_bytes().with_context(|| format_path(path))?).0.into_owned())
}

/// Parses a JSON document that holds several policies or groups.
pub fn parse_json_document<'a, T: Deserialize<'a>>(text: &'a str) -> anyhow::Result<T> {
    ensure!(
        text.bytes().filter(|byte| matches!(byte, b'{' | b'[')).count() <= MAX_FILE_ENTRIES,
        "the file exceeds the limit of {MAX_FILE_ENTRIES} objects and arrays; split it"
    );
    serde_json::from_str(text)
        .map_err(|error| anyhow!("{} at line {} column {}", json::format_reason(&error), error.line(), error.column()))
}

pub(crate) fn format_path(path: &Path) -> String {
    if path == Path::new("-") { "standard input".to_owned() } else { path.display().to_string() }
}

fn check_metadata_key(key: &str, line: usize) -> Result<(), ParseError> {
    let format_reason = || format!("unknown top-level field {}; put the list of rules under \"rules\"", quote(key));
    METADATA_KEYS.contains(&key).then_some(()).ok_or_else(|| ParseError::new(line, format_reason()))
}

/// Builds a set, and adds the source line to each error.
#[derive(Default)]
struct FileCollector {
    collector: RuleCollector,
    rule_lines: Vec<usize>,
}

impl FileCollector {
    /// `list_field_lines` returns each field's name and line; it is called only for an invalid rule.
    fn push_rule<N: AsRef<str>>(
        &mut self,
        fields: &RuleFields,
        line: usize,
        list_field_lines: impl FnOnce() -> Vec<(N, usize)>,
    ) -> Result<(), ParseError> {
        self.rule_lines.push(line);
        let result = fields.validate().and_then(|rule| {
            check_input_rule(&rule)?;
            self.collector.push_rule(&rule)
        });
        result.map_err(|error| {
            let is_refused =
                |name: &str| error.field.as_ref().is_some_and(|field| [name, &quote(name)].contains(&&**field));
            let field_line =
                list_field_lines().iter().rfind(|(name, _)| is_refused(name.as_ref())).map(|entry| entry.1);
            ParseError::new(field_line.unwrap_or(line), RuleError { index: None, ..error })
        })
    }

    fn finish(self) -> Result<RuleSet, ParseError> {
        let find_line = |error: &RuleError| error.index.map_or(1, |index| self.rule_lines[index as usize]);
        self.collector.finish().map_err(|error| ParseError::new(find_line(&error), error))
    }
}

/// Converts increasing byte offsets to line numbers, for LF, CRLF and CR line ends.
#[derive(Clone)]
struct LineCounter<'a> {
    text: &'a [u8],
    terminator: u8,
    offset: usize,
    line: usize,
}

impl<'a> LineCounter<'a> {
    fn new(text: &'a str) -> Self {
        Self { text: text.as_bytes(), terminator: if text.contains('\n') { b'\n' } else { b'\r' }, offset: 0, line: 1 }
    }

    fn advance_to(&mut self, offset: usize) -> usize {
        self.line += self.text[self.offset..offset].iter().filter(|&&byte| byte == self.terminator).count();
        self.offset = offset;
        self.line
    }

    /// `slice` must be part of the text.
    fn advance_to_slice(&mut self, slice: &str) -> usize {
        self.advance_to(slice.as_ptr().addr() - self.text.as_ptr().addr())
    }
}
