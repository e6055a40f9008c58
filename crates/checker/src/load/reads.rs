//! Reads policies, sets and VMs from each store separately, so that a stale or deposed one is asked too.

use std::sync::Arc;
use std::time::Duration;

use epochwall_client::ClientError;
use epochwall_client::types::{FleetPolicies, Vm, VmMode};
use epochwall_policy::Id;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::{Load, RETRY_DELAY, call_for_each};
use crate::history::{FLEET_POLICIES_ID, FleetList, Promise, Read, ReadValue, Record, SecondNic, VmValue};
use crate::rules::{compute_digest, create_id};

const READ_INTERVAL: Duration = Duration::from_millis(25);
const MAX_OUTSTANDING_READS: usize = 16;
/// Half of the reads go to the first policies, which include the one that changes most.
const HOT_POLICY_COUNT: usize = 3;

impl Load {
    /// Reads the VM from whichever store answers. Returns `Ok(None)` if it does not exist.
    pub(super) async fn read_vm(&self, id: &Id) -> Result<Option<Vm>, ClientError> {
        let sent = self.recorder.read_clock();
        let vm = map_not_found(self.client.get_vm(id).await)?;
        let (object, store, received) = (id.clone(), create_id("any"), self.recorder.read_clock());
        let value = describe_vm(vm.as_ref());
        self.recorder.append(Record::Read(Read { object, store, sent, received, is_final: false, value }));
        Ok(vm)
    }

    async fn read_object(&self, store_index: usize, object: &Object, is_final: bool) -> Result<(), ClientError> {
        let (store, client) = &self.stores[store_index];
        let sent = self.recorder.read_clock();
        let (object, received, value) = match object {
            Object::Policy(id) => {
                let policy = map_not_found(client.get_policy(id).await)?;
                let received = self.recorder.read_clock();
                let value = policy.map_or(ReadValue::NoPolicy, |policy| ReadValue::Policy {
                    version: policy.version,
                    digest: compute_digest(policy.rules.iter()),
                });
                (id.clone(), received, value)
            }
            Object::Set(id) => {
                let set = map_not_found(client.get_address_set(id, None).await)?;
                let received = self.recorder.read_clock();
                let value = set.map_or(ReadValue::NoPolicy, |set| ReadValue::Policy {
                    version: set.version,
                    digest: compute_digest(set.addresses.iter()),
                });
                (id.clone(), received, value)
            }
            Object::FleetPolicies => {
                let FleetPolicies { policies, scopes, version, .. } = client.get_fleet_policies().await?;
                let list = FleetList { policies, scopes, ..FleetList::default() };
                let value = match version {
                    0 => ReadValue::NoPolicy,
                    version => ReadValue::Policy { version, digest: list.compute_digest() },
                };
                (create_id(FLEET_POLICIES_ID), self.recorder.read_clock(), value)
            }
            Object::Vm(id) => {
                let vm = map_not_found(client.get_vm(id).await)?;
                (id.clone(), self.recorder.read_clock(), describe_vm(vm.as_ref()))
            }
        };
        self.recorder.append(Record::Read(Read { object, store: store.clone(), sent, received, is_final, value }));
        Ok(())
    }

    fn list_objects(&self) -> Vec<Object> {
        let policies = self.policies.iter().map(|policy| Object::Policy(policy.id.clone()));
        let sets = self.sets.iter().cloned().map(Object::Set);
        let fleet_policies = self.settings.has_fleet_policies.then_some(Object::FleetPolicies);
        policies.chain(sets).chain(fleet_policies).chain(self.vms.iter().map(|vm| Object::Vm(vm.id.clone()))).collect()
    }
}

#[derive(Clone)]
enum Object {
    Policy(Id),
    Set(Id),
    FleetPolicies,
    Vm(Id),
}

fn map_not_found<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    result.map(Some).or_else(|error| if error.get_status() == Some(404) { Ok(None) } else { Err(error) })
}

fn describe_vm(vm: Option<&Vm>) -> ReadValue {
    vm.map_or(ReadValue::NoVm, |vm| {
        ReadValue::Vm(VmValue {
            version: vm.version,
            policies: [&vm.operator_policies[..], &vm.policies].concat(),
            second_nic: vm.additional_nics.first().and_then(|nic| {
                let (policies, is_bonded) = (
                    nic.get_policies().map(<[Id]>::to_vec),
                    vm.network.is_some() && nic.network == Some(vm.network.clone()),
                );
                Some(SecondNic { address: nic.addresses.first()?.addr(), policies, is_bonded })
            }),
            is_observed: vm.mode == VmMode::Observe,
            host: vm.host.clone(),
            epoch: vm.epoch,
            latest_epoch: vm.latest_epoch,
            staged_epoch: vm.migration.as_ref().map(|migration| migration.epoch),
        })
    })
}

pub async fn read_continuously(load: Arc<Load>, store_index: usize) {
    let (objects, mut random) = (load.list_objects(), load.create_random("reader", store_index));
    let mut reads = JoinSet::new();
    while load.pause(READ_INTERVAL, &mut random).await {
        let candidates = if random.random() { &objects[..HOT_POLICY_COUNT] } else { &objects };
        let (load, object) = (load.clone(), candidates.choose(&mut random).expect("there are policies").clone());
        // A read that fails says nothing.
        reads.spawn(async move { load.read_object(store_index, &object, false).await.is_ok() });
        if reads.len() >= MAX_OUTSTANDING_READS {
            reads.join_next().await;
        }
    }
    reads.join_all().await;
}

pub async fn read_final_state(load: &Load, store_index: usize) {
    let read_until_answered = async |object: &Object| loop {
        match load.read_object(store_index, object, true).await {
            Err(_) if !load.is_overdue() => tokio::time::sleep(RETRY_DELAY).await,
            result => return result,
        }
    };
    if let Err(error) = call_for_each(&load.list_objects(), read_until_answered).await {
        let message = format!("{} does not answer reads: {error}", load.stores[store_index].0);
        load.recorder.report_violation(Promise::Recovery, message);
    }
}
