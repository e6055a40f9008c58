//! The certificates that hosts have stated at the witnesses, which a host reaches for as long as it has a lease.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::floors::get_query_interval;
use crate::lease::datagram::SerialDigest;
use crate::lease::feed::{SerialStatement, StoreToWitness};
use crate::{HostIndex, SessionId, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct StatedSerials {
    statements: BTreeMap<HostIndex, SerialStatement>,
    query_at: Time,
}

impl StatedSerials {
    /// A witness that the host no longer asks keeps an earlier statement.
    pub fn record_statements(&mut self, statements: &[(HostIndex, SerialStatement)]) {
        for &(host, statement) in statements {
            let newest = self.statements.entry(host).or_insert(statement);
            *newest = statement.max(*newest);
        }
    }

    pub fn get_digest(&self, host: HostIndex, session: SessionId) -> Option<SerialDigest> {
        self.statements.get(&host).filter(|statement| statement.session == session).map(|statement| statement.digest)
    }

    pub fn poll_query(&mut self, hosts: Vec<HostIndex>, is_urgent: bool, now: Time) -> Option<StoreToWitness> {
        (!hosts.is_empty() && (is_urgent || now >= self.query_at)).then(|| {
            self.query_at = now + get_query_interval(hosts.len());
            StoreToWitness::QuerySerials(Arc::new(hosts))
        })
    }
}
