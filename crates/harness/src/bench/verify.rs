//! Judges a history: every verdict against the reference matcher, and every version and epoch against what the driver
//! had been told before it sent the probe.

mod groups;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Result;
use epochwall_client::Client;
use epochwall_policy::{Action, AddressDelta, AddressSet, Id, Reference, RulePatch, RuleSet, Tier, find_tiered_match};
use rayon::prelude::*;
use serde::Serialize;

use self::groups::Groups;
use super::history::{History, ProbeRecord, WriteRecord};
use super::packets::Packet;
use super::requests::{Request, Resource};
use crate::workload::Workload;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// The verdict differs from the reference matcher's at the reported version, or a closed gate forwarded.
    WrongVerdict,
    /// An open gate lacked a change that was acknowledged before the probe was sent.
    StaleVersion,
    /// A gate reported an older version than an earlier probe of the VM.
    VersionRegression,
    /// A gate was open at an epoch older than one that was already known to be open.
    StaleEpoch,
    /// Two hosts were open at one epoch, or a host was open that should not have been.
    WrongHost,
    /// A healthy host had no open gate for one of its VMs.
    ClosedGate,
    /// The store's rules differ from the result of the changes that it committed, or a change has no revision of its own.
    LostChange,
    /// A change to a policy or set was committed before the change of an earlier event.
    CommitOrder,
    /// The swarm got an edit that did not fit its base version, or a body that differs from the result of the edits.
    WrongContent,
}

#[derive(Default)]
pub struct Findings {
    pub violation_counts: BTreeMap<ViolationKind, usize>,
    pub examples: Vec<String>,
    /// Probes whose verdict may depend on a write with an unknown outcome.
    pub unverified_probe_count: usize,
    /// The expected final rules of the changed policies.
    final_policies: Vec<(Id, RuleSet)>,
}

impl Findings {
    fn record_violation(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let count = self.violation_counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLE_COUNT {
            self.examples.push(format!("{kind:?}: {}", describe()));
        }
    }

    pub fn record_content_mismatches(&mut self, count: u64) {
        (0..count).for_each(|_| self.record_violation(ViolationKind::WrongContent, || "see standard error".into()));
    }

    fn check_probe(&mut self, probe: &ProbeRecord, is_violation: bool, kind: ViolationKind) {
        if is_violation {
            self.record_violation(kind, || format!("{probe:?}"));
        }
    }

    /// Compares up to `count` changed policies with the store's.
    pub async fn read_back_policies(&mut self, client: &Client, count: usize) -> Result<()> {
        for (id, expected) in std::mem::take(&mut self.final_policies).into_iter().take(count) {
            let actual = match client.get_policy(&id).await {
                Err(error) if error.get_status() == Some(404) => None,
                result => Some(result?.rules),
            };
            if actual != Some(expected) {
                self.record_violation(ViolationKind::LostChange, || {
                    format!("the store has other rules in policy {id}")
                });
            }
        }
        Ok(())
    }
}

pub fn verify_history(workload: &Workload, history: &History) -> Findings {
    let mut findings = Findings::default();
    for probe in &history.probes {
        let is_open = probe.reply.is_gate_open();
        findings.check_probe(probe, !is_open && probe.reply.is_forwarded(), ViolationKind::WrongVerdict);
        findings.check_probe(probe, !is_open && probe.is_open_expected == Some(true), ViolationKind::ClosedGate);
        findings.check_probe(probe, is_open && probe.is_open_expected == Some(false), ViolationKind::WrongHost);
    }
    verify_commit_order(&history.writes, &mut findings);
    let mut open_probes: Vec<_> = history.probes.iter().filter(|probe| probe.reply.is_gate_open()).collect();
    verify_progress(&open_probes, &history.writes, &mut findings);
    open_probes.sort_by_key(|probe| probe.reply.version);
    verify_rules(workload, &open_probes, &history.writes, &mut findings);
    findings
}

/// Checks that the revisions of each policy and set follow the order of its events. A write that changes nothing repeats a revision.
fn verify_commit_order(writes: &[WriteRecord], findings: &mut Findings) {
    let mut writes: Vec<_> = writes.iter().collect();
    writes.sort_by_key(|write| write.event_index);
    let mut last_revisions = HashMap::new();
    for write in writes {
        if let (Some(resource), Some(revision)) = (write.request.get_changed_resource(), write.revision)
            && resource.is_pipelined()
            && let Some(previous) =
                last_revisions.insert(resource.clone(), revision).filter(|&previous| previous > revision)
        {
            findings.record_violation(ViolationKind::CommitOrder, || {
                format!("{resource:?} has revision {revision} for a later event than revision {previous}")
            });
        }
    }
}

/// Checks, in order of time, that no VM's epoch or version steps back, and that each epoch has one host.
fn verify_progress(open_probes: &[&ProbeRecord], writes: &[WriteRecord], findings: &mut Findings) {
    // Each fact is the time at which the driver learned that a VM had reached an epoch and a version.
    let mut facts: Vec<_> = open_probes
        .iter()
        .map(|probe| (probe.receive_time, &probe.vm, probe.reply.epoch, probe.reply.version))
        .collect();
    facts.extend(writes.iter().filter_map(|write| match &*write.request {
        Request::Place(vm, _) | Request::CutOver(vm, _) | Request::Abort(vm, _) => {
            Some((write.acknowledgement_time?, vm, write.epoch?, 0))
        }
        _ => None,
    }));
    facts.sort_by_key(|fact| fact.0);
    let mut facts = facts.into_iter().peekable();
    let mut probes = open_probes.to_vec();
    probes.sort_by_key(|probe| probe.send_time);
    let mut known = HashMap::<&Id, (u64, u64)>::new();
    let mut hosts = HashMap::new();
    for probe in probes {
        while let Some((_, vm, epoch, version)) = facts.next_if(|fact| fact.0 < probe.send_time) {
            let entry = known.entry(vm).or_default();
            *entry = (entry.0.max(epoch), entry.1.max(version));
        }
        let (epoch, version) = known.get(&probe.vm).copied().unwrap_or_default();
        findings.check_probe(probe, probe.reply.epoch < epoch, ViolationKind::StaleEpoch);
        findings.check_probe(probe, probe.reply.version < version, ViolationKind::VersionRegression);
        let host = *hosts.entry((&probe.vm, probe.reply.epoch)).or_insert(&probe.host);
        findings.check_probe(probe, *host != probe.host, ViolationKind::WrongHost);
    }
}

enum Edit<'a> {
    /// Writes a policy or a VM.
    Request(&'a Request),
    Members(AddressDelta),
}

/// What one VM filters with at one version.
#[derive(Default)]
struct VmRules<'a> {
    policies: Vec<(Tier, &'a Id, RuleSet)>,
    members: HashMap<Reference, AddressSet>,
}

impl VmRules<'_> {
    fn is_allowed(&self, packet: &Packet) -> bool {
        let policies = self.policies.iter().map(|(tier, id, rules)| (*tier, *id, rules));
        let is_member = |reference: &Reference, address| self.members[reference].contains_address(address);
        let decision = find_tiered_match(policies, packet.direction, &packet.header, is_member).decision;
        decision.is_some_and(|(_, decision)| decision.rule.action != Action::Deny)
    }
}

/// The committed changes, replayed in order of revision.
struct Model<'a> {
    policies: HashMap<&'a Id, RuleSet>,
    fleet_policies: &'a [Id],
    /// The address sets and groups.
    members: HashMap<Resource, AddressSet>,
    /// The tenant and the policies of each VM.
    vms: HashMap<&'a Id, (&'a Id, &'a [Id])>,
    /// Not yet replayed, newest first.
    pending: Vec<(u64, Resource, Edit<'a>)>,
    /// For each pending change of a resource, newest first: the earliest acknowledgement of it or a newer one.
    acknowledgement_times: HashMap<Resource, Vec<Duration>>,
    /// When the first write with an unknown outcome was sent.
    uncertain_since: HashMap<Resource, Duration>,
    /// The revision of the last replayed write of each policy.
    policy_revisions: HashMap<&'a Id, u64>,
    /// The policy, revision and cause of each write that contradicts the earlier ones.
    conflicts: Vec<(&'a Id, u64, String)>,
}

impl<'a> Model<'a> {
    fn new(workload: &'a Workload, writes: &'a [WriteRecord]) -> Self {
        let mut groups = Groups::new(workload);
        let sets =
            workload.address_sets.iter().map(|set| (Resource::AddressSet(set.id.clone()), set.addresses.clone()));
        let mut model = Self {
            fleet_policies: &workload.fleet_policies,
            members: sets.chain(groups.iter_members()).collect(),
            policies: workload.policies.iter().map(|policy| (&policy.id, policy.rules.clone())).collect(),
            vms: workload.vms.iter().map(|vm| (&vm.id, (&vm.tenant, &vm.policies[..]))).collect(),
            pending: Vec::new(),
            acknowledgement_times: HashMap::new(),
            uncertain_since: HashMap::new(),
            policy_revisions: HashMap::new(),
            conflicts: Vec::new(),
        };
        let mut writes: Vec<_> = writes.iter().collect();
        // A no-op has the revision of an earlier change, and is replayed after it. Pipelined writes are sent in any order, so
        // only the order of their events tells which of the two is the no-op.
        writes.sort_by_key(|write| (write.revision, write.event_index));
        let mut edits = Vec::new();
        for write in writes {
            let deltas = groups.apply_write(write).into_iter();
            edits.extend(deltas.map(|(group, delta)| (write, group, Edit::Members(delta))));
            let edit = match &*write.request {
                Request::PatchAddressSet(_, patch) => {
                    Edit::Members(AddressDelta { removed: patch.remove.clone(), added: patch.add.clone() })
                }
                request => Edit::Request(request),
            };
            edits.extend(write.request.get_changed_resource().map(|resource| (write, resource, edit)));
        }
        for (write, resource, edit) in edits.into_iter().rev() {
            let Some(revision) = write.revision else {
                let time = model.uncertain_since.entry(resource).or_insert(write.send_time);
                *time = write.send_time.min(*time);
                continue;
            };
            let times = model.acknowledgement_times.entry(resource.clone()).or_default();
            times.push(
                write.acknowledgement_time.into_iter().chain(times.last().copied()).min().unwrap_or(Duration::MAX),
            );
            model.pending.push((revision, resource, edit));
        }
        model
    }

    fn advance_to(&mut self, version: u64) {
        while let Some((revision, resource, edit)) = self.pending.pop_if(|change| change.0 <= version) {
            self.acknowledgement_times.get_mut(&resource).and_then(Vec::pop);
            let request = match edit {
                Edit::Request(request) => request,
                Edit::Members(delta) => {
                    let members = self.members.entry(resource).or_default();
                    *members = members.apply_delta(&delta);
                    continue;
                }
            };
            match request {
                Request::PatchPolicy(id, patch) => {
                    let patch = RulePatch { add: patch.add.clone(), remove: patch.remove.clone() };
                    match self.policies.entry(id).or_default().apply_patch(&patch) {
                        Ok(patched) => self.set_rules(id, revision, patched),
                        Err(error) => self.conflicts.push((id, revision, error.to_string())),
                    }
                }
                Request::PutPolicy(id, rules) => self.set_rules(id, revision, rules.clone()),
                Request::PutVm(id, spec) => drop(self.vms.insert(id, (&spec.tenant, &spec.policies))),
                Request::DeleteVm(id) => drop(self.vms.remove(id)),
                _ => unreachable!("only changes of rules are pending"),
            }
        }
    }

    /// Replays a write. Only one that changes nothing may repeat the revision of the previous write.
    fn set_rules(&mut self, policy: &'a Id, revision: u64, rules: RuleSet) {
        if self.policy_revisions.insert(policy, revision) == Some(revision) && self.policies[policy] != rules {
            self.conflicts.push((policy, revision, "a write changes the rules, but repeats the revision".to_owned()));
        }
        self.policies.insert(policy, rules);
    }

    /// Returns whether `probe` is stale, and unless they are uncertain, the rules at its version.
    fn look_up(&mut self, probe: &ProbeRecord) -> (bool, Option<VmRules<'a>>) {
        self.advance_to(probe.reply.version);
        let is_uncertain =
            |resource: &Resource| self.uncertain_since.get(resource).is_some_and(|time| *time < probe.receive_time);
        let is_stale = |resource: &Resource| {
            let time = self.acknowledgement_times.get(resource).and_then(|times| times.last());
            time.is_some_and(|time| *time < probe.send_time)
        };
        let vm = Resource::Vm(probe.vm.clone());
        if is_uncertain(&vm) {
            return (false, None);
        }
        let (mut rules, mut has_stale, mut has_uncertain) = (VmRules::default(), is_stale(&vm), false);
        let Some(&(tenant, policies)) = self.vms.get(&probe.vm) else { return (has_stale, Some(rules)) };
        let tiers = [(Tier::Fleet, self.fleet_policies), (Tier::Tenant, policies)];
        for (tier, id) in tiers.into_iter().flat_map(|(tier, ids)| ids.iter().map(move |id| (tier, id))) {
            let (policy, rule_set) = (Resource::Policy(id.clone()), self.policies.get(id).cloned().unwrap_or_default());
            has_stale |= is_stale(&policy);
            has_uncertain |= is_uncertain(&policy);
            for (_, reference) in rule_set.get_references().iter().filter(|_| !is_uncertain(&policy)) {
                let resource = match reference {
                    Reference::Set(id) => Resource::AddressSet(id.clone()),
                    Reference::Group(id) => Resource::Group { policy: id.clone(), tenant: tenant.clone() },
                };
                // After an unknown write of one VM, another VM's write may have left the group as it was.
                has_stale |= !is_uncertain(&resource) && is_stale(&resource);
                has_uncertain |= is_uncertain(&resource);
                rules.members.insert(reference.clone(), self.members.get(&resource).cloned().unwrap_or_default());
            }
            rules.policies.push((tier, id, rule_set));
        }
        (has_stale, (!has_uncertain).then_some(rules))
    }
}

/// Maps each time at which the driver learned of a newer committed revision to that revision.
fn list_known_revisions(open_probes: &[&ProbeRecord], writes: &[WriteRecord]) -> BTreeMap<Duration, u64> {
    let mut facts: Vec<_> = open_probes.iter().map(|probe| (probe.receive_time, probe.reply.version)).collect();
    facts.extend(writes.iter().filter_map(|write| write.acknowledgement_time.zip(write.revision)));
    facts.sort_unstable();
    facts.dedup_by(|later, earlier| later.1 <= earlier.1);
    facts.into_iter().collect()
}

/// `open_probes` are sorted by version.
fn verify_rules(workload: &Workload, open_probes: &[&ProbeRecord], writes: &[WriteRecord], findings: &mut Findings) {
    let mut model = Model::new(workload, writes);
    let cases = open_probes.iter().filter_map(|&probe| {
        let (is_stale, rules) = model.look_up(probe);
        findings.check_probe(probe, is_stale, ViolationKind::StaleVersion);
        findings.unverified_probe_count += usize::from(rules.is_none());
        Some((probe, rules?))
    });
    let has_wrong_verdict =
        |(probe, rules): &(&ProbeRecord, VmRules)| rules.is_allowed(&probe.packet) != probe.reply.is_forwarded();
    let wrong_probes: Vec<_> = cases.par_bridge().filter(has_wrong_verdict).map(|(probe, _)| probe).collect();
    for probe in wrong_probes {
        findings.check_probe(probe, true, ViolationKind::WrongVerdict);
    }
    model.advance_to(u64::MAX);
    let known_revisions = list_known_revisions(open_probes, writes);
    for (policy, revision, cause) in model.conflicts {
        // A write with an unknown outcome may explain the conflict, unless it was sent after `revision` was committed.
        let is_excused = model.uncertain_since.get(&Resource::Policy(policy.clone())).is_some_and(|send_time| {
            known_revisions.range(..send_time).next_back().is_none_or(|(_, &known)| known < revision)
        });
        if !is_excused {
            findings.record_violation(ViolationKind::LostChange, || {
                format!("revision {revision} of policy {policy}: {cause}")
            });
        }
    }
    for resource in model.acknowledgement_times.keys().filter(|resource| !model.uncertain_since.contains_key(resource))
    {
        if let Resource::Policy(id) = resource {
            findings.final_policies.push((id.clone(), model.policies[id].clone()));
        }
    }
}

#[cfg(test)]
mod tests;
