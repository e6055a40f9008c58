//! Limits the large whole states that are on their way to hosts, so that they overflow no link and no node's memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::lineage::Era;
use epochwall_protocol::timing::RETRANSMISSION_DELAY_LIMIT;
use epochwall_protocol::{HostIndex, Revision, SessionId, Time};

/// A smaller state is sent at once.
pub(super) const LARGE_STATE_BYTES: usize = 128 << 10;
/// No large state is built while the unconfirmed ones have this size.
const WINDOW_BYTES: usize = 32 << 20;
/// One state counts at most this much, so that a host which confirms nothing does not block the others.
const WINDOW_SHARE_LIMIT_BYTES: usize = WINDOW_BYTES / 2;
/// Nothing is sent again before it could have arrived at 20 MB/s.
const TRANSFER_TIME_PER_KIB: Duration = Duration::from_micros(50);
/// The timeout of a state doubles at most this often while the host confirms none.
const DOUBLING_LIMIT: u32 = 3;

pub(crate) fn estimate_transfer_time(size_bytes: usize) -> Duration {
    TRANSFER_TIME_PER_KIB * (size_bytes >> 10).saturating_as::<u32>()
}

/// A state supersedes an unconfirmed one only if this differs.
pub(super) type StateKey = (Option<SessionId>, Era);

#[derive(Clone, Debug)]
struct SentState {
    key: StateKey,
    revision: Revision,
    /// Its share of the window, which is 0 after `expires_at`.
    size_bytes: usize,
    expires_at: Time,
    doubling_count: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct LargeStates {
    queue: VecDeque<HostIndex>,
    unconfirmed: BTreeMap<HostIndex, SentState>,
    /// The sum over `unconfirmed`.
    size_bytes: usize,
}

impl LargeStates {
    pub fn queue_host(&mut self, host: HostIndex) {
        self.queue.push_back(host);
    }

    /// Returns the next host whose state the window has room for.
    pub fn take_host(&mut self, now: Time) -> Option<HostIndex> {
        self.queue.front()?;
        for sent in self.unconfirmed.values_mut().filter(|sent| now >= sent.expires_at) {
            self.size_bytes -= std::mem::take(&mut sent.size_bytes);
        }
        self.queue.pop_front_if(|_| self.size_bytes < WINDOW_BYTES)
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.queue.front()?;
        if self.size_bytes < WINDOW_BYTES {
            return Some(Time::ZERO);
        }
        self.unconfirmed.values().filter(|sent| sent.size_bytes > 0).map(|sent| sent.expires_at).min()
    }

    /// Returns until when an earlier state may still be on its way to the host.
    pub fn find_expiry_time(&self, host: HostIndex, key: StateKey, now: Time) -> Option<Time> {
        self.unconfirmed.get(&host).filter(|sent| sent.key == key && now < sent.expires_at).map(|sent| sent.expires_at)
    }

    /// Returns when the state counts as lost.
    pub fn record_sent(
        &mut self,
        host: HostIndex,
        key: StateKey,
        revision: Revision,
        size_bytes: usize,
        now: Time,
    ) -> Time {
        let previous = self.remove_state(host).filter(|sent| sent.key == key);
        let doubling_count = previous.map_or(0, |sent| (sent.doubling_count + 1).min(DOUBLING_LIMIT));
        let expires_at = now + RETRANSMISSION_DELAY_LIMIT + estimate_transfer_time(size_bytes) * (1 << doubling_count);
        let size_bytes = size_bytes.min(WINDOW_SHARE_LIMIT_BYTES);
        self.unconfirmed.insert(host, SentState { key, revision, size_bytes, expires_at, doubling_count });
        self.size_bytes += size_bytes;
        expires_at
    }

    pub fn record_received(&mut self, host: HostIndex, revision: Revision) {
        if self.unconfirmed.get(&host).is_some_and(|sent| revision >= sent.revision) {
            self.remove_state(host);
        }
    }

    fn remove_state(&mut self, host: HostIndex) -> Option<SentState> {
        self.unconfirmed.remove(&host).inspect(|sent| self.size_bytes -= sent.size_bytes)
    }
}
