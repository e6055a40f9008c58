//! An accepted request, and the ways in which a handler reads its input and the state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::http::header::{CONTENT_TYPE, ETAG};
use axum::http::{HeaderValue, Method, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use epochwall_policy::{Id, detect_logged_rules};
use epochwall_state::{State, Tables};
use epochwall_store_core::leader::{Condition, Resolution};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::Api;
use crate::access::Caller;
use crate::error::{ApiError, Result};
use crate::limits::TenantPermit;
use crate::parameters::CommonParameters;

/// A larger body is parsed and hashed on a job thread.
const INLINE_BODY_BYTES: usize = 16 << 10;
/// Unmapping a larger body takes over 100 µs.
const INLINE_DROP_BYTES: usize = 1 << 20;

/// The extractor through which a handler gets its [`Call`].
pub type CallExtension = axum::Extension<Arc<Call>>;

pub struct Call {
    pub api: Arc<Api>,
    pub caller: Caller,
    /// `None` for the roles that have no rate limits.
    pub admission: Option<TenantPermit>,
    /// What the request and its response hold of their token's budget, if `admission` is `None`.
    pub token_permits: Mutex<Vec<OwnedSemaphorePermit>>,
    pub parameters: CommonParameters,
    pub deadline: Instant,
    pub method: Method,
    /// Whether the operation changes nothing.
    pub is_read: bool,
    pub uri: Uri,
    pub body: Bytes,
    pub body_digest: tokio::sync::OnceCell<[u8; 32]>,
    pub has_run_job: AtomicBool,
    /// Whether the path, or the body once it is parsed, has an id that release 0.3 cannot decode.
    pub has_long_id: AtomicBool,
    /// The same for a rule with `log`.
    pub has_logged_rule: AtomicBool,
    /// See [`Self::set_source_revisions`].
    pub source: std::sync::OnceLock<epochwall_state::SourceWrites>,
}

impl Drop for Call {
    fn drop(&mut self) {
        if self.body.len() > INLINE_DROP_BYTES {
            crate::jobs::drop_in_background(std::mem::take(&mut self.body));
        }
    }
}

impl Call {
    pub fn get_query(&self) -> &str {
        self.uri.query().unwrap_or_default()
    }

    /// Adds `size_bytes` to the memory that the response holds.
    pub fn reserve_response(&self, size_bytes: usize) -> Result<()> {
        if let Some(admission) = &self.admission {
            return admission.reserve_response(size_bytes);
        }
        let permit = self.api.token_budgets.reserve_bytes(&self.caller.token.id, size_bytes)?;
        self.token_permits.lock().push(permit);
        Ok(())
    }

    pub async fn parse_body<T: DeserializeOwned + Send + 'static>(&self) -> Result<T> {
        self.process_body(parse_json_object).await?
    }

    /// Ignoring a body such as `{"dry_run": true}` would do something that the caller did not ask for.
    pub fn check_unexpected_body(&self) -> Result<()> {
        // Generated clients send these for an absent body.
        if self.parameters.takes_body || matches!(self.body.trim_ascii(), b"" | b"{}" | b"null") {
            return Ok(());
        }
        Err(ApiError::invalid(format!("{} {} takes no request body", self.method, self.uri.path())))
    }

    pub async fn process_body<T: Send + 'static>(&self, process: fn(&[u8]) -> T) -> Result<T> {
        let ((result, has_logged_rule), has_long_id) = if self.body.len() <= INLINE_BODY_BYTES {
            Id::detect_long_ids(|| detect_logged_rules(|| process(&self.body)))
        } else {
            let body = self.body.clone();
            self.run_blocking(move || Ok(Id::detect_long_ids(|| detect_logged_rules(|| process(&body))))).await?
        };
        self.has_long_id.fetch_or(has_long_id, Ordering::Relaxed);
        self.has_logged_rule.fetch_or(has_logged_rule, Ordering::Relaxed);
        Ok(result)
    }

    /// Returns whether `condition` was met, or `None` at the deadline.
    pub async fn wait_for(&self, condition: Condition) -> Result<Option<bool>> {
        Ok(self.wait_for_resolution(condition).await?.map(|resolution| resolution.is_met))
    }

    /// Like [`Self::wait_for`], with the trace.
    pub async fn wait_for_resolution(&self, condition: Condition) -> Result<Option<Resolution>> {
        Ok(timeout_at(self.deadline, self.api.store.wait_for(condition)).await.ok().transpose()?)
    }

    /// Runs `read` on the local state under the apply lock, so it must take only microseconds.
    pub fn read_local_state<T>(&self, read: impl FnOnce(&State) -> Result<T>) -> Result<T> {
        let read_if_authorized =
            |state: &State| Caller::find_token(state, self.caller.digest).and_then(|_| read(state));
        self.api.store.read_state(read_if_authorized).unwrap_or_else(|| Err(ApiError::no_leader()))
    }

    /// Like [`Self::read_local_state`], and linearizable.
    pub async fn read_state<T>(&self, read: impl FnOnce(&State) -> Result<T>) -> Result<T> {
        let barrier = timeout_at(self.deadline, self.api.store.get_consensus().wait_for_read_barrier()).await;
        let barrier =
            barrier.map_err(|_| ApiError::timeout("a majority of the voters did not confirm the read in time"))?;
        barrier.map_err(|_| ApiError::no_leader())?;
        self.read_local_state(read)
    }

    /// Returns a linearizable copy of the tables, for a long read.
    pub async fn read_tables(&self) -> Result<Tables> {
        self.read_state(|state| Ok(Tables::clone(state))).await
    }
}

pub fn parse_json_object<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    // Serde would also fill a struct from an array, by position.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(ApiError::invalid("the request body must be a JSON object"));
    }
    // Validating the whole text at once is faster than validating each string in it.
    let result = str::from_utf8(body).map_or_else(|_| serde_json::from_slice(body), serde_json::from_str);
    result.map_err(|error| {
        // Tracking the path allocates for every field, so only a failed parse pays for it.
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(body)) {
            Err(located) if located.path().iter().len() > 0 => ApiError::invalid(located),
            _ => ApiError::invalid(error),
        }
    })
}

pub fn encode_json(value: &impl Serialize) -> Response {
    let body = serde_json::to_vec(value).expect("a response has no unserializable field");
    ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], body).into_response()
}

pub fn encode_versioned_json(value: &impl Serialize, version: u64) -> Response {
    ([(ETAG, format!("\"{version}\""))], encode_json(value)).into_response()
}
