//! The names of certificate and key files, and their atomic replacement.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

/// The file stem of an authority's certificate and key, which is therefore not available as a node id.
pub const AUTHORITY_NAME: &str = "ca";
pub const CERTIFICATE_FILE_MODE: u32 = 0o644;

pub fn get_certificate_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.pem"))
}

pub fn get_key_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.key"))
}

pub enum WriteMode {
    /// Synced, and refused if the file exists: an authority cannot be recreated.
    CreateDurably,
    /// Not synced: a node certificate can be issued again.
    Replace,
    /// Synced: a node whose first certificate has expired cannot start without its renewed one.
    ReplaceDurably,
}

/// Writes a temporary file and renames it, so that a running node never reads a partial file.
pub fn write_file(path: &Path, contents: &[u8], permissions: u32, mode: WriteMode) -> Result<()> {
    let write_and_rename = || {
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut file = NamedTempFile::new_in(directory)?;
        file.as_file().set_permissions(fs::Permissions::from_mode(permissions))?;
        file.write_all(contents)?;
        let is_durable = !matches!(mode, WriteMode::Replace);
        if is_durable {
            file.as_file().sync_all()?;
        }
        match mode {
            WriteMode::CreateDurably => file.persist_noclobber(path)?,
            WriteMode::Replace | WriteMode::ReplaceDurably => file.persist(path)?,
        };
        if is_durable {
            fs::File::open(directory)?.sync_all()?;
        }
        anyhow::Ok(())
    };
    write_and_rename().with_context(|| format!("cannot write {}", path.display()))
}
