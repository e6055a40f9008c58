//! Three implementations of a message link behind one interface.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use az::Az;
use bytes::Bytes;
use epochwall_transport::{Endpoint, ExpectedPeer, Receiver, Role, Sender, Service, TransportConfig};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::{TlsAcceptor, TlsConnector};

const SERVICE: Service = Service {
    name: "epochwall/benchmark/1",
    client_roles: &[Role::Store],
    max_client_message_bytes: 64 << 20,
    max_server_message_bytes: 64 << 20,
};
/// Holds a small message and its length, so that the baselines also receive one with a single read.
const READ_BUFFER_BYTES: usize = 256;

#[derive(Clone)]
pub enum Contender {
    /// The floor: no encryption, inline writes.
    Tcp,
    /// The usual design: a channel to a writer task per link.
    TokioRustls(TlsConnector, TlsAcceptor),
    Epochwall(Endpoint),
}

pub enum Writer {
    Tcp(OwnedWriteHalf),
    Task(mpsc::Sender<Bytes>),
    Epochwall(Sender),
}

pub enum Reader {
    Stream(BufReader<Box<dyn AsyncRead + Send + Unpin>>),
    Epochwall(Receiver),
}

impl Contender {
    pub fn new(name: &str, config: &TransportConfig) -> Result<Self> {
        match name {
            "tcp" => Ok(Self::Tcp),
            "tokio-rustls" => create_tokio_rustls(config),
            "epochwall" => Ok(Self::Epochwall(Endpoint::new(config)?)),
            _ => anyhow::bail!("unknown contender {name:?}; expected tcp, tokio-rustls or epochwall"),
        }
    }

    pub async fn connect(&self, address: SocketAddr) -> Result<(Writer, Reader)> {
        if let Self::Epochwall(endpoint) = self {
            let expected = ExpectedPeer::with_roles(&[Role::Store]);
            let link = endpoint.connect(&address.to_string(), SERVICE, expected).await?;
            return Ok((Writer::Epochwall(link.sender), Reader::Epochwall(link.receiver)));
        }
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        match self {
            Self::TokioRustls(connector, _) => Ok(split_tls(connector.connect(address.ip().into(), stream).await?)),
            _ => Ok(split_tcp(stream)),
        }
    }

    /// Starts a server on the current runtime that echoes the first 100 bytes of every message.
    pub async fn start_echo_server(self) -> Result<SocketAddr> {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        if let Self::Epochwall(endpoint) = &self {
            let mut listener = endpoint.listen(any_port, &[SERVICE]).await?;
            let address = listener.get_local_address();
            tokio::spawn(async move {
                loop {
                    let link = listener.accept().await;
                    tokio::spawn(echo_messages((Writer::Epochwall(link.sender), Reader::Epochwall(link.receiver))));
                }
            });
            return Ok(address);
        }
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.bind(any_port)?;
        let listener = socket.listen(65_535)?;
        let address = listener.local_addr()?;
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if let Self::TokioRustls(_, acceptor) = &self {
                    let handshake = acceptor.accept(stream);
                    tokio::spawn(async { anyhow::Ok(tokio::spawn(echo_messages(split_tls(handshake.await?)))) });
                } else {
                    tokio::spawn(echo_messages(split_tcp(stream)));
                }
            }
        });
        Ok(address)
    }
}

async fn echo_messages((mut writer, mut reader): (Writer, Reader)) -> Result<()> {
    loop {
        let message = reader.receive().await?;
        writer.send(message.slice(..message.len().min(100))).await?;
    }
}

impl Writer {
    pub async fn send(&mut self, message: Bytes) -> Result<()> {
        match self {
            Self::Tcp(stream) => write_message(stream, &message).await?,
            Self::Task(channel) => channel.send(message).await?,
            Self::Epochwall(sender) => sender.send_encoded(message),
        }
        Ok(())
    }

    /// The baselines have a single lane.
    pub async fn send_bulk(&mut self, message: Bytes) -> Result<()> {
        match self {
            Self::Epochwall(sender) => sender.send_bulk_encoded(message),
            _ => self.send(message).await?,
        }
        Ok(())
    }
}

impl Reader {
    pub async fn receive(&mut self) -> Result<Bytes> {
        match self {
            Self::Stream(stream) => {
                let mut message = vec![0; stream.read_u32().await? as usize];
                stream.read_exact(&mut message).await?;
                Ok(message.into())
            }
            Self::Epochwall(receiver) => Ok(receiver.receive_encoded().await?),
        }
    }
}

async fn write_message(stream: &mut (impl AsyncWrite + Unpin), message: &[u8]) -> std::io::Result<()> {
    let (head, tail) = message.split_at(message.len().min(READ_BUFFER_BYTES));
    stream.write_all(&[&message.len().az::<u32>().to_be_bytes(), head].concat()).await?;
    stream.write_all(tail).await?;
    stream.flush().await
}

fn create_reader(stream: impl AsyncRead + Send + Unpin + 'static) -> Reader {
    Reader::Stream(BufReader::with_capacity(READ_BUFFER_BYTES, Box::new(stream)))
}

fn split_tcp(stream: TcpStream) -> (Writer, Reader) {
    let (read_half, write_half) = stream.into_split();
    (Writer::Tcp(write_half), create_reader(read_half))
}

fn split_tls(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> (Writer, Reader) {
    let (read_half, mut write_half) = tokio::io::split(stream);
    let (channel, mut messages) = mpsc::channel::<Bytes>(64);
    tokio::spawn(async move {
        while let Some(message) = messages.recv().await {
            write_message(&mut write_half, &message).await?;
        }
        write_half.shutdown().await
    });
    (Writer::Task(channel), create_reader(read_half))
}

/// Uses the same certificate and cipher suite as the transport, and no resumption either.
fn create_tokio_rustls(config: &TransportConfig) -> Result<Contender> {
    let mut provider =
        rustls::crypto::CryptoProvider::clone(Endpoint::new(config)?.create_https_server_config().crypto_provider());
    provider.cipher_suites.truncate(1);
    let provider = Arc::new(provider);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&config.ca_file)?)?;
    let chain = vec![CertificateDer::from_pem_file(&config.certificate_file)?];
    let key = PrivateKeyDer::from_pem_file(&config.key_file)?;
    let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots.clone()), provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.clone(), key.clone_key())?;
    server.send_tls13_tickets = 0;
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;
    Ok(Contender::TokioRustls(Arc::new(client).into(), Arc::new(server).into()))
}
