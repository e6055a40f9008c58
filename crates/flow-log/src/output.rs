//! The thread of one output. It repeats a failed write until that succeeds, so records are lost only if its backlog is full.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use crate::record::{Batch, FlowRecord, Loss, LossReason};

/// In records and loss reports. One batch may exceed it.
const MAX_BACKLOG: usize = 65_536;
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) trait Output: Send + 'static {
    /// Encodes `batch`. Everything earlier has been written.
    fn encode_batch(&mut self, batch: &Batch);

    /// Writes what has been encoded, and may block. After an error, the next call continues with the first incomplete record.
    fn write_pending(&mut self) -> io::Result<()>;
}

enum Message {
    Batch(Arc<Batch>),
    /// It is dropped once the earlier batches are written.
    Flush(#[expect(dead_code, reason = "the receiver waits for its drop")] Sender<()>),
}

pub(crate) struct OutputThread {
    messages: Sender<Message>,
    backlog: Arc<AtomicUsize>,
    /// The records that this output has not got, or has not been told the loss of.
    unreported_count: u64,
}

fn count_items(batch: &Batch) -> usize {
    batch.records.len() + batch.losses.len()
}

impl OutputThread {
    pub fn spawn(name: &'static str, output: impl Output) -> io::Result<Self> {
        let ((messages, receiver), backlog) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
        let shared_backlog = backlog.clone();
        let builder = std::thread::Builder::new().name(format!("flow-{name}"));
        builder.spawn(move || write_batches(name, output, receiver, &shared_backlog))?;
        Ok(Self { messages, backlog, unreported_count: 0 })
    }

    /// Returns false if the backlog has no room for `batch`.
    pub fn submit_batch(&mut self, batch: &Arc<Batch>) -> bool {
        if self.backlog.load(Ordering::Relaxed) >= MAX_BACKLOG {
            self.unreported_count +=
                batch.records.len() as u64 + batch.losses.iter().map(|loss| loss.count).sum::<u64>();
            return false;
        }
        self.report_losses();
        self.send_batch(batch.clone());
        true
    }

    pub fn flush(&mut self, request: &Sender<()>) {
        self.report_losses();
        let _ = self.messages.send(Message::Flush(request.clone()));
    }

    fn report_losses(&mut self) {
        if let count @ 1.. = std::mem::take(&mut self.unreported_count) {
            let unix_time_ms = FlowRecord::read_unix_time_ms();
            let loss = Loss { unix_time_ms, owner: None, reason: LossReason::OutputStalled, count };
            self.send_batch(Arc::new(Batch { losses: vec![loss], ..Batch::default() }));
        }
    }

    fn send_batch(&self, batch: Arc<Batch>) {
        if let count @ 1.. = count_items(&batch) {
            self.backlog.fetch_add(count, Ordering::Relaxed);
            let _ = self.messages.send(Message::Batch(batch));
        }
    }
}

fn write_batches(name: &str, mut output: impl Output, messages: Receiver<Message>, backlog: &Arc<AtomicUsize>) {
    for message in messages {
        let Message::Batch(batch) = message else { continue };
        output.encode_batch(&batch);
        let mut has_failed = false;
        while let Err(error) = output.write_pending() {
            if Arc::strong_count(backlog) == 1 {
                return;
            }
            if !std::mem::replace(&mut has_failed, true) {
                tracing::warn!(output = name, %error, "cannot write flow records; retrying");
            }
            std::thread::sleep(RETRY_DELAY);
        }
        if has_failed {
            tracing::info!(output = name, "flow records are written again");
        }
        backlog.fetch_sub(count_items(&batch), Ordering::Relaxed);
    }
}
