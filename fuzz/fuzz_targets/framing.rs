//! Message reassembly. The result must respect the limit, and must not depend on how the stream is segmented.

#![no_main]

#[allow(dead_code, reason = "only the receiving half reads untrusted bytes")]
#[path = "../../crates/transport/src/framing.rs"]
mod framing;

use epochwall_transport::TransportError;

const MESSAGE_LIMIT: usize = 300;

fn reassemble_messages(stream: &[u8], segment_length: usize) -> (Vec<Vec<u8>>, bool) {
    let mut inbox = framing::Inbox::new(MESSAGE_LIMIT);
    let is_valid = stream.chunks(segment_length).all(|segment| inbox.push_bytes(segment).is_ok());
    (std::iter::from_fn(|| inbox.pop_message()).collect(), is_valid)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&segment_length, stream)) = bytes.split_first() else { return };
    let expected = reassemble_messages(stream, usize::MAX);
    assert!(expected.0.iter().all(|message| message.len() <= MESSAGE_LIMIT));
    assert_eq!(reassemble_messages(stream, usize::from(segment_length) + 1), expected);
});
