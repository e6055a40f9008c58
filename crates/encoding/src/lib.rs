//! The encoding of messages, log entries and stored records, and the one way to add a field to any of them.
//!
//! An encoded value is its *base* in postcard, which cannot skip a field that it does not know, and an optional *trailer*.
//! A field of type [`Extension`] takes no byte of the base, wherever it is nested. If it is set, the trailer holds its tag and
//! its value. So every earlier encoding stays valid, and a reader skips the tags that it does not know.
//!
//! A reader that skips a field also omits it from what it forwards or stores. A field that must not be lost therefore
//! needs a feature level.

#![forbid(unsafe_code)]

mod encoded;
mod extension;
pub mod tags;
mod trailer;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::encoded::Encoded;
pub use self::extension::Extension;
use self::extension::{collect_fields, supply_fields};
use self::trailer::{append_trailer, split_trailer};

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
    #[error("{0} trailing bytes")]
    TrailingBytes(usize),
}

/// Appends the base of `value` and its trailer to `output`, and returns the length of `output` without the trailer.
///
/// # Panics
/// If postcard cannot represent `T`, as with `#[serde(flatten)]`, which is a defect of that type.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) -> usize {
    let (result, fields) = collect_fields(|| postcard::to_extend(value, std::mem::take(output)));
    *output = result.expect("the type must be postcard-compatible");
    let base_end = output.len();
    append_trailer(&fields, output);
    base_end
}

/// Returns the base of `value` and its trailer. It panics like [`encode_into`].
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(128);
    encode_into(value, &mut output);
    output
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    // A base can end in bytes that resemble a trailer. Where the base ends decides, and no extension affects that.
    let with_trailer = split_trailer(bytes).map(|(base, fields)| supply_fields(fields, || decode_base(base)));
    match with_trailer {
        Some(Ok(value)) => Ok(value),
        Some(Err(error)) => supply_fields(Vec::new(), || decode_base(bytes)).map_err(|_| error),
        None => supply_fields(Vec::new(), || decode_base(bytes)),
    }
}

/// Decodes a base without a trailer from the start of `bytes`, and returns the bytes after it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    Ok(supply_fields(Vec::new(), || postcard::take_from_bytes(bytes))?)
}

fn decode_base<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}
