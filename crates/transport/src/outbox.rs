//! Sends messages that are decided under a lock, outside it and in order.

use std::collections::VecDeque;

use parking_lot::MutexGuard;
use serde::Serialize;

use crate::Sender;

/// Lives inside the state that the lock guards.
pub struct Outbox<M> {
    messages: VecDeque<(Sender, M)>,
    /// One thread at a time writes, which keeps each link's messages in order.
    is_writing: bool,
}

impl<M> Default for Outbox<M> {
    fn default() -> Self {
        Self { messages: VecDeque::new(), is_writing: false }
    }
}

impl<M: Serialize> Outbox<M> {
    pub fn push_message(&mut self, sender: Sender, message: M) {
        self.messages.push_back((sender, message));
    }

    /// Writes the messages of the outbox that `select` returns, with `guard` unlocked, unless another thread is doing so.
    pub fn write_messages<T>(guard: &mut MutexGuard<'_, T>, select: impl Fn(&mut T) -> &mut Self) {
        if std::mem::replace(&mut select(guard).is_writing, true) {
            return;
        }
        while !select(guard).messages.is_empty() {
            let messages = std::mem::take(&mut select(guard).messages);
            MutexGuard::unlocked(guard, || messages.into_iter().for_each(|(sender, message)| sender.send(&message)));
        }
        select(guard).is_writing = false;
    }
}
