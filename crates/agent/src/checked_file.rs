//! A file that holds one encoded value after its digest, and is replaced as a whole.

use std::path::Path;

use epochwall_protocol::compute_digest;
use epochwall_transport::certificates::{WriteMode, write_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FILE_MODE: u32 = 0o600;

pub fn write_value(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_value_with_mode(path, value, WriteMode::ReplaceDurably)
}

#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
pub fn write_value_with_mode(path: &Path, value: &impl Serialize, mode: WriteMode) -> anyhow::Result<()> {
    let bytes = epochwall_encoding::encode(value);
    write_file(path, &[&compute_digest(&bytes), &bytes[..]].concat(), FILE_MODE, mode)
}

/// Returns `None` for a missing or damaged file.
#[allow(clippy::disallowed_methods, reason = "it precedes the session, or the commit point of a takeover")]
pub fn read_value<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let content = std::fs::read(path).ok()?;
    let (digest, bytes) = content.split_first_chunk()?;
    (compute_digest(bytes) == *digest).then(|| epochwall_encoding::decode(bytes).ok())?
}
