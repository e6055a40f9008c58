//! Proposes the API's writes.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Context;

use epochwall_consensus::{MAX_UNCOMMITTED_WEIGHT, MIN_TERM_INTERVAL, ProposeError};
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4};
use epochwall_protocol::lineage::{MICROSECONDS_PER_REVISION, TERM_STRIDE};
use epochwall_state::ItemResults;
use epochwall_state::command::{Command, Outcome, Refusal, Request};
use tokio::sync::Semaphore;

use crate::admission::Admission;
use crate::{Store, StoreError};

// A log's uncommitted entries are proposals and one change of the membership.
const _: () = assert!(MAX_UNCOMMITTED_WEIGHT as u64 + 1 < TERM_STRIDE);
// Continual elections leave a third of a history's revisions, over 160,000 per second, to writes.
const _: () = assert!((3 * TERM_STRIDE * MICROSECONDS_PER_REVISION) as u128 <= 2 * MIN_TERM_INTERVAL.as_micros());

/// A write of this size waits its turn, so that small writes never queue behind many of them.
const LARGE_WRITE_BYTES: usize = 64 << 10;
const CONCURRENT_LARGE_WRITE_LIMIT: usize = 2;

pub(crate) struct WriteLimits {
    pub(crate) admission: Arc<Admission>,
    large_writes: Arc<Semaphore>,
    pub(crate) uploads: crate::uploads::Uploads,
}

impl Default for WriteLimits {
    fn default() -> Self {
        Self {
            admission: Arc::default(),
            large_writes: Arc::new(Semaphore::new(CONCURRENT_LARGE_WRITE_LIMIT)),
            uploads: Default::default(),
        }
    }
}

impl Store {
    /// Returns once the request is committed and applied. Calls `on_queued` once no later request can overtake it.
    pub async fn submit(&self, request: Request, on_queued: impl FnOnce()) -> Result<Outcome, StoreError> {
        Ok(self.submit_entry(request, on_queued).await?.0)
    }

    /// Like [`Self::submit`], and also returns the results of a batch's items.
    pub async fn submit_entry(
        &self,
        mut request: Request,
        on_queued: impl FnOnce(),
    ) -> Result<(Outcome, ItemResults), StoreError> {
        // Below feature level 4, the entry could not carry the requirement.
        if let Some(level) = *request.required_level {
            self.read_leader(|_, state, _| state.check_fleet_level(level))?.map_err(StoreError::Refused)?;
        }
        if let actual @ ..LEVEL_4 = self.0.machine.get_feature_level()
            && request.needs_level_4()
        {
            return Err(Refusal::StoreNotUpgraded { required: LEVEL_4, actual }.into());
        }
        // The API relies on this level, also for data of release 0.2 whose level waits for an absent voter.
        request.feature_level = request.feature_level.max(LEVEL_3);
        self.wait_for_holds(&request.command).await;
        let weight = request.compute_weight();
        let limits = &self.0.write_limits;
        limits.uploads.record_proposal(&request.command);
        let is_chunk = matches!(request.command, Command::ExtendUpload { .. });
        let data = self.0.machine.encode_request(&request);
        drop(request);
        let large_permit = if data.len() >= LARGE_WRITE_BYTES && !is_chunk {
            limits.large_writes.clone().acquire_owned().await.ok()
        } else {
            None
        };
        let permit = limits.admission.count_proposal(weight);
        let (store, is_queued) = (self.clone(), Arc::new(AtomicBool::new(false)));
        let queued_flag = is_queued.clone();
        let future = Box::pin(async move {
            let _permits = (permit, large_permit);
            store.0.consensus.propose_and_notify(data, weight, || queued_flag.store(true, Ordering::Relaxed)).await
        });
        match (Proposal { future: Some(future), is_queued }).wait_for_result(on_queued).await {
            Ok((result, item_results)) => Ok((result?, item_results)),
            Err(ProposeError::NotLeader) => Err(StoreError::NotLeader),
            Err(ProposeError::OutcomeUnknown) => Err(StoreError::OutcomeUnknown),
            Err(ProposeError::TooHeavy(count)) => {
                Err(Refusal::TooManyAuditRecords { count, limit: MAX_UNCOMMITTED_WEIGHT }.into())
            }
            Err(ProposeError::TooLarge(size_bytes)) => Err(Refusal::TooLarge(size_bytes).into()),
        }
    }
}

type ProposalResult = Result<(Result<Outcome, Refusal>, ItemResults), ProposeError>;

/// A queued entry is applied even if its caller stops waiting, so it keeps its permits until then.
struct Proposal {
    /// Owns the permits. `None` once it has completed.
    future: Option<Pin<Box<dyn Future<Output = ProposalResult> + Send>>>,
    is_queued: Arc<AtomicBool>,
}

impl Proposal {
    /// Calls `on_queued` in the poll that queues the entry, so no cancellation comes between the two.
    async fn wait_for_result(mut self, on_queued: impl FnOnce()) -> ProposalResult {
        let mut on_queued = Some(on_queued);
        let poll_future = |context: &mut Context<'_>| {
            let poll = self.future.as_mut().expect("a completed future is not polled").as_mut().poll(context);
            if let Some(on_queued) = on_queued.take_if(|_| self.is_queued.load(Ordering::Relaxed)) {
                on_queued();
            }
            poll
        };
        let result = std::future::poll_fn(poll_future).await;
        self.future = None;
        result
    }
}

impl Drop for Proposal {
    fn drop(&mut self) {
        if let Some(future) = self.future.take().filter(|_| self.is_queued.load(Ordering::Relaxed))
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(future);
        }
    }
}
