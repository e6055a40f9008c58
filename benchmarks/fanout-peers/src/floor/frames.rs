//! The floor's connections. A frame is a `u32` length and a body, and a connection's first frame describes the run.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::processes::START_TIMEOUT;
use crate::protocol::{accept_connection, decode_u32, open_connection};

const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_BODY_BYTES: usize = 256 << 20;
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// From the client to the leader.
#[derive(Serialize, Deserialize)]
pub struct RunSetup {
    pub log_bytes: usize,
    pub policies_by_host: Vec<Vec<u32>>,
}

/// To a relay.
#[derive(Serialize, Deserialize)]
pub enum Greeting {
    /// The index and the policies of each of the relay's hosts.
    Leader(Vec<(u32, Vec<u32>)>),
    Host(u32),
}

pub fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// Returns a frame with its length prefix, or `None` if the peer has closed the connection.
pub fn read_frame(reader: &mut impl Read) -> Result<Option<Vec<u8>>> {
    let mut prefix = [0; LENGTH_BYTES];
    match reader.read_exact(&mut prefix) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let body_bytes = decode_u32(&prefix) as usize;
    ensure!(body_bytes <= MAX_BODY_BYTES, "a frame of {body_bytes} bytes exceeds the limit of {MAX_BODY_BYTES}");
    let mut frame = vec![0; LENGTH_BYTES + body_bytes];
    frame[..LENGTH_BYTES].copy_from_slice(&prefix);
    reader.read_exact(&mut frame[LENGTH_BYTES..])?;
    Ok(Some(frame))
}

pub fn get_body(frame: &[u8]) -> &[u8] {
    &frame[LENGTH_BYTES..]
}

pub fn bind_address(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}

/// Connects once the node at `address` has started, and sends the first frame.
pub fn open_session(address: SocketAddr, greeting: &impl Serialize) -> Result<TcpStream> {
    let deadline = Instant::now() + START_TIMEOUT;
    let mut stream = loop {
        match open_connection(address) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(CONNECT_INTERVAL),
            result => break result?,
        }
    };
    stream.write_all(&encode_frame(&postcard::to_stdvec(greeting)?))?;
    Ok(stream)
}

pub fn accept_session<Message: DeserializeOwned>(listener: &TcpListener) -> Result<(TcpStream, Message)> {
    let mut stream = accept_connection(listener)?;
    let frame = read_frame(&mut stream)?.context("a peer closed its connection before the first frame")?;
    Ok((stream, postcard::from_bytes(get_body(&frame)).context("cannot decode a connection's first frame")?))
}

/// Tells the peer that this node, and every node after it, is ready.
pub fn send_confirmation(mut stream: &TcpStream) -> Result<()> {
    Ok(stream.write_all(&[0])?)
}

pub fn wait_for_confirmation(mut stream: &TcpStream) -> Result<()> {
    let address = stream.peer_addr()?;
    stream.set_read_timeout(Some(START_TIMEOUT))?;
    stream.read_exact(&mut [0]).with_context(|| {
        format!("{address} failed, or it or one of its nodes did not become ready within {START_TIMEOUT:?}")
    })?;
    Ok(stream.set_read_timeout(None)?)
}
