//! Drives the state machine's timer, and reads the witnesses' datagrams.
//!
//! In the steady state the answers to a renewal wait in the socket until the next deadline, which saves their wake-ups.

use std::sync::Arc;
use std::time::Duration;

use epochwall_agent_core::Agent;
use epochwall_clock::read_lease_clock;
use epochwall_protocol::Time;

use crate::{AgentNode, Index};

/// An expiry that is handled within this time has followed no stall, so it needs no second look at the sockets.
const PROMPT_EXPIRY_LIMIT: Duration = Duration::from_millis(2);

impl AgentNode {
    pub(crate) async fn run_timer(self: Arc<Self>) {
        while self.timer.wait_for_expiry().await.is_ok() {
            // Lets waiting messages go first, so that a link whose answer has arrived does not time out.
            let deadline = self.core.lock().deadline;
            if deadline.is_none_or(|deadline| read_lease_clock() > deadline + PROMPT_EXPIRY_LIMIT) {
                tokio::task::yield_now().await;
            }
            self.core.lock().deadline = None;
            self.handle_timeout();
        }
    }

    pub(crate) async fn read_prompt_datagrams(self: Arc<Self>) {
        loop {
            self.prompt_datagrams_needed.notified().await;
            while self.read(|agent, now| agent.needs_prompt_datagrams(now)) {
                self.lease_socket.wait_readable().await;
                self.handle_timeout();
            }
        }
    }

    /// Like [`Self::update`], for a task whose backlog of events leaves the tasks above no turn. Handling those events also
    /// repeats the renewal, which keeps moving the timer.
    pub(crate) fn update_after_datagrams(self: &Arc<Self>, handle_event: impl FnOnce(&mut Agent<Index>, Time)) {
        self.update(|agent, now| {
            if now >= agent.get_next_deadline() || agent.needs_prompt_datagrams(now) {
                self.read_datagrams(agent, now);
            }
            handle_event(agent, now);
        });
    }

    fn handle_timeout(self: &Arc<Self>) {
        self.update(|agent, now| self.read_datagrams(agent, now));
    }

    fn read_datagrams(&self, agent: &mut Agent<Index>, now: Time) {
        self.lease_socket.receive_all(|datagram| agent.handle_lease_datagram(datagram, read_lease_clock()));
        agent.handle_timeout(now);
    }
}
