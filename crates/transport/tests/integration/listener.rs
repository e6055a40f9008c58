//! The listener keeps serving whatever individual clients do.

use std::time::Duration;

use epochwall_transport::{Role, TransportError};
use rand::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::fixture::{ANY_STORE, Fixture, SERVICE, connect_to_store, create_link_pair, run_with_timeout};

async fn wait_until_closed(stream: &mut TcpStream) {
    // A reset is as good as an orderly close.
    let _ = run_with_timeout(stream.read_to_end(&mut Vec::new())).await;
}

fn raise_descriptor_limit() {
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: maximum, maximum },
    )
    .unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_newest_waiting_connection_starts_first_and_the_oldest_is_closed() {
    raise_descriptor_limit();
    // A blocking task keeps the paused clock from advancing, so no handshake is evicted or times out.
    let (_clock_guard, release) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || release.recv_timeout(Duration::from_secs(30)));
    let (fixture, started_at) = (Fixture::new(), Instant::now());
    let (_, listener) = fixture.start_store(&[SERVICE]).await;
    // The first 512 take every slot, and the others fill the queue.
    let mut stalled_streams = Vec::new();
    for _ in 0..512 + 2048 {
        stalled_streams.push(TcpStream::connect(listener.get_local_address()).await.unwrap());
    }
    let free_one_slot = async {
        wait_until_closed(&mut stalled_streams[512]).await;
        stalled_streams.remove(0);
    };
    let agent = fixture.create_endpoint(Role::Agent, "host-0");
    tokio::join!(connect_to_store(&agent, &listener), free_one_slot).0.unwrap();
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}

#[tokio::test]
async fn stalled_handshakes_are_evicted_and_time_out() {
    raise_descriptor_limit();
    let fixture = Fixture::new();
    let (_, listener) = fixture.start_store(&[SERVICE]).await;
    // More than two rounds of the listener's 512 slots: waiting for their timeouts would outlast `connect`.
    let mut stalled_streams = Vec::new();
    for index in 0..1100 {
        let mut stream = TcpStream::connect(listener.get_local_address()).await.unwrap();
        stream.write_all(&[22, 3, 1, 1][..index % 5]).await.unwrap();
        stalled_streams.push(stream);
    }
    connect_to_store(&fixture.create_endpoint(Role::Agent, "host-0"), &listener).await.unwrap();
    for stream in &mut stalled_streams {
        wait_until_closed(stream).await;
    }
}

#[tokio::test]
async fn connect_times_out_on_a_silent_server() {
    let fixture = Fixture::new();
    let silent_server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = silent_server.local_addr().unwrap().to_string();
    let agent = fixture.create_endpoint(Role::Agent, "host-0");
    tokio::time::pause();
    assert!(matches!(agent.connect(&address, SERVICE, ANY_STORE).await, Err(TransportError::HandshakeTimeout(_))));
}

#[tokio::test]
async fn bytes_that_are_not_a_handshake_cost_one_connection() {
    let fixture = Fixture::new();
    let (_, mut listener) = fixture.start_store(&[SERVICE]).await;
    let mut random = SmallRng::seed_from_u64(1);
    for prefix in
        [&b"GET / HTTP/1.1\r\n\r\n"[..], &[22, 3, 1, 0, 200, 1, 0, 0, 196], &[23, 3, 3, 0, 50], &[]].repeat(25)
    {
        let mut stream = TcpStream::connect(listener.get_local_address()).await.unwrap();
        stream.write_all(&[prefix, &random.random::<[u8; 300]>()].concat()).await.unwrap();
        stream.shutdown().await.unwrap();
        wait_until_closed(&mut stream).await;
    }
    let _link = connect_to_store(&fixture.create_endpoint(Role::Agent, "host-0"), &listener).await.unwrap();
    assert_eq!(listener.accept().await.peer.id.as_str(), "host-0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_sent_right_after_the_handshake_arrives() {
    let fixture = Fixture::new();
    let (_, mut listener) = fixture.start_store(&[SERVICE]).await;
    let agent = fixture.create_endpoint(Role::Agent, "host-0");
    let mut clients = JoinSet::new();
    for _ in 0..200 {
        let (agent, address) = (agent.clone(), listener.get_local_address().to_string());
        clients
            .spawn(async move { agent.connect(&address, SERVICE, ANY_STORE).await?.receiver.receive::<u32>().await });
    }
    for index in 0..200u32 {
        run_with_timeout(listener.accept()).await.sender.send(&index);
    }
    let mut indexes: Vec<u32> = clients.join_all().await.into_iter().map(Result::unwrap).collect();
    indexes.sort();
    assert_eq!(indexes, (0..200).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_client_that_has_closed_in_the_backlog_gets_no_server_hello() {
    let fixture = Fixture::new();
    let (store, listener) = fixture.start_store(&[SERVICE]).await;
    let builder =
        rustls::ClientConfig::builder_with_provider(store.create_https_server_config().crypto_provider().clone());
    let config =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(rustls::RootCertStore::empty());
    let config = std::sync::Arc::new(config.with_no_client_auth());
    for has_closed in [false, true] {
        // These calls block the only thread, so the listener accepts the connection after all of them.
        let mut stream = std::net::TcpStream::connect(listener.get_local_address()).unwrap();
        let mut client = rustls::ClientConnection::new(config.clone(), "store".try_into().unwrap()).unwrap();
        client.write_tls(&mut stream).unwrap();
        if has_closed {
            stream.shutdown(std::net::Shutdown::Write).unwrap();
        }
        stream.set_nonblocking(true).unwrap();
        let reply_length = TcpStream::from_std(stream).unwrap().read(&mut [0]).await.unwrap_or(0);
        assert_eq!(reply_length, usize::from(!has_closed));
    }
}

#[test]
fn a_link_with_a_service_runtime_outlives_the_accepting_runtime() {
    let [accepting, serving] =
        [(); 2].map(|()| tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
    let fixture = Fixture::new();
    let (store, mut listener) = accepting.block_on(fixture.start_store(&[SERVICE]));
    store.set_service_runtimes(SERVICE, vec![serving.handle().clone()]);
    let client =
        serving.block_on(connect_to_store(&fixture.create_endpoint(Role::Agent, "host-0"), &listener)).unwrap();
    let mut server = accepting.block_on(listener.accept());
    drop(accepting);
    client.sender.send(&5u8);
    assert_eq!(serving.block_on(server.receiver.receive::<u8>()).unwrap(), 5);
}

#[tokio::test]
async fn a_large_message_is_written_by_the_flush_runtime() {
    let (client, mut server) = create_link_pair(SERVICE).await;
    let flushing = tokio::runtime::Builder::new_current_thread().build().unwrap();
    client.sender.set_flush_runtime(flushing.handle().clone());
    let message = vec![7u8; 1 << 20];
    client.sender.send_bulk(&message);
    let early = tokio::time::timeout(Duration::from_millis(100), server.receiver.receive::<Vec<u8>>()).await;
    let sender = client.sender.clone();
    let thread = std::thread::spawn(move || flushing.block_on(sender.wait_until_drained()));
    assert!(early.is_err(), "the message arrived before the flush runtime ran");
    assert_eq!(run_with_timeout(server.receiver.receive::<Vec<u8>>()).await.unwrap(), message);
    thread.join().unwrap().unwrap();
}
