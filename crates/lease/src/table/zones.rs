//! Zone witnesses. Each session is bound to one zone, and renews only at that zone's set and at the store nodes. So its fence
//! needs no other zone.

use std::collections::BTreeSet;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::messages::{Member, Secret, SessionTerms, SetKind, SetStatus, WitnessSet, ZoneTerms};
use epochwall_protocol::{HostIndex, SessionId};

use super::{LeaseTable, Settings};
use crate::datagram::Signer;

impl Settings {
    /// Returns the zone that all `members` belong to. A set from before a restore can have other members than a zone.
    pub fn find_zone(&self, members: &[Member]) -> Option<&str> {
        let zone = self.find_witness_zone(&members.first()?.id)?;
        members.iter().all(|member| self.find_witness_zone(&member.id) == Some(zone)).then_some(zone)
    }

    pub fn find_witness_zone(&self, id: &Id) -> Option<&str> {
        self.witness_zones.as_ref()?.get(id).map(String::as_str)
    }

    /// Returns the source of the session keys that the witnesses of `zone`, or those without one, accept.
    pub fn create_signer(&self, zone: Option<&str>) -> Option<Signer> {
        let signer = Signer::new(self.lease_secret.as_ref()?);
        let Some(zone) = zone else { return Some(signer) };
        Some(Signer::new(&Secret(signer.compute_digest(&[b"secret of zone ", zone.as_bytes()]))))
    }
}

impl LeaseTable {
    pub fn has_zones(&self) -> bool {
        self.settings.witness_zones.is_some()
    }

    /// Returns the zones that have witness slots.
    pub fn list_zones(&self) -> BTreeSet<&str> {
        self.settings.witness_zones.iter().flat_map(|zones| zones.values()).map(String::as_str).collect()
    }

    pub fn list_zone_witnesses(&self, zone: &str) -> Vec<Id> {
        let witnesses = self.settings.witness_zones.iter().flatten();
        witnesses.filter(|(_, other)| *other == zone).map(|(id, _)| id.clone()).collect()
    }

    pub fn find_set_zone(&self, set: &WitnessSet) -> Option<&str> {
        self.settings.find_zone(&set.members)
    }

    pub fn list_zone_sets(&self, zone: &str) -> impl Iterator<Item = &WitnessSet> {
        self.list_sets().iter().filter(move |set| self.find_set_zone(set) == Some(zone))
    }

    pub(crate) fn get_current_zone_members(&self, kind: SetKind, zone: Option<&str>) -> &[Member] {
        let is_current = |set: &&WitnessSet| set.kind == kind && set.status == SetStatus::Current;
        let set = self.list_sets().iter().filter(is_current).find(|set| self.find_set_zone(set) == zone);
        set.map_or(&[], |set| &set.members)
    }

    /// See [`Self::compute_registration_digest`].
    pub fn compute_zone_registration(&self, zone: &str) -> String {
        self.compute_registration_digest(&self.list_zone_witnesses(zone))
    }

    /// Like [`Self::get_session_terms`], for a session that may be bound to `zone`.
    pub fn get_bound_terms(&self, host: HostIndex, session: SessionId, zone: Option<&str>) -> Option<SessionTerms> {
        let mut terms = self.get_session_terms(host, session)?;
        if let Some(zone) = zone {
            let key = self.settings.create_signer(Some(zone))?.derive_session_key(host, session);
            terms.zone = Extension::new(Box::new(ZoneTerms { witnesses: self.list_zone_witnesses(zone), key }));
        }
        Some(terms)
    }
}
