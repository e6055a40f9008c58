//! What nearly every API call reads, and few entries change. A copy is published, so that those reads wait for no entry.

use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};
use epochwall_protocol::lineage::Era;
use epochwall_state::{Quota, Token};
use epochwall_store_core::StoreNode;
use epochwall_store_core::leader::Suspension;
use imbl::OrdMap;

/// Shares the state's tables. Any change of those then copies their roots, so comparing the roots suffices.
#[derive(Clone, Debug, Default)]
pub(crate) struct AccessTables {
    pub tokens: OrdMap<[u8; 32], Token>,
    pub quotas: OrdMap<Id, Quota>,
}

impl PartialEq for AccessTables {
    fn eq(&self, other: &Self) -> bool {
        self.tokens.ptr_eq(&other.tokens) && self.quotas.ptr_eq(&other.quotas)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Summary {
    pub access: AccessTables,
    /// That of the applied state, or 0.
    pub feature_level: FeatureLevel,
    /// A relay of release 0.3 would remove fields that the hosts need.
    pub requires_extensions: bool,
    /// See [`StoreNode::get_eras`].
    pub eras: (Era, Option<Era>),
    /// See [`Tables::get_history_start`](epochwall_state::Tables::get_history_start).
    pub history_start: Revision,
    /// While this is false, no token is out of idempotency keys.
    pub is_key_table_full: bool,
    pub has_observed_vms: bool,
    /// `None` unless this node leads.
    pub suspension: Option<Option<Suspension>>,
}

impl Summary {
    pub fn new(node: &StoreNode) -> Self {
        let state = node.get_state();
        Self {
            access: state
                .map(|state| AccessTables { tokens: state.tokens.clone(), quotas: state.quotas.clone() })
                .unwrap_or_default(),
            feature_level: state.map_or(0, |state| state.feature_level),
            requires_extensions: state.is_some_and(|state| state.get_required_level() >= LEVEL_4),
            eras: node.get_eras(),
            history_start: state.map_or(Revision::ZERO, |state| state.get_history_start()),
            is_key_table_full: state.is_some_and(|state| state.is_key_table_full()),
            has_observed_vms: state.is_some_and(|state| state.count_observed_vms() > 0),
            suspension: node.get_leader().map(|(leader, _)| leader.get_suspension().cloned()),
        }
    }
}
