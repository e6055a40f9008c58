//! A client of the QEMU Machine Protocol.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::UnixStream;
use tokio::time::timeout;

/// QEMU serves one client per socket, and greets the next one only when that one has left.
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// QEMU answers no in-band command while it copies the last of the VM's state.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum QmpError {
    #[error("QEMU at {} is unreachable: {reason}", path.display())]
    Unreachable { path: PathBuf, reason: io::Error },
    #[error("QEMU at {} did not answer {command} in time; another client may hold that socket", path.display())]
    Timeout { path: PathBuf, command: &'static str },
    #[error("QEMU at {} refused {command}: {description}", path.display())]
    Refused { path: PathBuf, command: &'static str, class: String, description: String },
}

/// The events from which the guest's run state follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Stop,
    Resume,
    /// The source has begun another pass over the guest's memory.
    Pass,
    /// The source has stopped the guest, unless it was stopped, for the last part of the copy.
    Switchover,
    /// Events may have been missed.
    ConnectionLoss,
}

/// A greeting, a reply or an event.
#[derive(Deserialize)]
struct Message {
    id: Option<u64>,
    #[serde(default, rename = "return")]
    result: Value,
    error: Option<Refusal>,
    event: Option<String>,
    #[serde(default)]
    data: Value,
}

impl Message {
    fn parse_event(&self) -> Option<Event> {
        match (self.event.as_deref()?, self.data["status"].as_str()) {
            ("STOP", _) => Some(Event::Stop),
            ("RESUME", _) => Some(Event::Resume),
            ("MIGRATION_PASS", _) => Some(Event::Pass),
            ("MIGRATION", Some("pre-switchover" | "device")) => Some(Event::Switchover),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
struct Refusal {
    class: String,
    desc: String,
}

struct Connection {
    lines: Lines<BufReader<UnixStream>>,
    last_id: u64,
    has_unread_event: bool,
    events: Vec<Event>,
}

impl Connection {
    async fn open(path: &Path) -> io::Result<Self> {
        let lines = BufReader::new(UnixStream::connect(path).await?).lines();
        let mut connection = Self { lines, last_id: 0, has_unread_event: false, events: Vec::new() };
        let negotiation = json!({"execute": "qmp_capabilities", "arguments": {"enable": ["oob"]}});
        // A monitor on a multiplexed character device has no out-of-band commands.
        if connection.exchange_messages(negotiation).await?.error.is_some() {
            connection.exchange_messages(json!({"execute": "qmp_capabilities"})).await?;
        }
        Ok(connection)
    }

    async fn read_message(&mut self) -> io::Result<Message> {
        let line = self.lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let message: Message = serde_json::from_str(&line)?;
        self.events.extend(message.parse_event());
        Ok(message)
    }

    async fn exchange_messages(&mut self, mut request: Value) -> io::Result<Message> {
        self.last_id += 1;
        request["id"] = self.last_id.into();
        self.lines.get_mut().write_all(format!("{request}\n").as_bytes()).await?;
        loop {
            let message = self.read_message().await?;
            if message.id == Some(self.last_id) {
                return Ok(message);
            }
            self.has_unread_event = true;
        }
    }
}

/// One QMP socket. It connects on first use and again after a failure, and its calls are cancel-safe.
pub struct Monitor {
    path: PathBuf,
    command_timeout: Duration,
    connection: Option<Connection>,
    /// The events of earlier connections that [`Self::take_events`] has not returned.
    earlier_events: Vec<Event>,
}

impl Monitor {
    pub fn new(path: PathBuf, command_timeout: Duration) -> Self {
        Self { path, command_timeout, connection: None, earlier_events: Vec::new() }
    }

    pub async fn execute_command(&mut self, command: &'static str, arguments: Value) -> Result<Value, QmpError> {
        let describe_timeout = |_| QmpError::Timeout { path: self.path.clone(), command };
        let describe_failure = |reason| QmpError::Unreachable { path: self.path.clone(), reason };
        let connection = match &mut self.connection {
            Some(connection) => connection,
            absent => {
                let opening = timeout(GREETING_TIMEOUT, Connection::open(&self.path));
                absent.insert(opening.await.map_err(describe_timeout)?.map_err(describe_failure)?)
            }
        };
        let request = json!({"execute": command, "arguments": arguments});
        let reply = timeout(self.command_timeout, connection.exchange_messages(request));
        match reply.await.map_err(describe_timeout)? {
            Ok(Message { error: None, result, .. }) => Ok(result),
            Ok(Message { error: Some(Refusal { class, desc }), .. }) => {
                Err(QmpError::Refused { path: self.path.clone(), command, class, description: desc })
            }
            Err(reason) => {
                let error = describe_failure(reason);
                self.close_connection();
                Err(error)
            }
        }
    }

    /// Runs `command` even if QEMU's main loop is blocked. That needs an open connection, because the main loop negotiates
    /// a new one. A later in-band command shows the outcome.
    pub async fn execute_out_of_band(&mut self, command: &'static str, arguments: Value) {
        let Some(connection) = &mut self.connection else { return };
        let reply = connection.exchange_messages(json!({"exec-oob": command, "arguments": arguments}));
        if let Ok(Err(_)) = timeout(GREETING_TIMEOUT, reply).await {
            self.close_connection();
        }
    }

    /// Returns the events since the last call, in order. Directly after a command, they all precede its reply.
    pub fn take_events(&mut self) -> Vec<Event> {
        let mut events = std::mem::take(&mut self.earlier_events);
        events.extend(self.connection.iter_mut().flat_map(|connection| connection.events.drain(..)));
        events
    }

    fn close_connection(&mut self) {
        self.earlier_events = self.take_events();
        self.earlier_events.push(Event::ConnectionLoss);
        self.connection = None;
    }

    /// Returns when QEMU has closed the connection, or after [`COMMAND_TIMEOUT`].
    pub async fn wait_for_close(&mut self) {
        if let Some(mut connection) = self.connection.take() {
            let _ = timeout(COMMAND_TIMEOUT, async { while connection.read_message().await.is_ok() {} }).await;
        }
    }

    /// Returns when QEMU has sent an event since the last call, when the connection fails, or after `duration`.
    pub async fn wait_for_event(&mut self, duration: Duration) {
        let Some(connection) = &mut self.connection else { return };
        if !std::mem::take(&mut connection.has_unread_event)
            && let Ok(Err(_)) = timeout(duration, connection.read_message()).await
        {
            self.close_connection();
        }
    }
}
