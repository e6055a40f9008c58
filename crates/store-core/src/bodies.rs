//! Answers the relays' fetches of bodies. Any store node does, so that they spare the leader.

use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_encoding::{Encoded, Extension};
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::messages::{Body, BodyKey, RelayToAgent, StoreToRelay};
use epochwall_state::{Collection, Policy, Versioned};

use super::Replica;
use super::views::build_body_key;

/// A fetch with a reference to its data. Building the answer takes time in proportion to the content, and needs no lock.
#[derive(Clone, Debug)]
pub struct BodyJob {
    key: BodyKey,
    source: Option<BodySource>,
    /// The current version answers for one that is no longer retained.
    may_substitute: bool,
}

#[derive(Clone, Debug)]
enum BodySource {
    Policy(Arc<Policy>),
    Addresses(Arc<Versioned<AddressSet>>),
    Upload(Content),
}

impl BodyJob {
    /// Returns `None` if the replica has yet to apply the entry that `key` names.
    pub(super) fn new(replica: &Replica, key: &BodyKey) -> Option<Self> {
        let state = &replica.state;
        // The token is compared as one number, so that the time taken reveals nothing of it.
        let expected_token = build_body_key(state, &key.id, key.revision).token;
        let is_authentic =
            state.leases.has_secret() && u128::from_le_bytes(key.token) == u128::from_le_bytes(expected_token);
        if !is_authentic {
            return Some(Self { key: key.clone(), source: None, may_substitute: false });
        }
        if key.revision > state.revision {
            return None;
        }
        // A dependency that changes faster than it can be fetched must not starve a host, but an old key must not read it.
        let may_substitute = key.revision > replica.effects.get_start_revision();
        let find_record = || match &key.id {
            DependencyId::Policy(id) => state.policies.get(id).cloned().map(BodySource::Policy),
            id => state.find_addresses(id).map(BodySource::Addresses),
        };
        let source = state.find_prepared_content(&key.id, key.revision).map(BodySource::Upload).or_else(find_record);
        Some(Self { key: key.clone(), source, may_substitute })
    }

    pub fn build_message(self) -> StoreToRelay {
        let content = self.source.as_ref().and_then(|source| match source {
            BodySource::Policy(policy) => self.read_content(policy),
            BodySource::Addresses(addresses) => self.read_content(addresses),
            BodySource::Upload(content) => Some((self.key.revision, content.clone())),
        });
        let is_found = content.is_some();
        let record = self.source.as_ref().filter(|_| is_found).and_then(|source| match source {
            BodySource::Policy(policy) => policy.get_record(),
            BodySource::Addresses(addresses) => addresses.get_record(),
            BodySource::Upload(_) => None,
        });
        let body = RelayToAgent::Body(Body { key: self.key.clone(), rules: content, revocations: Extension(record) });
        StoreToRelay::Body { key: self.key, is_found, message: Encoded::new(&body) }
    }

    fn read_content<C: Collection>(&self, record: &Versioned<C>) -> Option<(Revision, Content)> {
        let revision = self.key.revision;
        match record.find_content(revision) {
            Some(content) => Some((revision, content.into_content())),
            None => (self.may_substitute && record.get_version() > revision)
                .then(|| (record.get_version(), record.content.clone().into_content())),
        }
    }
}
