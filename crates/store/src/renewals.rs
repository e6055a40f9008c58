//! The leader's side of certificate renewal. It signs outside the apply lock, one request at a time.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use epochwall_state::NodeCertificate;
use epochwall_state::command::Command;
use epochwall_transport::renewal::{MESSAGE_TIMEOUT, RenewalReply, RenewalRequest, read_unix_time, redirect_renewal};
use epochwall_transport::{Endpoint, Identity, Link, Role, services};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::Store;

/// The pause after each request, which bounds the CPU time and the log entries of all renewals.
const REQUEST_INTERVAL: Duration = Duration::from_millis(2);
/// A node's next link is refused for this long after its last one, so that one node cannot fill the queue or the log.
const NODE_COOLDOWN: Duration = Duration::from_millis(200);
/// One request renews, and the next reports the saved renewal.
const MAX_REQUESTS_PER_LINK: usize = 2;
/// The end of the year 9999, which no certificate can exceed.
const MAX_UNIX_TIME_MS: u128 = 253_402_300_799_000;

pub(crate) struct Renewals {
    endpoint: Endpoint,
    queue: tokio::sync::Mutex<()>,
    active_nodes: Mutex<HashSet<String>>,
}

impl Renewals {
    pub(crate) fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, queue: Default::default(), active_nodes: Default::default() }
    }
}

impl Store {
    /// Returns whether this node has a renewal issuer, which it needs while it leads.
    pub fn can_renew_certificates(&self) -> bool {
        self.0.renewals.endpoint.can_renew_certificates()
    }

    pub(crate) async fn serve_renewals(self, mut link: Link) {
        let status = self.0.consensus.watch_status().borrow().clone();
        if !status.is_leader {
            let leader = status.members.into_iter().filter(|member| status.leader.as_ref() == Some(&member.id));
            return redirect_renewal(link, leader.map(|member| member.address).collect()).await;
        }
        let node = format!("{}/{}", link.peer.role, link.peer.id);
        if !self.0.renewals.active_nodes.lock().insert(node.clone()) {
            return;
        }
        for _ in 0..MAX_REQUESTS_PER_LINK {
            let answer = async {
                let request = link.receiver.receive().await?;
                let reply = match link.service == services::LOST_RENEWAL.name {
                    true => self.replace_lost_renewal(&node, &link.peer, &request).await,
                    false => self.answer_renewal(&node, &link.peer, &request).await,
                };
                link.sender.send(&reply.unwrap_or_else(|error| RenewalReply::Refused(format!("{error:#}"))));
                link.sender.wait_until_drained().await
            };
            let Ok(Ok(())) = timeout(MESSAGE_TIMEOUT, answer).await else { break };
        }
        drop(link);
        sleep(NODE_COOLDOWN).await;
        self.0.renewals.active_nodes.lock().remove(&node);
    }

    /// Fails if the certificate of `peer` is revoked.
    async fn read_certificate_record(&self, node: &str, peer: &Identity) -> Result<Option<NodeCertificate>> {
        // A deposed leader, or one that may have lost entries, could miss a revocation.
        self.0.consensus.wait_for_read_barrier().await?;
        self.read_leader(|leader, state, _| {
            ensure!(leader.get_suspension().is_none(), "the store is suspended");
            ensure!(!state.revoked_serials.contains(&peer.serial), "certificate {} is revoked", peer.serial);
            Ok(state.certificates.get(node).cloned())
        })?
    }

    /// A renewal is no secret, so the holder of the key gains nothing here that it could not get with the recorded one.
    async fn replace_lost_renewal(
        &self,
        node: &str,
        peer: &Identity,
        request: &RenewalRequest,
    ) -> Result<RenewalReply> {
        let (status, renewal) = {
            let _guard = self.0.renewals.queue.lock().await;
            sleep(REQUEST_INTERVAL).await;
            self.0.renewals.endpoint.examine_lost_renewal(peer, request)?
        };
        let is_valid = |recorded: &NodeCertificate| {
            recorded.serial == peer.serial
                && u128::from(recorded.issued_unix_time_ms) <= status.issuance.as_millis()
                && u128::from(recorded.expires_unix_time_ms) > read_unix_time().as_millis()
        };
        ensure!(
            self.read_certificate_record(node, peer).await?.as_ref().is_some_and(is_valid),
            "certificate {} of {peer} has no valid renewal, or was replaced; run `epochwall certificate rotate`",
            peer.serial
        );
        Ok(renewal.transpose()?.map_or(RenewalReply::Recorded, RenewalReply::Renewed))
    }

    async fn answer_renewal(&self, node: &str, peer: &Identity, request: &RenewalRequest) -> Result<RenewalReply> {
        let (status, renewal) = {
            let _guard = self.0.renewals.queue.lock().await;
            sleep(REQUEST_INTERVAL).await;
            self.0.renewals.endpoint.examine_renewal(peer, request)?
        };
        let convert_time = |time: Duration| time.as_millis().min(MAX_UNIX_TIME_MS) as u64;
        let mut certificate = NodeCertificate {
            issued_unix_time_ms: convert_time(status.issuance),
            expires_unix_time_ms: convert_time(status.expiry),
            overdue_unix_time_ms: convert_time(status.get_overdue_time()),
            authority_expires_unix_time_ms: convert_time(status.authority_expiry),
            serial: status.serial,
        };
        let recorded = self.read_certificate_record(node, peer).await?;
        if let Some(recorded) = recorded.as_ref().filter(|recorded| recorded.supersedes(&certificate)) {
            // A host is fenced by its recorded serial, so that follows its reports. The latest issuance stays, and bars the renewal.
            certificate.issued_unix_time_ms = recorded.issued_unix_time_ms;
            let refusal = format!("{peer} has used a later certificate, which replaces {}", peer.serial);
            ensure!(peer.role == Role::Agent, refusal);
            if *recorded != certificate {
                self.submit(Command::RecordCertificate { node: node.to_owned(), certificate }.into(), || ()).await?;
            }
            ensure!(renewal.is_none(), refusal);
            return Ok(RenewalReply::Recorded);
        }
        // The report that follows a renewal makes this record redundant. A failed renewal must still show.
        if recorded.as_ref() != Some(&certificate) && !matches!(renewal, Some(Ok(_))) {
            self.submit(Command::RecordCertificate { node: node.to_owned(), certificate }.into(), || ()).await?;
        }
        Ok(renewal.transpose()?.map_or(RenewalReply::Recorded, RenewalReply::Renewed))
    }
}
