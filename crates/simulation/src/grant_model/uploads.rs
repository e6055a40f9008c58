//! The last entries of the uploads. The search logs them in every order, which includes every mistake of their author.

use epochwall_state::command::Command;
use epochwall_state::{UploadId, UploadPlan};

#[derive(Clone, Debug, Default)]
pub(super) struct UploadEntries(Vec<(UploadId, Command)>);

impl UploadEntries {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns the first entries of `plan`, which the caller must log from the revision `upload` on.
    pub fn add_upload(&mut self, plan: UploadPlan, upload: UploadId) -> Vec<Command> {
        let mut first_entries = vec![plan.build_begin_command()];
        first_entries.extend(plan.chunks.iter().cloned().map(|chunk| Command::ExtendUpload { upload, chunk }));
        let last_entries = [
            first_entries.pop().expect("the upload has a chunk"),
            Command::PrepareUpload { upload },
            Command::FreeUpload { upload },
            plan.build_commit_command(upload),
        ];
        self.0.extend(last_entries.map(|entry| (upload, entry)));
        first_entries
    }

    /// A commit is its upload's last entry.
    pub fn take_entry(&mut self, index: usize) -> Command {
        let (upload, entry) = self.0.remove(index);
        if matches!(entry, Command::CommitUpload { .. }) {
            self.0.retain(|(other, _)| *other != upload);
        }
        entry
    }
}
