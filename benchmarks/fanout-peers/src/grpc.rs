//! A minimal blocking gRPC client on cleartext HTTP/2, so that an etcd host is as light as the other back ends' hosts.
//! The gRPC libraries need an asynchronous runtime, whose cost in thousands of processes would be counted against etcd.
//!
//! It does not decode response headers, so a call that the server refuses yields no message. It grants a receive
//! window of 2 GiB once, which limits what one connection can receive.

use std::collections::HashMap;
use std::io::{BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::protocol::open_connection;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA_FRAME: u8 = 0;
const HEADERS_FRAME: u8 = 1;
const SETTINGS_FRAME: u8 = 4;
const PING_FRAME: u8 = 6;
const GOAWAY_FRAME: u8 = 7;
const WINDOW_UPDATE_FRAME: u8 = 8;
const END_STREAM_FLAG: u8 = 1;
const ACK_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;
const INITIAL_WINDOW_SETTING: [u8; 2] = [0, 4];
const DEFAULT_WINDOW_BYTES: u32 = 65_535;
const MAX_WINDOW_BYTES: u32 = i32::MAX as u32;
const MAX_FRAME_BYTES: usize = 16_384;
const MESSAGE_PREFIX_BYTES: usize = 5;
const WINDOW_TIMEOUT: Duration = Duration::from_secs(30);

fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[frame_type, flags], &stream_id.to_be_bytes(), body].concat()
}

fn decode_big_endian(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u32::from(byte))
}

struct SendState {
    stream: TcpStream,
    /// The id of the latest stream, which is the only one that can have data to send.
    stream_id: u32,
    stream_window: i64,
    initial_stream_window: i64,
    connection_window: i64,
}

/// The sending half of a connection.
pub struct Sender {
    state: Mutex<SendState>,
    window_update: Condvar,
}

impl Sender {
    /// Sends `requests` on a new stream. Above 64 KiB, another thread must be in `Connection::read_message`.
    pub fn start_call(&self, stream_id: u32, path: &str, requests: &[Vec<u8>], is_streaming: bool) -> Result<()> {
        let headers = [
            (":method", "POST"),
            (":scheme", "http"),
            (":path", path),
            (":authority", "localhost"),
            ("content-type", "application/grpc"),
            ("te", "trailers"),
        ];
        // HPACK literals without indexing. Every name and value is shorter than 127 bytes.
        let literals = headers.map(|(name, value)| {
            [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
        });
        let mut output = encode_frame(HEADERS_FRAME, END_HEADERS_FLAG, stream_id, &literals.concat());
        let add_prefix = |request: &Vec<u8>| [&[0][..], &(request.len() as u32).to_be_bytes(), request].concat();
        let data: Vec<u8> = requests.iter().flat_map(add_prefix).collect();

        let mut state = self.state.lock().unwrap();
        state.stream_id = stream_id;
        state.stream_window = state.initial_stream_window;
        let mut remaining_data = &data[..];
        while !remaining_data.is_empty() {
            let window = state.stream_window.min(state.connection_window);
            if window <= 0 {
                state.stream.write_all(&std::mem::take(&mut output))?;
                let (reacquired_state, result) = self.window_update.wait_timeout(state, WINDOW_TIMEOUT).unwrap();
                state = reacquired_state;
                if result.timed_out() {
                    bail!("stream {stream_id} received no window update within {WINDOW_TIMEOUT:?}");
                }
                continue;
            }
            let chunk = &remaining_data[..remaining_data.len().min(MAX_FRAME_BYTES).min(window as usize)];
            remaining_data = &remaining_data[chunk.len()..];
            let flags = if remaining_data.is_empty() && !is_streaming { END_STREAM_FLAG } else { 0 };
            output.extend(encode_frame(DATA_FRAME, flags, stream_id, chunk));
            state.stream_window -= chunk.len() as i64;
            state.connection_window -= chunk.len() as i64;
        }
        Ok(state.stream.write_all(&output)?)
    }

    fn handle_control_frame(&self, frame_type: u8, flags: u8, stream_id: u32, body: &[u8]) -> Result<()> {
        let state = &mut *self.state.lock().unwrap();
        match frame_type {
            PING_FRAME if flags & ACK_FLAG == 0 => {
                state.stream.write_all(&encode_frame(PING_FRAME, ACK_FLAG, 0, body))?
            }
            SETTINGS_FRAME if flags & ACK_FLAG == 0 => {
                for value in body.chunks(6).filter_map(|setting| setting.strip_prefix(&INITIAL_WINDOW_SETTING)) {
                    let window = i64::from(decode_big_endian(value));
                    state.stream_window += window - std::mem::replace(&mut state.initial_stream_window, window);
                }
                state.stream.write_all(&encode_frame(SETTINGS_FRAME, ACK_FLAG, 0, &[]))?;
            }
            WINDOW_UPDATE_FRAME if stream_id == 0 => state.connection_window += i64::from(decode_big_endian(body)),
            WINDOW_UPDATE_FRAME if stream_id == state.stream_id => {
                state.stream_window += i64::from(decode_big_endian(body))
            }
            GOAWAY_FRAME => bail!("the server sent GOAWAY: {}", body.escape_ascii()),
            _ => return Ok(()),
        }
        self.window_update.notify_all();
        Ok(())
    }
}

pub struct Connection {
    pub sender: Arc<Sender>,
    reader: BufReader<TcpStream>,
    /// Received data that has not been returned yet, by stream id.
    buffers: HashMap<u32, Vec<u8>>,
    /// The stream of the latest DATA frame, which is the only one that can have a complete message.
    stream_id: u32,
}

impl Connection {
    pub fn open(address: SocketAddr, read_timeout: Option<Duration>) -> Result<Self> {
        let mut stream = open_connection(address)?;
        stream.set_read_timeout(read_timeout)?;
        let setting = [&INITIAL_WINDOW_SETTING[..], &MAX_WINDOW_BYTES.to_be_bytes()].concat();
        let increment = (MAX_WINDOW_BYTES - DEFAULT_WINDOW_BYTES).to_be_bytes();
        let frames =
            [encode_frame(SETTINGS_FRAME, 0, 0, &setting), encode_frame(WINDOW_UPDATE_FRAME, 0, 0, &increment)];
        stream.write_all(&[PREFACE, &frames.concat()].concat())?;
        let (reader, window) = (BufReader::new(stream.try_clone()?), DEFAULT_WINDOW_BYTES.into());
        let state = SendState {
            stream,
            stream_id: 0,
            stream_window: 0,
            initial_stream_window: window,
            connection_window: window,
        };
        let sender = Arc::new(Sender { state: Mutex::new(state), window_update: Condvar::new() });
        Ok(Self { sender, reader, buffers: HashMap::new(), stream_id: 0 })
    }

    /// Returns the next response message of any call, with its stream id.
    pub fn read_message(&mut self) -> Result<(u32, Vec<u8>)> {
        loop {
            if let Some(message) = self.take_message() {
                return Ok((self.stream_id, message));
            }
            let mut header = [0; 9];
            self.reader.read_exact(&mut header).context("cannot read an HTTP/2 frame")?;
            let (frame_type, flags, stream_id) = (header[3], header[4], decode_big_endian(&header[5..]));
            let mut body = vec![0; decode_big_endian(&header[..3]) as usize];
            self.reader.read_exact(&mut body)?;
            if frame_type == DATA_FRAME {
                self.buffers.entry(stream_id).or_default().append(&mut body);
                self.stream_id = stream_id;
            } else {
                self.sender.handle_control_frame(frame_type, flags, stream_id, &body)?;
            }
        }
    }

    fn take_message(&mut self) -> Option<Vec<u8>> {
        let buffer = self.buffers.get_mut(&self.stream_id)?;
        let end_offset = MESSAGE_PREFIX_BYTES + decode_big_endian(buffer.get(1..MESSAGE_PREFIX_BYTES)?) as usize;
        let message = buffer.get(MESSAGE_PREFIX_BYTES..end_offset)?.to_vec();
        buffer.drain(..end_offset);
        if buffer.is_empty() {
            self.buffers.remove(&self.stream_id);
        }
        Some(message)
    }
}

/// Encodes a length-delimited Protocol Buffers field whose `field_number` is below 16.
pub fn encode_field(field_number: u8, value: &[u8]) -> Vec<u8> {
    let (mut field, mut length) = (vec![field_number << 3 | 2], value.len());
    while length >= 0x80 {
        field.push(length as u8 | 0x80);
        length >>= 7;
    }
    field.push(length as u8);
    field.extend(value);
    field
}

fn take_varint<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    input.split_off(..=input.iter().position(|&byte| byte < 0x80)?)
}

fn decode_varint(bytes: &[u8]) -> usize {
    bytes.iter().rfold(0, |value, &byte| value << 7 | usize::from(byte & 0x7f))
}

/// Yields the encoded values of `field_number`. `message` must have only varint and length-delimited fields.
pub fn find_fields(mut message: &[u8], field_number: usize) -> impl Iterator<Item = &[u8]> {
    let fields = std::iter::from_fn(move || {
        let (tag, varint) = (decode_varint(take_varint(&mut message)?), take_varint(&mut message)?);
        Some((tag >> 3, if tag & 7 == 0 { varint } else { message.split_off(..decode_varint(varint))? }))
    });
    fields.filter_map(move |(number, value)| (number == field_number).then_some(value))
}
