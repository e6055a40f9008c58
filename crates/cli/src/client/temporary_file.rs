//! A file that gets its name only once it is complete, so that no signal leaves a part of it behind.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::NamedTempFile;

const DESCRIPTOR_DIRECTORY: &str = "/proc/self/fd";

/// Only its owner can read it.
pub enum TemporaryFile {
    Unnamed {
        file: File,
        directory: PathBuf,
    },
    /// For a file system without `O_TMPFILE`, such as NFS, or a system without `/proc`.
    Named(NamedTempFile),
}

impl TemporaryFile {
    pub fn create_in(directory: &Path) -> io::Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        match rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR) {
            Ok(descriptor) if Path::new(DESCRIPTOR_DIRECTORY).is_dir() => {
                Ok(Self::Unnamed { file: descriptor.into(), directory: directory.to_owned() })
            }
            _ => NamedTempFile::new_in(directory).map(Self::Named),
        }
    }

    pub fn clone_file(&self) -> io::Result<File> {
        match self {
            Self::Unnamed { file, .. } => file.try_clone(),
            Self::Named(named) => named.reopen(),
        }
    }

    /// Replaces `path` atomically.
    pub fn persist_as(self, path: &Path) -> io::Result<()> {
        let temporary_path = match self {
            Self::Named(named) => named.into_temp_path(),
            // A link cannot replace a file, so a rename follows it.
            Self::Unnamed { file, directory } => {
                let source = format!("{DESCRIPTOR_DIRECTORY}/{}", file.as_raw_fd());
                let link_file =
                    |target: &Path| Ok(rustix::fs::linkat(CWD, &source, CWD, target, AtFlags::SYMLINK_FOLLOW)?);
                tempfile::Builder::new().make_in(directory, link_file)?.into_temp_path()
            }
        };
        Ok(temporary_path.persist(path)?)
    }
}
