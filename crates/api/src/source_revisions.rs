//! Collects the `source_revision` fields of a request for its log entry, and delays the refusal of a stale write.

use axum::http::StatusCode;
use epochwall_client::MAX_SOURCE_REVISION;
use epochwall_protocol::HistoryId;
use epochwall_protocol::lineage::Era;
use epochwall_state::command::Refusal;
use epochwall_state::{Resource, SourceRevision, SourceWrites, Tables};
use epochwall_store_core::leader::Condition;

use crate::call::Call;
use crate::error::{ApiError, Result};

/// The `source_revision` fields of one write.
#[derive(Clone, Copy)]
pub enum SourceFields {
    /// Of a replacement or a deletion.
    Whole(Option<u64>),
    Patch {
        value: Option<u64>,
        base: Option<u64>,
    },
}

impl SourceFields {
    pub fn validate(self) -> Result<Option<SourceRevision>> {
        let (value, base) = match self {
            Self::Whole(None) | Self::Patch { value: None, base: None } => return Ok(None),
            Self::Patch { value: None, .. } => {
                return Err(ApiError::invalid("base_source_revision needs source_revision"));
            }
            Self::Whole(Some(value)) => (value, None),
            Self::Patch { value: Some(value), base } => (value, Some(base.unwrap_or(value.saturating_sub(1)))),
        };
        if value > MAX_SOURCE_REVISION {
            return Err(ApiError::invalid(format!("source_revision {value}: the limit is {MAX_SOURCE_REVISION}")));
        }
        match base.filter(|&base| base >= value) {
            Some(base) => {
                Err(ApiError::invalid(format!("source_revision {value} must exceed base_source_revision {base}")))
            }
            None => Ok(Some(SourceRevision { value, base })),
        }
    }
}

pub fn format_history(tables: &Tables) -> String {
    let (history, era) = tables.get_source_history();
    format!("{history}-{era}")
}

pub fn parse_history(text: &str) -> Result<(HistoryId, Era)> {
    let parts = text.split_once('-').and_then(|(history, era)| history.parse().ok().zip(era.parse().ok()));
    parts.ok_or_else(|| ApiError::invalid(format!("if_history {text:.80?}: use the history of GET /v1/identity")))
}

impl Call {
    /// Adds the source revisions among `writes` to each entry that the call proposes.
    pub fn set_source_revisions(&self, writes: impl IntoIterator<Item = (Resource, SourceFields)>) -> Result<()> {
        let mut source = SourceWrites { history: self.parameters.expected_history, ..SourceWrites::default() };
        for (resource, fields) in writes {
            let Some(revision) = fields.validate()? else { continue };
            // A tenant's value would make the writes of the VM's orchestrator stale.
            if matches!(resource, Resource::Vm(_)) && self.caller.get_tenant().is_some() {
                return Err(ApiError::forbidden(format!("a tenant cannot set the source_revision of {resource}")));
            }
            source.revisions.insert(resource, revision);
        }
        if source.history.is_some() || !source.revisions.is_empty() {
            // A repeat of the handler computes the same value.
            self.source.get_or_init(|| source);
        }
        Ok(())
    }

    /// The caller takes `refusal` of a stale write as proof that a later one holds, so this waits until that is enforced.
    pub async fn describe_stale_write(&self, refusal: &Refusal) -> Result<ApiError> {
        let resources = Vec::from_iter(self.source.get().into_iter().flat_map(|source| source.revisions.keys()));
        let tables = self.read_local_state(|state| Ok(Tables::clone(state)))?;
        let mut error = ApiError::from(refusal.clone());
        for resource in &resources {
            let Some((value, revision)) = tables.find_source_change(resource) else { continue };
            let revision = revision.max(self.api.store.get_history_start());
            if self.wait_for(Condition::Acknowledged(revision)).await? != Some(true) {
                let detail = format!("revision {revision} of {resource} is committed but not yet enforced; {refusal}");
                return Ok(ApiError::new(StatusCode::CONFLICT, "change-pending", detail));
            }
            error.0.source_revision = (resources.len() == 1).then_some(value);
        }
        Ok(error)
    }
}
