//! Applies committed entries, and carries out the state machine's actions.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochwall_clock::read_authority_clock;
use epochwall_consensus::{CommittedEntry, Consensus, StateMachine};
use epochwall_protocol::feature_level::FEATURE_LEVEL;
use epochwall_protocol::lineage::get_era;
use epochwall_protocol::{LinkId, Term, Time};
use epochwall_state::command::{Command, Outcome, Refusal, Request};
use epochwall_state::{ItemResults, State, Tables};
use epochwall_store_core::leader::{LeaderConfig, Resolution, WatchId};
use epochwall_store_core::shard::ToShard;
use epochwall_store_core::{BodyCatalog, EFFECT_LOG_LIMIT_BYTES, StoreAction, StoreNode};
use epochwall_transport::{Endpoint, Sender, Timer};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use crate::bodies::BodyServer;
use crate::coordinator::Input;
use crate::handovers::Handovers;
use crate::history::read_unix_time_us;
use crate::known_keys::KnownKeys;
use crate::logged_access::{LoggedAccess, MAX_ACCESS_ENTRY_BYTES};
use crate::monitoring::log_slow_changes;
use crate::summary::Summary;
use crate::threads::start_thread;
use crate::watches::{ChangeWatches, Watcher};
use crate::workers::{PeerMessage, WorkerInput, Workers};

/// A bulk load of this many VMs holds the lock for milliseconds, while the hosts of earlier ones fetch their rules.
const MIN_LARGE_LOAD_VM_COUNT: usize = 200;
/// After handling entries or inputs for this long, a thread carries out their actions and lets the others have the lock.
/// The lock is idle at each handover until its next owner has woken, so shorter slices lower the throughput under a backlog.
const LOCK_SLICE: Duration = Duration::from_millis(4);

pub struct Machine {
    /// The thread that applies entries and the [coordinator](crate::coordinator) write. No I/O happens under this lock.
    pub(crate) core: RwLock<StoreCore>,
    /// Written under `core`, so it is never older than what a reader of `core` has seen.
    pub(crate) summary: RwLock<Summary>,
    /// Has every idempotency key of the state in `core`.
    pub(crate) known_keys: KnownKeys,
    /// As of the last update. `usize::MAX` unless this node leads.
    pub(crate) backlog_room: AtomicUsize,
    /// Locked before `core` is released, so that the workers get the outputs in the order of the updates.
    output_order: Mutex<()>,
    pub(crate) change_watches: ChangeWatches,
    pub(crate) inputs: UnboundedSender<Input>,
    pub(crate) workers: Arc<Workers>,
    consensus: OnceLock<Consensus<Self>>,
    /// Set at the first entry that this release cannot decode. Skipping it would make the replicas diverge.
    pub(crate) has_undecodable_entry: AtomicBool,
    /// Numbers links and watches.
    next_id: AtomicU64,
    /// Empty once the node has caught up. It is locked after `core`.
    pub(crate) logged_access: Mutex<LoggedAccess>,
    pub(crate) handovers: Handovers,
    pub(crate) endpoint: Endpoint,
    /// The coordinator waits for it.
    pub(crate) timer: Timer,
    pub(crate) bodies: Arc<BodyServer>,
    pub(crate) runtime: Handle,
}

pub(crate) struct StoreCore {
    pub node: StoreNode,
    /// Only bodies are sent through these. The workers send everything else.
    pub relay_senders: HashMap<LinkId, Sender>,
    /// The open links of relays that remove extension fields.
    pub outdated_relays: BTreeSet<LinkId>,
    pub watchers: HashMap<WatchId, Watcher>,
    pub timer_deadline: Option<Time>,
    /// Equals [`Machine::summary`], whose lock is thus taken only for a change.
    summary: Summary,
}

type CoreGuard<'a> = RwLockWriteGuard<'a, StoreCore>;

/// What one update has for each worker, and for the callers that wait.
struct Output {
    messages: Vec<Vec<(LinkId, PeerMessage)>>,
    shard_messages: Vec<Vec<ToShard>>,
    resolutions: Vec<(oneshot::Sender<Resolution>, Resolution)>,
}

impl Machine {
    pub(crate) fn new(config: LeaderConfig, endpoint: Endpoint) -> io::Result<Arc<Self>> {
        let ((coordinator, timer), (inputs, receiver)) = (start_thread("store-leader")?, unbounded_channel());
        let core = StoreCore {
            node: StoreNode::new(config, EFFECT_LOG_LIMIT_BYTES),
            relay_senders: HashMap::new(),
            outdated_relays: BTreeSet::new(),
            watchers: HashMap::new(),
            timer_deadline: None,
            summary: Summary::default(),
        };
        let machine = Arc::new(Self {
            core: RwLock::new(core),
            summary: RwLock::default(),
            known_keys: KnownKeys::default(),
            backlog_room: AtomicUsize::new(usize::MAX),
            output_order: Mutex::default(),
            change_watches: ChangeWatches::default(),
            workers: Workers::start(config.shard_count, &inputs)?,
            inputs,
            consensus: OnceLock::new(),
            has_undecodable_entry: AtomicBool::new(false),
            next_id: AtomicU64::new(1),
            logged_access: Mutex::default(),
            handovers: Handovers::new(),
            endpoint,
            timer,
            bodies: BodyServer::new(Handle::current()),
            runtime: Handle::current(),
        });
        machine.assign_link_runtimes();
        coordinator.spawn(machine.clone().run_coordinator(receiver));
        Ok(machine)
    }

    pub(crate) fn attach_consensus(&self, consensus: Consensus<Self>) {
        self.consensus.get_or_init(|| consensus);
    }

    pub(crate) fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn get_feature_level(&self) -> u32 {
        self.summary.read().feature_level
    }

    /// Takes constant time.
    pub(crate) fn copy_tables(&self) -> Option<Tables> {
        self.core.read().node.get_state().map(|state| Tables::clone(state))
    }

    pub(crate) fn encode_request(&self, request: &Request) -> Bytes {
        request.encode_at_level(self.get_feature_level())
    }

    /// Passes an event to the state machine, and carries out what it decides.
    pub(crate) fn update<T>(&self, handle_event: impl FnOnce(&mut StoreCore, Time) -> T) -> T {
        let (mut core, now) = (self.core.write(), read_authority_clock());
        let result = handle_event(&mut core, now);
        self.finish_update(core, now, drop);
        result
    }

    /// Like [`Self::update`] for each of `events`.
    pub(crate) fn update_in_slices<E>(
        &self,
        mut events: impl ExactSizeIterator<Item = E>,
        mut handle_event: impl FnMut(&mut StoreCore, E, Time),
    ) {
        while events.len() > 0 {
            let (mut core, now) = (self.core.write(), read_authority_clock());
            for event in events.by_ref() {
                handle_event(&mut core, event, now);
                if read_authority_clock() >= now + LOCK_SLICE {
                    break;
                }
            }
            // An ordinary unlock would let this thread take the lock again before any waiting one has woken.
            self.finish_update(core, now, if events.len() > 0 { RwLockWriteGuard::unlock_fair } else { drop });
        }
    }

    /// Wakes other threads only after `unlock_core`. Each wake-up is a system call, and can hand this CPU to the woken thread.
    fn finish_update<'a>(&self, mut core: CoreGuard<'a>, now: Time, unlock_core: fn(CoreGuard<'a>)) {
        let Output { messages, shard_messages, resolutions } = self.perform_actions(&mut core, now);
        let order = self.output_order.lock();
        unlock_core(core);
        // In this order, each worker has the messages for its links before any shard has derived an effect for them.
        self.workers.send_lists(messages, WorkerInput::Send);
        self.workers.send_lists(shard_messages, WorkerInput::FromLeader);
        drop(order);
        // A caller may have stopped waiting.
        resolutions.into_iter().for_each(|(sender, resolution)| _ = sender.send(resolution));
    }

    fn perform_actions(&self, core: &mut StoreCore, now: Time) -> Output {
        let _context = self.runtime.enter();
        let summary = Summary::new(&core.node);
        if summary != core.summary {
            self.summary.write().clone_from(&summary);
            core.summary = summary;
        }
        let backlog_room = core.node.get_leader().map_or(usize::MAX, |(leader, _)| leader.get_backlog_room());
        self.backlog_room.store(backlog_room, Ordering::Relaxed);
        // No effect with a field that a relay would remove has reached the workers yet.
        while let Some(link) = core.summary.requires_extensions.then(|| core.outdated_relays.pop_first()).flatten() {
            core.relay_senders.remove(&link).inspect(|sender| sender.close());
        }
        let mut output = Output {
            messages: self.workers.create_lists(),
            shard_messages: self.workers.create_lists(),
            resolutions: Vec::new(),
        };
        while let Some(action) = core.node.poll_action() {
            self.start_action(core, &mut output, action);
        }
        let deadline = core.node.get_next_deadline();
        self.timer.advance_deadline(&mut core.timer_deadline, deadline, now);
        output
    }

    fn start_action(&self, core: &mut StoreCore, output: &mut Output, action: StoreAction) {
        let mut queue_message =
            |link, message| output.messages[self.workers.get_link_worker(link)].push((link, message));
        match action {
            StoreAction::SendToRelay(link, message) => queue_message(link, PeerMessage::Relay(message)),
            StoreAction::SendToWitness(link, message) => queue_message(link, PeerMessage::Witness(message)),
            StoreAction::SendToShard(shard, message) => output.shard_messages[shard].push(message),
            StoreAction::ServeBody(link, job) => {
                if let Some(sender) = core.relay_senders.get(&link) {
                    self.bodies.add_job(sender.clone(), job);
                }
            }
            StoreAction::LogRefusedSession(refusal) => tracing::error!("refused a session: {refusal}"),
            StoreAction::Propose(command) => {
                if let Some(consensus) = self.consensus.get() {
                    consensus.propose_detached(self.encode_request(&command.into()));
                }
            }
            StoreAction::ProposeSkip(era) => {
                let command = core.node.build_skip(era, read_unix_time_us());
                self.start_action(core, output, StoreAction::Propose(command));
            }
            StoreAction::Resolve(watch, resolution) => {
                let senders = self.resolve_watch(core, watch, resolution);
                output.resolutions.extend(senders.into_iter().map(|sender| (sender, resolution)));
            }
            StoreAction::LogWithheldState { host, size_bytes } => {
                tracing::error!(%host, size_bytes, "the host's state exceeds 1 GiB and is not sent; move VMs off the host");
            }
            StoreAction::LogSlowChanges(changes) => log_slow_changes(&core.node, changes),
            StoreAction::CancelWatches => self.cancel_watches(core),
            StoreAction::TransferLeadership(_) => self.handovers.trigger.notify_one(),
        }
    }
}

/// Returns `None` for one of Raft's own entries.
///
/// # Panics
/// If the entry is not a request that this release knows. Skipping it would make the replicas diverge.
pub(crate) fn decode_request(data: Option<&[u8]>) -> Option<Request> {
    data.map(|data| Request::decode(data).unwrap_or_else(|error| panic!("a committed entry is undecodable: {error}")))
}

impl StateMachine for Machine {
    type Output = (Result<Outcome, Refusal>, ItemResults);

    const FEATURE_LEVEL: u32 = FEATURE_LEVEL;

    const MAX_PREVIEWED_BYTES: usize = MAX_ACCESS_ENTRY_BYTES;

    fn preview_entry(&self, position: usize, data: &[u8]) {
        self.core.write().node.record_stored_entries();
        // `apply` reports an undecodable entry, if it is committed.
        if let (Some(snapshot), Ok(request)) = (self.core.read().node.get_state(), Request::decode(data)) {
            let mut access = self.logged_access.lock();
            let serial_count = access.revoked_serials.len();
            access.record_command(snapshot, position, request.command);
            if access.revoked_serials.len() != serial_count {
                self.endpoint.set_provisional_serials(access.revoked_serials.clone());
            }
        }
    }

    fn is_certificate_revoked(&self, serial: &str) -> bool {
        self.core.read().node.get_state().is_none_or(|state| state.revoked_serials.contains(serial))
    }

    fn record_term(&self, term: u64) {
        if self.summary.read().eras.0 != get_era(Term(term)) {
            self.update(|core, _| core.node.record_raft_term(Term(term)));
        }
    }

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Self::Output> {
        let decode_entry = |entry: &CommittedEntry| {
            entry.data.as_deref().map(Request::decode).transpose().map(|request| (entry.term, request))
        };
        let requests: Vec<_> = match entries.iter().map(decode_entry).collect() {
            Ok(requests) => requests,
            Err(error) => {
                tracing::error!(%error, "cannot decode a log entry; this node leaves the store, and only renews leases");
                self.has_undecodable_entry.store(true, Ordering::Release);
                self.update(|core, now| core.node.handle_raft_status(None, Vec::new(), now));
                // Raft stops when an entry gets no output.
                return Vec::new();
            }
        };
        self.known_keys.insert_digests(requests.iter().flat_map(|(_, it)| it).flat_map(Request::iter_key_digests));
        let (mut outputs, mut garbage) = (Vec::new(), Vec::new());
        let is_large_load = |(_, request): &(u64, Option<Request>)| matches!(request, Some(Request { command: Command::EditBulk(bulk), .. }) if bulk.vms.len() >= MIN_LARGE_LOAD_VM_COUNT);
        let create_catalog = || self.core.read().node.get_state().map(|state| BodyCatalog::new(state));
        let catalog = requests.iter().any(is_large_load).then(create_catalog).flatten();
        self.bodies.serve_catalog_during(catalog, || {
            self.update_in_slices(requests.into_iter(), |core, (term, request), now| {
                let (result, item_results, values) = core.node.apply_entry(Term(term), request, now);
                self.logged_access.lock().applied_count += 1;
                self.watch_last_entry(core);
                outputs.push((result, item_results));
                garbage.push(values);
            });
        });
        if garbage.iter().any(|values| !values.is_empty()) {
            self.runtime.spawn_blocking(move || drop(garbage));
        }
        if self.known_keys.needs_rebuild()
            && let Some(tables) = self.copy_tables()
        {
            self.runtime.spawn_blocking(self.known_keys.start_rebuild(tables));
        }
        outputs
    }

    fn capture_snapshot(&self) -> Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send> {
        let tables = self.copy_tables();
        Box::new(move |writer| tables.ok_or_else(|| io::Error::other("no state is loaded"))?.write_snapshot(writer))
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        let state = State::from(Tables::read_snapshot(reader).map_err(io::Error::other)?);
        self.known_keys.reset_keys(&state);
        self.endpoint.set_revoked_serials(state.revoked_serials.iter().cloned().collect());
        drop(self.update(|core, _| {
            // A snapshot from the leader covers every previewed entry that has committed.
            self.logged_access.lock().created_tokens.clear();
            core.node.restore_state(state)
        }));
        Ok(())
    }
}
