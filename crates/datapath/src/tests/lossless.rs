//! Compares the real table and filter with a table that loses nothing, under rule changes, evictions, crashes, handoffs
//! and late tables.
//!
//! The reference sees the packets that the real filter forwards. The real filter must forward no packet that the reference
//! drops, and each of its other drops must have a cause that `docs/packets.md` names.

mod modes;
mod scripts;

use std::collections::BTreeMap;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Direction::{self, Egress, Ingress};
use epochwall_policy::{Action, PortRange, RevisionTimeline, Rule, protocol};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::fixture::{TestVm, create_id};
use super::frames::{FAMILIES, Packet};
use crate::clock::{TEST_TIME, to_milliseconds};
use crate::flow::tcp_flag::{ACK, SYN};
use crate::flow::{FlowKey, reverse_direction, to_bits};
use crate::verdict::Verdict;
use crate::{ConnectionConfig, ConnectionTable, CopyHolder, DatapathConfig, DropReason, LateGap};

/// An idle flow other than TCP outlasts one tick and not two, whatever slack its expiry has.
const TICK: Duration = Duration::from_secs(20);
const TIMEOUT_SECONDS: u32 = 30;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(16 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Udp,
    Tcp,
    /// Its requests go in this direction.
    Echo(Direction),
}

/// Each port is in another block of a port bitmap, so that the records are exact.
const FLOWS: [(Kind, [u16; 2]); 5] = [
    (Kind::Udp, [3000, 6000]),
    (Kind::Udp, [9000, 12_000]),
    (Kind::Tcp, [15_000, 18_000]),
    (Kind::Echo(Egress), [0; 2]),
    (Kind::Echo(Ingress), [0; 2]),
];

/// One key of the reference table, and what may make the real table differ for it. Times are ticks.
#[derive(Clone, Copy, Debug, Default)]
struct ReferenceFlow {
    /// The origin, and the tick of the last packet that restarted the timeout.
    entry: Option<(Direction, u32)>,
    is_ever_used: bool,
    /// No host may have the entry.
    is_lost: bool,
    /// The staged copy may lack the entry, or have it expire sooner.
    is_uncopied: bool,
    /// Only the late table may have the entry.
    is_late: bool,
    /// The tick of `entry` at the last cutover. An expired record shows no origin.
    cutover_tick: Option<u32>,
    /// Through this tick, the real entry may have both origins.
    ambiguous_until: Option<u32>,
    /// Only the late gap is the cause of that, and its delivery must end it.
    is_provisional: bool,
    /// Whether a TCP connection has had each origin.
    had_origin: [bool; 2],
}

/// What one table has for the TCP flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum TcpEntry {
    #[default]
    Absent,
    /// It has the entry with one origin, or none.
    Uncertain,
    /// It has the entry with one origin.
    Present,
    /// It may have the entry of a table that an ended migration has left.
    Outdated,
}

impl TcpEntry {
    /// Returns the state after an import of a table with `other`.
    fn merge(self, other: Self) -> Self {
        let states = [Self::Present, Self::Outdated, Self::Uncertain];
        match (self, other) {
            // `other` may bring the removal of this entry.
            (Self::Present, Self::Uncertain) => Self::Uncertain,
            _ => states.into_iter().find(|state| [self, other].contains(state)).unwrap_or(Self::Absent),
        }
    }
}

#[derive(Clone)]
struct Table {
    connections: Arc<ConnectionTable>,
    tcp_entry: TcpEntry,
}

/// The tables of the earlier hosts that have yet to deliver them.
struct LateTables {
    gap: LateGap,
    fence_tick: u32,
    /// Oldest first. Each passes its entries to the next.
    tables: Vec<Table>,
    has_dead_host: bool,
}

type Step = fn(&mut World);

struct Target {
    table: Table,
    epoch: u64,
    has_link: bool,
}

struct World {
    random: SmallRng,
    vm: TestVm,
    /// The only flow of this run, if it has one. That reaches longer sequences of events.
    focus: Option<usize>,
    tick: u32,
    /// By the index of the first flow that shares the rules, and by direction.
    actions: [[Option<Action>; 2]; 4],
    /// The last tick in which each of `actions` was `allow`.
    allowed_ticks: [[Option<u32>; 2]; 4],
    /// The version at the end of each earlier tick.
    versions: Vec<u64>,
    flows: [ReferenceFlow; FLOWS.len()],
    /// Of the table that forwards.
    tcp_entry: TcpEntry,
    /// The last tick of a loss or an eviction.
    loss_tick: Option<u32>,
    target: Option<Target>,
    /// The table that the last source has kept, for an abort.
    previous_table: Option<Table>,
    late: Option<LateTables>,
    /// The table of a revoked staging or of an undelivered handoff, whose host is the next target.
    kept_table: Option<Table>,
    trace: Vec<String>,
}

fn get_config() -> ConnectionConfig {
    static DEFAULTS: std::sync::LazyLock<DatapathConfig> = std::sync::LazyLock::new(DatapathConfig::default);
    let (udp_timeout_seconds, udp_answered_timeout_seconds) = (TIMEOUT_SECONDS, TIMEOUT_SECONDS);
    ConnectionConfig { udp_timeout_seconds, udp_answered_timeout_seconds, max_connections: 64, ..DEFAULTS.connections }
}

fn create_table() -> Arc<ConnectionTable> {
    Arc::new(ConnectionTable::new(get_config()))
}

fn copy_chunks(chunks: Vec<bytes::Bytes>, target: &ConnectionTable) {
    chunks.iter().for_each(|chunk| target.import_from_peer(chunk, u64::MAX, false).unwrap());
}

fn create_packet(flow_index: usize, direction: Direction) -> Packet {
    let (kind, ports) = FLOWS[flow_index];
    let egress = match kind {
        Kind::Udp => Packet::create_udp(FAMILIES[flow_index], Egress, ports, 0),
        Kind::Tcp => Packet::create_tcp(FAMILIES[0], Egress, ports, ACK),
        Kind::Echo(origin) => {
            return Packet::create_icmp(FAMILIES[0], direction, if direction == origin { 8 } else { 0 }, &[0, 7, 0, 1]);
        }
    };
    if direction == Egress { egress } else { egress.to_reply() }
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            random: SmallRng::seed_from_u64(seed),
            vm: TestVm::with_config(&[], get_config()),
            focus: [None, Some(0), Some(0), Some(2)][usize::try_from(seed % 4).unwrap()],
            tick: 0,
            actions: Default::default(),
            allowed_ticks: Default::default(),
            versions: Vec::new(),
            flows: Default::default(),
            tcp_entry: TcpEntry::Absent,
            loss_tick: None,
            target: None,
            previous_table: None,
            late: None,
            kept_table: None,
            trace: Vec::new(),
        };
        world.vm.pipeline.now = Duration::from_secs(10_000);
        TEST_TIME.set(Some(world.vm.pipeline.now));
        world.install_table(create_table(), 1);
        world
    }

    fn get_table(&self) -> Arc<ConnectionTable> {
        self.vm.gate.connections.clone()
    }

    fn install_table(&mut self, table: Arc<ConnectionTable>, epoch: u64) {
        table.set_epoch(epoch, self.late.as_ref().map(|late| late.gap));
        table.set_released(false);
        table.set_copy_holder(CopyHolder::Source, self.previous_table.is_some());
        table.set_copy_holder(CopyHolder::Target, self.target.is_some());
        (self.vm.gate.connections, self.vm.gate.epoch) = (table, epoch);
        self.vm.publish_same_version();
    }

    fn is_recent(&self, tick: Option<u32>) -> bool {
        tick.is_some_and(|tick| self.tick <= tick + 1)
    }

    fn get_action(&self, flow_index: usize, direction: Direction) -> Option<Action> {
        self.actions[flow_index.min(3)][direction as usize].or(self
            .vm
            .gate
            .identity
            .is_observed()
            .then_some(Action::Allow))
    }

    fn change_rule(&mut self) {
        let (index, direction) = (self.focus.unwrap_or(self.random.random_range(0..4)), self.random.random_range(0..2));
        let choices = [Some(Action::Allow), Some(Action::Allow), None, Some(Action::AllowStateless)];
        let action = *choices[..if FLOWS[index].0 == Kind::Tcp { 3 } else { 4 }].choose(&mut self.random).unwrap();
        self.set_action(index, direction, action);
    }

    fn set_action(&mut self, index: usize, direction: usize, action: Option<Action>) {
        self.trace.push(format!("rule {index} {:?} = {action:?}", Direction::ALL[direction]));
        if [std::mem::replace(&mut self.actions[index][direction], action), action].contains(&Some(Action::Allow)) {
            self.allowed_ticks[index][direction] = Some(self.tick);
        }
        let create_rule = |(index, direction): (usize, Direction)| {
            let (kind, [local_port, remote_port]) = FLOWS[index];
            let (id, action) =
                (create_id(&format!("r{index}-{}", direction.as_str())), self.actions[index][direction as usize]?);
            let destination_ports = PortRange::single(if direction == Egress { remote_port } else { local_port });
            let protocol = [protocol::UDP, protocol::UDP, protocol::TCP, protocol::ICMP][index];
            let destination_ports = if matches!(kind, Kind::Echo(_)) { PortRange::ANY } else { destination_ports };
            Some(Rule { protocol: Some(protocol), destination_ports, ..Rule::new(id, 100, direction, action) })
        };
        let rules =
            Vec::from_iter((0..4).flat_map(|index| [(index, Ingress), (index, Egress)]).filter_map(create_rule));
        self.vm.set_rules(&rules);
        self.add_other_list();
    }

    fn advance_time(&mut self) {
        self.trace.push("tick".to_owned());
        self.versions.push(self.vm.gate.version);
        self.tick += 1;
        self.vm.pipeline.now += TICK;
        TEST_TIME.set(Some(self.vm.pipeline.now));
        self.vm.gate.records.timeline = RevisionTimeline::default();
        if let [.., version, _] = self.versions[..] {
            self.vm.gate.records.timeline.add_checkpoint(to_milliseconds(self.vm.pipeline.now - 2 * TICK), version);
        }
        self.vm.publish_same_version();
        for (actions, ticks) in self.actions.as_flattened().iter().zip(self.allowed_ticks.as_flattened_mut()) {
            *ticks = if *actions == Some(Action::Allow) { Some(self.tick) } else { *ticks };
        }
        for (flow, (kind, _)) in self.flows.iter_mut().zip(FLOWS) {
            if kind != Kind::Tcp && flow.entry.take_if(|(_, tick)| self.tick > *tick + 1).is_some() {
                (flow.is_lost, flow.is_late) = (false, false);
            }
        }
    }

    /// Returns the name of the outcome.
    fn send_packet(&mut self, index: usize, direction: Direction) -> &'static str {
        let (kind, reverse) = (FLOWS[index].0, reverse_direction(direction));
        let verdict = self.vm.send_packet(&create_packet(index, direction));
        let (is_forwarded, is_revoked) =
            (verdict == Verdict::Forward, verdict == Verdict::Drop(DropReason::ConnectionRevoked));
        self.trace.push(format!("packet {index} {direction:?}: {is_forwarded}"));
        let (own_action, reverse_action) = (self.get_action(index, direction), self.get_action(index, reverse));
        let mut flow = self.flows[index];
        let origin_action = flow.entry.map(|(origin, _)| self.get_action(index, origin));
        let is_expected =
            origin_action == Some(Some(Action::Allow)) || origin_action != Some(None) && own_action.is_some();
        let has_late_gap =
            self.late.as_ref().is_some_and(|late| kind == Kind::Tcp || self.is_recent(Some(late.fence_tick)));
        let has_loss_gap = kind == Kind::Udp && self.is_recent(self.loss_tick);
        let was_reverse_allowed =
            self.is_recent(self.allowed_ticks[index.min(3)][reverse as usize]) || self.vm.gate.identity.is_observed();
        let may_be_reply = (has_late_gap || has_loss_gap) && (kind == Kind::Tcp || was_reverse_allowed);
        let is_ambiguous = flow.ambiguous_until.is_some_and(|tick| self.tick <= tick);
        let is_outdated = kind == Kind::Tcp && self.tcp_entry == TcpEntry::Outdated;
        let outcome = match (is_forwarded, is_expected) {
            (true, true) => "forwarded",
            (false, false) => "dropped",
            (true, false) if kind != Kind::Udp && flow.is_lost && own_action.is_some() => "own rule after a loss",
            (false, true) if is_outdated && is_revoked && [own_action, reverse_action].contains(&None) => {
                "outdated entry"
            }
            (false, true) if own_action.is_none() && (flow.is_lost || flow.is_late) => "missing entry",
            (false, true) if may_be_reply && reverse_action.is_none() => "possible reply in a revoked flow",
            (false, true) if is_ambiguous && [own_action, reverse_action].contains(&None) => "both origins",
            _ => panic!("forwarded: {is_forwarded}, expected: {is_expected}, {flow:?}\n{}", self.trace.join("\n")),
        };
        if is_forwarded {
            if kind == Kind::Udp && (may_be_reply || is_ambiguous) {
                let is_known = flow.entry.is_some() && !flow.is_lost || !flow.is_ever_used;
                let is_allowed = [own_action, reverse_action] == [Some(Action::Allow); 2];
                flow.is_provisional =
                    is_allowed && !has_loss_gap && if is_ambiguous { flow.is_provisional } else { is_known };
                flow.ambiguous_until = Some(self.tick + 1);
            }
            let can_open = kind == Kind::Udp || kind == Kind::Echo(direction);
            match flow.entry {
                Some((origin, _)) if origin_action == Some(Some(Action::Allow)) => {
                    flow.entry = Some((origin, self.tick))
                }
                None if can_open && own_action == Some(Action::Allow) => flow.entry = Some((direction, self.tick)),
                _ => {}
            }
            // A reply that its own rule forwards keeps the reference's entry alive, and creates none.
            flow.is_lost |= matches!(kind, Kind::Echo(_)) && flow.is_late;
            (flow.is_uncopied, flow.is_ever_used) = (true, true);
        }
        self.flows[index] = flow;
        outcome
    }

    fn connect(&mut self, index: usize, origin: Direction) -> &'static str {
        let (segment, reverse) = (create_packet(index, origin), reverse_direction(origin));
        let syn_verdict = self.vm.send_packet(&segment.with_flags(SYN));
        let is_forwarded = syn_verdict == Verdict::Forward;
        // A remote SYN leaves a revoked entry in place, so the pin then refuses the SYN-ACK.
        let verdict =
            if is_forwarded { self.vm.send_packet(&segment.to_reply().with_flags(SYN | ACK)) } else { syn_verdict };
        self.trace.push(format!("connect {origin:?}: {verdict:?}"));
        let may_be_pinned =
            self.flows[index].had_origin[reverse as usize] && (self.target.is_some() || self.previous_table.is_some());
        if may_be_pinned && (origin == Ingress || !is_forwarded) && verdict == Verdict::Drop(DropReason::OriginPinned) {
            // The handshake removes a revoked entry, as if it had replaced it.
            let may_be_removed = self.get_action(index, reverse).is_none();
            self.flows[index].is_lost |= may_be_removed;
            if may_be_removed && self.tcp_entry == TcpEntry::Present {
                self.tcp_entry = TcpEntry::Uncertain;
            }
            return "pinned origin";
        }
        let may_be_revoked =
            self.flows[index].had_origin[reverse as usize] && self.get_action(index, reverse).is_none();
        let is_allowed = self.get_action(index, origin).is_some();
        assert!(is_forwarded == is_allowed || is_allowed && may_be_revoked, "{}", self.trace.join("\n"));
        if !is_forwarded {
            return "refused connection";
        }
        assert_eq!([verdict, self.vm.send_packet(&segment)], [Verdict::Forward; 2], "{}", self.trace.join("\n"));
        let flow = &mut self.flows[index];
        flow.had_origin[origin as usize] = true;
        self.tcp_entry = TcpEntry::Present;
        (flow.entry, flow.is_uncopied, flow.is_lost, flow.is_late) = (Some((origin, self.tick)), true, false, false);
        "connection"
    }

    fn record_loss(&mut self, indexes: std::ops::Range<usize>) {
        self.loss_tick = Some(self.tick);
        self.flows.iter_mut().for_each(|flow| flow.is_provisional = false);
        self.flows[indexes].iter_mut().for_each(|flow| flow.is_lost = flow.entry.is_some());
    }

    fn evict_flow(&mut self, index: usize) {
        self.trace.push(format!("evict {index}"));
        let addresses = FAMILIES[index].map(|address| to_bits(address.parse().unwrap()));
        let key = FlowKey::new(Egress, index == 1, protocol::UDP, addresses, FLOWS[index].1);
        let (table, now) = (self.get_table(), to_milliseconds(self.vm.pipeline.now));
        let store = &mut table.lock().connections;
        if let Some(entry_index) = store.find(&key, store.hash_key(&key), now) {
            store.evict_entry(entry_index, now);
            self.record_loss(index..index + 1);
        }
    }

    /// Returns the table of the next process, and whether that has read a file instead of taking over.
    fn restart_table(&mut self, table: &ConnectionTable, is_released: bool) -> (Arc<ConnectionTable>, bool) {
        let (restarted, mut bytes) = (create_table(), Vec::new());
        restarted.set_released(is_released);
        let has_crashed = self.random.random();
        if has_crashed {
            table.write_file(&mut bytes).unwrap();
            restarted.import_file(Cursor::new(bytes)).unwrap();
        } else {
            table.export_all().iter().for_each(|chunk| restarted.import(chunk).unwrap());
        }
        (restarted, has_crashed)
    }

    fn restart_agent(&mut self, is_table_lost: bool) {
        self.trace.push(format!("restart, lost: {is_table_lost}"));
        // Stamps rely on a process taking longer than this to start.
        self.vm.pipeline.now += Duration::from_millis(1);
        TEST_TIME.set(Some(self.vm.pipeline.now));
        let (table, has_crashed) =
            if is_table_lost { (create_table(), true) } else { self.restart_table(&self.get_table(), false) };
        // A new session gets the VM only once its migration has ended. Only the pins of TCP rely on that.
        if has_crashed && self.flows.iter().any(|flow| flow.had_origin != [false; 2]) {
            (self.target, self.previous_table) = (None, None);
        }
        self.target.iter().for_each(|_| table.mark_all_exported(CopyHolder::Target));
        self.previous_table.iter().for_each(|_| table.mark_all_exported(CopyHolder::Source));
        if is_table_lost {
            table.record_loss();
            self.record_loss(0..FLOWS.len());
            (self.late, self.previous_table, self.tcp_entry) = (None, None, TcpEntry::Absent);
        }
        self.flows.iter_mut().for_each(|flow| flow.is_provisional &= self.loss_tick.is_none());
        self.target.iter_mut().for_each(|target| target.has_link = false);
        self.install_table(table, self.vm.gate.epoch);
    }

    /// The target of an abort is the last source, with the table that it has kept.
    fn take_target(&mut self) -> Target {
        self.target.take().unwrap_or_else(|| {
            let create_empty_table = || Table { connections: create_table(), tcp_entry: TcpEntry::Absent };
            let mut table =
                self.previous_table.take().filter(|_| self.random.random()).unwrap_or_else(create_empty_table);
            let epoch = self.vm.gate.epoch + 1;
            if let Some(kept_table) = self.kept_table.take() {
                self.trace.push("stage on the kept table".to_owned());
                table = kept_table;
                table.connections.mark_outdated(epoch);
                if table.tcp_entry != TcpEntry::Absent {
                    table.tcp_entry = TcpEntry::Outdated;
                }
            }
            table.connections.set_epoch(epoch, Some(LateGap { fence_time: Duration::MAX, deadline: Duration::MAX }));
            table.connections.set_released(false);
            self.get_table().set_copy_holder(CopyHolder::Target, true);
            self.flows.iter_mut().for_each(|flow| flow.is_uncopied = true);
            Target { table, epoch, has_link: false }
        })
    }

    fn copy_table(&mut self) {
        self.trace.push("copy".to_owned());
        let (mut target, table) = (self.take_target(), self.get_table());
        table.record_gate_version(self.vm.gate.version);
        let has_link = std::mem::replace(&mut target.has_link, true);
        table.start_confirmation();
        copy_chunks(if has_link { table.export_changes() } else { table.export_all() }, &target.table.connections);
        target.table.tcp_entry = target.table.tcp_entry.merge(self.tcp_entry);
        table.finish_confirmation();
        self.flows.iter_mut().for_each(|flow| flow.is_uncopied = false);
        self.target = Some(target);
    }

    fn cut_over(&mut self, has_handoff: bool) {
        if has_handoff {
            self.copy_table();
        }
        self.trace.push(format!("cutover, handoff: {has_handoff}"));
        let (target, source) = (self.take_target(), self.get_table());
        source.record_gate_version(self.vm.gate.version);
        source.set_released(true);
        if !has_handoff {
            let (now, earlier) = (self.vm.pipeline.now, self.late.take());
            let (tables, has_dead_host) = earlier.map(|late| (late.tables, late.has_dead_host)).unwrap_or_default();
            let gap = LateGap { fence_time: now, deadline: now + DELIVERY_TIMEOUT };
            self.late = Some(LateTables { gap, fence_tick: self.tick, tables, has_dead_host });
            self.flows.iter_mut().for_each(|flow| flow.is_late |= flow.is_uncopied && flow.entry.is_some());
        }
        for flow in &mut self.flows {
            (flow.is_provisional, flow.cutover_tick) = (false, flow.entry.map(|(_, tick)| tick));
        }
        let source = Table { connections: source, tcp_entry: self.tcp_entry };
        self.tcp_entry = target.table.tcp_entry;
        self.previous_table = self.late.is_none().then(|| source.clone());
        self.late.iter_mut().for_each(|late| late.tables.push(source.clone()));
        self.install_table(target.table.connections, target.epoch);
    }

    fn deliver_late_tables(&mut self) {
        let Some(mut late) = self.late.take() else { return };
        self.trace.push("deliver".to_owned());
        let is_direct = late.tables.len() == 1 && !late.has_dead_host && self.tick <= late.fence_tick + 1;
        let late_entry = late.tables.iter().fold(TcpEntry::Absent, |earlier, table| table.tcp_entry.merge(earlier));
        self.tcp_entry = self.tcp_entry.merge(late_entry);
        let tables = Vec::from_iter(late.tables.drain(..).map(|table| table.connections).chain([self.get_table()]));
        for pair in tables.windows(2) {
            let source = if self.random.random() { self.restart_table(&pair[0], true).0 } else { pair[0].clone() };
            copy_chunks(source.export_all(), &pair[1]);
        }
        for flow in &mut self.flows {
            let is_expired = flow.cutover_tick.is_some_and(|tick| self.tick > tick + 1);
            if std::mem::take(&mut flow.is_provisional) && !is_expired && is_direct && self.target.is_none() {
                flow.ambiguous_until = None;
            }
            (flow.is_late, flow.is_uncopied) = (flow.is_late && late.has_dead_host, true);
        }
        self.late = late.has_dead_host.then_some(late);
        self.install_table(self.get_table(), self.vm.gate.epoch);
    }

    fn lose_late_tables(&mut self) {
        if let Some(late) = &mut self.late {
            self.trace.push("lose the late tables".to_owned());
            (late.tables, late.has_dead_host) = (Vec::new(), true);
            self.flows.iter_mut().for_each(|flow| flow.is_lost |= flow.is_late);
        }
    }

    /// Ends the staging, the undecided migration or the delivery, and with it the pins. The other host keeps its table.
    fn end_migration(&mut self) {
        self.trace.push("end the migration".to_owned());
        let undelivered_table = self.late.as_ref().and_then(|late| late.tables.last().cloned());
        self.kept_table = self.target.take().map(|target| target.table).or(self.previous_table.take());
        if self.kept_table.is_none() {
            self.kept_table = undelivered_table;
            self.lose_late_tables();
        }
        self.install_table(self.get_table(), self.vm.gate.epoch);
    }

    /// Returns the outcome of a packet.
    fn take_step(&mut self, fault_percent: u32) -> Option<(Kind, &'static str)> {
        let (index, direction) =
            (self.random.random_range(0..FLOWS.len()), Direction::ALL[self.random.random_range(0..2)]);
        let (is_rare, index) = (index == 0, self.focus.unwrap_or(index));
        let (kind, is_fault) = (FLOWS[index].0, self.random.random_range(0..100) < fault_percent);
        match (is_fault, self.random.random_range(0..16)) {
            (false, 0..=3) => self.change_rule(),
            (false, 4) => self.advance_time(),
            (false, 5..=6) if self.focus.is_some() => self.advance_time(),
            (false, 5..=8) if kind == Kind::Tcp => return Some((kind, self.connect(index, direction))),
            (false, _) => return Some((kind, self.send_packet(index, direction))),
            (true, 0) => self.evict_flow(index % 2),
            (true, 1) => self.restart_agent(is_rare),
            (true, 2) => self.restart_agent(false),
            (true, 3..=5) => self.copy_table(),
            (true, 6..=7) => self.cut_over(true),
            (true, 8..=10) => self.cut_over(false),
            (true, 11) if is_rare => self.lose_late_tables(),
            (true, _) => self.deliver_late_tables(),
        }
        None
    }
}

#[test]
fn real_table_agrees_with_a_lossless_one() {
    let seed_count = std::env::var("EPOCHWALL_TEST_SEED_COUNT").map_or(6000, |count| count.parse().unwrap());
    let mut outcome_counts = BTreeMap::new();
    for seed in 0..seed_count {
        let mut world = World::new(seed);
        world.trace.push(format!("seed {seed}"));
        let (fault_percent, step_count) =
            ([10, 20, 30][world.random.random_range(0..3)], if world.focus.is_some() { 50 } else { 150 });
        if seed % 4 == 1 {
            world.run_late_migration();
        }
        for outcome in (0..step_count).filter_map(|_| world.take_step(fault_percent)) {
            *outcome_counts.entry(outcome).or_insert(0) += 1;
        }
    }
    println!("{outcome_counts:?}");
    for outcome in ["forwarded", "dropped", "missing entry", "possible reply in a revoked flow", "both origins"] {
        assert!(outcome_counts.get(&(Kind::Udp, outcome)) > Some(&100), "{outcome}");
    }
    assert!(outcome_counts.get(&(Kind::Tcp, "pinned origin")) > Some(&100));
}

#[test]
fn kept_table_agrees_with_a_lossless_one() {
    let mut outdated_count = 0;
    for seed in 0..3000 {
        let mut world = World { focus: Some(2), ..World::new(seed) };
        world.trace.push(format!("seed {seed}"));
        world.run_return_to_kept_table();
        for _ in 0..40 {
            if world.random.random_range(0..12) == 0 {
                world.end_migration();
            }
            outdated_count += u32::from(world.take_step(20) == Some((Kind::Tcp, "outdated entry")));
        }
    }
    assert!(outdated_count > 100, "{outdated_count}");
}
