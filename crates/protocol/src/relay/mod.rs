//! A relay: it keeps a replica of the state, streams to each agent what its host needs, and batches the agents'
//! reports and renewals for the leader. Apart from its [witness role](crate::witness), safety needs nothing that it holds.

mod agents;
mod fanout;
mod leases;
mod pacing;
mod subscriber;
mod uplink;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;

use crate::command::Request;
use crate::messages::{Directory, RelayToAgent, RelayToLeader, WitnessReply, WitnessRequest};
use crate::state::{State, Tables, Witness};
use crate::witness::WitnessRole;
use crate::{HistoryId, LinkId, Revision, Term, Time};

/// The interval at which the runtime calls [`Relay::tick`]. It bounds the time for which a report is held back.
pub const TICK_INTERVAL: Duration = Duration::from_millis(5);
/// The runtime replaces a link on which a store node has sent nothing for this long.
pub const STORE_LINK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// Random for each process.
    pub nonce: u64,
    /// Where agents and other relays reach this relay.
    pub address: String,
    pub failure_domain: String,
    /// The agents of this zone prefer this relay.
    pub zone: Option<String>,
    /// The relay runs in a store node, which supplies its replica and its entries.
    pub is_embedded: bool,
}

/// Only a `Hello` must be sent before the actions that follow it.
#[derive(Clone, Debug)]
pub enum RelayAction {
    SendToAgent(LinkId, RelayToAgent),
    CloseAgentLink(LinkId),
    SendToLeader(LinkId, RelayToLeader),
    /// Pass the answer, if any, to [`Relay::handle_witness_reply`].
    AskWitness(Witness, WitnessRequest),
    /// Fetch the state from any store node or relay, retrying until it can be passed to [`Relay::handle_snapshot`]. Its hosts may
    /// be passed to [`Relay::handle_host_table`] first.
    LoadSnapshot,
    SetRevokedSerials(Vec<String>),
}

#[derive(Clone, Debug)]
pub struct Relay {
    config: RelayConfig,
    /// While `is_loading`, it holds at most the hosts, which is enough to renew their leases.
    state: Option<State>,
    is_loading: bool,
    directory: Arc<Directory>,
    uplink: uplink::Uplink,
    agents: BTreeMap<LinkId, agents::AgentLink>,
    links_by_host: BTreeMap<Id, Vec<LinkId>>,
    /// Subscriptions from agents that are ahead of the replica.
    waiting_subscriptions: BTreeMap<LinkId, crate::messages::Subscription>,
    /// None of them can start before the replica has this history and revision.
    next_retry_position: Option<(HistoryId, Revision)>,
    fanout: fanout::Fanout,
    leases: leases::LeaseBatches,
    witness: WitnessRole,
    actions: VecDeque<RelayAction>,
}

impl Relay {
    pub fn new(config: RelayConfig, now: Time) -> Self {
        // The replica needs no leader, so loading it overlaps an election.
        let is_loading = !config.is_embedded;
        Self {
            witness: WitnessRole::new(config.nonce, now),
            config,
            state: None,
            is_loading,
            directory: Arc::default(),
            uplink: uplink::Uplink::default(),
            agents: BTreeMap::new(),
            links_by_host: BTreeMap::new(),
            waiting_subscriptions: BTreeMap::new(),
            next_retry_position: None,
            fanout: fanout::Fanout::default(),
            leases: leases::LeaseBatches::new(now),
            actions: is_loading.then_some(RelayAction::LoadSnapshot).into_iter().collect(),
        }
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        self.actions.pop_front().or_else(|| {
            let reports = self.fanout.take_due_reports()?;
            Some(RelayAction::SendToLeader(self.uplink.link?, RelayToLeader::Reports(reports)))
        })
    }

    /// Returns the most urgent update, followed by any policies that waited for it. An update is built only when it is
    /// polled, and a link has one in flight, so several threads may poll and send in parallel.
    pub fn poll_update(&mut self, now: Time) -> Option<(LinkId, Vec<RelayToAgent>)> {
        self.fanout.take_update(self.state.as_ref()?, now)
    }

    /// Returns an upper bound of the number of updates that [`Self::poll_update`] has ready.
    pub fn count_queued_updates(&self) -> usize {
        self.fanout.count_queued()
    }

    pub fn count_subscribers(&self) -> usize {
        self.fanout.subscriber_count
    }

    /// Returns `None` without a replica.
    pub fn get_revision(&self) -> Option<Revision> {
        self.state.as_ref().filter(|_| !self.is_loading).map(|state| state.revision)
    }

    /// Returns a whole replica for another relay, in constant time. A relay that has no leader, or lacks that leader's
    /// directory, may be far behind or unaware of a revoked certificate, and returns `None`.
    pub fn copy_tables(&self) -> Option<Tables> {
        let (history, term, _) = self.directory.stamp;
        let is_current = self.uplink.link.is_some() && (history, term) == (self.uplink.history, self.uplink.term);
        self.state.as_deref().filter(|_| is_current && !self.is_loading).cloned()
    }

    /// Lists the addresses of the other preferred relays in the directory.
    pub fn list_other_relays(&self) -> impl Iterator<Item = &str> {
        let addresses = self.directory.relays.iter().filter(|relay| relay.is_preferred).map(|relay| &*relay.address);
        addresses.filter(|address| *address != self.config.address)
    }

    pub fn tick(&mut self, now: Time) {
        self.fanout.relay_count = self.directory.relays.iter().filter(|relay| relay.is_preferred).count() as u32;
        self.fanout.tick(now);
        self.send_heartbeat(now);
        self.ask_witnesses(now);
    }

    /// Takes the result of [`Tables::copy_hosts`](crate::state::Tables::copy_hosts). A large state takes longer than a
    /// lease to load, and when many relays restart at once their hosts have nowhere else to renew.
    pub fn handle_host_table(&mut self, state: State) {
        if self.is_loading && self.state.is_none() && state.history >= self.uplink.history {
            self.state = Some(state);
            self.serve_waiting_agents();
        }
    }

    /// Replaces the replica. Subscribers reconnect, because the new one may be of another revision or history.
    pub fn handle_snapshot(&mut self, state: State) {
        if self.state.as_ref().is_some_and(|old| !self.is_loading || old.history != state.history) {
            self.discard_replica();
        }
        self.is_loading = false;
        self.state = Some(state).filter(|state| self.config.is_embedded || state.history >= self.uplink.history);
        self.greet_leader();
        self.serve_waiting_agents();
    }

    fn serve_waiting_agents(&mut self) {
        self.agents.keys().copied().collect::<Vec<_>>().into_iter().for_each(|link| self.send_directory(link));
        self.retry_subscriptions();
    }

    fn retry_subscriptions(&mut self) {
        let position = self.get_position();
        if self.next_retry_position.take_if(|required| position >= Some(*required)).is_none() {
            return;
        }
        for (link, subscription) in std::mem::take(&mut self.waiting_subscriptions) {
            self.subscribe(link, subscription);
        }
    }

    /// Applies the next committed entry.
    pub fn apply_entry(&mut self, term: Term, request: Option<Request>) {
        let Some(state) = &mut self.state else { return };
        let (_, effects) = state.apply(term, request);
        self.fanout.mark_affected(&effects);
        effects.sessions.iter().for_each(|&host| self.announce_session(host));
        self.retry_subscriptions();
    }

    /// Answers another relay, or this one, whose leader is unreachable.
    pub fn handle_witness_request(&mut self, request: &WitnessRequest, now: Time) -> Option<WitnessReply> {
        self.witness.handle_request(request, now)
    }

    fn discard_replica(&mut self) {
        self.state = None;
        for link in self.agents.keys().copied().collect::<Vec<_>>() {
            self.close_agent_link(link);
        }
        self.fanout = fanout::Fanout::default();
        self.leases.clear();
    }

    fn send_to_agent(&mut self, link: LinkId, message: RelayToAgent) {
        self.actions.push_back(RelayAction::SendToAgent(link, message));
    }

    fn send_to_leader(&mut self, message: RelayToLeader) {
        self.actions.extend(self.uplink.link.map(|link| RelayAction::SendToLeader(link, message)));
    }
}
