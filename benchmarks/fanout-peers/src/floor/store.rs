//! The floor's leader and followers. A change is committed once it is durable on two of the three.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::aggregator::Aggregator;
use super::frames::{
    Greeting, RunSetup, accept_session, bind_address, get_body, open_session, read_frame, send_confirmation,
    wait_for_confirmation,
};
use super::{SERVER_BUFFER_BYTES, spawn_thread};
use crate::processes::STORE_COUNT;
use crate::protocol::{AcknowledgementReader, get_change_index, get_policy_index, resolve_address};

const PAGE_BYTES: usize = 4096;

#[derive(Args)]
pub struct StoreArguments {
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// An existing directory on the disk that holds the log. The log has no name, and is freed at exit
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
}

#[derive(Args)]
pub struct LeaderArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// The two followers
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT", value_parser = resolve_address)]
    followers: Vec<SocketAddr>,
    /// Every relay
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT", value_parser = resolve_address)]
    relays: Vec<SocketAddr>,
}

fn create_log(arguments: &StoreArguments) -> Result<File> {
    let directory = &arguments.data_directory;
    tempfile::tempfile_in(directory).with_context(|| format!("cannot create a log in {}", directory.display()))
}

/// Fills the log with zeros first, as Epochwall does, so that fdatasync writes no file system metadata.
fn preallocate_log(log: &mut File, log_bytes: usize) -> Result<()> {
    for _ in 0..log_bytes.div_ceil(PAGE_BYTES) {
        log.write_all(&[0; PAGE_BYTES])?;
    }
    log.sync_all()?;
    Ok(log.rewind()?)
}

/// Appends whatever has arrived, and replies with the number of durable bytes.
pub fn run_follower(arguments: &StoreArguments) -> Result<()> {
    let mut log = create_log(arguments)?;
    let (mut leader, log_bytes) = accept_session(&bind_address(arguments.listen)?)?;
    preallocate_log(&mut log, log_bytes)?;
    send_confirmation(&leader)?;
    let (mut buffer, mut durable_bytes) = (vec![0; SERVER_BUFFER_BYTES], 0u64);
    loop {
        let byte_count = leader.read(&mut buffer)?;
        if byte_count == 0 {
            return Ok(());
        }
        log.write_all(&buffer[..byte_count])?;
        log.sync_data()?;
        durable_bytes += byte_count as u64;
        leader.write_all(&durable_bytes.to_le_bytes())?;
    }
}

type RelaysByPolicy = HashMap<u32, Vec<usize>>;

struct Leader {
    /// Each frame with the log offset of its end.
    uncommitted_frames: VecDeque<(u64, Arc<[u8]>)>,
    durable_bytes_by_store: [u64; STORE_COUNT],
    relays: Vec<TcpStream>,
    relays_by_policy: RelaysByPolicy,
    aggregator: Arc<Aggregator>,
}

impl Leader {
    /// Sends the relays every frame that is now durable on a majority.
    fn record_durable_bytes(&mut self, store_index: usize, durable_bytes: u64) -> Result<()> {
        self.durable_bytes_by_store[store_index] = durable_bytes;
        let mut offsets = self.durable_bytes_by_store;
        offsets.sort_unstable();
        let commit_offset = offsets[STORE_COUNT / 2];
        while let Some((_, frame)) = self.uncommitted_frames.pop_front_if(|(offset, _)| *offset <= commit_offset) {
            let message = get_body(&frame);
            let relay_indexes = self.relays_by_policy.get(&get_policy_index(message)).map_or(&[][..], Vec::as_slice);
            self.aggregator.expect_replies(get_change_index(message), relay_indexes.len())?;
            for &relay_index in relay_indexes {
                self.relays[relay_index].write_all(&frame)?;
            }
        }
        Ok(())
    }
}

/// Gives each relay its hosts. Returns the connections, and the indexes of the relays that need each policy.
fn connect_relays(addresses: &[SocketAddr], setup: &RunSetup) -> Result<(Vec<TcpStream>, RelaysByPolicy)> {
    let (mut relays, mut relays_by_policy) = (Vec::new(), RelaysByPolicy::new());
    for (relay_index, &address) in addresses.iter().enumerate() {
        let hosts = (0..).zip(&setup.policies_by_host).skip(relay_index).step_by(addresses.len());
        let hosts: Vec<_> = hosts.map(|(host_index, policy_indexes)| (host_index, policy_indexes.clone())).collect();
        for &policy_index in hosts.iter().flat_map(|(_, policy_indexes)| policy_indexes) {
            let relay_indexes = relays_by_policy.entry(policy_index).or_default();
            if relay_indexes.last() != Some(&relay_index) {
                relay_indexes.push(relay_index);
            }
        }
        relays.push(open_session(address, &Greeting::Leader(hosts))?);
    }
    Ok((relays, relays_by_policy))
}

pub fn run_leader(arguments: &LeaderArguments) -> Result<()> {
    let follower_count = arguments.followers.len();
    ensure!(follower_count == STORE_COUNT - 1, "--followers has {follower_count} addresses, not {}", STORE_COUNT - 1);
    let mut log = create_log(&arguments.store)?;
    let (client, setup) = accept_session::<RunSetup>(&bind_address(arguments.store.listen)?)?;
    let connect_follower = |&address| open_session(address, &setup.log_bytes);
    let mut followers = arguments.followers.iter().map(connect_follower).collect::<Result<Vec<_>>>()?;
    let (relays, relays_by_policy) = connect_relays(&arguments.relays, &setup)?;
    preallocate_log(&mut log, setup.log_bytes)?;
    followers.iter().chain(&relays).try_for_each(wait_for_confirmation)?;
    send_confirmation(&client)?;

    let aggregator = Aggregator::new(client.try_clone()?);
    for relay in &relays {
        let (mut reader, aggregator) = (AcknowledgementReader::new(relay.try_clone()?), aggregator.clone());
        spawn_thread(move || {
            loop {
                reader.read_batch(|reply| aggregator.add_reply(reply))?;
            }
        });
    }
    let leader = Arc::new(Mutex::new(Leader {
        uncommitted_frames: VecDeque::new(),
        durable_bytes_by_store: [0; _],
        relays,
        relays_by_policy,
        aggregator,
    }));

    for (store_index, follower) in (1..).zip(&followers) {
        let (mut follower, leader) = (follower.try_clone()?, leader.clone());
        spawn_thread(move || {
            let mut reply = [0; size_of::<u64>()];
            loop {
                follower.read_exact(&mut reply)?;
                leader.lock().unwrap().record_durable_bytes(store_index, u64::from_le_bytes(reply))?;
            }
        });
    }
    let (log_sender, log_receiver) = mpsc::channel::<Arc<[u8]>>();
    let shared_leader = leader.clone();
    spawn_thread(move || {
        let mut durable_bytes = 0;
        while let Ok(first_frame) = log_receiver.recv() {
            for frame in std::iter::once(first_frame).chain(log_receiver.try_iter()) {
                log.write_all(&frame)?;
                durable_bytes += frame.len() as u64;
            }
            log.sync_data()?;
            shared_leader.lock().unwrap().record_durable_bytes(0, durable_bytes)?;
        }
        Ok(())
    });

    let (mut client, mut end_offset) = (BufReader::with_capacity(SERVER_BUFFER_BYTES, client), 0);
    while let Some(frame) = read_frame(&mut client)? {
        let frame = Arc::<[u8]>::from(frame);
        end_offset += frame.len() as u64;
        leader.lock().unwrap().uncommitted_frames.push_back((end_offset, frame.clone()));
        log_sender.send(frame.clone())?;
        for follower in &mut followers {
            follower.write_all(&frame)?;
        }
    }
    Ok(())
}
