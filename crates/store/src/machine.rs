//! Applies committed entries, and carries out the leader's actions.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use epochwall_consensus::{CommittedEntry, Consensus, StateMachine};
use epochwall_protocol::command::{Outcome, Refusal, Request};
use epochwall_protocol::leader::{Leader, LeaderAction, LeaderConfig, WatchId};
use epochwall_protocol::messages::{Entry, LeaderToRelay};
use epochwall_protocol::replica::{BACKLOG_LIMIT_BYTES, Replica};
use epochwall_protocol::state::{State, Tables};
use epochwall_protocol::{LinkId, Term, Time};
use epochwall_relay::{RelayNode, read_clock};
use epochwall_transport::{Identity, Sender};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub struct Machine {
    pub(crate) config: LeaderConfig,
    pub(crate) core: Mutex<Core>,
    pub(crate) relay: Arc<RelayNode>,
    pub(crate) consensus: OnceLock<Consensus<Self>>,
    runtime: Handle,
}

#[derive(Default)]
pub(crate) struct Core {
    /// `None` until the first snapshot is restored.
    pub replica: Option<Replica>,
    pub leader: Option<Leader>,
    /// The term of the last entry that was applied.
    pub applied_term: Term,
    /// The term in which Raft has elected this node, until its leader state machine starts.
    pub elected_term: Option<Term>,
    pub relay_links: BTreeMap<LinkId, (Identity, Sender)>,
    pub watchers: HashMap<WatchId, oneshot::Sender<bool>>,
    /// Numbers links and watches.
    pub next_id: u64,
    /// The quorum rounds that the leader's last tick asked for.
    pub started_rounds: Vec<u64>,
    outbox: VecDeque<(Sender, LeaderToRelay)>,
    /// One thread at a time writes the outbox, which keeps each link's messages in order.
    is_writing: bool,
}

impl Machine {
    pub(crate) fn new(config: LeaderConfig, relay: Arc<RelayNode>) -> Self {
        Self { config, core: Mutex::default(), relay, consensus: OnceLock::new(), runtime: Handle::current() }
    }

    pub(crate) fn attach_consensus(&self, consensus: Consensus<Self>) {
        self.consensus.get_or_init(|| consensus);
    }

    /// Passes an event to the leader state machine, if this node has one, and carries out what it decides.
    pub(crate) fn update_leader<T>(&self, handle_event: impl FnOnce(&mut Leader, &Replica, Time) -> T) -> Option<T> {
        let mut guard = self.core.lock();
        let core = &mut *guard;
        let result = handle_event(core.leader.as_mut()?, core.replica.as_ref()?, read_clock());
        self.perform_actions(guard);
        Some(result)
    }

    pub(crate) fn perform_actions(&self, mut core: MutexGuard<'_, Core>) {
        let mut proposals = Vec::new();
        while let Some(action) = core.leader.as_mut().and_then(Leader::poll_action) {
            match action {
                LeaderAction::Send(link, message) => {
                    let sender = core.relay_links.get(&link).map(|(_, sender)| sender.clone());
                    core.outbox.extend(sender.map(|sender| (sender, message)));
                }
                LeaderAction::Propose(command) => proposals.push(Request::from(command)),
                LeaderAction::StartQuorumRound(round) => core.started_rounds.push(round),
                LeaderAction::Resolve { watch, is_met } => {
                    core.watchers.remove(&watch).map(|watcher| watcher.send(is_met));
                }
            }
        }
        if let Some(consensus) = self.consensus.get() {
            proposals.iter().for_each(|request| consensus.propose_detached(request.encode()));
        }
        if std::mem::replace(&mut core.is_writing, true) {
            return;
        }
        while !core.outbox.is_empty() {
            let messages = std::mem::take(&mut core.outbox);
            MutexGuard::unlocked(&mut core, || messages.into_iter().for_each(write_message));
        }
        core.is_writing = false;
    }
}

fn write_message((sender, message): (Sender, LeaderToRelay)) {
    match message {
        LeaderToRelay::Entries { .. } => sender.send_bulk(&Some(message)),
        _ => sender.send(&Some(message)),
    }
}

impl StateMachine for Machine {
    type Output = Result<Outcome, Refusal>;

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Self::Output> {
        let _context = self.runtime.enter();
        let entries: Vec<_> = entries.into_iter().map(|CommittedEntry { term, data }| Entry { term, data }).collect();
        let requests: Vec<_> = entries.iter().map(|entry| (entry.term, entry.decode_request())).collect();
        let (mut outputs, mut garbage) = (Vec::with_capacity(entries.len()), Vec::new());
        let mut guard = self.core.lock();
        for (entry, (term, request)) in entries.into_iter().zip(&requests) {
            let core = &mut *guard;
            let replica = core.replica.as_mut().expect("a snapshot is restored before any entry is applied");
            let (output, effects) = replica.apply(entry, request.clone());
            outputs.push(output);
            match &mut core.leader {
                Some(leader) if leader.get_term() == *term => leader.handle_applied(replica, &effects, read_clock()),
                _ => core.stop_leading(),
            }
            core.applied_term = *term;
            garbage.extend(effects.garbage);
        }
        guard.start_leading(self.config);
        if let Core { leader: Some(leader), replica: Some(replica), .. } = &mut *guard {
            leader.feed_urgent_relays(replica, read_clock());
        }
        self.perform_actions(guard);
        self.relay.update(|relay, _| requests.into_iter().for_each(|(term, request)| relay.apply_entry(term, request)));
        if !garbage.is_empty() {
            self.runtime.spawn_blocking(move || drop(garbage));
        }
        outputs
    }

    fn capture_snapshot(&self) -> Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send> {
        let tables = self.core.lock().replica.as_ref().map(|replica| Tables::clone(&replica.state));
        Box::new(move |writer| tables.ok_or_else(|| io::Error::other("no state is loaded"))?.write_snapshot(writer))
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        let state = State::from(Tables::read_snapshot(reader).map_err(io::Error::other)?);
        let relay_state = state.clone();
        let previous = {
            let mut core = self.core.lock();
            core.stop_leading();
            core.replica.replace(Replica::new(state, BACKLOG_LIMIT_BYTES))
        };
        self.relay.update(|relay, _| relay.handle_snapshot(relay_state));
        drop(previous);
        Ok(())
    }
}
