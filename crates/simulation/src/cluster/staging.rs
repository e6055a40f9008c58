//! Writes that take several entries: uploads in chunks, and attachments that their hosts index first.

use std::collections::{BTreeMap, VecDeque};

use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_state::command::{Command, Outcome, Refusal, Request};
use epochwall_state::{Dependent, Tables, UploadChunk};

use super::Cluster;

/// How the author of a staged write behaves. Whatever it does, the write takes effect whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Author {
    /// It commits once the hosts have indexed the rules.
    Waits,
    /// It commits right after the preparation.
    DoesNotWait,
    SkipsPreparation,
    /// It prepares the write, and never commits it.
    Abandons,
    /// It frees the prepared upload, and then commits it.
    Frees,
    /// Its last chunk is lost.
    LosesChunk,
    /// Its last chunk is logged after the preparation, whose rules the hosts have indexed by then.
    ReordersChunk,
}

#[derive(Debug)]
struct StagedWrite {
    /// The upload's id in them is 0 until its first entry is committed.
    commands: VecDeque<Command>,
    author: Author,
}

/// Each entry goes to the leader of its time. A lost entry ends the write, and a refused one does not.
#[derive(Debug, Default)]
pub(super) struct StagedWrites {
    /// By the idempotency key of the entry in flight.
    proposing: BTreeMap<u128, StagedWrite>,
    /// By the revision of the preparation.
    preparing: BTreeMap<Revision, StagedWrite>,
}

impl Cluster {
    /// Starts the `PutPolicy` or `PutAddressSet` command as an upload.
    pub fn start_upload(&mut self, command: Command, author: Author) {
        let tables = Tables::clone(self.get_state());
        let mut plan = self.oracle.ledger.plan_upload(&tables, command);
        let extend = |chunk: UploadChunk| Command::ExtendUpload { upload: Revision::ZERO, chunk };
        let last_chunk = plan.chunks.pop().map(extend);
        let (prepare, commit) =
            (Some(Command::PrepareUpload { upload: Revision::ZERO }), Some(plan.build_commit_command(Revision::ZERO)));
        let ending = match author {
            Author::Waits | Author::DoesNotWait => vec![last_chunk, prepare, commit],
            Author::SkipsPreparation => vec![last_chunk, commit],
            Author::Abandons => vec![last_chunk, prepare],
            Author::Frees => vec![last_chunk, prepare, Some(Command::FreeUpload { upload: Revision::ZERO }), commit],
            Author::LosesChunk => vec![prepare, commit],
            Author::ReordersChunk => vec![prepare, last_chunk, commit],
        };
        let commands = [plan.build_begin_command()].into_iter().chain(plan.chunks.into_iter().map(extend));
        self.submit_next_entry(StagedWrite {
            commands: commands.chain(ending.into_iter().flatten()).collect(),
            author,
        });
    }

    /// Has the VM's hosts index the policies of the `PutVm` command first, and fetch what those name.
    pub fn start_attachment(&mut self, command: Command, author: Author) {
        let Command::PutVm { id, spec } = &command else { panic!("{command:?} attaches nothing") };
        let policies = spec.list_policies().filter_map(|id| self.get_state().policies.get(id));
        let references = policies.flat_map(|policy| policy.content.get_references().iter());
        let sets = references.map(|(_, reference)| DependencyId::resolve(reference, &spec.tenant));
        let dependencies = spec.list_policies().cloned().map(DependencyId::Policy).chain(sets).collect();
        let mut commands =
            VecDeque::from([Command::PrepareAttachment { dependent: Dependent::Vm(id.clone()), dependencies }]);
        commands.extend((author != Author::Abandons).then_some(command));
        self.submit_next_entry(StagedWrite { commands, author });
    }

    pub(super) fn continue_staged_write(&mut self, request: &Request, result: &Result<Outcome, Refusal>) {
        let writes = &mut self.api.staged_writes;
        let write = request.idempotency.and_then(|idempotency| writes.proposing.remove(&idempotency.key));
        let Some(mut write) = write else { return };
        match (&request.command, result) {
            (Command::BeginUpload { .. }, Ok(outcome)) => {
                for command in &mut write.commands {
                    if let Command::ExtendUpload { upload, .. }
                    | Command::PrepareUpload { upload }
                    | Command::FreeUpload { upload }
                    | Command::CommitUpload { upload, .. } = command
                    {
                        *upload = outcome.revision;
                    }
                }
            }
            (Command::PrepareUpload { .. } | Command::PrepareAttachment { .. }, Ok(outcome))
                if write.author != Author::DoesNotWait =>
            {
                writes.preparing.insert(outcome.revision, write);
                return;
            }
            _ => {}
        }
        self.submit_next_entry(write);
    }

    pub(super) fn finish_preparation(&mut self, revision: Revision) {
        self.count("preparations");
        if let Some(write) = self.api.staged_writes.preparing.remove(&revision) {
            self.submit_next_entry(write);
        }
    }

    fn submit_next_entry(&mut self, mut write: StagedWrite) {
        let Some(command) = write.commands.pop_front() else { return };
        let (key, request) = self.api.build_request(command);
        self.api.staged_writes.proposing.insert(key, write);
        self.submit(request);
    }
}
