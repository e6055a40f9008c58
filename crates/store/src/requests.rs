//! What the API reads from a store node.

use epochwall_clock::read_authority_clock;
use epochwall_protocol::{HostIndex, Revision, SessionId, Time};
use epochwall_state::command::{Idempotency, Refusal};
use epochwall_state::{State, Tables, compute_key_digest};
use epochwall_store_core::Replica;
use epochwall_store_core::leader::{ChangeStatus, LeaderView, Suspension};

use crate::Store;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("this store node is not the leader")]
    NotLeader,
    #[error("the leader changed before the write was known to be committed")]
    OutcomeUnknown,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Store {
    /// Reads the local state, which may be stale. `read` holds up the apply path. Returns `None` until it is loaded.
    pub fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> Option<T> {
        self.0.machine.core.read().node.get_state().map(read)
    }

    /// The result changes if a recovery commits entries between two calls.
    pub fn get_eras(&self) -> impl Eq + use<> {
        self.0.machine.summary.read().eras
    }

    /// Like [`Leader::get_suspension`](epochwall_store_core::leader::Leader::get_suspension), without the state's lock.
    pub fn get_suspension(&self) -> Result<Option<Suspension>, StoreError> {
        self.0.machine.summary.read().suspension.clone().ok_or(StoreError::NotLeader)
    }

    /// Like [`Tables::get_history_start`], without the state's lock.
    pub fn get_history_start(&self) -> Revision {
        self.0.machine.summary.read().history_start
    }

    /// Like [`Tables::is_key_table_full`], without the state's lock.
    pub fn is_key_table_full(&self) -> bool {
        self.0.machine.summary.read().is_key_table_full
    }

    /// Returns false only if [`State::find_repeated_result`] would return `None`. It does not take the state's lock.
    pub fn may_be_repeat(&self, idempotency: Idempotency) -> bool {
        idempotency.list_digests().into_iter().any(|digest| self.0.machine.known_keys.may_contain(digest))
    }

    /// The same for [`State::is_request_accepted`].
    pub fn may_be_accepted(&self, key: u128) -> bool {
        self.0.machine.known_keys.may_contain(compute_key_digest(key))
    }

    /// Returns whether the token with `digest` is valid at `unix_time_ms` by the published tables, which have every write that
    /// has been answered.
    pub fn is_token_valid(&self, digest: &[u8; 32], unix_time_ms: u64) -> bool {
        let summary = self.0.machine.summary.read();
        let token = summary.access.tokens.get(digest);
        token.is_some_and(|token| token.expires_unix_time_ms.is_none_or(|expiry_ms| unix_time_ms < expiry_ms))
    }

    /// Whether any VM is in observe mode, without the state's lock.
    pub fn has_observed_vms(&self) -> bool {
        self.0.machine.summary.read().has_observed_vms
    }

    /// Returns a copy of the local tables in constant time.
    pub fn get_tables(&self) -> Option<Tables> {
        self.0.machine.copy_tables()
    }

    pub fn read_leader<T>(&self, read: impl FnOnce(&LeaderView, &Replica, Time) -> T) -> Result<T, StoreError> {
        let core = self.0.machine.core.read();
        let (leader, replica) = core.node.view_leader(&*self.0.machine.workers).ok_or(StoreError::NotLeader)?;
        Ok(read(&leader, replica, read_authority_clock()))
    }

    /// Returns `None` unless the change is still awaited. It visits the change's holders without the state's lock.
    pub fn get_change_status(&self, revision: Revision) -> Result<Option<ChangeStatus>, StoreError> {
        let Some(mut query) = self.read_leader(|leader, state, _| leader.begin_status_query(state, revision))? else {
            return Ok(None);
        };
        query.read_shards(&*self.0.machine.workers);
        let status = self.read_leader(|leader, state, now| leader.finish_status_query(state, &query, now))?;
        status.map(Some).ok_or(StoreError::NotLeader)
    }

    /// See [`Leader::force_expiry`](epochwall_store_core::leader::Leader::force_expiry).
    pub fn force_expiry(&self, host: HostIndex, session: SessionId) -> Result<(), StoreError> {
        let result = self
            .0
            .machine
            .update(|core, _| core.node.get_leader_mut().map(|(leader, _)| leader.force_expiry(host, session)));
        result.ok_or(StoreError::NotLeader)
    }

    /// Returns the id of the relay on `link`, which a [trace](epochwall_store_core::leader::LastHop) names.
    pub fn find_relay_id(&self, link: epochwall_protocol::LinkId) -> Option<epochwall_policy::Id> {
        self.0.machine.core.read().node.get_relays().find_link(link).map(|relay| relay.id.clone())
    }
}
