//! The writes that wait for a cutover.

use std::cell::Cell;
use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use epochwall_state::command::Command;
use tokio::time::timeout;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn write_waits_only_for_the_earlier_holds_of_a_vm_that_it_changes() {
    let Fixture { store, .. } = &Fixture::start().await;
    let put_vm = |id| Command::PutVm { id: parse_id(id), spec: build_spec(Vec::new()) }.into();
    store.submit(put_vm("vm"), || ()).await.unwrap();
    let (hold, is_queued) = (store.hold_writes(&parse_id("vm"), TIMEOUT * 2), Cell::new(false));
    let mut held_write = pin!(store.submit(put_vm("vm"), || is_queued.set(true)));
    let mut poll_held_write = || held_write.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
    assert!(!poll_held_write());
    timeout(TIMEOUT, store.submit(put_vm("other"), || ())).await.unwrap().unwrap();
    assert!(!poll_held_write() && !is_queued.get(), "the write is not held");
    let later_hold = store.hold_writes(&parse_id("vm"), TIMEOUT * 2);
    drop(hold);
    timeout(TIMEOUT, held_write).await.unwrap().unwrap();
    drop(later_hold);
    let _expiring_hold = store.hold_writes(&parse_id("vm"), Duration::from_millis(10));
    timeout(TIMEOUT, store.submit(put_vm("vm"), || ())).await.unwrap().unwrap();
}
