//! Limits the rate at which the relay reads from one host, so that a flood slows only that host's own links.
//!
//! Each message costs time, and a host may spend one second per second. Nothing is dropped: TCP holds the rest back.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::AgentToRelay;
use epochwall_transport::Sender;
use parking_lot::Mutex;

/// How far a host's spending may run ahead of the clock.
const BURST: Duration = Duration::from_secs(2);
const MESSAGE_COST: Duration = Duration::from_micros(100);
/// An `Open` or an `End` can become a log entry, and a `Subscribe` can make the leader send the host's whole state.
const SESSION_MESSAGE_COST: Duration = Duration::from_millis(50);
/// A miss is passed on to a store node.
const FETCH_COST: Duration = Duration::from_micros(500);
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
            AgentToRelay::Open(_) | AgentToRelay::End(_) | AgentToRelay::Subscribe { .. } => SESSION_MESSAGE_COST,
            AgentToRelay::Fetch(_) => FETCH_COST,
            AgentToRelay::Report { .. }
            | AgentToRelay::BodyReceived
            | AgentToRelay::Abandoned(_)
            | AgentToRelay::Ping => MESSAGE_COST,
        };
        self.spend(message_cost + REQUEST_BYTE_COST * size_bytes.saturating_as::<u32>());
    }

    pub fn charge_policy(&self, size_bytes: usize) {
        self.spend(POLICY_BYTE_COST * size_bytes.saturating_as::<u32>());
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
