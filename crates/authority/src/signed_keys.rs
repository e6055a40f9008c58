//! The public keys that an authority has signed. A new serial for a stolen key would undo its revocation, so none is signed twice.

use std::collections::HashSet;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochwall_policy::Id;
use epochwall_transport::certificates::{parse_certificate, read_certificates};

const FILE_NAME: &str = "signed-keys";

/// A file with one line for each key: the key in hexadecimal, and its node's id. It is locked while this value exists.
pub(crate) struct SignedKeys {
    path: PathBuf,
    file: File,
    keys: HashSet<String>,
}

impl SignedKeys {
    pub fn open(authority_directory: &Path) -> Result<Self> {
        let path = authority_directory.join(FILE_NAME);
        let open_file = || {
            let (mut file, mut text) =
                (File::options().read(true).append(true).create(true).open(&path)?, String::new());
            file.lock()?;
            file.read_to_string(&mut text)?;
            if !text.is_empty() && !text.ends_with('\n') {
                file.write_all(b"\n")?;
            }
            File::open(path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new(".")))?
                .sync_all()?;
            std::io::Result::Ok((
                file,
                text.lines().filter_map(|line| line.split_whitespace().next()).map(str::to_owned).collect(),
            ))
        };
        let (file, keys) =
            open_file().with_context(|| format!("cannot update the list of signed keys {}", path.display()))?;
        Ok(Self { path, file, keys })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.keys.contains(&format_key(key))
    }

    /// Adds the keys of the certificates of node `id` in the file `path`, if that is readable.
    pub fn record_certificates(&mut self, id: &Id, path: &Path) -> Result<()> {
        for der in read_certificates(path).unwrap_or_default() {
            let key = format_key(&parse_certificate(&der)?.public_key().subject_public_key.data);
            if !self.keys.contains(&key) {
                let result = self.file.write_all(format!("{key} {id}\n").as_bytes());
                result.with_context(|| format!("cannot write {}", self.path.display()))?;
                self.keys.insert(key);
            }
        }
        Ok(())
    }

    pub fn synchronize(&self) -> Result<()> {
        self.file.sync_data().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn format_key(key: &[u8]) -> String {
    key.iter().map(|byte| format!("{byte:02x}")).collect()
}
