//! Drives one VM through attachments, migrations, aborts, cold moves, and deletion with reuse of its id.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochwall_client::types::{Nic, Vm};
use epochwall_policy::Id;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::policies::WIDE_POLICY_INDEX;
use super::writes::Confirmation;
use super::{Load, MigrationStep, RETRY_DELAY, VmTarget, traffic};
use crate::history::{Operation, Promise, Record, Release, SecondNic, VmSpecification, Write};

const ACTIONS_PER_SECOND: u32 = 50;
const MIN_ACTION_INTERVAL: Duration = Duration::from_millis(800);
const MEAN_PRECOPY_TIME: Duration = Duration::from_millis(150);
const MEAN_BURST_INTERVAL: Duration = Duration::from_secs(3);
const BURST_VM_COUNT: usize = 12;
const RECENT_HOST_COUNT: usize = 4;
/// The pause between probes while a gate moves. It doubles after each.
const FIRST_HANDOFF_PROBE_DELAY: Duration = Duration::from_millis(1);
const MAX_HANDOFF_PROBE_DELAY: Duration = Duration::from_millis(100);
/// With more moving gates the longest pause grows in proportion, so that the total rate of probes stays bounded.
const MAX_FULL_RATE_MOVE_COUNT: u32 = 100;

struct Driver<'a> {
    load: &'a Arc<Load>,
    vm: &'a VmTarget,
    index: usize,
    address: Option<IpAddr>,
    /// That of the last write.
    specification: Option<VmSpecification>,
    random: StdRng,
    confirmations: JoinSet<()>,
}

/// Makes several drivers write at the same instant, so that the store puts their writes into batches.
pub async fn start_bursts(load: Arc<Load>) {
    let mut random = load.create_random("bursts", 0);
    while load.pause(MEAN_BURST_INTERVAL, &mut random).await {
        (0..BURST_VM_COUNT).for_each(|_| load.burst_started.notify_one());
    }
}

pub async fn drive_vm(load: Arc<Load>, index: usize) {
    let (vm, random) = (&load.vms[index], load.create_random("driver", index));
    let mut driver =
        Driver { load: &load, vm, index, address: None, specification: None, random, confirmations: JoinSet::new() };
    vm.view.lock().may_have_second_nic = index % 2 == 1;
    let interval = MIN_ACTION_INTERVAL.max(Duration::from_secs(load.vms.len() as u64) / ACTIONS_PER_SECOND);
    let mut creation_permit = load.creation_permits.acquire().await.ok();
    loop {
        if load.is_overdue() {
            let message = format!("the gate of {} did not open on {:?}", vm.id, vm.view.lock().host);
            load.recorder.report_violation(Promise::Recovery, message);
            break;
        }
        let Some(placed_vm) = driver.ensure_placed().await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        if creation_permit.take().is_some()
            && load.placed_vm_count.fetch_add(1, Ordering::Relaxed) + 1 == load.vms.len()
        {
            load.recorder.print_progress(&format!("placed all {} VMs", load.vms.len()));
        }
        if load.is_stopped() {
            // Nothing moves the VM any more, so its host must recover by itself.
            match driver.is_gate_open(&placed_vm).await {
                true => break,
                false => sleep(RETRY_DELAY).await,
            }
            continue;
        }
        let is_in_burst = tokio::select! {
            is_running = load.pause_until_notified(interval, &vm.alarm, &mut driver.random) => is_running.then_some(false),
            () = load.burst_started.notified() => Some(true),
        };
        match is_in_burst {
            Some(true) if driver.random.random_bool(0.15) => driver.change_rules(Operation::DeleteVm).await,
            Some(true) => driver.put_vm().await,
            Some(false) => driver.change_vm(&placed_vm).await,
            None => {}
        }
        while driver.confirmations.try_join_next().is_some() {}
    }
    driver.confirmations.join_all().await;
}

impl Driver<'_> {
    /// Returns the VM if it is placed and not migrating. Otherwise takes one step toward that.
    async fn ensure_placed(&mut self) -> Option<Vm> {
        let Some(vm) = self.load.read_vm(&self.vm.id).await.ok()? else {
            self.put_vm().await;
            return None;
        };
        self.update_view(&vm);
        match (vm.get_undecided_migration(), &vm.host) {
            (Some(migration), _) => drop(self.move_gate(Operation::Abort { epoch: migration.epoch }).await),
            (None, None) => self.place_vm(&[], (vm.latest_epoch != 0).then_some(vm.latest_epoch)).await,
            (None, Some(_)) => return Some(vm),
        }
        None
    }

    /// A restore may have changed the VM's host and policies.
    fn update_view(&self, vm: &Vm) {
        let find_index = |id: &Id| self.load.policies.iter().position(|policy| policy.id == *id);
        let mut view = self.vm.view.lock();
        let nic_policies = vm.additional_nics.iter().filter_map(Nic::get_policies).flatten();
        view.policy_indexes =
            vm.operator_policies.iter().chain(&vm.policies).chain(nic_policies).filter_map(find_index).collect();
        view.host = vm.host.clone();
        if let Some(host) = vm.host.as_ref().filter(|host| !view.recent_hosts.contains(host)) {
            view.recent_hosts.push_front(host.clone());
            view.recent_hosts.truncate(RECENT_HOST_COUNT);
        }
    }

    async fn is_gate_open(&mut self, vm: &Vm) -> bool {
        let packet = traffic::create_random_packet(self.load, &self.vm.view.lock(), &mut self.random);
        self.load.send_probe(&vm.id, vm.host.as_ref().expect("the VM is placed"), packet).await
    }

    async fn change_vm(&mut self, vm: &Vm) {
        let host = vm.host.as_ref().expect("the VM is placed");
        let is_open = self.is_gate_open(vm).await;
        self.load.open_connection(self.vm);
        match self.random.random_range(0..100) {
            0..40 if !is_open => self.place_vm(&[host], Some(vm.latest_epoch)).await,
            0..55 => self.migrate_vm(host).await,
            55..78 => self.put_vm().await,
            78..83 if self.may_be_unplaced() => {
                self.move_gate(Operation::Unplace { expected_epoch: vm.latest_epoch }).await;
                // A late call, which must be refused once the unplacement has taken effect.
                self.place_vm(&[host], Some(vm.latest_epoch)).await;
            }
            78..88 => self.place_vm(&[host], Some(vm.latest_epoch)).await,
            // A late call, which must be refused.
            88..92 => self.place_vm(&[host], Some(vm.latest_epoch - 1)).await,
            _ => self.change_rules(Operation::DeleteVm).await,
        }
    }

    async fn put_vm(&mut self) {
        let specification = self.vary_specification().unwrap_or_else(|| self.create_specification());
        let nic_policies = specification.second_nic.iter().flat_map(|nic| nic.policies.iter().flatten());
        let find_index = |id: &Id| self.load.policies.iter().position(|policy| policy.id == *id);
        self.vm.view.lock().policy_indexes =
            specification.policies.iter().chain(nic_policies).filter_map(find_index).collect();
        self.specification = Some(specification.clone());
        self.change_rules(Operation::PutVm(specification)).await;
    }

    /// An unplacement causes a gap, so the other VMs keep showing the gaps that a restore causes without need.
    fn may_be_unplaced(&self) -> bool {
        self.index % 5 == 4
    }

    fn may_be_observed(&self) -> bool {
        self.index % 3 == 2
    }

    /// Sometimes changes only the mode, or only which NIC has which list. The VM's policies and addresses then stay.
    fn vary_specification(&mut self) -> Option<VmSpecification> {
        let mut specification = self.specification.clone().filter(|_| self.random.random_bool(0.4))?;
        if self.may_be_observed() && self.random.random() {
            specification.is_observed ^= true;
            return Some(specification);
        }
        let nic_policies = specification.second_nic.as_mut().filter(|nic| !nic.is_bonded)?.policies.as_mut()?;
        let primary_policies = specification.policies.split_off(specification.operator_count);
        specification.policies.extend(std::mem::replace(nic_policies, primary_policies));
        Some(specification)
    }

    /// `policies` are the operator's, and then the primary NIC's.
    fn create_second_nic(&mut self, policies: &[Id], operator_count: usize) -> SecondNic {
        let (random, (operator_policies, primary_policies)) = (&mut self.random, policies.split_at(operator_count));
        let (is_bonded, count) = (random.random_bool(0.3), random.random_range(0..=2));
        let tenant_policies = self.load.policies[..self.load.get_tenant_policy_count()].choose_multiple(random, count);
        let own_policies = tenant_policies.map(|policy| policy.id.clone()).filter(|id| !operator_policies.contains(id));
        let policies = if is_bonded { primary_policies.to_vec() } else { own_policies.collect() };
        let policies = random.random_bool(if is_bonded { 0.5 } else { 0.8 }).then_some(policies);
        SecondNic { address: traffic::choose_member_address(random), policies, is_bonded }
    }

    fn create_specification(&mut self) -> VmSpecification {
        let (load, random) = (self.load, &mut self.random);
        let previous_indexes = self.vm.view.lock().policy_indexes.clone();
        let (mut indexes, tenant_policy_count) = (previous_indexes.clone(), load.get_tenant_policy_count());
        while indexes == previous_indexes {
            let count = random.random_range(1..=3);
            indexes = rand::seq::index::sample(random, tenant_policy_count - 1, count).iter().map(|i| i + 1).collect();
            indexes.extend(random.random_bool(0.25).then_some(WIDE_POLICY_INDEX));
            indexes.shuffle(random);
        }
        let mut operator_count = random.random_range(0..2);
        if random.random_bool(0.2) {
            indexes.insert(0, random.random_range(tenant_policy_count..load.policies.len()));
            operator_count += 1;
        }
        if self.address.is_none() || random.random() {
            self.address = Some(traffic::choose_member_address(random));
        }
        let policies = Vec::from_iter(indexes.iter().map(|index| load.policies[*index].id.clone()));
        let has_second_nic = self.vm.view.lock().may_have_second_nic && random.random_bool(0.9);
        let second_nic = has_second_nic.then(|| self.create_second_nic(&policies, operator_count));
        let is_observed = self.may_be_observed() && self.random.random_bool(0.4);
        VmSpecification { policies, operator_count, address: self.address, second_nic, is_observed }
    }

    /// Returns at commit, so that the next call can overtake the acknowledgement.
    async fn change_rules(&mut self, operation: Operation) {
        let pending = self.load.commit_write(&self.vm.id, operation, self.random.random()).await;
        let (load, index, mut random) = (self.load.clone(), self.index, StdRng::from_rng(&mut self.random));
        self.confirmations.spawn(async move {
            load.clone().confirm_shared_change(pending, StdRng::from_rng(&mut random)).await;
            let packet = traffic::create_random_packet(&load, &load.vms[index].view.lock(), &mut random);
            load.probe_recent_hosts(&load.vms[index], packet, RECENT_HOST_COUNT);
        });
    }

    /// Often returns a former host, which may still hold an old epoch.
    fn choose_host(&mut self, excluded: &[&Id]) -> Id {
        let recent_hosts = &mut self.vm.view.lock().recent_hosts;
        let host = loop {
            let former_host = recent_hosts.make_contiguous().choose(&mut self.random).cloned();
            let any_host = self.load.settings.hosts.choose(&mut self.random).cloned();
            let host = former_host.filter(|_| self.random.random_bool(0.3)).or(any_host);
            if let Some(host) = host.filter(|host| !excluded.contains(&host)) {
                break host;
            }
        };
        recent_hosts.retain(|other| *other != host);
        recent_hosts.push_front(host.clone());
        // The hosts that hold grants stay in the list.
        if recent_hosts.len() > RECENT_HOST_COUNT {
            let index = recent_hosts.iter().rposition(|other| !excluded.contains(&other));
            recent_hosts.remove(index.expect("at most two hosts are excluded"));
        }
        host
    }

    async fn place_vm(&mut self, excluded: &[&Id], expected_epoch: Option<u64>) {
        let host = self.choose_host(excluded);
        self.move_gate(Operation::Place { host, expected_epoch }).await;
    }

    async fn migrate_vm(&mut self, source: &Id) {
        let (load, target) = (self.load, self.choose_host(&[source]));
        let announce_step = |step| load.steps.announce_step(step, source, &target);
        announce_step(MigrationStep::Prepare).await;
        let prepare = self.move_gate(Operation::Prepare { target: target.clone() }).await;
        let Some(epoch) = prepare.acknowledged.and(prepare.commit).and_then(|commit| commit.epoch) else { return };
        announce_step(MigrationStep::Staged).await;
        if self.random.random_bool(0.2) {
            self.put_vm().await;
        }
        load.pause(MEAN_PRECOPY_TIME, &mut self.random).await;
        load.open_connection(self.vm);
        if let Some(agent) = load.agents.get(source).filter(|_| self.random.random_bool(0.4)) {
            announce_step(MigrationStep::Release).await;
            let (vm, sent) = (self.vm.id.clone(), load.recorder.read_clock());
            let result = self.probe_during(agent.release_vm(&vm, epoch)).await;
            let confirmed = result.is_ok().then(|| load.recorder.read_clock());
            if !result.is_err_and(|error| error.get_status().is_some_and(|status| status < 500)) {
                load.recorder.append(Record::Release(Release { vm, epoch, sent, confirmed }));
            }
            load.pause(MEAN_PRECOPY_TIME, &mut self.random).await;
        }
        let (step, operation, opposite) = match self.random.random_range(0..100) {
            0..70 => (MigrationStep::Cutover, Operation::Cutover { epoch }, Operation::Abort { epoch }),
            70..93 => (MigrationStep::Abort, Operation::Abort { epoch }, Operation::Cutover { epoch }),
            _ => {
                // The placement is refused while the migration is undecided.
                self.place_vm(&[source, &target], Some(epoch)).await;
                (MigrationStep::Abort, Operation::Abort { epoch }, Operation::Cutover { epoch })
            }
        };
        announce_step(step).await;
        if self.move_gate(operation).await.commit.is_some() && self.random.random_bool(0.1) {
            // This must be refused.
            self.move_gate(opposite).await;
        }
    }

    /// Gives up on the acknowledgement after three leases, because the new host may be down.
    async fn move_gate(&mut self, operation: Operation) -> Write {
        let (load, vm, wait) = (self.load, self.vm, self.random.random_bool(0.7));
        let call = async {
            let pending = load.commit_write(&vm.id, operation, wait).await;
            load.finish_write(pending, Confirmation::RepeatWrite, 3 * load.settings.lease).await
        };
        let write = self.probe_during(call).await;
        let packet = traffic::create_reply_packet(&vm.view.lock(), &mut self.random);
        load.probe_recent_hosts(vm, packet, RECENT_HOST_COUNT);
        write
    }

    async fn probe_during<T>(&mut self, call: impl Future<Output = T>) -> T {
        let (mut call, mut delay) = (std::pin::pin!(call), FIRST_HANDOFF_PROBE_DELAY);
        self.load.moving_gate_count.fetch_add(1, Ordering::Relaxed);
        loop {
            if let Ok(result) = tokio::time::timeout(delay, &mut call).await {
                self.load.moving_gate_count.fetch_sub(1, Ordering::Relaxed);
                return result;
            }
            let packet = traffic::create_random_packet(self.load, &self.vm.view.lock(), &mut self.random);
            self.load.probe_recent_hosts(self.vm, packet, 2);
            let slowdown = self.load.moving_gate_count.load(Ordering::Relaxed).div_ceil(MAX_FULL_RATE_MOVE_COUNT);
            delay = (MAX_HANDOFF_PROBE_DELAY * slowdown).min(2 * delay);
        }
    }
}
