//! Writes the log to stderr. A reader that stalls, such as the journal on a stalled disk, does not stop the node.

use std::io::{self, Write};
use std::time::Duration;
use std::{panic, process, thread};

use epochwall_transport::WriteQueue;

use super::LogFormat;

/// While stderr is blocked, only this many of the newest lines are kept.
const LINE_LIMIT: usize = 10_000;

/// How long a failed node waits for stderr to take its last message.
const LAST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// Ends the process with `terminate`, unless it has ended by itself within [`LAST_MESSAGE_TIMEOUT`].
pub(super) fn start_exit_timer(terminate: fn() -> !) {
    let _ = thread::Builder::new().name("exit-timer".into()).spawn(move || {
        thread::sleep(LAST_MESSAGE_TIMEOUT);
        terminate()
    });
}

/// A panic aborts only once its message is written, and its thread may hold a lock that the whole node needs.
pub(super) fn limit_panic_output() {
    if cfg!(panic = "abort") {
        let print_panic = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            start_exit_timer(process::abort);
            print_panic(information);
        }));
    }
}

/// Each call of `write` must pass one whole line, as the subscriber does.
pub(super) struct LogOutput(WriteQueue<Vec<u8>>);

impl LogOutput {
    pub fn new(format: LogFormat) -> Self {
        let write_line = move |line: Vec<u8>, dropped_count| {
            if dropped_count > 0 {
                let message = format!("dropped {dropped_count} log lines while stderr was blocked");
                let notice = match format {
                    LogFormat::Json => serde_json::json!({ "level": "WARN", "message": message }).to_string(),
                    LogFormat::Text => format!("WARN {message}"),
                };
                let _ = writeln!(io::stderr(), "{notice}");
            }
            let _ = io::stderr().write_all(&line);
        };
        Self(WriteQueue::new("log-writer", LINE_LIMIT, write_line))
    }
}

impl Write for &LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.write_item(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
