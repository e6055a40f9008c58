//! Applies the relay's ordered stream to the agent's view.

use super::{Agent, AgentAction, IndexReplacement, RuleIndex};
use crate::Time;
use crate::messages::{AgentToRelay, Cursor, PolicyUpdate, Subscription, Update};

impl<I: RuleIndex> Agent<I> {
    /// Starts a new stream on the primary link. Updates of earlier streams are ignored from now on.
    pub(super) fn subscribe(&mut self) {
        let Some(session) = self.session.as_mut().filter(|_| !self.is_stopping) else { return };
        session.cursor = Cursor { subscription: session.cursor.subscription + 1, update_count: 0 };
        self.policies.forget_fetches();
        self.streaming_since = None;
        let Some(link) = self.uplinks.primary else { return };
        let subscription = Subscription {
            session: session.key,
            number: session.cursor.subscription,
            era: session.era,
            revision: session.received,
            vms: self.vms.iter().map(|(id, vm)| (id.clone(), vm.view.modified)).collect(),
            policies: self.policies.list_announced_versions(),
        };
        self.actions.push_back(AgentAction::Send(link, AgentToRelay::Subscribe(subscription)));
    }

    pub(super) fn apply_update(&mut self, update: Update, now: Time) {
        let Some(session) = self.session.as_mut().filter(|_| !self.is_stopping) else { return };
        if update.session != session.key {
            if (update.session.history, update.session.id) > (session.key.history, session.key.id) {
                self.abandon_session();
            }
            return;
        }
        let next_cursor = Cursor { update_count: session.cursor.update_count + 1, ..session.cursor };
        if update.cursor != next_cursor || update.revision < session.received.max(session.key.id) {
            return;
        }
        session.cursor = next_cursor;
        session.era = update.era;
        if next_cursor.update_count == 1 {
            self.streaming_since = Some(now);
            self.policies.mark_work();
            // A relay drops the renewals of a session that it does not know yet.
            self.schedule.repeat_unanswered_request();
        }
        let previous_revision = std::mem::replace(&mut session.received, update.revision);
        let have_vms_changed = previous_revision == 0 || !update.vms.is_empty() || !update.removed_vms.is_empty();

        update.removed_vms.iter().for_each(|id| self.discard_vm(id));
        let changed_vms: Vec<_> = update.vms.iter().map(|(id, _)| id.clone()).collect();
        for (id, view) in update.vms {
            self.vms.set_view(&id, view);
        }
        if have_vms_changed {
            self.policies.retain_policies(&self.vms.index_policies());
            self.update_residents();
        }
        for policy in &update.policies {
            if !self.policies.announce(policy) {
                self.vms.mark_users(&policy.id);
            }
        }
        self.replace_indexes(&update.policies);
        self.vms.settle(|_, vm| {
            vm.versions.add_version(&vm.view, &self.policies, previous_revision, now);
            false
        });
        changed_vms.iter().for_each(|id| self.follow_grants(id, now));
    }

    /// Changes the gates of settled VMs in place, without visiting their other policies. Call this once the users of
    /// every policy that lacks its index are unsettled: a gate must get all of an update's policies or none.
    fn replace_indexes(&mut self, updates: &[PolicyUpdate]) {
        let mut replacements = Vec::new();
        for PolicyUpdate { id: policy, .. } in updates {
            let (policy_version, Some(index)) = self.policies.get_current(policy) else { continue };
            self.vms.visit_settled_users(policy, |id, vm| {
                let (version, position) = vm.versions.replace_index(policy, policy_version, &index);
                vm.grants.version_floor = version;
                replacements.push(IndexReplacement { vm: id.clone(), version, position, index: index.clone() });
            });
        }
        if !replacements.is_empty() {
            self.actions.push_back(AgentAction::ReplaceIndexes(replacements));
        }
    }
}
