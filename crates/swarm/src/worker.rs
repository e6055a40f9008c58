//! The event loop of one thread. It works in short turns, so that a wide change delays neither leases nor other changes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use az::SaturatingAs;
use epochwall_clock::read_authority_clock;
use epochwall_harness::swarm::{Command, Histogram, ThreadPlan, ThreadStatistics, Timelines, WideChangeTimeline};
use epochwall_protocol::{LinkId, Revision, Time};
use epochwall_transport::Timer;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;

use crate::Swarm;
use crate::handoffs::PeerMessage;
use crate::hosts::{HostState, SimulatedHost};
use crate::lease_socket::LeaseSocket;
use crate::relays::{RelayInput, SimulatedRelay, StoreLinkEvent};

/// The hosts' timers and datagrams are handled at this interval, so that one wake-up serves many.
const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// After this long at one kind of work, the thread reads its sockets and turns to the others.
pub(crate) const TURN_DURATION: Duration = Duration::from_micros(250);
const LAG_RESOLUTION_US: u64 = 100;

pub(crate) enum Event {
    Command(Command, oneshot::Sender<(ThreadStatistics, Timelines)>),
    StoreLink { relay_index: usize, link: LinkId, event: StoreLinkEvent },
    UplinkClosed { host_index: usize, link: LinkId },
    Peer { host_index: usize, link: LinkId, message: PeerMessage },
}

pub(crate) struct Worker {
    pub swarm: Arc<Swarm>,
    pub thread_index: usize,
    pub relays: Vec<SimulatedRelay>,
    /// The relay that has the next turn.
    pub next_relay_index: usize,
    /// The hosts of the plan that have started.
    pub hosts: Vec<SimulatedHost>,
    /// When the first host was to start.
    pub start_time: Option<Time>,
    /// Deadlines with their host indexes. An entry is void unless `timer_deadlines` has it.
    pub timers: BinaryHeap<Reverse<(Time, usize)>>,
    /// By host index.
    pub timer_deadlines: Vec<Option<Time>>,
    pub lease_socket: LeaseSocket,
    /// The index in `hosts` for each number that the store has given to a host.
    pub hosts_by_number: HashMap<u32, usize>,
    pub wide_changes: BTreeMap<Revision, WideChangeTimeline>,
    pub recovery_times_ms: Histogram,
    pub statistics: ThreadStatistics,
}

impl Worker {
    pub fn new(swarm: Arc<Swarm>, thread_index: usize) -> Result<Self> {
        let plan = &swarm.plan.threads[thread_index];
        let relays = (0..plan.relays.len()).map(|index| SimulatedRelay::start(&swarm, thread_index, index));
        Ok(Self {
            thread_index,
            relays: relays.collect::<Result<_>>()?,
            next_relay_index: 0,
            hosts: Vec::with_capacity(plan.hosts.len()),
            start_time: None,
            timers: BinaryHeap::new(),
            timer_deadlines: vec![None; plan.hosts.len()],
            lease_socket: LeaseSocket::new()?,
            hosts_by_number: HashMap::new(),
            wide_changes: BTreeMap::new(),
            recovery_times_ms: Histogram::default(),
            statistics: ThreadStatistics::default(),
            swarm,
        })
    }

    pub fn get_plan(&self) -> &ThreadPlan {
        &self.swarm.plan.threads[self.thread_index]
    }

    pub async fn run(mut self, mut receiver: UnboundedReceiver<Event>) -> Result<Infallible> {
        let (timer, mut timer_deadline, mut woken_event) = (Timer::new()?, None, None);
        let (mut tick_at, mut accounted_until) = (read_authority_clock(), read_authority_clock());
        loop {
            let has_events = self.run_events(woken_event.take(), &mut receiver)?;
            let now = read_authority_clock();
            if now >= tick_at && self.run_tick(now) {
                let lag_us: u64 = (read_authority_clock() - tick_at).as_micros().saturating_as();
                self.statistics.lags_us.add_value(lag_us.next_multiple_of(LAG_RESOLUTION_US));
                tick_at = now + TICK_INTERVAL;
            }
            let has_relay_work = self.run_relays();
            let now = read_authority_clock();
            self.statistics.busy_time += now - std::mem::replace(&mut accounted_until, now);
            let relay_deadlines = self.relays.iter().filter_map(SimulatedRelay::get_next_deadline);
            let deadline = relay_deadlines.fold(tick_at, Time::min);
            if has_events || has_relay_work || deadline <= now {
                // The runtime reads the ready links before it resumes this task.
                tokio::task::yield_now().await;
                continue;
            }
            timer.advance_deadline(&mut timer_deadline, deadline, now);
            tokio::select! {
                event = receiver.recv() => woken_event = event,
                _ = timer.wait_for_expiry() => timer_deadline = None,
            }
            // A thread that wakes after its deadline has been waiting for a core, and not for work.
            accounted_until = read_authority_clock().min(deadline);
        }
    }

    /// Returns whether events may be left. Their turn is as long as that of the timers, so that hosts which keep reconnecting
    /// cannot starve the renewals of the others.
    fn run_events(&mut self, first: Option<Event>, receiver: &mut UnboundedReceiver<Event>) -> Result<bool> {
        let mut now = read_authority_clock();
        let end_time = now + 4 * TURN_DURATION;
        for event in first.into_iter().chain(std::iter::from_fn(|| receiver.try_recv().ok())) {
            self.handle_event(event, now)?;
            now = read_authority_clock();
            if now >= end_time {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns false if due work is left for the next turn.
    fn run_tick(&mut self, now: Time) -> bool {
        self.read_datagrams();
        self.start_due_hosts(now);
        let is_complete = self.run_timers(now);
        self.lease_socket.send_queued_datagrams();
        is_complete
    }

    /// Returns false if due timers are left.
    fn run_timers(&mut self, now: Time) -> bool {
        while let Some(&Reverse((deadline, host_index))) = self.timers.peek().filter(|entry| entry.0.0 <= now) {
            // A stale entry must not cost a clock read or a visit of its host.
            if self.timer_deadlines[host_index] != Some(deadline) {
                self.timers.pop();
                continue;
            }
            let host_time = read_authority_clock();
            if host_time >= now + 4 * TURN_DURATION {
                return false;
            }
            self.timers.pop();
            self.timer_deadlines[host_index] = None;
            self.handle_host_timeout(host_index, host_time);
        }
        true
    }

    fn handle_event(&mut self, event: Event, now: Time) -> Result<()> {
        match event {
            Event::Command(command, sender) => drop(sender.send(self.run_command(command, now)?)),
            Event::StoreLink { relay_index, link, event } => {
                self.send_to_relay(relay_index, RelayInput::Store(link, event), now)
            }
            Event::UplinkClosed { host_index, link } => {
                self.close_uplink(host_index, link, now);
                self.update_host(host_index, now, |agent| agent.handle_link_closed(link, now));
            }
            Event::Peer { host_index, link, message } => self.handle_peer_message(host_index, link, message, now),
        }
        Ok(())
    }

    fn run_command(&mut self, command: Command, now: Time) -> Result<(ThreadStatistics, Timelines)> {
        let mut timelines = Timelines::default();
        match command {
            Command::StartHosts => self.start_time = Some(now),
            Command::ReadStatistics => {}
            Command::InjectFault(action, nodes) => self.inject_fault(action, &nodes, now)?,
            Command::TakeTimelines => timelines = self.take_timelines(),
        }
        let has_lease = |host: &&SimulatedHost| host.state != HostState::Killed && host.agent.has_lease(now);
        let statistics = ThreadStatistics {
            leased_host_count: self.hosts.iter().filter(has_lease).count(),
            open_gate_count: self.hosts.iter().map(|host| host.open_gates.len()).sum(),
            ..self.statistics.clone()
        };
        Ok((statistics, timelines))
    }
}
