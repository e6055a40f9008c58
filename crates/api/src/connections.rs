//! The open connections of a node, and which of them to close when it has too many, or too many HTTP/2 streams.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use epochwall_policy::Id;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::AbortHandle;

/// The connections that one tenant can protect from eviction are the limit divided by this.
const TENANT_SHARE_DIVISOR: u64 = 16;

/// Whose share a protected connection uses. `None` stands for the writing tokens without a tenant.
type Protector = Option<Id>;

#[derive(Default)]
struct Usage {
    protector: OnceLock<Protector>,
    stream_count: AtomicUsize,
}

#[derive(Default)]
struct Table {
    /// By connection id.
    open: BTreeMap<u64, (AbortHandle, Arc<Usage>)>,
    /// The ids of the connections that no token protects, so oldest first.
    evictable: BTreeSet<u64>,
    /// The number of connections that each tenant's tokens protect.
    tenant_counts: HashMap<Id, u64>,
}

pub struct Connections {
    table: Mutex<Table>,
    stream_count: AtomicUsize,
    tenant_limit: u64,
    gauge: Gauge,
}

impl Connections {
    pub fn new(limit: u64, gauge: Gauge) -> Arc<Self> {
        let tenant_limit = limit / TENANT_SHARE_DIVISOR;
        Arc::new(Self { table: Mutex::default(), stream_count: AtomicUsize::new(0), tenant_limit, gauge })
    }

    /// `spawn_task` starts the task that serves the connection. `id` exceeds every earlier one.
    pub fn add_connection(self: &Arc<Self>, id: u64, spawn_task: impl FnOnce(Arc<Connection>) -> AbortHandle) {
        self.gauge.inc();
        let usage = Arc::<Usage>::default();
        // This reference keeps the task from removing the entry before it exists.
        let connection = Arc::new(Connection { id, usage: usage.clone(), connections: self.clone() });
        let mut table = self.table.lock();
        table.open.insert(id, (spawn_task(connection.clone()), usage));
        table.evictable.insert(id);
        drop(table);
    }

    /// Closes the oldest connection that no token protects. Returns false if there is none.
    pub fn evict_oldest(&self) -> bool {
        let mut table = self.table.lock();
        let task = table.evictable.pop_first().and_then(|id| table.open.remove(&id));
        drop(table);
        task.inspect(|(task, _)| task.abort()).is_some()
    }

    /// Closes connections until the others have at most `limit` streams. Each is the one with the most streams, of the
    /// protector with the most. The unprotected connections count as those of one protector.
    pub fn enforce_stream_limit(&self, limit: usize) {
        if self.stream_count.load(Ordering::Relaxed) <= limit {
            return;
        }
        let mut groups = HashMap::<_, (usize, Vec<_>)>::new();
        for (task, usage) in self.table.lock().open.values() {
            let stream_count = usage.stream_count.load(Ordering::Relaxed);
            let (total_count, members) = groups.entry(usage.protector.get().cloned()).or_default();
            *total_count += stream_count;
            members.push((stream_count, task.clone()));
        }
        groups.values_mut().for_each(|(_, members)| members.sort_by_key(|(stream_count, _)| *stream_count));
        let mut remaining_count: usize = groups.values().map(|(total_count, _)| total_count).sum();
        while remaining_count > limit
            && let Some((total_count, members)) = groups.values_mut().max_by_key(|(total_count, _)| *total_count)
            && let Some((stream_count, task)) = members.pop()
        {
            tracing::warn!(stream_count, limit, "closing an API connection: the node has too many open requests");
            task.abort();
            *total_count -= stream_count;
            remaining_count -= stream_count;
        }
    }
}

/// A request extension that identifies the request's connection.
pub struct Connection {
    id: u64,
    usage: Arc<Usage>,
    connections: Arc<Connections>,
}

impl Connection {
    /// Protects a connection that has presented a valid token from eviction, unless `tenant` has used up its share.
    pub fn protect_from_eviction(&self, tenant: Option<&Id>) {
        if self.usage.protector.get().is_some() {
            return;
        }
        let mut table = self.connections.table.lock();
        // Another stream may have protected it meanwhile.
        if !table.evictable.contains(&self.id) {
            return;
        }
        if let Some(tenant) = tenant {
            let count = table.tenant_counts.entry(tenant.clone()).or_default();
            if *count >= self.connections.tenant_limit {
                return;
            }
            *count += 1;
        }
        table.evictable.remove(&self.id);
        self.usage.protector.get_or_init(|| tenant.cloned());
    }

    pub fn open_stream(self: &Arc<Self>) -> Stream {
        self.usage.stream_count.fetch_add(1, Ordering::Relaxed);
        self.connections.stream_count.fetch_add(1, Ordering::Relaxed);
        Stream(self.clone())
    }

    pub fn has_streams(&self) -> bool {
        self.usage.stream_count.load(Ordering::Relaxed) > 0
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut table = self.connections.table.lock();
        table.open.remove(&self.id);
        table.evictable.remove(&self.id);
        if let Some(Some(tenant)) = self.usage.protector.get() {
            table.tenant_counts.entry(tenant.clone()).and_modify(|count| *count -= 1);
        }
        self.connections.gauge.dec();
    }
}

/// Counts an HTTP/2 request until it is dropped.
pub struct Stream(Arc<Connection>);

impl Drop for Stream {
    fn drop(&mut self) {
        self.0.usage.stream_count.fetch_sub(1, Ordering::Relaxed);
        self.0.connections.stream_count.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    /// Opens a connection for each tenant and stream count, enforces `limit`, and returns the ids of those that remain.
    async fn list_survivors(loads: &[(Option<&str>, usize)], limit: usize) -> Vec<u64> {
        let (connections, mut tasks) = (Connections::new(1000, Gauge::default()), JoinSet::new());
        for (id, &(tenant, stream_count)) in (0..).zip(loads) {
            let mut opened = None;
            connections.add_connection(id, |connection| {
                let streams: Vec<_> = (0..stream_count).map(|_| connection.open_stream()).collect();
                opened = Some(connection);
                tasks.spawn(async move {
                    let _streams = streams;
                    std::future::pending::<()>().await;
                })
            });
            tenant.inspect(|tenant| opened.unwrap().protect_from_eviction(Some(&tenant.parse().unwrap())));
        }
        connections.enforce_stream_limit(limit);
        while connections.stream_count.load(Ordering::Relaxed) > limit {
            tasks.join_next().await;
        }
        connections.table.lock().open.keys().copied().collect()
    }

    #[tokio::test]
    async fn excess_streams_close_connections_of_the_largest_holder_only() {
        let loads = [(Some("busy"), 50), (None, 30), (None, 20), (None, 25), (Some("quiet"), 1)];
        assert_eq!(list_survivors(&loads, 126).await, [0, 1, 2, 3, 4]);
        assert_eq!(list_survivors(&loads, 100).await, [0, 2, 3, 4]);
        assert_eq!(list_survivors(&loads, 50).await, [2, 3, 4]);
    }
}
