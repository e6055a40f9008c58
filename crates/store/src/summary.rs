//! What nearly every API call reads, and few entries change. A copy is published, so that those reads wait for no entry.

use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};
use epochwall_protocol::lineage::Era;
use epochwall_store_core::StoreNode;
use epochwall_store_core::leader::Suspension;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Summary {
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
    /// `None` unless this node leads.
    pub suspension: Option<Option<Suspension>>,
}

impl Summary {
    pub fn new(node: &StoreNode) -> Self {
        let state = node.get_state();
        Self {
            feature_level: state.map_or(0, |state| state.feature_level),
            requires_extensions: state.is_some_and(|state| state.get_required_level() >= LEVEL_4),
            eras: node.get_eras(),
            history_start: state.map_or(Revision::ZERO, |state| state.get_history_start()),
            is_key_table_full: state.is_some_and(|state| state.is_key_table_full()),
            suspension: node.get_leader().map(|(leader, _)| leader.get_suspension().cloned()),
        }
    }
}
