//! Lets a fault wait for a step of a migration.

use epochwall_policy::Id;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MigrationStep {
    Prepare,
    /// The migration continues once the fault is in effect. In the other steps the fault races with the call.
    Staged,
    Release,
    Cutover,
    Abort,
}

pub struct ReachedStep {
    pub source: Id,
    pub target: Id,
    /// To be dropped when the fault is in effect.
    _injection: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct StepWatchers(Mutex<Vec<(MigrationStep, oneshot::Sender<ReachedStep>)>>);

impl StepWatchers {
    pub fn watch_step(&self, step: MigrationStep) -> oneshot::Receiver<ReachedStep> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().push((step, sender));
        receiver
    }

    pub(super) async fn announce_step(&self, step: MigrationStep, source: &Id, target: &Id) {
        let watcher = self.0.lock().extract_if(.., |(watched_step, _)| *watched_step == step).next();
        let Some((_, watcher)) = watcher else { return };
        let (_injection, injected) = oneshot::channel();
        // The watcher may have timed out.
        drop(watcher.send(ReachedStep { source: source.clone(), target: target.clone(), _injection }));
        if step == MigrationStep::Staged {
            let _ = injected.await;
        }
    }
}
