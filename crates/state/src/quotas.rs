//! The limits on the size of a tenant's policies and address sets. They refuse only growth, so that a tenant above a lowered
//! quota can still revoke rules.

use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::content::get_policy_owner;
use epochwall_protocol::feature_level::LEVEL_3;

use super::validation::is_tenant;
use super::{Collection, Quota, State, Usage};
use crate::command::{Author, Refusal};

/// The average that a quota allows. A description alone can have 1,024 bytes.
const QUOTA_BYTES_PER_RULE: u64 = 256;

/// The sums over one entry's writes of a tenant's records.
#[derive(Default)]
pub(super) struct Growth {
    old: Usage,
    /// `rule_bytes` may be 0 if they are checked separately.
    new: Usage,
    /// Without subtracting the rules that other records lose, because their histories keep those.
    added_rule_count: u64,
}

impl Growth {
    /// `new` has the number of items and their bytes. It is `None` for a deletion.
    pub fn add_write(&mut self, old: Usage, new: Option<(u64, u64)>) {
        self.old.policy_count += old.policy_count;
        self.old.rule_count += old.rule_count;
        self.old.rule_bytes += old.rule_bytes;
        self.old.dropped_rule_count += old.dropped_rule_count;
        let Some((rule_count, rule_bytes)) = new else { return };
        self.new.policy_count += 1;
        self.new.rule_count += rule_count;
        self.new.rule_bytes += rule_bytes;
        self.added_rule_count += rule_count.saturating_sub(old.rule_count);
    }
}

impl State {
    pub(super) fn check_replacement_quota<C: Collection>(
        &self,
        id: &Id,
        item_count: u64,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let old_count = C::get_table(self).get(id).map_or(0, |record| record.content.count_items());
        self.check_quota::<C>(id, item_count.saturating_sub(old_count as u64), author)
    }

    /// Refuses a tenant's write that grows the policy `id` beyond the bytes of its quota. `get_new_bytes` is called only if
    /// `added_bytes`, an upper bound of the growth, might not fit.
    pub(super) fn check_byte_quota(
        &self,
        id: &Id,
        added_bytes: usize,
        get_new_bytes: impl FnOnce() -> Result<usize, Refusal>,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let owner = get_policy_owner(id).filter(|_| is_tenant(author) && self.feature_level >= LEVEL_3);
        let Some(tenant) = owner.and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let used = self.get_usage(tenant.as_str()).rule_bytes;
        if used + added_bytes as u64 <= self.get_byte_limit(&tenant) {
            return Ok(());
        }
        let old_bytes = self.policies.get(id).map_or(0, |policy| policy.content.get_encoded_size());
        self.check_added_bytes(tenant, get_new_bytes()?.saturating_sub(old_bytes) as u64)
    }

    fn get_byte_limit(&self, tenant: &Id) -> u64 {
        let max_rules = self.get_quota(tenant.as_str()).max_rules.max(Quota::default().max_rules);
        max_rules.saturating_mul(QUOTA_BYTES_PER_RULE)
    }

    fn check_added_bytes(&self, tenant: Id, added_bytes: u64) -> Result<(), Refusal> {
        let (count, limit) = (self.get_usage(tenant.as_str()).rule_bytes + added_bytes, self.get_byte_limit(&tenant));
        match added_bytes > 0 && count > limit {
            true => Err(Refusal::QuotaExceeded { tenant, resource: "bytes of rules and set addresses", count, limit }),
            false => Ok(()),
        }
    }

    /// Like [`Self::check_byte_quota`], for a write that replaces all rules.
    pub(super) fn check_replacement_bytes(
        &self,
        id: &Id,
        rules: &RuleSet,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        self.check_byte_quota(id, rules.get_encoded_size(), || Ok(rules.get_encoded_size()), author)
    }

    pub(super) fn check_quota<C: Collection>(
        &self,
        id: &Id,
        added_count: u64,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let owner = get_policy_owner(id).filter(|_| is_tenant(author));
        let Some(tenant) = owner.and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let old = C::get_table(self).get(id).map(|record| record.get_usage()).unwrap_or_default();
        let mut growth = Growth::default();
        growth.add_write(old, Some((old.rule_count + added_count, 0)));
        self.check_growth(tenant, &growth)
    }

    pub(super) fn check_growth(&self, tenant: Id, growth: &Growth) -> Result<(), Refusal> {
        let Growth { old, new, added_rule_count } = *growth;
        let (usage, quota) = (self.get_usage(tenant.as_str()), self.get_quota(tenant.as_str()));
        // Without this bound, filling and emptying one policy after another would use unlimited memory. The edit replaces
        // the last edit of its own policy.
        let dropped_rule_count = usage.dropped_rule_count - old.dropped_rule_count;
        for (resource, used, added, limit) in [
            (
                "policies and address sets",
                usage.policy_count,
                new.policy_count.saturating_sub(old.policy_count),
                quota.max_policies,
            ),
            (
                "rules and set addresses",
                usage.rule_count,
                new.rule_count.saturating_sub(old.rule_count),
                quota.max_rules,
            ),
            (
                "rules including those kept for rollback (edit or delete the policies that shrank)",
                usage.rule_count + dropped_rule_count,
                added_rule_count,
                quota.max_rules.saturating_mul(2),
            ),
        ] {
            if added > 0 && used + added > limit {
                return Err(Refusal::QuotaExceeded { tenant, resource, count: used + added, limit });
            }
        }
        self.check_added_bytes(tenant, new.rule_bytes.saturating_sub(old.rule_bytes))
    }
}
