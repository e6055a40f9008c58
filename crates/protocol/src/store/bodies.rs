//! Answers the relays' fetches of rule bodies. Any store node does, so that they spare the leader.

use std::sync::Arc;

use epochwall_policy::RuleSet;

use super::Replica;
use super::views::build_body_key;
use crate::Revision;
use crate::messages::{Body, BodyKey, RelayToAgent, StoreToRelay};
use crate::state::Policy;

/// A fetch with a reference to its data. Building the answer takes time in proportion to the policy, and needs no lock.
#[derive(Clone, Debug)]
pub struct BodyJob {
    key: BodyKey,
    source: Option<BodySource>,
}

#[derive(Clone, Debug)]
enum BodySource {
    Policy { policy: Arc<Policy>, may_substitute: bool },
    Upload(RuleSet),
}

impl BodyJob {
    /// Returns `None` if the replica has yet to apply the entry that `key` names.
    pub(super) fn new(replica: &Replica, key: &BodyKey) -> Option<Self> {
        let state = &replica.state;
        // The token is compared as one number, so that the time taken reveals nothing of it.
        let expected_token = build_body_key(state, &key.policy, key.revision).token;
        let is_authentic =
            state.leases.has_secret() && u128::from_le_bytes(key.token) == u128::from_le_bytes(expected_token);
        if !is_authentic {
            return Some(Self { key: key.clone(), source: None });
        }
        if key.revision > state.revision {
            return None;
        }
        // A policy that changes faster than it can be fetched must not starve a host, but an old key must not read it.
        let may_substitute = key.revision > replica.effects.get_start_revision();
        let find_policy =
            || Some(BodySource::Policy { policy: state.policies.get(&key.policy)?.clone(), may_substitute });
        let source = state.find_prepared_rules(&key.policy, key.revision).map(BodySource::Upload).or_else(find_policy);
        Some(Self { key: key.clone(), source })
    }

    pub fn build_message(self) -> StoreToRelay {
        let rules = self.source.and_then(|source| source.read_rules(&self.key));
        let is_found = rules.is_some();
        let body = RelayToAgent::Body(Body { key: self.key.clone(), rules });
        let message = postcard::to_stdvec(&body).expect("a body has no unserializable field").into();
        StoreToRelay::Body { key: self.key, is_found, message }
    }
}

impl BodySource {
    fn read_rules(self, key: &BodyKey) -> Option<(Revision, RuleSet)> {
        let revision = key.revision;
        match self {
            Self::Upload(rules) => Some((revision, rules)),
            Self::Policy { policy, may_substitute } => match policy.reconstruct_rules(&key.policy, revision).ok() {
                Some(rules) => Some((revision, rules)),
                None => (may_substitute && policy.get_version() > revision)
                    .then(|| (policy.get_version(), policy.rules.clone())),
            },
        }
    }
}
