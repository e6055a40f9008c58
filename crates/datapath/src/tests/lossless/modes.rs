//! The same comparison for a VM that enters and leaves observe mode, and whose other NIC allows everything.

use epochwall_policy::{NicIdentity, VmIdentity};

use super::*;

impl World {
    /// Call this after the gate has got the rules of the primary NIC.
    pub(super) fn add_other_list(&mut self) {
        if self.vm.gate.identity.has_nic_policies() {
            self.vm.gate.policies.extend(TestVm::allow_everything().gate.policies);
            self.vm.publish_same_version();
        }
    }

    fn edit_identity(&mut self, edit: impl FnOnce(&mut VmIdentity)) {
        let mut identity = VmIdentity::clone(&self.vm.gate.identity);
        edit(&mut identity);
        self.vm.gate.identity = Arc::new(identity);
    }

    fn toggle_mode(&mut self) {
        let was_observed = self.vm.gate.identity.is_observed();
        self.trace.push(format!("observed: {}", !was_observed));
        self.edit_identity(|identity| identity.set_observed(!was_observed));
        if was_observed {
            self.vm.gate.records.lists[1].prune_through(self.vm.gate.version + 1);
            self.allowed_ticks = [[Some(self.tick); 2]; 4];
        }
        self.vm.publish_gate();
    }
}

#[test]
fn observed_table_agrees_with_a_lossless_one() {
    let mut outcome_counts = BTreeMap::new();
    for seed in 0..3000 {
        let mut world = World::new(seed);
        world.trace.push(format!("seed {seed}"));
        let mut nic = NicIdentity::default();
        nic.set_policies(Some(vec![create_id("policy")]));
        world.edit_identity(|identity| identity.additional_nics.push((create_id("other"), nic)));
        world.add_other_list();
        for _ in 0..80 {
            if world.random.random_range(0..12) == 0 {
                world.toggle_mode();
            }
            if let Some((Kind::Udp, outcome)) = world.take_step(20) {
                *outcome_counts.entry((world.vm.gate.identity.is_observed(), outcome)).or_insert(0) += 1;
            }
        }
    }
    for outcome in ["forwarded", "dropped", "missing entry", "possible reply in a revoked flow", "both origins"] {
        assert!(outcome_counts.get(&(false, outcome)) > Some(&20), "{outcome} in {outcome_counts:?}");
    }
    assert_eq!(Vec::from_iter(outcome_counts.keys().filter(|(is_observed, _)| *is_observed)), [&(true, "forwarded")]);
}
