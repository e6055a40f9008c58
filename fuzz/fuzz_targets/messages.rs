//! Decoding of every protocol message. An accepted message must survive being forwarded.

#![no_main]

use epochwall_protocol::command::Request;
use epochwall_protocol::lease::{StoreToWitness, WitnessToStore};
use epochwall_protocol::messages::{AgentToRelay, Handoff, RelayToAgent, RelayToStore, StoreToRelay};
use epochwall_transport::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};

fn check_message<M: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok((message, _)) = postcard::take_from_bytes::<M>(bytes) {
        let encoded = encode(&message);
        assert_eq!(encode(&decode::<M>(&encoded).unwrap()), encoded);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_message::<Request>(bytes);
    check_message::<AgentToRelay>(bytes);
    check_message::<RelayToAgent>(bytes);
    check_message::<RelayToStore>(bytes);
    check_message::<StoreToRelay>(bytes);
    check_message::<WitnessToStore>(bytes);
    check_message::<StoreToWitness>(bytes);
    check_message::<Handoff>(bytes);
});
