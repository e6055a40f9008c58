//! Builds policy indexes, never on a packet worker.

use std::sync::Arc;

use epochwall_agent_core::{BuildPriority, DeltaJob, EditJob, RuleIndex};
use epochwall_classifier::PolicyIndex;
use epochwall_policy::{RuleDelta, RuleSet};
use tokio::sync::oneshot;

use crate::AgentNode;

/// A larger policy is indexed on a thread of its own, so that the links never wait more than a fraction of a millisecond.
const INLINE_BUILD_RULE_LIMIT: usize = 256;
/// A larger build for an open gate or an uncommitted write leaves most of a shared core to other work.
const NORMAL_PRIORITY_RULE_LIMIT: usize = 2_048;
const LARGE_BUILD_NICE_INCREMENT: i32 = 5;
const REBUILD_NICE_INCREMENT: i32 = 10;

#[derive(Clone)]
pub struct Index(pub Arc<PolicyIndex>);

impl Index {
    /// Patches the index of `base` unless most of the rules are new.
    pub(crate) fn build(rules: &RuleSet, base: Option<&(RuleSet, Index)>) -> Self {
        let patched = base.and_then(|(base_rules, index)| {
            let delta = base_rules.compute_delta(rules);
            (delta.added.len() <= rules.len() / 2).then(|| index.0.apply_large_delta(&delta))?
        });
        Self(Arc::new(patched.unwrap_or_else(|| PolicyIndex::build(rules))))
    }
}

impl RuleIndex for Index {
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        Some(Self(Arc::new(self.0.apply_delta(delta)?)))
    }

    fn needs_rebuild(&self) -> bool {
        self.0.needs_rebuild()
    }
}

impl AgentNode {
    pub(crate) async fn build_index(
        self: Arc<Self>,
        build: u64,
        rules: RuleSet,
        base: Option<(RuleSet, Index)>,
        priority: BuildPriority,
    ) {
        let rule_count = rules.len().max(base.as_ref().map_or(0, |(base_rules, _)| base_rules.len()));
        let mut index = None;
        if rule_count > INLINE_BUILD_RULE_LIMIT {
            let (rules, nice_increment) = (rules.clone(), get_nice_increment(priority, rule_count));
            index = run_on_thread(nice_increment, move || Index::build(&rules, base.as_ref())).await;
        }
        // Lets waiting messages go first.
        tokio::task::yield_now().await;
        let index = index.unwrap_or_else(|| Index::build(&rules, None));
        self.update(|agent, now| agent.handle_index_built(build, index, now));
    }

    pub(crate) async fn apply_delta(self: Arc<Self>, job: DeltaJob) {
        let thread_job = job.clone();
        let body = run_on_thread(LARGE_BUILD_NICE_INCREMENT, || thread_job.run()).await.unwrap_or_else(|| job.run());
        self.update(|agent, now| agent.handle_delta_applied(body, now));
    }

    pub(crate) async fn apply_edits(self: Arc<Self>, job: EditJob) {
        // The task is cancelled only when the runtime shuts down.
        if let Ok(result) = tokio::task::spawn_blocking(|| job.run()).await {
            self.update(|agent, now| agent.handle_edits_applied(result, now));
        }
    }
}

fn get_nice_increment(priority: BuildPriority, rule_count: usize) -> i32 {
    match priority {
        BuildPriority::Rebuild => REBUILD_NICE_INCREMENT,
        BuildPriority::OpenGate | BuildPriority::Preparation if rule_count > NORMAL_PRIORITY_RULE_LIMIT => {
            LARGE_BUILD_NICE_INCREMENT
        }
        _ => 0,
    }
}

/// Returns `None` if the system refuses another thread. Each job has a new thread, because only a privileged process
/// can raise a thread's priority again.
pub(crate) async fn run_on_thread<T: Send + 'static>(
    nice_increment: i32,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (sender, result) = oneshot::channel();
    let run_build = move || {
        // On Linux this applies to the calling thread alone.
        if let Err(error) = rustix::process::nice(nice_increment) {
            tracing::debug!(%error, nice_increment, "cannot lower the priority of an index build");
        }
        sender.send(job()).is_ok()
    };
    std::thread::Builder::new().name("index-builder".into()).spawn(run_build).ok()?;
    result.await.ok()
}
