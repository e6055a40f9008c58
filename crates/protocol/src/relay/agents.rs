//! The links from agents. The host that a link speaks for comes from its certificate, never from a message.

use std::time::Duration;

use epochwall_policy::Id;

use super::subscriber::Subscriber;
use super::{Relay, RelayAction};
use crate::command::SessionRequest;
use crate::lineage::{Era, Position};
use crate::messages::{AgentToRelay, Cursor, RelayToAgent, RelayToLeader, Renewal, Report, SessionKey, Subscription};
use crate::{HistoryId, HostIndex, LinkId, Revision, Term, Time};

/// A host's oldest link is closed when it has more than this many.
const LINKS_PER_HOST_LIMIT: usize = 8;
/// Bounds the size of the log entry that an agent can cause.
const SESSION_REQUEST_LIMIT_BYTES: usize = 1024;

#[derive(Clone, Debug)]
pub(super) struct AgentLink {
    host_id: Id,
    /// Known once the link has named a session.
    host: Option<HostIndex>,
    /// The session that the link last named.
    session: Option<SessionKey>,
    /// The nonce of the session that the agent is waiting for.
    requested_nonce: Option<[u8; 32]>,
    /// The address of the agent's primary relay, if this link is its standby.
    primary: Option<String>,
    directory_stamp: Option<(HistoryId, Term, u64)>,
}

impl Relay {
    pub fn handle_agent_link_opened(&mut self, link: LinkId, host_id: Id) {
        let links = self.links_by_host.entry(host_id.clone()).or_default();
        links.push(link);
        let surplus_link = (links.len() > LINKS_PER_HOST_LIMIT).then(|| links[0]);
        let agent = AgentLink {
            host_id,
            host: None,
            session: None,
            requested_nonce: None,
            primary: None,
            directory_stamp: None,
        };
        self.agents.insert(link, agent);
        self.send_directory(link);
        surplus_link.into_iter().for_each(|oldest| self.close_agent_link(oldest));
    }

    pub fn handle_agent_link_closed(&mut self, link: LinkId) {
        self.unsubscribe(link);
        let Some(agent) = self.agents.remove(&link) else { return };
        let links = self.links_by_host.get_mut(&agent.host_id).expect("every agent link is indexed");
        links.retain(|&other| other != link);
        if links.is_empty() {
            self.links_by_host.remove(&agent.host_id);
        }
    }

    pub fn handle_agent_message(&mut self, link: LinkId, message: AgentToRelay, now: Time) {
        let Some(agent) = self.agents.get_mut(&link) else { return };
        match message {
            AgentToRelay::Open(request) => self.request_session(link, request),
            AgentToRelay::Subscribe(subscription) => {
                agent.primary = None;
                self.unsubscribe(link);
                self.subscribe(link, subscription);
            }
            AgentToRelay::Standby { primary } => {
                agent.primary = Some(primary);
                self.unsubscribe(link);
                self.send_directory(link);
            }
            AgentToRelay::Renew { sent_at, generation, cursor, report } => {
                if let Some(host) = self.check_position(link, report.session, report.era, report.received) {
                    self.leases.enqueue(link, sent_at, Renewal { host, session: report.session.id, generation });
                    self.handle_report(link, host, (cursor, report), false, now);
                }
            }
            AgentToRelay::Report { cursor, report } => {
                if let Some(host) = self.check_position(link, report.session, report.era, report.received) {
                    self.handle_report(link, host, (cursor, report), true, now);
                }
            }
            AgentToRelay::Fetch { policy } => {
                let subscriber = agent.host.and_then(|host| self.fanout.find_subscriber(host, link));
                let reply = subscriber.zip(self.state.as_ref()).and_then(|(to, state)| to.fetch_policy(state, policy));
                self.actions.extend(reply.map(|reply| RelayAction::SendToAgent(link, reply)));
            }
            AgentToRelay::Abandoned { position, lease } => {
                let host = agent.host_id.clone();
                if self
                    .state
                    .as_ref()
                    .is_some_and(|state| position.history != state.history || state.is_divergent(position))
                {
                    self.send_to_leader(RelayToLeader::HostPosition { host, position, lease });
                }
            }
            AgentToRelay::End(session) => {
                if let Some(host) = self.check_session(link, session) {
                    self.send_to_leader(RelayToLeader::End { host, session });
                }
            }
        }
    }

    pub(super) fn close_agent_link(&mut self, link: LinkId) {
        self.handle_agent_link_closed(link);
        self.actions.push_back(RelayAction::CloseAgentLink(link));
    }

    fn handle_report(
        &mut self,
        link: LinkId,
        host: HostIndex,
        (cursor, report): (Cursor, Report),
        is_awaited: bool,
        now: Time,
    ) {
        // The leader feeds first the relay that a host's reports come from, so a standby link forwards none.
        if self.fanout.find_subscriber(host, link).is_some_and(|to| to.session == report.session) {
            self.fanout.handle_report(host, cursor, report, is_awaited, now);
        }
    }

    fn request_session(&mut self, link: LinkId, request: SessionRequest) {
        let size_bytes =
            request.failure_domain.len() + request.handoff_address.len() + size_of_val(&*request.abandoned_secrets);
        if size_bytes > SESSION_REQUEST_LIMIT_BYTES {
            return self.close_agent_link(link);
        }
        let agent = self.agents.get_mut(&link).expect("the caller found the link");
        agent.requested_nonce = Some(request.nonce);
        let host = agent.host_id.clone();
        if !self.announce_opening(link) {
            self.send_to_leader(RelayToLeader::Open { host, request });
        }
    }

    /// Tells each link of `host` that the session that it requested has opened, or that the one it named has ended.
    pub(super) fn announce_session(&mut self, host: HostIndex) {
        let links = self.state.as_ref().and_then(|state| self.links_by_host.get(&state.get_host(host).id));
        for link in links.cloned().unwrap_or_default() {
            if let Some(session) = self.agents[&link].session {
                self.check_session(link, session);
            }
            self.announce_opening(link);
        }
    }

    /// Returns whether the requested session is live.
    fn announce_opening(&mut self, link: LinkId) -> bool {
        let (Some(state), Some(agent)) = (&self.state, self.agents.get_mut(&link)) else { return false };
        let live = state.find_host(agent.host_id.as_str()).and_then(|host| state.get_host(host).session.as_ref());
        let Some(live) = live.filter(|live| Some(live.nonce) == agent.requested_nonce) else { return false };
        agent.requested_nonce = None;
        let session = SessionKey { history: state.history, id: live.id };
        let (nonce, lease, generation) = (live.nonce, live.lease, live.witness_generation);
        self.send_to_agent(link, RelayToAgent::Opened { nonce, session, lease, generation });
        true
    }

    /// Like [`Self::check_session`]. A host that holds entries which the replica's log lacks is reported, and not served.
    fn check_position(&mut self, link: LinkId, session: SessionKey, era: Era, revision: Revision) -> Option<HostIndex> {
        let position = Position { history: session.history, era, revision };
        if !self.state.as_ref()?.is_divergent(position) {
            return self.check_session(link, session);
        }
        let host = self.agents.get(&link)?.host_id.clone();
        self.send_to_leader(RelayToLeader::HostPosition { host, position, lease: Duration::ZERO });
        None
    }

    /// Returns the link's host if `session` is live in the replica. Tells the agent if the session has ended.
    fn check_session(&mut self, link: LinkId, session: SessionKey) -> Option<HostIndex> {
        let (state, agent) = (self.state.as_ref()?, self.agents.get_mut(&link)?);
        agent.host = agent.host.or_else(|| state.find_host(agent.host_id.as_str()));
        agent.session = Some(session);
        let live_id = agent.host.and_then(|host| state.get_session_id(host));
        if session.history == state.history && live_id == Some(session.id) {
            return agent.host;
        }
        if (session.history, session.id) <= (state.history, state.revision) {
            agent.session = None;
            if let Some(host) = agent.host
                && self.fanout.find_subscriber(host, link).is_some_and(|to| to.session == session)
            {
                self.fanout.remove_subscriber(host);
            }
            self.send_to_agent(link, RelayToAgent::Ended(session));
        }
        None
    }

    pub(super) fn subscribe(&mut self, link: LinkId, subscription: Subscription) {
        let required = (subscription.session.history, subscription.revision.max(subscription.session.id));
        if self.get_position() < Some(required) {
            self.waiting_subscriptions.insert(link, subscription);
            self.next_retry_position = Some(self.next_retry_position.map_or(required, |other| other.min(required)));
        } else if let Some(host) =
            self.check_position(link, subscription.session, subscription.era, subscription.revision)
        {
            self.fanout.add_subscriber(host, Subscriber::new(link, subscription));
        }
    }

    fn unsubscribe(&mut self, link: LinkId) {
        self.waiting_subscriptions.remove(&link);
        if let Some(host) = self.agents.get(&link).and_then(|agent| agent.host)
            && self.fanout.find_subscriber(host, link).is_some()
        {
            self.fanout.remove_subscriber(host);
        }
    }

    /// Sends the directory at once to the agents whose primary relay has left it. The others get it with their next lease.
    pub(super) fn alert_standby_links(&mut self) {
        let is_lost = |primary: &String| self.directory.relays.iter().all(|relay| relay.address != *primary);
        let agents = self.agents.iter().filter(|(_, agent)| agent.primary.as_ref().is_some_and(is_lost));
        for link in agents.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.send_directory(link);
        }
    }

    /// Does nothing if the link already has the current directory. An agent takes the first one to mean that the relay can
    /// renew its lease, so without any state the link waits, which is cheaper than another handshake.
    pub(super) fn send_directory(&mut self, link: LinkId) {
        let stamp = self.state.as_ref().map(|_| self.directory.stamp);
        if let Some(agent) = self.agents.get_mut(&link).filter(|agent| agent.directory_stamp != stamp) {
            agent.directory_stamp = stamp;
            self.send_to_agent(link, RelayToAgent::Directory(self.directory.clone()));
        }
    }
}
