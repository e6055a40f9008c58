//! Collects the reports of all known stores.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_transport::Link;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use super::Report;
use crate::network::{Description, Request, call_peer};
use crate::node::Node;
use crate::types::Peer;

const FOREIGN_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct Answers {
    /// One per name, ordered by name, including this node's own.
    pub reports: Vec<Report>,
    /// The addresses that did not answer, of those that a reporting node awaits, each with one such node.
    pub silent_addresses: BTreeMap<String, Id>,
    /// A reporting node has [`Description::is_first_start`].
    pub is_first_start: bool,
}

#[derive(Default)]
pub struct PeerQuery {
    /// Idle links by address.
    links: HashMap<String, Link>,
    /// The addresses in the memberships and the `--stores` of peers. An old disk and the configuration may both lack some.
    learned_addresses: BTreeSet<String>,
    last_foreign_warning: Option<Instant>,
}

impl PeerQuery {
    /// Waits for every store's answer or timeout, or for the first answer from a leader.
    pub async fn collect_reports(&mut self, node: &Node) -> Answers {
        let own_report = node.create_report();
        let request = Request::Report { cluster_id: own_report.cluster_id, sender: node.own_peer.clone() };
        self.learn_addresses(&own_report);
        let own_addresses = node.list_awaited_addresses();
        let mut addresses: BTreeSet<_> = own_addresses.iter().chain(&self.learned_addresses).cloned().collect();
        addresses.remove(&node.own_peer.address);
        let mut silent_addresses: BTreeMap<_, _> =
            own_addresses.iter().map(|address| (address.clone(), node.own_peer.name.clone())).collect();
        let mut answered_addresses = BTreeSet::from([node.own_peer.address.clone()]);
        let (mut has_leader, mut is_first_start) = (own_report.is_leader, node.storage.first_start_proof.is_valid());
        let mut reports = BTreeMap::from([(node.own_peer.name.clone(), own_report)]);

        let mut calls = FuturesUnordered::new();
        for address in addresses {
            let (link, request) = (self.links.remove(&address), &request);
            calls.push(async move {
                let mut link = match link {
                    Some(link) => link,
                    None => node.connector.connect_to_address(&address, None).await?,
                };
                let description: Description = call_peer(&mut link, &Request::Describe).await?;
                let report: Option<Report> = call_peer(&mut link, request).await?;
                anyhow::Ok((address, link, description, report))
            });
        }
        while !has_leader && let Some(outcome) = calls.next().await {
            let Ok((address, link, description, report)) = outcome else { continue };
            let Description { awaited_addresses: configured_addresses, is_first_start: is_peer_new, .. } = description;
            answered_addresses.insert(address.clone());
            match report.filter(|report| report.peer.name == link.peer.id) {
                Some(report) => {
                    // A node with an empty disk must not join the cluster that happens to answer first.
                    has_leader = report.is_leader && node.storage.get_cluster_id().is_some();
                    is_first_start |= is_peer_new;
                    node.connector.record_peer(&report.peer);
                    node.record_alias(&address, &report.peer.address);
                    self.learn_addresses(&report);
                    self.learned_addresses.extend(configured_addresses.iter().cloned());
                    for configured_address in &configured_addresses {
                        silent_addresses.entry(configured_address.clone()).or_insert_with(|| report.peer.name.clone());
                    }
                    reports.entry(report.peer.name.clone()).or_insert(report);
                }
                None if self.last_foreign_warning.is_none_or(|time| time.elapsed() >= FOREIGN_WARNING_INTERVAL) => {
                    self.last_foreign_warning = Some(Instant::now());
                    tracing::warn!(store = %link.peer.id, address, "the store belongs to another cluster");
                }
                None => {}
            }
            self.links.insert(address, link);
        }
        silent_addresses.retain(|address, _| !answered_addresses.contains(address));
        Answers { reports: reports.into_values().collect(), silent_addresses, is_first_start }
    }

    /// Sends a request whose reply is `()`.
    pub async fn call_leader(&mut self, node: &Node, leader: &Peer, request: &Request) -> anyhow::Result<()> {
        let Some(mut link) = self.links.remove(&leader.address) else {
            return call_peer(&mut node.connector.connect_to_peer(leader).await?, request).await;
        };
        call_peer::<()>(&mut link, request).await?;
        self.links.insert(leader.address.clone(), link);
        Ok(())
    }

    fn learn_addresses(&mut self, report: &Report) {
        let members = report.membership.iter().flat_map(|membership| membership.nodes());
        self.learned_addresses.extend(members.map(|(_, peer)| peer.address.clone()));
    }
}
