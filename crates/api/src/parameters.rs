//! The path, query and header parameters that many operations share.

use std::time::Duration;

use axum::extract::{FromRequestParts, Path};
use axum::http::header::{IF_MATCH, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue};
use epochwall_client::types::{Page, PageQuery, RevertQuery};
use epochwall_client::{
    DEFAULT_TIMEOUT_MS, IDEMPOTENCY_KEY_HEADER, MAX_PAGE_SIZE, MAX_TIMEOUT_MS, PREDECESSOR_HEADER, REPLACEMENT_HEADER,
    UNKNOWN_STATE_HEADER,
};
use epochwall_policy::Id;
use epochwall_protocol::HistoryId;
use epochwall_protocol::lineage::Era;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use crate::error::{ApiError, Result};
use crate::openapi::Operation;
use crate::source_revisions::parse_history;

const DEFAULT_PAGE_SIZE: usize = 1000;
const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;

#[derive(IntoParams)]
#[into_params(names("id"), parameter_in = Path)]
pub struct PathId(pub Id);

impl<S: Send + Sync> FromRequestParts<S> for PathId {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let Path(text) = Path::<String>::from_request_parts(parts, state).await.map_err(ApiError::invalid)?;
        text.parse().map(Self).map_err(ApiError::invalid)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimeoutQuery {
    /// How long the request may take, including the wait for enforcement. Defaults to 30,000.
    #[param(maximum = 3600000)]
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// If false, the response is 202 as soon as the change is committed. Defaults to true.
    wait: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SpecVersionQuery {
    /// The `spec_version` that the VM must have. 0 means that it must not exist.
    if_spec_version: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// The `history` that `GET /v1/identity` returned before this write was computed. Once the store has been restored or
    /// recovered, a write with a `source_revision` needs it.
    if_history: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DeletionQuery {
    /// The resource's revision in the system that owns it, which must not be below the stored one. With it, the resource need
    /// not exist, and for 2 hours only a greater one can create it again.
    #[param(maximum = 9_007_199_254_740_991u64)]
    source_revision: Option<u64>,
}

#[derive(IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
pub struct IdempotencyKey(
    /// Makes a repeat of this request take effect once, and await the same change.
    #[param(value_type = Option<String>, nullable = false, min_length = 1, max_length = 255)]
    pub HeaderValue,
);

#[derive(IntoParams)]
#[into_params(names("Epochwall-After"), parameter_in = Header)]
pub struct PredecessorKey(
    /// The `Idempotency-Key` of a write by the same token, which need not have been answered. This write is committed
    /// after that one, or refused with 424.
    #[param(value_type = Option<String>, nullable = false, min_length = 1, max_length = 255)]
    pub HeaderValue,
);

#[derive(IntoParams)]
#[into_params(names("If-Match"), parameter_in = Header)]
pub struct ExpectedVersion(
    /// The `version` that the resource must have. `"0"` means that it must not exist.
    #[param(value_type = Option<String>, nullable = false, pattern = "^\"[0-9]{1,19}\"$")]
    pub u64,
);

pub struct CommonParameters {
    pub timeout: Duration,
    pub should_wait: bool,
    pub takes_body: bool,
    pub expected_version: Option<ExpectedVersion>,
    /// See [`SpecVersionQuery`].
    pub expected_spec_version: Option<u64>,
    /// See [`RevertQuery`].
    pub revert_after_ms: Option<u64>,
    /// See [`HistoryQuery`].
    pub expected_history: Option<(HistoryId, Era)>,
    /// See [`DeletionQuery`].
    pub deletion_source_revision: Option<u64>,
    /// See [`REPLACEMENT_HEADER`].
    pub is_replacement: bool,
    /// See [`UNKNOWN_STATE_HEADER`].
    pub accepts_unknown_state: bool,
    /// Set for every write. It is generated if the caller sent none, so that a leader change can be retried.
    pub idempotency_key: Option<IdempotencyKey>,
    pub predecessor_key: Option<PredecessorKey>,
}

impl CommonParameters {
    /// Refuses any query parameter or condition that `operation` does not document: ignoring `dry_run=true` or a
    /// misspelled filter would do something that the caller did not ask for.
    pub fn parse(request: &Parts, operation: &Operation) -> Result<Self> {
        let query = request.uri.query().unwrap_or_default();
        let is_unknown = |name: &str| !operation.query_names.iter().any(|known| known == name);
        if let Some((name, _)) = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| is_unknown(name)) {
            let known = operation.query_names.join(", ");
            return Err(ApiError::invalid(format!(
                "unknown query parameter {name:.80?}; this operation takes {known}"
            )));
        }
        let timeout_ms = parse_query::<TimeoutQuery>(query)?.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        if timeout_ms > MAX_TIMEOUT_MS {
            return Err(ApiError::invalid(format!("timeout_ms {timeout_ms}: the limit is {MAX_TIMEOUT_MS}")));
        }
        let (mut expected_version, mut idempotency_key, mut predecessor_key) = (None, None, None);
        if !operation.is_read {
            expected_version = parse_expected_version(&request.headers)?;
            let key = parse_key(&request.headers, IDEMPOTENCY_KEY_HEADER)?.unwrap_or_else(generate_key);
            idempotency_key = Some(IdempotencyKey(key));
            predecessor_key = parse_key(&request.headers, PREDECESSOR_HEADER)?.map(PredecessorKey);
        }
        if request.headers.get_all(PREDECESSOR_HEADER).iter().count() > 1 {
            return Err(ApiError::invalid("Epochwall-After is repeated; a write has one predecessor"));
        }
        if predecessor_key.is_some() && !operation.is_conditional {
            return Err(ApiError::invalid(
                "Epochwall-After applies only to writes of one policy or VM, of an address set, or of the fleet policies",
            ));
        }
        if expected_version.is_some() && !operation.is_conditional {
            return Err(ApiError::invalid(
                "If-Match applies only to writes of one policy or VM, of an address set, or of the fleet policies",
            ));
        }
        let should_wait = parse_query::<WaitQuery>(query)?.wait.unwrap_or(true);
        Ok(Self {
            timeout: Duration::from_millis(timeout_ms),
            should_wait,
            takes_body: operation.takes_body,
            is_replacement: expected_version.is_some()
                && request.headers.get(REPLACEMENT_HEADER).is_some_and(|value| value == "true"),
            accepts_unknown_state: request.headers.get(UNKNOWN_STATE_HEADER).is_some_and(|value| value == "true"),
            expected_version,
            expected_spec_version: parse_query::<SpecVersionQuery>(query)?.if_spec_version,
            revert_after_ms: parse_query::<RevertQuery>(query)?.revert_after_ms,
            expected_history: parse_query::<HistoryQuery>(query)?
                .if_history
                .as_deref()
                .map(parse_history)
                .transpose()?,
            deletion_source_revision: parse_query::<DeletionQuery>(query)?.source_revision,
            idempotency_key,
            predecessor_key,
        })
    }
}

pub fn parse_query<T: DeserializeOwned>(query: &str) -> Result<T> {
    let deserializer = serde_urlencoded::Deserializer::new(form_urlencoded::parse(query.as_bytes()));
    serde_path_to_error::deserialize(deserializer).map_err(|error| ApiError::invalid(format!("invalid query: {error}")))
}

fn parse_expected_version(headers: &HeaderMap) -> Result<Option<ExpectedVersion>> {
    match (headers.get(IF_MATCH), headers.get(IF_NONE_MATCH)) {
        (None, None) => Ok(None),
        (None, Some(value)) if value == "*" => Ok(Some(ExpectedVersion(0))),
        (_, Some(value)) => {
            Err(ApiError::invalid(format!("If-None-Match {value:?}: a write takes only *, without If-Match")))
        }
        (Some(value), None) => match value.to_str().ok().and_then(|text| text.trim_matches('"').parse().ok()) {
            Some(version) => Ok(Some(ExpectedVersion(version))),
            None => Err(ApiError::invalid(format!("If-Match {value:?}: use one version, such as \"42\""))),
        },
    }
}

fn parse_key(headers: &HeaderMap, name: &str) -> Result<Option<HeaderValue>> {
    match headers.get(name) {
        Some(key) if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Err(ApiError::invalid(format!(
            "the {name} header has {} bytes; use 1 to {MAX_IDEMPOTENCY_KEY_BYTES}",
            key.len()
        ))),
        key => Ok(key.cloned()),
    }
}

fn generate_key() -> HeaderValue {
    format!("{:032x}", rand::random::<u128>()).try_into().expect("hexadecimal digits are a valid header value")
}

/// A validated [`PageQuery`].
#[derive(Clone)]
pub struct Paging {
    /// Empty for the first page, because every key is greater than that.
    pub after: String,
    pub limit: usize,
}

impl Paging {
    pub fn parse(query: &str) -> Result<Self> {
        let PageQuery { after, limit } = parse_query(query)?;
        match limit.unwrap_or(DEFAULT_PAGE_SIZE) {
            limit @ 1..=MAX_PAGE_SIZE => Ok(Self { after: after.unwrap_or_default(), limit }),
            limit => Err(ApiError::invalid(format!("limit {limit}: use 1 to {MAX_PAGE_SIZE}"))),
        }
    }

    /// Returns the keys that may be on the page.
    pub fn get_range(&self) -> (std::ops::Bound<&str>, std::ops::Bound<&str>) {
        (std::ops::Bound::Excluded(&self.after), std::ops::Bound::Unbounded)
    }

    /// Takes one page from `items`, which start after `self.after`.
    pub fn collect_page<T>(&self, items: impl Iterator<Item = T>, get_key: impl Fn(&T) -> String) -> Page<T> {
        let mut items: Vec<_> = items.take(self.limit + 1).collect();
        let has_more = items.len() > self.limit;
        items.truncate(self.limit);
        Page { next: items.last().filter(|_| has_more).map(get_key), items }
    }
}
