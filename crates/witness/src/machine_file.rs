//! Identifies the machine of a witness, so that the store can tell a restart from a second process elsewhere.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use epochwall_lease::MachineId;

const FILE_MODE: u32 = 0o600;

/// A file with a random number, which this process has locked.
pub(crate) struct MachineFile {
    pub machine: MachineId,
    _lock: Option<File>,
}

impl MachineFile {
    /// Creates the file and its directory if necessary.
    pub fn open(path: &Path) -> io::Result<Self> {
        lock_file(path).map_err(|error| {
            let remedy = match error.kind() {
                io::ErrorKind::WouldBlock => "stop the other process that runs with this certificate",
                _ => "set --renewal-directory to a writable directory that survives a reboot",
            };
            io::Error::new(error.kind(), format!("cannot lock the machine file {}: {error}; {remedy}", path.display()))
        })
    }

    /// Returns an id that no other process has.
    pub fn create_unshared() -> Self {
        Self { machine: rand::random(), _lock: None }
    }
}

fn lock_file(path: &Path) -> io::Result<MachineFile> {
    let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    std::fs::create_dir_all(directory)?;
    let mut file = File::options().read(true).append(true).create(true).mode(FILE_MODE).open(path)?;
    file.try_lock()?;
    let mut number = [0; size_of::<MachineId>()];
    if file.metadata()?.len() < number.len() as u64 {
        number = rand::random();
        file.set_len(0)?;
        file.write_all(&number)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
    } else {
        file.read_exact(&mut number)?;
    }
    // A copy of the file has another lock, so it must give another id.
    let metadata = file.metadata()?;
    let creation = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let machine = MachineId::from_le_bytes(number) ^ metadata.ino() ^ creation.map_or(0, |age| age.as_secs() << 32);
    Ok(MachineFile { machine, _lock: Some(file) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_holder_of_the_same_file_has_the_same_id() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path] = ["missing/original", "copy"].map(|name| directory.path().join(name));
        let first = MachineFile::open(&path).unwrap();
        let machine = first.machine;
        std::fs::copy(&path, &copy_path).unwrap();
        assert_ne!(MachineFile::open(&copy_path).unwrap().machine, machine);
        assert_eq!(MachineFile::open(&path).err().map(|error| error.kind()), Some(io::ErrorKind::WouldBlock));
        drop(first);
        assert_eq!(MachineFile::open(&path).unwrap().machine, machine);
    }
}
