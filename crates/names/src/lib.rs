//! Resolves `host:port` names for every role and for the flow log.
//!
//! A lookup runs on a thread of its own, so no caller waits for a name server, and a caller that times out does not discard
//! the answer. A name keeps its last addresses while a lookup is pending or fails.

#![forbid(unsafe_code)]

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Beyond this many names, the least recently resolved one without a [`Name`] in use is forgotten.
const NAME_LIMIT: usize = 4_096;
/// A failed lookup is repeated after this long, whatever age its caller accepts.
const RETRY_DELAY: Duration = Duration::from_secs(1);

static SHARED_CACHE: LazyLock<NameCache> =
    LazyLock::new(|| NameCache::new(|name| name.to_socket_addrs().map(Vec::from_iter)));

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// The last addresses of each name, as one process passes them to its successor.
pub type SavedAddresses = BTreeMap<String, Vec<SocketAddr>>;

/// Clones share the names.
#[derive(Clone)]
pub struct NameCache {
    lookup: Arc<Lookup>,
    names: Arc<Mutex<HashMap<String, Name>>>,
}

impl NameCache {
    /// `lookup` may block.
    pub fn new(lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { lookup: Arc::new(lookup), names: Arc::default() }
    }

    /// Returns the process's cache, which uses the system's resolver.
    pub fn get_shared() -> &'static Self {
        &SHARED_CACHE
    }

    /// Starts no lookup. A literal address never needs one, and is not cached.
    pub fn get_name(&self, text: &str) -> Name {
        let create_name = |addresses: Vec<SocketAddr>| {
            let lookup = addresses.is_empty().then(|| self.lookup.clone());
            let state = Mutex::new(NameState { addresses, ..NameState::default() });
            Name(Arc::new(SharedName { text: text.to_owned(), lookup, state }))
        };
        if let Ok(address) = text.parse() {
            return create_name(vec![address]);
        }
        let mut names = self.names.lock();
        if let Some(name) = names.get(text) {
            return name.clone();
        }
        if names.len() >= NAME_LIMIT {
            let unused_names = names.iter().filter(|(_, name)| Arc::strong_count(&name.0) == 1);
            let oldest_name = unused_names.min_by_key(|(_, name)| name.0.state.lock().finished_at);
            oldest_name.map(|(text, _)| text.clone()).and_then(|text| names.remove(&text));
        }
        names.entry(text.to_owned()).or_insert(create_name(Vec::new())).clone()
    }

    pub fn save_addresses(&self) -> SavedAddresses {
        let names = self.names.lock();
        let entries = names.iter().map(|(text, name)| (text.clone(), name.list_addresses()));
        entries.filter(|(_, addresses)| !addresses.is_empty()).collect()
    }

    /// The addresses are used until this process has resolved their name.
    pub fn inherit_addresses(&self, saved: SavedAddresses) {
        for (text, addresses) in saved {
            let name = self.get_name(&text);
            let mut state = name.0.state.lock();
            if state.addresses.is_empty() {
                state.addresses = addresses;
            }
        }
    }
}

#[derive(Default)]
struct NameState {
    /// In the order of preference.
    addresses: Vec<SocketAddr>,
    /// The start of the pending lookup.
    pending_since: Option<Instant>,
    /// The end of the last lookup.
    finished_at: Option<Instant>,
    /// The error of the last lookup.
    error: Option<(io::ErrorKind, String)>,
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
}

struct SharedName {
    text: String,
    /// `None` for a literal address.
    lookup: Option<Arc<Lookup>>,
    state: Mutex<NameState>,
}

/// One `host:port`. Only [`Self::wait_for_lookup`] blocks.
#[derive(Clone)]
pub struct Name(Arc<SharedName>);

impl Name {
    /// Returns the last addresses, in the order of preference.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.0.state.lock().addresses.clone()
    }

    /// Like [`Self::list_addresses`], but returns the last lookup's error if there are none.
    pub fn require_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let state = self.0.state.lock();
        if !state.addresses.is_empty() {
            return Ok(state.addresses.clone());
        }
        let (kind, reason) = state.error.clone().unwrap_or((io::ErrorKind::TimedOut, "no answer yet".to_owned()));
        Err(io::Error::new(kind, format!("cannot resolve {}: {reason}", self.0.text)))
    }

    /// Starts a lookup, unless one is pending or the last ended less than `max_age` ago. Returns the start of the pending one.
    pub fn refresh_addresses(&self, max_age: Duration) -> Option<Instant> {
        let (lookup, mut state) = (self.0.lookup.as_ref()?, self.0.state.lock());
        let max_age = if state.error.is_some() { max_age.min(RETRY_DELAY) } else { max_age };
        if state.pending_since.is_none() && state.finished_at.is_none_or(|time| time.elapsed() >= max_age) {
            let (name, lookup) = (self.clone(), lookup.clone());
            let run_lookup = move || name.finish_lookup(lookup(&name.0.text));
            match std::thread::Builder::new().name("resolver".into()).spawn(run_lookup) {
                Ok(_) => state.pending_since = Some(Instant::now()),
                Err(error) => state.error = Some((error.kind(), format!("cannot start a thread: {error}"))),
            }
        }
        state.pending_since
    }

    /// Runs `callback` on the resolver's thread once the pending lookup has ended, or at once if none is pending.
    pub fn call_after_lookup(&self, callback: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        if state.pending_since.is_some() {
            return state.callbacks.push(Box::new(callback));
        }
        drop(state);
        callback();
    }

    /// Blocks until the pending lookup, if any, has ended, or for `timeout`.
    pub fn wait_for_lookup(&self, timeout: Duration) {
        let (sender, receiver) = mpsc::channel::<()>();
        self.call_after_lookup(move || drop(sender));
        let _ = receiver.recv_timeout(timeout);
    }

    /// Makes `address` the last in the order of preference.
    pub fn demote_address(&self, address: SocketAddr) {
        self.0.state.lock().addresses.sort_by_key(|other| *other == address);
    }

    fn finish_lookup(&self, result: io::Result<Vec<SocketAddr>>) {
        let result =
            result.and_then(|list| if list.is_empty() { Err(io::ErrorKind::NotFound.into()) } else { Ok(list) });
        if let Err(error) = &result {
            tracing::debug!(name = self.0.text, %error, "cannot resolve a name");
        }
        let mut state = self.0.state.lock();
        (state.pending_since, state.finished_at) = (None, Some(Instant::now()));
        state.error = result.as_ref().err().map(|error| (error.kind(), error.to_string()));
        if let Ok(mut addresses) = result {
            // New addresses come first. The others keep their order, so that a demotion lasts.
            addresses.sort_by_key(|address| state.addresses.iter().position(|known| known == address));
            state.addresses = addresses;
        }
        let callbacks = std::mem::take(&mut state.callbacks);
        drop(state);
        callbacks.into_iter().for_each(|callback| callback());
    }
}
