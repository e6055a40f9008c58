//! Keeps a task that reads files between its `await`s off the runtime's own threads.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use tokio::sync::Notify;

struct NotifyingWaker(Notify);

impl Wake for NotifyingWaker {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Runs each poll of `task` on a thread for blocking work. Unlike a runtime of its own, this needs no thread while `task` waits.
pub async fn poll_on_blocking_threads(task: impl Future<Output = ()> + Send + 'static) {
    let (mut task, notifier) = (Box::pin(task), Arc::new(NotifyingWaker(Notify::new())));
    loop {
        let waker = Waker::from(notifier.clone());
        let poll_task = move || task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending().then_some(task);
        let Ok(Some(pending_task)) = tokio::task::spawn_blocking(poll_task).await else { return };
        task = pending_task;
        notifier.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn task_that_blocks_after_an_await_does_not_stop_the_runtime() {
        let ((started_sender, started), (resume_sender, resume)) =
            (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
        let task = tokio::spawn(poll_on_blocking_threads(async move {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            started_sender.send(()).unwrap();
            resume.recv().unwrap()
        }));
        started.await.unwrap();
        resume_sender.send(()).unwrap();
        task.await.unwrap();
    }
}
