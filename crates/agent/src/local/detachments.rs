//! Remembers whether a vhost-user port's link was up at its detachment, which overwrites that state in QEMU.

use std::collections::VecDeque;

use axum::Json;
use axum::extract::{Path, State};
use epochwall_client::local::Detachment;
use epochwall_datapath::PortId;
use epochwall_policy::Id;

use super::NodeState;

const DETACHMENT_LIMIT: usize = 4096;

/// The last detachment of each port, oldest first.
#[derive(Default)]
pub(super) struct RecentDetachments(parking_lot::Mutex<VecDeque<(PortId, Detachment)>>);

impl RecentDetachments {
    /// `None` forgets the last one.
    pub fn replace_detachment(&self, id: &PortId, detachment: Option<Detachment>) {
        let mut detachments = self.0.lock();
        detachments.retain(|(other, _)| other != id);
        detachments.extend(detachment.map(|detachment| (id.clone(), detachment)));
        if detachments.len() > DETACHMENT_LIMIT {
            detachments.pop_front();
        }
    }
}

pub(super) async fn list_detachments(State(node): NodeState, Path(vm): Path<Id>) -> Json<Vec<Detachment>> {
    let detachments = node.ports.detachments.0.lock();
    Json(detachments.iter().filter(|(id, _)| id.vm == vm).map(|(_, detachment)| detachment.clone()).collect())
}
