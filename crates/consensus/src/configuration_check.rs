//! Warns while `--stores` differs from the voters. Only a recovery depends on the list, and that may be years later.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Mismatch {
    /// Configured addresses at which no store node answers, and that no member advertises.
    pub unused_addresses: Vec<String>,
    pub unlisted_voters: Vec<String>,
}

pub(crate) async fn run_configuration_checks(node: Arc<Node>) -> anyhow::Result<()> {
    loop {
        sleep(CHECK_INTERVAL).await;
        if !node.status.borrow().is_admitted {
            continue;
        }
        let Mismatch { unused_addresses, unlisted_voters } = find_mismatch(&node).await;
        if !unused_addresses.is_empty() {
            tracing::warn!(
                ?unused_addresses,
                "a recovery from a power loss would wait for these; delete them from --stores unless they are voters"
            );
        }
        if !unlisted_voters.is_empty() {
            tracing::warn!(?unlisted_voters, "a recovery from an old disk could miss these; add them to --stores");
        }
    }
}

pub(crate) async fn find_mismatch(node: &Node) -> Mismatch {
    let members = node.status.borrow().members.clone();
    let (mut mismatch, mut listed_names) = (Mismatch::default(), BTreeSet::from([node.own_peer.name.clone()]));
    for address in &node.peer_addresses {
        match members.iter().find(|member| member.address == *address) {
            Some(member) => drop(listed_names.insert(member.id.clone())),
            None => match node.connector.connect_to_address(address, None).await {
                Ok(link) => {
                    if let Some(member) = members.iter().find(|member| member.id == link.peer.id) {
                        node.record_alias(address, &member.address);
                    }
                    listed_names.insert(link.peer.id);
                }
                Err(_) => mismatch.unused_addresses.push(address.clone()),
            },
        }
    }
    let unlisted = members.iter().filter(|member| member.is_voter && !listed_names.contains(&member.id));
    Mismatch { unlisted_voters: unlisted.map(|member| member.id.to_string()).collect(), ..mismatch }
}
