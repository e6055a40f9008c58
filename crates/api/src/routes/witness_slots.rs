//! The witness slots.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    Change, RefusedWitness, WitnessReplacement, WitnessSlot, WitnessSlotChange, WitnessSlots, WitnessSlotsState,
};
use epochwall_lease::{LeaseCommand, SlotCommand, SlotList, SlotState, WitnessRefusal};
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::Member;
use epochwall_state::State;
use epochwall_state::command::Command;

use super::access::commit_setting;
use crate::call::{Call, CallExtension};
use crate::error::{ApiError, Result};
use crate::parameters::PathId;

/// Replaces the witness slots. The new witnesses form a set once every voter has stored the change.
///
/// The caller asserts that no earlier image of a voter's disk will ever run. A recovery from such an image would not
/// fence the new witnesses, so a host could go on forwarding under old rules. Backups are not affected.
#[utoipa::path(put, path = "/v1/cluster/witness-slots", tag = "cluster", request_body = WitnessSlotChange,
    responses((status = 200, description = "The slots are committed.", body = Change)))]
pub async fn set_witness_slots(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let WitnessSlotChange { slots, are_old_images_destroyed } = call.parse_body().await?;
    if !are_old_images_destroyed {
        return Err(ApiError::invalid(
            "are_old_images_destroyed is false; destroy every image of a voter's disk first",
        ));
    }
    let store_ids = Vec::from_iter(
        call.api.store.get_consensus().watch_status().borrow().members.iter().map(|member| member.id.clone()),
    );
    let witnesses = slots.into_iter().map(|slot| (slot.id, slot.address)).collect();
    let slots = SlotList::new(witnesses, &store_ids).map_err(ApiError::invalid)?;
    call.read_state(require_slot_support).await?;
    commit_slot_command(&call, SlotCommand::Change(slots)).await
}

/// Lets another machine take over a witness's slot, at any address, one lease after this call.
///
/// The caller asserts that every machine that has run this witness, apart from the new one, is stopped and never runs it
/// again. Otherwise a host may go on forwarding under old rules.
#[utoipa::path(post, path = "/v1/cluster/witness-slots/{id}/replace", tag = "cluster", params(PathId),
    request_body = WitnessReplacement,
    responses((status = 200, description = "The slot is open to another machine.", body = Change)))]
pub async fn replace_witness(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    let WitnessReplacement { registration } = call.parse_body().await?;
    let idempotency = call.compute_idempotency().await?;
    let store = &call.api.store;
    call.read_state(require_slot_support).await?;
    // A new leader takes every witness for unhealthy until its status has arrived.
    tokio::time::sleep(store.read_leader(|leader, _, now| leader.get_witness_wait(now))?).await;
    let command = store.read_leader(|leader, state, now| {
        let table = &state.leases;
        let (era, revision) = (state.lineage.get_era(), table.find_registration_revision(&id));
        let command = SlotCommand::Release { id: id.clone(), era, registration: revision };
        if idempotency.is_some_and(|idempotency| state.find_repeated_result(idempotency).is_some()) {
            return Ok(command);
        }
        if table.list_slots().iter().all(|slot| slot.id != id) {
            return Err(ApiError::not_found(format!("{id} has no witness slot")));
        }
        if leader.list_witnesses(state, now).iter().any(|witness| witness.member.id == id && witness.is_healthy) {
            return Err(create_conflict("witnesses-live", format!("{id} is running on its registered machine")));
        }
        check_registration(&registration, &table.compute_registration_digest([&id])).map(|()| command)
    })??;
    commit_slot_command(&call, command).await
}

/// Refuses an attestation that was made for other processes, or before a recovery.
pub fn check_registration(named: &str, current: &str) -> Result<()> {
    if named == current {
        return Ok(());
    }
    let detail = format!(
        "the registration is {current}, not {named}: a witness has registered or the store has recovered since; check \
         again which witnesses are stopped"
    );
    Err(create_conflict("registration-mismatch", detail))
}

fn require_slot_support(state: &State) -> Result<()> {
    match state.feature_level >= LEVEL_4 {
        true => Ok(()),
        false => {
            Err(create_conflict("upgrade-pending", "witness slots need feature level 4; upgrade every store node"))
        }
    }
}

fn create_conflict(code: &str, detail: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, code, detail)
}

async fn commit_slot_command(call: &Call, command: SlotCommand) -> Result<Response> {
    commit_setting(call, Command::Lease(LeaseCommand::Slots(command))).await
}

/// `refusals` is empty on a node that does not lead.
pub fn describe_slots(state: &State, refusals: &[(Member, WitnessRefusal)]) -> WitnessSlots {
    let table = &state.leases;
    let describe_slot = |slot: &epochwall_lease::WitnessSlot| WitnessSlot {
        id: slot.id.clone(),
        address: slot.address.clone(),
        registration: table.compute_registration_digest([&slot.id]),
    };
    let describe_refusal = |(member, refusal): &(Member, WitnessRefusal)| RefusedWitness {
        id: member.id.clone(),
        address: member.address.clone(),
        reason: refusal.to_string(),
    };
    WitnessSlots {
        state: match table.get_slot_state() {
            SlotState::Open => WitnessSlotsState::Open,
            SlotState::Pending { .. } => WitnessSlotsState::Pending,
            SlotState::Fixed(_) => WitnessSlotsState::Fixed,
        },
        slots: table.list_slots().iter().map(describe_slot).collect(),
        refused_witnesses: refusals.iter().map(describe_refusal).collect(),
    }
}
