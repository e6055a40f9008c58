//! Per-tenant limits on request rate, outstanding requests, buffered bodies and blocking work.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwall_client::MAX_BODY_BYTES;
use epochwall_policy::Id;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, Result};

/// A tenant may spend this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// The writes of a burst are proposed at this multiple of the tenant's rate, apart from the first
/// [`UNPACED_BURST`]'s worth. Otherwise their updates would queue ahead of every other tenant's.
const PACED_RATE_FACTOR: u32 = 2;
const UNPACED_BURST: Duration = Duration::from_millis(50);
/// A change typically comes with two reads: the current rules, and the change's progress.
const READS_PER_CHANGE: u32 = 2;
const MIN_READS_PER_SECOND: u32 = 200;
/// Each outstanding request holds its body's size, and at least [`MIN_REQUEST_BYTES`], of this budget.
const OUTSTANDING_BYTES: usize = 2 * MAX_BODY_BYTES;
const MIN_REQUEST_BYTES: usize = 64 << 10;
/// The rate of body bytes beyond each request's first [`MIN_REQUEST_BYTES`]. A large write delays every other write
/// while it is replicated. The burst, 256 MiB, holds the default quota of rules.
const UPLOAD_BYTES_PER_SECOND: u32 = 4 << 20;
const UPLOAD_BURST: Duration = Duration::from_secs(64);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(250);

pub struct Limits {
    tenants: Mutex<HashMap<Id, TenantLimits>>,
    /// Blocking jobs of all tenants. Operators have their own, so that tenants cannot delay them.
    tenant_jobs: Arc<Semaphore>,
    operator_jobs: Arc<Semaphore>,
}

struct TenantLimits {
    reads: RateLimiter,
    writes: RateLimiter,
    proposals: Arc<Mutex<RateLimiter>>,
    uploads: Arc<Mutex<RateLimiter>>,
    outstanding_bytes: Arc<Semaphore>,
    /// One permit, so that a tenant's jobs queue behind each other and not in front of other tenants' jobs.
    job: Arc<Semaphore>,
}

/// Held by a tenant's request until it is answered.
pub struct Admission {
    outstanding_bytes: OwnedSemaphorePermit,
    proposals: Arc<Mutex<RateLimiter>>,
    proposal_cost: Duration,
    uploads: Arc<Mutex<RateLimiter>>,
    job: Arc<Semaphore>,
}

impl Admission {
    /// Grows the request's reservation to `body_bytes`, which is at most [`MAX_BODY_BYTES`].
    pub fn reserve_body(&mut self, body_bytes: usize) -> Result<()> {
        let extra_bytes = body_bytes.saturating_sub(self.outstanding_bytes.num_permits());
        if extra_bytes == 0 {
            return Ok(());
        }
        self.outstanding_bytes.merge(reserve_bytes(self.outstanding_bytes.semaphore(), extra_bytes)?);
        self.charge_upload(extra_bytes)
    }

    /// Delays a write that is part of a burst. Refuses it if that would take until `deadline`.
    pub async fn pace_write(&self, deadline: tokio::time::Instant) -> Result<()> {
        let now = Instant::now();
        let max_delay = deadline.into_std().saturating_duration_since(now);
        let result =
            self.proposals.lock().reserve(self.proposal_cost, UNPACED_BURST.max(self.proposal_cost), max_delay, now);
        let delay = result.map_err(|delay| {
            ApiError::too_many_requests(
                "rate-limited",
                delay,
                "the tenant's earlier writes would delay this one past its timeout",
            )
        })?;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }

    /// Charges a request that rewrites `size_bytes` of stored rules as if it had uploaded them.
    pub fn charge_rewrite(&self, size_bytes: usize) -> Result<()> {
        self.charge_upload(size_bytes.saturating_sub(MIN_REQUEST_BYTES))
    }

    fn charge_upload(&self, size_bytes: usize) -> Result<()> {
        let cost = Duration::from_secs(size_bytes as u64) / UPLOAD_BYTES_PER_SECOND;
        self.uploads.lock().acquire(cost, UPLOAD_BURST, Instant::now()).map_err(|delay| {
            let detail = format!("a tenant's large requests are limited to {UPLOAD_BYTES_PER_SECOND} bytes per second");
            ApiError::too_many_requests("rate-limited", delay, detail)
        })
    }
}

fn reserve_bytes(budget: &Arc<Semaphore>, size_bytes: usize) -> Result<OwnedSemaphorePermit> {
    budget.clone().try_acquire_many_owned(size_bytes as u32).map_err(|_| {
        let detail = "the tenant has too many or too large requests outstanding";
        ApiError::too_many_requests("rate-limited", BUSY_RETRY_DELAY, detail)
    })
}

impl Limits {
    pub fn new() -> Self {
        let job_limit = (std::thread::available_parallelism().map_or(1, NonZeroUsize::get) / 4).max(2);
        let create_jobs = || Arc::new(Semaphore::new(job_limit));
        Self { tenants: Mutex::default(), tenant_jobs: create_jobs(), operator_jobs: create_jobs() }
    }

    pub fn admit(&self, tenant: &Id, changes_per_second: u32, is_write: bool) -> Result<Admission> {
        let now = Instant::now();
        let mut tenants = self.tenants.lock();
        let limits = tenants.entry(tenant.clone()).or_insert_with(|| TenantLimits {
            reads: RateLimiter::new(now),
            writes: RateLimiter::new(now),
            proposals: Arc::new(Mutex::new(RateLimiter::new(now))),
            uploads: Arc::new(Mutex::new(RateLimiter::new(now))),
            outstanding_bytes: Arc::new(Semaphore::new(OUTSTANDING_BYTES)),
            job: Arc::new(Semaphore::new(1)),
        });
        let (limiter, rate, noun) = match is_write {
            true => (&mut limits.writes, changes_per_second, "changes"),
            false => (
                &mut limits.reads,
                changes_per_second.saturating_mul(READS_PER_CHANGE).max(MIN_READS_PER_SECOND),
                "reads",
            ),
        };
        let cost = Duration::from_secs(1) / rate.max(1);
        limiter.acquire(cost, BURST, now).map_err(|delay| {
            ApiError::too_many_requests(
                "rate-limited",
                delay,
                format!("tenant {tenant} is limited to {rate} {noun} per second"),
            )
        })?;
        let outstanding_bytes = reserve_bytes(&limits.outstanding_bytes, MIN_REQUEST_BYTES)?;
        Ok(Admission {
            outstanding_bytes,
            proposals: limits.proposals.clone(),
            proposal_cost: cost / PACED_RATE_FACTOR,
            uploads: limits.uploads.clone(),
            job: limits.job.clone(),
        })
    }

    /// Waits for the caller's turn to run a blocking job, which must hold the result until it ends.
    pub async fn acquire_job_permits(&self, admission: Option<&Admission>) -> impl Send + use<> {
        let acquire = async |semaphore: &Arc<Semaphore>| semaphore.clone().acquire_owned().await.ok();
        match admission {
            Some(admission) => (acquire(&admission.job).await, acquire(&self.tenant_jobs).await),
            None => (None, acquire(&self.operator_jobs).await),
        }
    }
}

/// The generic cell rate algorithm.
struct RateLimiter {
    /// When the requests admitted so far would have been sent at exactly the permitted rate.
    paid_until: Instant,
}

impl RateLimiter {
    fn new(now: Instant) -> Self {
        Self { paid_until: now }
    }

    /// Admits a request that uses `cost` of the rate, or returns how long until it would be admitted.
    fn acquire(&mut self, cost: Duration, burst: Duration, now: Instant) -> std::result::Result<(), Duration> {
        self.reserve(cost, burst, Duration::ZERO, now).map(drop)
    }

    /// Like [`Self::acquire`], but also admits a request that must first wait for up to `max_delay`, and returns its delay.
    fn reserve(
        &mut self,
        cost: Duration,
        burst: Duration,
        max_delay: Duration,
        now: Instant,
    ) -> std::result::Result<Duration, Duration> {
        let paid_until = self.paid_until.max(now) + cost;
        let delay = paid_until.saturating_duration_since(now + burst);
        if delay > max_delay {
            return Err(delay);
        }
        self.paid_until = paid_until;
        Ok(delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_limiter_spaces_reservations_beyond_the_burst() {
        let (start, millisecond) = (Instant::now(), Duration::from_millis(1));
        let mut limiter = RateLimiter::new(start);
        let mut reserve = || limiter.reserve(10 * millisecond, 20 * millisecond, 25 * millisecond, start);
        let expected = [Ok(0), Ok(0), Ok(10), Ok(20), Err(30), Err(30)];
        let to_milliseconds = |delay: Duration| delay.as_millis();
        assert_eq!(expected.map(|_| reserve().map(to_milliseconds).map_err(to_milliseconds)), expected);
    }

    #[test]
    fn rate_limiter_admits_one_burst_and_then_the_rate() {
        let start = Instant::now();
        let (mut limiter, cost) = (RateLimiter::new(start), Duration::from_secs(1) / 200);
        assert_eq!((0..500).filter(|_| limiter.acquire(cost, BURST, start).is_ok()).count(), 200);
        assert_eq!(limiter.acquire(cost, BURST, start), Err(Duration::from_millis(5)));
        let times = (1..=3000).map(|index| start + Duration::from_secs(1) * index / 3000);
        assert_eq!(times.filter(|&now| limiter.acquire(cost, BURST, now).is_ok()).count(), 200);
    }

    #[test]
    fn large_bodies_limit_only_large_bodies_of_their_own_tenant() {
        let limits = Limits::new();
        let admit = |tenant: &str, body_bytes| {
            let mut admission = limits.admit(&tenant.parse().unwrap(), 100, true)?;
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
