//! Asks agents directly, so that no query shares a link or a lock with effects and reports.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use anyhow::Context;
use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_policy::Id;
use epochwall_protocol::messages::HostQuery;
use epochwall_state::Host;
use epochwall_transport::{Endpoint, ExpectedPeer, Link, Role, services};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::access::Caller;
use crate::error::{ApiError, Result};

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A host may not have applied the VM's newest grant yet, or may have applied a later one.
pub const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(50), Duration::from_millis(250)];
/// A link is kept so that repeated queries cost the host no handshake.
const IDLE_LINK_LIMIT: usize = 256;
const TENANT_QUERIES_PER_SECOND: u32 = 20;
const TENANT_PREVIEWS_PER_SECOND: u32 = 4;
const TENANT_BURST: Duration = Duration::from_secs(1);

/// A tenant has a rate limit for each, because most explanations ask for the ports.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum QueryKind {
    Traffic,
    Ports,
    LiveState,
    Preview,
}

impl QueryKind {
    fn get_tenant_rate(self) -> u32 {
        if self == Self::Preview { TENANT_PREVIEWS_PER_SECOND } else { TENANT_QUERIES_PER_SECOND }
    }
}

/// Says what `host` did. A tenant must not learn its address.
pub fn describe_failure(caller: &Caller, host: &Host, error: &anyhow::Error) -> String {
    match caller.get_tenant() {
        Some(_) => "does not answer".to_owned(),
        None => format!("does not answer at {}: {error:#}", host.handoff_address),
    }
}

pub struct HostQueries {
    endpoint: Endpoint,
    /// Oldest first.
    idle_links: Mutex<VecDeque<Link>>,
    tenant_limiters: Mutex<HashMap<(Id, QueryKind), RateLimiter>>,
}

impl HostQueries {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, idle_links: Mutex::default(), tenant_limiters: Mutex::default() }
    }

    pub fn admit_caller(&self, caller: &Caller, kind: QueryKind) -> Result<()> {
        let Some(tenant) = caller.get_tenant() else { return Ok(()) };
        let rate = kind.get_tenant_rate();
        let (cost, now) = (Duration::from_secs(1) / rate, read_authority_clock());
        let mut limiters = self.tenant_limiters.lock();
        let limiter = limiters.entry((tenant.clone(), kind)).or_default();
        limiter.acquire(cost, TENANT_BURST, now).map_err(|delay| {
            let detail = format!("tenant {tenant} is limited to {rate} queries of hosts per second");
            ApiError::too_many_requests("rate-limited", delay, detail)
        })
    }

    /// Fails within [`QUERY_TIMEOUT`] if the host does not answer. `T` is the type that `query` names.
    pub async fn query_host<T: DeserializeOwned>(&self, host: &Host, query: &HostQuery) -> anyhow::Result<Option<T>> {
        self.query_host_within(host, query, QUERY_TIMEOUT).await
    }

    pub async fn query_host_within<T: DeserializeOwned>(
        &self,
        host: &Host,
        query: &HostQuery,
        duration: Duration,
    ) -> anyhow::Result<Option<T>> {
        let exchange = async {
            // The agent may have closed an idle link.
            if let Some(link) = self.take_idle_link(&host.id)
                && let Ok(answer) = self.exchange_messages(link, query).await
            {
                return Ok(answer);
            }
            let expected = ExpectedPeer::with_id(Role::Agent, host.id.clone());
            let link = self.endpoint.connect(&host.handoff_address, services::HOST_QUERY, expected).await?;
            self.exchange_messages(link, query).await
        };
        let result = timeout(duration, exchange).await;
        result.ok().with_context(|| format!("no answer within {duration:.0?}"))?
    }

    fn take_idle_link(&self, host: &Id) -> Option<Link> {
        let mut links = self.idle_links.lock();
        let index = links.iter().rposition(|link| link.peer.id == *host)?;
        links.remove(index)
    }

    async fn exchange_messages<T: DeserializeOwned>(&self, mut link: Link, query: &HostQuery) -> anyhow::Result<T> {
        link.sender.send(query);
        let answer = link.receiver.receive().await?;
        let mut links = self.idle_links.lock();
        links.push_back(link);
        if links.len() > IDLE_LINK_LIMIT {
            links.pop_front();
        }
        Ok(answer)
    }
}
