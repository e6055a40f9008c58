//! The certificates that hosts have stated at the witnesses, which a host reaches for as long as it has a lease.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::{HostIndex, SessionId, Time};

use super::floors::get_query_interval;
use crate::datagram::SerialDigest;
use crate::feed::{SerialStatement, StoreToWitness};

#[derive(Clone, Debug, Default)]
pub(super) struct StatedSerials {
    /// Each with the time of the last answer that contained it.
    statements: BTreeMap<HostIndex, (SerialStatement, Time)>,
    query_at: Time,
}

impl StatedSerials {
    /// A witness that the host no longer asks keeps an earlier statement.
    pub fn record_statements(&mut self, statements: &[(HostIndex, SerialStatement)], now: Time) {
        for &(host, statement) in statements {
            let newest = self.statements.entry(host).or_insert((statement, now));
            *newest = (statement, now).max(*newest);
        }
    }

    /// Drops each statement that no witness has repeated within `timeout`.
    pub fn expire_statements(&mut self, timeout: Duration, now: Time) {
        self.statements.retain(|_, (_, received_at)| now < *received_at + timeout);
    }

    pub fn get_digest(&self, host: HostIndex, session: SessionId) -> Option<SerialDigest> {
        let (statement, _) = self.statements.get(&host)?;
        (statement.session == session).then_some(statement.digest)
    }

    pub fn list_digests(&self) -> impl Iterator<Item = (HostIndex, SerialDigest)> {
        self.statements.iter().map(|(&host, (statement, _))| (host, statement.digest))
    }

    pub fn poll_query(&mut self, hosts: Vec<HostIndex>, is_urgent: bool, now: Time) -> Option<StoreToWitness> {
        (!hosts.is_empty() && (is_urgent || now >= self.query_at)).then(|| {
            self.query_at = now + get_query_interval(hosts.len());
            StoreToWitness::QuerySerials(Arc::new(hosts))
        })
    }
}
