//! Turns events into requests, ordering constraints and probe packets before the clock starts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result};
use epochwall_client::types::{AddressSetPatch, PolicyPatch};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, Reference, Rule, RuleSet};
use rand::SeedableRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::packets::Packet;
use super::requests::{Request, Resource, create_vm_spec};
use crate::workload::{EventKind, Workload};

/// The precomputed part of the event with the same index.
pub struct Step {
    /// The event's first request. `None` for faults and aborts.
    pub request: Option<Arc<Request>>,
    /// The events that must commit before this one is sent.
    pub predecessors: Vec<usize>,
    /// The previous change to the same policy or address set. The store keeps the two in order.
    pub previous_change: Option<usize>,
    /// For a removal of rules, the event that adds the first of them.
    pub addition: Option<usize>,
    /// The scheduled time of the first event that has this one as a predecessor.
    pub successor_time_ms: Option<u64>,
    /// The policies that the event changes, or whose rules name a set or a group that it changes.
    pub affected_policies: Vec<Id>,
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
    vms: HashMap<&'a Id, VmFields<'a>>,
    /// For each set and group, the policies that have named it so far, each with one such rule.
    referrers: HashMap<Reference, BTreeMap<&'a Id, Rule>>,
    random: ChaCha8Rng,
}

#[derive(Clone, Copy)]
struct VmFields<'a> {
    tenant: &'a Id,
    policies: &'a [Id],
    addresses: &'a [IpNet],
}

impl Schedule {
    pub fn compile(workload: &Workload) -> Result<Self> {
        let mut compiler = Compiler {
            rule_sets: workload.policies.iter().map(|policy| (&policy.id, policy.rules.clone())).collect(),
            added_rules: HashMap::new(),
            vms: workload
                .vms
                .iter()
                .map(|vm| (&vm.id, VmFields { tenant: &vm.tenant, policies: &vm.policies, addresses: &vm.addresses }))
                .collect(),
            referrers: HashMap::new(),
            random: ChaCha8Rng::seed_from_u64(0),
        };
        let referring_policies =
            workload.policies.par_iter().filter(|policy| !policy.rules.get_references().is_empty());
        let referring_rules = referring_policies.flat_map_iter(|policy| {
            policy.rules.iter().filter(|rule| rule.iter_references().next().is_some()).map(|rule| (&policy.id, rule))
        });
        for (policy, rule) in referring_rules.collect::<Vec<_>>() {
            compiler.add_referrer(policy, &rule);
        }
        let mut steps: Vec<Step> = Vec::with_capacity(workload.events.len());
        let mut last_events = HashMap::new();
        let (mut creation_events, mut addition_events) = (HashMap::new(), HashMap::new());
        for (index, event) in workload.events.iter().enumerate() {
            let policy = event.kind.get_policy();
            if let Some(policy) = policy.filter(|policy| !compiler.rule_sets.contains_key(policy)) {
                creation_events.insert(policy, index);
            }
            let resource = policy.cloned().map(Resource::Policy).or(event.kind.get_vm().cloned().map(Resource::Vm));
            let resource = resource.or(event.kind.get_address_set().cloned().map(Resource::AddressSet));
            let is_pipelined = resource.as_ref().is_some_and(Resource::is_pipelined);
            let last_event = resource.and_then(|resource| last_events.insert(resource, index));
            let previous_change = last_event.filter(|_| is_pipelined);
            let mut predecessors = Vec::from_iter(last_event.filter(|_| !is_pipelined));
            predecessors
                .extend(event.kind.get_attached_policies().iter().filter_map(|policy| creation_events.get(policy)));
            for &predecessor in &predecessors {
                steps[predecessor].successor_time_ms.get_or_insert(event.time_ms);
            }
            let addition = match &event.kind {
                EventKind::AddRules { policy, rules } => {
                    addition_events.extend(rules.iter().map(|rule| ((policy, rule.id.clone()), index)));
                    None
                }
                EventKind::RemoveRules { policy, rule_ids } => {
                    rule_ids.first().and_then(|id| addition_events.remove(&(policy, id.clone())))
                }
                _ => None,
            };
            let mut affected_rules = compiler.list_affected_rules(&event.kind);
            let affected_policies: BTreeSet<_> =
                affected_rules.iter().map(|(policy, _)| *policy).chain(policy).collect();
            if let Some(policy) = policy {
                event.kind.get_rules().iter().for_each(|rule| compiler.add_referrer(policy, rule));
            }
            let request = compiler.compile_request(&event.kind).with_context(|| format!("event {:?}", event.id))?;
            let rule = affected_rules.pop().map(|(_, rule)| rule).or_else(|| compiler.choose_rule(&event.kind));
            let packet = rule.and_then(|rule| Packet::generate_match(&mut compiler.random, &rule));
            let packet = packet.unwrap_or_else(Packet::create_default);
            steps.push(Step {
                request: request.map(Arc::new),
                predecessors,
                previous_change,
                addition,
                successor_time_ms: None,
                affected_policies: affected_policies.into_iter().cloned().collect(),
                packet,
            });
        }
        Ok(Self { steps })
    }
}

impl<'a> Compiler<'a> {
    fn add_referrer(&mut self, policy: &'a Id, rule: &Rule) {
        for reference in rule.iter_references() {
            self.referrers.entry(reference.clone()).or_default().insert(policy, rule.clone());
        }
    }

    /// Returns one member of each set and group that the event changes. Call it before [`Self::compile_request`].
    fn list_changed_members(&self, kind: &EventKind) -> Vec<(Reference, IpNet)> {
        let (old_policies, addresses) = match kind {
            EventKind::PatchAddressSet { set, add, remove } => {
                return Vec::from_iter(
                    remove.first().or(add.first()).map(|&prefix| (Reference::Set(set.clone()), prefix)),
                );
            }
            EventKind::CreateVm { addresses, .. } => (&[][..], &addresses[..]),
            EventKind::SetVmPolicies { vm, .. } | EventKind::DeleteVm { vm } => {
                (self.vms[vm].policies, self.vms[vm].addresses)
            }
            _ => return Vec::new(),
        };
        let [old, new] = [old_policies, kind.get_attached_policies()].map(BTreeSet::from_iter);
        let policies = old.symmetric_difference(&new);
        policies.filter_map(|&policy| Some((Reference::Group(policy.clone()), *addresses.first()?))).collect()
    }

    /// Returns the rules that name a set or group which the event changes, with the changed member as their address.
    fn list_affected_rules(&self, kind: &EventKind) -> Vec<(&'a Id, Rule)> {
        let mut rules = Vec::new();
        for (reference, member) in self.list_changed_members(kind) {
            for (&policy, rule) in self.referrers.get(&reference).into_iter().flatten() {
                let mut rule = rule.clone();
                for (side, address) in [
                    (&mut rule.source_reference, &mut rule.source),
                    (&mut rule.destination_reference, &mut rule.destination),
                ] {
                    if side.take().is_some_and(|side| side == reference) {
                        *address = Some(member);
                    }
                }
                rules.push((policy, rule));
            }
        }
        rules
    }

    fn compile_request(&mut self, kind: &'a EventKind) -> Result<Option<Request>> {
        Ok(Some(match kind {
            EventKind::AddRules { policy, rules } => {
                self.added_rules.extend(rules.iter().map(|rule| ((policy, &rule.id), rule)));
                let add = RuleSet::from_rules(rules.clone())?;
                Request::PatchPolicy(policy.clone(), PolicyPatch { add, remove: Vec::new(), ..Default::default() })
            }
            EventKind::RemoveRules { policy, rule_ids } => Request::PatchPolicy(
                policy.clone(),
                PolicyPatch { add: RuleSet::default(), remove: rule_ids.clone(), ..Default::default() },
            ),
            EventKind::ReplacePolicy { policy, rules } => {
                let rules = RuleSet::from_rules(rules.clone())?;
                self.rule_sets.insert(policy, rules.clone());
                Request::PutPolicy(policy.clone(), rules)
            }
            EventKind::PatchAddressSet { set, add, remove } => Request::PatchAddressSet(
                set.clone(),
                AddressSetPatch { add: add.clone(), remove: remove.clone(), ..Default::default() },
            ),
            EventKind::CreateVm { vm, tenant, policies, addresses, .. } => {
                self.put_vm(vm, VmFields { tenant, policies, addresses })
            }
            EventKind::SetVmPolicies { vm, policies } => self.put_vm(vm, VmFields { policies, ..self.vms[vm] }),
            EventKind::DeleteVm { vm } => Request::DeleteVm(vm.clone()),
            EventKind::Migrate { vm, target_host, .. } => Request::Prepare(vm.clone(), target_host.clone()),
            _ => return Ok(None),
        }))
    }

    fn put_vm(&mut self, vm: &'a Id, fields: VmFields<'a>) -> Request {
        self.vms.insert(vm, fields);
        Request::PutVm(vm.clone(), create_vm_spec(fields.tenant, fields.policies, fields.addresses))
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
                let rules = &self.rule_sets[self.vms[kind.get_vm()?].policies.choose(&mut self.random)?];
                rules.get(rules.iter_ids().choose(&mut self.random)?)
            }
        }
    }
}
