//! The message and acknowledgement formats, which all back ends share. Integers are little-endian.

use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};

use anyhow::{Context, Result, ensure};

pub const ACKNOWLEDGEMENT_BYTES: usize = 16;

pub fn encode_message(change_index: u32, policy_index: u32, payload: &[u8]) -> Vec<u8> {
    [&change_index.to_le_bytes(), &policy_index.to_le_bytes(), payload].concat()
}

pub fn get_change_index(message: &[u8]) -> u32 {
    decode_u32(message)
}

pub fn get_policy_index(message: &[u8]) -> u32 {
    decode_u32(&message[4..])
}

pub fn decode_u32(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*bytes.first_chunk().expect("a u32 field has fewer than 4 bytes"))
}

/// The SplitMix64 finalizer.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub fn hash_message(message: &[u8]) -> u64 {
    let (words, remainder) = message.as_chunks();
    let values = words.iter().map(|word| u64::from_le_bytes(*word)).chain(remainder.iter().map(|&byte| byte.into()));
    values.fold(message.len() as u64, |hash, value| mix_bits(hash ^ value))
}

pub fn compute_digest(host_index: u32, message_hash: u64) -> u64 {
    mix_bits(message_hash ^ mix_bits(u64::from(host_index) + 1))
}

/// The acknowledgement of one host, or the sum of several.
#[derive(Clone, Copy, Default)]
pub struct Acknowledgement {
    pub change_index: u32,
    pub host_count: u32,
    /// The wrapping sum of `compute_digest`. A missing, repeated or unexpected host, or a wrong message, changes it.
    pub digest: u64,
}

impl Acknowledgement {
    pub fn from_message(host_index: u32, message: &[u8]) -> Self {
        let digest = compute_digest(host_index, hash_message(message));
        Self { change_index: get_change_index(message), host_count: 1, digest }
    }

    pub fn add(&mut self, other: Self) {
        self.host_count += other.host_count;
        self.digest = self.digest.wrapping_add(other.digest);
    }

    pub fn to_bytes(self) -> [u8; ACKNOWLEDGEMENT_BYTES] {
        (u128::from(self.change_index) | u128::from(self.host_count) << 32 | u128::from(self.digest) << 64)
            .to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; ACKNOWLEDGEMENT_BYTES]) -> Self {
        let value = u128::from_le_bytes(bytes);
        Self { change_index: value as u32, host_count: (value >> 32) as u32, digest: (value >> 64) as u64 }
    }
}

/// A connection that carries only acknowledgements.
pub struct AcknowledgementReader {
    pub stream: TcpStream,
    buffer: [u8; 32 * ACKNOWLEDGEMENT_BYTES],
    buffered_bytes: usize,
}

impl AcknowledgementReader {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, buffer: [0; _], buffered_bytes: 0 }
    }

    /// Calls `read` once, and `handle_acknowledgement` for each complete record.
    pub fn read_batch(&mut self, mut handle_acknowledgement: impl FnMut(Acknowledgement) -> Result<()>) -> Result<()> {
        let byte_count = self.stream.read(&mut self.buffer[self.buffered_bytes..])?;
        ensure!(byte_count > 0, "the peer closed an acknowledgement connection");
        let end_offset = self.buffered_bytes + byte_count;
        let (records, remainder) = self.buffer[..end_offset].as_chunks();
        records.iter().try_for_each(|record| handle_acknowledgement(Acknowledgement::from_bytes(*record)))?;
        self.buffered_bytes = remainder.len();
        self.buffer.copy_within(end_offset - self.buffered_bytes..end_offset, 0);
        Ok(())
    }
}

/// Returns the first IPv4 address of `HOST:PORT`.
pub fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.find(SocketAddr::is_ipv4).with_context(|| format!("{text:?} has no IPv4 address"))
}

pub fn open_connection(address: SocketAddr) -> Result<TcpStream> {
    let stream = TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub fn accept_connection(listener: &TcpListener) -> Result<TcpStream> {
    let (stream, _) = listener.accept()?;
    stream.set_nodelay(true)?;
    Ok(stream)
}
