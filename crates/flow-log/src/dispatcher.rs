//! The thread that numbers the records and passes them to the outputs.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use az::SaturatingAs;
use epochwall_names::NameCache;
use epochwall_policy::Id;
use epochwall_protocol::content::get_policy_owner;

use crate::file::FileOutput;
use crate::ipfix::IpfixOutput;
use crate::json::JsonOutput;
use crate::output::OutputThread;
use crate::record::{Batch, Exporter, FlowRecord, LossReason};
use crate::socket::SocketOutput;
use crate::{FlowLogConfig, FlowQueue, FlowReceiver};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOSS_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Gets the records of one poll. It may add others, and resolve their rules.
type RecordCompleter = Box<dyn FnMut(&mut Vec<FlowRecord>) + Send>;

/// Counts since the start of the process.
#[derive(Default)]
pub struct FlowLogCounters {
    record_count: AtomicU64,
    /// Indexed by [`LossReason`].
    loss_counts: [AtomicU64; LossReason::ALL.len()],
}

impl FlowLogCounters {
    /// Includes the records that an output has lost.
    pub fn get_record_count(&self) -> u64 {
        self.record_count.load(Ordering::Relaxed)
    }

    pub fn get_loss_count(&self, reason: LossReason) -> u64 {
        self.loss_counts[reason as usize].load(Ordering::Relaxed)
    }

    fn add_losses(&self, reason: LossReason, count: u64) {
        self.loss_counts[reason as usize].fetch_add(count, Ordering::Relaxed);
    }
}

/// Its threads end after it is dropped.
pub struct FlowLog {
    queue: FlowQueue,
    counters: Arc<FlowLogCounters>,
    /// Each request holds a sender, which is dropped once every output has written the earlier records.
    flush_requests: Sender<Sender<()>>,
    /// Until [`Self::start`].
    dispatcher: Mutex<Option<Dispatcher>>,
}

impl FlowLog {
    /// Returns `None` if `config` has no output. It fails only for a path that can never work: an output that is full or
    /// unreachable must not keep an agent from forwarding.
    pub fn open(config: &FlowLogConfig, host: Id) -> Result<Option<Self>> {
        if !config.has_output() {
            return Ok(None);
        }
        let process = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros().saturating_as();
        let (exporter, mut outputs) = (Exporter { host, process }, Vec::new());
        if let Some(path) = &config.flow_log_file {
            let file = FileOutput::new(path).with_context(|| format!("--flow-log-file {}", path.display()))?;
            outputs.push(OutputThread::spawn("file", JsonOutput::new(exporter.clone(), file))?);
        }
        if let Some(path) = &config.flow_log_socket {
            let socket = SocketOutput::new(path).with_context(|| format!("--flow-log-socket {}", path.display()))?;
            outputs.push(OutputThread::spawn("socket", JsonOutput::new(exporter.clone(), socket))?);
        }
        if let Some(address) = &config.ipfix_collector {
            let collector = NameCache::get_shared().get_name(address);
            outputs.push(OutputThread::spawn("ipfix", IpfixOutput::new(&exporter, collector))?);
        }
        let ((queue, receiver), (flush_requests, flush_receiver)) =
            (FlowQueue::new(config.flow_log_rate_limit), mpsc::channel());
        let counters = Arc::new(FlowLogCounters::default());
        let dispatcher = Dispatcher {
            receiver,
            flush_requests: flush_receiver,
            outputs,
            counters: counters.clone(),
            names_operator_rules: config.flow_log_operator_rules,
        };
        Ok(Some(Self { queue, counters, flush_requests, dispatcher: Mutex::new(Some(dispatcher)) }))
    }

    pub fn get_queue(&self) -> &FlowQueue {
        &self.queue
    }

    pub fn get_counters(&self) -> &FlowLogCounters {
        &self.counters
    }

    /// Starts to write. Every 20 ms, `complete_records` gets the workers' records, and may add others and resolve rules.
    pub fn start(&self, complete_records: impl FnMut(&mut Vec<FlowRecord>) + Send + 'static) -> std::io::Result<()> {
        let dispatcher = self.dispatcher.lock().expect("no holder panics").take().expect("a log starts once");
        let builder = std::thread::Builder::new().name("flow-log".into());
        builder.spawn(move || dispatcher.run(Box::new(complete_records))).map(drop)
    }

    /// Returns whether every output has written the submitted records, and reported its losses, within `timeout`.
    pub fn flush(&self, timeout: Duration) -> bool {
        let (sender, receiver) = mpsc::channel();
        self.flush_requests.send(sender).is_ok()
            && receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected)
    }
}

struct Dispatcher {
    receiver: FlowReceiver,
    flush_requests: Receiver<Sender<()>>,
    outputs: Vec<OutputThread>,
    counters: Arc<FlowLogCounters>,
    names_operator_rules: bool,
}

impl Dispatcher {
    fn run(mut self, mut complete_records: RecordCompleter) {
        let mut next_loss_report = Instant::now();
        loop {
            let flush_request = match self.flush_requests.recv_timeout(POLL_INTERVAL) {
                Err(RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
            let mut batch = Batch { records: self.receiver.take_records(), ..Batch::default() };
            complete_records(&mut batch.records);
            if flush_request.is_some() || Instant::now() >= next_loss_report {
                next_loss_report = Instant::now() + LOSS_REPORT_INTERVAL;
                batch.losses = self.receiver.take_losses();
            }
            self.dispatch_batch(batch);
            flush_request.iter().for_each(|request| self.outputs.iter_mut().for_each(|output| output.flush(request)));
        }
    }

    fn dispatch_batch(&mut self, mut batch: Batch) {
        if !self.names_operator_rules {
            batch.records.iter_mut().for_each(hide_foreign_rule);
        }
        batch.first_sequence = self.counters.record_count.fetch_add(batch.records.len() as u64, Ordering::Relaxed) + 1;
        batch.losses.iter().for_each(|loss| self.counters.add_losses(loss.reason, loss.count));
        let batch = Arc::new(batch);
        for output in &mut self.outputs {
            if !output.submit_batch(&batch) {
                self.counters.add_losses(LossReason::OutputStalled, batch.records.len() as u64);
            }
        }
    }
}

/// As in the API, a tenant learns which of the operator's policies decides, but not its rules.
fn hide_foreign_rule(record: &mut FlowRecord) {
    if record.policy.as_ref().is_none_or(|(_, policy)| get_policy_owner(policy) != Some(record.tenant.as_str())) {
        record.rule = None;
    }
}
