//! Makes a write wait for its turn on the leader, before its handler has done any work for it.

use std::pin::pin;
use std::time::Duration;

use epochwall_store::{ActiveWrite, Flow, Turn, WriteClass};
use tokio::time::{Instant, timeout_at};

use crate::call::Call;
use crate::error::{ApiError, Result};

/// Random, so that refused callers do not return together.
const RETRY_DELAYS: std::ops::Range<Duration> = Duration::from_millis(250)..Duration::from_millis(1000);

pub fn describe_overload() -> ApiError {
    let detail = "writes arrive faster than the store can commit and distribute them";
    ApiError::too_many_requests("overloaded", rand::random_range(RETRY_DELAYS), detail)
}

fn classify_path(path: &str) -> WriteClass {
    match path.strip_prefix("/v1/vms/").map(|rest| rest.split('/').nth(1)) {
        Some(Some("place" | "migration")) => WriteClass::Placement,
        Some(_) => WriteClass::Vm,
        None if path == "/v1/bulk" => WriteClass::Vm,
        None => WriteClass::Operator,
    }
}

impl Call {
    /// Runs `handler`, which must not have been polled.
    pub async fn run_in_turn<T>(&self, handler: impl Future<Output = T>) -> Result<T> {
        let mut turn = if self.is_read { None } else { Some(self.wait_for_turn().await?) };
        let mut handler = pin!(handler);
        // After its first poll, a handler has submitted its write, which the store counts itself. Or it waits for hosts, a
        // job or another write, and must not hold up others meanwhile.
        Ok(std::future::poll_fn(|context| {
            let _turn = turn.take();
            handler.as_mut().poll(context)
        })
        .await)
    }

    /// Does not read the state, whose lock is scarcest under overload.
    async fn wait_for_turn(&self) -> Result<ActiveWrite> {
        let flow = match self.caller.get_tenant() {
            Some(tenant) => Flow { class: WriteClass::Tenant, owner: tenant.clone() },
            None => Flow { class: classify_path(self.uri.path()), owner: self.caller.token.id.clone() },
        };
        let receiver = match self.api.store.request_turn(flow) {
            Turn::Now(turn) => return Ok(turn),
            Turn::Later(receiver) => Some(receiver),
            Turn::Refused => None,
        };
        let key = self.parameters.idempotency_key.as_ref().map(|key| self.hash_key(&key.0));
        // A successor that has its turn first waits for this write, or learns of its refusal.
        let slot = key.map(|key| self.api.sequencer.acquire_own_slot(key, Instant::now().into()));
        if let Some(receiver) = receiver {
            let turn = tokio::select! {
                biased;
                result = timeout_at(self.deadline, receiver) => result.ok().and_then(|result| result.ok()),
                () = self.wait_for_refused_predecessor() => None,
            };
            if let Some(turn) = turn {
                return Ok(turn);
            }
        }
        slot.inspect(|slot| slot.mark_refused(Instant::now().into()));
        Err(describe_overload())
    }

    /// A write whose predecessor is refused cannot succeed. If it stayed in the queue, its caller would pipeline further
    /// writes after it for as long, and so on for as long as the overload lasts.
    async fn wait_for_refused_predecessor(&self) {
        let key = self.parameters.predecessor_key.as_ref().map(|key| self.hash_key(&key.0));
        let slot = key.and_then(|key| self.api.sequencer.acquire_predecessor_slot(key, None, Instant::now().into()));
        match slot {
            Some(slot) if !slot.wait_until_queued().await => {}
            _ => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_segment_after_a_vms_id_makes_a_placement() {
        let paths =
            ["/v1/vms/a/place", "/v1/vms/a/migration/abort", "/v1/vms/place", "/v1/vms/a/nics", "/v1/policies/place"];
        let expected =
            [WriteClass::Placement, WriteClass::Placement, WriteClass::Vm, WriteClass::Vm, WriteClass::Operator];
        assert_eq!(paths.map(classify_path), expected);
    }
}
