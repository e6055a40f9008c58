//! Times one host's share of a fan-out, an update and its report, each encoded and decoded once, in four encodings.

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use epochwall_encoding::Extension;
use prost::Message;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Message, Serialize, Deserialize)]
struct Announcement {
    #[prost(string, tag = 1)]
    policy: String,
    #[prost(uint64, tag = 2)]
    revision: u64,
    #[prost(bytes = "bytes", tag = 3)]
    token: Bytes,
    #[prost(uint64, tag = 4)]
    base: u64,
    #[prost(bytes = "bytes", tag = 5)]
    delta: Bytes,
}

#[derive(Clone, PartialEq, Message, Serialize, Deserialize)]
struct Effect {
    #[prost(uint64, tag = 1)]
    previous: u64,
    #[prost(uint64, tag = 2)]
    history: u64,
    #[prost(uint64, tag = 3)]
    era: u64,
    #[prost(uint64, tag = 4)]
    revision: u64,
    #[prost(message, repeated, tag = 5)]
    dependencies: Vec<Announcement>,
}

#[derive(Clone, PartialEq, Message, Serialize, Deserialize)]
struct Update {
    #[prost(message, repeated, tag = 1)]
    effects: Vec<Effect>,
}

#[derive(Clone, PartialEq, Message, Serialize, Deserialize)]
struct Report {
    #[prost(uint64, tag = 1)]
    history: u64,
    #[prost(uint64, tag = 2)]
    session: u64,
    #[prost(uint64, tag = 3)]
    sequence: u64,
    #[prost(uint64, tag = 4)]
    era: u64,
    #[prost(uint64, tag = 5)]
    received: u64,
}

const ITERATION_COUNT: u32 = 3_000_000;

fn measure(name: &str, exchange: impl Fn() -> usize) {
    let start = Instant::now();
    (0..ITERATION_COUNT).for_each(|_| _ = black_box(exchange()));
    println!("{name}: {} ns, {} bytes", (start.elapsed() / ITERATION_COUNT).as_nanos(), exchange());
}

fn pass_postcard<M: Serialize + DeserializeOwned>(message: &M) -> usize {
    let bytes = postcard::to_extend(black_box(message), Vec::with_capacity(128)).unwrap();
    black_box(postcard::from_bytes::<M>(&bytes).unwrap());
    bytes.len()
}

fn pass_extended<M: Serialize + DeserializeOwned>(message: &M) -> usize {
    let bytes = epochwall_encoding::encode(black_box(message));
    black_box(epochwall_encoding::decode::<M>(&bytes).unwrap());
    bytes.len()
}

fn pass_prost<M: Message + Default>(message: &M) -> usize {
    let bytes = black_box(message).encode_to_vec();
    black_box(M::decode(&bytes[..]).unwrap());
    bytes.len()
}

fn main() {
    let (history, era, revision) = (1_799_000_000_000_000, 420_000, 5_000_000);
    let (token, delta) = (vec![7; 16].into(), vec![9; 48].into());
    let announcement = Announcement { policy: "tenant-123.web".into(), revision, token, base: revision - 90, delta };
    let effect = Effect { previous: revision - 20, history, era, revision, dependencies: vec![announcement] };
    let update = Update { effects: vec![effect] };
    let report = Report { history, session: 31_000, sequence: 80, era, received: revision };
    let [unset, set] = [None, Some(4)].map(|level| (report.clone(), Extension::<u32, 1>(level)));
    measure("postcard", || pass_postcard(&update) + pass_postcard(&report));
    measure("extension unset", || pass_extended(&update) + pass_extended(&unset));
    measure("extension set", || pass_extended(&update) + pass_extended(&set));
    measure("prost", || pass_prost(&update) + pass_prost(&report));
}
