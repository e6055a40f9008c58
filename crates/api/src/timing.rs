//! Says where a write waited, in its response's `Server-Timing` header.

use std::fmt::Write;
use std::time::Duration;

use axum::http::HeaderValue;
use epochwall_store_core::leader::{ChangeTrace, LastHop};

use crate::call::Call;

impl Call {
    /// `commit_time` runs from the request's arrival until its entry was applied. `trace` is absent if the change did not
    /// have to wait for any host. Only the operator and orchestrators are told the ids of nodes.
    pub fn format_timing(&self, commit_time: Duration, trace: Option<ChangeTrace>) -> HeaderValue {
        let store = &self.api.store;
        let can_see_nodes = self.caller.get_tenant().is_none();
        let find_host_id = |host| can_see_nodes.then(|| store.read_state(|state| state.get_host(host).id.clone()))?;
        let convert = |microseconds: u32| Duration::from_micros(microseconds.into());
        let mut metrics = vec![("commit", commit_time, None)];
        match trace.map(|trace| (trace.duration, trace.last_hop, trace.timing)) {
            None => {}
            Some((duration, LastHop::Fence(host), _)) => metrics.push(("fence", duration, find_host_id(host))),
            Some((duration, LastHop::SessionEnd(host), _)) => {
                metrics.push(("session-end", duration, find_host_id(host)))
            }
            Some((duration, LastHop::Report { host, relay, is_retransmitted }, timing)) => {
                let [queue_time, host_time, batch_time] =
                    [timing.queue_us, timing.host_us, timing.batch_us].map(convert);
                let remainder = duration.saturating_sub(queue_time + host_time + batch_time);
                metrics.extend([
                    (if is_retransmitted { "retransmission" } else { "leader-relay" }, remainder, None),
                    ("relay-queue", queue_time, can_see_nodes.then(|| store.find_relay_id(relay)).flatten()),
                    ("host", host_time, find_host_id(host)),
                    ("relay-batch", batch_time, None),
                ]);
            }
        }
        let mut text = String::new();
        for (name, duration, node) in metrics {
            let separator = if text.is_empty() { "" } else { ", " };
            let description = node.map(|id| format!(";desc={id}")).unwrap_or_default();
            write!(text, "{separator}{name};dur={:.2}{description}", duration.as_secs_f64() * 1000.0)
                .expect("writing to a string cannot fail");
        }
        HeaderValue::try_from(text).expect("ids and numbers are valid in a header")
    }
}
