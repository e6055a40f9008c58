//! Links to the witnesses. They exist only while the leader does not answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::{WitnessReply, WitnessRequest};
use epochwall_protocol::state::Witness;
use epochwall_transport::{ExpectedPeer, Role, services};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use crate::RelayNode;

/// Further requests are dropped. Their agents repeat them.
const QUEUE_LENGTH: usize = 64;
/// A link is closed when the witness has sent nothing for this long. The next request opens another.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct WitnessClients {
    queues: HashMap<(Id, String), mpsc::Sender<WitnessRequest>>,
}

impl WitnessClients {
    pub fn send_request(&mut self, node: &Arc<RelayNode>, witness: Witness, request: WitnessRequest) {
        self.queues.retain(|_, queue| !queue.is_closed());
        let queue = self.queues.entry((witness.id.clone(), witness.address.clone())).or_insert_with(|| {
            let (queue, requests) = mpsc::channel(QUEUE_LENGTH);
            let node = node.clone();
            node.runtime.clone().spawn(async move {
                if let Err(error) = exchange_messages(&node, &witness, requests).await {
                    tracing::debug!(witness = %witness.id, %error, "witness link failed");
                }
            });
            queue
        });
        let _ = queue.try_send(request);
    }
}

async fn exchange_messages(
    node: &Arc<RelayNode>,
    witness: &Witness,
    mut requests: mpsc::Receiver<WitnessRequest>,
) -> anyhow::Result<()> {
    let expected = ExpectedPeer::with_id(Role::Relay, witness.id.clone());
    let mut link =
        timeout(SILENCE_TIMEOUT, node.endpoint.connect(&witness.address, services::WITNESS, expected)).await??;
    let mut deadline = Instant::now() + SILENCE_TIMEOUT;
    loop {
        tokio::select! {
            biased;
            reply = link.receiver.receive::<Option<WitnessReply>>() => {
                reply?.iter().for_each(|reply| node.update(|relay, _| relay.handle_witness_reply(&witness.id, reply)));
                deadline = Instant::now() + SILENCE_TIMEOUT;
            }
            () = sleep_until(deadline) => return Ok(()),
            Some(request) = requests.recv() => link.sender.send(&request),
        }
    }
}
