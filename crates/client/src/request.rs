//! Sends one call, and repeats it on other nodes until one answers.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochwall_policy::Id;
use http::header::{AUTHORIZATION, CONTENT_TYPE, IF_MATCH};
use http::{HeaderMap, HeaderValue, Method, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::SemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::nodes::{Node, Nodes, wait_for_first};
use crate::pipeline::{Pipeline, PipelinedWrite};
use crate::pools::BULK_BODY_BYTES;
use crate::types::Problem;
use crate::{
    ClientError, DEFAULT_TIMEOUT_MS, FAILOVER_HEADER, IDEMPOTENCY_KEY_HEADER, LEADER_HEADER, PREDECESSOR_HEADER,
    SERVER_TIMING_HEADER,
};

/// How long after its timeout a call still waits for the server's 504, which says whether the write was committed.
const TIMEOUT_GRACE: Duration = Duration::from_secs(2);
/// How long a refusal waits for an overdue attempt, which may be its cause and have the real answer.
const OVERDUE_ANSWER_TIMEOUT: Duration = Duration::from_millis(750);
/// How long each node has to answer [`Client::read_from_each_node`].
const NODE_READ_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const QUEUE_TIMEOUT_MESSAGE: &str = "the request timed out while it waited for a connection";

/// How a write is applied and awaited.
#[derive(Clone, Debug)]
pub struct WriteOptions {
    /// If false, the call returns once the write is committed.
    pub wait: bool,
    /// Covers all attempts. Defaults to the client's timeout.
    pub timeout: Option<Duration>,
    /// The write is refused unless the policy or VM has this version. 0 means that it must not exist.
    pub if_match: Option<u64>,
    /// A write of a VM's specification is refused unless the VM has this `spec_version`.
    pub if_spec_version: Option<u64>,
    /// The `source_revision` of a write of one policy, address set or VM, unless its body has one.
    pub source_revision: Option<u64>,
    /// The write is refused unless this is the `history` of [`Client::get_identity`].
    pub if_history: Option<String>,
    /// A patch with `if_match` stands for a replacement, which settles a policy or set that a restore has outdated.
    pub is_replacement: bool,
    /// Defaults to a random key. Repeating a `wait: false` call with its key and `wait: true` awaits its completion.
    pub idempotency_key: Option<String>,
    /// The idempotency key of a write by the same token, which need not have been answered or even sent. This write is
    /// committed after that one, or refused with 424. If that write is an earlier call of this client or a clone, this
    /// one is sent after it, and is repeated after a 424 unless that call fails.
    pub predecessor_key: Option<String>,
    /// Receives the `Server-Timing` header of a successful write, which says where the write waited.
    pub server_timing: Option<Arc<OnceLock<String>>>,
}

impl Default for WriteOptions {
    fn default() -> Self {
        Self {
            wait: true,
            timeout: None,
            if_match: None,
            if_spec_version: None,
            source_revision: None,
            if_history: None,
            is_replacement: false,
            idempotency_key: None,
            predecessor_key: None,
            server_timing: None,
        }
    }
}

impl WriteOptions {
    pub fn without_waiting() -> Self {
        Self { wait: false, ..Self::default() }
    }

    pub fn with_timeout(timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..Self::default() }
    }
}

/// A client of one cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    nodes: Arc<Nodes>,
    pipeline: Arc<Pipeline>,
    authorization: HeaderValue,
    /// The headers of a delegate token.
    delegation: HeaderMap,
    timeout: Duration,
    connect_timeout: Duration,
    reports_suspensions: bool,
}

fn format_target(path: &str, query: &impl Serialize) -> Result<String, ClientError> {
    let query = serde_urlencoded::to_string(query).map_err(describe_configuration_error)?;
    Ok(if query.is_empty() { format!("{path}?") } else { format!("{path}?{query}&") })
}

#[derive(Serialize)]
struct WriteConditions<'a> {
    if_spec_version: Option<u64>,
    if_history: Option<&'a str>,
    source_revision: Option<u64>,
}

#[derive(Serialize)]
struct NumberedBody<'a, B> {
    #[serde(flatten)]
    body: &'a B,
    source_revision: u64,
}

struct Call {
    method: Method,
    /// The path and query, ending in `?` or `&`.
    target: String,
    headers: HeaderMap,
    body: Bytes,
    timeout: Duration,
    /// Whether the caller reads the body of a successful response. Otherwise that is part of each attempt.
    is_streamed: bool,
    /// Set once an attempt has received more than [`BULK_BODY_BYTES`].
    has_bulk_response: AtomicBool,
}

impl Call {
    fn new(method: Method, target: String, timeout: Duration) -> Self {
        let (headers, body) = (HeaderMap::new(), Bytes::new());
        Self { method, target, headers, body, timeout, is_streamed: false, has_bulk_response: false.into() }
    }

    fn is_bulk(&self) -> bool {
        self.body.len() > BULK_BODY_BYTES || self.has_bulk_response.load(Ordering::Relaxed)
    }
}

struct Reply {
    response: Response<Incoming>,
    /// Empty for the success of a streamed call.
    body: Vec<u8>,
}

impl Reply {
    fn decode_json<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        let status = self.response.status();
        let describe_error = |error: &dyn Error| ClientError::InvalidResponse(format!("HTTP {status}: {error}"));
        // Validating the whole body as UTF-8 is faster than validating each of its strings, as `from_slice` does.
        let text = str::from_utf8(&self.body).map_err(|error| describe_error(&error))?;
        serde_json::from_str(text).map_err(|error| describe_error(&error))
    }
}

impl Client {
    /// Opens no connection yet. `urls` are the API URLs of any store nodes.
    pub fn new(urls: &[impl AsRef<str>], ca_file: &Path, token: &str) -> Result<Self, ClientError> {
        let nodes = Arc::new(Nodes::new(urls, ca_file)?);
        let timeout = Duration::from_millis(DEFAULT_TIMEOUT_MS);
        Ok(Self {
            nodes,
            pipeline: Arc::default(),
            authorization: encode_token(token)?,
            delegation: HeaderMap::new(),
            timeout,
            connect_timeout: Duration::MAX,
            reports_suspensions: false,
        })
    }

    /// Returns a client that shares this one's connections and sends `token`.
    pub fn with_token(&self, token: &str) -> Result<Self, ClientError> {
        Ok(Self { authorization: encode_token(token)?, ..self.clone() })
    }

    /// Returns a client whose delegate token acts as `tenant`, and names `user` in the audit trail.
    pub fn with_delegation(&self, tenant: Option<&Id>, user: Option<&str>) -> Result<Self, ClientError> {
        let mut delegation = HeaderMap::new();
        for (name, value) in [(crate::TENANT_HEADER, tenant.map(Id::as_str)), (crate::USER_HEADER, user)] {
            if let Some(value) = value {
                delegation.insert(name, value.try_into().map_err(describe_configuration_error)?);
            }
        }
        Ok(Self { delegation, ..self.clone() })
    }

    /// Returns a client that shares this one's connections and whose calls time out after `timeout` by default.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a client whose calls fail before their timeout once no node has reached a leader for `connect_timeout`.
    /// A write that may have taken effect is still repeated until its timeout.
    pub fn with_connect_timeout(&self, connect_timeout: Duration) -> Self {
        Self { connect_timeout, ..self.clone() }
    }

    /// Returns a client whose calls fail with the first refusal of a suspended store, instead of waiting for its service.
    pub fn with_suspension_errors(&self) -> Self {
        Self { reports_suspensions: true, ..self.clone() }
    }

    /// Opens the connection to the leader that writes share, so that the first of them needs no TLS handshake.
    pub async fn open_connection(&self) -> Result<(), ClientError> {
        self.get_identity().await?;
        // The answer is irrelevant. This read uses the writes' connection.
        let call = Call::new(Method::GET, "/v1/changes/1?wait=false&".to_owned(), self.timeout);
        self.send(call).await.map(drop).or_else(|error| error.get_status().map(drop).ok_or(error))
    }

    pub(crate) async fn read<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T, ClientError> {
        self.send(Call::new(Method::GET, format_target(path, query)?, self.timeout)).await?.decode_json()
    }

    /// Sends a POST that changes nothing.
    pub(crate) async fn read_with_body<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
        let body = serde_json::to_vec(body).map_err(describe_configuration_error)?.into();
        let call = Call::new(Method::POST, format_target(path, query)?, self.timeout);
        self.send(Call { headers, body, ..call }).await?.decode_json()
    }

    /// Starts one attempt on each node, if there are several. An attempt without an answer returns `None`.
    pub(crate) fn read_from_each_node<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
    ) -> JoinSet<Option<Result<T, ClientError>>> {
        let (node_count, timeout) = (self.nodes.nodes.len(), self.timeout.min(NODE_READ_TIMEOUT));
        let deadline = Instant::now() + timeout;
        let read_from_node = |index: usize| {
            let (client, call) = (self.clone(), Call::new(Method::GET, format!("{path}?"), timeout));
            let attempt = async move {
                let node = &client.nodes.nodes[index];
                let reply = client.send_attempt(node, node.wait_for_pool(deadline).await?, &call, deadline).await;
                match reply {
                    Ok(reply) => Some(reply.decode_json()),
                    Err(Failure { error, .. }) => error.get_problem().is_some().then_some(Err(error)),
                }
            };
            async move { timeout_at(deadline, attempt).await.ok()? }
        };
        (0..node_count).filter(|_| node_count > 1).map(read_from_node).collect()
    }

    /// Returns the body for [`Self::read_stream_chunk`]. It cannot be repeated once its caller has used a part of it.
    pub(crate) async fn read_stream(&self, path: &str) -> Result<Incoming, ClientError> {
        let call = Call { is_streamed: true, ..Call::new(Method::GET, format!("{path}?"), self.timeout) };
        Ok(self.send(call).await?.response.into_body())
    }

    /// The client's timeout applies to each chunk.
    pub(crate) async fn read_stream_chunk(&self, body: &mut Incoming) -> Result<Option<Bytes>, ClientError> {
        let chunk = tokio::time::timeout(self.timeout, read_chunk(body)).await;
        chunk.unwrap_or_else(|_| Err(ClientError::Unreachable("the response body stalled".into())))
    }

    pub(crate) async fn write<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
        options: &WriteOptions,
    ) -> Result<T, ClientError> {
        let mut headers = HeaderMap::new();
        if method != Method::GET {
            let key = options.idempotency_key.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
            headers.insert(IDEMPOTENCY_KEY_HEADER, key.try_into().map_err(describe_configuration_error)?);
        }
        if let Some(key) = &options.predecessor_key {
            headers.insert(PREDECESSOR_HEADER, key.try_into().map_err(describe_configuration_error)?);
        }
        if let Some(version) = options.if_match {
            headers.insert(IF_MATCH, format!("\"{version}\"").try_into().map_err(describe_configuration_error)?);
        }
        if options.is_replacement {
            headers.insert(crate::REPLACEMENT_HEADER, HeaderValue::from_static("true"));
        }
        if body.is_some() {
            headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        let conditions = WriteConditions {
            if_spec_version: options.if_spec_version,
            if_history: options.if_history.as_deref(),
            source_revision: options.source_revision.filter(|_| body.is_none()),
        };
        let encode_body = |body| match options.source_revision {
            Some(source_revision) => serde_json::to_vec(&NumberedBody { body, source_revision }),
            None => serde_json::to_vec(body),
        };
        let body = body.map(encode_body).transpose().map_err(describe_configuration_error)?;
        let condition = format_target("", &conditions)?.split_off(1);
        let separator = if path.contains('?') { '&' } else { '?' };
        let target = format!("{path}{separator}{condition}{}", if options.wait { "" } else { "wait=false&" });
        let call = Call::new(method, target, options.timeout.unwrap_or(self.timeout));
        let reply = self.send(Call { headers, body: body.unwrap_or_default().into(), ..call }).await?;
        let header = reply.response.headers().get(SERVER_TIMING_HEADER).and_then(|value| value.to_str().ok());
        if let (Some(server_timing), Some(header)) = (&options.server_timing, header) {
            server_timing.get_or_init(|| header.to_owned());
        }
        reply.decode_json()
    }

    async fn send(&self, call: Call) -> Result<Reply, ClientError> {
        let find_key = |name| Some((self.authorization.clone(), call.headers.get(name)?.clone()));
        let mut write =
            find_key(IDEMPOTENCY_KEY_HEADER).map(|key| self.pipeline.register_write(key, find_key(PREDECESSOR_HEADER)));
        // Boxed, because each caller's future would otherwise hold and copy several kilobytes.
        let response = Box::pin(self.send_attempts(call, &mut write)).await?;
        write.iter().for_each(PipelinedWrite::record_success);
        Ok(response)
    }

    /// An attempt on a node that seems silent becomes *overdue*: it stays open beside the next ones, and the first success
    /// counts. So suspecting a node that is only slow costs no time, and the idempotency key makes it safe.
    async fn send_attempts(&self, call: Call, write: &mut Option<PipelinedWrite<'_>>) -> Result<Reply, ClientError> {
        let deadline = Instant::now() + call.timeout;
        let node_count = self.nodes.nodes.len();
        // It doubles each time that all nodes have failed, so that a slow network is not mistaken for silent nodes forever.
        let mut probe_timeout_factor: u32 = 1;
        let mut effect = PossibleEffect::default();
        // The oldest on each node, which has come furthest.
        let mut overdue_attempts = BTreeMap::new();
        let mut untrusted_indexes = BTreeSet::new();
        let mut outage_start = None;
        let mut attempt_count = 0;
        loop {
            let (index, permit) = tokio::select! {
                biased;
                Some(reply) = wait_for_first(&mut overdue_attempts) => return Ok(reply),
                turn = self.wait_for_turn(write.as_ref(), deadline) => match turn {
                    Some(turn) => turn,
                    None => return Err(effect.annotate_error(ClientError::Unreachable(QUEUE_TIMEOUT_MESSAGE.into()))),
                },
            };
            write.iter_mut().for_each(PipelinedWrite::record_attempt);
            let (node, attempt_start) = (&self.nodes.nodes[index], Instant::now());
            let mut attempt =
                Box::pin(timeout_at(deadline + TIMEOUT_GRACE, self.send_attempt(node, permit, &call, deadline)));
            let result = tokio::select! {
                biased;
                Some(reply) = wait_for_first(&mut overdue_attempts) => return Ok(reply),
                result = &mut attempt => result.unwrap_or_else(|_| Err(Failure::from_message(node, "the request timed out"))),
                () = self.nodes.wait_until_silent(index, probe_timeout_factor, || call.is_bulk()), if node_count > 1 => {
                    overdue_attempts.entry(index).or_insert(Box::pin(async move { attempt.await.ok()?.ok() }));
                    Err(Failure::from_message(node, "the node stopped responding"))
                }
            };
            let Failure { error, is_retryable, was_sent } = match result {
                Ok(response) => return Ok(response),
                Err(failure) => failure,
            };
            if call.headers.contains_key(IDEMPOTENCY_KEY_HEADER) && was_sent && !error.is_definite_refusal() {
                effect.record_attempt(&error);
            }
            // One node's certificate may have expired. Only if no node is trusted is the CA file at fault.
            untrusted_indexes.extend(matches!(error, ClientError::Configuration(_)).then_some(index));
            if !is_retryable || untrusted_indexes.len() == node_count {
                let wait_until = deadline.min(Instant::now() + OVERDUE_ANSWER_TIMEOUT);
                if !error.get_problem().is_some_and(|problem| problem.is_final)
                    && let Ok(Some(reply)) = timeout_at(wait_until, wait_for_first(&mut overdue_attempts)).await
                {
                    return Ok(reply);
                }
                if error.get_status() == Some(StatusCode::FAILED_DEPENDENCY.as_u16())
                    && let Some(write) = write
                    && timeout_at(deadline, write.wait_for_repeat()).await == Ok(true)
                {
                    continue;
                }
                return Err(effect.annotate_error(error));
            }
            self.nodes.record_failure(index);
            attempt_count += 1;
            if attempt_count % node_count == 0 {
                probe_timeout_factor = probe_timeout_factor.saturating_mul(2);
                sleep(RETRY_DELAY).await;
            }
            if was_sent && attempt_start.elapsed() > self.connect_timeout {
                // The node held the call for a long time, so this is a new outage.
                outage_start = None;
            }
            let outage_duration = outage_start.get_or_insert_with(Instant::now).elapsed();
            if Instant::now() >= deadline || effect.0.is_none() && outage_duration >= self.connect_timeout {
                return Err(effect.annotate_error(error));
            }
        }
    }

    /// Returns the preferred node's index and a permit for its pool once `write` is behind its predecessor, or `None` at
    /// `deadline`.
    async fn wait_for_turn(
        &self,
        write: Option<&PipelinedWrite<'_>>,
        deadline: Instant,
    ) -> Option<(usize, SemaphorePermit<'_>)> {
        loop {
            if let Some(write) = write {
                timeout_at(deadline, write.wait_for_predecessor()).await.ok()?;
            }
            let turn = self.nodes.wait_for_preferred_node(deadline).await?;
            if !write.is_some_and(PipelinedWrite::is_predecessor_queued) {
                return Some(turn);
            }
        }
    }

    async fn send_attempt(
        &self,
        node: &Node,
        permit: SemaphorePermit<'_>,
        call: &Call,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let timeout_ms = deadline.saturating_duration_since(Instant::now()).as_micros().div_ceil(1000);
        let uri = format!("{}{}timeout_ms={timeout_ms}", node.url, call.target);
        let request = http::Request::builder().method(&call.method).uri(uri).body(Full::new(call.body.clone()));
        let mut request = request.map_err(|error| Failure::from_final_error(describe_configuration_error(error)))?;
        *request.headers_mut() = call.headers.clone();
        request.headers_mut().extend(self.delegation.clone());
        request.headers_mut().insert(AUTHORIZATION, self.authorization.clone());
        request.headers_mut().insert(FAILOVER_HEADER, HeaderValue::from_static("true"));
        request.headers_mut().insert(crate::UNKNOWN_STATE_HEADER, HeaderValue::from_static("true"));
        let sent_at = Instant::now();
        let response =
            node.send_request(request, permit).await.map_err(|error| Failure::from_http_error(node, &error))?;
        node.record_response(sent_at);
        if response.status().is_success() {
            node.end_avoidance();
        }
        if let Some(leader) = response.headers().get(LEADER_HEADER).and_then(|value| value.to_str().ok()) {
            self.nodes.record_leader(leader);
        }
        let status = response.status();
        let mut reply = Reply { response, body: Vec::new() };
        if status.is_success() && call.is_streamed {
            return Ok(reply);
        }
        let describe_failure = |error| Failure { error, is_retryable: true, was_sent: true };
        while let Some(chunk) = read_chunk(reply.response.body_mut()).await.map_err(describe_failure)? {
            reply.body.extend_from_slice(&chunk);
            node.record_progress();
            call.has_bulk_response.fetch_or(reply.body.len() > BULK_BODY_BYTES, Ordering::Relaxed);
        }
        if status.is_success() {
            return Ok(reply);
        }
        let error = reply.decode_json().map_or_else(|error| error, ClientError::Problem);
        let is_answer = self.reports_suspensions && error.get_problem().is_some_and(Problem::is_suspension);
        Err(Failure { error, is_retryable: status == StatusCode::SERVICE_UNAVAILABLE && !is_answer, was_sent: true })
    }
}

/// What the failed attempts at one write may have done.
#[derive(Default)]
struct PossibleEffect(
    /// `None` while every attempt certainly changed nothing.
    Option<Problem>,
);

impl PossibleEffect {
    fn record_attempt(&mut self, error: &ClientError) {
        match error.get_problem().filter(|problem| problem.revision.is_some()) {
            Some(problem) => self.0 = Some(problem.clone()),
            None => _ = self.0.get_or_insert_with(|| Problem::from_unknown_outcome(error)),
        }
    }

    /// Adds the effect to `error`, the result of the last attempt.
    fn annotate_error(self, error: ClientError) -> ClientError {
        let Some(earlier) = self.0 else { return error };
        let problem = match error {
            ClientError::Problem(problem) => *problem,
            error => Problem::from_unknown_outcome(&error),
        };
        ClientError::Problem(Box::new(problem.with_earlier_attempt(&earlier)))
    }
}

/// A failed attempt.
struct Failure {
    error: ClientError,
    is_retryable: bool,
    was_sent: bool,
}

impl Failure {
    fn from_message(node: &Node, message: &str) -> Self {
        Self { error: ClientError::Unreachable(format!("{}: {message}", node.url)), is_retryable: true, was_sent: true }
    }

    fn from_final_error(error: ClientError) -> Self {
        Self { error, is_retryable: false, was_sent: false }
    }

    fn from_http_error(node: &Node, error: &hyper_util::client::legacy::Error) -> Self {
        let causes = std::iter::successors(Some(error as &(dyn Error + 'static)), |&cause| {
            // `io::Error::source` skips the error that it wraps.
            match cause.downcast_ref::<std::io::Error>() {
                Some(io_error) => io_error.get_ref().map(|inner| inner as _),
                None => cause.source(),
            }
        });
        let root_cause = causes.last().expect("the chain starts with the error itself");
        if let Some(rustls::Error::InvalidCertificate(_)) = root_cause.downcast_ref() {
            let message = format!("{} is not trusted by the CA file: {root_cause}", node.url);
            return Self { error: ClientError::Configuration(message), is_retryable: true, was_sent: false };
        }
        Self { was_sent: !error.is_connect(), ..Self::from_message(node, &root_cause.to_string()) }
    }
}

/// Returns the next part of a response body, or `None` at its end.
async fn read_chunk(body: &mut Incoming) -> Result<Option<Bytes>, ClientError> {
    let frame = body.frame().await.transpose();
    let frame = frame.map_err(|error| ClientError::Unreachable(format!("the response was cut short: {error}")))?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

fn encode_token(token: &str) -> Result<HeaderValue, ClientError> {
    let mut value = HeaderValue::try_from(format!("Bearer {}", token.trim()))
        .map_err(|_| ClientError::Configuration("the token contains control characters".into()))?;
    value.set_sensitive(true);
    Ok(value)
}

fn describe_configuration_error(error: impl Error) -> ClientError {
    ClientError::Configuration(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_final_refusal_is_definite_after_an_unanswered_attempt() {
        for status in [400, 401, 404, 408, 409, 413, 422, 424, 429] {
            let create_refusal =
                |is_final| ClientError::Problem(Problem { status, is_final, ..Problem::default() }.into());
            assert!(PossibleEffect::default().annotate_error(create_refusal(false)).is_definite_refusal());
            for is_final in [false, true] {
                let mut effect = PossibleEffect::default();
                effect.record_attempt(&ClientError::Unreachable("connection reset".into()));
                assert_eq!(effect.annotate_error(create_refusal(is_final)).is_definite_refusal(), is_final, "{status}");
            }
        }
    }
}
