//! Starts and describes a port's adoption of the connections of a running guest.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use az::SaturatingAs;
use epochwall_client::local::{AdoptionStatus, MAX_ADOPTION_MS};
use epochwall_datapath::{AdoptionError, Datapath, PortId};
use epochwall_policy::Id;

/// Covers the difference between the timer's clock and the table's.
const RELEASE_DELAY_DIVISOR: u32 = 8;

fn get_nic(id: &PortId) -> Option<&str> {
    id.nic.as_ref().map(Id::as_str)
}

pub(super) fn parse_period(milliseconds: u64) -> anyhow::Result<Duration> {
    ensure!(
        (1..=MAX_ADOPTION_MS).contains(&milliseconds),
        "the period of --adopt-connections is {milliseconds} ms; use 1 ms to 24 hours"
    );
    Ok(Duration::from_millis(milliseconds))
}

pub(super) fn describe_refusal(id: &PortId, error: AdoptionError) -> anyhow::Error {
    let remedy = match error {
        AdoptionError::GateClosed => "place the VM first",
        AdoptionError::NotFirstPort | AdoptionError::HasEvictions => "omit --adopt-connections",
    };
    anyhow::anyhow!("VM {id} cannot adopt connections, because {error}; {remedy}")
}

/// Attaches the port with `attach`. If there is a `period`, the port adopts connections from its first frame.
pub(super) async fn attach_with_adoption(
    datapath: &Datapath,
    id: &PortId,
    period: Option<Duration>,
    attach: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let Some(period) = period else { return attach.await };
    let gate = datapath.get_gate(id.vm.as_str()).ok_or_else(|| describe_refusal(id, AdoptionError::GateClosed))?;
    let (start_gate, start_id) = (gate.clone(), id.clone());
    let start = move || start_gate.connections.start_adoption(&start_gate, get_nic(&start_id), period);
    let result = tokio::task::spawn_blocking(start).await.context("cannot start the adoption")?;
    result.map_err(|error| describe_refusal(id, error))?;
    attach.await.inspect_err(|_| gate.connections.cancel_adoption(&gate, get_nic(id)))?;
    let table = Arc::downgrade(&gate.connections);
    tokio::spawn(async move {
        tokio::time::sleep(period + period / RELEASE_DELAY_DIVISOR + Duration::from_secs(1)).await;
        tokio::task::spawn_blocking(move || table.upgrade().inspect(|table| table.free_ended_adoptions()));
    });
    Ok(())
}

pub(super) fn record_detachment(datapath: &Datapath, id: &PortId) {
    datapath.get_gate(id.vm.as_str()).iter().for_each(|gate| gate.connections.record_detachment(gate, get_nic(id)));
}

pub(super) fn get_status(datapath: &Datapath, id: &PortId) -> Option<AdoptionStatus> {
    let gate = datapath.get_gate(id.vm.as_str())?;
    let status = gate.connections.get_adoption_status(&gate, get_nic(id))?;
    let remaining_ms = status.remaining_time.as_millis().saturating_as();
    Some(AdoptionStatus { remaining_ms, adopted_connections: status.adopted_count })
}
