//! Damages or fills a node's disk.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::sys::signal::{SigSet, Signal};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

const MAX_FREE_BYTES: u64 = 8192;

/// Truncates a random file under `directory`, or inverts one of its bytes.
pub fn damage_file(directory: &Path, random: &mut StdRng) -> Result<()> {
    let mut paths = list_nonempty_files(directory)?;
    paths.sort();
    let path = paths.choose(random).with_context(|| format!("{} has no file to damage", directory.display()))?;
    let mut bytes = fs::read(path)?;
    // Damage to the zeros of a preallocated file would often go unread.
    let offset = random.random_range(0..=find_last_written_offset(&bytes));
    let is_truncated = random.random();
    if is_truncated {
        bytes.truncate(offset);
    } else {
        bytes[offset] ^= 0xff;
    }
    eprintln!("{} {} at byte {offset}.", if is_truncated { "Truncating" } else { "Corrupting" }, path.display());
    Ok(fs::write(path, bytes)?)
}

/// Makes a write past `RLIMIT_FSIZE` fail instead of ending the process, in all that this thread starts from now on.
pub fn block_file_size_signal() -> Result<()> {
    Ok(SigSet::from(Signal::SIGXFSZ).thread_block()?)
}

/// Returns a file size limit that either refuses every write, or tears one of the next writes under `directory`.
pub fn choose_file_size_limit(directory: &Path, random: &mut StdRng) -> u64 {
    // The node is running, and may remove a file meanwhile.
    let find_write_offset = || {
        let paths = list_nonempty_files(directory).ok()?.into_iter();
        let (_, path) = paths.filter_map(|path| Some((path.metadata().ok()?.modified().ok()?, path))).max()?;
        Some(find_last_written_offset(&fs::read(path).ok()?) as u64)
    };
    let (is_torn, free_bytes) = (random.random_bool(0.7), random.random_range(0..MAX_FREE_BYTES));
    is_torn.then(find_write_offset).flatten().map_or(0, |offset| offset + free_bytes)
}

/// Makes the process's writes fail from offset `limit` on, in every file.
pub fn limit_file_size(pid: u32, limit: u64) -> Result<()> {
    let limits = Rlimit { current: Some(limit), maximum: Some(limit) };
    let target = Pid::from_raw(pid.cast_signed()).context("the pid is 0")?;
    prlimit(Some(target), Resource::Fsize, limits).with_context(|| format!("cannot limit process {pid}"))?;
    Ok(())
}

fn find_last_written_offset(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0)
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
