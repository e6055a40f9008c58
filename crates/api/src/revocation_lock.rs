//! Orders token revocations, so that the check of each sees the result of those before it.

use tokio::sync::{Mutex, MutexGuard};

/// Holds whether the last revocation was proposed, and has no known result.
#[derive(Default)]
pub struct RevocationLock(Mutex<bool>);

pub struct RevocationGuard<'a>(MutexGuard<'a, bool>);

impl RevocationLock {
    /// `flush_log` must succeed only once every earlier proposal is applied or lost. It runs only if one may be pending.
    pub async fn acquire<T, E>(&self, flush_log: impl Future<Output = Result<T, E>>) -> Result<RevocationGuard<'_>, E> {
        let mut is_pending = self.0.lock().await;
        if *is_pending {
            flush_log.await?;
            *is_pending = false;
        }
        Ok(RevocationGuard(is_pending))
    }
}

impl RevocationGuard<'_> {
    /// A proposal outlasts its future, which a timeout drops.
    pub async fn track_proposal<T, E>(mut self, proposal: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        *self.0 = true;
        let result = proposal.await;
        *self.0 = result.is_err();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn revocation_after_a_cancelled_one_waits_for_the_log() {
        let lock = RevocationLock::default();
        let acquire = |result: Result<(), ()>| lock.acquire(ready(result));
        acquire(Err(())).await.unwrap().track_proposal(ready(Ok::<_, ()>(()))).await.unwrap();
        let guard = acquire(Err(())).await.unwrap();
        assert!(guard.track_proposal(pending::<Result<(), ()>>()).now_or_never().is_none());
        assert!(acquire(Err(())).await.is_err());
        assert!(acquire(Ok(())).await.is_ok());
        assert!(acquire(Err(())).await.is_ok());
    }
}
