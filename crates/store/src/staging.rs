//! Has hosts index large bodies before the write that needs them is committed. Only the write's author waits for that: no
//! VM lags behind the log, so no other change to it is delayed.

use std::collections::BTreeSet;

use epochwall_policy::{Id, MAX_NIC_POLICIES_PER_VM, MAX_POLICIES_PER_VM, Reference, RuleSet};
use epochwall_protocol::content::{DependencyId, Difference, get_policy_owner};
use epochwall_state::command::Command;
use epochwall_state::{Dependent, FleetWrite, State, Upload, UploadId, VmEdit, may_reference};
use epochwall_store_core::leader::Condition;

use crate::{Store, StoreError};

/// Indexing a smaller policy after its attachment takes less time than staging it would.
const STAGED_RULE_COUNT: usize = 2_048;
/// The same holds for fetching a smaller address set.
const STAGED_ADDRESS_COUNT: usize = 16_384;
/// A host prepares no more bodies of one owner at once.
const STAGED_BODY_LIMIT: usize = 32;

impl Store {
    /// `upload` must be complete.
    pub(crate) async fn stage_upload(&self, id: UploadId, upload: &Upload) -> Result<(), StoreError> {
        if let (DependencyId::Policy(policy), Some(rules)) = (&upload.id, upload.content.as_rules())
            && let Some(preparation) = self.plan_reference_staging(policy, rules)
        {
            self.stage_bodies(preparation).await?;
        }
        if upload.delta.is_patchable()
            || self.read_state(|state| state.list_hosts(&upload.id).is_empty()) != Some(false)
        {
            return Ok(());
        }
        self.stage_bodies(Command::PrepareUpload { upload: id }).await
    }

    /// Returns the entry that stages the large policies, sets and groups which `command` brings to hosts, if there are any.
    pub fn plan_attachment_staging(&self, command: &Command) -> Option<Command> {
        match command {
            Command::PutPolicy { id, rules } => self.plan_reference_staging(id, rules),
            Command::PatchPolicy { id, patch } => self.plan_reference_staging(id, &patch.add),
            Command::SetFleetPolicies { policies } => {
                self.plan_fleet_staging(FleetWrite { policies: policies.clone(), ..FleetWrite::default() })
            }
            Command::WriteFleetPolicies(write) => self.plan_fleet_staging(FleetWrite::clone(write)),
            Command::EditVm { id, edit, tenant } => self.plan_vm_staging(id, edit, tenant.as_ref()),
            Command::EditNics { id, edit } => self.plan_vm_staging(id, &edit.fields, None),
            _ => None,
        }
    }

    fn plan_fleet_staging(&self, write: FleetWrite) -> Option<Command> {
        self.read_state(|state| {
            let list = state.resolve_fleet_write(write).ok()?;
            let added = list.list_excess_policies(&state.fleet);
            plan_preparation(state, Dependent::Fleet, added.flat_map(|id| list_dependencies(state, id, None)))
        })?
    }

    fn plan_vm_staging(&self, id: &Id, edit: &VmEdit, tenant: Option<&Id>) -> Option<Command> {
        self.read_state(|state| {
            // A `tenant` can stage only its own policies, for its own VM.
            let tenant = tenant.map(Id::as_str);
            let vm = state.get_vm(id.as_str()).filter(|vm| tenant.is_none_or(|id| vm.spec.tenant.as_str() == id))?;
            let attached = edit.iter_policies().take(MAX_POLICIES_PER_VM + MAX_NIC_POLICIES_PER_VM);
            let added = attached.filter(|id| {
                tenant.is_none_or(|tenant| get_policy_owner(id) == Some(tenant))
                    && vm.grants.iter().any(|grant| !state.is_policy_on_host(id, grant.host))
            });
            let dependencies = added.flat_map(|id| list_dependencies(state, id, Some(&vm.spec.tenant)));
            plan_preparation(state, Dependent::Vm(id.clone()), dependencies)
        })?
    }

    /// Stages what `rules` name and `policy` does not name yet.
    fn plan_reference_staging(&self, policy: &Id, rules: &RuleSet) -> Option<Command> {
        if rules.get_references().is_empty() {
            return None;
        }
        self.read_state(|state| {
            let current = state.policies.get(policy)?.content.get_references();
            let references = rules.get_references().iter().map(|(_, reference)| reference);
            let added = references.filter(|added| !current.contains(added) && may_reference(policy, added, false));
            let owner = get_policy_owner(policy).and_then(|owner| owner.parse().ok());
            let dependencies = added.filter_map(|reference| resolve_reference(reference, owner.as_ref()));
            plan_preparation(state, Dependent::Policy(policy.clone()), dependencies)
        })?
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

/// Returns `None` for a group without a `tenant`, because each host would need another one.
fn resolve_reference(reference: &Reference, tenant: Option<&Id>) -> Option<DependencyId> {
    match reference {
        Reference::Set(id) => Some(DependencyId::Set(id.clone())),
        Reference::Group(_) => Some(DependencyId::resolve(reference, tenant?)),
    }
}

/// Returns `policy` and what it names.
fn list_dependencies<'a>(
    state: &'a State,
    policy: &Id,
    tenant: Option<&'a Id>,
) -> impl Iterator<Item = DependencyId> + use<'a> {
    let references = state.policies.get(policy).into_iter().flat_map(|policy| policy.content.get_references().iter());
    let named = references.filter_map(move |(_, reference)| resolve_reference(reference, tenant));
    [DependencyId::Policy(policy.clone())].into_iter().chain(named)
}

fn plan_preparation(
    state: &State,
    dependent: Dependent,
    dependencies: impl Iterator<Item = DependencyId>,
) -> Option<Command> {
    let is_large = |id: &DependencyId| match id {
        DependencyId::Policy(id) => {
            state.policies.get(id).is_some_and(|policy| policy.content.len() >= STAGED_RULE_COUNT)
        }
        _ => state.find_addresses(id).is_some_and(|set| set.content.len() >= STAGED_ADDRESS_COUNT),
    };
    let large: BTreeSet<_> = dependencies.filter(is_large).collect();
    let is_needed = !large.is_empty() && !state.list_dependent_hosts(&dependent).is_empty();
    let dependencies = large.into_iter().take(STAGED_BODY_LIMIT).collect();
    is_needed.then_some(Command::PrepareAttachment { dependent, dependencies })
}
