//! Builds policy indexes, never on a packet worker.

use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{RuleDelta, RuleSet};
use epochwall_protocol::agent::RuleIndex;
use tokio::sync::oneshot;

use crate::AgentNode;

/// A larger policy is indexed on a thread of its own, so that the links never wait more than a fraction of a millisecond.
const INLINE_BUILD_RULE_LIMIT: usize = 512;

#[derive(Clone)]
pub struct Index(pub Arc<PolicyIndex>);

impl RuleIndex for Index {
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        self.0.apply_delta(delta).map(|index| Self(Arc::new(index)))
    }

    fn needs_rebuild(&self) -> bool {
        self.0.needs_rebuild()
    }
}

impl AgentNode {
    pub(crate) async fn build_index(self: Arc<Self>, build: u64, rules: RuleSet) {
        let index = match rules.len() > INLINE_BUILD_RULE_LIMIT {
            true => build_on_thread(rules.clone()).await,
            false => None,
        };
        // Lets waiting messages go first.
        tokio::task::yield_now().await;
        let index = Index(Arc::new(index.unwrap_or_else(|| PolicyIndex::build(&rules))));
        self.update(|agent, now| agent.handle_index_built(build, index, now));
    }
}

/// Returns `None` if the system refuses another thread.
async fn build_on_thread(rules: RuleSet) -> Option<PolicyIndex> {
    let (sender, result) = oneshot::channel();
    let thread = std::thread::Builder::new().name("index-builder".into());
    thread.spawn(move || sender.send(PolicyIndex::build(&rules)).is_ok()).ok()?;
    result.await.ok()
}
