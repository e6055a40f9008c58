//! The free text of a rule.

use std::{fmt, sync::Arc};

/// 1 to [`Description::MAX_BYTES`] bytes of any text. It has no effect on matching.
///
/// `Display` escapes control characters, so the result is safe for a terminal or a log line.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Description(Arc<str>);

impl Description {
    /// Enough for the 255 characters that AWS and Neutron allow, in any script.
    pub const MAX_BYTES: usize = 1024;

    /// Returns `None` for an empty `text`.
    ///
    /// # Errors
    /// `text` is too long.
    pub fn parse(text: &str) -> Result<Option<Self>, String> {
        if text.len() > Self::MAX_BYTES {
            return Err(format!("{} bytes exceed the limit of {} bytes; shorten it", text.len(), Self::MAX_BYTES));
        }
        Ok((!text.is_empty()).then(|| Self(text.into())))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Description {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // `escape_debug` also covers line separators and the marks that reorder text.
        self.0.split_inclusive(['"', '\'']).try_for_each(|part| {
            let text = part.strip_suffix(['"', '\'']).unwrap_or(part);
            write!(formatter, "{}{}", text.escape_debug(), &part[text.len()..])
        })
    }
}
