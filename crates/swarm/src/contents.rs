//! The process's one copy of each policy, set and group.
//!
//! Each body is decoded once and each edit applied once, here. A host's state machine follows the same versions with empty
//! content and empty edits, because a copy for each host would exceed the machine's memory.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use az::Az;

use epochwall_encoding::{Encoded, Extension};
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, Delta, DependencyId, Edit};
use epochwall_protocol::messages::{Body, BodyKey, ContentSource, Effect, EffectKind, RelayToAgent, RuleChanges};
use epochwall_transport::decode;
use parking_lot::{Mutex, MutexGuard};

const PARTITION_COUNT: usize = 256;

struct SharedContent {
    /// The newest version that a body or an edit has led to.
    version: Revision,
    content: Content,
    /// The body that arrived last, which the relays' caches share.
    message: Encoded,
}

pub(crate) struct SharedContents {
    partitions: [Mutex<HashMap<DependencyId, SharedContent>>; PARTITION_COUNT],
    hasher: RandomState,
    mismatch_count: AtomicU64,
}

impl Default for SharedContents {
    fn default() -> Self {
        let partitions = std::array::from_fn(|_| Mutex::default());
        Self { partitions, hasher: RandomState::new(), mismatch_count: AtomicU64::new(0) }
    }
}

impl SharedContents {
    fn lock_partition(&self, id: &DependencyId) -> MutexGuard<'_, HashMap<DependencyId, SharedContent>> {
        self.partitions[(self.hasher.hash_one(id) % PARTITION_COUNT as u64).az::<usize>()].lock()
    }

    /// Counts the edits that did not fit their base version, and the bodies that were malformed or differed from the result
    /// of the edits.
    pub fn count_mismatches(&self) -> u64 {
        self.mismatch_count.load(Ordering::Relaxed)
    }

    fn record_mismatch(&self, id: &DependencyId, version: Revision) {
        self.mismatch_count.fetch_add(1, Ordering::Relaxed);
        eprintln!("error: version {version} of {id} contradicts the earlier bodies and edits");
    }

    /// Takes an encoded body that has content. Returns equal bytes, which share their memory with any earlier copy.
    pub fn add_body(&self, id: &DependencyId, message: Encoded) -> Encoded {
        let mut partition = self.lock_partition(id);
        if let Some(shared) = partition.get(id).filter(|shared| shared.message == message) {
            return shared.message.clone();
        }
        let Ok(RelayToAgent::Body(Body { rules: Some((version, content)), .. })) = decode(&message) else {
            self.record_mismatch(id, Revision::ZERO);
            return message;
        };
        match partition.get_mut(id).filter(|shared| shared.version >= version) {
            Some(shared) if shared.version == version && shared.content != content => self.record_mismatch(id, version),
            Some(shared) => shared.message = message.clone(),
            None => drop(partition.insert(id.clone(), SharedContent { version, content, message: message.clone() })),
        }
        message
    }

    /// Applies each edit of `effect` that is new to the process, and replaces every edit with an empty one.
    pub fn take_edits(&self, effect: &mut Effect) {
        let Some(changes) = get_rule_changes(effect) else { return };
        for announcement in &mut changes.dependencies {
            let ContentSource::Edit(edit) = &mut announcement.source else { continue };
            self.apply_edit(&announcement.body.id, edit);
            match &mut Arc::make_mut(edit).delta {
                Delta::Rules(delta) => *delta = Default::default(),
                Delta::Addresses(delta) => *delta = Default::default(),
            }
        }
    }

    fn apply_edit(&self, id: &DependencyId, edit: &Edit<Delta>) {
        if let Some(shared) = self.lock_partition(id).get_mut(id).filter(|shared| shared.version == edit.base) {
            shared.version = edit.version;
            if !shared.content.apply_delta(&edit.delta) {
                self.record_mismatch(id, edit.version);
            }
        }
    }
}

pub(crate) fn get_rule_changes(effect: &mut Effect) -> Option<&mut RuleChanges> {
    match &mut effect.kind {
        EffectKind::Rules(changes) => Some(changes),
        EffectKind::Host(state) => Some(&mut state.rules),
        _ => None,
    }
}

/// Decodes the key and the version of an encoded [`RelayToAgent::Body`], and gives the result empty content.
pub(crate) fn decode_empty_body(message: &[u8]) -> Option<Body> {
    let ((_, key, version), _) = epochwall_encoding::decode_prefix::<(u32, BodyKey, Option<Revision>)>(message).ok()?;
    let content = match key.id {
        DependencyId::Policy(_) => Content::Rules(Default::default()),
        _ => Content::Addresses(Default::default()),
    };
    Some(Body { key, rules: version.map(|version| (version, content)), revocations: Extension::NONE })
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{AddressDelta, AddressSet};
    use epochwall_transport::encode;

    use super::*;

    #[test]
    fn an_edit_is_applied_once_and_a_later_body_must_match_it() {
        let (contents, id) = (SharedContents::default(), DependencyId::Set("peers".parse().unwrap()));
        let prefixes = ["192.0.2.1/32", "192.0.2.2/32"].map(|text| text.parse().unwrap());
        let encode_body = |revision, prefix_count: usize| {
            let content = Content::Addresses(AddressSet::from_prefixes(&prefixes[..prefix_count]));
            let key = BodyKey { id: id.clone(), revision, token: [0; 16] };
            encode(&RelayToAgent::Body(Body { key, rules: Some((revision, content)), revocations: Extension::NONE }))
        };
        let first_message = contents.add_body(&id, encode_body(Revision(5), 1));
        assert_eq!(contents.add_body(&id, encode_body(Revision(5), 1)).as_ptr(), first_message.as_ptr());
        let empty_body = decode_empty_body(&first_message).unwrap();
        assert_eq!(empty_body.rules, Some((Revision(5), Content::Addresses(AddressSet::default()))));

        let delta = Delta::Addresses(AddressDelta { added: vec![prefixes[1]], removed: Vec::new() });
        contents.apply_edit(&id, &Edit { base: Revision(5), version: Revision(7), delta });
        contents.add_body(&id, encode_body(Revision(7), 2));
        assert_eq!(contents.count_mismatches(), 0);
        contents.add_body(&id, encode_body(Revision(7), 1));
        assert_eq!(contents.count_mismatches(), 1);
    }
}
