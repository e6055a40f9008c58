//! Remembers on this machine a rollback without `--to` that has not succeeded, and the rollbacks that have.
//!
//! The store's history is the same for a repeat of that command and for a new rollback of a later write.

use std::path::PathBuf;
use std::{env, fs, io};

use anyhow::{Context as _, Result};
use epochwall_policy::Id;
use epochwall_state::HISTORY_LIMIT;
use epochwall_transport::certificates::{WriteMode, write_file};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct PendingRollback {
    pub undone_version: u64,
    pub restored_version: u64,
}

impl PendingRollback {
    /// The record of a run that has not read the history yet. No version is 0.
    pub const UNKNOWN: Self = Self { undone_version: 0, restored_version: 0 };
}

/// The file for one token and one policy or address set. `None` if the user has no state directory.
pub struct RollbackRecord(Option<PathBuf>);

impl RollbackRecord {
    pub fn new(token: &str, kind: &str, id: &Id) -> Self {
        let directory = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
        let directory = directory.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let key = digest(&SHA256, format!("{} {kind} {id}", token.trim()).as_bytes());
        let name: String = key.as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
        Self(directory.map(|directory| directory.join("epochwall/rollbacks").join(name)))
    }

    fn find_existing_path(&self) -> Option<&PathBuf> {
        self.0.as_ref().filter(|path| path.exists())
    }

    pub fn read_pending(&self) -> Result<Option<PendingRollback>> {
        let read_path = |path: &PathBuf| {
            let parse_file = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
            parse_file().with_context(|| format!("cannot read {}; use --to", path.display()))
        };
        self.find_existing_path().map(read_path).transpose()
    }

    pub fn write_pending(&self, pending: &PendingRollback) -> Result<()> {
        write_json(self.0.clone(), pending)
    }

    fn get_confirmed_path(&self) -> Option<PathBuf> {
        self.0.as_ref().map(|path| path.with_extension("confirmed"))
    }

    /// Returns the versions that successful rollbacks wrote. An unreadable file confirms none.
    pub fn read_confirmed_versions(&self) -> Vec<u64> {
        let bytes = self.get_confirmed_path().and_then(|path| fs::read(path).ok());
        bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
    }

    pub fn add_confirmed_version(&self, version: u64) -> Result<()> {
        let mut versions = self.read_confirmed_versions();
        versions.insert(0, version);
        versions.truncate(HISTORY_LIMIT);
        write_json(self.get_confirmed_path(), &versions)
    }

    pub fn remove_pending(&self) -> io::Result<()> {
        self.find_existing_path().map_or(Ok(()), fs::remove_file)
    }
}

fn write_json(path: Option<PathBuf>, value: &impl Serialize) -> Result<()> {
    let path = path.context("neither XDG_STATE_HOME nor HOME is set")?;
    let directory = path.parent().expect("the path ends with a file name");
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    write_file(&path, &serde_json::to_vec(value)?, 0o600, WriteMode::ReplaceDurably)
}
