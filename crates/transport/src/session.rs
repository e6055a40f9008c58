//! The TLS state of one connection, over caller-owned buffers. No I/O.

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, InsufficientSizeError, UnbufferedStatus};

use crate::{Identity, TransportError};

/// Exceeds one handshake message (64 KiB in rustls) plus one record.
const MAX_INCOMPLETE_INPUT_BYTES: usize = 96 << 10;
const MAX_RECORD_PLAINTEXT_BYTES: usize = 16 << 10;
/// Record header, content type and authentication tag.
const RECORD_OVERHEAD_BYTES: usize = 5 + 1 + 16;

/// Receives decrypted bytes in stream order.
pub(crate) type PlaintextSink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), TransportError>;

#[allow(clippy::large_enum_variant, reason = "both variants are about 1 KiB")]
pub(crate) enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

pub(crate) struct Session {
    side: Side,
    /// The start of a record or handshake message. Unallocated when the input ended on a boundary.
    incomplete_input: Vec<u8>,
}

impl Session {
    pub(crate) fn new(side: Side) -> Self {
        Self { side, incomplete_input: Vec::new() }
    }

    fn get_state(&self) -> &rustls::CommonState {
        match &self.side {
            Side::Client(connection) => connection,
            Side::Server(connection) => connection,
        }
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.get_state().is_handshaking()
    }

    pub(crate) fn get_service_name(&self) -> Option<&[u8]> {
        self.get_state().alpn_protocol()
    }

    /// The identity in the peer's certificate, which is authenticated once the handshake has completed.
    pub(crate) fn get_peer_identity(&self) -> Result<Identity, TransportError> {
        let certificate = self.get_state().peer_certificates().and_then(<[_]>::first);
        Identity::from_der(certificate.ok_or(rustls::Error::NoCertificatesPresented)?)
    }

    /// Processes received bytes. Records that TLS itself must send, including an alert, are appended to `output`.
    pub(crate) fn decrypt_input(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
        sink: PlaintextSink<'_>,
    ) -> Result<(), TransportError> {
        self.advance_state(input, Exchange { plaintext: &[], output, sink })
    }

    /// Appends the records that carry `plaintext` to `output`. The handshake must have completed.
    pub(crate) fn encrypt_output(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), TransportError> {
        // `incomplete_input` holds no complete record, so the sink is never called.
        self.advance_state(&mut [], Exchange { plaintext, output, sink: &mut |_| Ok(()) })
    }

    fn advance_state(&mut self, input: &mut [u8], mut exchange: Exchange<'_>) -> Result<(), TransportError> {
        let mut joined_input = std::mem::take(&mut self.incomplete_input);
        let mut input = if joined_input.is_empty() {
            input
        } else {
            joined_input.extend_from_slice(input);
            &mut joined_input[..]
        };
        loop {
            let (consumed_bytes, outcome) = self.run_step(input, &mut exchange);
            input = &mut input[consumed_bytes..];
            match outcome {
                Ok(Progress::Continue) => {}
                Ok(Progress::Blocked) => break,
                Err(error) => {
                    // Each step encodes one queued record. The alert is the last, and may follow a ServerHello.
                    while self.get_state().wants_write() && self.run_step(input, &mut exchange).1.is_ok() {}
                    return Err(error);
                }
            }
        }
        if input.len() > MAX_INCOMPLETE_INPUT_BYTES {
            return Err(TransportError::MessageTooLarge { size: input.len(), limit: MAX_INCOMPLETE_INPUT_BYTES });
        }
        self.incomplete_input = input.to_vec();
        Ok(())
    }

    fn run_step(&mut self, input: &mut [u8], exchange: &mut Exchange<'_>) -> (usize, Result<Progress, TransportError>) {
        match &mut self.side {
            Side::Client(connection) => exchange.handle_status(connection.process_tls_records(input)),
            Side::Server(connection) => exchange.handle_status(connection.process_tls_records(input)),
        }
    }
}

enum Progress {
    Continue,
    /// Nothing more happens without further input.
    Blocked,
}

/// The buffers of one call into the session.
struct Exchange<'a> {
    plaintext: &'a [u8],
    output: &'a mut Vec<u8>,
    sink: PlaintextSink<'a>,
}

impl Exchange<'_> {
    /// Returns the number of input bytes consumed, and the outcome.
    fn handle_status<D>(&mut self, status: UnbufferedStatus<'_, '_, D>) -> (usize, Result<Progress, TransportError>) {
        let mut consumed_bytes = status.discard;
        let outcome = status.state.map_err(Into::into).and_then(|state| self.handle_state(state, &mut consumed_bytes));
        (consumed_bytes, outcome)
    }

    fn handle_state<D>(
        &mut self,
        state: ConnectionState<'_, '_, D>,
        consumed_bytes: &mut usize,
    ) -> Result<Progress, TransportError> {
        match state {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    *consumed_bytes += record.discard;
                    (self.sink)(record.payload)?;
                }
            }
            ConnectionState::EncodeTlsData(mut data) => {
                append_records(self.output, 0, |buffer| match data.encode(buffer) {
                    Err(EncodeError::InsufficientSize(shortage)) => Ok(Err(shortage)),
                    result => result.map(Ok),
                })?;
            }
            ConnectionState::TransmitTlsData(data) => data.done(),
            ConnectionState::WriteTraffic(mut traffic) => {
                let plaintext = self.plaintext;
                if !plaintext.is_empty() {
                    let overhead = plaintext.len().div_ceil(MAX_RECORD_PLAINTEXT_BYTES) * RECORD_OVERHEAD_BYTES;
                    append_records(self.output, plaintext.len() + overhead, |buffer| {
                        match traffic.encrypt(plaintext, buffer) {
                            Err(EncryptError::InsufficientSize(shortage)) => Ok(Err(shortage)),
                            result => result.map(Ok),
                        }
                    })?;
                }
                return Ok(Progress::Blocked);
            }
            ConnectionState::BlockedHandshake if self.plaintext.is_empty() => return Ok(Progress::Blocked),
            ConnectionState::PeerClosed | ConnectionState::Closed => return Err(TransportError::PeerClosed),
            _ => return Err(rustls::Error::HandshakeNotComplete.into()),
        }
        Ok(Progress::Continue)
    }
}

/// Lets `write_records` fill the end of `output`, offering `size` bytes first and more if it asks for more.
fn append_records<E: ToString>(
    output: &mut Vec<u8>,
    mut size: usize,
    mut write_records: impl FnMut(&mut [u8]) -> Result<Result<usize, InsufficientSizeError>, E>,
) -> Result<(), rustls::Error> {
    let start = output.len();
    loop {
        output.resize(start + size, 0);
        match write_records(&mut output[start..]).map_err(|error| rustls::Error::General(error.to_string()))? {
            Ok(length) => {
                output.truncate(start + length);
                return Ok(());
            }
            Err(shortage) => size = shortage.required_size,
        }
    }
}

#[cfg(test)]
mod tests;
