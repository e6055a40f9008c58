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
/// QEMU answers no command while it copies the last of the VM's state.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum QmpError {
    #[error("QEMU at {} is unreachable: {reason}", path.display())]
    Unreachable { path: PathBuf, reason: io::Error },
    #[error("QEMU at {} did not answer {command} in time; another client may hold that socket", path.display())]
    Timeout { path: PathBuf, command: &'static str },
    #[error("QEMU at {} refused {command}: {description}", path.display())]
    Refused { path: PathBuf, command: &'static str, class: String, description: String },
}

/// A greeting, a reply or an event.
#[derive(Deserialize)]
struct Message {
    id: Option<u64>,
    #[serde(default, rename = "return")]
    result: Value,
    error: Option<Refusal>,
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
}

impl Connection {
    async fn open(path: &Path) -> io::Result<Self> {
        let lines = BufReader::new(UnixStream::connect(path).await?).lines();
        let mut connection = Self { lines, last_id: 0, has_unread_event: false };
        connection.exchange_messages("qmp_capabilities", json!({})).await?;
        Ok(connection)
    }

    async fn read_message(&mut self) -> io::Result<Message> {
        let line = self.lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(serde_json::from_str(&line)?)
    }

    async fn exchange_messages(&mut self, command: &str, arguments: Value) -> io::Result<Message> {
        self.last_id += 1;
        let request = format!("{}\n", json!({"execute": command, "arguments": arguments, "id": self.last_id}));
        self.lines.get_mut().write_all(request.as_bytes()).await?;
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
    connection: Option<Connection>,
}

impl Monitor {
    pub fn new(path: PathBuf) -> Self {
        Self { path, connection: None }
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
        let reply = timeout(COMMAND_TIMEOUT, connection.exchange_messages(command, arguments));
        match reply.await.map_err(describe_timeout)? {
            Ok(Message { error: None, result, .. }) => Ok(result),
            Ok(Message { error: Some(Refusal { class, desc }), .. }) => {
                Err(QmpError::Refused { path: self.path.clone(), command, class, description: desc })
            }
            Err(reason) => {
                self.connection = None;
                Err(describe_failure(reason))
            }
        }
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
            self.connection = None;
        }
    }
}
