//! Probes each VM on its current, staged and former hosts.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use epochwall_harness::cluster::Node;
use epochwall_harness::probe::Prober;
use epochwall_policy::Id;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use super::writes::{Confirmation, PendingWrite};
use super::{Load, VmTarget, VmView, traffic};
use crate::history::{Probe, Record, Reply, SECOND_NIC_ID};
use crate::packet::Packet;

const PROBE_ROUNDS_PER_SECOND: u32 = 1200;
const PROBED_VM_COUNT: usize = 3;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(30);
const FAULTY_HOST_PROBE_INTERVAL: Duration = Duration::from_millis(80);
/// With more faulty nodes the interval grows in proportion, so that the total rate of probes stays bounded.
const MAX_FULL_RATE_NODE_COUNT: usize = 50;

/// Probes have their own threads. Behind thousands of API calls, a probe would time out while its reply was unread.
static PROBE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("probe").enable_all().build();
    runtime.expect("cannot start the probe threads")
});

pub async fn create_prober(agent: Node) -> Result<Prober> {
    PROBE_RUNTIME.spawn(async move { Prober::for_agents([&agent]).await }).await?
}

impl Load {
    /// Returns whether the host answered from an open gate.
    pub(super) async fn send_probe(self: &Arc<Self>, vm: &Id, host: &Id, packet: Packet) -> bool {
        self.spawn_host_probe(vm, host, packet).await.expect("a probe does not panic")
    }

    fn spawn_host_probe(self: &Arc<Self>, vm: &Id, host: &Id, packet: Packet) -> JoinHandle<bool> {
        let (load, vm, host) = (self.clone(), vm.clone(), host.clone());
        PROBE_RUNTIME.spawn(async move {
            // Only a placement that the checker did not make can name a host outside the sample.
            let Some(prober) = load.probers.get(&host) else { return false };
            load.record_probe(prober, false, &vm, &host, packet).await
        })
    }

    async fn record_probe(&self, prober: &Prober, is_to_duplicate: bool, vm: &Id, host: &Id, packet: Packet) -> bool {
        let (direction, frame) = packet.build_frame();
        let port = if packet.is_on_second_nic { format!("{vm}/{SECOND_NIC_ID}") } else { vm.to_string() };
        let sent = self.recorder.read_clock();
        let reply = prober.send_frame(host.as_str(), &port, direction, &frame).await.ok();
        let received = self.recorder.read_clock();
        let reply = reply.map(|reply| Reply { verdict: reply.verdict, epoch: reply.epoch, version: reply.version });
        let probe = Probe { vm: vm.clone(), host: host.clone(), is_to_duplicate, packet, sent, received, reply };
        let is_open = probe.get_open_reply().is_some();
        self.recorder.append(Record::Probe(probe));
        is_open
    }

    fn spawn_probe(self: &Arc<Self>, vm: &Id, host: &Id, packet: Packet) {
        // A connection's first packet is sent only once.
        if let Some(prober) = self.duplicate_probers.lock().get(host).filter(|_| !packet.opens_connection()).cloned() {
            let (load, vm, host) = (self.clone(), vm.clone(), host.clone());
            PROBE_RUNTIME.spawn(async move { load.record_probe(&prober, true, &vm, &host, packet).await });
        }
        self.spawn_host_probe(vm, host, packet);
    }

    /// Probes the current host and the `count` newest ones, without waiting for the replies.
    pub(super) fn probe_recent_hosts(self: &Arc<Self>, vm: &VmTarget, packet: Packet, count: usize) {
        let view = vm.view.lock();
        for (index, host) in view.recent_hosts.iter().enumerate() {
            if index < count || view.host.as_ref() == Some(host) {
                self.spawn_probe(&vm.id, host, packet);
            }
        }
    }

    pub(super) fn open_connection(self: &Arc<Self>, vm: &VmTarget) {
        let mut view = vm.view.lock();
        if let Some(host) = &view.host {
            self.spawn_probe(&vm.id, host, traffic::create_opening_packet(&view, view.connection_count));
            view.connection_count += 1;
        }
    }

    /// Returns a sample of the VMs that satisfy `is_affected`, preferring those on faulty hosts.
    pub(super) fn choose_probed_vms(
        &self,
        is_affected: impl Fn(&VmView) -> bool,
        random: &mut StdRng,
    ) -> Vec<&VmTarget> {
        let (mut faulty_vms, mut healthy_vms) = (Vec::new(), Vec::new());
        let faulty_nodes = self.faulty_nodes.read();
        for vm in &self.vms {
            let view = vm.view.lock();
            if is_affected(&view) {
                if view.has_any_host(&faulty_nodes) { &mut faulty_vms } else { &mut healthy_vms }.push(vm);
            }
        }
        let samples = [faulty_vms, healthy_vms].map(|vms| vms.into_iter().choose_multiple(random, PROBED_VM_COUNT));
        samples.into_iter().flatten().take(PROBED_VM_COUNT).collect()
    }

    /// Waits for a write that may affect any VM, and probes a sample of the VMs at its acknowledgement.
    pub(super) async fn confirm_shared_change(self: Arc<Self>, pending: PendingWrite, mut random: StdRng) {
        let vms = self.choose_probed_vms(|_| true, &mut random);
        self.finish_write(pending, Confirmation::RepeatWrite, Duration::MAX).await;
        for vm in vms {
            self.probe_recent_hosts(vm, traffic::create_member_packet(&mut random), 2);
        }
    }

    /// The VMs on the hosts among `nodes` are probed at once, and then probed and changed more often.
    pub fn add_faulty_nodes(&self, nodes: &[Id]) {
        self.faulty_nodes.write().extend(nodes.iter().cloned());
        let faulty_nodes = self.faulty_nodes.read();
        for vm in self.vms.iter().filter(|vm| vm.view.lock().has_any_host(&faulty_nodes)) {
            vm.fault_started.notify_waiters();
        }
    }

    pub fn remove_faulty_nodes(&self, nodes: &[Id]) {
        let mut faulty_nodes = self.faulty_nodes.write();
        for id in nodes {
            faulty_nodes.remove(id);
        }
    }
}

impl VmView {
    fn has_any_host(&self, hosts: &HashSet<Id>) -> bool {
        self.recent_hosts.iter().any(|host| hosts.contains(host))
    }
}

pub async fn watch_vm(load: Arc<Load>, index: usize) {
    let (vm, mut random) = (&load.vms[index], load.create_random("prober", index));
    let normal_interval = MIN_PROBE_INTERVAL.max(Duration::from_secs(load.vms.len() as u64) / PROBE_ROUNDS_PER_SECOND);
    let (mut interval, mut was_faulty) = (normal_interval, false);
    while load.pause_until_notified(interval, &vm.fault_started, &mut random).await {
        let view = vm.view.lock().clone();
        let faulty_nodes = load.faulty_nodes.read();
        let is_faulty = view.host.as_ref().is_some_and(|host| faulty_nodes.contains(host));
        if is_faulty && !was_faulty && random.random() {
            vm.alarm.notify_waiters();
        }
        was_faulty = is_faulty;
        let slowdown = u32::try_from(faulty_nodes.len().div_ceil(MAX_FULL_RATE_NODE_COUNT)).unwrap_or(u32::MAX);
        interval = match view.has_any_host(&faulty_nodes) {
            true => normal_interval.min(FAULTY_HOST_PROBE_INTERVAL * slowdown),
            false => normal_interval,
        };
        if random.random_bool(0.15) {
            load.open_connection(vm);
            continue;
        }
        let packet = traffic::create_random_packet(&load, &view, &mut random);
        for host in &view.recent_hosts {
            if view.host.as_ref() == Some(host) || faulty_nodes.contains(host) || random.random_bool(0.15) {
                load.spawn_probe(&vm.id, host, packet);
            }
        }
    }
}
