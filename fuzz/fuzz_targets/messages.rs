//! Decoding of every protocol message. An accepted message must survive being forwarded.

#![no_main]

use serde::{Serialize, de::DeserializeOwned};
use epochwall_state::command::Request;
use epochwall_lease::{StoreToWitness, WitnessToStore};
use epochwall_protocol::messages::{AgentToRelay, Handoff, RelayToAgent, RelayToStore, StoreToRelay};
use epochwall_encoding::{decode, encode};

fn check_message<M: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok((message, _)) = epochwall_encoding::decode_prefix::<M>(bytes) {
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
