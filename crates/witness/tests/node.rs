//! A witness node between a minimal store node and an agent's socket, on loopback.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_clock::read_lease_clock;
use epochwall_lease::*;
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_protocol::{Revision, SessionId};
use epochwall_transport::{Endpoint, Link, Listener, Role, services};
use epochwall_witness::{LeaseSocket, WitnessConfig, WitnessNode};

const TIMEOUT: Duration = Duration::from_secs(30);

struct Fixture {
    table: LeaseTable,
    listener: Listener,
    config: WitnessConfig,
    endpoint: Endpoint,
    store_serial: String,
    _directory: tempfile::TempDir,
}

impl Fixture {
    async fn new(advertised_host: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = Authority::create(directory.path()).unwrap();
        let create_endpoint = |role, id: &str| {
            let request = CertificateRequest::new(role, id.parse().unwrap());
            Endpoint::new(&authority.issue_files(&request, directory.path()).unwrap()).unwrap()
        };
        let any_port: SocketAddr = "127.0.0.1:0".parse().unwrap();
        let store_endpoint = create_endpoint(Role::Store, "store-0");
        let store_serial = store_endpoint.get_identity().serial;
        let listener = store_endpoint.listen(any_port, &[services::WITNESS_FEED]).await.unwrap();
        let listen_address = UdpSocket::bind(any_port).unwrap().local_addr().unwrap();
        let config = WitnessConfig {
            listen_address,
            advertised_address: format!("{advertised_host}:{}", listen_address.port()),
            failure_domain: "rack".into(),
            store_addresses: vec![listener.get_local_address().to_string()],
            record_path: None,
        };
        let mut table = LeaseTable::new(1, Duration::from_secs(1));
        table.apply(Revision(1), &LeaseCommand::InstallSecret([1; 32]));
        Self {
            table,
            listener,
            config,
            endpoint: create_endpoint(Role::Witness, "witness-0"),
            store_serial,
            _directory: directory,
        }
    }

    fn start_node(&self) -> std::io::Result<WitnessNode> {
        WitnessNode::start(self.config.clone(), self.endpoint.clone())
    }

    /// Registers the witness that connects next, makes it a set by itself, and returns once it has that table.
    async fn admit_witness(&mut self) -> Link {
        let mut link = tokio::time::timeout(TIMEOUT, self.listener.accept()).await.unwrap();
        let mut feed = WitnessFeed::default();
        loop {
            let message = link.receiver.receive().await.unwrap();
            let WitnessToStore::Status(status) = &message else { continue };
            let id = link.peer.id.clone();
            let revision = self.table.get_revision();
            if let WitnessPhase::Registering { replaces } = status.phase {
                self.table.apply(revision + 1, &LeaseCommand::RegisterWitness { id, nonce: status.nonce, replaces });
            } else if status.phase == WitnessPhase::Active && self.table.list_sets().is_empty() {
                let members = vec![Member { id, address: status.address.clone(), failure_domain: "rack".into() }];
                self.table
                    .apply(revision + 1, &LeaseCommand::InstallSet { id: revision, kind: SetKind::Dedicated, members });
            } else if status.table == Some((1, revision)) && status.phase == WitnessPhase::Active {
                return link;
            }
            link.sender.send(&feed.handle_message(&self.table, &message).unwrap());
        }
    }

    async fn obtain_lease(&self, host: u32, source_address: Option<IpAddr>) {
        let socket = LeaseSocket::new(source_address).unwrap();
        let view = self.table.get_witness_view();
        socket.set_view(&view);
        let mut renewer = Renewer::new(self.table.get_session_terms(host, SessionId(1)).unwrap(), view);
        let deadline = read_lease_clock() + TIMEOUT;
        while renewer.get_lease_deadline() < read_lease_clock() {
            assert!(read_lease_clock() < deadline, "host {host} got no lease");
            renewer.handle_timeout(Revision::ZERO, read_lease_clock());
            while let Some(RenewerAction::Send { address, datagram }) = renewer.poll_action() {
                socket.send(&address, &datagram);
            }
            let timeout = renewer.get_next_deadline().saturating_sub(read_lease_clock());
            let _ = tokio::time::timeout(timeout, socket.wait_readable()).await;
            socket.receive_all(|datagram| renewer.handle_datagram(datagram, read_lease_clock()));
        }
    }
}

#[tokio::test]
async fn a_witness_renews_by_address_and_by_name_and_answers_queries() {
    for (advertised_host, source_address) in
        [("127.0.0.1", Some([127, 0, 0, 9].into())), ("127.0.0.1", None), ("localhost", None)]
    {
        let mut fixture = Fixture::new(advertised_host).await;
        let node = fixture.start_node().unwrap();
        let mut link = fixture.admit_witness().await;
        fixture.obtain_lease(3, source_address).await;
        link.sender.send(&StoreToWitness::Query(Arc::new(vec![3])));
        let answer = loop {
            if let WitnessToStore::Answer(answer) = link.receiver.receive().await.unwrap() {
                break answer;
            }
        };
        assert_eq!(answer.hosts[0].claim, Floor { session: SessionId(1), revision: Revision::ZERO });
        let statistics = node.get_statistics();
        assert!(statistics.is_member && statistics.store_link_count == 1 && statistics.counters.approved > 0);
    }
}

#[tokio::test]
async fn a_witness_outlives_bad_input_and_the_store() {
    let mut fixture = Fixture::new("127.0.0.1").await;
    let node = fixture.start_node().unwrap();
    let link = fixture.admit_witness().await;
    link.sender.send(&[0xff_u8; 20]);
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 1, DATAGRAM_BYTES, 9000] {
        sender.send_to(&vec![0; length], fixture.config.listen_address).unwrap();
    }
    drop(fixture.admit_witness().await);
    node.set_store_addresses(Vec::new());
    fixture.obtain_lease(0, None).await;
    assert_eq!(node.get_statistics().counters.ignored, 4);
}

#[tokio::test]
async fn a_successor_starts_only_once_the_port_is_free() {
    let mut fixture = Fixture::new("127.0.0.1").await;
    let node = fixture.start_node().unwrap();
    let _link = fixture.admit_witness().await;
    assert_eq!(fixture.start_node().err().map(|error| error.kind()), Some(std::io::ErrorKind::AddrInUse));
    drop(node);
    let _node = fixture.start_node().unwrap();
    let _link = fixture.admit_witness().await;
    fixture.obtain_lease(0, None).await;
}

#[tokio::test]
async fn the_lease_socket_sends_from_the_source_address() {
    let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
    let source_address = IpAddr::from([127, 0, 0, 9]);
    let socket = LeaseSocket::new(Some(source_address)).unwrap();
    socket.send(&receiver.local_addr().unwrap().to_string(), b"request");
    let (_, sender_address) = receiver.recv_from(&mut [0; 8]).unwrap();
    assert_eq!(sender_address.ip(), source_address);
    // A datagram that arrived before the wait began ends it too.
    receiver.send_to(b"reply", sender_address).unwrap();
    tokio::time::timeout(TIMEOUT, socket.wait_readable()).await.unwrap();
}

#[tokio::test]
async fn a_witness_closes_its_link_to_a_revoked_store_node() {
    let mut fixture = Fixture::new("127.0.0.1").await;
    let _node = fixture.start_node().unwrap();
    let mut link = fixture.admit_witness().await;
    link.sender.send(&StoreToWitness::RevokedSerials(vec![fixture.store_serial.clone()]));
    let answer_until_closed = async {
        while link.receiver.receive::<WitnessToStore>().await.is_ok() {
            link.sender.send(&StoreToWitness::Keepalive);
        }
    };
    tokio::time::timeout(TIMEOUT, answer_until_closed).await.unwrap();
}
