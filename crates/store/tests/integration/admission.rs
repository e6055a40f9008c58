//! The limit on uncommitted writes.

use std::cell::Cell;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use epochwall_state::command::Command;
use epochwall_store::StoreError;

use crate::fixture::*;

const UNCOMMITTED_WRITE_LIMIT: usize = 4096;

#[tokio::test(flavor = "multi_thread")]
async fn write_counts_as_uncommitted_after_its_caller_has_stopped_waiting() {
    let fixture = Fixture::start().await;
    let submit_write = |on_queued| {
        let command = Command::PutVm { id: parse_id("vm"), spec: build_spec(Vec::new()) };
        fixture.store.submit(command.into(), on_queued)
    };
    let queued_count = Cell::new(0);
    let count_write = || queued_count.set(queued_count.get() + 1);
    // No entry is applied while this holds the apply lock.
    let result = fixture.store.read_state(|_| {
        while queued_count.get() <= UNCOMMITTED_WRITE_LIMIT {
            let write = pin!(tokio::task::unconstrained(submit_write(count_write)));
            if let Poll::Ready(result) = write.poll(&mut Context::from_waker(Waker::noop())) {
                return Some(result);
            }
        }
        None
    });
    assert!(matches!(result, Some(Some(Err(StoreError::Overloaded)))), "{result:?}");
    assert_eq!(queued_count.get(), UNCOMMITTED_WRITE_LIMIT);
    while let Err(error) = submit_write(count_write).await {
        assert!(matches!(error, StoreError::Overloaded), "{error}");
        tokio::task::yield_now().await;
    }
}
