//! Validated identifiers of rules, policies, VMs, tenants and nodes.

use std::{borrow::Borrow, cell::Cell, fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smol_str::SmolStr;

use crate::error::quote;

pub(crate) const ID_SYNTAX: &str =
    "use 1 to 128 characters from a-z, 0-9, '.', '_' and '-', starting with a letter or digit";

/// An identifier matching `[a-z0-9][a-z0-9._-]{0,127}`. Cloning is O(1).
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(SmolStr);

/// The text is not a valid [`Id`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid id {0}: {ID_SYNTAX}")]
pub struct IdError(String);

#[expect(clippy::cast_possible_truncation, reason = "the value fits, and a constant cannot call `az`")]
const IS_ID_BYTE: [bool; 256] = {
    let mut table = [false; 256];
    let mut byte = 0;
    while byte < table.len() {
        table[byte] = matches!(byte as u8, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_' | b'-');
        byte += 1;
    }
    table
};

thread_local! {
    static HAS_CREATED_LONG_ID: Cell<bool> = const { Cell::new(false) };
}

impl Id {
    /// The maximum length in bytes.
    pub const MAX_LENGTH: usize = 128;
    /// The maximum length of a node's id, and of every id that release 0.3 decodes. A longer id is called long.
    pub const MAX_SHORT_LENGTH: usize = 63;

    pub fn new(text: &str) -> Result<Self, IdError> {
        if !Self::is_valid(text.as_bytes()) {
            return Err(IdError(quote(text)));
        }
        if text.len() > Self::MAX_SHORT_LENGTH {
            HAS_CREATED_LONG_ID.set(true);
        }
        Ok(Self(SmolStr::new(text)))
    }

    /// Returns the result of `parse`, and whether it created a long id from text, in a field of any type.
    pub fn detect_long_ids<T>(parse: impl FnOnce() -> T) -> (T, bool) {
        HAS_CREATED_LONG_ID.set(false);
        (parse(), HAS_CREATED_LONG_ID.get())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub(crate) fn is_valid(bytes: &[u8]) -> bool {
        bytes.len() <= Self::MAX_LENGTH
            && bytes.first().is_some_and(u8::is_ascii_alphanumeric)
            && bytes.iter().all(|&byte| IS_ID_BYTE[usize::from(byte)])
    }

    /// `text` must already have passed [`Self::is_valid`].
    pub(crate) fn from_validated(text: &str) -> Self {
        Self(SmolStr::new(text))
    }
}

impl FromStr for Id {
    type Err = IdError;

    fn from_str(text: &str) -> Result<Self, IdError> {
        Self::new(text)
    }
}

impl Borrow<str> for Id {
    fn borrow(&self) -> &str {
        self.as_str()
    }
}

impl AsRef<str> for Id {
    fn as_ref(&self) -> &str {
        self.as_str()
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct IdVisitor;
        impl de::Visitor<'_> for IdVisitor {
            type Value = Id;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an id string")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
                Id::new(text).map_err(E::custom)
            }
        }
        deserializer.deserialize_str(IdVisitor)
    }
}
