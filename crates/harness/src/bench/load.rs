//! Brings a cluster to a workload's initial state. A cluster that already has most of it gets only the difference.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochwall_client::types::{
    BulkLoad, BulkPolicy, BulkVm, CreatedToken, NewToken, Placement, PolicyFilter, Role, VmFilter,
};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::{Action, Direction, Id, Reference, Rule, RuleSet};
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde::Serialize;
use tokio::sync::watch;

use super::BenchConfig;
use super::packets::Packet;
use super::requests::create_vm_spec;
use super::swarm::read_unix_time_ms;
use crate::cluster::Manifest;
use crate::probe::Prober;
use crate::swarm::SwarmProcess;
use crate::workload::{EventKind, FLEET_POLICY, NamedSet, Vm, Workload, format_id, get_tenant};

/// About 2 MiB of JSON each.
const RULES_PER_REQUEST: usize = 12_000;
const VMS_PER_REQUEST: usize = 5000;
/// Encoding, sending, parsing and committing take about equally long, and a store node parses up to eight requests at once.
const POLICY_CONCURRENCY: usize = 24;
const VM_CONCURRENCY: usize = 8;
/// On simulated hosts, those of the requests in flight included.
const MAX_CLOSED_GATE_COUNT: usize = 2 * VM_CONCURRENCY * VMS_PER_REQUEST;
const REQUESTS_PER_PROGRESS_LINE: usize = 50;
const CALL_CONCURRENCY: usize = 32;
const PROBE_CONCURRENCY: usize = 512;
const LOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// Doubles up to the maximum, so that the probes of hosts that are still loading take little of the network.
const FIRST_GATE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_GATE_POLL_INTERVAL: Duration = Duration::from_millis(160);
/// Written after each load, and attached to no VM. Its one rule's id names the workload, and its version tells which
/// policies have changed since.
const MARKER_POLICY: &str = "benchmark-marker";

pub type TenantTokens = HashMap<Id, CreatedToken>;

/// All times count from the first request.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LoadTimes {
    pub load_start_unix_time_ms: u64,
    /// Fewer than the workload's if an earlier run left them in the cluster.
    pub loaded_rule_count: usize,
    /// Until every policy was committed.
    pub policy_load_seconds: f64,
    /// Until every VM was acknowledged.
    pub vm_load_seconds: f64,
    /// Until every VM's gate was open: on a real host, as a probe found it.
    pub load_seconds: f64,
}

/// An item of a bulk request, which is built only when that is sent.
#[derive(Clone, Copy)]
struct Put {
    vm_index: usize,
    has_host: bool,
}

/// Lets VMs be created while later policies load. The store parses those on other threads than it applies entries on.
struct PolicyProgress<'a> {
    policy_indexes: HashMap<&'a Id, usize>,
    /// This many of the workload's first policies are loaded.
    loaded_count: watch::Sender<usize>,
}

impl<'a> PolicyProgress<'a> {
    /// The count once the list of fleet policies is set too.
    const COMPLETE: usize = usize::MAX;

    fn new(workload: &'a Workload) -> Self {
        let policy_indexes = workload.policies.iter().map(|policy| &policy.id).zip(0..).collect();
        Self { policy_indexes, loaded_count: watch::Sender::new(0) }
    }

    async fn wait_for_count(&self, count: usize) {
        drop(self.loaded_count.subscribe().wait_for(|loaded_count| *loaded_count >= count).await);
    }

    async fn wait_for_policies(&self, ids: impl Iterator<Item = &Id>) {
        if *self.loaded_count.borrow() < Self::COMPLETE {
            let counts = ids.map(|id| self.policy_indexes.get(id).map_or(Self::COMPLETE, |index| index + 1));
            self.wait_for_count(counts.max().unwrap_or(0)).await;
        }
    }
}

pub async fn load_fleet(
    manifest: &Manifest,
    workload: &Arc<Workload>,
    swarm: Option<&SwarmProcess>,
    config: &BenchConfig,
) -> Result<(LoadTimes, TenantTokens)> {
    let client = manifest.create_client()?.with_timeout(LOAD_TIMEOUT);
    let marker_id = compute_marker_id(workload);
    let (start_time, load_start_unix_time_ms) = (Instant::now(), read_unix_time_ms());
    load_address_sets(&client, workload).await.context("cannot load the address sets")?;
    let progress = PolicyProgress::new(workload);
    let time_policy_load = async {
        let rule_count =
            load_policies(&client, workload, marker_id, &progress).await.context("cannot load the policies")?;
        load_fleet_policies(&client, workload).await.context("cannot set the fleet policies")?;
        progress.loaded_count.send_replace(PolicyProgress::COMPLETE);
        anyhow::Ok((rule_count, start_time.elapsed().as_secs_f64()))
    };
    let time_vm_load = async {
        load_vms(&client, workload, swarm, &progress).await.context("cannot load the VMs")?;
        Ok(start_time.elapsed().as_secs_f64())
    };
    // The probes follow the load through the hosts, so that few are left when the last gate opens.
    let probe_gates = async {
        progress.wait_for_count(PolicyProgress::COMPLETE).await;
        wait_for_open_gates(manifest, workload).await
    };
    let ((loaded_rule_count, policy_load_seconds), vm_load_seconds, ()) =
        tokio::try_join!(time_policy_load, time_vm_load, probe_gates)?;
    if let Some(swarm) = swarm {
        let real_hosts: HashSet<_> = manifest.nodes.iter().map(|node| &node.id).collect();
        let vm_count = workload.vms.iter().filter(|vm| !real_hosts.contains(&vm.host)).count();
        swarm.wait_for_count("open gates", vm_count, |thread| thread.open_gate_count, LOAD_TIMEOUT).await?;
    }
    let load_seconds = start_time.elapsed().as_secs_f64();
    let times =
        LoadTimes { load_start_unix_time_ms, loaded_rule_count, policy_load_seconds, vm_load_seconds, load_seconds };
    Ok((times, prepare_tenants(&client, workload, config).await.context("cannot prepare the tenants")?))
}

fn compute_marker_id(workload: &Workload) -> Id {
    let digests: Vec<_> =
        workload.policies.par_iter().map(|policy| (&policy.id, policy.rules.compute_digest())).collect();
    format_id(format_args!("{:016x}", compute_hash(&digests)))
}

fn compute_hash(value: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Orders the hosts for loading and probing. They are shuffled, because neighbouring ones share a machine, whose cores and
/// network would otherwise do the whole fleet's work in turn.
fn rank_host(host: &Id) -> u64 {
    compute_hash(host)
}

async fn load_address_sets(client: &Client, workload: &Workload) -> Result<()> {
    let put_set = |NamedSet { id, addresses }| {
        let (client, options) = (client.clone(), WriteOptions::default());
        async move { retry_overload(|| client.put_address_set(&id, &addresses, &options)).await }
    };
    run_concurrently(workload.address_sets.clone(), CALL_CONCURRENCY, put_set).await.map(drop)
}

/// Removes from the list only what a scenario may have put there.
async fn load_fleet_policies(client: &Client, workload: &Workload) -> Result<()> {
    let current = client.get_fleet_policies().await?.policies;
    for id in current.iter().filter(|id| id.as_str() != FLEET_POLICY) {
        ensure!(
            workload.fleet_policies.contains(id),
            "the cluster has the fleet policy \"{id}\", which the workload lacks"
        );
    }
    if current != workload.fleet_policies {
        client.put_fleet_policies(&workload.fleet_policies, &WriteOptions::default()).await?;
    }
    Ok(())
}

/// Creates, without rules, the missing policies that others name, so that the policies can then be loaded in any order.
async fn create_groups(client: &Client, workload: &Workload, mut existing: HashSet<Id>) -> Result<()> {
    let mut policies = Vec::new();
    for policy in &workload.policies {
        for (_, reference) in policy.rules.get_references().iter() {
            if let Reference::Group(id) = reference
                && *id != policy.id
                && existing.insert(id.clone())
            {
                policies.push(BulkPolicy { id: id.clone(), rules: RuleSet::default(), source_revision: None });
            }
        }
    }
    let create_request = |policies: &[BulkPolicy]| BulkLoad { policies: policies.to_vec(), ..BulkLoad::default() };
    let requests = policies.chunks(RULES_PER_REQUEST).map(create_request).collect();
    run_concurrently(requests, POLICY_CONCURRENCY, |request| send_bulk_load(client.clone(), request)).await.map(drop)
}

/// Returns the number of rules that it sent.
async fn load_policies(
    client: &Client,
    workload: &Workload,
    marker_id: Id,
    progress: &PolicyProgress<'_>,
) -> Result<usize> {
    let loaded_revision = match client.get_policy(MARKER_POLICY).await {
        Ok(marker) if marker.rules.get(marker_id.as_str()).is_some() => marker.version,
        Err(error) if error.get_status() != Some(404) => return Err(error.into()),
        _ => 0,
    };
    let existing = client.list_all_policies(&PolicyFilter::default()).await?;
    create_groups(client, workload, existing.iter().map(|policy| policy.id.clone()).collect()).await?;
    let unchanged: HashSet<_> =
        existing.iter().filter(|policy| policy.version < loaded_revision).map(|policy| &policy.id).collect();
    let mut requests = Vec::<BulkLoad>::new();
    let (mut request_size, mut rule_count) = (RULES_PER_REQUEST, 0);
    for policy in workload.policies.iter().filter(|policy| !unchanged.contains(&policy.id)) {
        let size = policy.rules.len() + 1;
        if request_size + size > RULES_PER_REQUEST {
            requests.push(BulkLoad::default());
            request_size = 0;
        }
        request_size += size;
        rule_count += policy.rules.len();
        let request = requests.last_mut().expect("the first policy starts a request");
        request.policies.push(BulkPolicy { id: policy.id.clone(), rules: policy.rules.clone(), source_revision: None });
    }
    let send_request = |request: BulkLoad| {
        let last_index = request.policies.last().map_or(0, |policy| progress.policy_indexes[&policy.id]);
        let task = tokio::spawn(send_bulk_load(client.clone(), request));
        async move { task.await?.map(|()| last_index + 1) }
    };
    let mut loaded_counts = stream::iter(requests).map(send_request).buffered(POLICY_CONCURRENCY);
    while let Some(count) = loaded_counts.try_next().await? {
        progress.loaded_count.send_replace(count);
    }
    // The random priority makes the write a change, so that the marker gets a new version.
    let marker = RuleSet::from_rules(vec![Rule::new(marker_id, rand::random(), Direction::Ingress, Action::Deny)])?;
    client.put_policy(MARKER_POLICY, &marker, &WriteOptions::default()).await?;
    Ok(rule_count)
}

async fn load_vms(
    client: &Client,
    workload: &Arc<Workload>,
    swarm: Option<&SwarmProcess>,
    progress: &PolicyProgress<'_>,
) -> Result<()> {
    let mut existing: HashMap<_, _> =
        client.list_all_vms(&VmFilter::default()).await?.into_iter().map(|vm| (vm.id.clone(), vm)).collect();
    let (mut puts, mut moves) = (Vec::new(), Vec::new());
    for (vm_index, vm) in workload.vms.iter().enumerate() {
        let Some(current) = existing.remove(&vm.id) else {
            puts.push(Put { vm_index, has_host: true });
            continue;
        };
        if (&current.tenant, &current.policies, &current.addresses) != (&vm.tenant, &vm.policies, &vm.addresses) {
            puts.push(Put { vm_index, has_host: false });
        }
        if current.host.as_ref() != Some(&vm.host) || current.migration.is_some() {
            moves
                .push((vm.id.clone(), Placement { host: vm.host.clone(), expected_epoch: Some(current.latest_epoch) }));
        }
    }
    // Groups are complete before any host uses them. Otherwise each request would send edits to every host loaded so far.
    let references = workload.policies.iter().flat_map(|policy| policy.rules.get_references().iter());
    let groups = references.filter(|(_, reference)| matches!(reference, Reference::Group(_)));
    let groups: HashSet<_> = groups.map(|(_, reference)| reference.get_id()).collect();
    let is_member = |vm: &Vm| !vm.addresses.is_empty() && vm.policies.iter().any(|policy| groups.contains(policy));
    let new_members = puts.par_iter().filter(|put| put.has_host && is_member(&workload.vms[put.vm_index]));
    let new_members: Vec<_> = new_members.map(|&put| Put { has_host: false, ..put }).collect();
    // One host's VMs arrive together, so that it fetches and indexes a shared policy once.
    puts.par_sort_by_cached_key(|put| put.has_host.then(|| rank_host(&workload.vms[put.vm_index].host)));
    send_vms(client, workload, &new_members, None, progress).await?;
    progress.wait_for_count(PolicyProgress::COMPLETE).await;
    eprintln!("Placing the VMs");
    send_vms(client, workload, &puts, swarm, progress).await?;
    run_concurrently(moves, CALL_CONCURRENCY, |(vm, placement)| {
        let client = client.clone();
        async move { Ok(client.place_vm(vm, &placement, &WriteOptions::default()).await?) }
    })
    .await?;
    let created_vms = workload.events.iter().filter(|event| matches!(event.kind, EventKind::CreateVm { .. }));
    let leftovers = created_vms.filter_map(|event| Some(existing.remove(event.kind.get_vm()?)?.id));
    let delete_vm = |vm: Id| {
        let client = client.clone();
        async move { Ok(client.delete_vm(vm, &WriteOptions::default()).await?) }
    };
    run_concurrently(leftovers.collect(), CALL_CONCURRENCY, delete_vm).await.map(drop)
}

/// Real hosts load their rules in parallel, and simulated ones in turn. So this waits while too many gates of `swarm` are closed.
async fn send_vms(
    client: &Client,
    workload: &Arc<Workload>,
    puts: &[Put],
    swarm: Option<&SwarmProcess>,
    progress: &PolicyProgress<'_>,
) -> Result<()> {
    let threads = swarm.iter().flat_map(|swarm| &swarm.plan.threads);
    let simulated_hosts: HashSet<_> = threads.flat_map(|thread| &thread.hosts).map(|host| &host.id).collect();
    let has_simulated_gate = |put: &&Put| put.has_host && simulated_hosts.contains(&workload.vms[put.vm_index].host);
    let mut gate_count = 0_usize;
    let requests = puts.chunks(VMS_PER_REQUEST).enumerate().map(|(index, puts)| {
        gate_count += puts.iter().filter(has_simulated_gate).count();
        (index, puts, gate_count.saturating_sub(MAX_CLOSED_GATE_COUNT))
    });
    let start_request = async |(index, puts, open_gate_count): (usize, &[Put], usize)| {
        progress.wait_for_policies(puts.iter().flat_map(|put| &workload.vms[put.vm_index].policies)).await;
        if let Some(swarm) = swarm {
            swarm.wait_for_count("open gates", open_gate_count, |thread| thread.open_gate_count, LOAD_TIMEOUT).await?;
            if index.is_multiple_of(REQUESTS_PER_PROGRESS_LINE) {
                eprintln!("Placed {} VMs", index * VMS_PER_REQUEST);
            }
        }
        let (client, workload, puts) = (client.clone(), workload.clone(), puts.to_vec());
        let task = tokio::spawn(async move {
            let create_item = |Put { vm_index, has_host }| {
                let Vm { id, tenant, host, policies, addresses } = &workload.vms[vm_index];
                BulkVm::new(id.clone(), has_host.then(|| host.clone()), create_vm_spec(tenant, policies, addresses))
            };
            send_bulk_load(client, BulkLoad { vms: puts.into_iter().map(create_item).collect(), ..BulkLoad::default() })
                .await
        });
        anyhow::Ok(async move { task.await? })
    };
    stream::iter(requests).then(start_request).try_buffer_unordered(VM_CONCURRENCY).try_collect().await
}

async fn send_bulk_load(client: Client, request: BulkLoad) -> Result<()> {
    retry_overload(|| async { client.load_bulk(&request, &WriteOptions::default()).await }).await.map(drop)
}

async fn retry_overload<T, Call: Future<Output = Result<T, ClientError>>>(send: impl Fn() -> Call) -> Result<T> {
    let deadline = Instant::now() + LOAD_TIMEOUT;
    loop {
        let result = send().await;
        match result.as_ref().err().and_then(|error| error.get_problem()?.retry_after_ms) {
            Some(delay_ms) if Instant::now() < deadline => tokio::time::sleep(Duration::from_millis(delay_ms)).await,
            _ => return Ok(result?),
        }
    }
}

async fn wait_for_open_gates(manifest: &Manifest, workload: &Arc<Workload>) -> Result<()> {
    let prober = Arc::new(Prober::new(manifest).await?);
    let mut vms_by_host = BTreeMap::<u64, Vec<usize>>::new();
    for (index, vm) in workload.vms.iter().enumerate().filter(|(_, vm)| prober.has_host(&vm.host)) {
        vms_by_host.entry(rank_host(&vm.host)).or_default().push(index);
    }
    let deadline = Instant::now() + LOAD_TIMEOUT;
    let probe_host = |indexes: Vec<usize>| {
        let (prober, workload) = (prober.clone(), workload.clone());
        async move {
            let Packet { direction, header } = Packet::create_default();
            for Vm { id, host, .. } in indexes.into_iter().map(|index| &workload.vms[index]) {
                let mut interval = FIRST_GATE_POLL_INTERVAL;
                while !prober
                    .send_packet(host.as_str(), id.as_str(), direction, &header)
                    .await
                    .is_ok_and(|reply| reply.is_gate_open())
                {
                    ensure!(
                        Instant::now() < deadline,
                        "the gate of VM {id} on {host} is not open after {LOAD_TIMEOUT:?}"
                    );
                    tokio::time::sleep(interval).await;
                    interval = (interval * 2).min(MAX_GATE_POLL_INTERVAL);
                }
            }
            Ok(())
        }
    };
    run_concurrently(vms_by_host.into_values().collect(), PROBE_CONCURRENCY, probe_host).await.map(drop)
}

/// Creates a token for each tenant that has events, and raises size quotas that the workload would exceed.
async fn prepare_tenants(client: &Client, workload: &Workload, config: &BenchConfig) -> Result<TenantTokens> {
    let mut event_sizes = HashMap::<Id, (u64, u64)>::new();
    for event in &workload.events {
        if let Some(tenant) = event.kind.get_policy().or(event.kind.get_address_set()).and_then(get_tenant) {
            let (policy_count, rule_count) = event_sizes.entry(tenant).or_default();
            if let EventKind::AddRules { rules, .. } | EventKind::ReplacePolicy { rules, .. } = &event.kind {
                *policy_count += u64::from(matches!(event.kind, EventKind::ReplacePolicy { .. }));
                *rule_count += rules.len() as u64;
            } else if let EventKind::PatchAddressSet { add, .. } = &event.kind {
                *rule_count += add.len() as u64;
            }
        }
    }
    let rate = config.tenant_changes_per_second;
    let prepare_tenant = |(tenant, (policy_count, rule_count)): (Id, (u64, u64))| {
        let client = client.clone();
        async move {
            let current = client.get_quota(&tenant).await?;
            let mut quota = current.quota;
            quota.max_policies = quota.max_policies.max(current.policy_count + policy_count);
            quota.max_rules = quota.max_rules.max(current.rule_count + rule_count);
            quota.changes_per_second = rate.unwrap_or(quota.changes_per_second);
            if quota != current.quota {
                retry_overload(|| client.set_quota(&tenant, &quota)).await?;
            }
            let id = format_id(format_args!("benchmark-{:016x}", rand::random::<u64>()));
            let token = NewToken { id, role: Role::Tenant, tenant: Some(tenant.clone()), expires_in_seconds: None };
            Ok((tenant, retry_overload(|| client.create_token(&token)).await?))
        }
    };
    Ok(run_concurrently(event_sizes.into_iter().collect(), CALL_CONCURRENCY, prepare_tenant)
        .await?
        .into_iter()
        .collect())
}

pub async fn revoke_tokens(client: &Client, tokens: &TenantTokens) -> Result<()> {
    let revoke_token = |token: CreatedToken| {
        let client = client.clone();
        async move { retry_overload(|| client.revoke_token(&token.id)).await }
    };
    run_concurrently(tokens.values().cloned().collect(), CALL_CONCURRENCY, revoke_token).await.map(drop)
}

/// Runs one task per item, at most `concurrency` at a time, and returns the results in any order.
async fn run_concurrently<Item, Output: Send + 'static, Task: Future<Output = Result<Output>> + Send + 'static>(
    items: Vec<Item>,
    concurrency: usize,
    create_task: impl Fn(Item) -> Task,
) -> Result<Vec<Output>> {
    let tasks = stream::iter(items).map(|item| tokio::spawn(create_task(item))).buffer_unordered(concurrency);
    tasks.map(|result| result?).try_collect().await
}
