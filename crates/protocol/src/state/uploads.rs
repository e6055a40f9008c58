//! Large policy writes, which enter the log in chunks so that no entry takes long to apply.
//!
//! The leader computes the new rules and an [`UploadPlan`] outside the state. `BeginUpload` clones the base version's
//! rules, each `ExtendUpload` edits that clone, and `CommitUpload` makes it the policy's next version in constant time.
//! Until then an upload affects no VM. It is freed by `FreeUpload`, or by the first entry of another term.

use std::sync::Arc;

use epochwall_policy::{Id, RuleDelta, RuleError, RulePatch, RuleSet};
use serde::{Deserialize, Serialize};

use super::{Policy, State};
use crate::command::{Author, Command, Outcome, Refusal};
use crate::{Revision, Term, compute_digest};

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

/// The revision of the upload's `BeginUpload`.
pub type UploadId = Revision;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub policy: Id,
    /// The version that the upload edits, or 0 if it creates the policy.
    pub base: Revision,
    pub term: Term,
    /// The base version's rules with the chunks so far applied.
    pub rules: RuleSet,
    /// From the base version to `rules`.
    pub delta: RuleDelta,
    /// Covers the chunks so far, in order.
    pub digest: [u8; 32],
    /// The revision of its `PrepareUpload`.
    pub prepared_at: Option<Revision>,
}

/// All removals precede all additions, so the rule count never exceeds both the base's and the result's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UploadChunk {
    Remove(Vec<Id>),
    /// Removes every other rule. It can only be the first chunk.
    KeepOnly(Vec<Id>),
    Add(RuleSet),
}

impl UploadChunk {
    fn extend_digest(&self, digest: [u8; 32]) -> [u8; 32] {
        compute_digest(&postcard::to_extend(self, digest.to_vec()).expect("a chunk has no unserializable field"))
    }
}

/// A change of a policy's rules as its author states it.
#[derive(Clone, Debug)]
pub enum PolicyWrite {
    Put(RuleSet),
    Patch(RulePatch),
    Rollback(Revision),
}

impl PolicyWrite {
    /// Returns the write as one command, if that is quick to apply to `current`.
    pub fn to_small_command(&self, id: &Id, current: Option<&Policy>) -> Option<Command> {
        let current_rule_count = current.map_or(0, |policy| policy.rules.len());
        match self {
            Self::Put(rules) if rules.len().max(current_rule_count) <= SMALL_POLICY_RULE_COUNT => {
                Some(Command::PutPolicy { id: id.clone(), rules: rules.clone() })
            }
            Self::Patch(patch) if patch.add.len() + patch.remove.len() <= SCATTERED_EDIT_LIMIT => {
                Some(Command::PatchPolicy { id: id.clone(), patch: patch.clone() })
            }
            _ => None,
        }
    }

    /// Takes time in proportion to the policy's size.
    pub fn plan_upload(&self, id: &Id, current: Option<&Policy>) -> Result<UploadPlan, Refusal> {
        let require_policy = || current.ok_or_else(|| Refusal::PolicyNotFound(id.clone()));
        let rules = match self {
            Self::Put(rules) => rules.clone(),
            Self::Patch(patch) => require_policy()?.rules.apply_patch(patch)?,
            Self::Rollback(version) => require_policy()?.reconstruct_rules(id, *version)?,
        };
        let old_rules = current.map(|policy| policy.rules.clone()).unwrap_or_default();
        let delta = old_rules.compute_delta(&rules);
        let mut chunks = plan_removals(&delta.removed, &old_rules);
        chunks.extend(delta.added.split_runs(split_edits(&delta.added, &rules)).into_iter().map(UploadChunk::Add));
        Ok(UploadPlan {
            policy: id.clone(),
            base: current.map_or(0, Policy::get_version),
            rule_count: rules.len(),
            edit_count: delta.removed.len() + delta.added.len(),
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
    pub policy: Id,
    pub base: Revision,
    /// The number of rules after the write.
    pub rule_count: usize,
    /// The number of removed and added rules. An edited rule counts as both.
    pub edit_count: usize,
    pub chunks: Vec<UploadChunk>,
    pub digest: [u8; 32],
}

impl UploadPlan {
    pub fn build_begin_command(&self) -> Command {
        Command::BeginUpload { id: self.policy.clone(), base: self.base, rule_count: self.rule_count as u64 }
    }

    pub fn build_commit_command(&self, upload: UploadId) -> Command {
        Command::CommitUpload { id: self.policy.clone(), base: self.base, upload, digest: self.digest }
    }
}

impl State {
    /// Checks what the commit will check, so that a write that cannot succeed logs no chunk.
    pub(super) fn begin_upload(
        &mut self,
        term: Term,
        id: Id,
        base: Revision,
        rule_count: u64,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        self.check_base(&id, base)?;
        self.check_replacement_quota(&id, rule_count, author)?;
        let rules = self.policies.get(&id).map(|policy| policy.rules.clone()).unwrap_or_default();
        let upload =
            Upload { policy: id, base, term, rules, delta: RuleDelta::default(), digest: [0; 32], prepared_at: None };
        self.tables.uploads.insert(self.tables.revision, Arc::new(upload));
        self.accept()
    }

    pub(super) fn extend_upload(&mut self, id: UploadId, chunk: UploadChunk) -> Result<Outcome, Refusal> {
        let mut upload = Upload::clone(
            self.uploads.get(&id).filter(|upload| upload.prepared_at.is_none()).ok_or(Refusal::UploadIncomplete)?,
        );
        upload.digest = chunk.extend_digest(upload.digest);
        match chunk {
            UploadChunk::Remove(_) if !upload.delta.added.is_empty() => return Err(Refusal::UploadIncomplete),
            UploadChunk::KeepOnly(_) if !upload.delta.is_empty() => return Err(Refusal::UploadIncomplete),
            UploadChunk::KeepOnly(kept_ids) => {
                let kept = upload.rules.patch_in_place(&RulePatch { add: RuleSet::default(), remove: kept_ids })?;
                upload.delta.removed = std::mem::replace(&mut upload.rules, kept.removed);
            }
            UploadChunk::Remove(remove) => {
                let delta = upload.rules.patch_in_place(&RulePatch { add: RuleSet::default(), remove })?;
                upload.delta.removed = add_rules(&upload.delta.removed, delta.removed)?;
            }
            UploadChunk::Add(added) => {
                let has_only_added_rules = upload.rules.len() == upload.delta.added.len();
                upload.rules = add_rules(&upload.rules, added.clone())?;
                upload.delta.added =
                    if has_only_added_rules { upload.rules.clone() } else { add_rules(&upload.delta.added, added)? };
            }
        }
        self.tables.uploads.insert(id, Arc::new(upload));
        self.accept()
    }

    pub(super) fn commit_upload(
        &mut self,
        id: Id,
        base: Revision,
        upload_id: UploadId,
        digest: [u8; 32],
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        self.check_base(&id, base)?;
        let upload = self.uploads.get(&upload_id).filter(|upload| upload.policy == id && upload.base == base);
        let upload = upload.filter(|upload| upload.digest == digest).ok_or(Refusal::UploadIncomplete)?.clone();
        self.check_replacement_quota(&id, upload.rules.len() as u64, author)?;
        self.tables.uploads.remove(&upload_id);
        self.effects.prepared_at = upload.prepared_at;
        self.replace_rules(id, upload.rules.clone(), upload.delta.clone(), author)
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

    fn check_base(&self, id: &Id, base: Revision) -> Result<(), Refusal> {
        if self.get_policy_version(id) == base { Ok(()) } else { Err(Refusal::BaseMoved(id.clone())) }
    }
}

fn add_rules(rules: &RuleSet, added: RuleSet) -> Result<RuleSet, RuleError> {
    rules.apply_delta(&RuleDelta { removed: RuleSet::default(), added })
}
