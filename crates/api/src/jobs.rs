//! Runs parsing, encoding and other long computations off the async threads, and charges their CPU time to the tenant.
//!
//! The jobs of writes never queue behind those of reads. A tenant runs one of each at a time. One that has used little CPU
//! time lately gets a thread at once, so its job never queues behind another tenant's. The others share a few threads of
//! low priority.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::http::StatusCode;
use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_policy::Id;
use epochwall_state::{Token, TokenRole};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::call::Call;
use crate::cpu_budget::read_thread_cpu_time;
use crate::error::{ApiError, OVERLOAD_RETRY_DELAY, Result};

/// A tenant may spend this much of its `cpu_ms_per_second` at once. At the default, that parses its whole quota of rules.
const CPU_BURST: Duration = Duration::from_secs(20);
/// A tenant whose CPU time is this far ahead of its rate runs at low priority.
const BACKGROUND_DEBT: Duration = Duration::from_secs(1);
const BACKGROUND_NICE_INCREMENT: i32 = 10;
const FOREGROUND_THREAD_LIMIT: usize = 256;

/// Only their blocking pools are used. The process's own pool applies the log, which must never wait for a job.
static FOREGROUND: LazyLock<Runtime> = LazyLock::new(|| create_pool("api-job", FOREGROUND_THREAD_LIMIT, 0));
static BACKGROUND: LazyLock<Runtime> =
    LazyLock::new(|| create_pool("api-job-low", count_job_threads(), BACKGROUND_NICE_INCREMENT));

fn create_pool(name: &str, thread_limit: usize, nice_increment: i32) -> Runtime {
    let mut builder = Builder::new_current_thread();
    // On Linux the nice value belongs to the thread, and raising it needs no privilege.
    builder.thread_name(name).on_thread_start(move || _ = rustix::process::nice(nice_increment));
    builder.max_blocking_threads(thread_limit).build().expect("a runtime without drivers allocates no resource")
}

pub fn count_job_threads() -> usize {
    (std::thread::available_parallelism().map_or(1, NonZeroUsize::get) / 4).max(2)
}

/// The permits of reads and those of writes.
struct JobPermits([Arc<Semaphore>; 2]);

impl JobPermits {
    fn new(concurrent_job_limit: usize) -> Self {
        Self([(); 2].map(|()| Arc::new(Semaphore::new(concurrent_job_limit))))
    }

    async fn acquire_permit(&self, is_write: bool) -> OwnedSemaphorePermit {
        self.0[usize::from(is_write)].clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}

/// The jobs of one tenant.
pub struct JobQueue {
    permits: JobPermits,
    cpu_time: Mutex<RateLimiter>,
}

impl JobQueue {
    pub fn new(concurrent_job_limit: usize) -> Self {
        Self { permits: JobPermits::new(concurrent_job_limit), cpu_time: Mutex::default() }
    }

    fn get_debt(&self) -> Duration {
        self.cpu_time.lock().get_debt(read_authority_clock())
    }
}

/// The jobs of the callers without a tenant. They have no rate limit, so each role has its own permits.
pub struct OperatorJobs {
    concurrent_job_limit: usize,
    operators: JobPermits,
    orchestrators: JobPermits,
    readers: JobPermits,
    /// A job takes its token's permit first, so that the tokens of one role take turns.
    tokens: Mutex<HashMap<Id, Arc<JobPermits>>>,
}

impl OperatorJobs {
    pub fn new(concurrent_job_limit: usize) -> Self {
        let [operators, orchestrators, readers] = [(); 3].map(|()| JobPermits::new(concurrent_job_limit));
        Self { concurrent_job_limit, operators, orchestrators, readers, tokens: Mutex::default() }
    }

    async fn acquire_permits(&self, token: &Token, is_write: bool) -> Vec<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(JobPermits::new(self.concurrent_job_limit));
        let token_permits = self.tokens.lock().entry(token.id.clone()).or_insert_with(create_permits).clone();
        let role_permits = match token.role {
            _ if token.is_read_only => &self.readers,
            TokenRole::Orchestrator | TokenRole::Delegate => &self.orchestrators,
            _ => &self.operators,
        };
        vec![token_permits.acquire_permit(is_write).await, role_permits.acquire_permit(is_write).await]
    }
}

/// Tells a job that nothing needs its result any more.
#[derive(Clone)]
pub struct Cancellation {
    is_cancelled: Arc<AtomicBool>,
    deadline: Instant,
}

/// Cancels the job when its request is dropped.
pub struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Cancellation {
    pub fn new(deadline: Instant) -> (Self, CancellationGuard) {
        let is_cancelled = Arc::<AtomicBool>::default();
        (Self { is_cancelled: is_cancelled.clone(), deadline }, CancellationGuard(is_cancelled))
    }

    pub fn require_active_request(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) || Instant::now() >= self.deadline {
            return Err(ApiError::timeout("the response was not computed within timeout_ms; raise it, or lower limit"));
        }
        Ok(())
    }
}

impl Call {
    /// Runs `job` off the async threads, which also carry lease renewals and other callers' writes. Only a request's first
    /// job can be refused for the tenant's CPU time, so that none is spent in vain.
    pub async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let permits = timeout_at(self.deadline, self.acquire_job_permits()).await.map_err(|_| {
            let detail = "earlier large requests of this role or tenant occupied the job threads for all of timeout_ms";
            ApiError::too_many_requests("overloaded", OVERLOAD_RETRY_DELAY, detail)
        })?;
        let is_first_job = !self.has_run_job.swap(true, Ordering::Relaxed);
        if let Some(admission) = self.admission.as_ref().filter(|_| is_first_job)
            && let Some(delay) = admission.tenant.jobs.get_debt().checked_sub(CPU_BURST)
        {
            let unit = "ms of CPU time per second for large requests and responses (quota cpu_ms_per_second)";
            return Err(admission.tenant.describe_limit(delay, admission.quota.cpu_ms_per_second, unit));
        }
        self.spawn_job(self.select_pool(), permits, job).await?
    }

    /// Like [`Self::run_blocking`] for a `job` whose duration no quota bounds. It must check its argument regularly.
    pub async fn run_cancellable_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (cancellation, _guard) = Cancellation::new(self.deadline);
        self.run_blocking(move || job(&cancellation)).await
    }

    /// Like [`Self::run_blocking`] for a response that has begun, which has no deadline and cannot be refused.
    pub async fn run_response_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        let permits = self.acquire_job_permits().await;
        self.spawn_job(self.select_pool(), permits, job).await
    }

    /// Repeats a job while the request holds a lock that other callers wait for. It takes no permit and has normal priority.
    pub async fn run_job_under_lock<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        self.spawn_job(&FOREGROUND, Vec::new(), job).await
    }

    async fn acquire_job_permits(&self) -> Vec<OwnedSemaphorePermit> {
        let is_write = !self.is_read;
        match &self.admission {
            Some(admission) => vec![admission.tenant.jobs.permits.acquire_permit(is_write).await],
            None => self.api.operator_jobs.acquire_permits(&self.caller.token, is_write).await,
        }
    }

    fn select_pool(&self) -> &'static Runtime {
        let is_background =
            self.admission.as_ref().is_some_and(|admission| admission.tenant.jobs.get_debt() > BACKGROUND_DEBT);
        if is_background { &BACKGROUND } else { &FOREGROUND }
    }

    async fn spawn_job<T: Send + 'static>(
        &self,
        pool: &Runtime,
        permits: Vec<OwnedSemaphorePermit>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let account =
            self.admission.as_ref().map(|admission| (admission.tenant.jobs.clone(), admission.quota.cpu_ms_per_second));
        let run_job = move || {
            let (start, start_cpu_time) = (read_authority_clock(), read_thread_cpu_time());
            let result = job();
            if let Some((queue, cpu_ms_per_second)) = account {
                let cost = (read_thread_cpu_time() - start_cpu_time) * 1000 / cpu_ms_per_second.max(1);
                queue.cpu_time.lock().charge(cost, start);
            }
            drop(permits);
            result
        };
        let result = pool.spawn_blocking(run_job).await;
        result.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error))
    }
}

/// Frees a value whose deallocation would stall an async thread.
pub fn drop_in_background(value: impl Send + 'static) {
    FOREGROUND.spawn_blocking(move || drop(value));
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn create_token(id: &str, role: TokenRole, is_read_only: bool) -> Token {
        Token { id: id.parse().unwrap(), role, is_read_only, created_unix_time_ms: 0, expires_unix_time_ms: None }
    }

    #[test]
    fn jobs_of_one_role_leave_the_permits_of_other_roles_and_reads_those_of_writes() {
        let (jobs, mut permits) = (OperatorJobs::new(1), Vec::new());
        for token in [
            create_token("collector", TokenRole::Operator, true),
            create_token("scheduler", TokenRole::Orchestrator, false),
            create_token("admin", TokenRole::Operator, false),
        ] {
            for is_write in [false, true] {
                permits.push(jobs.acquire_permits(&token, is_write).now_or_never().unwrap());
                assert!(jobs.acquire_permits(&token, is_write).now_or_never().is_none());
            }
        }
    }

    #[test]
    fn tokens_of_one_role_take_turns() {
        let jobs = OperatorJobs::new(1);
        let [busy_token, other_token] = ["busy", "other"].map(|id| create_token(id, TokenRole::Operator, true));
        let permits = jobs.acquire_permits(&busy_token, false).now_or_never().unwrap();
        let mut waiters = [&busy_token, &other_token].map(|token| Box::pin(jobs.acquire_permits(token, false)));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(permits);
        assert!(waiters[1].as_mut().now_or_never().is_some());
    }
}
