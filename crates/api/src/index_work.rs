//! Charges a tenant's writes by the rules that they make a host index, so that no tenant builds up a backlog there.

use std::collections::HashMap;
use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_pacing::RateLimiter;
use epochwall_policy::Id;
use epochwall_protocol::{HostIndex, Revision};
use epochwall_state::command::Command;
use epochwall_state::{State, Vm};
use epochwall_store::Store;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout_at;

use crate::call::Call;
use crate::error::{ApiError, Result};
use crate::limits::{BUSY_RETRY_DELAY, TenantPermit};

/// A tenant may spend this much of its `indexed_rules_per_second` at once: by default, its whole quota of rules.
const BURST: Duration = Duration::from_secs(10);
/// A host rebuilds a policy's index about once for this many removed and added rules, and at most once for each write.
const EDITS_PER_REBUILD: usize = 256;
/// A change of one rule, which is up to two edits, is never refused: a tenant can always revoke a rule.
const EXEMPT_EDIT_COUNT: usize = 2;
/// `changes_per_second` bounds the work of writes that index no more than this.
const EXEMPT_RULE_COUNT: usize = 1024;
/// Attaching a reference to a placed VM costs the store nodes and the host as much as this many indexed rules.
const ATTACHED_REFERENCE_COST: usize = 4;
/// Policies on more hosts than this share one account, so that charging takes constant time.
const HOST_ACCOUNT_LIMIT: usize = 64;

/// A host, or `None` for the policies that are on many and for references, which cost the store time too.
type Account = Option<HostIndex>;

/// What one write makes hosts index.
#[derive(Debug, Default)]
pub struct IndexWork {
    rule_counts: Vec<(Account, usize)>,
}

impl IndexWork {
    /// Returns whether `command` is a patch that is charged nothing, whatever it applies to.
    pub fn is_exempt_patch(command: &Command) -> bool {
        match command {
            Command::PatchPolicy { patch, .. } => patch.add.len() + patch.remove.len() <= EXEMPT_EDIT_COUNT,
            command => matches!(command, Command::PatchAddressSet { .. }),
        }
    }

    /// `edit_count` rules are removed from or added to `policy`, which then has `rule_count` rules.
    pub fn of_edit(state: &State, policy: &Id, rule_count: usize, edit_count: usize) -> Self {
        let rule_count = rule_count * edit_count.min(EDITS_PER_REBUILD) / EDITS_PER_REBUILD;
        if edit_count <= EXEMPT_EDIT_COUNT || rule_count <= EXEMPT_RULE_COUNT {
            return Self::default();
        }
        let hosts = state.list_policy_hosts(policy.as_str()).take(HOST_ACCOUNT_LIMIT + 1);
        let rule_counts: Vec<_> = hosts.map(|host| (Some(host), rule_count)).collect();
        Self {
            rule_counts: if rule_counts.len() > HOST_ACCOUNT_LIMIT { vec![(None, rule_count)] } else { rule_counts },
        }
    }

    /// `policies` become attached to `vm`. A host indexes a policy once, however many of its VMs use it. Every write of a
    /// VM visits the references of its policies: for its version, and for its gate.
    pub fn of_attachment<'a>(state: &State, vm: &Vm, policies: impl Iterator<Item = &'a Id> + Clone) -> Self {
        let count_new_rules = |host| {
            let new_ids = policies.clone().filter(|id| !state.is_policy_on_host(id, host));
            (Some(host), new_ids.filter_map(|id| state.policies.get(id)).map(|policy| policy.content.len()).sum())
        };
        let attached_ids = policies.clone().filter(|id| vm.spec.list_policies().all(|other| other != *id));
        let attached_count = if vm.grants.is_empty() { 0 } else { state.count_references(attached_ids) };
        let reference_cost = state.count_vm_references(vm) + ATTACHED_REFERENCE_COST * attached_count;
        let rule_counts = vm.grants.iter().map(|grant| count_new_rules(grant.host)).chain([(None, reference_cost)]);
        Self { rule_counts: rule_counts.filter(|&(_, rule_count)| rule_count > EXEMPT_RULE_COUNT).collect() }
    }

    /// Returns the amount by which each account of `self` exceeds that of `charged`.
    fn subtract_work(mut self, charged: &Self) -> Self {
        for (account, rule_count) in &mut self.rule_counts {
            let charged_count = charged.rule_counts.iter().find(|(other, _)| other == account);
            *rule_count = rule_count.saturating_sub(charged_count.map_or(0, |(_, count)| *count));
        }
        self.rule_counts.retain(|&(_, rule_count)| rule_count > 0);
        self
    }
}

impl std::iter::Sum for IndexWork {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut rule_counts = HashMap::new();
        for (account, rule_count) in parts.flat_map(|work| work.rule_counts) {
            *rule_counts.entry(account).or_default() += rule_count;
        }
        Self { rule_counts: rule_counts.into_iter().collect() }
    }
}

#[derive(Default)]
pub struct IndexBudget(HashMap<Account, RateLimiter>);

impl IndexBudget {
    /// Charges all accounts of `work`, or none and returns how long until it would be admitted. Work that exceeds the
    /// burst is admitted once its accounts have no debt.
    fn acquire(&mut self, work: &IndexWork, rules_per_second: u32, now: Duration) -> std::result::Result<(), Duration> {
        let compute_cost = |rule_count: usize| Duration::from_secs(rule_count as u64) / rules_per_second.max(1);
        let compute_delay = |(account, rule_count): &(Account, usize)| {
            let debt = self.0.get(account).map_or(Duration::ZERO, |limiter| limiter.get_debt(now));
            (debt + compute_cost(*rule_count).min(BURST)).saturating_sub(BURST)
        };
        if let Some(delay) = work.rule_counts.iter().map(compute_delay).max().filter(|delay| !delay.is_zero()) {
            return Err(delay);
        }
        if self.0.len() + work.rule_counts.len() > self.0.capacity() {
            self.0.retain(|_, limiter| !limiter.get_debt(now).is_zero());
        }
        for &(account, rule_count) in &work.rule_counts {
            self.0.entry(account).or_default().charge(compute_cost(rule_count), now);
        }
        Ok(())
    }
}

impl TenantPermit {
    pub fn charge_index_work(&self, work: &IndexWork) -> Result<()> {
        let rate = self.quota.indexed_rules_per_second;
        let result = self.tenant.index_budget.lock().acquire(work, rate, read_authority_clock());
        let unit = "indexed rules per second on each host (quota indexed_rules_per_second)";
        result.map_err(|delay| self.tenant.describe_limit(delay, rate, unit))
    }
}

/// Computes the work of a write from the state at the time of its proposal.
pub type WorkFunction<'a> = &'a (dyn Fn(&State) -> IndexWork + Sync);

/// The work that a write has been charged for, before its bodies are staged.
pub struct WorkCharge<'a> {
    compute_work: WorkFunction<'a>,
    work: IndexWork,
}

/// Held from the last charge of a write until it is applied, even if its request is dropped before.
pub struct WorkPermit(Option<(OwnedSemaphorePermit, Store)>);

impl WorkPermit {
    /// Call this once the log has answered.
    pub fn release_permit(mut self) {
        self.0 = None;
    }
}

impl Drop for WorkPermit {
    fn drop(&mut self) {
        let Some(((permit, store), runtime)) = self.0.take().zip(tokio::runtime::Handle::try_current().ok()) else {
            return;
        };
        runtime.spawn(async move {
            // This entry changes nothing, and is applied after the write.
            let _ =
                store.submit(Command::Acknowledge { through: Revision::ZERO, except: Vec::new() }.into(), || ()).await;
            drop(permit);
        });
    }
}

impl Call {
    /// Charges a tenant's write before any host indexes for it.
    pub fn charge_work<'a>(&self, compute_work: Option<WorkFunction<'a>>) -> Result<Option<WorkCharge<'a>>> {
        let Some((admission, compute_work)) = self.admission.as_ref().zip(compute_work) else { return Ok(None) };
        let work = self.read_local_state(|state| Ok(compute_work(state)))?;
        admission.charge_index_work(&work)?;
        Ok(Some(WorkCharge { compute_work, work }))
    }

    /// Charges a conditional write that is about to be proposed for its work beyond `charge`. The state lacks the entries that are
    /// queued ahead of it, which can make its `If-Match` expensive to check. The permits bound the number of writes that are
    /// charged too little.
    pub async fn admit_work(&self, charge: Option<WorkCharge<'_>>) -> Result<WorkPermit> {
        let charge = charge.filter(|_| self.parameters.expected_version.is_some());
        let Some((admission, charge)) = self.admission.as_ref().zip(charge) else { return Ok(WorkPermit(None)) };
        let slot = timeout_at(self.deadline, admission.tenant.conditional_edit_slots.clone().acquire_owned()).await;
        let detail = "the tenant's earlier VM edits with If-Match delayed this one past timeout_ms";
        let permit = slot.map_err(|_| ApiError::too_many_requests("rate-limited", BUSY_RETRY_DELAY, detail))?.ok();
        let work = self.read_local_state(|state| Ok((charge.compute_work)(state)))?;
        admission.charge_index_work(&work.subtract_work(&charge.work))?;
        Ok(WorkPermit(permit.map(|permit| (permit, self.api.store.clone()))))
    }
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{Action, Direction, Reference, Rule, RuleSet};
    use epochwall_protocol::Term;
    use epochwall_protocol::messages::VmSpec;
    use epochwall_state::command::Command;
    use epochwall_state::{Quota, Tables};

    use super::*;

    fn build_work(hosts: &[HostIndex], rule_count: usize) -> IndexWork {
        IndexWork { rule_counts: hosts.iter().map(|&host| (Some(host), rule_count)).collect() }
    }

    #[test]
    fn default_quota_admits_frequent_large_replacements_and_refuses_a_flood() {
        let (start, rate) = (Duration::ZERO, Quota::default().indexed_rules_per_second);
        let count_admitted = |rule_count, writes_per_second: u32| {
            let (mut budget, work) = (IndexBudget::default(), build_work(&[0], rule_count));
            let times =
                (0..100 * writes_per_second).map(|index| start + Duration::from_secs(1) * index / writes_per_second);
            times.filter(|&now| budget.acquire(&work, rate, now).is_ok()).count()
        };
        assert_eq!([count_admitted(20_000, 5), count_admitted(100_000, 1)], [500, 100]);
        assert_eq!(count_admitted(100_000, 45), 219);
    }

    #[test]
    fn write_of_a_vm_is_charged_for_the_references_of_its_policies() {
        let parse_id = |text: &str| text.parse::<Id>().unwrap();
        let mut state = State::from(Tables::new(1, Duration::from_secs(5)));
        let mut apply = |command: Command| state.apply(Term(1), Some(command.into())).0.unwrap();
        let mut rules = Vec::new();
        for index in 0..2_000 {
            let id = parse_id(&format!("acme.s{index}"));
            apply(Command::PutAddressSet { id: id.clone(), addresses: Default::default() });
            let rule = Rule::new(id.clone(), index, Direction::Ingress, Action::Allow);
            rules.push(Rule { source_reference: Some(Reference::Set(id)), ..rule });
        }
        apply(Command::PutPolicy { id: parse_id("acme.web"), rules: RuleSet::from_rules(rules).unwrap() });
        for (id, policies) in [("large", vec![parse_id("acme.web")]), ("small", Vec::new())] {
            let (operator_policies, identity) = Default::default();
            let spec = VmSpec { tenant: parse_id("acme"), operator_policies, policies, identity };
            apply(Command::PutVm { id: parse_id(id), spec });
        }
        let get_charges = |id| IndexWork::of_attachment(&state, &state.vms[id], [].iter()).rule_counts;
        assert_eq!([get_charges("large"), get_charges("small")], [vec![(None, 2_000)], Vec::new()]);
    }

    #[test]
    fn second_charge_covers_only_the_increase() {
        let work = IndexWork { rule_counts: vec![(Some(0), 30), (Some(1), 10), (None, 5)] };
        assert_eq!(work.subtract_work(&build_work(&[0, 1], 20)).rule_counts, [(Some(0), 10), (None, 5)]);
    }

    #[test]
    fn each_host_has_its_own_account_and_a_refusal_charges_none() {
        let (mut budget, now) = (IndexBudget::default(), Duration::ZERO);
        assert_eq!(budget.acquire(&build_work(&[0], 30), 1, now), Ok(()));
        assert_eq!(budget.acquire(&build_work(&[1, 0], 10), 1, now), Err(Duration::from_secs(30)));
        assert_eq!(budget.acquire(&build_work(&[1], 10), 1, now), Ok(()));
    }
}
