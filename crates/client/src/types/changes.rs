//! The results of writes, and errors.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeState {
    /// Every affected host has applied the change or lost its lease.
    Enforced,
    /// The change is stored on a majority, and will be enforced.
    Committed,
    /// The change may yet be committed. Repeat the request with the same `Idempotency-Key`.
    Unknown,
}

/// The state of a committed write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub revision: u64,
    pub state: ChangeState,
    /// The epoch that a placement or migration call staged or opened.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    /// The number of hosts that must confirm the change. Set by `/v1/changes` until they have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host_count: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_host_count: Option<usize>,
    /// The first 100 hosts that have not confirmed the change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_hosts: Vec<Id>,
    /// The unreachable witnesses without which an awaited host's lease cannot be expired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocking_witnesses: Vec<Id>,
    /// The zones with their own witnesses that were cut off, and whose hosts may forward without the change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocked_zones: Vec<String>,
    /// How many VMs in observe mode the write concerns. On those, only a fleet or operator `deny` stops traffic. Omitted if
    /// there are none, and by `/v1/changes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed_vm_count: Option<usize>,
}

impl Change {
    pub fn new(revision: u64, state: ChangeState) -> Self {
        let (awaited_hosts, blocking_witnesses, blocked_zones) = Default::default();
        Self {
            revision,
            state,
            epoch: None,
            host_count: None,
            awaited_host_count: None,
            awaited_hosts,
            blocking_witnesses,
            blocked_zones,
            observed_vm_count: None,
        }
    }
}

/// RFC 9457 problem details.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// `urn:epochwall:problem:` followed by a stable code, such as `policy-attached`.
    #[serde(rename = "type")]
    pub kind: String,
    pub title: String,
    pub status: u16,
    pub detail: String,
    /// Set if the write took effect or may yet take effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<ChangeState>,
    /// True if no attempt at this write with its `Idempotency-Key` has taken effect, or can. Any other refusal says nothing
    /// about an earlier attempt that was not answered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host_count: Option<usize>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_host_count: Option<usize>,
    /// The first 100 hosts that have not confirmed the change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_hosts: Vec<Id>,
    /// The unreachable witnesses without which an awaited host's lease cannot be expired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocking_witnesses: Vec<Id>,
    /// The zones with their own witnesses that were cut off, and whose hosts may forward without the change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocked_zones: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed_vm_count: Option<usize>,
    /// How long to wait before repeating a request that was refused with 429.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// For `stale-source-revision` of one resource: the stored value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_revision: Option<u64>,
}

impl Problem {
    pub const KIND_PREFIX: &str = "urn:epochwall:problem:";

    /// Returns the stable code in `type`.
    pub fn get_code(&self) -> &str {
        self.kind.strip_prefix(Self::KIND_PREFIX).unwrap_or(&self.kind)
    }

    /// Returns whether the store refused the request because of a recovery or a restore.
    pub fn is_suspension(&self) -> bool {
        self.status == 503 && matches!(self.get_code(), "history-unverified" | "history-stopped")
    }

    /// Returns the answer to a write whose last attempt got `self`, and whose earlier ones may have had the effect that
    /// `earlier` describes. Only a final refusal rules that effect out.
    pub fn with_earlier_attempt(self, earlier: &Self) -> Self {
        if earlier.state.is_none() || self.revision.is_some() || self.is_final && earlier.revision.is_none() {
            return self;
        }
        let Self { state, revision, epoch, .. } = *earlier;
        let problem = match self.status {
            // These statuses tell the caller how to repeat the write.
            401 | 424 | 429 | 500.. => self,
            _ if self.state.is_some() => self,
            _ => Self::from_unknown_outcome(&self.detail),
        };
        Self { state, revision, epoch, ..problem }
    }

    pub(crate) fn from_unknown_outcome(cause: &dyn std::fmt::Display) -> Self {
        Self {
            kind: format!("{}timeout", Self::KIND_PREFIX),
            title: "Gateway Timeout".to_owned(),
            status: 504,
            detail: format!("{cause}; the write may have taken effect"),
            state: Some(ChangeState::Unknown),
            ..Self::default()
        }
    }
}
