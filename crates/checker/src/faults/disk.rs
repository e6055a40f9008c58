//! Damages a stopped node's disk.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Truncates a random file under `directory`, or inverts one of its bytes.
pub fn damage_file(directory: &Path, random: &mut StdRng) -> Result<()> {
    let mut paths = list_nonempty_files(directory)?;
    paths.sort();
    let path = paths.choose(random).with_context(|| format!("{} has no file to damage", directory.display()))?;
    let mut bytes = fs::read(path)?;
    // Damage to the zeros of a preallocated file would often go unread.
    let offset = random.random_range(0..=bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0));
    let is_truncated = random.random();
    if is_truncated {
        bytes.truncate(offset);
    } else {
        bytes[offset] ^= 0xff;
    }
    eprintln!("{} {} at byte {offset}.", if is_truncated { "Truncating" } else { "Corrupting" }, path.display());
    Ok(fs::write(path, bytes)?)
}

fn list_nonempty_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            paths.extend(list_nonempty_files(&entry.path())?);
        } else if metadata.is_file() && metadata.len() > 0 {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}
