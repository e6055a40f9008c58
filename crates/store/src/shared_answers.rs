//! Builds a large body or delta once, however many relays ask for it.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use epochwall_protocol::messages::{BodyKey, StoreToRelay};
use parking_lot::Mutex;

/// The relays ask for one version at about the same time, so only the latest few are kept.
const ANSWER_LIMIT: usize = 16;

/// Least recently used first.
#[derive(Default)]
pub(crate) struct SharedAnswers(Mutex<VecDeque<(BodyKey, Arc<OnceLock<StoreToRelay>>)>>);

impl SharedAnswers {
    /// Waits if another thread is building the answer. A refusal is not kept, because a later job may find the version.
    pub fn get_or_build(&self, key: &BodyKey, build_message: impl FnOnce() -> StoreToRelay) -> StoreToRelay {
        let mut answers = self.0.lock();
        let known = answers.iter().position(|(other, _)| other == key).and_then(|index| answers.remove(index));
        let answer = known.map(|(_, answer)| answer).unwrap_or_default();
        answers.push_back((key.clone(), answer.clone()));
        let evicted = (answers.len() > ANSWER_LIMIT).then(|| answers.pop_front());
        drop((answers, evicted));
        let message = answer.get_or_init(build_message).clone();
        if !matches!(message, StoreToRelay::Body { is_found: true, .. }) {
            self.0.lock().retain(|(_, other)| !Arc::ptr_eq(other, &answer));
        }
        message
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use epochwall_protocol::Revision;
    use epochwall_protocol::content::DependencyId;
    use epochwall_protocol::messages::encode_refusal;

    use super::*;

    /// Returns how often the answer was built for 100 relays on four threads.
    fn count_builds(answers: &SharedAnswers, token: u8, is_found: bool) -> usize {
        let key = BodyKey { id: DependencyId::Set("list".parse().unwrap()), revision: Revision(5), token: [token; 16] };
        let build_count = AtomicUsize::new(0);
        let build_message = || {
            build_count.fetch_add(1, Ordering::Relaxed);
            StoreToRelay::Body { key: key.clone(), is_found, message: encode_refusal(&key) }
        };
        let serve_relays = || (0..25).for_each(|_| drop(answers.get_or_build(&key, build_message)));
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(serve_relays))));
        build_count.into_inner()
    }

    #[test]
    fn each_key_is_built_once_until_it_is_evicted() {
        let answers = SharedAnswers::default();
        assert_eq!([0, 1, 0].map(|token| count_builds(&answers, token, true)), [1, 1, 0]);
        assert!((2..17).all(|token| count_builds(&answers, token, true) == 1));
        assert_eq!([0, 1].map(|token| count_builds(&answers, token, true)), [0, 1]);
    }

    #[test]
    fn a_refusal_is_not_kept() {
        let answers = SharedAnswers::default();
        count_builds(&answers, 0, false);
        assert_eq!(count_builds(&answers, 0, true), 1);
    }
}
