//! Limits the rate at which the relay reads from one host, so that a flood slows only that host's own links.
//!
//! Each message costs time, and a host may spend one second per second. Nothing is dropped: TCP holds the rest back.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::AgentToRelay;
use epochwall_relay_core::is_body_found;
use epochwall_transport::Sender;
use parking_lot::Mutex;

/// How far a host's spending may run ahead of the clock.
const BURST: Duration = Duration::from_secs(2);
const MESSAGE_COST: Duration = Duration::from_micros(100);
/// An `Open` or an `End` can become a log entry, and a `Subscribe` can make the leader send the host's whole state. A
/// directory can be as large.
const SESSION_MESSAGE_COST: Duration = Duration::from_millis(50);
/// A miss is passed on to a store node.
const FETCH_COST: Duration = Duration::from_micros(500);
/// What a fetch and its receipt cost once the body is found. Only the key of an announced version finds one, and a repeat
/// is served from the cache.
const FOUND_BODY_COST: Duration = Duration::from_micros(40);
/// Reports are passed on to the leader, on the link that carries every host's.
const REQUEST_BYTE_COST: Duration = Duration::from_nanos(125);
const POLICY_BYTE_COST: Duration = Duration::from_nanos(16);
/// A link with more unsent replies than this is not read until they are sent.
const UNSENT_LIMIT_BYTES: usize = 32 << 20;
/// A waiting link notices within this time that it was closed.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Shared by all of a host's links, and kept when they close, so that reconnecting gains nothing.
#[derive(Default)]
pub(crate) struct Throttle {
    budget: Mutex<RateLimiter>,
}

impl Throttle {
    pub fn charge_request(&self, message: &AgentToRelay, size_bytes: usize) {
        let message_cost = match message {
            AgentToRelay::Open(_)
            | AgentToRelay::End(_)
            | AgentToRelay::Subscribe { .. }
            | AgentToRelay::FetchDirectory => SESSION_MESSAGE_COST,
            AgentToRelay::Fetch(_) => FETCH_COST,
            AgentToRelay::Report { .. }
            | AgentToRelay::BodyReceived
            | AgentToRelay::Abandoned(_)
            | AgentToRelay::Ping => MESSAGE_COST,
        };
        self.spend(message_cost + REQUEST_BYTE_COST * size_bytes.saturating_as::<u32>());
    }

    /// `encoded` answers a fetch of this host.
    pub fn charge_body(&self, encoded: &[u8]) {
        self.spend(POLICY_BYTE_COST * encoded.len().saturating_as::<u32>());
        if is_body_found(encoded) {
            self.budget.lock().refund(FETCH_COST + MESSAGE_COST - FOUND_BODY_COST);
        }
    }

    fn spend(&self, cost: Duration) {
        self.budget.lock().charge(cost, read_authority_clock());
    }

    /// Waits until the link of `sender` may be read. Returns false if it closed during the wait.
    pub async fn wait_until_readable(&self, sender: &Sender) -> bool {
        if sender.get_queued_bytes() > UNSENT_LIMIT_BYTES && sender.wait_until_drained().await.is_err() {
            return false;
        }
        while let Some(delay) = self.get_delay() {
            tokio::time::sleep(delay.min(POLL_INTERVAL)).await;
            if sender.is_closed() {
                return false;
            }
        }
        true
    }

    fn get_delay(&self) -> Option<Duration> {
        self.budget.lock().get_debt(read_authority_clock()).checked_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::Revision;
    use epochwall_protocol::content::{Content, DependencyId};
    use epochwall_protocol::messages::{Body, BodyKey, RelayToAgent};
    use epochwall_transport::encode;

    use super::*;

    /// Exceeds the duration of the test, so that the clock pays for nothing.
    const INITIAL_DEBT: Duration = Duration::from_secs(3_600);

    /// Returns what 10,000 fetches that are answered with `content` cost.
    fn measure_fetch_cost(content: Option<Content>) -> Duration {
        let key = BodyKey { id: DependencyId::Set("acme.set".parse().unwrap()), revision: Revision(1), token: [0; 16] };
        let fetch = AgentToRelay::Fetch(key.clone());
        let answer = encode(&RelayToAgent::Body(Body {
            key,
            rules: content.map(|content| (Revision(1), content)),
            revocations: Default::default(),
        }));
        let throttle = Throttle::default();
        throttle.spend(INITIAL_DEBT);
        let initial_debt = throttle.budget.lock().get_debt(Duration::ZERO);
        for _ in 0..10_000 {
            throttle.charge_request(&fetch, encode(&fetch).len());
            throttle.charge_body(&answer);
            throttle.charge_request(&AgentToRelay::BodyReceived, 1);
        }
        throttle.budget.lock().get_debt(Duration::ZERO) - initial_debt
    }

    #[test]
    fn default_quota_of_sets_fits_in_the_burst_and_as_many_refusals_do_not() {
        let found_cost = measure_fetch_cost(Some(Content::Addresses(Default::default())));
        assert!((FOUND_BODY_COST * 10_000..BURST).contains(&found_cost), "{found_cost:?}");
        assert!(measure_fetch_cost(None) >= FETCH_COST * 10_000);
    }
}
