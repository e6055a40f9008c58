//! The Rust client behind faulty paths to its store nodes.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_harness::cluster::ClusterConfig;
use epochwall_policy::RuleSet;
use serde_json::json;

use super::fixture::{BINARY, RUNTIME, SHARED, TestCluster, create_rule, write_script};

/// Gets the number of bytes that one direction of a connection has carried, including the next chunk's, and that chunk's
/// length. The connection is closed if it returns false.
type ChunkFilter = Arc<dyn Fn(usize, usize) -> bool + Send + Sync>;

/// Returns the URL of a proxy of `url`.
fn start_proxy(url: &str, request_filter: ChunkFilter, response_filter: ChunkFilter) -> String {
    let address = url.trim_start_matches("https://").to_owned();
    let listener = TcpListener::bind((address.rsplit_once(':').unwrap().0, 0)).unwrap();
    let proxy_url = format!("https://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&address) else { continue };
            for (source, sink, filter) in [(&client, &server, &request_filter), (&server, &client, &response_filter)] {
                let (source, sink, filter) = (source.try_clone().unwrap(), sink.try_clone().unwrap(), filter.clone());
                thread::spawn(move || copy_stream(source, sink, filter));
            }
        }
    });
    proxy_url
}

fn copy_stream(mut source: TcpStream, mut sink: TcpStream, filter: ChunkFilter) {
    let (mut buffer, mut total_bytes) = (vec![0; 32 << 10], 0);
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        total_bytes += length;
        if !filter(total_bytes, length) || sink.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    let _ = sink.shutdown(Shutdown::Both);
}

fn create_client(urls: &[String]) -> Client {
    Client::new(urls, &SHARED.get_manifest().ca_file, &SHARED.get_manifest().token).unwrap()
}

fn create_rules(count: u16) -> RuleSet {
    let rules = (1..=count).map(|port| serde_json::from_str(&create_rule(port).to_string()).unwrap());
    RuleSet::from_rules(rules.collect()).unwrap()
}

#[test]
fn read_is_repeated_on_another_node_if_its_body_is_cut_short() {
    let (url, rules) = (&SHARED.get_manifest().api[0], create_rules(2000));
    RUNTIME
        .block_on(create_client(std::slice::from_ref(url)).put_policy("cut.web", &rules, &WriteOptions::default()))
        .unwrap();
    let proxy_url = start_proxy(url, Arc::new(|_, _| true), Arc::new(|total_bytes, _| total_bytes < 100_000));
    let policy = RUNTIME.block_on(create_client(&[proxy_url, url.clone()]).get_policy("cut.web")).unwrap();
    assert_eq!(policy.rules, rules);
}

#[test]
fn large_write_is_sent_once_if_every_path_is_equally_slow() {
    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let counter = sent_bytes.clone();
    let count_bytes: ChunkFilter = Arc::new(move |_, length| {
        counter.fetch_add(length, Ordering::Relaxed);
        true
    });
    // Longer than any probe's timeout.
    let delay_chunk: ChunkFilter = Arc::new(|_, _| {
        thread::sleep(Duration::from_millis(1200));
        true
    });
    let start_slow_proxy = |url: &String| start_proxy(url, count_bytes.clone(), delay_chunk.clone());
    let client = create_client(&SHARED.get_manifest().api.iter().map(start_slow_proxy).collect::<Vec<_>>());
    let rules = create_rules(2000);
    RUNTIME.block_on(client.put_policy("slow.web", &rules, &WriteOptions::without_waiting())).unwrap();
    let body_bytes = json!(Vec::from_iter((1..=2000).map(create_rule))).to_string().len();
    let sent_bytes = sent_bytes.load(Ordering::Relaxed);
    assert!((body_bytes / 2..body_bytes * 3 / 2).contains(&sent_bytes), "{sent_bytes} bytes for {body_bytes}");
}

#[test]
fn new_client_leaves_a_silent_node_before_the_timeout_of_its_first_probe() {
    // Nothing accepts on this port.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = [format!("https://{}", listener.local_addr().unwrap()), SHARED.get_manifest().api[0].clone()];
    // A busy machine can make a call miss its timeout, but none can meet it by waiting for the probe's.
    let read_identity =
        |_| RUNTIME.block_on(create_client(&urls).with_timeout(Duration::from_millis(800)).get_identity());
    assert!((0..10).map(read_identity).any(|result| result.is_ok()));
}

#[test]
fn untrusted_certificate_fails_a_call_only_if_every_node_has_one() {
    let other_cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let urls = [other_cluster.get_manifest().api[0].clone(), SHARED.get_manifest().api[0].clone()];
    RUNTIME.block_on(create_client(&urls).get_identity()).unwrap();
    let result = RUNTIME.block_on(create_client(&urls[..1]).get_identity());
    assert!(matches!(&result, Err(ClientError::Configuration(reason)) if reason.contains("not trusted")), "{result:?}");
}

/// Sends the header of a request whose body never arrives, and returns the connection.
pub fn send_header(cluster: &TestCluster, token: &str, request: &str) -> impl Read + use<> {
    let address = cluster.get_manifest().api[0].trim_start_matches("https://");
    let tls_config = Arc::new(epochwall_client::load_tls_config(&cluster.get_manifest().ca_file).unwrap());
    let name = address.rsplit_once(':').unwrap().0.to_owned().try_into().unwrap();
    let connection = rustls::ClientConnection::new(tls_config, name).unwrap();
    let mut stream = rustls::StreamOwned::new(connection, TcpStream::connect(address).unwrap());
    let length = epochwall_client::MAX_BODY_BYTES;
    write!(
        stream,
        "{request} HTTP/1.1\r\nhost: a\r\nexpect: 100-continue\r\nauthorization: Bearer {token}\r\ncontent-length: {length}\r\n\r\n"
    )
    .unwrap();
    stream
}

pub fn read_status_line(mut stream: impl Read) -> String {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line).into_owned()
}

#[test]
fn token_without_a_tenant_cannot_make_a_node_hold_any_number_of_bodies() {
    let user = SHARED.create_user(json!({"id": "hoarder", "role": "orchestrator"}));
    let send_header = |request| send_header(&SHARED, &user.token, request);
    let mut read = BufReader::new(send_header("GET /v1/identity")).lines().map(Result::unwrap);
    assert_eq!(read.find(|line| line.starts_with("HTTP") && !line.contains("100")).unwrap(), "HTTP/1.1 200 OK");
    // The budget holds eight bodies. The server asks for a body once it has reserved its memory, or to discard it.
    let mut uploads = ["POST /v1/bulk"; 8].map(send_header);
    uploads.iter_mut().for_each(|upload| assert_eq!(read_status_line(upload), "HTTP/1.1 100"));
    user.send_bytes("POST /v1/bulk", vec![b' '; 1 << 20]).expect_problem(429, "outstanding requests");
}

#[test]
fn connections_leave_descriptors_for_forwarding_and_for_the_log() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let directory = tempfile::tempdir().unwrap();
    let binary = directory.path().join("epochwall");
    write_script(&binary, &format!("ulimit -n {DESCRIPTOR_LIMIT} && exec '{BINARY}' \"$@\""));
    let cluster = TestCluster::start_with_binary(&binary, &ClusterConfig::new(1, 0, 1));
    let manifest = cluster.get_manifest();
    let open_connection = |_| {
        let client = Client::new(&manifest.api, &manifest.ca_file, &manifest.token).unwrap();
        RUNTIME.block_on(client.with_connect_timeout(Duration::ZERO).get_identity()).ok().map(|_| client)
    };
    let clients: Vec<_> = (0..DESCRIPTOR_LIMIT).map_while(open_connection).collect();
    assert!((1..=DESCRIPTOR_LIMIT / 4).contains(&clients.len()), "{} connections were accepted", clients.len());
}
