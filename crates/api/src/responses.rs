//! Streams large responses, and charges the memory of unread ones to their tenant.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use epochwall_client::types::Policy;
use epochwall_policy::{Rule, RuleSet};
use http_body_util::BodyExt;

use crate::call::{Call, encode_versioned_json};
use crate::error::Result;
use crate::limits::MIN_REQUEST_BYTES;

/// A policy with more rules is encoded on a job thread.
const INLINE_RULE_COUNT: usize = 100;
/// A policy with more rules, about 6 MiB of JSON, is streamed. That encodes it twice, the first time for its length.
const BUFFERED_RULE_COUNT: usize = 32_768;
/// One job encodes this many rules, in under a millisecond.
const PIECE_RULE_COUNT: usize = 1024;
/// The pieces of a streamed body that the HTTP and TLS layers can hold.
const STREAM_BUFFER_BYTES: usize = 1 << 20;

/// Marks a response whose body is produced only as fast as the client reads it.
#[derive(Clone, Copy)]
pub struct Streamed;

/// Makes a large response to a tenant's read hold the request's admission, and its own size, until it is sent.
pub fn charge_response(call: Arc<Call>, mut response: Response) -> Result<Response> {
    let Some(admission) = call.admission.as_ref().filter(|_| call.method.is_safe()) else { return Ok(response) };
    let length = response.body().size_hint().exact();
    let mut size_bytes = length.map_or(usize::MAX, |length| length as usize);
    if length.is_none() || response.extensions().get::<Streamed>().is_some() {
        size_bytes = size_bytes.min(STREAM_BUFFER_BYTES);
    }
    if size_bytes <= MIN_REQUEST_BYTES {
        return Ok(response);
    }
    admission.reserve_response(size_bytes)?;
    if let Some(length) = length {
        response.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    // The HTTP layer drops a body as soon as it has queued the last frame, so each frame holds the call too.
    let attach_call = move |bytes| Bytes::from_owner(ChargedBytes { bytes, _call: call.clone() });
    Ok(response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach_call)))))
}

struct ChargedBytes {
    bytes: Bytes,
    _call: Arc<Call>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub async fn encode_policy(call: Arc<Call>, mut policy: Policy) -> Result<Response> {
    let version = policy.version;
    if policy.rules.len() <= INLINE_RULE_COUNT {
        return Ok(encode_versioned_json(&policy, version));
    }
    if policy.rules.len() <= BUFFERED_RULE_COUNT {
        return call.run_blocking(move || Ok(encode_versioned_json(&policy, version))).await;
    }
    let rules = std::mem::take(&mut policy.rules);
    if let Some(admission) = &call.admission {
        admission.reserve_response(rules.get_encoded_size())?;
    }
    let (pieces, rules_length) = call.run_blocking(move || Ok(split_by_precedence(&rules))).await?;
    let mut prefix = serde_json::to_vec(&policy).expect("a policy has no unserializable field");
    let suffix = prefix.split_off(prefix.len() - b"]}".len());
    assert!(prefix.ends_with(b"\"rules\":["), "rules is the last field of Policy");
    let length = prefix.len() + rules_length + suffix.len();
    let encode_piece = move |(index, piece): (usize, RuleSet)| {
        let call = call.clone();
        async move {
            let job = call.run_response_job(move || encode_rules(piece.iter_by_precedence(), index == 0));
            job.await.map_err(|error| error.0.detail)
        }
    };
    let body = {
        use futures_util::stream::{StreamExt, iter};
        iter([Ok(prefix)]).chain(iter(pieces).enumerate().then(encode_piece)).chain(iter([Ok(suffix)]))
    };
    let headers = [
        (CONTENT_TYPE, "application/json".to_owned()),
        (CONTENT_LENGTH, length.to_string()),
        (ETAG, format!("\"{version}\"")),
    ];
    Ok((headers, Body::from_stream(body)).into_response())
}

/// Returns consecutive pieces of the evaluation order, still packed, and the total length of their JSON.
fn split_by_precedence(rules: &RuleSet) -> (Vec<RuleSet>, usize) {
    let (mut remaining, mut pieces, mut length) = (rules.iter_by_precedence(), Vec::new(), 0);
    while remaining.len() > 0 {
        let piece: Vec<Rule> = remaining.by_ref().take(PIECE_RULE_COUNT).collect();
        length += encode_rules(piece.iter(), pieces.is_empty()).len();
        pieces.push(RuleSet::from_rules(piece).expect("a part of a valid set is valid"));
    }
    (pieces, length)
}

/// Returns items of a JSON array, each after a comma unless it is the array's first.
fn encode_rules(rules: impl Iterator<Item = impl serde::Serialize>, is_first_piece: bool) -> Vec<u8> {
    let mut json = Vec::with_capacity(PIECE_RULE_COUNT * 256);
    for (index, rule) in rules.enumerate() {
        if index > 0 || !is_first_piece {
            json.push(b',');
        }
        serde_json::to_writer(&mut json, &rule).expect("a rule has no unserializable field");
    }
    json
}
