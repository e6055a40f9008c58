//! The filter that lets a write with a new idempotency key skip the state.

use epochwall_state::BatchItem;
use epochwall_state::command::{Command, Idempotency, Request};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn keys_of_accepted_refused_and_batched_writes_may_be_repeats() {
    let fixture = Fixture::start().await;
    let keys = [1, 2, 3, 4].map(|number: u128| Idempotency { key: number << 24, fingerprint: 1 << 40 });
    let create_request = |index: usize, command: Command| Request { idempotency: Some(keys[index]), ..command.into() };
    let create_vm = |id| Command::PutVm { id: parse_id(id), spec: build_spec(Vec::new()) };
    fixture.store.submit(create_request(0, create_vm("single")), || ()).await.unwrap();
    fixture.store.submit(create_request(1, Command::DeleteVm { id: parse_id("absent") }), || ()).await.unwrap_err();
    let item = BatchItem::from_request(create_request(2, create_vm("batched"))).unwrap();
    fixture.store.submit(Command::WriteVms(vec![item]).into(), || ()).await.unwrap();
    let are_remembered = fixture.store.read_state(|state| keys.map(|key| state.find_repeated_result(key).is_some()));
    assert_eq!(are_remembered, Some([true, true, true, false]));
    assert_eq!(keys.map(|key| fixture.store.may_be_repeat(key)), [true, true, true, false]);
}
