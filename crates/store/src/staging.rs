//! Has hosts index large rules before the write that needs them is committed. Only the write's author waits for that: no
//! VM lags behind the log, so no other change to it is delayed.

use epochwall_policy::Id;
use epochwall_protocol::command::Command;
use epochwall_protocol::leader::Condition;
use epochwall_protocol::state::{State, Upload, UploadId, get_policy_owner};

use crate::{Store, StoreError};

/// Indexing a smaller policy after its attachment takes less time than staging it would.
const STAGED_RULE_COUNT: usize = 2_048;

impl Store {
    /// `upload` must be complete.
    pub(crate) async fn stage_upload(&self, id: UploadId, upload: &Upload) -> Result<(), StoreError> {
        let has_hosts = self.read_state(|state| state.list_policy_hosts(upload.policy.as_str()).next().is_some());
        if upload.delta.is_patchable() || has_hosts != Some(true) {
            return Ok(());
        }
        self.stage_bodies(Command::PrepareUpload { upload: id }).await
    }

    /// Returns the entry that stages the large policies which `command` brings to a VM's hosts, if there are any.
    pub fn plan_attachment_staging(&self, command: &Command) -> Option<Command> {
        let Command::EditVm { id, edit, tenant } = command else { return None };
        let attached = edit.operator_policies.iter().chain(&edit.policies).flatten();
        let policies = self.read_state(|state| list_new_large_policies(state, id, tenant.as_ref(), attached))?;
        (!policies.is_empty()).then(|| Command::PrepareAttachment { vm: id.clone(), policies })
    }

    /// Proposes a preparation, and waits for the hosts that are not silent.
    pub async fn stage_bodies(&self, preparation: Command) -> Result<(), StoreError> {
        match self.submit(preparation.into(), || ()).await {
            Ok(outcome) => self.wait_for(Condition::Prepared(outcome.revision)).await.map(drop),
            // The write itself finds out what has changed.
            Err(StoreError::Refused(_)) => Ok(()),
            // The write was not proposed, so this attempt has no effect.
            Err(StoreError::OutcomeUnknown) => Err(StoreError::NotLeader),
            Err(error) => Err(error),
        }
    }
}

/// A `tenant` can stage only its own policies, for its own VM.
fn list_new_large_policies<'a>(
    state: &State,
    vm: &Id,
    tenant: Option<&Id>,
    policies: impl Iterator<Item = &'a Id>,
) -> Vec<Id> {
    let vm = state.get_vm(vm.as_str()).filter(|vm| tenant.is_none_or(|tenant| vm.spec.tenant == *tenant));
    let Some(vm) = vm else { return Vec::new() };
    let needs_staging = |id: &&Id| {
        tenant.is_none_or(|tenant| get_policy_owner(id) == Some(tenant.as_str()))
            && state.policies.get(*id).is_some_and(|policy| policy.rules.len() >= STAGED_RULE_COUNT)
            && vm.grants.iter().any(|grant| !state.is_policy_on_host(id, grant.host))
    };
    policies.take(2 * epochwall_policy::MAX_POLICIES_PER_VM).filter(needs_staging).cloned().collect()
}
