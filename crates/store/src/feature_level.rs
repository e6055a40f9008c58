//! Completes an upgrade of the store nodes.

use std::time::Duration;

use epochwall_protocol::feature_level::FEATURE_LEVEL;
use epochwall_state::command::{Command, Request};

use crate::Store;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl Store {
    /// While this node leads, raises the state to [`FEATURE_LEVEL`] as soon as every voter and learner supports it.
    pub(crate) async fn raise_feature_level(self) {
        let mut logged_members = Vec::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if !self.read_leader(|_, state, _| state.feature_level < FEATURE_LEVEL).unwrap_or(false) {
                continue;
            }
            let Some(members) = self.0.consensus.list_members_below(FEATURE_LEVEL).await else { continue };
            if members.is_empty() {
                if self.0.consensus.propose(Request::from(Command::RaiseFeatureLevel).encode()).await.is_ok() {
                    tracing::info!(
                        feature_level = FEATURE_LEVEL,
                        "every store node is upgraded; raised the feature level"
                    );
                }
            } else if members != logged_members {
                tracing::warn!(
                    ?members,
                    "feature level {FEATURE_LEVEL} waits for store nodes that are older or unreachable"
                );
            }
            logged_members = members;
        }
    }
}
