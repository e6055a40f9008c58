//! One VM behind a pipeline that the test's thread runs.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{
    Action, Direction, Id, MacAddress, NicIdentity, PortRange, RevocationRecord, Rule, RuleDelta, RuleSet,
};

use super::frames::{FAMILIES, Packet, VM_MAC};
use crate::filter::{Batch, PortKind};
use crate::flow::tcp_flag::{ACK, SYN};
use crate::gate::Gates;
use crate::mask::select_bits;
use crate::pipeline::Pipeline;
use crate::publication::Publisher;
use crate::verdict::Verdict;
use crate::{ConnectionConfig, ConnectionTable, DatapathConfig, DropReason, Gate, GateIndex, IndexReplacement};

pub fn create_id(text: &str) -> Id {
    Id::new(text).unwrap()
}

/// A rule for any protocol. `port` 0 matches any destination port.
pub fn create_rule(direction: Direction, action: Action, port: u16) -> Rule {
    let id = create_id(&format!("{}-{}-{port}", direction.as_str(), action.as_str()));
    let destination_ports = if port == 0 { PortRange::ANY } else { PortRange::single(port) };
    Rule { destination_ports, ..Rule::new(id, 100, direction, action) }
}

pub fn allow_port(direction: Direction, port: u16) -> Rule {
    create_rule(direction, Action::Allow, port)
}

pub fn create_identity() -> NicIdentity {
    let addresses = FAMILIES.map(|ends| ends[0].parse::<std::net::IpAddr>().unwrap().into()).to_vec();
    NicIdentity { mac: Some(MacAddress(VM_MAC)), addresses, ..NicIdentity::default() }
}

/// Each new [`TestVm`] has a later epoch.
static NEXT_EPOCH: AtomicU64 = AtomicU64::new(1);

pub struct TestVm {
    /// Those of the last [`Self::set_rules`].
    rules: RuleSet,
    pub gate: Gate,
    pub port_kind: PortKind,
    pub nic: Option<&'static str>,
    publisher: Publisher<Gates>,
    pub pipeline: Pipeline,
}

impl TestVm {
    pub fn new(rules: &[Rule]) -> Self {
        Self::with_config(rules, DatapathConfig::default().connections)
    }

    pub fn with_limit(rules: &[Rule], max_connections: u32) -> Self {
        Self::with_config(rules, ConnectionConfig { max_connections, ..DatapathConfig::default().connections })
    }

    pub fn with_config(rules: &[Rule], config: ConnectionConfig) -> Self {
        let ((publisher, mut readers), connections) = (Publisher::new(1), Arc::new(ConnectionTable::new(config)));
        let identity = Arc::new(create_identity().into());
        let gate = Gate {
            vm: create_id("vm"),
            tenant: create_id("tenant"),
            epoch: NEXT_EPOCH.fetch_add(1, Ordering::Relaxed),
            version: 0,
            identity,
            policies: vec![],
            tiers: Default::default(),
            sets: Default::default(),
            records: Default::default(),
            connections,
        };
        let mut vm = Self {
            rules: RuleSet::default(),
            gate,
            port_kind: PortKind::Test,
            nic: None,
            pipeline: Pipeline::new(readers.remove(0)),
            publisher,
        };
        vm.set_rules(rules);
        vm.gate.records.policies[0] = Default::default();
        vm.publish_same_version();
        vm
    }

    pub fn allow_everything() -> Self {
        Self::new(&Direction::ALL.map(|direction| allow_port(direction, 0)))
    }

    pub fn set_rules(&mut self, rules: &[Rule]) {
        let rules = RuleSet::from_rules(rules.to_vec()).unwrap();
        self.gate.policies = vec![(create_id("policy"), Arc::new(PolicyIndex::build(&rules)))];
        self.record_edit(0, &self.rules.compute_delta(&rules));
        self.rules = rules;
        self.publish_gate();
    }

    fn record_edit(&mut self, position: usize, delta: &RuleDelta) {
        let records = &mut self.gate.records.policies;
        records.resize(self.gate.policies.len(), Default::default());
        records[position].add_rule_edit(self.gate.version + 1, delta);
    }

    /// Patches the index of the policy at `position`.
    pub fn apply_delta(&mut self, position: usize, removed: &[Rule], added: &[Rule]) {
        let [removed, added] = [removed, added].map(|rules| RuleSet::from_rules(rules.to_vec()).unwrap());
        let (index, delta) = (&mut self.gate.policies[position].1, RuleDelta { removed, added });
        *index = Arc::new(index.apply_delta(&delta).unwrap());
        self.record_edit(position, &delta);
        self.publish_gate();
    }

    pub fn set_identity(&mut self, identity: NicIdentity) {
        self.gate.identity = Arc::new(identity.into());
        self.publish_gate();
    }

    /// Replaces the table, and everything else that packets have changed, by a small empty one.
    pub fn clear_state(&mut self) {
        static CONFIG: LazyLock<DatapathConfig> = LazyLock::new(DatapathConfig::default);
        self.gate.connections =
            Arc::new(ConnectionTable::new(ConnectionConfig { max_connections: 1, ..CONFIG.connections }));
        self.publish_gate();
    }

    /// Replaces the table by one with only the filter state, as a successor receives it.
    pub fn reimport_filter_state(&mut self) {
        let bytes = epochwall_encoding::encode(&self.gate.connections.export_filter_state().unwrap());
        self.gate.connections = Arc::new(ConnectionTable::new(DatapathConfig::default().connections));
        self.gate.connections.import_filter_state(epochwall_encoding::decode(&bytes).unwrap());
        self.publish_gate();
    }

    pub fn publish_gate(&mut self) {
        self.gate.version += 1;
        self.publish_same_version();
    }

    pub fn publish_same_version(&mut self) {
        let gate = self.gate.clone();
        gate.connections.record_open_gate(&gate);
        let replace_gates = move |gates: &mut Gates| *gates = Gates::new(std::slice::from_ref(&gate));
        self.publisher.publish(Duration::MAX, replace_gates, |_, _, _| ());
    }

    pub fn set_lease_deadline(&mut self, deadline: Duration) {
        self.publisher.extend_lease(deadline);
    }

    /// Changes the published gate in place.
    pub fn replace_index(&mut self, index: GateIndex) {
        let (vms, version) = (Arc::new(vec![self.gate.vm.clone()]), self.gate.version + 1);
        let replacement = IndexReplacement::new(vms, version, index, RevocationRecord::from_pruned_revision(version));
        self.publisher.publish(Duration::MAX, move |gates: &mut Gates| gates.replace_index(&replacement), |_, _, _| ());
        self.gate = self.publisher.inspect(|_, gates| gates.find("vm").unwrap().clone());
    }

    pub fn advance_seconds(&mut self, seconds: u64) {
        self.pipeline.now += Duration::from_secs(seconds);
    }

    pub fn send_batch(&mut self, direction: Direction, frames: &[&[u8]]) -> Vec<Verdict> {
        let batch = Batch { direction, frames, port_kind: self.port_kind, nic: self.nic, can_hold: true };
        let result = self.pipeline.process_batch("vm", &batch);
        assert_eq!(result.forwarded, select_bits(&result.verdicts, |&verdict| verdict == Verdict::Forward));
        result.verdicts.to_vec()
    }

    pub fn send_frame(&mut self, direction: Direction, frame: &[u8]) -> Verdict {
        self.send_batch(direction, &[frame])[0]
    }

    pub fn send_packet(&mut self, packet: &Packet) -> Verdict {
        self.send_frame(packet.direction, &packet.to_frame())
    }

    #[track_caller]
    pub fn assert_forwarded(&mut self, packet: &Packet) {
        assert_eq!(self.send_packet(packet), Verdict::Forward);
    }

    #[track_caller]
    pub fn assert_dropped(&mut self, packet: &Packet, reason: DropReason) {
        self.assert_frame_dropped(packet.direction, &packet.to_frame(), reason);
    }

    /// Also checks that the drop is counted under `reason`.
    #[track_caller]
    pub fn assert_frame_dropped(&mut self, direction: Direction, frame: &[u8], reason: DropReason) {
        let get_drop_count = |vm: &Self| {
            let counters = vm.gate.connections.get_counters();
            if direction == Direction::Ingress { counters.ingress } else { counters.egress }.get_drop_count(reason)
        };
        let previous_count = get_drop_count(self);
        assert_eq!(self.send_frame(direction, frame), Verdict::Drop(reason));
        assert_eq!(get_drop_count(self), previous_count + 1);
    }

    /// Completes a TCP handshake. Returns a midstream segment in the opening direction, and one in the other.
    #[track_caller]
    pub fn connect(&mut self, ends: [&'static str; 2], direction: Direction, ports: [u16; 2]) -> [Packet; 2] {
        let segment = Packet::create_tcp(ends, direction, ports, ACK);
        self.assert_forwarded(&segment.with_flags(SYN));
        self.assert_forwarded(&segment.to_reply().with_flags(SYN | ACK));
        self.assert_forwarded(&segment);
        [segment.clone(), segment.to_reply()]
    }

    /// Says that another host, which was fenced `age` ago, has entries. `None` says that they have arrived.
    pub fn set_late_gap(&self, age: Option<Duration>) {
        let gap = age.map(|age| crate::LateGap { fence_time: self.pipeline.now - age, deadline: Duration::MAX });
        self.gate.connections.set_epoch(self.gate.epoch, gap);
    }

    /// Merges the whole table of `source`, which is on another host.
    pub fn receive_table(&self, source: &Self) {
        for chunk in source.gate.connections.export_all() {
            self.gate.connections.import_from_peer(&chunk, u64::MAX, false).unwrap();
        }
    }

    pub fn enter_next_epoch(&mut self) {
        self.gate.epoch = NEXT_EPOCH.fetch_add(1, Ordering::Relaxed);
        self.publish_same_version();
    }

    pub fn import_chunks(&self, chunks: &[bytes::Bytes]) {
        chunks.iter().for_each(|chunk| self.gate.connections.import(chunk).unwrap());
    }
}
