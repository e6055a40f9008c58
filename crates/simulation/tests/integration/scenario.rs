//! A converged cluster for scripted scenarios. The oracle checks the promises throughout each script.

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use epochwall_lease::FencerConfig;
use epochwall_protocol::{Epoch, Revision};
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{Edit, parse_id, put_policy, put_vm};
use epochwall_state::Decision;
use epochwall_state::command::{Command, Outcome};
use epochwall_store_core::leader::Condition;

pub const TIMEOUT: Duration = Duration::from_secs(40);
pub const LEASE: Duration = Duration::from_secs(5);
const SEED_COUNT: u64 = 10;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The set of dedicated witnesses has three members.
pub fn configure_spare_witnesses(spare_count: usize) -> Config {
    let fencer = FencerConfig { witness_limit: 3, ..FencerConfig::default() };
    Config { witness_count: 3 + spare_count, fencer, ..Config::default() }
}

/// `vm` has the policies `shared` and `web`, and runs on `source`. `bystander` has `shared` and `db`, and runs on `third`.
pub struct Scenario {
    cluster: Cluster,
    pub source: NodeId,
    pub target: NodeId,
    pub third: NodeId,
    serial: u64,
}

impl Deref for Scenario {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Scenario {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

/// Runs `script` with several seeds. Afterwards every fault is repaired, and the cluster must converge.
pub fn run_scenario(config: Config, script: impl Fn(&mut Scenario)) {
    (0..SEED_COUNT).for_each(|seed| run_scenario_once(config.clone(), seed, &script));
}

pub fn run_scenario_once(config: Config, seed: u64, script: impl FnOnce(&mut Scenario)) {
    println!("seed {seed}");
    let mut scenario = Scenario::create(config, seed);
    script(&mut scenario);
    scenario.repair_all();
    scenario.wait_for_convergence();
}

impl Scenario {
    pub fn create(config: Config, seed: u64) -> Self {
        let cluster =
            Cluster::new(Config { is_traced: std::env::var_os("SIMULATION_TRACE").is_some(), ..config }, seed);
        let source = cluster.list_hosts().start;
        let mut scenario = Self { cluster, source, target: source + 1, third: source + 2, serial: 0 };
        scenario.wait(Duration::from_secs(2));
        for policy in ["shared", "web", "db"] {
            scenario.change_policy(policy, Edit::Patch);
        }
        for (vm, policy, host) in [("vm", "web", source), ("bystander", "db", scenario.third)] {
            scenario.accept(put_vm(vm, &["shared", policy]));
            scenario.place(vm, host);
        }
        scenario.wait_for_convergence();
        scenario.wait(Duration::from_secs(3));
        scenario
    }

    #[track_caller]
    pub fn wait(&mut self, duration: Duration) {
        self.run_for(duration).unwrap();
    }

    #[track_caller]
    pub fn wait_for_convergence(&mut self) {
        self.run_until_converged(TIMEOUT).unwrap();
    }

    #[track_caller]
    pub fn wait_for(&mut self, timeout: Duration, condition: Condition) -> Duration {
        self.run_until(timeout, |cluster| cluster.is_resolved(&condition)).unwrap()
    }

    /// Waits until `host` forwards `vm`.
    #[track_caller]
    pub fn wait_for_gate(&mut self, timeout: Duration, host: NodeId) -> Duration {
        self.run_until(timeout, |cluster| find_host(cluster, "vm") == Some(host)).unwrap()
    }

    /// Changes the slots, so that `count` witnesses without one replace the first members.
    pub fn give_slots_to_spares(&mut self, count: usize) {
        let members = self.list_witness_members();
        let spares = self.list_dedicated_witnesses().filter(|node| !members.contains(node)).take(count);
        self.change_slots(Vec::from_iter(spares.chain(members[count..].iter().copied())));
    }

    #[track_caller]
    pub fn accept(&mut self, command: Command) -> Outcome {
        self.execute(command, TIMEOUT).unwrap().unwrap()
    }

    /// Returns the revision of the change once it is committed.
    pub fn change_policy(&mut self, policy: &str, edit: Edit) -> Revision {
        self.serial += 1;
        self.accept(put_policy(policy, edit, self.serial)).revision
    }

    /// Fails unless the change is committed and acknowledged within `timeout`.
    #[track_caller]
    pub fn enforce_change(&mut self, policy: &str, timeout: Duration) -> Revision {
        let deadline = self.get_time() + timeout;
        let revision = self.change_policy(policy, Edit::Patch);
        let remaining = deadline.checked_sub(self.get_time()).expect("the commit took longer than timeout");
        self.wait_for(remaining, Condition::Acknowledged(revision));
        revision
    }

    pub fn place(&mut self, vm: &str, host: NodeId) -> Outcome {
        let (host, expected_epoch) = (self.get_identity(host).clone(), self.get_state().vms[vm].latest_epoch);
        self.accept(Command::PlaceVm { id: parse_id(vm), host, expected_epoch })
    }

    /// Gives every host a VM with the policy `shared`.
    pub fn populate_hosts(&mut self) {
        for host in self.list_hosts() {
            let vm = format!("vm-{host}");
            self.accept(put_vm(&vm, &["shared"]));
            self.place(&vm, host);
        }
        self.wait_for_convergence();
    }

    /// Returns the staged epoch once it is committed.
    pub fn prepare(&mut self, target: NodeId) -> Epoch {
        let target = self.get_identity(target).clone();
        self.accept(Command::PrepareMigration { id: parse_id("vm"), target }).epoch.unwrap()
    }

    /// Returns the staged epoch once the target is ready.
    #[track_caller]
    pub fn stage(&mut self, target: NodeId) -> Epoch {
        let epoch = self.prepare(target);
        self.wait_for(TIMEOUT, Condition::Staged { vm: parse_id("vm"), epoch });
        if let Some(source) = find_host(self, "vm") {
            self.send_staged_version(source, &parse_id("vm"), epoch);
        }
        epoch
    }

    #[track_caller]
    pub fn release(&mut self, source: NodeId, epoch: Epoch) {
        self.release_vm(source, &parse_id("vm"), epoch).unwrap().unwrap();
    }

    pub fn finish(&mut self, epoch: Epoch, decision: Decision) -> Outcome {
        self.accept(Command::FinishMigration { id: parse_id("vm"), epoch, decision })
    }

    #[track_caller]
    pub fn migrate(&mut self, source: NodeId, target: NodeId) {
        let epoch = self.stage(target);
        self.release(source, epoch);
        self.wait_for_gate(millis(5), target);
        self.finish(epoch, Decision::Cutover);
        self.wait_for_convergence();
    }

    /// Delivers the first `message_count` messages of the run again.
    pub fn replay_messages(&mut self, message_count: usize) {
        (0..message_count).for_each(|index| self.replay_message(index));
        self.wait(millis(100));
    }

    /// Makes the oracle check P6 for `hosts`.
    pub fn require_availability(&mut self, hosts: &[NodeId]) {
        self.oracle.healthy_hosts = hosts.iter().map(|&host| self.get_identity(host).clone()).collect();
    }

    /// Makes the oracle check P6 for every host, and returns them.
    pub fn require_full_availability(&mut self) -> Vec<NodeId> {
        let hosts: Vec<_> = self.list_hosts().collect();
        self.require_availability(&hosts);
        hosts
    }

    /// Returns the store nodes and the dedicated relays.
    pub fn list_relays(&self) -> Range<NodeId> {
        0..self.list_dedicated_relays().end
    }

    /// Returns the members of the current set of dedicated witnesses.
    pub fn list_witness_members(&self) -> Vec<NodeId> {
        self.get_state().list_dedicated_witnesses().map(|member| self.find_node(&member.address)).collect()
    }

    /// Blocks what each of `senders` sends to `receiver`.
    pub fn block_senders(&mut self, senders: impl IntoIterator<Item = NodeId>, receiver: NodeId) {
        senders.into_iter().for_each(|sender| self.inject(Fault::Blocked(sender, receiver)));
    }

    /// Blocks what `sender` sends to each of `receivers`.
    pub fn block_receivers(&mut self, sender: NodeId, receivers: impl IntoIterator<Item = NodeId>) {
        receivers.into_iter().for_each(|receiver| self.inject(Fault::Blocked(sender, receiver)));
    }

    pub fn stop_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>, exit: Exit) {
        nodes.into_iter().for_each(|node| self.inject(Fault::Stopped(node, exit)));
    }

    /// Waits until the count of `name` grows.
    #[track_caller]
    pub fn wait_for_event(&mut self, timeout: Duration, name: &str) -> Duration {
        let count = self.get_count(name);
        self.run_until(timeout, |cluster| cluster.get_count(name) > count).unwrap()
    }

    /// Returns the epoch and version at which `vm` forwards.
    pub fn get_gate(&self, vm: &str) -> Option<(Epoch, Revision)> {
        self.oracle.find_forwarder(vm, self.get_time()).map(|(_, gate)| (gate.epoch, gate.version))
    }

    pub fn has_policy(&self, host: NodeId, policy: &str) -> bool {
        self.find_agent(host).unwrap().get_policy_rules(&parse_id(policy)).is_some()
    }
}

pub fn build_mask(nodes: impl IntoIterator<Item = NodeId>) -> u64 {
    nodes.into_iter().map(|node| 1 << node).sum()
}

/// Returns the host that forwards `vm`.
pub fn find_host(cluster: &Cluster, vm: &str) -> Option<NodeId> {
    cluster.oracle.find_forwarder(vm, cluster.get_time()).map(|(host, _)| cluster.find_node(host.as_str()))
}
