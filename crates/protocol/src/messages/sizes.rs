//! Estimates the size of an effect. Each estimate is an upper bound of the encoding, and close to the memory.

use epochwall_policy::{Id, NicIdentity, RevocationRecord, VmIdentity};

use super::{Announcement, BodyKey, ContentSource, Effect, EffectKind, FleetPolicies, RuleChanges, Scope};
use crate::content::Difference;

/// No link carries a larger effect. A message may also hold a few smaller ones.
pub const MAX_EFFECT_BYTES: usize = 1 << 30;
/// The size of an announcement, or of the fixed part of an effect or a view.
pub const ITEM_BYTES: usize = 256;

impl Effect {
    /// Takes time in proportion to the number of views, announcements and references.
    pub fn estimate_size_bytes(&self) -> usize {
        ITEM_BYTES + self.kind.estimate_size_bytes()
    }
}

impl EffectKind {
    pub fn estimate_size_bytes(&self) -> usize {
        match self {
            Self::Rules(changes) => estimate_changes_bytes(changes),
            Self::Host(state) => {
                let witness_bytes = state.session.as_ref().map_or(0, |offer| offer.witnesses.count_bytes());
                witness_bytes + estimate_changes_bytes(&state.rules)
            }
            Self::Witnesses(view) => view.count_bytes(),
            Self::Prepare(keys) => keys.iter().map(estimate_key_bytes).sum(),
        }
    }
}

impl Announcement {
    pub fn estimate_size_bytes(&self) -> usize {
        let record_bytes = self.revocations.as_ref().map_or(0, |versioned| versioned.record.get_size_bytes());
        let edit_bytes = if let ContentSource::Edit(edit) = &self.source { edit.delta.get_size_bytes() } else { 0 };
        estimate_key_bytes(&self.body) + record_bytes + edit_bytes
    }
}

fn estimate_changes_bytes(changes: &RuleChanges) -> usize {
    let RuleChanges { vms, removed_vms, fleet, references, dependencies, acknowledged_ages } = changes;
    let mut size_bytes: usize = dependencies.iter().map(Announcement::estimate_size_bytes).sum();
    size_bytes += acknowledged_ages.as_deref().map_or(0, size_of_val);
    let list_records =
        vms.iter().flat_map(|(_, view)| &*view.revocations).chain(fleet.iter().flat_map(|fleet| &*fleet.revocations));
    size_bytes += list_records.map(RevocationRecord::get_size_bytes).sum::<usize>();
    for (id, view) in vms {
        let peers = view.grants.iter().flat_map(|grant| &grant.peer);
        size_bytes += ITEM_BYTES + estimate_identity_bytes(&view.identity);
        size_bytes += estimate_ids_bytes(view.policies.iter().chain([id]));
        size_bytes += peers.map(|peer| estimate_ids_bytes([&peer.host]) + peer.handoff_address.len()).sum::<usize>();
    }
    size_bytes += estimate_ids_bytes(removed_vms.iter().chain(fleet.iter().flat_map(|fleet| &fleet.policies)));
    for (_, scope) in fleet.iter().flat_map(FleetPolicies::list_scopes) {
        size_bytes += if let Scope::Tenants(tenants) = scope { estimate_ids_bytes(tenants) } else { ITEM_BYTES };
    }
    for (policy, references) in references {
        size_bytes += estimate_ids_bytes(references.iter().map(|reference| reference.get_id()).chain([policy]));
    }
    size_bytes
}

/// A group's two ids can together exceed [`ITEM_BYTES`].
fn estimate_key_bytes(key: &BodyKey) -> usize {
    ITEM_BYTES.max(ITEM_BYTES / 2 + key.id.count_id_bytes())
}

fn estimate_ids_bytes<'a>(ids: impl IntoIterator<Item = &'a Id>) -> usize {
    ids.into_iter().map(|id| size_of::<Id>() + id.as_str().len()).sum()
}

pub fn estimate_identity_bytes(identity: &VmIdentity) -> usize {
    let estimate_lists_bytes = |nic: &NicIdentity| {
        size_of_val(&nic.addresses[..]) + size_of_val(&nic.additional_macs[..]) + size_of_val(&nic.dhcp_servers[..])
    };
    let ids = identity.iter_nics().filter_map(NicIdentity::get_network).chain(identity.iter_nic_policies());
    ITEM_BYTES * identity.additional_nics.len()
        + estimate_ids_bytes(ids)
        + identity.iter_nics().map(estimate_lists_bytes).sum::<usize>()
}
