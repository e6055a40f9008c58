//! The limit on writes that are being committed.

use std::pin::pin;
use std::task::{Context, Waker};

use epochwall_state::command::Command;
use epochwall_store::{Flow, Turn, WriteClass};

use crate::fixture::*;

const ACTIVE_WRITE_LIMIT: usize = 512;

#[tokio::test(flavor = "multi_thread")]
async fn write_counts_as_uncommitted_after_its_caller_has_stopped_waiting() {
    let fixture = Fixture::start().await;
    let create_command = || Command::PutVm { id: parse_id("vm"), spec: build_spec(Vec::new()) };
    let request_turn = || fixture.store.request_turn(Flow { class: WriteClass::Vm, owner: parse_id("token") });
    fixture.store.submit(create_command().into(), || ()).await.unwrap();
    // No entry is applied while this holds the state's lock.
    let queued_count = fixture.store.read_state(|_| {
        let mut queued_count = 0;
        while queued_count <= ACTIVE_WRITE_LIMIT && matches!(request_turn(), Turn::Now(_)) {
            let write = fixture.store.submit(create_command().into(), || queued_count += 1);
            assert!(pin!(tokio::task::unconstrained(write)).poll(&mut Context::from_waker(Waker::noop())).is_pending());
        }
        queued_count
    });
    assert_eq!(queued_count, Some(ACTIVE_WRITE_LIMIT));
    while !matches!(request_turn(), Turn::Now(_)) {
        tokio::task::yield_now().await;
    }
}
