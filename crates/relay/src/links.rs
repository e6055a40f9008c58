//! Reads the links to agents, store nodes and other relays.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::LinkId;
use epochwall_protocol::messages::{AgentToRelay, LeaderToRelay, WitnessRequest};
use epochwall_protocol::relay::STORE_LINK_TIMEOUT;
use epochwall_transport::{Backoff, ExpectedPeer, Link, Role, TransportError, decode, services};
use tokio::time::timeout;

use crate::RelayNode;
use crate::throttle::Throttle;

/// The interval at which a store node sends `None` on each link of the [leader](services::LEADER) service.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
const RECONNECT_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(300));
pub(crate) const ANY_STORE: ExpectedPeer = ExpectedPeer::with_roles(&[Role::Store]);

impl RelayNode {
    pub(crate) async fn serve_agent(self: Arc<Self>, mut link: Link) {
        let (id, host) = (self.register_link(link.sender.clone()), link.peer.id.clone());
        let throttle = self.register_throttle(id, host.clone());
        self.update(|relay, _| relay.handle_agent_link_opened(id, host.clone()));
        let error = self.read_agent_link(id, &mut link, &throttle).await.err();
        tracing::debug!(%host, ?error, "agent link closed");
        self.update(|relay, _| relay.handle_agent_link_closed(id));
        self.unregister_link(id);
    }

    async fn read_agent_link(self: &Arc<Self>, id: LinkId, link: &mut Link, throttle: &Throttle) -> anyhow::Result<()> {
        while throttle.wait_until_readable(&link.sender).await {
            let encoded = link.receiver.receive_encoded().await?;
            let message = decode(&encoded)?;
            throttle.charge_request(&message, encoded.len());
            if matches!(message, AgentToRelay::Report { .. }) {
                self.queue_report(id, message);
                continue;
            }
            let is_fetch = matches!(message, AgentToRelay::Fetch { .. });
            self.update(|relay, now| relay.handle_agent_message(id, message, now));
            // One read can hold thousands of fetches, and each encodes a whole policy.
            if is_fetch {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    pub(crate) async fn serve_witness_requests(self: Arc<Self>, mut link: Link) {
        while let Ok(request) = link.receiver.receive::<WitnessRequest>().await {
            link.sender.send(&self.update(|relay, now| relay.handle_witness_request(&request, now)));
        }
    }

    pub(crate) async fn follow_store(self: Arc<Self>, address: String) {
        let mut backoff = Backoff::new(RECONNECT_DELAY_RANGE.0, RECONNECT_DELAY_RANGE.1);
        let mut is_failure_logged = false;
        loop {
            let connection = timeout(STORE_LINK_TIMEOUT, self.connect_to_store(&address));
            let error = match connection.await {
                Ok(Ok(link)) => {
                    (is_failure_logged, ()) = (false, backoff.reset());
                    self.read_store_link(link).await
                }
                Ok(Err(error)) => error.into(),
                Err(elapsed) => elapsed.into(),
            };
            if !std::mem::replace(&mut is_failure_logged, true) {
                tracing::warn!(address, %error, "no link to store node; retrying");
            }
            backoff.wait().await;
        }
    }

    async fn connect_to_store(&self, address: &str) -> Result<Link, TransportError> {
        match self.endpoint.connect(address, services::LEADER, ANY_STORE).await {
            Err(error) if error.is_service_missing() => {
                self.endpoint.connect(address, services::LEADER_V1, ANY_STORE).await
            }
            result => result,
        }
    }

    async fn read_store_link(self: &Arc<Self>, Link { peer, sender, mut receiver, .. }: Link) -> anyhow::Error {
        let link = self.register_link(sender);
        let error = loop {
            match timeout(STORE_LINK_TIMEOUT, receiver.receive::<Option<LeaderToRelay>>()).await {
                Ok(Ok(Some(message))) => {
                    if let LeaderToRelay::Leading { term, .. } = message {
                        tracing::info!(leader = %peer.id, term, "store node announced its leadership");
                    }
                    self.update(|relay, now| relay.handle_leader_message(link, message, now));
                }
                Ok(Ok(None)) => {}
                Ok(Err(error)) => break error.into(),
                Err(elapsed) => break elapsed.into(),
            }
        };
        self.update(|relay, _| relay.handle_store_link_closed(link));
        self.unregister_link(link);
        error
    }
}
