//! A JetStream stream stores `change.<policy>` on three servers and republishes it to `policy.<policy>`.
//!
//! The client publishes on the stream's leader. It has a connection to each server for acknowledgements, so that they
//! cross no route. Hosts decline headers, so the servers strip those of a republished message.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::{Value, json};

use crate::processes::{HostArguments, Processes, STORE_COUNT, allocate_addresses, read_version, signal_readiness};
use crate::protocol::{Acknowledgement, get_change_index, open_connection};
use crate::replay::{Backend, Tracker};
use crate::workload::Change;

const API_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Options {
    /// The nats-server executable, version 2.10 or later
    #[arg(long, default_value = "nats-server")]
    server_binary: PathBuf,
}

/// The sending half of a connection, which clones share.
#[derive(Clone)]
struct Writer(Arc<Mutex<TcpStream>>);

impl Writer {
    fn write_command(&self, command: &[u8]) -> Result<()> {
        Ok(self.0.lock().unwrap().write_all(command)?)
    }

    /// `subjects` is a subject, optionally followed by a space and a reply subject.
    fn publish_message(&self, subjects: &str, payload: &[u8]) -> Result<()> {
        self.write_command(&[format!("PUB {subjects} {}\r\n", payload.len()).as_bytes(), payload, b"\r\n"].concat())
    }
}

struct Connection {
    reader: BufReader<TcpStream>,
    writer: Writer,
    line: String,
    payload: Vec<u8>,
}

impl Connection {
    /// Returns once the server has processed the subscriptions to `subjects`.
    fn open(address: SocketAddr, subjects: impl IntoIterator<Item = String>) -> Result<Self> {
        let stream = open_connection(address)?;
        let writer = Writer(Arc::new(Mutex::new(stream.try_clone()?)));
        let mut connection = Self { reader: BufReader::new(stream), writer, line: String::new(), payload: Vec::new() };
        connection.read_line()?;
        let mut commands = String::from("CONNECT {\"verbose\":false,\"pedantic\":false,\"headers\":false}\r\n");
        commands.extend(subjects.into_iter().enumerate().map(|(id, subject)| format!("SUB {subject} {id}\r\n")));
        connection.writer.write_command((commands + "PING\r\n").as_bytes())?;
        while !connection.line.starts_with("PONG") {
            connection.read_line()?;
        }
        Ok(connection)
    }

    fn read_line(&mut self) -> Result<()> {
        self.line.clear();
        ensure!(self.reader.read_line(&mut self.line)? > 0, "nats-server closed the connection");
        ensure!(!self.line.starts_with("-ERR"), "nats-server sent {}", self.line.trim_end());
        if self.line.starts_with("PING") {
            self.writer.write_command(b"PONG\r\n")?;
        }
        Ok(())
    }

    /// Returns the next message's subject and payload.
    fn read_message(&mut self) -> Result<(&str, &[u8])> {
        self.read_line()?;
        while !self.line.starts_with("MSG ") {
            self.read_line()?;
        }
        let mut fields = self.line.split_ascii_whitespace();
        let (Some(subject), Some(length)) = (fields.nth(1), fields.next_back()) else {
            bail!("malformed line {:?}", self.line);
        };
        let length: usize = length.parse()?;
        self.payload.resize(length + b"\r\n".len(), 0);
        self.reader.read_exact(&mut self.payload)?;
        Ok((subject, &self.payload[..length]))
    }
}

fn parse_response(payload: &[u8]) -> Result<Value> {
    let response: Value = serde_json::from_slice(payload)?;
    ensure!(response["error"].is_null(), "JetStream returned {}", response["error"]);
    Ok(response)
}

fn call_api(address: SocketAddr, operation: &str, request: &str) -> Result<Value> {
    let mut connection = Connection::open(address, ["response".into()])?;
    connection.reader.get_ref().set_read_timeout(Some(API_TIMEOUT))?;
    connection.writer.publish_message(&format!("$JS.API.{operation} response"), request.as_bytes())?;
    parse_response(connection.read_message()?.1)
}

/// Returns the index of the stream's leader, if both other replicas are current.
fn find_stream_leader(address: SocketAddr) -> Result<usize> {
    let cluster = &call_api(address, "STREAM.INFO.changes", "")?["cluster"];
    let replicas = cluster["replicas"].as_array().into_iter().flatten();
    let current_count = replicas.filter(|replica| replica["current"] == true).count();
    ensure!(current_count == STORE_COUNT - 1, "the stream has {current_count} current followers");
    let leader_index = cluster["leader"].as_str().and_then(|name| name.strip_prefix("server-"));
    Ok(leader_index.context("the stream has no leader")?.parse()?)
}

pub fn start_backend(options: &Options, tracker: &Arc<Tracker>, processes: &mut Processes) -> Result<Backend> {
    let description = read_version(&options.server_binary)?;
    let addresses = allocate_addresses(2 * STORE_COUNT)?;
    let (server_addresses, route_addresses) = addresses.split_at(STORE_COUNT);
    let routes: Vec<_> = route_addresses.iter().map(|address| format!("nats-route://{address}")).collect();
    for server_index in 0..STORE_COUNT {
        let name = format!("server-{server_index}");
        let configuration = json!({
            "server_name": name,
            "listen": server_addresses[server_index],
            "max_payload": 8 << 20,
            "jetstream": {"store_dir": processes.get_path(&name), "sync_interval": "always"},
            "cluster": {"name": "peers", "listen": route_addresses[server_index], "routes": routes},
        });
        let path = processes.get_path(&format!("{name}.conf"));
        std::fs::write(&path, serde_json::to_string_pretty(&configuration)?)?;
        let mut command = processes.create_server_command(&options.server_binary)?;
        processes.spawn_child("store", command.arg("--config").arg(path))?;
    }
    let stream = json!({
        "name": "changes",
        "subjects": ["change.*"],
        "storage": "file",
        "num_replicas": STORE_COUNT,
        "republish": {"src": "change.*", "dest": "policy.$1"},
    });
    processes.retry_operation(|| call_api(server_addresses[0], "STREAM.CREATE.changes", &stream.to_string()))?;
    processes.retry_operation(|| find_stream_leader(server_addresses[0]))?;

    for &address in server_addresses {
        let mut connection = Connection::open(address, [format_acknowledgement_subject(address)])?;
        tracker.spawn_receiver(move |tracker| {
            loop {
                tracker
                    .record_acknowledgement(Acknowledgement::from_bytes(connection.read_message()?.1.try_into()?))?;
            }
        });
    }
    let policies_by_host = &tracker.workload.policies_by_host;
    let list_arguments = |host_index: usize| policies_by_host[host_index].iter().map(u32::to_string).collect();
    processes.start_hosts("nats-host", 0..policies_by_host.len(), server_addresses, list_arguments)?;

    let leader_index = processes.retry_operation(|| find_stream_leader(server_addresses[0]))?;
    let mut connection = Connection::open(server_addresses[leader_index], ["commit.*".into()])?;
    let writer = connection.writer.clone();
    tracker.spawn_receiver(move |tracker| {
        loop {
            let (subject, payload) = connection.read_message()?;
            parse_response(payload)?;
            tracker.record_commit(subject.trim_start_matches("commit.").parse()?)?;
        }
    });
    let send_change = move |change: &Change| {
        let subjects = format!("change.{} commit.{}", change.policy_index, get_change_index(&change.message));
        writer.publish_message(&subjects, &change.message)
    };
    Ok(Backend { description, send_change: Box::new(send_change) })
}

fn format_acknowledgement_subject(server_address: SocketAddr) -> String {
    format!("ack.{}", server_address.port())
}

pub fn run_host(arguments: &HostArguments) -> Result<()> {
    let subjects = arguments.policy_indexes.iter().map(|policy_index| format!("policy.{policy_index}"));
    let mut connection = Connection::open(arguments.server_address, subjects)?;
    let acknowledgement_subject = format_acknowledgement_subject(arguments.server_address);
    signal_readiness()?;
    loop {
        let acknowledgement = Acknowledgement::from_message(arguments.host_index, connection.read_message()?.1);
        connection.writer.publish_message(&acknowledgement_subject, &acknowledgement.to_bytes())?;
    }
}
