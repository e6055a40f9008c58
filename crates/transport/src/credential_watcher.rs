//! Reloads a node's credentials when their directories change, so that an idle node polls no file.
//!
//! It uses `F_NOTIFY`, and not inotify, of which a user gets only 128 instances by default.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};

use crate::{Endpoint, TransportConfig};

/// The least time between two checks, and so the most until a change is noticed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// `DN_MODIFY | DN_CREATE | DN_DELETE | DN_RENAME | DN_ATTRIB`. Without `DN_MULTISHOT`, a watch raises SIGIO once.
const EVENT_MASK: libc::c_int = 0x3e;

impl Endpoint {
    /// Never returns. It polls while a directory cannot be watched. It reads files, so it can block.
    pub async fn watch_credentials(self) {
        // The handler must precede the first watch, because SIGIO ends a process by default.
        let mut events = signal(SignalKind::io()).ok();
        let mut reloads = self.subscribe_to_reloads();
        loop {
            let directories = list_directories(self.credentials.get_config());
            let watch_all = || directories.iter().map(|path| watch_directory(path)).collect::<io::Result<Vec<_>>>();
            let watches = events.as_mut().and_then(|events| Some((events, watch_all().ok()?)));
            self.credentials.get_current();
            tokio::time::sleep(CHECK_INTERVAL).await;
            if let Some((events, _watches)) = watches {
                tokio::select! {
                    _ = events.recv() => {}
                    _ = reloads.changed() => {}
                }
            }
        }
    }
}

/// Returns the directory of each file that an operator replaces, and that of its target if it is a symbolic link.
fn list_directories(config: &TransportConfig) -> BTreeSet<PathBuf> {
    let paths = [&config.ca_file, &config.certificate_file, &config.key_file].into_iter();
    let paths = paths.flat_map(|path| [std::path::absolute(path), path.canonicalize()]).flatten();
    paths.filter_map(|path| path.parent().map(Path::to_owned)).collect()
}

/// The watch ends with the returned file.
#[allow(unsafe_code)]
fn watch_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path)?;
    for (command, argument) in [(libc::F_SETOWN, std::process::id().cast_signed()), (libc::F_NOTIFY, EVENT_MASK)] {
        // SAFETY: the descriptor is open, and both commands take an integer.
        if unsafe { libc::fcntl(directory.as_raw_fd(), command, argument) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(directory)
}
