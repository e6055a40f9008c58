//! Builds policy indexes, never on a packet worker.

use std::sync::Arc;

use epochwall_agent_core::{BuildPriority, EditJob, RuleIndex};
use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Action, AddressDelta, PortBlocks, Reference, RuleDelta, RuleSet};
use tokio::sync::oneshot;

use crate::AgentNode;

/// A larger policy is indexed on a thread of its own, so that the links never wait more than a fraction of a millisecond.
const INLINE_BUILD_RULE_LIMIT: usize = 256;
/// A larger build for an open gate or an uncommitted write leaves most of a shared core to other work.
const NORMAL_PRIORITY_RULE_LIMIT: usize = 2_048;
const LARGE_BUILD_NICE_INCREMENT: i32 = 5;
const REBUILD_NICE_INCREMENT: i32 = 10;

/// The index, and supersets of its rules' ports.
#[derive(Clone)]
pub struct Index(pub Arc<PolicyIndex>, RulePorts);

#[derive(Clone, Copy, Default)]
struct RulePorts {
    allowed: PortBlocks,
    /// Of the rules that name a set or a group.
    referencing: PortBlocks,
}

impl RulePorts {
    fn add_rules(self, rules: &RuleSet) -> Self {
        let referencing = match rules.get_references().len() {
            0 => self.referencing,
            _ => self.referencing.add_selected_rules(rules, |rule| {
                rule.source_reference.is_some() || rule.destination_reference.is_some()
            }),
        };
        Self { allowed: self.allowed.add_rules(rules), referencing }
    }
}

impl Index {
    /// Patches the index of `base` unless most of the rules are new.
    pub(crate) fn build(rules: &RuleSet, base: Option<&(RuleSet, Index)>) -> Self {
        let patched = base.and_then(|(base_rules, index)| {
            let delta = base_rules.compute_delta(rules);
            (delta.added.len() <= rules.len() / 2).then(|| index.0.apply_large_delta(&delta))?
        });
        Self(Arc::new(patched.unwrap_or_else(|| PolicyIndex::build(rules))), RulePorts::default().add_rules(rules))
    }
}

impl RuleIndex for Index {
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        Some(Self(Arc::new(self.0.apply_delta(delta)?), self.1.add_rules(&delta.added)))
    }

    fn needs_rebuild(&self) -> bool {
        self.0.needs_rebuild()
    }

    fn get_allowed_ports(&self) -> PortBlocks {
        self.1.allowed
    }

    fn find_revocable_ports(&self, reference: &Reference, delta: &AddressDelta) -> PortBlocks {
        let can_revoke = self.0.iter_reference_uses(reference).any(|reference_use| match reference_use.action {
            Action::Allow => !delta.removed.is_empty(),
            Action::Deny | Action::AllowStateless => !delta.added.is_empty(),
            Action::Pass => true,
        });
        if can_revoke { self.1.referencing } else { PortBlocks::default() }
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
            index = build_on_thread(rules.clone(), base, get_nice_increment(priority, rule_count)).await;
        }
        // Lets waiting messages go first.
        tokio::task::yield_now().await;
        let index = index.unwrap_or_else(|| Index::build(&rules, None));
        self.update(|agent, now| agent.handle_index_built(build, index, now));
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

/// Returns `None` if the system refuses another thread. Each build has a new thread, because only a privileged process
/// can raise a thread's priority again.
async fn build_on_thread(rules: RuleSet, base: Option<(RuleSet, Index)>, nice_increment: i32) -> Option<Index> {
    let (sender, result) = oneshot::channel();
    let run_build = move || {
        // On Linux this applies to the calling thread alone.
        if let Err(error) = rustix::process::nice(nice_increment) {
            tracing::debug!(%error, nice_increment, "cannot lower the priority of an index build");
        }
        sender.send(Index::build(&rules, base.as_ref())).is_ok()
    };
    std::thread::Builder::new().name("index-builder".into()).spawn(run_build).ok()?;
    result.await.ok()
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{Direction, PortRange, Rule, protocol};

    use super::*;

    #[test]
    fn a_change_of_a_set_can_revoke_only_the_ports_of_the_rules_that_name_a_set() {
        let reference = Reference::Set("peers".parse().unwrap());
        let members = vec!["192.0.2.0/24".parse().unwrap()];
        let addition = AddressDelta { added: members.clone(), removed: Vec::new() };
        let removal = AddressDelta { added: Vec::new(), removed: members };
        for (action, expected) in [(Action::Allow, [false, true]), (Action::Deny, [true, false])] {
            let rule = Rule {
                source_reference: Some(reference.clone()),
                destination_ports: PortRange::single(53),
                ..Rule::new("peers".parse().unwrap(), 1, Direction::Ingress, action)
            };
            let other_rule = Rule::new("all".parse().unwrap(), 2, Direction::Ingress, Action::Allow);
            let index = Index::build(&RuleSet::from_rules(vec![rule, other_rule]).unwrap(), None);
            let ports = [&addition, &removal].map(|delta| index.find_revocable_ports(&reference, delta));
            let has_port = |port| ports.map(|ports| ports.has_port(Direction::Ingress, protocol::UDP, port));
            assert_eq!((has_port(53), has_port(40_000)), (expected, [false; 2]), "{action:?}");
        }
    }
}
