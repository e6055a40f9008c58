//! Tables for people and JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write as _};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use epochwall_client::types::Page;
use serde::Serialize;

use super::Context;

impl Context {
    /// Prints `value` as JSON, or else the text that `format_text` makes of it.
    pub fn print<T: Serialize>(&self, value: &T, format_text: impl FnOnce(&T) -> String) -> Result<()> {
        print_line(&if self.is_json { serde_json::to_string(value)? } else { format_text(value) })
    }

    pub fn print_page<T: Serialize, const N: usize>(
        &self,
        page: &Page<T>,
        header: [&str; N],
        format_row: impl Fn(&T) -> [String; N],
    ) -> Result<()> {
        self.print(page, |page| format_table(header, page.items.iter().map(format_row)))?;
        self.print_next_page_hint(page.next.as_ref());
        Ok(())
    }

    pub fn print_next_page_hint(&self, next: Option<&String>) {
        if let Some(next) = next.filter(|_| !self.is_json) {
            print_diagnostic(&format!("There are more items: use --after {next} or --all."));
        }
    }
}

static IS_OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// Discards `text` if the reader of standard output, such as `head`, has closed it. The command continues, so that its
/// exit code states the result of all of its work.
pub fn print_line(text: &str) -> Result<()> {
    match writeln!(io::stdout().lock(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => IS_OUTPUT_CLOSED.store(true, Ordering::Relaxed),
        result => result?,
    }
    Ok(())
}

/// Returns whether [`print_line`] has discarded text. A command that only prints, without end, stops then.
pub fn is_output_closed() -> bool {
    IS_OUTPUT_CLOSED.load(Ordering::Relaxed)
}

/// Unlike `eprintln!`, does not panic if standard error is closed.
pub fn print_diagnostic(text: &str) {
    let _ = writeln!(io::stderr().lock(), "{text}");
}

/// Keeps text from other users, such as a rack name, from controlling the terminal.
pub fn escape_control_characters(text: &str) -> String {
    text.chars().fold(String::with_capacity(text.len()), |mut escaped, character| {
        match character.is_control() {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
        escaped
    })
}

pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    align_columns(std::iter::once(header.map(str::to_owned)).chain(rows))
}

/// Formats one `name  value` line for each field.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    align_columns(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

fn align_columns<const N: usize>(rows: impl Iterator<Item = [String; N]>) -> String {
    // All cells share one buffer: a string for each would dominate the time of a list of 30,000 rows.
    let mut cells = String::new();
    // For each cell, its end offset in `cells` and its width in characters.
    let mut row_layouts = Vec::new();
    let mut widths = [0; N];
    for row in rows {
        row_layouts.push(std::array::from_fn::<_, N, _>(|column| {
            let start = cells.len();
            match row[column].contains(char::is_control) {
                true => cells.push_str(&escape_control_characters(&row[column])),
                false => cells.push_str(&row[column]),
            }
            let width = cells[start..].chars().count();
            widths[column] = widths[column].max(width);
            (cells.len(), width)
        }));
    }
    let padding = " ".repeat(widths.iter().max().map_or(0, |width| width + 2));
    let mut text = String::new();
    let mut start = 0;
    for row in row_layouts {
        for ((end, width), column_width) in row.into_iter().zip(widths) {
            text.push_str(&cells[start..end]);
            text.push_str(&padding[..column_width + 2 - width]);
            start = end;
        }
        text.truncate(text.trim_end_matches(' ').len());
        text.push('\n');
    }
    text.pop();
    text
}

pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

pub fn format_list(values: impl IntoIterator<Item = impl Display>) -> String {
    let values: Vec<_> = values.into_iter().map(|value| value.to_string()).collect();
    if values.is_empty() { "-".to_owned() } else { values.join(",") }
}

/// Formats `24310` as `24,310`.
pub fn format_count(count: usize) -> String {
    indicatif::HumanCount(count as u64).to_string()
}

/// Formats `1 VM`, `2 VMs`, `2 addresses` or `2 policies`.
pub fn format_quantity(count: usize, noun: &str) -> String {
    let (stem, ending) = match noun {
        _ if count == 1 => (noun, ""),
        "policy" => ("polic", "ies"),
        "address" => (noun, "es"),
        _ => (noun, "s"),
    };
    format!("{} {stem}{ending}", format_count(count))
}

pub fn format_time(unix_time_ms: u64) -> String {
    // A host may report any time, and formatting one after the year 9999 would fail.
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_time_ms.min(253_402_300_799_000));
    humantime::format_rfc3339_seconds(time).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_columns_and_escapes_control_characters() {
        let rows = [["host-10".to_owned(), "a\x1b[2J\n".to_owned()], ["h".to_owned(), String::new()]];
        assert_eq!(format_table(["ID", "RACK"], rows), "ID       RACK\nhost-10  a\\u{1b}[2J\\n\nh");
    }

    #[test]
    fn table_measures_cells_in_characters() {
        let rows = [["zürich".to_owned(), "1".to_owned()], [String::new(), "é".to_owned()]];
        assert_eq!(format_table(["RACK", "VMS"], rows), "RACK    VMS\nzürich  1\n        é");
    }
}
