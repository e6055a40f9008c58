//! Collects the reports of all known stores.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_transport::Link;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use super::decision::covers_every_recovery;
use super::{POLL_INTERVAL, Report};
use crate::network::{Description, Request, call_peer};
use crate::node::Node;
use crate::types::Peer;

const FOREIGN_WARNING_INTERVAL: Duration = Duration::from_secs(10);
const GENERATION_QUERY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Answers {
    /// One per name, ordered by name, including this node's own.
    pub reports: Vec<Report>,
    /// The addresses that did not answer, of those that a reporting node awaits, each with one such node.
    pub silent_addresses: BTreeMap<String, Id>,
    /// A reporting node has [`Description::is_first_start`].
    pub is_first_start: bool,
    /// The addresses at which a store of another cluster answered.
    pub foreign_addresses: Vec<String>,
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
    /// Waits for every store's answer or timeout, or for the first answer from a leader. A node with an unconfirmed mark waits
    /// only briefly once a majority with marks has answered.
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

        let request = &request;
        let query_address = |address: String, link: Option<Link>, is_retry: bool| async move {
            if is_retry {
                sleep(POLL_INTERVAL).await;
            }
            let outcome = query_peer(node, &address, link, request).await;
            (address, outcome)
        };
        let start_query = |address: &String| query_address(address.clone(), self.links.remove(address), false);
        let mut calls: FuturesUnordered<_> = addresses.iter().map(start_query).collect();
        let is_mark_unconfirmed = node.storage.mark_file.get_state().is_unconfirmed;
        let (mut pending_addresses, mut foreign_addresses, mut deadline) = (addresses, Vec::new(), None);
        while !has_leader && !pending_addresses.is_empty() {
            if is_mark_unconfirmed && covers_every_recovery(reports.values()) {
                // If that majority consists of old disks, only a further answer can show it.
                deadline.get_or_insert(Instant::now() + node.config.get_election_timeout());
            }
            let next_call = match deadline {
                Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
                None => calls.next().await,
            };
            let Some((address, outcome)) = next_call else { break };
            pending_addresses.remove(&address);
            let Ok((link, description, report)) = outcome else {
                // A voter that is just starting should not have to wait for the timeout of a dead machine.
                calls.extend(is_mark_unconfirmed.then(|| query_address(address, None, true)));
                continue;
            };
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
                None => {
                    foreign_addresses.push(address.clone());
                    if self.last_foreign_warning.is_none_or(|time| time.elapsed() >= FOREIGN_WARNING_INTERVAL) {
                        self.last_foreign_warning = Some(Instant::now());
                        tracing::warn!(store = %link.peer.id, address, "the store belongs to another cluster");
                    }
                }
            }
            self.links.insert(address, link);
        }
        silent_addresses.retain(|address, _| !answered_addresses.contains(address));
        Answers { reports: reports.into_values().collect(), silent_addresses, is_first_start, foreign_addresses }
    }

    /// Sends a request whose reply is `()`.
    pub async fn call_store(&mut self, node: &Node, peer: &Peer, request: &Request) -> anyhow::Result<()> {
        let Some(mut link) = self.links.remove(&peer.address).filter(|link| link.peer.id == peer.name) else {
            return call_peer(&mut node.connector.connect_to_peer(peer).await?, request).await;
        };
        call_peer::<()>(&mut link, request).await?;
        self.links.insert(peer.address.clone(), link);
        Ok(())
    }

    fn learn_addresses(&mut self, report: &Report) {
        let members = report.membership.iter().flat_map(|membership| membership.nodes());
        self.learned_addresses.extend(members.map(|(_, peer)| peer.address.clone()));
    }
}

/// Reads each other member's generation once, while this node is admitted and has a leader. A recovery beside release 0.4 does not
/// raise the generation of every voter, and the next start would take this node's mark for that of a former disk.
pub(crate) async fn run_generation_queries(node: Arc<Node>) -> anyhow::Result<()> {
    let mut answered_addresses = BTreeSet::from([node.own_peer.address.clone()]);
    let is_established = || matches!(&*node.status.borrow(), status if status.is_admitted && status.leader.is_some());
    loop {
        sleep(GENERATION_QUERY_INTERVAL).await;
        let members = node.status.borrow().members.clone();
        for address in members.into_iter().map(|member| member.address) {
            if answered_addresses.contains(&address) || !is_established() {
                continue;
            }
            let request = Request::Report { cluster_id: node.storage.get_cluster_id(), sender: node.own_peer.clone() };
            if let Ok((_, _, Some(report))) = query_peer(&node, &address, None, &request).await
                && let Some(mark) = report.mark.filter(|_| is_established())
            {
                node.storage.mark_file.raise_generation(mark.generation)?;
                answered_addresses.insert(address);
            }
        }
    }
}

async fn query_peer(
    node: &Node,
    address: &str,
    link: Option<Link>,
    request: &Request,
) -> anyhow::Result<(Link, Description, Option<Report>)> {
    let mut link = match link {
        Some(link) => link,
        None => node.connector.connect_to_address(address, None).await?,
    };
    let description = call_peer(&mut link, &Request::Describe).await?;
    let report = call_peer(&mut link, request).await?;
    Ok((link, description, report))
}
