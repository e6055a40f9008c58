//! A file that may be renamed, removed or truncated at any time, on a disk that may fill up.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, fcntl_setfl};

use crate::json::LineDestination;

pub(crate) struct FileOutput {
    path: PathBuf,
    file: Option<File>,
}

impl FileOutput {
    /// Fails only if this process can never open `path`.
    pub fn new(path: &Path) -> io::Result<Self> {
        let is_permanent = |error: &io::Error| {
            use ErrorKind::{InvalidFilename, IsADirectory, NotADirectory, NotFound, PermissionDenied};
            matches!(error.kind(), NotFound | PermissionDenied | IsADirectory | NotADirectory | InvalidFilename)
        };
        match open_file(path) {
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => Err(io::Error::new(
                error.kind(),
                format!(
                    "{error}; the package's unit can write only to /var/log/epochwall, and a reload keeps the mounts of \
                     the agent's last start, so a changed unit needs `systemctl restart epochwall-agent`"
                ),
            )),
            Err(error) if is_permanent(&error) => Err(error),
            // The file may be another process's until this one writes.
            _ => Ok(Self { path: path.to_owned(), file: None }),
        }
    }

    fn is_rotated(&self, file: &File) -> bool {
        let identify = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|found| (found.dev(), found.ino()));
        identify(fs::metadata(&self.path)) != identify(file.metadata())
    }
}

/// Opening a pipe without a reader fails, and does not block.
fn open_file(path: &Path) -> io::Result<File> {
    let flags = OFlags::NONBLOCK.bits().cast_signed();
    let file = File::options().append(true).create(true).mode(0o640).custom_flags(flags).open(path)?;
    fcntl_setfl(&file, OFlags::APPEND)?;
    Ok(file)
}

/// A process that was killed during a write leaves such a file.
fn ends_within_line(path: &Path, length: u64) -> bool {
    let mut last_byte = [0];
    length > 0
        && File::open(path).and_then(|file| file.read_exact_at(&mut last_byte, length - 1)).is_ok()
        && last_byte != *b"\n"
}

impl LineDestination for FileOutput {
    type Stream = File;

    fn open_stream(&mut self) -> io::Result<&mut File> {
        if let Some(file) = self.file.take().filter(|file| !self.is_rotated(file)) {
            return Ok(self.file.insert(file));
        }
        let mut file = open_file(&self.path)?;
        if ends_within_line(&self.path, file.metadata()?.len()) {
            file.write_all(b"\n")?;
        }
        Ok(self.file.insert(file))
    }

    fn abandon_line(&mut self, partial_length: usize) {
        let Some(file) = self.file.take().filter(|_| partial_length > 0) else { return };
        let length = file.metadata().map_or(0, |metadata| metadata.len());
        // If this fails, the next stream ends the line.
        let _ = length.checked_sub(partial_length as u64).map(|length| file.set_len(length));
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Runs itself again in a mount namespace of its own.
    #[test]
    fn a_file_on_a_read_only_mount_is_refused() {
        const DIRECTORY_VARIABLE: &str = "EPOCHWALL_TEST_READ_ONLY_DIRECTORY";
        if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
            let error = FileOutput::new(&Path::new(&directory).join("flows.jsonl")).err().unwrap();
            return assert!(error.to_string().contains("systemctl restart"), "{error}");
        }
        let directory = tempfile::tempdir().unwrap();
        let run_with_mount = |program: &Path| {
            let script = format!(
                "mount -t tmpfs -o ro none \"${DIRECTORY_VARIABLE}\" && exec \"$0\" a_file_on_a_read_only_mount"
            );
            let mut command = Command::new("unshare");
            command.args(["-rm", "sh", "-c", &script]).arg(program).env(DIRECTORY_VARIABLE, directory.path());
            command.status().is_ok_and(|status| status.success())
        };
        if !run_with_mount(Path::new("true")) {
            return eprintln!("skipped: this user cannot mount a tmpfs in a mount namespace");
        }
        assert!(run_with_mount(&std::env::current_exe().unwrap()));
    }
}
