//! Limits concurrent TLS handshakes.
//!
//! The pool starts a connection for every request that finds none idle. Without a limit, a short stall under open-loop
//! load starts so many handshakes that they prolong the stall (journal/api-pipelining.md).

use std::collections::HashMap;
use std::error::Error;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tower_service::Service;

/// The limit for each server.
const CONCURRENT_HANDSHAKE_LIMIT: usize = 16;
/// A slower handshake stops counting, so that those begun while a server was down do not outlast its return.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(500);

type BoxError = Box<dyn Error + Send + Sync>;

#[derive(Clone)]
pub struct LimitedConnector<C> {
    inner: C,
    permits: Arc<Mutex<HashMap<Uri, Arc<Semaphore>>>>,
}

impl<C> LimitedConnector<C> {
    pub(crate) fn new(inner: C) -> Self {
        Self { inner, permits: Arc::default() }
    }
}

impl<C> Service<Uri> for LimitedConnector<C>
where
    C: Service<Uri, Error = BoxError, Response: Send, Future: Send> + Clone + Send + 'static,
{
    type Response = C::Response;
    type Error = BoxError;
    type Future = Pin<Box<dyn Future<Output = Result<C::Response, BoxError>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, server: Uri) -> Self::Future {
        let create_permits = || Arc::new(Semaphore::new(CONCURRENT_HANDSHAKE_LIMIT));
        let permits = self.permits.lock().entry(server.clone()).or_insert_with(create_permits).clone();
        let (mut inner, request_task) = (self.inner.clone(), tokio::task::try_id());
        Box::pin(async move {
            let permit = permits.acquire().await?;
            // When another connection becomes idle first, the pool moves this future to a task of its own.
            if tokio::task::try_id() != request_task {
                return Err("the request no longer needs a new connection".into());
            }
            std::future::poll_fn(|context| inner.poll_ready(context)).await?;
            let mut connect = pin!(inner.call(server));
            if let Ok(result) = tokio::time::timeout(PERMIT_TIMEOUT, &mut connect).await {
                return result;
            }
            drop(permit);
            connect.await
        })
    }
}
