//! The floor's relay: writes each change to the hosts that use its policy, and sums their acknowledgements.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::sync::{Arc, mpsc};

use anyhow::{Result, bail, ensure};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use rustix::event::{EventfdFlags, eventfd};

use super::aggregator::Aggregator;
use super::frames::{Greeting, accept_session, bind_address, get_body, read_frame, send_confirmation};
use super::{SERVER_BUFFER_BYTES, spawn_thread};
use crate::epoll::Epoll;
use crate::processes::raise_open_file_limit;
use crate::protocol::{AcknowledgementReader, get_change_index, get_policy_index};

const EVENTFD_TOKEN: usize = usize::MAX;

#[derive(Args)]
pub struct RelayArguments {
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// Threads that write to hosts [default: the number of CPUs, from 2 to 8]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(1..=256))]
    writer_threads: Option<usize>,
}

/// Returns the number of writer threads for each of `relay_count` relays on this machine.
pub fn choose_writer_count(relay_count: usize) -> usize {
    (std::thread::available_parallelism().map_or(1, NonZeroUsize::get) / relay_count).clamp(2, 8)
}

/// The hosts of one writer thread, which also reads their acknowledgements.
#[derive(Default)]
struct Shard {
    hosts: Vec<AcknowledgementReader>,
    hosts_by_policy: HashMap<u32, Vec<usize>>,
}

impl Shard {
    fn run_writer(
        mut self,
        frames: &mpsc::Receiver<Arc<[u8]>>,
        mut eventfd: File,
        aggregator: &Aggregator,
    ) -> Result<()> {
        let mut epoll = Epoll::new()?;
        epoll.register_source(&eventfd, EVENTFD_TOKEN)?;
        for (token, host) in self.hosts.iter().enumerate() {
            epoll.register_source(&host.stream, token)?;
        }
        loop {
            for token in epoll.wait_for_tokens(None)? {
                if token != EVENTFD_TOKEN {
                    self.hosts[token].read_batch(|reply| aggregator.add_reply(reply))?;
                    continue;
                }
                eventfd.read_exact(&mut [0; size_of::<u64>()])?;
                for frame in frames.try_iter() {
                    for &index in &self.hosts_by_policy[&get_policy_index(get_body(&frame))] {
                        self.hosts[index].stream.write_all(&frame)?;
                    }
                }
            }
        }
    }
}

struct Host {
    stream: TcpStream,
    policy_indexes: Vec<u32>,
}

/// Accepts the leader, and every host that it names.
fn accept_peers(listener: &TcpListener) -> Result<(TcpStream, Vec<Host>)> {
    let mut streams = HashMap::new();
    let accept_peer = |streams: &mut HashMap<_, _>| match accept_session(listener)? {
        (stream, Greeting::Leader(hosts)) => anyhow::Ok(Some((stream, hosts))),
        (stream, Greeting::Host(index)) => {
            ensure!(streams.insert(index, stream).is_none(), "host {index} has connected twice");
            Ok(None)
        }
    };
    let (leader, expected_hosts) = loop {
        if let Some(leader) = accept_peer(&mut streams)? {
            break leader;
        }
    };
    let mut hosts = Vec::new();
    for (index, policy_indexes) in expected_hosts {
        let stream = loop {
            if let Some(stream) = streams.remove(&index) {
                break stream;
            }
            ensure!(
                accept_peer(&mut streams)?.is_none(),
                "a second leader has connected while host {index} is missing"
            );
        };
        hosts.push(Host { stream, policy_indexes });
    }
    if let Some(index) = streams.keys().min() {
        bail!("host {index} has connected, but the leader does not assign it to this relay");
    }
    Ok((leader, hosts))
}

pub fn run_relay(arguments: &RelayArguments) -> Result<()> {
    raise_open_file_limit()?;
    let (leader, hosts) = accept_peers(&bind_address(arguments.listen)?)?;
    let writer_count = arguments.writer_threads.unwrap_or_else(|| choose_writer_count(1));
    let mut shards: Vec<_> = (0..writer_count).map(|_| Shard::default()).collect();
    // By policy: the number of its hosts, and their shards.
    let mut routes = HashMap::<u32, (usize, BTreeSet<usize>)>::new();
    for (host, shard_index) in hosts.into_iter().zip((0..writer_count).cycle()) {
        let shard = &mut shards[shard_index];
        for policy_index in host.policy_indexes {
            shard.hosts_by_policy.entry(policy_index).or_default().push(shard.hosts.len());
            let (host_count, shard_indexes) = routes.entry(policy_index).or_default();
            *host_count += 1;
            shard_indexes.insert(shard_index);
        }
        shard.hosts.push(AcknowledgementReader::new(host.stream));
    }
    let aggregator = Aggregator::new(leader.try_clone()?);
    let mut writers = Vec::new();
    for shard in shards {
        let ((sender, receiver), aggregator) = (mpsc::channel(), aggregator.clone());
        let eventfd = File::from(eventfd(0, EventfdFlags::CLOEXEC)?);
        writers.push((sender, eventfd.try_clone()?));
        spawn_thread(move || shard.run_writer(&receiver, eventfd, &aggregator));
    }
    send_confirmation(&leader)?;

    let mut leader = BufReader::with_capacity(SERVER_BUFFER_BYTES, leader);
    while let Some(frame) = read_frame(&mut leader)? {
        let frame = Arc::<[u8]>::from(frame);
        let (host_count, shard_indexes) = &routes[&get_policy_index(get_body(&frame))];
        aggregator.expect_replies(get_change_index(get_body(&frame)), *host_count)?;
        for &shard_index in shard_indexes {
            let (sender, eventfd) = &mut writers[shard_index];
            sender.send(frame.clone())?;
            eventfd.write_all(&1u64.to_ne_bytes())?;
        }
    }
    Ok(())
}
