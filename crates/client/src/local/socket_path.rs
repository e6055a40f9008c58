//! Reaches a Unix socket whose path may exceed the 107 bytes that a socket address holds.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

pub struct SocketPath {
    directory: File,
    name: OsString,
}

impl SocketPath {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let (directory, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Self { directory: File::open(directory)?, name: name.to_owned() })
    }

    /// The result is valid while `self` lives.
    pub fn get_short_path(&self) -> PathBuf {
        Path::new(&format!("/proc/self/fd/{}", self.directory.as_raw_fd())).join(&self.name)
    }
}
