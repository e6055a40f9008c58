//! Sends messages that are decided under a lock, outside it and in order.

use std::sync::Arc;

use parking_lot::MutexGuard;
use serde::Serialize;

use crate::framing::Lane;
use crate::{Sender, encode};

/// Lives inside the state that the lock guards.
pub struct Outbox<M> {
    messages: Vec<(Sender, M)>,
    /// One thread at a time writes, which keeps each link's messages in order.
    is_writing: bool,
}

impl<M> Default for Outbox<M> {
    fn default() -> Self {
        Self { messages: Vec::new(), is_writing: false }
    }
}

impl<M: Serialize> Outbox<M> {
    pub fn push_message(&mut self, sender: Sender, message: M) {
        self.messages.push((sender, message));
    }

    /// Writes the messages of the outbox that `select` returns, with `guard` unlocked, unless another thread is doing so.
    pub fn write_messages<T>(guard: &mut MutexGuard<'_, T>, select: impl Fn(&mut T) -> &mut Self) {
        if std::mem::replace(&mut select(guard).is_writing, true) {
            return;
        }
        while !select(guard).messages.is_empty() {
            let messages = std::mem::take(&mut select(guard).messages);
            MutexGuard::unlocked(guard, || write_by_link(messages));
        }
        select(guard).is_writing = false;
    }
}

/// Each link gets one write, so a writer that has fallen behind needs no more system calls for its backlog.
pub fn write_by_link<M: Serialize>(mut messages: Vec<(Sender, M)>) {
    messages.sort_by_key(|(sender, _)| Arc::as_ptr(&sender.0));
    for run in messages.chunk_by(|(left, _), (right, _)| Arc::ptr_eq(&left.0, &right.0)) {
        let (sender, _) = &run[0];
        let messages = run.iter().map(|(_, message)| sender.select_bytes(encode(message)));
        sender.0.send_messages(Lane::Priority, Vec::from_iter(messages));
    }
}
