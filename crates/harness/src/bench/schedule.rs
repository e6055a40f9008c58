//! Turns events into requests, ordering constraints and probe packets before the clock starts.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use epochwall_client::types::{PolicyPatch, VmSpec};
use epochwall_policy::{Id, Rule, RuleSet};
use rand::SeedableRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::packets::Packet;
use super::requests::{Request, Resource};
use crate::workload::{EventKind, Workload};

/// The precomputed part of the event with the same index.
pub struct Step {
    /// The event's first request. `None` for faults and aborts.
    pub request: Option<Arc<Request>>,
    /// The events that must commit before this one is sent.
    pub predecessors: Vec<usize>,
    /// For a policy change, the previous change to that policy. The store keeps the two in order.
    pub previous_change: Option<usize>,
    /// The scheduled time of the first event that has this one as a predecessor.
    pub successor_time_ms: Option<u64>,
    /// Matches a rule that the event changes, where there is one.
    pub packet: Packet,
}

pub struct Schedule {
    pub steps: Vec<Step>,
}

/// What the events so far would have made of the fleet if none failed.
struct Compiler<'a> {
    rule_sets: HashMap<&'a Id, RuleSet>,
    added_rules: HashMap<(&'a Id, &'a Id), &'a Rule>,
    vms: HashMap<&'a Id, (&'a Id, &'a [Id])>,
    random: ChaCha8Rng,
}

impl Schedule {
    pub fn compile(workload: &Workload) -> Result<Self> {
        let mut compiler = Compiler {
            rule_sets: workload.policies.iter().map(|policy| (&policy.id, policy.rules.clone())).collect(),
            added_rules: HashMap::new(),
            vms: workload.vms.iter().map(|vm| (&vm.id, (&vm.tenant, &vm.policies[..]))).collect(),
            random: ChaCha8Rng::seed_from_u64(0),
        };
        let mut steps: Vec<Step> = Vec::with_capacity(workload.events.len());
        let mut last_events = HashMap::new();
        let mut creation_events = HashMap::new();
        for (index, event) in workload.events.iter().enumerate() {
            let policy = event.kind.get_policy();
            if let Some(policy) = policy.filter(|policy| !compiler.rule_sets.contains_key(policy)) {
                creation_events.insert(policy, index);
            }
            let resource = policy.cloned().map(Resource::Policy).or(event.kind.get_vm().cloned().map(Resource::Vm));
            let last_event = resource.and_then(|resource| last_events.insert(resource, index));
            let previous_change = last_event.filter(|_| policy.is_some());
            let mut predecessors = Vec::from_iter(last_event.filter(|_| policy.is_none()));
            predecessors
                .extend(event.kind.get_attached_policies().iter().filter_map(|policy| creation_events.get(policy)));
            for &predecessor in &predecessors {
                steps[predecessor].successor_time_ms.get_or_insert(event.time_ms);
            }
            let request = compiler.compile_request(&event.kind).with_context(|| format!("event {:?}", event.id))?;
            let rule = compiler.choose_rule(&event.kind);
            let packet = rule.and_then(|rule| Packet::generate_match(&mut compiler.random, &rule));
            let packet = packet.unwrap_or_else(Packet::create_default);
            steps.push(Step {
                request: request.map(Arc::new),
                predecessors,
                previous_change,
                successor_time_ms: None,
                packet,
            });
        }
        Ok(Self { steps })
    }
}

impl<'a> Compiler<'a> {
    fn compile_request(&mut self, kind: &'a EventKind) -> Result<Option<Request>> {
        Ok(Some(match kind {
            EventKind::AddRules { policy, rules } => {
                self.added_rules.extend(rules.iter().map(|rule| ((policy, &rule.id), rule)));
                let add = RuleSet::from_rules(rules.clone())?;
                Request::PatchPolicy(policy.clone(), PolicyPatch { add, remove: Vec::new() })
            }
            EventKind::RemoveRules { policy, rule_ids } => {
                Request::PatchPolicy(policy.clone(), PolicyPatch { add: RuleSet::default(), remove: rule_ids.clone() })
            }
            EventKind::ReplacePolicy { policy, rules } => {
                let rules = RuleSet::from_rules(rules.clone())?;
                self.rule_sets.insert(policy, rules.clone());
                Request::PutPolicy(policy.clone(), rules)
            }
            EventKind::CreateVm { vm, tenant, policies, .. } => self.put_vm(vm, tenant, policies),
            EventKind::SetVmPolicies { vm, policies } => self.put_vm(vm, self.vms[vm].0, policies),
            EventKind::DeleteVm { vm } => Request::DeleteVm(vm.clone()),
            EventKind::Migrate { vm, target_host, .. } => Request::Prepare(vm.clone(), target_host.clone()),
            _ => return Ok(None),
        }))
    }

    fn put_vm(&mut self, vm: &'a Id, tenant: &'a Id, policies: &'a [Id]) -> Request {
        self.vms.insert(vm, (tenant, policies));
        Request::PutVm(vm.clone(), VmSpec::new(tenant.clone(), policies.to_vec()))
    }

    /// Returns a rule that a policy event changes, or a rule of the VM of any other event.
    fn choose_rule(&mut self, kind: &'a EventKind) -> Option<Rule> {
        match kind {
            EventKind::AddRules { rules, .. } | EventKind::ReplacePolicy { rules, .. } => {
                rules.choose(&mut self.random).cloned()
            }
            EventKind::RemoveRules { policy, rule_ids } => {
                let id = rule_ids.choose(&mut self.random)?;
                self.added_rules.remove(&(policy, id)).cloned().or_else(|| self.rule_sets[policy].get(id.as_str()))
            }
            _ => {
                let rules = &self.rule_sets[self.vms[kind.get_vm()?].1.choose(&mut self.random)?];
                rules.get(rules.iter_ids().choose(&mut self.random)?)
            }
        }
    }
}
