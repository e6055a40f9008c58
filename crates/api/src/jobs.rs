//! Runs parsing, encoding and other long computations off the async threads, and charges their CPU time to the tenant.
//!
//! A tenant runs one job at a time. One that has used little CPU time lately gets a thread at once, so its job never
//! queues behind another tenant's. The others share a few threads of low priority.

use std::num::NonZeroUsize;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::http::StatusCode;
use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_store::StoreError;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

use crate::call::Call;
use crate::cpu_budget::read_thread_cpu_time;
use crate::error::{ApiError, Result};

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

/// The jobs of one tenant, or of all writers or all read-only tokens without a tenant.
pub struct JobQueue {
    permits: Arc<Semaphore>,
    cpu_time: Mutex<RateLimiter>,
}

impl JobQueue {
    pub fn new(concurrent_job_limit: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(concurrent_job_limit)), cpu_time: Mutex::default() }
    }

    fn get_debt(&self) -> Duration {
        self.cpu_time.lock().get_debt(read_authority_clock())
    }
}

/// The jobs of the callers without a tenant. They have no rate limit, so read-only tokens queue apart from writers.
pub struct OperatorJobs {
    writers: JobQueue,
    readers: JobQueue,
}

impl OperatorJobs {
    pub fn new(concurrent_job_limit: usize) -> Self {
        Self { writers: JobQueue::new(concurrent_job_limit), readers: JobQueue::new(concurrent_job_limit) }
    }

    fn get_queue(&self, is_read_only: bool) -> &JobQueue {
        if is_read_only { &self.readers } else { &self.writers }
    }
}

impl Call {
    /// Runs `job` off the async threads, which also carry lease renewals and other callers' writes. Only a request's first
    /// job can be refused for the tenant's CPU time, so that none is spent in vain.
    pub async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let permit = timeout_at(self.deadline, self.acquire_job_permit()).await;
        let permit = permit.map_err(|_| ApiError::from(StoreError::Overloaded))?;
        let is_first_job = !self.has_run_job.swap(true, Ordering::Relaxed);
        if let Some(admission) = self.admission.as_ref().filter(|_| is_first_job)
            && let Some(delay) = admission.tenant.jobs.get_debt().checked_sub(CPU_BURST)
        {
            let unit = "ms of CPU time per second for large requests and responses (quota cpu_ms_per_second)";
            return Err(admission.tenant.describe_limit(delay, admission.quota.cpu_ms_per_second, unit));
        }
        self.spawn_job(permit, job).await?
    }

    /// Like [`Self::run_blocking`] for a response that has begun, which has no deadline and cannot be refused.
    pub async fn run_response_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        self.spawn_job(self.acquire_job_permit().await, job).await
    }

    async fn acquire_job_permit(&self) -> OwnedSemaphorePermit {
        let queue = match &self.admission {
            Some(admission) => &*admission.tenant.jobs,
            None => self.api.operator_jobs.get_queue(self.caller.token.is_read_only),
        };
        queue.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    async fn spawn_job<T: Send + 'static>(
        &self,
        permit: OwnedSemaphorePermit,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let account =
            self.admission.as_ref().map(|admission| (admission.tenant.jobs.clone(), admission.quota.cpu_ms_per_second));
        let is_background = account.as_ref().is_some_and(|(queue, _)| queue.get_debt() > BACKGROUND_DEBT);
        let run_job = move || {
            let (start, start_cpu_time) = (read_authority_clock(), read_thread_cpu_time());
            let result = job();
            if let Some((queue, cpu_ms_per_second)) = account {
                let cost = (read_thread_cpu_time() - start_cpu_time) * 1000 / cpu_ms_per_second.max(1);
                queue.cpu_time.lock().charge(cost, start);
            }
            drop(permit);
            result
        };
        let result = if is_background { &BACKGROUND } else { &FOREGROUND }.spawn_blocking(run_job).await;
        result.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error))
    }
}

/// Frees a value whose deallocation would stall an async thread.
pub fn drop_in_background(value: impl Send + 'static) {
    FOREGROUND.spawn_blocking(move || drop(value));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_of_read_only_tokens_leave_the_permits_of_writers() {
        let jobs = OperatorJobs::new(1);
        let _permit = jobs.get_queue(true).permits.try_acquire().unwrap();
        assert!(jobs.get_queue(true).permits.try_acquire().is_err());
        assert!(jobs.get_queue(false).permits.try_acquire().is_ok());
    }
}
