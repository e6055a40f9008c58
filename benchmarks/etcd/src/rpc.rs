//! The two calls of etcd's v3 gRPC API that the baseline uses, with only the fields that it needs.

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

#[derive(prost::Message)]
struct KeyValuePair {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(prost::Message)]
struct WatchRequest {
    #[prost(message, tag = "1")]
    create_request: Option<KeyRange>,
}

/// One key if `end` is empty.
#[derive(prost::Message)]
pub struct KeyRange {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub end: String,
}

#[derive(prost::Message)]
struct WatchResponse {
    #[prost(bool, tag = "3")]
    created: bool,
    #[prost(bool, tag = "4")]
    canceled: bool,
    #[prost(message, repeated, tag = "11")]
    events: Vec<WatchEvent>,
}

#[derive(prost::Message)]
struct WatchEvent {
    #[prost(message, tag = "2")]
    record: Option<Record>,
}

#[derive(prost::Message)]
struct Record {
    #[prost(bytes = "vec", tag = "5")]
    value: Vec<u8>,
}

/// One TCP connection, which clones share.
#[derive(Clone)]
pub struct Connection(Grpc<Channel>);

pub struct Watch(Streaming<WatchResponse>);

impl Connection {
    pub async fn open(url: &str) -> Result<Self> {
        let channel = Endpoint::from_shared(url.to_owned())?.tcp_nodelay(true).connect().await?;
        Ok(Self(Grpc::new(channel).max_decoding_message_size(usize::MAX)))
    }

    pub async fn put_value(&mut self, key: String, value: Vec<u8>) -> Result<()> {
        self.0.ready().await?;
        let (request, path) =
            (Request::new(KeyValuePair { key, value }), PathAndQuery::from_static("/etcdserverpb.KV/Put"));
        self.0.unary(request, path, ProstCodec::<_, ()>::default()).await?;
        Ok(())
    }

    /// Returns once etcd has created a watch for each of `ranges`, all on one stream.
    pub async fn watch_keys(&mut self, ranges: Vec<KeyRange>) -> Result<Watch> {
        let range_count = ranges.len();
        let requests =
            stream::iter(ranges).map(|range| WatchRequest { create_request: Some(range) }).chain(stream::pending());
        self.0.ready().await?;
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        let mut watch =
            Watch(self.0.streaming(Request::new(requests), path, ProstCodec::default()).await?.into_inner());
        for _ in 0..range_count {
            ensure!(watch.read_response().await?.created, "a watch delivered an event before the run");
        }
        Ok(watch)
    }
}

impl Watch {
    /// Returns the values of the next puts.
    pub async fn read_values(&mut self) -> Result<Vec<Vec<u8>>> {
        Ok(self.read_response().await?.events.into_iter().filter_map(|event| Some(event.record?.value)).collect())
    }

    async fn read_response(&mut self) -> Result<WatchResponse> {
        let response = self.0.message().await?.context("etcd closed a watch stream")?;
        ensure!(!response.canceled, "etcd cancelled a watch");
        Ok(response)
    }
}
