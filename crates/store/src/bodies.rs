//! Encodes and sends rule bodies, off the threads that apply entries and deliver effects.

use std::collections::VecDeque;
use std::sync::Arc;

use epochwall_protocol::messages::{BodyKey, StoreToRelay};
use epochwall_store_core::{BodyCatalog, BodyJob};
use epochwall_transport::Sender;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;

use crate::shared_answers::SharedAnswers;

/// The number of threads that encode and encrypt rule bodies.
const THREAD_LIMIT: usize = 4;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<(Sender, BodyJob)>,
    /// Each of these threads runs until `jobs` is empty, so a backlog costs no wake-ups.
    thread_count: usize,
}

pub(crate) struct BodyServer {
    queue: Mutex<Queue>,
    catalog: RwLock<Option<BodyCatalog>>,
    answers: SharedAnswers,
    runtime: Handle,
}

impl BodyServer {
    pub fn new(runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            queue: Mutex::default(),
            catalog: RwLock::default(),
            answers: SharedAnswers::default(),
            runtime,
        })
    }

    pub fn add_job(self: &Arc<Self>, sender: Sender, job: BodyJob) {
        let mut queue = self.queue.lock();
        queue.jobs.push_back((sender, job));
        if queue.thread_count < THREAD_LIMIT {
            queue.thread_count += 1;
            drop(queue);
            let server = self.clone();
            self.runtime.spawn_blocking(move || {
                while let Some((sender, job)) = server.take_job() {
                    sender.send_bulk(&server.build_answer(job));
                }
            });
        }
    }

    fn build_answer(&self, job: BodyJob) -> StoreToRelay {
        match job.get_costly_key().cloned() {
            Some(key) => self.answers.get_or_build(&key, || job.build_message()),
            None => job.build_message(),
        }
    }

    /// A thread that gets no job must end.
    fn take_job(&self) -> Option<(Sender, BodyJob)> {
        let mut queue = self.queue.lock();
        let job = queue.jobs.pop_front();
        queue.thread_count -= usize::from(job.is_none());
        job
    }

    /// `catalog` serves [`Self::find_job`] while `apply_entries` runs.
    pub fn serve_catalog_during(&self, catalog: Option<BodyCatalog>, apply_entries: impl FnOnce()) {
        let Some(catalog) = catalog else { return apply_entries() };
        *self.catalog.write() = Some(catalog);
        apply_entries();
        let _catalog = self.catalog.write().take();
    }

    /// Returns `None` if the fetch needs the state's lock.
    pub fn find_job(&self, key: &BodyKey) -> Option<BodyJob> {
        self.catalog.read().as_ref()?.create_job(key)
    }
}
