//! Large writes of policies and address sets, which enter the log in chunks so that no entry takes long to apply.
//!
//! The leader computes the new content and an [`UploadPlan`] outside the state. `BeginUpload` clones the base version's
//! content, each `ExtendUpload` edits that clone, and `CommitUpload` makes it the next version in constant time.
//! Until then an upload affects no VM. It is freed by `FreeUpload`, or by the first entry of another term.

use std::sync::Arc;

use az::SaturatingAs;
use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_policy::{Id, RuleDelta, RuleError, RulePatch, RuleSet};
use epochwall_protocol::content::{Content, Delta, DependencyId, Difference};
use epochwall_protocol::{Revision, Term, compute_digest};
use serde::{Deserialize, Serialize};

use super::address_sets::{check_address_count, reduce_patch};
use super::validation::Proposal;
use super::{Collection, State, Versioned};
use crate::command::{Author, Command, Outcome, Refusal};

/// The work of one entry, about 0.5 ms, in units of one rule that is added or removed next to the previous one.
const ENTRY_WORK_LIMIT: usize = 5120;
/// Bounds the rules of a chunk by their average size, because small writes wait for the disk and the network too.
const CHUNK_BYTES: usize = 128 << 10;
/// A replacement is one entry if neither version has more rules.
const SMALL_POLICY_RULE_COUNT: usize = 1024;
/// Reaching an edit scans and copies up to one chunk of the set, which costs as much as this many adjacent edits.
const SEEK_WORK: usize = 19;
/// One entry holds this many edits wherever they are.
const SCATTERED_EDIT_LIMIT: usize = ENTRY_WORK_LIMIT / (1 + SEEK_WORK);
/// The number of unchanged rules whose scan costs one unit of work.
const SKIPPED_RULES_PER_WORK: usize = 4;
/// One entry removes or adds this many prefixes in the order of the set.
const CHUNK_ADDRESS_COUNT: usize = 4096;
/// An edited prefix costs as much as copying this many members that lie between two edits.
const ADDRESS_EDIT_WORK: usize = 40;
/// One entry removes or adds this many prefixes wherever they are.
const SCATTERED_ADDRESS_LIMIT: usize = 512;

/// The revision of the upload's `BeginUpload`.
pub type UploadId = Revision;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub id: DependencyId,
    /// The version that the upload edits, or 0 if it creates the policy or set.
    pub base: Revision,
    pub term: Term,
    /// The base version's content with the chunks so far applied.
    pub content: Content,
    /// From the base version to `content`.
    pub delta: Delta,
    /// Covers the chunks so far, in order.
    pub digest: [u8; 32],
    /// The revision of its `PrepareUpload`.
    pub prepared_at: Option<Revision>,
}

/// All removals precede all additions, so the item count never exceeds both the base's and the result's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UploadChunk {
    Remove(Vec<Id>),
    /// Removes every other rule. It can only be the first chunk.
    KeepOnly(Vec<Id>),
    Add(RuleSet),
    EditAddresses(AddressDelta),
}

impl UploadChunk {
    fn extend_digest(&self, digest: [u8; 32]) -> [u8; 32] {
        let mut bytes = digest.to_vec();
        epochwall_encoding::encode_into(self, &mut bytes);
        compute_digest(&bytes)
    }
}

/// A change of a policy or an address set as its author states it.
#[derive(Clone, Debug)]
pub enum Write<C: Collection> {
    Put(C),
    Patch(C::Patch),
    Rollback(Revision),
}

pub type PolicyWrite = Write<RuleSet>;
pub type AddressSetWrite = Write<AddressSet>;

/// How the writes of a collection become log entries.
pub trait Uploadable: Collection {
    /// Returns the write as one command, if that is quick to apply to `current_count` items.
    fn build_small_command(id: &Id, write: &Write<Self>, current_count: usize) -> Option<Command>;
    fn describe_missing(id: &Id) -> Refusal;
    fn compute_patched(&self, id: &Id, patch: &Self::Patch) -> Result<Self, Refusal>;
    /// `delta` leads from `self` to `new`.
    fn plan_chunks(&self, delta: &Self::Delta, new: &Self) -> Vec<UploadChunk>;
}

impl Uploadable for RuleSet {
    fn build_small_command(id: &Id, write: &PolicyWrite, current_count: usize) -> Option<Command> {
        match write {
            Write::Put(rules) if rules.len().max(current_count) <= SMALL_POLICY_RULE_COUNT => {
                Some(Command::PutPolicy { id: id.clone(), rules: rules.clone() })
            }
            Write::Patch(patch) if patch.add.len() + patch.remove.len() <= SCATTERED_EDIT_LIMIT => {
                Some(Command::PatchPolicy { id: id.clone(), patch: patch.clone() })
            }
            _ => None,
        }
    }

    fn describe_missing(id: &Id) -> Refusal {
        Refusal::PolicyNotFound(id.clone())
    }

    fn compute_patched(&self, _: &Id, patch: &RulePatch) -> Result<Self, Refusal> {
        Ok(self.apply_patch(patch)?)
    }

    fn plan_chunks(&self, delta: &RuleDelta, new: &Self) -> Vec<UploadChunk> {
        let mut chunks = plan_removals(&delta.removed, self);
        chunks.extend(delta.added.split_runs(split_edits(&delta.added, new)).into_iter().map(UploadChunk::Add));
        chunks
    }
}

impl Uploadable for AddressSet {
    fn build_small_command(id: &Id, write: &AddressSetWrite, current_count: usize) -> Option<Command> {
        match write {
            Write::Put(addresses) if addresses.len().max(current_count) <= CHUNK_ADDRESS_COUNT => {
                Some(Command::PutAddressSet { id: id.clone(), addresses: addresses.clone() })
            }
            Write::Patch(patch) if patch.len() <= SCATTERED_ADDRESS_LIMIT => {
                Some(Command::PatchAddressSet { id: id.clone(), patch: patch.clone() })
            }
            _ => None,
        }
    }

    fn describe_missing(id: &Id) -> Refusal {
        Refusal::AddressSetNotFound(id.clone())
    }

    fn compute_patched(&self, id: &Id, patch: &AddressDelta) -> Result<Self, Refusal> {
        Ok(self.apply_delta(&reduce_patch(id, self, patch)?))
    }

    fn plan_chunks(&self, delta: &AddressDelta, new: &Self) -> Vec<UploadChunk> {
        // The fewer members lie between the edits, the more of them share the nodes that they copy.
        let get_length = |edits: &[_], set: &Self| {
            let edit_work = ADDRESS_EDIT_WORK + set.len().saturating_sub(edits.len()) / edits.len().max(1);
            (CHUNK_ADDRESS_COUNT * ADDRESS_EDIT_WORK / edit_work).max(SCATTERED_ADDRESS_LIMIT)
        };
        let removals = delta.removed.chunks(get_length(&delta.removed, self));
        let additions = delta.added.chunks(get_length(&delta.added, new));
        let removals = removals.map(|removed| AddressDelta { removed: removed.to_vec(), added: Vec::new() });
        let additions = additions.map(|added| AddressDelta { removed: Vec::new(), added: added.to_vec() });
        removals.chain(additions).map(UploadChunk::EditAddresses).collect()
    }
}

impl<C: Uploadable> Write<C> {
    /// Returns the write as one command, if that is quick to apply to `current`.
    pub fn to_small_command(&self, id: &Id, current: Option<&Versioned<C>>) -> Option<Command> {
        C::build_small_command(id, self, current.map_or(0, |record| record.content.count_items()))
    }

    /// Takes time in proportion to the content's size.
    pub fn plan_upload(&self, id: &Id, current: Option<&Versioned<C>>) -> Result<UploadPlan, Refusal> {
        let require_record = || current.ok_or_else(|| C::describe_missing(id));
        let new = match self {
            Self::Put(content) => content.clone(),
            Self::Patch(patch) => require_record()?.content.compute_patched(id, patch)?,
            Self::Rollback(version) => require_record()?.reconstruct(id, *version)?,
        };
        let old = current.map(|record| record.content.clone()).unwrap_or_default();
        let delta = old.compute_delta(&new);
        let chunks = old.plan_chunks(&delta, &new);
        Ok(UploadPlan {
            id: C::qualify_id(id.clone()),
            base: current.map_or(Revision::ZERO, Versioned::get_version),
            item_count: new.count_items(),
            edit_count: delta.count_edits(),
            digest: chunks.iter().fold([0; 32], |digest, chunk| chunk.extend_digest(digest)),
            chunks,
        })
    }
}

/// Returns the chunks that remove `removed` from `rules`.
fn plan_removals(removed: &RuleSet, rules: &RuleSet) -> Vec<UploadChunk> {
    let parse_id = |id: &str| id.parse().expect("a rule's id is valid");
    if rules.len() - removed.len() <= SCATTERED_EDIT_LIMIT.min(removed.len()) && !removed.is_empty() {
        return vec![UploadChunk::KeepOnly(rules.compute_delta(removed).removed.iter_ids().map(parse_id).collect())];
    }
    let mut ids = removed.iter_ids().map(parse_id);
    split_edits(removed, rules)
        .into_iter()
        .map(|length| UploadChunk::Remove(ids.by_ref().take(length).collect()))
        .collect()
}

/// Returns the lengths of the runs of `edited`, a subset of `rules`, that each fit one entry.
fn split_edits(edited: &RuleSet, rules: &RuleSet) -> Vec<usize> {
    let length_limit = CHUNK_BYTES * edited.len() / edited.get_encoded_size().max(1);
    let (mut ids, mut lengths, mut work) = (rules.iter_ids(), Vec::new(), ENTRY_WORK_LIMIT);
    for edited_id in edited.iter_ids() {
        let skipped_count = ids.position(|id| id == edited_id).expect("edited is a subset of rules");
        let edit_work = 1 + skipped_count.div_ceil(SKIPPED_RULES_PER_WORK).min(SEEK_WORK);
        if work + edit_work > ENTRY_WORK_LIMIT || lengths.last() == Some(&length_limit) {
            lengths.push(0);
            work = 0;
        }
        *lengths.last_mut().expect("the first edit starts a run") += 1;
        work += edit_work;
    }
    lengths
}

/// The contents of one upload's entries.
#[derive(Clone, Debug)]
pub struct UploadPlan {
    pub id: DependencyId,
    pub base: Revision,
    /// The number of rules or prefixes after the write.
    pub item_count: usize,
    /// The number of removed and added items. An edited rule counts as both.
    pub edit_count: usize,
    pub chunks: Vec<UploadChunk>,
    pub digest: [u8; 32],
}

impl UploadPlan {
    pub fn build_begin_command(&self) -> Command {
        Command::BeginUpload { id: self.id.clone(), base: self.base, item_count: self.item_count as u64 }
    }

    pub fn build_commit_command(&self, upload: UploadId) -> Command {
        Command::CommitUpload { id: self.id.clone(), base: self.base, upload, digest: self.digest }
    }
}

impl State {
    /// Checks what the commit will check, so that a write that cannot succeed logs no chunk.
    pub(super) fn begin_upload(
        &mut self,
        term: Term,
        id: DependencyId,
        base: Revision,
        item_count: u64,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        self.check_base(&id, base)?;
        let (content, delta) = match &id {
            DependencyId::Policy(id) => self.copy_base::<RuleSet>(id, item_count, author)?,
            DependencyId::Set(id) => {
                check_address_count(id, item_count.saturating_as::<usize>())?;
                self.copy_base::<AddressSet>(id, item_count, author)?
            }
            DependencyId::Group { .. } => return Err(Refusal::Void),
        };
        let upload = Upload { id, base, term, content, delta, digest: [0; 32], prepared_at: None };
        self.tables.uploads.insert(self.tables.revision, Arc::new(upload));
        self.accept()
    }

    fn copy_base<C: Collection>(
        &self,
        id: &Id,
        item_count: u64,
        author: Option<&Author>,
    ) -> Result<(Content, Delta), Refusal> {
        self.check_replacement_quota::<C>(id, item_count, author)?;
        let content = C::get_table(self).get(id).map(|record| record.content.clone()).unwrap_or_default();
        Ok((content.into_content(), C::wrap_delta(Default::default())))
    }

    pub(super) fn extend_upload(&mut self, id: UploadId, chunk: UploadChunk) -> Result<Outcome, Refusal> {
        let upload = self.tables.uploads.get_mut(&id).filter(|upload| upload.prepared_at.is_none());
        let upload = Arc::make_mut(upload.ok_or(Refusal::UploadIncomplete)?);
        let digest = chunk.extend_digest(upload.digest);
        match (&mut upload.content, &mut upload.delta, chunk) {
            (Content::Addresses(addresses), Delta::Addresses(delta), UploadChunk::EditAddresses(edit)) => {
                *addresses = addresses.apply_delta(&edit);
                // The digest proves at the commit that the chunks are the parts of one smallest delta.
                delta.removed.extend(edit.removed);
                delta.added.extend(edit.added);
            }
            (Content::Rules(rules), Delta::Rules(delta), chunk) => {
                let (new_rules, new_delta) = edit_rules(rules.clone(), delta.clone(), chunk)?;
                *rules = new_rules;
                *delta = new_delta;
            }
            _ => return Err(Refusal::UploadIncomplete),
        }
        upload.digest = digest;
        self.accept()
    }

    pub(super) fn commit_upload(
        &mut self,
        id: DependencyId,
        base: Revision,
        upload_id: UploadId,
        digest: [u8; 32],
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        self.check_base(&id, base)?;
        let upload = self.uploads.get(&upload_id).filter(|upload| upload.id == id && upload.base == base);
        let upload = upload.filter(|upload| upload.digest == digest).ok_or(Refusal::UploadIncomplete)?;
        let item_count = upload.content.count_items() as u64;
        match (&id, &upload.content) {
            (DependencyId::Policy(id), Content::Rules(rules)) => {
                self.check_replacement_quota::<RuleSet>(id, item_count, author)?;
                self.check_replacement_bytes(id, rules, author)?;
                // What the rules name may have been deleted during the upload.
                self.check_proposal(&Proposal::of_rules(id, rules), author)?;
            }
            (DependencyId::Set(id), _) => self.check_replacement_quota::<AddressSet>(id, item_count, author)?,
            _ => {}
        }
        let upload = Arc::unwrap_or_clone(self.tables.uploads.remove(&upload_id).expect("the upload was found"));
        self.effects.prepared_at = upload.prepared_at;
        match (id, upload.content, upload.delta) {
            (DependencyId::Policy(id), Content::Rules(rules), Delta::Rules(delta)) => {
                self.replace_rules(id, rules, delta, author)
            }
            (DependencyId::Set(id), Content::Addresses(addresses), Delta::Addresses(delta)) => {
                self.replace_content(&id, addresses, delta, author)
            }
            _ => unreachable!("begin_upload gives an upload the kind of its id"),
        }
    }

    pub(super) fn free_upload(&mut self, id: UploadId) -> Result<Outcome, Refusal> {
        let upload = self.tables.uploads.remove(&id).ok_or(Refusal::Void)?;
        self.effects.garbage.push(upload);
        self.accept()
    }

    /// Only the leader that began an upload can complete it. All uploads have one term.
    pub(super) fn free_uploads_of_other_terms(&mut self, term: Term) {
        if self.uploads.get_min().is_some_and(|(_, upload)| upload.term != term) {
            self.effects.garbage.push(Arc::new(std::mem::take(&mut self.tables.uploads)));
        }
    }

    fn check_base(&self, id: &DependencyId, base: Revision) -> Result<(), Refusal> {
        if self.get_version(id) == base { Ok(()) } else { Err(Refusal::BaseMoved(id.clone())) }
    }
}

/// Returns `rules` and `delta` with `chunk` applied.
fn edit_rules(mut rules: RuleSet, mut delta: RuleDelta, chunk: UploadChunk) -> Result<(RuleSet, RuleDelta), Refusal> {
    match chunk {
        UploadChunk::KeepOnly(kept_ids) if delta.is_empty() => {
            let kept = rules.patch_in_place(&RulePatch { add: RuleSet::default(), remove: kept_ids })?;
            delta.removed = std::mem::replace(&mut rules, kept.removed);
        }
        UploadChunk::Remove(remove) if delta.added.is_empty() => {
            let removed = rules.patch_in_place(&RulePatch { add: RuleSet::default(), remove })?.removed;
            delta.removed = add_rules(&delta.removed, removed)?;
        }
        UploadChunk::Add(added) => {
            let has_only_added_rules = rules.len() == delta.added.len();
            rules = add_rules(&rules, added.clone())?;
            delta.added = if has_only_added_rules { rules.clone() } else { add_rules(&delta.added, added)? };
        }
        _ => return Err(Refusal::UploadIncomplete),
    }
    Ok((rules, delta))
}

fn add_rules(rules: &RuleSet, added: RuleSet) -> Result<RuleSet, RuleError> {
    rules.apply_delta(&RuleDelta { removed: RuleSet::default(), added })
}
