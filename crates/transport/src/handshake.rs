//! Establishment of a link: the TLS handshake, authorization of the peer, and the server's verdict.
//!
//! A TLS 1.3 client finishes before the server has seen its certificate. The server's first plaintext byte is
//! therefore a verdict, which lets `connect` fail with the reason instead of returning a link that closes at once.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::{Acceptor, UnbufferedServerConnection};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use crate::connection::{Connection, read_stream};
use crate::framing::Inbox;
use crate::services::LOST_RENEWAL;
use crate::session::{Session, Side};
use crate::{Endpoint, ExpectedPeer, Identity, Link, Receiver, Sender, Service, TransportError};

/// Exceeds the ClientHello of a node.
const CLIENT_HELLO_PEEK_BYTES: usize = 2048;

const VERDICT_ACCEPTED: u8 = 0;
const VERDICT_ROLE_REFUSED: u8 = 1;
const VERDICT_REVOKED: u8 = 2;
/// Follows the ALPN name of a service if both sides accept a trailer after a message.
pub(crate) const EXTENSIONS_SUFFIX: &[u8] = b"+extensions";

/// Returns the ALPN names of `services`, in order of preference.
pub(crate) fn list_protocol_names(services: &[Service]) -> Vec<Vec<u8>> {
    let names = services.iter().map(|service| service.name.as_bytes());
    names.flat_map(|name| [[name, EXTENSIONS_SUFFIX].concat(), name.to_vec()]).collect()
}

pub(crate) async fn run_client_handshake(
    endpoint: &Endpoint,
    stream: TcpStream,
    services: &[Service],
    expected: &ExpectedPeer,
) -> Result<Link, TransportError> {
    let credentials = endpoint.check_credentials().await;
    let config = Arc::clone(&credentials.client_config);
    // The verifier ignores the name; an IP address keeps it out of the ClientHello.
    let server_name = ServerName::from(stream.peer_addr()?.ip());
    let names = list_protocol_names(services);
    let side = Side::Client(UnbufferedClientConnection::new_with_alpn(config, server_name, names)?);
    let mut handshake = Handshake::new(stream, side, &credentials.identity);
    handshake.start_client().await?;
    while handshake.session.is_handshaking() {
        handshake.process_input().await?;
    }
    let service = handshake.find_service(services)?;
    let peer = handshake.session.get_peer_identity()?;
    expected.check_identity(&peer)?;
    while handshake.plaintext.is_empty() {
        handshake.process_input().await?;
    }
    match handshake.plaintext.remove(0) {
        VERDICT_ACCEPTED => {}
        VERDICT_ROLE_REFUSED => return Err(TransportError::RoleRefused(service.name)),
        VERDICT_REVOKED => return Err(TransportError::CertificateRevoked),
        verdict => return Err(TransportError::Malformed(format!("unknown handshake verdict {verdict}"))),
    }
    let inbox = Inbox::new(service.max_server_message_bytes);
    handshake.into_link(endpoint, peer, service.name, inbox, service.max_client_message_bytes)
}

/// Each public-key step holds one of `compute_permits`, which bounds the threads that handshakes occupy.
pub(crate) async fn run_server_handshake(
    endpoint: &Endpoint,
    stream: TcpStream,
    services: &[Service],
    compute_permits: &Semaphore,
) -> Result<Link, TransportError> {
    let credentials = endpoint.check_credentials().await;
    let has_lost_renewal_service = services.iter().any(|service| service.name == LOST_RENEWAL.name);
    let config = if has_lost_renewal_service && requests_lost_renewal(&stream).await? {
        Arc::clone(&credentials.lost_renewal_config)
    } else {
        let mut config = credentials.server_config.clone();
        config.alpn_protocols = list_protocol_names(services);
        Arc::new(config)
    };
    let mut handshake =
        Handshake::new(stream, Side::Server(UnbufferedServerConnection::new(config)?), &credentials.identity);
    let mut is_first_step = true;
    while handshake.session.is_handshaking() {
        // Peeking rules out spurious readiness, so the permit is not held while a stalled client is awaited.
        handshake.stream.peek(&mut [0]).await?;
        let permit = compute_permits.acquire().await;
        // The runtime polls its sockets and runs established links' tasks before it resumes this one.
        tokio::task::yield_now().await;
        // A client that timed out in the backlog costs no public-key work, or retries would starve the other clients.
        // Later steps are not skipped, because they may carry the client's alert.
        if std::mem::take(&mut is_first_step) && handshake.stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(TransportError::PeerClosed);
        }
        let outcome = handshake.decrypt_input().await;
        drop(permit);
        handshake.write_output(outcome).await?;
    }
    let service = handshake.find_service(services)?;
    let peer = handshake.session.get_peer_identity()?;
    let authorization = ExpectedPeer::with_roles(service.client_roles)
        .check_identity(&peer)
        .and_then(|()| endpoint.registry.check_peer(&peer));
    let verdict = match authorization {
        Ok(()) => VERDICT_ACCEPTED,
        Err(TransportError::PeerRevoked(_)) => VERDICT_REVOKED,
        Err(_) => VERDICT_ROLE_REFUSED,
    };
    handshake.session.encrypt_output(&[verdict], &mut handshake.output)?;
    handshake.write_output(authorization).await?;
    let inbox = Inbox::new(service.max_client_message_bytes);
    handshake.into_link(endpoint, peer, service.name, inbox, service.max_server_message_bytes)
}

/// Only selects a configuration, which then offers no other service. A ClientHello that arrives in parts gets the usual one.
async fn requests_lost_renewal(stream: &TcpStream) -> std::io::Result<bool> {
    let (mut bytes, mut acceptor) = (vec![0; CLIENT_HELLO_PEEK_BYTES], Acceptor::default());
    let length = stream.peek(&mut bytes).await?;
    acceptor.read_tls(&mut &bytes[..length])?;
    let Ok(Some(accepted)) = acceptor.accept() else { return Ok(false) };
    Ok(accepted.client_hello().alpn().is_some_and(|names| names.eq(list_protocol_names(&[LOST_RENEWAL]))))
}

struct Handshake {
    stream: TcpStream,
    session: Session,
    own_serial: String,
    /// Records not yet written.
    output: Vec<u8>,
    /// Application data of the last read.
    plaintext: Vec<u8>,
}

impl Handshake {
    fn new(stream: TcpStream, side: Side, own_identity: &Identity) -> Self {
        Self {
            stream,
            session: Session::new(side),
            own_serial: own_identity.serial.clone(),
            output: Vec::new(),
            plaintext: Vec::new(),
        }
    }

    async fn start_client(&mut self) -> Result<(), TransportError> {
        let outcome = self.session.decrypt_input(&mut [], &mut self.output, &mut |_| Ok(()));
        self.write_output(outcome).await
    }

    async fn process_input(&mut self) -> Result<(), TransportError> {
        let outcome = self.decrypt_input().await;
        self.write_output(outcome).await
    }

    async fn decrypt_input(&mut self) -> Result<(), TransportError> {
        read_stream(&self.stream, |input| {
            self.session.decrypt_input(input, &mut self.output, &mut |plaintext| {
                self.plaintext.extend_from_slice(plaintext);
                Ok(())
            })
        })
        .await
    }

    /// Writes pending records even if `outcome` is an error, because they tell the peer the reason.
    async fn write_output(&mut self, outcome: Result<(), TransportError>) -> Result<(), TransportError> {
        let written = self.stream.write_all(&self.output).await;
        self.output.clear();
        outcome.and(written.map_err(Into::into))
    }

    fn find_service(&self, services: &[Service]) -> Result<Service, TransportError> {
        let name = self.session.get_service_name().map(|name| name.strip_suffix(EXTENSIONS_SUFFIX).unwrap_or(name));
        let service = services.iter().find(|service| Some(service.name.as_bytes()) == name);
        service.copied().ok_or(TransportError::UnknownService)
    }

    fn into_link(
        self,
        endpoint: &Endpoint,
        peer: Identity,
        service: &'static str,
        mut inbox: Inbox,
        outgoing_message_limit: usize,
    ) -> Result<Link, TransportError> {
        inbox.push_bytes(&self.plaintext)?;
        let runtime = endpoint
            .service_runtimes
            .lock()
            .get(service)
            .and_then(|runtimes| runtimes.iter().cloned().enumerate().choose(&mut rand::rng()));
        let runtime_guard = runtime.as_ref().map(|(_, runtime)| runtime.enter());
        let stream = if runtime_guard.is_some() { TcpStream::from_std(self.stream.into_std()?)? } else { self.stream };
        let connection = Arc::new(Connection::new(stream, self.session, outgoing_message_limit));
        let registration = endpoint.registry.register_link(&self.own_serial, &peer, &connection)?;
        let receiver = Receiver::new(Arc::clone(&connection), inbox, registration);
        Ok(Link {
            peer,
            service,
            runtime_index: runtime.as_ref().map_or(0, |(index, _)| *index),
            sender: Sender(connection),
            receiver,
        })
    }
}
