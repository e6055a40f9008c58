//! Streams large responses, and charges the memory of unread ones to their tenant or token.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG};
use axum::response::{IntoResponse, Response};
use az::SaturatingAs;
use bytes::Bytes;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressSet, Rule, RuleSet};
use epochwall_state::Collection;
use http_body_util::BodyExt;
use serde::Serialize;

use crate::call::{Call, encode_versioned_json};
use crate::error::Result;
use crate::limits::MIN_REQUEST_BYTES;

/// A list with more items is encoded on a job thread.
const INLINE_ITEM_COUNT: usize = 100;
/// A list with more items, about 6 MiB of JSON for rules, is streamed. That encodes it twice, the first time for its length.
const BUFFERED_ITEM_COUNT: usize = 32_768;
/// Descriptions make rules far larger, so a list counts as at least one item for this many bytes.
const BYTES_PER_ITEM: usize = 128;
/// One job encodes this many items, in under a millisecond.
const PIECE_ITEM_COUNT: usize = 1024;
/// The pieces of a streamed body that the HTTP and TLS layers can hold.
const STREAM_BUFFER_BYTES: usize = 1 << 20;

/// Marks a response whose body is produced only as fast as the client reads it.
#[derive(Clone, Copy)]
pub struct Streamed;

/// Makes a large response to a read hold the request's admission, and its own size, until it is sent.
pub fn charge_response(call: Arc<Call>, mut response: Response) -> Result<Response> {
    if !call.is_read {
        return Ok(response);
    }
    let length = response.body().size_hint().exact();
    let mut size_bytes = length.map_or(usize::MAX, |length| length.saturating_as::<usize>());
    if length.is_none() || response.extensions().get::<Streamed>().is_some() {
        size_bytes = size_bytes.min(STREAM_BUFFER_BYTES);
    }
    if size_bytes <= MIN_REQUEST_BYTES {
        return Ok(response);
    }
    call.reserve_response(size_bytes)?;
    if let Some(length) = length {
        response.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    // The HTTP layer drops a body as soon as it has queued the last frame, so each frame holds the call too.
    let attach_call = move |bytes| attach_guard(bytes, call.clone());
    Ok(response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach_call)))))
}

/// Returns `bytes`, which keep `guard` alive until they are sent or discarded.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    Bytes::from_owner(GuardedBytes { bytes, _guard: guard })
}

struct GuardedBytes<G> {
    bytes: Bytes,
    _guard: G,
}

impl<G> AsRef<[u8]> for GuardedBytes<G> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The content of a policy or an address set, as a JSON array.
pub trait ItemList: Collection {
    type Item: Serialize;

    /// Iterates in the order of the array.
    fn iter_items(&self) -> impl Iterator<Item = Self::Item>;
    /// `items` are a part of a list.
    fn from_items(items: Vec<Self::Item>) -> Self;
}

impl ItemList for RuleSet {
    type Item = Rule;

    fn iter_items(&self) -> impl Iterator<Item = Rule> {
        self.iter_by_precedence()
    }

    fn from_items(rules: Vec<Rule>) -> Self {
        Self::from_rules(rules).expect("a part of a valid set is valid")
    }
}

impl ItemList for AddressSet {
    type Item = IpNet;

    fn iter_items(&self) -> impl Iterator<Item = IpNet> {
        self.iter()
    }

    fn from_items(prefixes: Vec<IpNet>) -> Self {
        Self::from_prefixes(&prefixes)
    }
}

/// Answers with the object that `create_body` makes of `items`, which must be its last field.
pub async fn encode_with_items<C: ItemList, T: Serialize>(
    call: Arc<Call>,
    version: u64,
    items: C,
    create_body: impl FnOnce(C) -> T + Send + 'static,
) -> Result<Response> {
    let item_count = items.count_items().max(items.get_size_bytes() / BYTES_PER_ITEM);
    if item_count <= INLINE_ITEM_COUNT {
        return Ok(encode_versioned_json(&create_body(items), version));
    }
    if item_count <= BUFFERED_ITEM_COUNT {
        return call.run_blocking(move || Ok(encode_versioned_json(&create_body(items), version))).await;
    }
    call.reserve_response(items.get_size_bytes())?;
    let (pieces, items_length) = call.run_blocking(move || Ok(split_items(&items))).await?;
    let mut prefix = serde_json::to_vec(&create_body(C::default())).expect("a response has no unserializable field");
    assert!(prefix.ends_with(b":[]}"), "the items are the last field");
    let suffix = prefix.split_off(prefix.len() - b"]}".len());
    let length = prefix.len() + items_length + suffix.len();
    let encode_piece = move |(index, piece): (usize, C)| {
        let call = call.clone();
        async move {
            let job = call.run_response_job(move || encode_items(piece.iter_items(), index == 0));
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

/// Returns consecutive pieces of the array, still packed, and the total length of their JSON.
fn split_items<C: ItemList>(items: &C) -> (Vec<C>, usize) {
    let (mut remaining, mut pieces, mut length) = (items.iter_items().peekable(), Vec::new(), 0);
    while remaining.peek().is_some() {
        let piece: Vec<_> = remaining.by_ref().take(PIECE_ITEM_COUNT).collect();
        length += encode_items(piece.iter(), pieces.is_empty()).len();
        pieces.push(C::from_items(piece));
    }
    (pieces, length)
}

/// Returns items of a JSON array, each after a comma unless it is the array's first.
fn encode_items(items: impl Iterator<Item = impl Serialize>, is_first_piece: bool) -> Vec<u8> {
    let mut json = Vec::new();
    for (index, item) in items.enumerate() {
        if index > 0 || !is_first_piece {
            json.push(b',');
        }
        serde_json::to_writer(&mut json, &item).expect("an item has no unserializable field");
    }
    json
}
