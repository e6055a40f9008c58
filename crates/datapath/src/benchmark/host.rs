//! A datapath with a workload's gates and one synthetic port per VM.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use epochwall_classifier::PolicyIndex;
use epochwall_flow_log::FlowQueue;
use epochwall_policy::Id;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use super::comparison::Usage;
use super::workload::{Vm, Workload};
use crate::pipeline::Pipeline;
use crate::ports::synthetic::{SyntheticPort, Trace};
use crate::ports::{FrameBuffers, NextPoll, Port};
use crate::worker::Registration;
use crate::{ConnectionTable, Datapath, DatapathConfig, Gate, GateIndex, IndexReplacement, read_clock};

/// Measures the turns of a port independently of the scheduler's accounting.
struct TimedPort {
    port: SyntheticPort,
    worker_time: Duration,
}

impl Port for TimedPort {
    fn poll_port(&mut self, pipeline: &mut Pipeline, buffers: &mut FrameBuffers) -> NextPoll {
        let start = pipeline.now;
        let next_poll = self.port.poll_port(pipeline, buffers);
        self.worker_time += read_clock() - start;
        next_poll
    }
}

pub(super) struct Host<'a> {
    pub workload: &'a Workload,
    pub datapath: Datapath,
    /// In the order of the workload's VMs, like `ports`.
    pub gates: Vec<Gate>,
    ports: Vec<Arc<Mutex<TimedPort>>>,
    registrations: Vec<Registration>,
}

impl<'a> Host<'a> {
    /// Submits each whole trace once, and returns with the traffic stopped. `generate_trace` gets the number of the VM.
    pub fn start(
        config: &DatapathConfig,
        workload: &'a Workload,
        seed: u64,
        generate_trace: impl Fn(usize, &Vm, &mut SmallRng) -> Trace + Sync,
    ) -> anyhow::Result<Self> {
        Self::start_with_flow_queue(config, workload, seed, None, generate_trace)
    }

    pub fn start_with_flow_queue(
        config: &DatapathConfig,
        workload: &'a Workload,
        seed: u64,
        flow_queue: Option<FlowQueue>,
        generate_trace: impl Fn(usize, &Vm, &mut SmallRng) -> Trace + Sync,
    ) -> anyhow::Result<Self> {
        let mut datapath = Datapath::start(config)?;
        flow_queue.into_iter().for_each(|queue| datapath.set_flow_queue(queue));
        // As in an agent, the tables are files in a tmpfs if there is one. A file outlives its name while it is mapped.
        let directory = tempfile::tempdir_in("/dev/shm").ok();
        let create_gate = |vm: &Vm| {
            let policies = vm.policies.iter().map(|&position| &workload.policies[position]);
            Gate {
                vm: vm.id.clone(),
                tenant: vm.id.clone(),
                epoch: 1,
                version: 1,
                identity: vm.identity.clone(),
                policies: policies.map(|policy| (policy.id.clone(), policy.index.clone())).collect(),
                tiers: Default::default(),
                sets: vm.sets.clone(),
                records: Default::default(),
                connections: create_table(&datapath, directory.as_ref(), &vm.id),
            }
        };
        let gates: Vec<Gate> = workload.vms.iter().map(create_gate).collect();
        datapath.publish(Duration::MAX, gates.clone());
        let create_port = |number: usize, vm: &Vm| {
            let trace = generate_trace(number, vm, &mut SmallRng::seed_from_u64(seed ^ (number as u64 + 1) << 32));
            let port = SyntheticPort::new(vm.id.clone(), trace, Duration::ZERO);
            Arc::new(Mutex::new(TimedPort { port, worker_time: Duration::ZERO }))
        };
        let ports: Vec<_> = thread::scope(|scope| {
            let create_port = &create_port;
            let threads: Vec<_> = workload
                .vms
                .iter()
                .enumerate()
                .map(|(number, vm)| scope.spawn(move || create_port(number, vm)))
                .collect();
            threads.into_iter().map(|thread| thread.join().expect("trace generation succeeds")).collect()
        });
        let mut host = Self { workload, datapath, gates, ports, registrations: Vec::new() };
        host.start_traffic();
        while host.ports.iter().any(|port| port.lock().port.pass_count == 0) {
            thread::sleep(Duration::from_millis(20));
        }
        host.stop_traffic();
        Ok(host)
    }

    pub fn set_frame_interval(&self, vm_number: usize, interval: Duration) {
        self.ports[vm_number].lock().port.frame_interval = interval;
    }

    pub fn start_traffic(&mut self) {
        self.registrations =
            self.ports.iter().map(|port| self.datapath.select_worker().add_port(port.clone())).collect();
    }

    /// Returns when the workers have released the ports.
    pub fn stop_traffic(&mut self) {
        self.registrations.clear();
        while self.ports.iter().any(|port| Arc::strong_count(port) > 1) {
            thread::yield_now();
        }
    }

    /// Publishes `index` as the policy at `position` of the workload, and waits until every worker uses it.
    pub fn replace_index(&mut self, position: usize, index: PolicyIndex) {
        let (id, index) = (&self.workload.policies[position].id, Arc::new(index));
        let version = self.gates.iter().map(|gate| gate.version + 1).max().unwrap_or(0);
        let replace_index = |gate: &mut Gate| {
            gate.policies.iter_mut().find(|policy| policy.0 == *id)?.1 = index.clone();
            gate.version = version;
            Some(gate.vm.clone())
        };
        let vms = Arc::new(self.gates.iter_mut().filter_map(replace_index).collect());
        let index = GateIndex::Policy(id.clone(), index);
        self.datapath.replace_indexes(vec![IndexReplacement::new(vms, version, index, Default::default())]);
    }

    pub fn get_index(&self, position: usize) -> &PolicyIndex {
        let id = &self.workload.policies[position].id;
        let mut policies = self.gates.iter().flat_map(|gate| &gate.policies);
        &policies.find(|policy| policy.0 == *id).expect("every policy is attached").1
    }

    /// Sends traffic while `run` runs, and adds it to `usage`.
    pub fn measure_usage(&mut self, usage: &mut Usage, run: impl FnOnce(&mut Self)) {
        let sample_usage = |host: &Self| -> Vec<_> {
            let sample_vm = |(gate, port): (&Gate, &Arc<Mutex<TimedPort>>)| {
                (gate.connections.get_counters().get_packet_count(), port.lock().worker_time)
            };
            host.gates.iter().zip(&host.ports).map(sample_vm).collect()
        };
        let (before, start) = (sample_usage(self), Instant::now());
        self.start_traffic();
        run(self);
        self.stop_traffic();
        usage.elapsed += start.elapsed();
        for (number, (after, before)) in sample_usage(self).into_iter().zip(before).enumerate() {
            usage.packet_counts[number] += after.0 - before.0;
            usage.worker_times[number] += after.1 - before.1;
        }
    }

    /// Stops the traffic, and fails if any verdict differed from its trace.
    pub fn finish(mut self) -> anyhow::Result<()> {
        self.stop_traffic();
        let wrong_count: u64 = self.ports.iter().map(|port| port.lock().port.unexpected_count).sum();
        anyhow::ensure!(wrong_count == 0, "{wrong_count} packets got a wrong verdict");
        Ok(())
    }
}

fn create_table(datapath: &Datapath, directory: Option<&TempDir>, vm: &Id) -> Arc<ConnectionTable> {
    let table = datapath.create_connection_table();
    table.set_file_path(directory.map(|directory| directory.path().join(vm.as_str())));
    drop(table.lock());
    table
}
