//! Drives the state machine's timer, and reads the witnesses' datagrams.
//!
//! In the steady state the answers to a renewal wait in the socket until the next deadline, which saves their wake-ups.

use std::sync::Arc;

use epochwall_protocol::Time;

use crate::{AgentCore, AgentNode};

impl AgentNode {
    pub(crate) async fn run_timer(self: Arc<Self>) {
        while self.timer.wait_for_expiry().await.is_ok() {
            // Lets waiting messages go first, so that a link whose answer has arrived does not time out.
            tokio::task::yield_now().await;
            self.core.lock().deadline = None;
            self.update(|_, _| ());
        }
    }

    pub(crate) async fn read_prompt_datagrams(self: Arc<Self>) {
        loop {
            self.prompt_datagrams_needed.notified().await;
            while self.read(|agent, now| agent.needs_prompt_datagrams(now)) {
                self.lease_socket.wait_readable().await;
                self.update(|_, _| ());
            }
        }
    }

    /// Runs before every event, because a link with a backlog of messages leaves the tasks above no turn. Handling those
    /// messages also repeats the renewal, which keeps moving the timer.
    pub(crate) fn read_due_datagrams(&self, core: &mut AgentCore, now: Time) {
        let (agent, is_due) = (&mut core.agent, core.deadline.is_none_or(|deadline| now >= deadline));
        if is_due || agent.needs_prompt_datagrams(now) {
            self.lease_socket.receive_all(|datagram| agent.handle_lease_datagram(datagram, now));
            agent.handle_timeout(now);
        }
    }
}
