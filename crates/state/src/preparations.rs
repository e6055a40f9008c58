//! Entries that have hosts index a large body before the write that needs it, so that only its author waits for that.
//! They change no VM's rules.

use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::{HostIndex, Revision};
use serde::{Deserialize, Serialize};

use super::changes::sort_distinct;
use super::{State, Tables, UploadId};
use crate::command::{Outcome, Refusal};

/// What one entry asks hosts to index.
#[derive(Clone, Debug)]
pub struct Preparation {
    /// Each dependency with the revision that names its body.
    pub bodies: Vec<(DependencyId, Revision)>,
    /// Sorted.
    pub hosts: Vec<HostIndex>,
}

/// What a later entry will give new dependencies to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dependent {
    Vm(Id),
    Policy(Id),
    Fleet,
}

impl Tables {
    /// Returns the content of the complete upload for `id` that the entry at `revision` prepared.
    pub fn find_prepared_content(&self, id: &DependencyId, revision: Revision) -> Option<Content> {
        let mut uploads = self.uploads.values();
        let upload = uploads.find(|upload| upload.prepared_at == Some(revision) && upload.id == *id);
        upload.map(|upload| upload.content.clone())
    }
}

impl State {
    /// The upload takes no further chunk, so that every replica serves the same content.
    pub(super) fn prepare_upload(&mut self, id: UploadId) -> Result<Outcome, Refusal> {
        let revision = self.revision;
        let upload = self.tables.uploads.get_mut(&id).filter(|upload| upload.prepared_at.is_none());
        let upload = Arc::make_mut(upload.ok_or(Refusal::UploadIncomplete)?);
        upload.prepared_at = Some(revision);
        let id = upload.id.clone();
        self.effects.preparation = Some(Preparation { hosts: self.list_hosts(&id), bodies: vec![(id, revision)] });
        self.accept()
    }

    /// Prepares the current versions of `dependencies` on the hosts of `dependent`.
    pub(super) fn prepare_attachment(
        &mut self,
        dependent: &Dependent,
        dependencies: Vec<DependencyId>,
    ) -> Result<Outcome, Refusal> {
        let bodies = dependencies.into_iter().map(|id| (self.get_version(&id), id));
        let bodies =
            bodies.filter(|(version, _)| *version > Revision::ZERO).map(|(version, id)| (id, version)).collect();
        self.effects.preparation = Some(Preparation { bodies, hosts: self.list_dependent_hosts(dependent) });
        self.accept()
    }

    /// Returns the hosts in order.
    pub fn list_dependent_hosts(&self, dependent: &Dependent) -> Vec<HostIndex> {
        let mut hosts = match dependent {
            Dependent::Vm(id) => {
                self.get_vm(id.as_str()).into_iter().flat_map(|vm| &vm.grants).map(|grant| grant.host).collect()
            }
            Dependent::Policy(id) => self.list_policy_hosts(id.as_str()).collect(),
            Dependent::Fleet => self.list_occupied_hosts().collect(),
        };
        sort_distinct(&mut hosts);
        hosts
    }
}
