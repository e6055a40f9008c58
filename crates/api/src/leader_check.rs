//! Checks every second that this node can forward requests. A wrong or blocked `api-advertise` fails its readiness, and
//! a leader that no check reaches hands over.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::extract::Request;
use http_body_util::Full;
use tokio::time::{sleep, timeout};

use crate::Api;
use crate::dispatch::{FORWARDED_TERM_HEADER, get_leader_url};

const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub async fn check_leaders(api: Arc<Api>) {
    let mut statuses = api.store.get_consensus().watch_status();
    let get_target = |status: &epochwall_consensus::Status| {
        get_leader_url(status).filter(|_| !status.is_leader).map(|url| (status.term, url))
    };
    loop {
        let target = get_target(&statuses.borrow_and_update());
        let check_repeatedly = async {
            let mut has_succeeded = false;
            while let Some((term, url)) = &target {
                let result = check_leader(&api, *term, url).await;
                match &result {
                    Ok(()) => api.is_leader_unreachable.store(false, Ordering::Relaxed),
                    // A leader at its connection limit may have closed this one connection.
                    Err(_) if has_succeeded => {}
                    Err(error) => {
                        if !api.is_leader_unreachable.swap(true, Ordering::Relaxed) {
                            tracing::warn!(
                                "cannot forward requests to {url}; check the leader's api-advertise: {error:#}"
                            );
                        }
                    }
                }
                has_succeeded = result.is_ok();
                sleep(CHECK_INTERVAL).await;
            }
            api.is_leader_unreachable.store(false, Ordering::Relaxed);
            std::future::pending().await
        };
        tokio::select! {
            () = check_repeatedly => {}
            result = statuses.wait_for(|status| get_target(status) != target) => if result.is_err() {
                return;
            },
        }
    }
}

async fn check_leader(api: &Api, term: u64, url: &str) -> anyhow::Result<()> {
    let request = Request::get(format!("{}/healthz", url.trim_end_matches('/'))).header(FORWARDED_TERM_HEADER, term);
    let response =
        timeout(CHECK_TIMEOUT, api.peers.reload_pools().get_exclusive().request(request.body(Full::default())?)).await;
    let status = response.ok().with_context(|| format!("no answer within {CHECK_TIMEOUT:?}"))??.status();
    ensure!(status.is_success(), "the server there answers {status}, so it is not the leader");
    Ok(())
}
