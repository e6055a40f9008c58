//! The HTTPS API of a store node.
//!
//! A request passes through the modules in this order: [`server`] owns the connection; [`gateway`] authenticates the
//! caller, applies its [`limits`] and reads the body; [`dispatch`] runs the request on the leader, again after each leader
//! change, and a write only once it has its [turn](turns); a handler in [`routes`] checks permissions and builds the command; [`write`] commits it and awaits the hosts;
//! [`refusals`] makes a refusal hold for every attempt.
//! Long computations run as [`jobs`], large policy writes become uploads in [`policy_writes`], the writes that change one group
//! share entries through [`batching`], and large [`responses`] stream.

#![forbid(unsafe_code)]

mod access;
mod audit;
mod batching;
mod call;
mod connections;
mod cpu_budget;
mod cutover_attempts;
mod dispatch;
mod error;
mod gateway;
mod host_queries;
mod index_work;
mod jobs;
mod leader_check;
mod limits;
mod membership_requests;
mod metrics;
mod observed_vms;
mod openapi;
mod parameters;
mod peers;
mod placement_waits;
mod policy_writes;
mod problem_codes;
mod refusals;
mod responses;
mod revocation_lock;
mod routes;
mod sequencing;
mod server;
mod source_revisions;
mod timing;
mod turns;
mod write;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use epochwall_store::Store;
use epochwall_transport::Endpoint;
use tokio::net::TcpListener;

pub use self::access::generate_token;
pub use self::openapi::generate_openapi_json;

/// What all requests share.
struct Api {
    store: Store,
    peers: peers::Peers,
    is_leader_unreachable: Arc<AtomicBool>,
    host_queries: host_queries::HostQueries,
    limits: limits::Limits,
    token_budgets: limits::TokenBudgets,
    operator_jobs: jobs::OperatorJobs,
    progress_budget: cpu_budget::CpuBudget,
    sequencer: sequencing::Sequencer,
    batcher: batching::Batcher,
    /// Identifies this process's monotonic clock in the log.
    clock_id: u64,
    metrics: metrics::Metrics,
    operations: openapi::Operations,
    openapi_json: Bytes,
    /// Held from the check of a token's revocation until its result.
    token_revocation_lock: revocation_lock::RevocationLock,
}

/// Serves the API until the future is dropped. `ca_file` verifies the leader when a request is forwarded.
/// `is_leader_unreachable` is set while the URL that the leader advertises does not lead to it.
pub async fn serve(
    listener: TcpListener,
    store: Store,
    endpoint: &Endpoint,
    ca_file: &Path,
    is_leader_unreachable: Arc<AtomicBool>,
) -> anyhow::Result<()> {
    let metrics = metrics::Metrics::register(&mut store.get_registry().lock());
    let api = Arc::new(Api {
        peers: peers::Peers::new(ca_file)?,
        is_leader_unreachable,
        host_queries: host_queries::HostQueries::new(endpoint.clone()),
        limits: limits::Limits::default(),
        token_budgets: limits::TokenBudgets::default(),
        operator_jobs: jobs::OperatorJobs::new(jobs::count_job_threads()),
        progress_budget: cpu_budget::CpuBudget::default(),
        sequencer: sequencing::Sequencer::default(),
        batcher: batching::Batcher::new(metrics.batch_sizes.clone()),
        clock_id: rand::random(),
        operations: openapi::Operations::from_document(openapi::build_document()),
        openapi_json: generate_openapi_json().into(),
        token_revocation_lock: Default::default(),
        metrics,
        store,
    });
    tokio::spawn(leader_check::check_leaders(api.clone()));
    tokio::spawn(api.store.clone().run_handovers());
    let connection_gauge = api.metrics.connections.clone();
    server::accept_connections(
        listener,
        endpoint.create_https_server_config(),
        routes::create_router(api),
        connection_gauge,
    )
    .await
}
