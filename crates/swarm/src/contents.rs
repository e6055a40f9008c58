//! The process's one copy of each policy, set and group.
//!
//! Each body is decoded once and each edit applied once, here. A host's state machine follows the same versions with
//! placeholder content and empty edits, because a copy for each host would exceed the machine's memory.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use az::Az;

use epochwall_agent_core::MIN_DELTA_BASE_ITEMS;
use epochwall_encoding::{Encoded, Extension};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, AddressSet, Direction, Id, Rule, RuleSet};
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, Delta, DependencyId, Edit};
use epochwall_protocol::messages::{
    Announcement, Body, BodyKey, ContentSource, Effect, EffectKind, RelayToAgent, RuleChanges,
};
use epochwall_transport::decode;
use parking_lot::{Mutex, MutexGuard};

const PARTITION_COUNT: usize = 256;
/// A rule takes about this many bytes of a body, and a prefix about this many.
const RULE_BYTES: usize = 24;
const PREFIX_BYTES: usize = 3;

struct SharedContent {
    /// The newest version that a body or an edit has led to.
    version: Revision,
    content: Content,
    /// The distinct bodies that arrived last, which the relays' caches share.
    messages: [Option<Encoded>; 3],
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

    pub fn record_false_confirmation(&self, host: &Id, revision: Revision) {
        self.mismatch_count.fetch_add(1, Ordering::Relaxed);
        eprintln!("error: {host} has confirmed revision {revision}, which its state machine does not enforce");
    }

    /// Takes an encoded body or delta that has content. Returns equal bytes, which share their memory with any earlier copy.
    pub fn add_body(&self, id: &DependencyId, message: Encoded) -> Encoded {
        // Relays may be fetching several versions, and no thread waits while another one compares or decodes a large body.
        let known = self.lock_partition(id).get(id).map(|it| (it.messages.clone(), it.version, it.content.clone()));
        let (known_messages, known_version, known_content) = match known {
            Some((messages, version, content)) => (messages, version, Some(content)),
            None => Default::default(),
        };
        if let Some(known) = known_messages.into_iter().flatten().find(|known| *known == message) {
            return known;
        }
        let body = match decode(&message) {
            Ok(RelayToAgent::Body(body)) => body.rules,
            Ok(RelayToAgent::Delta(Body { key, rules: Some((base, delta)), .. })) => {
                let Some(content) = known_content.as_ref().filter(|_| known_version == base) else { return message };
                content.apply_packed_delta(&delta).map(|content| (key.revision, content))
            }
            _ => None,
        };
        let Some((version, content)) = body else {
            self.record_mismatch(id, Revision::ZERO);
            return message;
        };
        if known_version == version && known_content.is_some_and(|known| known != content) {
            self.record_mismatch(id, version);
        }
        let mut partition = self.lock_partition(id);
        let create_shared = || SharedContent { version, content: content.clone(), messages: Default::default() };
        let shared = partition.entry(id.clone()).or_insert_with(create_shared);
        if shared.version < version {
            (shared.version, shared.content) = (version, content);
        }
        shared.messages.rotate_right(1);
        shared.messages[0] = Some(message.clone());
        message
    }

    /// Applies each edit of `effect` that is new to the process, and replaces every edit with an empty one.
    pub fn take_edits(&self, effect: &mut Effect) {
        let Some(changes) = get_rule_changes(effect) else { return };
        changes.dependencies.iter_mut().for_each(|announcement| self.take_edit(announcement));
    }

    pub fn take_edit(&self, announcement: &mut Announcement) {
        if let ContentSource::Prepared(prepared_at) = announcement.source {
            self.commit_prepared_body(&announcement.body, prepared_at);
        }
        let ContentSource::Edit(edit) = &mut announcement.source else { return };
        self.apply_edit(&announcement.body.id, edit);
        match &mut Arc::make_mut(edit).delta {
            Delta::Rules(delta) => *delta = Default::default(),
            Delta::Addresses(delta) => *delta = Default::default(),
        }
    }

    fn commit_prepared_body(&self, key: &BodyKey, prepared_at: Revision) {
        if let Some(shared) =
            self.lock_partition(&key.id).get_mut(&key.id).filter(|shared| shared.version == prepared_at)
        {
            shared.version = key.revision;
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

fn get_rule_changes(effect: &mut Effect) -> Option<&mut RuleChanges> {
    match &mut effect.kind {
        EffectKind::Rules(changes) => Some(changes),
        EffectKind::Host(state) => Some(&mut state.rules),
        _ => None,
    }
}

/// Decodes the key and the version of an encoded body or delta, and returns a body with placeholder content. That is empty,
/// unless the real content is large enough for a host to ask for its next version as a delta.
pub(crate) fn decode_placeholder_body(message: &[u8]) -> Option<Body> {
    static RULES: LazyLock<RuleSet> = LazyLock::new(|| {
        let parse_id = |index: usize| index.to_string().parse().expect("a number is a valid id");
        let create_rule = |index| Rule::new(parse_id(index), 0, Direction::Ingress, Action::Deny);
        RuleSet::from_rules((0..MIN_DELTA_BASE_ITEMS).map(create_rule).collect()).expect("the ids are distinct")
    });
    static ADDRESSES: LazyLock<AddressSet> = LazyLock::new(|| {
        let create_prefix = |index: usize| IpNet::V4(Ipv4Addr::from_bits(index.az::<u32>()).into());
        AddressSet::from_iter((0..MIN_DELTA_BASE_ITEMS).map(create_prefix)).with_host_tables()
    });
    let ((_, key, revision), _) =
        epochwall_encoding::decode_prefix::<(u32, BodyKey, Option<Revision>)>(message).ok()?;
    // A delta has the revision of its base, and a body that of its key or a later one.
    let is_large = |item_bytes| revision < Some(key.revision) || message.len() >= MIN_DELTA_BASE_ITEMS * item_bytes;
    let content = match key.id {
        DependencyId::Policy(_) if is_large(RULE_BYTES) => Content::Rules(RULES.clone()),
        DependencyId::Policy(_) => Content::Rules(Default::default()),
        _ if is_large(PREFIX_BYTES) => Content::Addresses(ADDRESSES.clone()),
        _ => Content::Addresses(Default::default()),
    };
    let rules = revision.map(|revision| (revision.max(key.revision), content));
    Some(Body { key, rules, revocations: Extension::NONE })
}

#[cfg(test)]
mod tests {
    use epochwall_policy::AddressDelta;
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
        let empty_body = decode_placeholder_body(&first_message).unwrap();
        assert_eq!(empty_body.rules, Some((Revision(5), Content::Addresses(AddressSet::default()))));

        let delta = Delta::Addresses(AddressDelta { added: vec![prefixes[1]], removed: Vec::new() });
        contents.apply_edit(&id, &Edit { base: Revision(5), version: Revision(7), delta });
        contents.add_body(&id, encode_body(Revision(7), 2));
        assert_eq!(contents.count_mismatches(), 0);
        contents.add_body(&id, encode_body(Revision(7), 1));
        assert_eq!(contents.count_mismatches(), 1);
    }

    #[test]
    fn a_delta_leads_to_the_version_that_commits_it() {
        let (contents, id) = (SharedContents::default(), DependencyId::Set("peers".parse().unwrap()));
        let prefixes = ["192.0.2.1/32", "192.0.2.2/32"].map(|text| text.parse().unwrap());
        let [base, next] = [1, 2].map(|count| Content::Addresses(AddressSet::from_prefixes(&prefixes[..count])));
        let create_key = |revision| BodyKey { id: id.clone(), revision: Revision(revision), token: [0; 16] };
        let encode_body = |revision, content: &Content| {
            let rules = Some((Revision(revision), content.clone()));
            encode(&RelayToAgent::Body(Body { key: create_key(revision), rules, revocations: Extension::NONE }))
        };
        contents.add_body(&id, encode_body(5, &base));
        let rules = base.pack_delta(&next).map(|delta| (Revision(5), delta));
        let delta = encode(&RelayToAgent::Delta(Body { key: create_key(8), rules, revocations: Extension::NONE }));
        let (version, content) = decode_placeholder_body(&contents.add_body(&id, delta)).unwrap().rules.unwrap();
        assert_eq!((version, content.count_items()), (Revision(8), MIN_DELTA_BASE_ITEMS));

        contents.commit_prepared_body(&create_key(9), Revision(8));
        contents.add_body(&id, encode_body(9, &next));
        assert_eq!(contents.count_mismatches(), 0);
        contents.add_body(&id, encode_body(9, &base));
        assert_eq!(contents.count_mismatches(), 1);
    }
}
