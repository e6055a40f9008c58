//! The bytes of a trailer: its fields in postcard, their length as a little-endian `u32`, and [`MARKER`].

use serde::{Deserialize, Serialize};

const MARKER: u8 = 0xe7;

/// One extension that is set.
#[derive(Serialize, Deserialize)]
pub(crate) struct Field {
    pub tag: u32,
    /// The number of extensions with this tag, set or not, that precede it in the base.
    pub occurrence: u32,
    /// Has a base and a trailer of its own.
    pub value: bytes::Bytes,
}

/// Appends nothing if `fields` is empty.
pub(crate) fn append_trailer(fields: &[Field], output: &mut Vec<u8>) {
    if fields.is_empty() {
        return;
    }
    let start = output.len();
    *output = postcard::to_extend(fields, std::mem::take(output)).expect("integers and bytes can be serialized");
    let length = u32::try_from(output.len() - start).expect("no message or record reaches 4 GiB");
    output.extend(length.to_le_bytes());
    output.push(MARKER);
}

/// Returns the base and the fields, if `bytes` end in a trailer.
pub(crate) fn split_trailer(bytes: &[u8]) -> Option<(&[u8], Vec<Field>)> {
    let (bytes, length) = bytes.strip_suffix(&[MARKER])?.split_last_chunk()?;
    let (base, fields) = bytes.split_at(bytes.len().checked_sub(u32::from_le_bytes(*length) as usize)?);
    match postcard::take_from_bytes(fields) {
        Ok((fields, [])) => Some((base, fields)),
        _ => None,
    }
}
