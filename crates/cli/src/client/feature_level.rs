//! Refuses a command that a store of an earlier release could serve only in part.

use anyhow::{Result, ensure};
use epochwall_client::Client;
use epochwall_protocol::feature_level::LEVEL_3;

#[derive(Debug, thiserror::Error)]
#[error(
    "nothing was changed: {command} needs feature level {LEVEL_3}, which the store has once all of its nodes run \
     release 0.3; upgrade them first, or use the command of their release"
)]
pub struct FeatureLevelError {
    command: &'static str,
}

/// Below that level, a node of an earlier release can become the leader while `command` runs.
pub async fn require_level_3(client: &Client, command: &'static str) -> Result<()> {
    let mut cluster = client.get_cluster().await?;
    if cluster.feature_level < LEVEL_3 {
        // A node without a leader also answers, perhaps before it has replayed its log. This read waits for a leader.
        client.list_changes(&Default::default()).await?;
        cluster = client.get_cluster().await?;
    }
    ensure!(cluster.feature_level >= LEVEL_3, FeatureLevelError { command });
    Ok(())
}
