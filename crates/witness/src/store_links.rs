//! Keeps a link to every store node. Nothing that happens on a link stops the witness from approving.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_lease::{STATUS_INTERVAL, StoreToWitness, WitnessPhase, WitnessToStore};
use epochwall_transport::{Backoff, Endpoint, ExpectedPeer, Link, Role, services};
use tokio::task::JoinHandle;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Shared;

/// A store node answers every status, so a link that is silent for this long is replaced.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// Fences wait for the link to a restarted leader.
const MAX_RECONNECTION_DELAY: Duration = Duration::from_millis(200);
const ANY_STORE: ExpectedPeer = ExpectedPeer::with_roles(&[Role::Store]);

pub(crate) async fn maintain_links(shared: Arc<Shared>, endpoint: Endpoint) {
    if let Some(file) = &shared.record_file {
        tokio::spawn(file.write_views());
    }
    let mut tasks: BTreeMap<String, JoinHandle<()>> = BTreeMap::new();
    while !shared.is_stopping() {
        let addresses = shared.list_store_addresses();
        tasks.extract_if(.., |address, _| !addresses.contains(address)).for_each(|(_, task)| task.abort());
        for address in addresses {
            let start_task =
                |address: &String| tokio::spawn(connect_to_store(shared.clone(), endpoint.clone(), address.clone()));
            tasks.entry(address).or_insert_with_key(start_task);
        }
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

async fn connect_to_store(shared: Arc<Shared>, endpoint: Endpoint, address: String) {
    let mut backoff = Backoff::new(Duration::from_millis(20), MAX_RECONNECTION_DELAY);
    let mut logged_reason = String::new();
    loop {
        let attempted_at = Instant::now();
        let reason = match endpoint.connect(&address, services::WITNESS_FEED, ANY_STORE).await {
            Ok(link) => {
                let reason = serve_link(&shared, &endpoint, link).await;
                if attempted_at.elapsed() > LINK_TIMEOUT {
                    backoff.reset();
                    logged_reason.clear();
                }
                reason
            }
            Err(error) => error.to_string(),
        };
        if reason != logged_reason {
            tracing::warn!(address, reason, "the witness has no link to a store node");
            logged_reason = reason;
        }
        backoff.wait().await;
    }
}

/// Returns why the link ended.
async fn serve_link(shared: &Shared, endpoint: &Endpoint, Link { sender, mut receiver, .. }: Link) -> String {
    let _token = shared.link_token.clone();
    let mut ticks = interval(STATUS_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silence = Duration::ZERO;
    // The store node sends nothing before the first status.
    while silence < LINK_TIMEOUT {
        let reply = tokio::select! {
            _ = ticks.tick() => {
                silence += STATUS_INTERVAL;
                Some(WitnessToStore::Status(shared.witness.lock().get_status(read_authority_clock())))
            }
            message = receiver.receive() => {
                silence = Duration::ZERO;
                match message {
                    Ok(message) => handle_message(shared, endpoint, &message),
                    Err(error) => return error.to_string(),
                }
            }
        };
        if let Some(reply) = reply {
            sender.send(&reply);
        }
    }
    format!("no message for {LINK_TIMEOUT:?}")
}

fn handle_message(shared: &Shared, endpoint: &Endpoint, message: &StoreToWitness) -> Option<WitnessToStore> {
    match message {
        StoreToWitness::RevokedSerials(serials) => endpoint.set_revoked_serials(serials.iter().cloned().collect()),
        StoreToWitness::Refusal(Some(reason)) => tracing::error!("the store refuses this witness: {reason}"),
        _ => {}
    }
    let mut witness = shared.witness.lock();
    let old_phase = witness.get_phase();
    let reply = witness.handle_message(message, read_authority_clock());
    let phase = witness.get_phase();
    if let Some((file, view)) = shared.record_file.as_ref().zip(witness.record.as_ref()) {
        file.set_view(view);
    }
    drop(witness);
    if phase != old_phase {
        log_phase(phase);
    }
    reply
}

fn log_phase(phase: WitnessPhase) {
    match phase {
        WitnessPhase::Active => tracing::info!("the witness is registered"),
        WitnessPhase::Superseded => {
            tracing::error!(
                "another process has registered with this witness's id; this one approves no more renewals"
            );
        }
        WitnessPhase::Starting | WitnessPhase::Registering { .. } => {}
    }
}
