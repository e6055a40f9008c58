//! Connects the flow log to the datapath and to the rules.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwall_classifier::iter_fingerprints;
use epochwall_datapath::FlowScanner;
use epochwall_flow_log::{FlowLog, FlowLogCounters, FlowRecord, RuleName};
use epochwall_policy::{Action, Id, RuleSet};

use crate::{AgentNode, AgentNodeConfig};

/// How long an exiting process waits for a stalled output. A successor needs its listeners.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// The rule ids of policies that no record has needed for this long are freed.
const RULE_ID_RETENTION: Duration = Duration::from_secs(10);

impl AgentNodeConfig {
    pub(crate) fn open_flow_log(&self, host: Id) -> anyhow::Result<Option<FlowLog>> {
        let directories = [Some(self.data_directory.as_path()), self.runtime_directory.as_deref()];
        self.flow_log.check_file_location(directories.into_iter().flatten())?;
        FlowLog::open(&self.flow_log, host)
    }
}

impl AgentNode {
    /// Call this once the process is the host's only agent.
    pub(crate) fn start_flow_log(self: &Arc<Self>) {
        let Some(log) = &self.flow_log else { return };
        let (node, mut scanner, mut denials) = (Arc::downgrade(self), FlowScanner::default(), DenialIds::default());
        let complete_records = move |records: &mut Vec<FlowRecord>| {
            let Some(node) = node.upgrade() else { return };
            scanner.run_turn(&node.datapath, records);
            denials.resolve_rules(records, |policy| node.read(|agent, _| agent.get_policy_rules(policy)));
        };
        if let Err(error) = log.start(complete_records) {
            tracing::error!(%error, "cannot start the thread of the flow log; reload the agent");
        }
    }

    pub(crate) fn flush_flow_log(&self) {
        if self.flow_log.as_ref().is_some_and(|log| !log.flush(FLUSH_TIMEOUT)) {
            tracing::warn!("an output has not taken the last flow records within {FLUSH_TIMEOUT:?}; they are lost");
        }
    }

    /// Returns `None` if the agent has no output for flow records.
    pub fn get_flow_log_counters(&self) -> Option<&FlowLogCounters> {
        self.flow_log.as_ref().map(FlowLog::get_counters)
    }
}

/// Names the `deny` rules without `log`, which observe mode reports.
#[derive(Default)]
struct DenialIds(HashMap<Id, PolicyDenials>);

struct PolicyDenials {
    rules: RuleSet,
    /// By fingerprint.
    ids: HashMap<u64, Id>,
    last_use: Instant,
}

impl DenialIds {
    fn resolve_rules(&mut self, records: &mut [FlowRecord], get_rules: impl Fn(&Id) -> Option<RuleSet>) {
        let now = Instant::now();
        self.0.retain(|_, denials| now < denials.last_use + RULE_ID_RETENTION);
        for record in records {
            let (Some((_, policy)), Some(RuleName::Fingerprint(fingerprint))) = (&record.policy, &record.rule) else {
                continue;
            };
            let create_denials = || PolicyDenials { rules: RuleSet::default(), ids: HashMap::new(), last_use: now };
            let is_current = self.0.get(policy).is_some_and(|denials| denials.last_use == now);
            let denials = self.0.entry(policy.clone()).or_insert_with(create_denials);
            if !is_current {
                denials.last_use = now;
                denials.adopt_rules(get_rules(policy).unwrap_or_default());
            }
            record.rule = denials.ids.get(fingerprint).cloned().map(RuleName::Id);
        }
    }
}

impl PolicyDenials {
    fn adopt_rules(&mut self, rules: RuleSet) {
        if !rules.ptr_eq(&self.rules) {
            self.ids.clear();
            for rule in rules.iter().filter(|rule| rule.action == Action::Deny) {
                iter_fingerprints(&rule)
                    .for_each(|fingerprint| _ = self.ids.entry(fingerprint).or_insert(rule.id.clone()));
            }
            self.rules = rules;
        }
    }
}
