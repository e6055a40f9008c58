//! A datapath with a workload's gates and one synthetic port per VM.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use epochwall_classifier::PolicyIndex;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::workload::{Vm, Workload};
use crate::ports::synthetic::{SyntheticPort, Trace};
use crate::worker::Registration;
use crate::{Datapath, DatapathConfig, Gate};

pub(super) struct Host<'a> {
    pub workload: &'a Workload,
    pub datapath: Datapath,
    /// In the order of the workload's VMs, like `ports`.
    pub gates: Vec<Gate>,
    ports: Vec<Arc<Mutex<SyntheticPort>>>,
    registrations: Vec<Registration>,
}

impl<'a> Host<'a> {
    /// Returns once each port has submitted its whole trace. `generate_trace` gets the number of the VM.
    pub fn start(
        config: &DatapathConfig,
        workload: &'a Workload,
        seed: u64,
        generate_trace: impl Fn(usize, &Vm, &mut SmallRng) -> Trace + Sync,
    ) -> anyhow::Result<Self> {
        let datapath = Datapath::start(config)?;
        let create_gate = |vm: &Vm| {
            let policies = vm.policies.iter().map(|&position| &workload.policies[position]);
            Gate {
                vm: vm.id.clone(),
                epoch: 1,
                version: 1,
                identity: vm.identity.clone(),
                policies: policies.map(|policy| (policy.id.clone(), policy.index.clone())).collect(),
                connections: datapath.create_connection_table(),
            }
        };
        let gates: Vec<Gate> = workload.vms.iter().map(create_gate).collect();
        datapath.publish(Duration::MAX, gates.clone());
        let create_port = |number: usize, vm: &Vm| {
            let trace = generate_trace(number, vm, &mut SmallRng::seed_from_u64(seed ^ (number as u64 + 1) << 32));
            Arc::new(Mutex::new(SyntheticPort::new(vm.id.clone(), trace, Duration::ZERO)))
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
        while host.ports.iter().any(|port| port.lock().pass_count == 0) {
            thread::sleep(Duration::from_millis(20));
        }
        Ok(host)
    }

    pub fn start_traffic(&mut self) {
        self.registrations =
            self.ports.iter().map(|port| self.datapath.select_worker().add_port(port.clone())).collect();
    }

    pub fn stop_traffic(&mut self) {
        self.registrations.clear();
    }

    /// Publishes `index` as the policy at `position` of the workload, and waits until every worker uses it.
    pub fn replace_index(&mut self, position: usize, index: PolicyIndex) {
        let (id, index) = (&self.workload.policies[position].id, Arc::new(index));
        for gate in &mut self.gates {
            if let Some(policy) = gate.policies.iter_mut().find(|policy| policy.0 == *id) {
                policy.1 = index.clone();
                gate.version += 1;
            }
        }
        self.datapath.publish(Duration::MAX, self.gates.clone());
    }

    pub fn get_index(&self, position: usize) -> &PolicyIndex {
        let id = &self.workload.policies[position].id;
        let mut policies = self.gates.iter().flat_map(|gate| &gate.policies);
        &policies.find(|policy| policy.0 == *id).expect("every policy is attached").1
    }

    /// Returns the packets per second of each VM while `run` runs.
    pub fn measure_rates(&mut self, run: impl FnOnce(&mut Self)) -> Vec<f64> {
        let sample_counts = |host: &Self| -> Vec<(u64, Instant)> {
            let counters = host.gates.iter().map(|gate| gate.connections.get_counters());
            counters.map(|counters| (counters.get_packet_count(), Instant::now())).collect()
        };
        let before = sample_counts(self);
        run(self);
        let samples = sample_counts(self).into_iter().zip(before);
        samples.map(|(after, before)| (after.0 - before.0) as f64 / (after.1 - before.1).as_secs_f64()).collect()
    }

    /// Stops the traffic, and fails if any verdict differed from its trace.
    pub fn finish(mut self) -> anyhow::Result<()> {
        self.stop_traffic();
        let wrong_count: u64 = self.ports.iter().map(|port| port.lock().unexpected_count).sum();
        anyhow::ensure!(wrong_count == 0, "{wrong_count} packets got a wrong verdict");
        Ok(())
    }
}
