//! The client puts `policy/<policy>` on the leader. Each host watches its policies' keys on one member, and sends its
//! acknowledgements to the client over plain TCP.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;

use crate::epoll::Epoll;
use crate::grpc::{Connection, encode_field, find_fields};
use crate::processes::{
    HostArguments, Processes, STORE_COUNT, allocate_addresses, bind_listener, read_version, signal_readiness,
};
use crate::protocol::{Acknowledgement, AcknowledgementReader, accept_connection, get_change_index, open_connection};
use crate::replay::{Backend, Tracker};
use crate::workload::Change;

const RECEIVER_THREAD_COUNT: usize = 8;
const LISTENER_TOKEN: usize = usize::MAX;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

// Field numbers of etcd's rpc.proto and kv.proto.
const PUT_REQUEST_KEY: u8 = 1;
const PUT_REQUEST_VALUE: u8 = 2;
const WATCH_REQUEST_CREATE: u8 = 1;
const WATCH_CREATE_KEY: u8 = 1;
const WATCH_RESPONSE_CREATED: usize = 3;
const WATCH_RESPONSE_CANCELED: usize = 4;
const WATCH_RESPONSE_EVENTS: usize = 11;
const EVENT_KEY_VALUE: usize = 2;
const KEY_VALUE_VALUE: usize = 5;
const STATUS_RESPONSE_HEADER: usize = 1;
const STATUS_RESPONSE_LEADER: usize = 4;
const HEADER_MEMBER_ID: usize = 2;

#[derive(Args)]
pub struct Options {
    /// The etcd executable
    #[arg(long, default_value = "etcd")]
    server_binary: PathBuf,
}

fn format_key(policy_index: u32) -> Vec<u8> {
    format!("policy/{policy_index}").into_bytes()
}

/// Returns the leader's address, if every member knows a leader.
fn find_leader(member_addresses: &[SocketAddr]) -> Result<SocketAddr> {
    let mut leader_address = None;
    for &address in member_addresses {
        let mut connection = Connection::open(address, Some(STATUS_TIMEOUT))?;
        connection.sender.start_call(1, "/etcdserverpb.Maintenance/Status", &[Vec::new()], false)?;
        let (_, status) = connection.read_message()?;
        let Some(leader_id) = find_fields(&status, STATUS_RESPONSE_LEADER).next() else {
            bail!("member {address} has no leader");
        };
        let mut member_ids =
            find_fields(&status, STATUS_RESPONSE_HEADER).flat_map(|header| find_fields(header, HEADER_MEMBER_ID));
        if member_ids.next() == Some(leader_id) {
            leader_address = Some(address);
        }
    }
    leader_address.context("no member is the leader")
}

fn receive_acknowledgements(listener: &TcpListener, tracker: &Tracker) -> Result<()> {
    let (mut epoll, mut hosts) = (Epoll::new()?, Vec::<AcknowledgementReader>::new());
    epoll.register_source(listener, LISTENER_TOKEN)?;
    loop {
        let mut has_new_host = false;
        for token in epoll.wait_for_tokens(None)? {
            match token {
                LISTENER_TOKEN => has_new_host = true,
                _ => hosts[token].read_batch(|acknowledgement| tracker.record_acknowledgement(acknowledgement))?,
            }
        }
        if has_new_host {
            let stream = accept_connection(listener)?;
            epoll.register_source(&stream, hosts.len())?;
            hosts.push(AcknowledgementReader::new(stream));
        }
    }
}

pub fn start_backend(options: &Options, tracker: &Arc<Tracker>, processes: &mut Processes) -> Result<Backend> {
    let description = read_version(&options.server_binary)?;
    let addresses = allocate_addresses(2 * STORE_COUNT)?;
    let (member_addresses, peer_addresses) = addresses.split_at(STORE_COUNT);
    let peers: Vec<_> =
        (0..STORE_COUNT).map(|index| format!("member-{index}=http://{}", peer_addresses[index])).collect();
    for member_index in 0..STORE_COUNT {
        let name = format!("member-{member_index}");
        let client_url = format!("http://{}", member_addresses[member_index]);
        let peer_url = format!("http://{}", peer_addresses[member_index]);
        let mut command = processes.create_server_command(&options.server_binary)?;
        command
            .args(["--name", &name, "--initial-cluster", &peers.join(",")])
            .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
            .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
            .args(["--logger=zap", "--log-level=error", "--quota-backend-bytes=8589934592", "--data-dir"])
            .arg(processes.get_path(&name));
        processes.spawn_child("store", &mut command)?;
    }
    processes.retry_operation(|| find_leader(member_addresses))?;

    let mut client_addresses = Vec::new();
    for _ in 0..RECEIVER_THREAD_COUNT {
        let listener = bind_listener()?;
        client_addresses.push(listener.local_addr()?);
        tracker.spawn_receiver(move |tracker| receive_acknowledgements(&listener, tracker));
    }
    let policies_by_host = &tracker.workload.policies_by_host;
    let list_arguments = |host_index: usize| {
        let client_argument = format!("--client-address={}", client_addresses[host_index % RECEIVER_THREAD_COUNT]);
        policies_by_host[host_index].iter().map(u32::to_string).chain([client_argument]).collect()
    };
    processes.start_hosts("etcd-host", 0..policies_by_host.len(), member_addresses, list_arguments)?;

    // The put of change N uses stream 2N + 1. A put that etcd refuses has no response message, and times out.
    let mut connection = Connection::open(processes.retry_operation(|| find_leader(member_addresses))?, None)?;
    let sender = connection.sender.clone();
    tracker.spawn_receiver(move |tracker| {
        loop {
            tracker.record_commit(connection.read_message()?.0 / 2)?;
        }
    });
    let send_change = move |change: &Change| {
        let key = encode_field(PUT_REQUEST_KEY, &format_key(change.policy_index));
        let request = [key, encode_field(PUT_REQUEST_VALUE, &change.message)].concat();
        sender.start_call(2 * get_change_index(&change.message) + 1, "/etcdserverpb.KV/Put", &[request], false)
    };
    Ok(Backend { description, send_change: Box::new(send_change) })
}

pub fn run_host(arguments: &HostArguments) -> Result<()> {
    let mut client = open_connection(arguments.client_address.context("--client-address is required")?)?;
    let mut connection = Connection::open(arguments.server_address, None)?;
    let encode_request =
        |&policy_index| encode_field(WATCH_REQUEST_CREATE, &encode_field(WATCH_CREATE_KEY, &format_key(policy_index)));
    let requests: Vec<_> = arguments.policy_indexes.iter().map(encode_request).collect();
    connection.sender.start_call(1, "/etcdserverpb.Watch/Watch", &requests, true)?;
    let mut created_count = 0;
    loop {
        let (_, response) = connection.read_message()?;
        ensure!(find_fields(&response, WATCH_RESPONSE_CANCELED).next().is_none(), "etcd canceled a watch");
        if find_fields(&response, WATCH_RESPONSE_CREATED).next().is_some() {
            created_count += 1;
            if created_count == requests.len() {
                signal_readiness()?;
            }
        }
        let acknowledgements: Vec<u8> = find_fields(&response, WATCH_RESPONSE_EVENTS)
            .flat_map(|event| find_fields(event, EVENT_KEY_VALUE))
            .flat_map(|key_value| find_fields(key_value, KEY_VALUE_VALUE))
            .flat_map(|message| Acknowledgement::from_message(arguments.host_index, message).to_bytes())
            .collect();
        client.write_all(&acknowledgements)?;
    }
}
