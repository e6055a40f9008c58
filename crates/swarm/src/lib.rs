//! The process behind `bench fleet --swarm`: the real agent and relay state machines, thousands to a thread.
//!
//! A relay has TLS links to the store nodes, and a host renews its lease at the witnesses by UDP. The links between a host
//! and its relays, which share a thread, and those between two hosts are in memory. There is no index, datapath or disk,
//! so no lease guards a packet, and the hosts use the relays' clock, which is four times as cheap as a lease holder's.

#![forbid(unsafe_code)]

mod contents;
mod deferred_edits;
mod faults;
mod handoffs;
mod hosts;
mod lease_socket;
mod relays;
mod timelines;
mod worker;

use std::collections::HashMap;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use epochwall_harness::swarm::{Command, Statistics, SwarmPlan};
use epochwall_policy::Id;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use self::contents::SharedContents;
use self::timelines::WideChangeSampler;
use self::worker::{Event, Worker};

/// Where threads compete for a core, the nodes that are being measured go first.
const NICE_INCREMENT: i32 = 5;

#[derive(Clone, Copy, Debug)]
struct HostLocation {
    thread_index: usize,
    host_index: usize,
}

/// What all threads share.
struct Swarm {
    plan: SwarmPlan,
    host_locations: HashMap<Id, HostLocation>,
    /// By thread index.
    event_senders: Vec<UnboundedSender<Event>>,
    contents: SharedContents,
    sampler: WideChangeSampler,
}

/// Reads a [`SwarmPlan`] and then [`Command`]s from standard input, one to a line, until it closes. Answers each command
/// with a line of [`Statistics`].
pub fn run_swarm() -> Result<()> {
    epochwall_transport::reserve_file_descriptors()?;
    let mut lines = std::io::stdin().lines();
    let plan: SwarmPlan = serde_json::from_str(&lines.next().context("standard input has no plan")??)?;
    let mut host_locations = HashMap::new();
    for (thread_index, thread) in plan.threads.iter().enumerate() {
        for (host_index, host) in thread.hosts.iter().enumerate() {
            host_locations.insert(host.id.clone(), HostLocation { thread_index, host_index });
        }
    }
    let (event_senders, receivers): (_, Vec<_>) = plan.threads.iter().map(|_| unbounded_channel()).unzip();
    let (contents, sampler) = Default::default();
    let swarm = Arc::new(Swarm { plan, host_locations, event_senders, contents, sampler });
    for (thread_index, receiver) in receivers.into_iter().enumerate() {
        let swarm = swarm.clone();
        let run_worker = move || {
            rustix::process::nice(NICE_INCREMENT)?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async { Worker::new(swarm, thread_index)?.run(receiver).await })
        };
        std::thread::Builder::new().name("swarm-worker".into()).spawn(move || {
            let Err(error) = run_worker();
            eprintln!("error: swarm thread {thread_index}: {error:#}");
        })?;
    }
    for line in lines {
        let statistics = swarm.run_command(serde_json::from_str(&line?)?)?;
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&statistics)?)?;
    }
    Ok(())
}

impl Swarm {
    fn run_command(&self, command: Command) -> Result<Statistics> {
        let send_command = |thread_index| {
            let (sender, receiver) = oneshot::channel();
            self.send_event(thread_index, Event::Command(command.clone(), sender));
            receiver
        };
        let receivers = Vec::from_iter((0..self.event_senders.len()).map(send_command));
        let mut statistics =
            Statistics { content_mismatch_count: self.contents.count_mismatches(), ..Statistics::default() };
        for receiver in receivers {
            let (thread, timelines) = receiver.blocking_recv().context("a swarm thread has ended")?;
            statistics.threads.push(thread);
            statistics.timelines.merge(timelines);
        }
        Ok(statistics)
    }

    /// The next command reports a thread that has ended.
    fn send_event(&self, thread_index: usize, event: Event) {
        let _ = self.event_senders[thread_index].send(event);
    }
}
