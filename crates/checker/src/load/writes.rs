//! Repeats a write under its idempotency key until it has an outcome, and records it.

use std::time::{Duration, Instant};

use epochwall_client::types::{
    AddressSetPatch, Change, ChangeState, FleetPolicyList, Nic, Placement, PolicyPatch, Transaction, TransactionWrite,
    VmMode, VmSpec, WriteMethod,
};
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::{Id, NicIdentity, Rule, RuleSet};

use super::{Load, RETRY_DELAY};
use crate::history::{Commit, Operation, Promise, Record, SECOND_NIC_ID, SecondNic, VmSpecification, Write};
use crate::rules::create_id;

/// The documented ways to learn that a committed write is enforced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Confirmation {
    RepeatWrite,
    GetChange,
}

pub struct PendingWrite {
    pub write: Write,
    idempotency_key: String,
    is_superseded: bool,
    /// [`Load::rollback_count`] at the first attempt.
    rollback_count: u32,
}

impl PendingWrite {
    /// For an entry that the store has written by itself.
    pub fn from_committed(write: Write, rollback_count: u32) -> Self {
        Self { write, idempotency_key: String::new(), is_superseded: false, rollback_count }
    }
}

impl Load {
    /// Returns when the write is committed or refused, or recovery is overdue. With `wait` it may be acknowledged too.
    pub(super) async fn commit_write(&self, object: &Id, operation: Operation, wait: bool) -> PendingWrite {
        let rollback_count = self.rollback_count.read().await;
        self.send_until_decided(object, operation, wait, *rollback_count).await
    }

    /// Sends a committed write under a new idempotency key. That changes nothing, and must wait for the first one.
    pub(super) async fn repeat_with_new_key(&self, pending: &mut PendingWrite) {
        let rollback_count = self.rollback_count.read().await;
        if *rollback_count == pending.rollback_count {
            let Write { object, operation, .. } = &pending.write;
            let repeat = self.send_until_decided(object, operation.clone(), true, *rollback_count).await;
            pending.write.acknowledged = repeat.write.acknowledged;
        }
    }

    pub(super) async fn send_until_decided(
        &self,
        object: &Id,
        operation: Operation,
        wait: bool,
        rollback_count: u32,
    ) -> PendingWrite {
        let (object, sent) = (object.clone(), self.recorder.read_clock());
        let write =
            Write { object, operation, sent, commit: None, acknowledged: None, refusal: None, is_abandoned: false };
        let idempotency_key = format!("{:032x}", rand::random::<u128>());
        let mut pending = PendingWrite { write, idempotency_key, is_superseded: false, rollback_count };
        while pending.write.commit.is_none() && pending.write.refusal.is_none() && !self.is_overdue() {
            let result = self.send_write(&pending, wait).await;
            self.handle_response(&mut pending, result).await;
        }
        pending
    }

    /// Waits for the acknowledgement, at most for `timeout` or until recovery is overdue, and records the write.
    pub(super) async fn finish_write(
        &self,
        mut pending: PendingWrite,
        method: Confirmation,
        timeout: Duration,
    ) -> Write {
        let start = Instant::now();
        while let Write { commit: Some(commit), acknowledged: None, refusal: None, .. } = pending.write
            && !pending.is_superseded
            && start.elapsed() < timeout
            && !self.is_overdue()
        {
            let rollback_count = self.rollback_count.read().await;
            if *rollback_count != pending.rollback_count {
                pending.write.is_abandoned = true;
                break;
            }
            let result = match method {
                Confirmation::RepeatWrite => self.send_write(&pending, true).await,
                Confirmation::GetChange => self.client.get_change(commit.revision, &WriteOptions::default()).await,
            };
            self.handle_response(&mut pending, result).await;
        }
        // A reverted list is never reported as enforced.
        pending.write.is_abandoned |= pending.is_superseded
            && matches!(&pending.write.operation, Operation::PutFleetPolicies(list) if list.revert_after_ms.is_some());
        self.recorder.append(Record::Write(pending.write.clone()));
        pending.write
    }

    async fn send_write(&self, pending: &PendingWrite, wait: bool) -> Result<Change, ClientError> {
        let options =
            &WriteOptions { wait, idempotency_key: Some(pending.idempotency_key.clone()), ..Default::default() };
        let (client, id) = (&self.client, &pending.write.object);
        let create_rule_set = |rules: Vec<Rule>| RuleSet::from_rules(rules).expect("generated rules are valid");
        let create_patch = |rules: &[Rule]| PolicyPatch {
            add: create_rule_set(rules.to_vec()),
            remove: rules.iter().map(|rule| rule.id.clone()).collect(),
            ..Default::default()
        };
        match &pending.write.operation {
            Operation::PutPolicy { rules, padding } => {
                let rules = create_rule_set(rules.iter().cloned().chain(padding.iter_rules()).collect());
                client.put_policy(id, &rules, options).await
            }
            Operation::PatchPolicy { rules } => client.patch_policy(id, &create_patch(rules), options).await,
            Operation::Transaction(writes) => {
                let create_write = |(id, operation): &(Id, Operation)| match operation.clone() {
                    Operation::PatchPolicy { rules } => {
                        TransactionWrite::new(WriteMethod::Patch, format!("/v1/policies/{id}"), &create_patch(&rules))
                    }
                    Operation::PatchSet { add, remove } => {
                        let patch = AddressSetPatch { add, remove, ..Default::default() };
                        TransactionWrite::new(WriteMethod::Patch, format!("/v1/address-sets/{id}"), &patch)
                    }
                    _ => unreachable!("the load's transactions have only patches"),
                };
                let writes = writes.iter().map(|write| create_write(write).expect("a patch is serializable")).collect();
                client.submit_transaction(&Transaction { writes }, options).await
            }
            Operation::PutSet(content) => {
                let addresses = content.prefixes.iter().copied().chain(content.iter_padding()).collect();
                client.put_address_set(id, &addresses, options).await
            }
            Operation::PatchSet { add, remove } => {
                client
                    .patch_address_set(
                        id,
                        &AddressSetPatch { add: add.clone(), remove: remove.clone(), ..Default::default() },
                        options,
                    )
                    .await
            }
            Operation::PutFleetPolicies(list) => {
                let body = FleetPolicyList { policies: list.policies.clone(), scopes: Some(list.scopes.clone()) };
                client.put_fleet_list(&body, list.revert_after_ms.map(Duration::from_millis), options).await
            }
            Operation::PutVm(specification) => {
                client.put_vm(id, &self.convert_specification(specification), options).await
            }
            Operation::DeleteVm => client.delete_vm(id, options).await,
            Operation::Place { host, expected_epoch } => {
                client.place_vm(id, &Placement { host: host.clone(), expected_epoch: *expected_epoch }, options).await
            }
            Operation::Unplace { expected_epoch } => client.unplace_vm(id, *expected_epoch, options).await,
            Operation::Prepare { target } => client.prepare_migration(id, target, options).await,
            Operation::Cutover { epoch } => client.cut_over_migration(id, *epoch, options).await,
            Operation::Abort { epoch } => client.abort_migration(id, *epoch, options).await,
        }
    }

    fn convert_specification(&self, specification: &VmSpecification) -> VmSpec {
        let VmSpecification { policies, operator_count, address, second_nic, is_observed } = specification;
        let (operator_policies, policies) = policies.split_at(*operator_count);
        let network = second_nic.as_ref().is_some_and(|nic| nic.is_bonded).then(|| create_id("bond"));
        let convert_nic = |nic: &SecondNic| {
            let identity =
                NicIdentity { addresses: vec![nic.address.into()], source_check: false, ..NicIdentity::default() };
            Nic {
                network: Some(network.clone()),
                policies: Some(nic.policies.clone()),
                ..(create_id(SECOND_NIC_ID), identity).into()
            }
        };
        VmSpec {
            operator_policies: Some(operator_policies.to_vec()),
            addresses: address.map(|address| vec![address.into()]),
            // Probes use the same MAC and address for every VM.
            source_check: Some(false),
            additional_nics: Some(second_nic.iter().map(convert_nic).collect()),
            network: Some(network.clone()),
            log_drops: self.settings.owns_cluster.then(|| specification.logs_drops()),
            mode: Some(if *is_observed { VmMode::Observe } else { VmMode::Enforce }),
            ..VmSpec::new(self.tenant.clone(), policies.to_vec())
        }
    }

    async fn handle_response(&self, pending: &mut PendingWrite, result: Result<Change, ClientError>) {
        let received = self.recorder.read_clock();
        let write = &mut pending.write;
        let (revision, epoch) = match result.as_ref().map_err(ClientError::get_problem) {
            Ok(change) => {
                write.acknowledged = (change.state == ChangeState::Enforced).then_some(received);
                (change.revision, change.epoch)
            }
            Err(Some(problem)) if problem.state == Some(ChangeState::Committed) && problem.revision.is_some() => {
                pending.is_superseded = problem.status == 409;
                // The store answers at once, and so would each repeat.
                if !problem.blocked_zones.is_empty() {
                    self.blocked_zones.lock().extend(problem.blocked_zones.iter().cloned());
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                (problem.revision.unwrap_or_default(), problem.epoch)
            }
            // The injector approves the token of a restored store.
            Err(Some(problem)) if problem.get_code() == "token-suspended" => {
                return tokio::time::sleep(RETRY_DELAY).await;
            }
            Err(Some(problem)) if problem.status < 500 && problem.status != 429 && problem.state.is_none() => {
                write.refusal = Some(problem.get_code().to_owned());
                return;
            }
            Err(_) => return tokio::time::sleep(RETRY_DELAY).await,
        };
        let commit = write.commit.get_or_insert(Commit { received, revision, epoch });
        if commit.revision != revision {
            let (object, first_revision) = (&write.object, commit.revision);
            let message = format!("a write to {object} got revision {first_revision}, and its repeat got {revision}");
            self.recorder.report_violation(Promise::Durability, message);
        }
    }
}
