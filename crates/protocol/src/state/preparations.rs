//! Entries that have hosts index a large body before the write that needs it, so that only its author waits for that.
//! They change no VM's rules.

use std::sync::Arc;

use epochwall_policy::{Id, RuleSet};

use super::{State, Tables, UploadId};
use crate::command::{Outcome, Refusal};
use crate::{HostIndex, Revision};

/// What one entry asks hosts to index.
#[derive(Clone, Debug)]
pub struct Preparation {
    /// Each policy with the revision that names its body.
    pub bodies: Vec<(Id, Revision)>,
    /// Sorted.
    pub hosts: Vec<HostIndex>,
}

impl Tables {
    /// Returns the rules of the complete upload for `policy` that the entry at `revision` prepared.
    pub fn find_prepared_rules(&self, policy: &Id, revision: Revision) -> Option<RuleSet> {
        let mut uploads = self.uploads.values();
        let upload = uploads.find(|upload| upload.prepared_at == Some(revision) && upload.policy == *policy);
        upload.map(|upload| upload.rules.clone())
    }
}

impl State {
    /// The upload takes no further chunk, so that every replica serves the same rules.
    pub(super) fn prepare_upload(&mut self, id: UploadId) -> Result<Outcome, Refusal> {
        let revision = self.revision;
        let upload = self.tables.uploads.get_mut(&id).filter(|upload| upload.prepared_at.is_none());
        let upload = Arc::make_mut(upload.ok_or(Refusal::UploadIncomplete)?);
        upload.prepared_at = Some(revision);
        let policy = upload.policy.clone();
        let hosts = self.list_policy_hosts(policy.as_str()).collect();
        self.effects.preparation = Some(Preparation { bodies: vec![(policy, revision)], hosts });
        self.accept()
    }

    /// Prepares the current versions of `policies` on the hosts of `vm`.
    pub(super) fn prepare_attachment(&mut self, vm: &Id, policies: &[Id]) -> Result<Outcome, Refusal> {
        let mut hosts: Vec<_> = self.copy_vm(vm)?.grants.iter().map(|grant| grant.host).collect();
        hosts.sort_unstable();
        hosts.dedup();
        let find_body = |id: &Id| Some((id.clone(), self.policies.get(id)?.get_version()));
        self.effects.preparation = Some(Preparation { bodies: policies.iter().filter_map(find_body).collect(), hosts });
        self.accept()
    }
}
