//! Answers the relays' fetches of bodies. Any store node does, so that they spare the leader.

use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_encoding::{Encoded, Extension};
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::messages::{Body, BodyKey, RelayToAgent, StoreToRelay, encode_refusal};
use epochwall_protocol::revocations::VersionedRecord;
use epochwall_state::{Collection, Policy, Tables, Versioned};

use super::Replica;
use super::views::build_body_key;

/// Encoding this many rules or prefixes, or comparing two versions of them, takes about 0.1 ms.
const COSTLY_ITEM_COUNT: usize = 4_096;

/// A fetch with a reference to its data. Building the answer takes time in proportion to the content, and needs no lock.
#[derive(Clone, Debug)]
pub struct BodyJob {
    key: BodyKey,
    history: Option<History>,
    /// The content of the upload that the key names.
    upload: Option<Content>,
    form: BodyForm,
}

#[derive(Clone, Copy, Debug)]
enum BodyForm {
    Whole {
        /// The current version answers for one that is no longer retained.
        may_substitute: bool,
    },
    Delta {
        base: Revision,
    },
    /// The key was never announced.
    Refusal,
}

#[derive(Clone, Debug)]
enum History {
    Policy(Arc<Policy>),
    Addresses(Arc<Versioned<AddressSet>>),
}

/// The current version of each dependency, apart from the replica. It answers fetches while a large entry holds the lock.
pub struct BodyCatalog(Tables);

impl BodyCatalog {
    /// Takes constant time.
    pub fn new(tables: &Tables) -> Self {
        let mut tables = tables.clone();
        // Otherwise the entry would copy each node of this table that it changes.
        tables.vms = Default::default();
        Self(tables)
    }

    /// Returns `None` unless `key` was announced for the current version. The replica answers any other key.
    pub fn create_job(&self, key: &BodyKey) -> Option<BodyJob> {
        let history = History::find(&self.0, &key.id).filter(|history| history.get_current().0 == key.revision)?;
        let is_announced =
            self.0.leases.has_secret() && have_same_token(key, &build_body_key(&self.0, &key.id, key.revision));
        let form = BodyForm::Whole { may_substitute: false };
        is_announced.then(|| BodyJob { key: key.clone(), history: Some(history), upload: None, form })
    }
}

/// The tokens are compared as numbers, so that the time taken reveals nothing of them.
fn have_same_token(left: &BodyKey, right: &BodyKey) -> bool {
    u128::from_le_bytes(left.token) == u128::from_le_bytes(right.token)
}

impl BodyJob {
    /// Returns `None` if the replica has yet to apply the entry that `key` names.
    pub(super) fn new(replica: &Replica, key: &BodyKey) -> Option<Self> {
        let state = &replica.state;
        let history = History::find(state, &key.id);
        let whole_key = build_body_key(state, &key.id, key.revision);
        let is_requested = |other: &BodyKey| have_same_token(key, other);
        let is_base = |&base: &Revision| {
            base < key.revision && is_requested(&whole_key.derive_delta_key(&build_body_key(state, &key.id, base)))
        };
        let form = if !state.leases.has_secret() {
            BodyForm::Refusal
        } else if is_requested(&whole_key) {
            // A dependency that changes faster than it can be fetched must not starve a host, but an old key must not read it.
            BodyForm::Whole { may_substitute: key.revision > replica.effects.get_start_revision() }
        } else {
            let base = history.iter().flat_map(History::list_versions).find(is_base);
            base.map_or(BodyForm::Refusal, |base| BodyForm::Delta { base })
        };
        if key.revision > state.revision && !matches!(form, BodyForm::Refusal) {
            return None;
        }
        Some(Self { key: key.clone(), history, upload: state.find_prepared_content(&key.id, key.revision), form })
    }

    /// Returns the key if it was announced and its answer is costly to build. Like a relay, the caller may give a found answer
    /// to every job with that key.
    pub fn get_costly_key(&self) -> Option<&BodyKey> {
        let item_count = match (&self.upload, self.history.as_ref()) {
            (Some(content), _) => content.count_items(),
            (None, Some(History::Policy(policy))) => policy.content.len(),
            (None, Some(History::Addresses(addresses))) => addresses.content.len(),
            (None, None) => 0,
        };
        (item_count >= COSTLY_ITEM_COUNT && !matches!(self.form, BodyForm::Refusal)).then_some(&self.key)
    }

    pub fn build_message(self) -> StoreToRelay {
        let message = self.encode_answer();
        let is_found = message.is_some();
        StoreToRelay::Body { message: message.unwrap_or_else(|| encode_refusal(&self.key)), key: self.key, is_found }
    }

    fn encode_answer(&self) -> Option<Encoded> {
        let (key, history) = (self.key.clone(), self.history.as_ref());
        let find_content = || self.upload.clone().or_else(|| history?.find_content(key.revision));
        let (rules, base) = match self.form {
            BodyForm::Refusal => return None,
            BodyForm::Delta { base } => ((key.revision, find_content()?), Some(base)),
            BodyForm::Whole { may_substitute } => match find_content() {
                Some(content) => ((key.revision, content), None),
                None => {
                    let current = history.map(History::get_current);
                    (current.filter(|(version, _)| may_substitute && *version > key.revision)?, None)
                }
            },
        };
        let revocations = Extension(history.filter(|_| self.upload.is_none()).and_then(History::get_record));
        let delta = base.and_then(|base| Some((base, history?.find_content(base)?.pack_delta(&rules.1)?)));
        let delta = delta.map(|delta| Body { key: key.clone(), rules: Some(delta), revocations: revocations.clone() });
        let delta = delta.map(|delta| Encoded::new(&RelayToAgent::Delta(delta)));
        // No body has less than two bytes for each item, so a small delta spares the encoding of a large set.
        if delta.as_ref().is_some_and(|delta| is_delta_cheaper(delta, 2 * rules.1.count_items())) {
            return delta;
        }
        let whole = Encoded::new(&RelayToAgent::Body(Body { key, rules: Some(rules), revocations }));
        Some(delta.filter(|delta| is_delta_cheaper(delta, whole.len())).unwrap_or(whole))
    }
}

/// A delta must save a quarter of the bytes, because applying it costs a host more than decoding a whole body.
fn is_delta_cheaper(delta: &Encoded, whole_size_bytes: usize) -> bool {
    4 * delta.len() < 3 * whole_size_bytes
}

impl History {
    fn find(state: &Tables, id: &DependencyId) -> Option<Self> {
        match id {
            DependencyId::Policy(id) => state.policies.get(id).cloned().map(Self::Policy),
            id => state.find_addresses(id).map(Self::Addresses),
        }
    }

    /// Returns the versions that have a content, newest first.
    fn list_versions(&self) -> Vec<Revision> {
        fn list_versions<C: Collection>(record: &Versioned<C>) -> Vec<Revision> {
            let bases = record.history.iter().rev().flat_map(|version| &version.edit).map(|edit| edit.base);
            [record.get_version()].into_iter().chain(bases).collect()
        }
        match self {
            Self::Policy(policy) => list_versions(policy),
            Self::Addresses(addresses) => list_versions(addresses),
        }
    }

    fn get_current(&self) -> (Revision, Content) {
        match self {
            Self::Policy(policy) => (policy.get_version(), policy.content.clone().into_content()),
            Self::Addresses(addresses) => (addresses.get_version(), addresses.content.clone().into_content()),
        }
    }

    fn find_content(&self, version: Revision) -> Option<Content> {
        match self {
            Self::Policy(policy) => policy.find_content(version).map(Collection::into_content),
            Self::Addresses(addresses) => addresses.find_content(version).map(Collection::into_content),
        }
    }

    fn get_record(&self) -> Option<VersionedRecord> {
        match self {
            Self::Policy(policy) => policy.get_record(),
            Self::Addresses(addresses) => addresses.get_record(),
        }
    }
}
