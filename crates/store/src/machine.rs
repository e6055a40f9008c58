//! Applies committed entries, and carries out the state machine's actions.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochwall_clock::read_authority_clock;
use epochwall_consensus::{CommittedEntry, Consensus, MembershipError, StateMachine};
use epochwall_lease::StoreToWitness;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::{FEATURE_LEVEL, LEVEL_4};
use epochwall_protocol::messages::StoreToRelay;
use epochwall_protocol::{LinkId, Term, Time};
use epochwall_state::command::{Outcome, Refusal, Request};
use epochwall_state::{ItemResults, State, Tables};
use epochwall_store_core::leader::{LeaderConfig, Resolution, WatchId};
use epochwall_store_core::{BodyJob, EFFECT_LOG_LIMIT_BYTES, StoreAction, StoreNode};
use epochwall_transport::{Endpoint, Outbox, Sender, Timer};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use crate::api_certificates::{ApiAccess, is_worse_successor};
use crate::history::read_unix_time_us;
use crate::logged_access::{LoggedAccess, MAX_ACCESS_ENTRY_BYTES};

/// The number of threads that encode and encrypt rule bodies.
const BODY_THREAD_LIMIT: usize = 4;
/// After applying entries for this long, the node sends their effects and lets reports and API calls have the lock.
const APPLY_SLICE: Duration = Duration::from_millis(1);

pub struct Machine {
    pub(crate) core: Mutex<StoreCore>,
    consensus: OnceLock<Consensus<Self>>,
    /// Set at the first entry that this release cannot decode. Skipping it would make the replicas diverge.
    pub(crate) has_undecodable_entry: AtomicBool,
    /// That of the applied state, for proposals that do not lock `core`.
    feature_level: AtomicU32,
    /// Empty once the node has caught up. It is locked after `core`.
    pub(crate) logged_access: Mutex<LoggedAccess>,
    /// When a follower last reached this node's API, or the node was last seen without followers.
    pub(crate) api_reached_at: Mutex<Time>,
    endpoint: Endpoint,
    timer: Timer,
    body_permits: Arc<Semaphore>,
    runtime: Handle,
}

pub(crate) struct StoreCore {
    pub node: StoreNode,
    /// The links from relays and witnesses.
    pub senders: HashMap<LinkId, Sender>,
    pub watchers: HashMap<WatchId, oneshot::Sender<Resolution>>,
    /// Numbers links and watches.
    next_id: u64,
    outbox: Outbox<PeerMessage>,
    timer_deadline: Option<Time>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum PeerMessage {
    Relay(StoreToRelay),
    Witness(StoreToWitness),
}

impl StoreCore {
    pub fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Returns whether the relay on `link` would remove fields that the hosts need.
    fn is_outdated_relay(&self, link: LinkId) -> bool {
        self.requires_extensions() && self.senders.get(&link).is_some_and(|sender| !sender.carries_extensions())
    }

    pub fn requires_extensions(&self) -> bool {
        self.node.get_state().is_some_and(|state| state.get_required_level() >= LEVEL_4)
    }

    fn queue_message(&mut self, link: LinkId, message: PeerMessage) {
        if let Some(sender) = self.senders.get(&link) {
            self.outbox.push_message(sender.clone(), message);
        }
    }
}

impl Machine {
    pub(crate) fn new(config: LeaderConfig, endpoint: Endpoint) -> io::Result<Arc<Self>> {
        let timer = Timer::new()?;
        let core = StoreCore {
            node: StoreNode::new(config, EFFECT_LOG_LIMIT_BYTES),
            senders: HashMap::new(),
            watchers: HashMap::new(),
            next_id: 0,
            outbox: Outbox::default(),
            timer_deadline: None,
        };
        Ok(Arc::new(Self {
            core: Mutex::new(core),
            consensus: OnceLock::new(),
            has_undecodable_entry: AtomicBool::new(false),
            feature_level: AtomicU32::new(0),
            logged_access: Mutex::default(),
            api_reached_at: Mutex::new(read_authority_clock()),
            endpoint,
            timer,
            body_permits: Arc::new(Semaphore::new(BODY_THREAD_LIMIT)),
            runtime: Handle::current(),
        }))
    }

    pub(crate) fn attach_consensus(&self, consensus: Consensus<Self>) {
        self.consensus.get_or_init(|| consensus);
    }

    pub(crate) fn get_feature_level(&self) -> u32 {
        self.feature_level.load(Ordering::Acquire)
    }

    pub(crate) fn encode_request(&self, request: &Request) -> Bytes {
        request.encode_at_level(self.get_feature_level())
    }

    /// Passes an event to the state machine, and carries out what it decides.
    pub(crate) fn update<T>(&self, handle_event: impl FnOnce(&mut StoreCore, Time) -> T) -> T {
        let mut core = self.core.lock();
        let now = read_authority_clock();
        let result = handle_event(&mut core, now);
        self.feature_level.store(core.node.get_state().map_or(0, |state| state.feature_level), Ordering::Release);
        while let Some(action) = core.node.poll_action(now) {
            self.start_action(&mut core, action);
        }
        let deadline = core.node.get_next_deadline();
        self.timer.advance_deadline(&mut core.timer_deadline, deadline, now);
        Outbox::write_messages(&mut core, |core| &mut core.outbox);
        result
    }

    pub(crate) async fn run_timer(self: Arc<Self>) {
        while self.timer.wait_for_expiry().await.is_ok() {
            // Lets waiting reports go first, so that an effect whose confirmation has arrived is not sent again.
            tokio::task::yield_now().await;
            self.update(|core, now| {
                core.timer_deadline = None;
                core.node.handle_timeout(now);
            });
        }
    }

    fn start_action(&self, core: &mut StoreCore, action: StoreAction) {
        match action {
            StoreAction::SendToRelay(link, _) | StoreAction::ServeBody(link, _) if core.is_outdated_relay(link) => {
                core.senders.remove(&link).inspect(|sender| sender.close());
            }
            StoreAction::SendToRelay(link, message) => core.queue_message(link, PeerMessage::Relay(message)),
            StoreAction::SendToWitness(link, message) => core.queue_message(link, PeerMessage::Witness(message)),
            StoreAction::ServeBody(link, job) => {
                if let Some(sender) = core.senders.get(&link) {
                    self.runtime.spawn(serve_body(self.body_permits.clone(), sender.clone(), job));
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
                self.start_action(core, StoreAction::Propose(command));
            }
            StoreAction::Resolve(watch, resolution) => {
                if let Some(watcher) = core.watchers.remove(&watch) {
                    // The caller may have stopped waiting.
                    let _ = watcher.send(resolution);
                }
            }
            StoreAction::LogWithheldState { host, size_bytes } => {
                tracing::error!(%host, size_bytes, "the host's state exceeds 1 GiB and is not sent; move VMs off the host");
            }
            StoreAction::CancelWatches => core.watchers.clear(),
            StoreAction::TransferLeadership(voters) => {
                if let Some(consensus) = self.consensus.get() {
                    let is_sufficient = core.node.get_reach().is_sufficient(core.node.has_embedded_capacity());
                    let access = is_sufficient.then(|| self.get_api_access());
                    self.runtime.spawn(transfer_leadership(consensus.clone(), self.endpoint.clone(), access, voters));
                }
            }
        }
    }
}

async fn serve_body(permits: Arc<Semaphore>, sender: Sender, job: BodyJob) {
    let permit = permits.acquire_owned().await;
    tokio::task::spawn_blocking(move || {
        sender.send_bulk(&job.build_message());
        drop(permit);
    });
}

async fn transfer_leadership(
    consensus: Consensus<Machine>,
    endpoint: Endpoint,
    access: Option<ApiAccess>,
    voters: Vec<Id>,
) {
    for voter in voters {
        if is_worse_successor(&consensus, &endpoint, access, &voter).await {
            continue;
        }
        tracing::warn!(%voter, "another voter reaches more relays or witnesses; transferring the leadership to it");
        if attempt_transfer(&consensus, &voter).await.is_break() {
            return;
        }
    }
}

/// Returns `Continue` if no transfer has started, and another voter may be tried.
pub(crate) async fn attempt_transfer(consensus: &Consensus<Machine>, voter: &Id) -> ControlFlow<()> {
    let Err(error) = consensus.transfer_leadership(Some(voter)).await else { return ControlFlow::Break(()) };
    tracing::warn!(%voter, %error, "the leadership was not transferred");
    match error {
        MembershipError::Lagging(_) | MembershipError::NotVoter(_) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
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
        self.core.lock().node.record_stored_entries();
        // `apply` reports an undecodable entry, if it is committed.
        if let (Some(snapshot), Ok(request)) = (self.core.lock().node.get_state(), Request::decode(data)) {
            let mut access = self.logged_access.lock();
            let serial_count = access.revoked_serials.len();
            access.record_command(snapshot, position, request.command);
            if access.revoked_serials.len() != serial_count {
                self.endpoint.set_provisional_serials(access.revoked_serials.clone());
            }
        }
    }

    fn is_certificate_revoked(&self, serial: &str) -> bool {
        self.core.lock().node.get_state().is_none_or(|state| state.revoked_serials.contains(serial))
    }

    fn record_term(&self, term: u64) {
        self.core.lock().node.record_raft_term(Term(term));
    }

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Self::Output> {
        let _context = self.runtime.enter();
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
        let (mut outputs, mut garbage) = (Vec::new(), Vec::new());
        let mut requests = requests.into_iter();
        while requests.len() > 0 {
            self.update(|core, now| {
                for (term, request) in requests.by_ref() {
                    let (result, item_results, values) = core.node.apply_entry(Term(term), request, now);
                    self.logged_access.lock().applied_count += 1;
                    outputs.push((result, item_results));
                    garbage.push(values);
                    if read_authority_clock() >= now + APPLY_SLICE {
                        break;
                    }
                }
            });
            if requests.len() > 0 {
                // An ordinary unlock would let this thread take the lock again before any waiting one has woken.
                MutexGuard::unlock_fair(self.core.lock());
            }
        }
        if garbage.iter().any(|values| !values.is_empty()) {
            self.runtime.spawn_blocking(move || drop(garbage));
        }
        outputs
    }

    fn capture_snapshot(&self) -> Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send> {
        let tables = self.core.lock().node.get_state().map(|state| Tables::clone(state));
        Box::new(move |writer| tables.ok_or_else(|| io::Error::other("no state is loaded"))?.write_snapshot(writer))
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        let _context = self.runtime.enter();
        let state = State::from(Tables::read_snapshot(reader).map_err(io::Error::other)?);
        self.endpoint.set_revoked_serials(state.revoked_serials.iter().cloned().collect());
        drop(self.update(|core, _| {
            // A snapshot from the leader covers every previewed entry that has committed.
            self.logged_access.lock().created_tokens.clear();
            core.node.restore_state(state)
        }));
        Ok(())
    }
}
