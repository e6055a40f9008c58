//! Per-tenant limits on request rate, and limits on the memory of every token's requests and responses.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_client::{DEFAULT_TIMEOUT_MS, MAX_BODY_BYTES};
use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_policy::Id;
use epochwall_state::Quota;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, Result};
use crate::index_work::IndexBudget;
use crate::jobs::JobQueue;

/// A tenant may spend this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
const WRITE_RATE_UNIT: &str = "changes per second (quota changes_per_second)";
/// The writes of a burst are proposed at this multiple of the tenant's rate, apart from the first
/// [`UNPACED_BURST`]'s worth. Otherwise their updates would queue ahead of every other tenant's.
const PACED_RATE_FACTOR: u32 = 2;
const UNPACED_BURST: Duration = Duration::from_millis(50);
/// A change typically comes with two reads: the current rules, and the change's progress.
const READS_PER_CHANGE: u32 = 2;
const MIN_READS_PER_SECOND: u32 = 200;
/// Each outstanding request holds its body's size of this budget, and at least the result of [`compute_min_reservation`].
const REQUEST_BUDGET_BYTES: usize = 2 * MAX_BODY_BYTES;
pub const MIN_REQUEST_BYTES: usize = 64 << 10;
const MIN_WRITE_BYTES: usize = 1 << 10;
/// Each larger response holds its memory's size of this budget until it is sent.
const RESPONSE_BUDGET_BYTES: usize = 256 << 20;
/// The rate of body bytes beyond each request's first [`MIN_REQUEST_BYTES`]. The burst, 256 MiB, holds the default quota
/// of rules.
const UPLOAD_BYTES_PER_SECOND: u32 = 4 << 20;
const UPLOAD_BURST: Duration = Duration::from_secs(64);
/// Each upload holds up to three copies of its policy's rules on every replica. Further ones wait.
const CONCURRENT_UPLOAD_LIMIT: usize = 4;
/// The conditional VM edits of a tenant that are charged and not yet applied. Further ones wait.
const CONCURRENT_CONDITIONAL_EDIT_LIMIT: usize = 8;
pub const BUSY_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The large bodies and unread large responses of one token without a tenant share this budget.
const TOKEN_BUDGET_BYTES: usize = 8 * MAX_BODY_BYTES;

#[derive(Default)]
pub struct Limits(Mutex<HashMap<Id, Arc<TenantLimits>>>);

/// The memory budget of each token without a tenant, by its id.
#[derive(Default)]
pub struct TokenBudgets(Mutex<HashMap<Id, Arc<Semaphore>>>);

impl TokenBudgets {
    pub fn reserve_bytes(&self, token: &Id, size_bytes: usize) -> Result<OwnedSemaphorePermit> {
        let create_budget = || Arc::new(Semaphore::new(TOKEN_BUDGET_BYTES));
        let budget = self.0.lock().entry(token.clone()).or_insert_with(create_budget).clone();
        budget.try_acquire_many_owned(size_bytes.min(TOKEN_BUDGET_BYTES).az::<u32>()).map_err(|_| {
            let detail = format!(
                "token {token} is limited to {TOKEN_BUDGET_BYTES} bytes of outstanding requests and unread responses"
            );
            ApiError::too_many_requests("rate-limited", BUSY_RETRY_DELAY, detail)
        })
    }
}

pub struct TenantLimits {
    id: Id,
    reads: Mutex<RateLimiter>,
    writes: Mutex<RateLimiter>,
    proposals: Mutex<RateLimiter>,
    uploaded_bytes: Mutex<RateLimiter>,
    request_bytes: Arc<Semaphore>,
    response_bytes: Arc<Semaphore>,
    pub upload_slots: Semaphore,
    pub conditional_edit_slots: Arc<Semaphore>,
    pub jobs: Arc<JobQueue>,
    pub index_budget: Mutex<IndexBudget>,
}

/// Held by a tenant's request until its response is sent.
pub struct TenantPermit {
    pub tenant: Arc<TenantLimits>,
    pub quota: Quota,
    request_bytes: OwnedSemaphorePermit,
    /// The body bytes that are free, or have been charged to the rate of uploads.
    charged_bytes: usize,
    response_bytes: Mutex<Vec<OwnedSemaphorePermit>>,
}

impl TenantPermit {
    /// Grows the request's reservation to `body_bytes`, which is at most [`MAX_BODY_BYTES`].
    pub fn reserve_body(&mut self, body_bytes: usize) -> Result<()> {
        let extra_bytes = body_bytes.saturating_sub(self.request_bytes.num_permits());
        if extra_bytes > 0 {
            self.request_bytes.merge(self.tenant.reserve_request_bytes(extra_bytes)?);
        }
        if body_bytes > self.charged_bytes {
            self.charge_rewrite(body_bytes)?;
            self.charged_bytes = body_bytes;
        }
        Ok(())
    }

    /// Adds `size_bytes` to the memory that the response holds.
    pub fn reserve_response(&self, size_bytes: usize) -> Result<()> {
        let permit_count = size_bytes.min(RESPONSE_BUDGET_BYTES).az::<u32>();
        let permit = self.tenant.response_bytes.clone().try_acquire_many_owned(permit_count).map_err(|_| {
            self.tenant.describe_limit(BUSY_RETRY_DELAY, RESPONSE_BUDGET_BYTES, "bytes of unread responses")
        })?;
        self.response_bytes.lock().push(permit);
        Ok(())
    }

    /// Delays a write that is part of a burst. Refuses it if that would take until `deadline`.
    pub async fn pace_write(&self, deadline: tokio::time::Instant) -> Result<()> {
        let max_delay = deadline.saturating_duration_since(tokio::time::Instant::now());
        let cost = Duration::from_secs(1) / self.quota.changes_per_second.max(1) / PACED_RATE_FACTOR;
        let result =
            self.tenant.proposals.lock().reserve(cost, UNPACED_BURST.max(cost), max_delay, read_authority_clock());
        let delay = result.map_err(|delay| {
            let detail = "the tenant's earlier writes would delay this one past its timeout (quota changes_per_second)";
            ApiError::too_many_requests("rate-limited", delay, detail)
        })?;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }

    /// Charges a request that makes `change_count` changes beyond the one for which it was admitted. They may exceed the burst,
    /// and then delay the tenant's next writes. Refuses the request if another has exceeded it since the admission.
    pub fn charge_further_changes(&self, change_count: usize) -> Result<()> {
        let (rate, mut writes) = (self.quota.changes_per_second, self.tenant.writes.lock());
        let now = read_authority_clock();
        writes
            .acquire(Duration::ZERO, BURST, now)
            .map_err(|delay| self.tenant.describe_limit(delay, rate, WRITE_RATE_UNIT))?;
        writes.charge(Duration::from_secs(change_count as u64) / rate.max(1), now);
        Ok(())
    }

    /// Charges a request whose small body makes the log carry `size_bytes` as if it had uploaded them.
    pub fn charge_rewrite(&self, size_bytes: usize) -> Result<()> {
        let cost = Duration::from_secs(size_bytes.saturating_sub(self.charged_bytes) as u64) / UPLOAD_BYTES_PER_SECOND;
        let result = self.tenant.uploaded_bytes.lock().acquire(cost, UPLOAD_BURST, read_authority_clock());
        let unit = "bytes per second of large requests";
        result.map_err(|delay| self.tenant.describe_limit(delay, UPLOAD_BYTES_PER_SECOND, unit))
    }
}

impl TenantLimits {
    fn new(id: Id) -> Self {
        Self {
            id,
            reads: Mutex::default(),
            writes: Mutex::default(),
            proposals: Mutex::default(),
            uploaded_bytes: Mutex::default(),
            request_bytes: Arc::new(Semaphore::new(REQUEST_BUDGET_BYTES)),
            response_bytes: Arc::new(Semaphore::new(RESPONSE_BUDGET_BYTES)),
            upload_slots: Semaphore::new(CONCURRENT_UPLOAD_LIMIT),
            conditional_edit_slots: Arc::new(Semaphore::new(CONCURRENT_CONDITIONAL_EDIT_LIMIT)),
            jobs: Arc::new(JobQueue::new(1)),
            index_budget: Mutex::default(),
        }
    }

    pub fn describe_limit(&self, retry_after: Duration, limit: impl std::fmt::Display, unit: &str) -> ApiError {
        ApiError::too_many_requests(
            "rate-limited",
            retry_after,
            format!("tenant {} is limited to {limit} {unit}", self.id),
        )
    }

    fn reserve_request_bytes(&self, size_bytes: usize) -> Result<OwnedSemaphorePermit> {
        let permit = self.request_bytes.clone().try_acquire_many_owned(size_bytes.az::<u32>());
        permit.map_err(|_| self.describe_limit(BUSY_RETRY_DELAY, REQUEST_BUDGET_BYTES, "bytes of outstanding requests"))
    }
}

/// A failed host holds writes up for a lease, so the budget has room for a tenant's whole rate until the default timeout.
fn compute_min_reservation(quota: Quota, is_write: bool) -> usize {
    let write_count = (u64::from(quota.changes_per_second) * DEFAULT_TIMEOUT_MS / 1000).az::<usize>();
    let write_bytes = (REQUEST_BUDGET_BYTES / write_count.max(1)).clamp(MIN_WRITE_BYTES, MIN_REQUEST_BYTES);
    if is_write { write_bytes } else { MIN_REQUEST_BYTES }
}

impl Limits {
    pub fn admit(&self, tenant: &Id, quota: Quota, is_write: bool) -> Result<TenantPermit> {
        let create_limits = || Arc::new(TenantLimits::new(tenant.clone()));
        let tenant = self.0.lock().entry(tenant.clone()).or_insert_with(create_limits).clone();
        let read_rate = quota.changes_per_second.saturating_mul(READS_PER_CHANGE).max(MIN_READS_PER_SECOND);
        let (limiter, rate, unit) = match is_write {
            true => (&tenant.writes, quota.changes_per_second, WRITE_RATE_UNIT),
            false => (&tenant.reads, read_rate, "reads per second (derived from quota changes_per_second)"),
        };
        let result = limiter.lock().acquire(Duration::from_secs(1) / rate.max(1), BURST, read_authority_clock());
        result.map_err(|delay| tenant.describe_limit(delay, rate, unit))?;
        let request_bytes = tenant.reserve_request_bytes(compute_min_reservation(quota, is_write))?;
        Ok(TenantPermit {
            tenant,
            quota,
            request_bytes,
            charged_bytes: MIN_REQUEST_BYTES,
            response_bytes: Mutex::default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenants_writes_of_a_whole_lease_can_be_outstanding() {
        let (limits, tenant) = (Limits::default(), "acme".parse().unwrap());
        // The burst of this quota is 5,000 writes per second for 6 s.
        let quota = Quota { changes_per_second: 30_000, ..Quota::default() };
        let permits: Vec<_> = (0..30_000).map_while(|_| limits.admit(&tenant, quota, true).ok()).collect();
        assert_eq!(permits.len(), 30_000);
        assert!(REQUEST_BUDGET_BYTES / compute_min_reservation(Quota::default(), true) >= 200 * 30);
    }

    #[test]
    fn only_one_of_several_admitted_transactions_exceeds_the_burst() {
        let (limits, tenant) = (Limits::default(), "acme".parse().unwrap());
        let quota = Quota { changes_per_second: 2, ..Quota::default() };
        let [first, second] = [(); 2].map(|()| limits.admit(&tenant, quota, true).unwrap());
        first.charge_further_changes(6_000).unwrap();
        assert_eq!(second.charge_further_changes(63).unwrap_err().0.get_code(), "rate-limited");
    }

    #[test]
    fn large_bodies_limit_only_large_bodies_of_their_own_tenant() {
        let limits = Limits::default();
        let admit = |tenant: &str, body_bytes| {
            let mut admission = limits.admit(&tenant.parse().unwrap(), Quota::default(), true)?;
            admission.reserve_body(body_bytes).map(|()| admission)
        };
        let get_refusal = || admit("acme", MAX_BODY_BYTES).err().unwrap().0.detail;
        let admissions = [(); 2].map(|()| admit("acme", MAX_BODY_BYTES).unwrap());
        assert!(get_refusal().contains("outstanding"));
        drop(admissions);
        assert!((0..2).all(|_| admit("acme", MAX_BODY_BYTES).is_ok()));
        assert!(get_refusal().contains("bytes per second"));
        let small = admit("acme", 0).unwrap();
        assert!(small.charge_rewrite(MAX_BODY_BYTES).is_err() && small.charge_rewrite(MIN_REQUEST_BYTES).is_ok());
        assert!(admit("acme", MIN_REQUEST_BYTES).is_ok() && admit("globex", MAX_BODY_BYTES).is_ok());
    }
}
