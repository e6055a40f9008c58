//! The revoked serial numbers, and the live links that a revocation must close.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, thread};

use parking_lot::Mutex;

use crate::certificates::{CERTIFICATE_FILE_MODE, WriteMode, write_file};
use crate::connection::Connection;
use crate::{Identity, TransportError, normalize_serial};

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(10);

/// One lock covers both the set and the links, so a revocation cannot miss a link that is being established.
#[derive(Clone)]
pub(crate) struct LinkRegistry(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Only grows, because lists of different ages arrive in any order.
    revoked_serials: BTreeSet<String>,
    provisional_serials: HashSet<String>,
    /// This node's serial number on every link, once its certificate has been rotated.
    rotated_serial: Option<String>,
    /// Holds `revoked_serials`, one per line.
    path: PathBuf,
    /// Whether a thread is writing the file.
    is_saving: bool,
    links: HashMap<u64, (Identity, Arc<Connection>)>,
    next_key: u64,
}

/// Removes a link from the registry when dropped.
pub(crate) struct Registration {
    registry: LinkRegistry,
    key: u64,
}

impl LinkRegistry {
    /// Starts with the serial numbers that earlier processes saved at `path`.
    pub(crate) fn load(path: PathBuf) -> Result<Self, TransportError> {
        let create_error = |reason: String| TransportError::InvalidFile { path: path.clone(), reason };
        let text = match fs::read_to_string(&path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => String::new(),
            outcome => outcome.map_err(|error| create_error(error.to_string()))?,
        };
        let parse_line = |line| {
            normalize_serial(line).ok_or_else(|| create_error(format!("{line:.80?} is not a revoked serial number")))
        };
        let revoked_serials = text.lines().map(parse_line).collect::<Result<_, _>>()?;
        Ok(Self(Arc::new(Mutex::new(State { revoked_serials, path, ..State::default() }))))
    }

    pub(crate) fn check_peer(&self, peer: &Identity) -> Result<(), TransportError> {
        self.0.lock().check_peer(peer)
    }

    pub(crate) fn register_link(
        &self,
        own_serial: &str,
        peer: &Identity,
        connection: &Arc<Connection>,
    ) -> Result<Registration, TransportError> {
        let mut state = self.0.lock();
        state.check_peer(peer)?;
        if state.rotated_serial.as_ref().is_some_and(|serial| serial != own_serial) {
            return Err(TransportError::CertificateRotated);
        }
        let key = state.next_key;
        state.next_key += 1;
        state.links.insert(key, (peer.clone(), Arc::clone(connection)));
        Ok(Registration { registry: self.clone(), key })
    }

    pub(crate) fn list_revoked_serials(&self) -> Vec<String> {
        self.0.lock().revoked_serials.iter().cloned().collect()
    }

    pub(crate) fn set_revoked_serials(&self, serials: HashSet<String>) {
        let serials: HashSet<String> = serials.into_iter().filter_map(|serial| normalize_serial(&serial)).collect();
        let mut state = self.0.lock();
        let previous_count = state.revoked_serials.len();
        state.revoked_serials.extend(serials);
        if state.revoked_serials.len() == previous_count {
            return;
        }
        state.close_revoked_links();
        if !state.is_saving {
            // The caller's thread renews leases, and must not wait for the disk.
            let registry = Arc::downgrade(&self.0);
            let thread = thread::Builder::new().name("revocations".to_owned()).spawn(move || save_serials(&registry));
            state.is_saving = thread.inspect_err(|error| tracing::warn!(%error, "cannot save the revocations")).is_ok();
        }
    }

    /// Closes every link. Peers know a link by the serial number of its handshake, so a revocation of `own_serial` would miss it.
    pub(crate) fn record_rotation(&self, own_serial: &str) {
        let mut state = self.0.lock();
        state.rotated_serial = Some(own_serial.to_owned());
        state.links.values().for_each(|(_, connection)| drop(connection.close(TransportError::CertificateRotated)));
    }

    pub(crate) fn set_provisional_serials(&self, serials: HashSet<String>) {
        let mut state = self.0.lock();
        state.provisional_serials = serials.iter().filter_map(|serial| normalize_serial(serial)).collect();
        state.close_revoked_links();
    }
}

/// Returns once the file holds every revoked serial number, or the registry is dropped.
fn save_serials(registry: &Weak<Mutex<State>>) {
    let mut saved_count = 0;
    while let Some(registry) = registry.upgrade() {
        let mut state = registry.lock();
        state.is_saving = state.revoked_serials.len() != saved_count;
        if !state.is_saving {
            return;
        }
        let (path, serial_count) = (state.path.clone(), state.revoked_serials.len());
        let text: String = state.revoked_serials.iter().flat_map(|serial| [serial, "\n"]).collect();
        drop(state);
        let created = path.parent().map_or(Ok(()), fs::create_dir_all).map_err(anyhow::Error::from);
        match created
            .and_then(|()| write_file(&path, text.as_bytes(), CERTIFICATE_FILE_MODE, WriteMode::ReplaceDurably))
        {
            Ok(()) => saved_count = serial_count,
            Err(error) => {
                tracing::warn!("cannot save the revocations, so a restart would forget them: {error:#}");
                drop(registry);
                thread::sleep(SAVE_RETRY_DELAY);
            }
        }
    }
}

impl State {
    fn close_revoked_links(&self) {
        for (peer, connection) in self.links.values() {
            if let Err(error) = self.check_peer(peer) {
                connection.close(error);
            }
        }
    }

    fn check_peer(&self, peer: &Identity) -> Result<(), TransportError> {
        if self.revoked_serials.contains(&peer.serial) || self.provisional_serials.contains(&peer.serial) {
            return Err(TransportError::PeerRevoked(peer.clone()));
        }
        Ok(())
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.lock().links.remove(&self.key);
    }
}
