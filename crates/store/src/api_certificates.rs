//! Moves the leadership away from a node whose certificate API clients and forwarding followers reject.
//!
//! Only a failed verification counts. A node that cannot connect to its own URL may still be reachable from elsewhere.

use std::time::Duration;

use epochwall_consensus::{Consensus, Member};
use epochwall_policy::Id;
use epochwall_transport::{CertificateVerdict, Endpoint};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::{Machine, Store};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Changes wait during the handover that this probe precedes.
const SUCCESSOR_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The delay between two attempts doubles up to this, which bounds the elections if the leadership keeps returning.
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
enum Handover {
    /// To the first of these voters that is ready.
    Transfer(Vec<Id>),
    Resign,
}

/// `own` is the leader's verdict, and `others` has those of the other voters.
fn plan_handover(own: CertificateVerdict, others: &[(Id, CertificateVerdict)]) -> Option<Handover> {
    let trusted = others.iter().filter(|(_, verdict)| *verdict == CertificateVerdict::Trusted);
    let successors = Vec::from_iter(trusted.map(|(id, _)| id.clone()));
    // This leader's links are established, but its successor needs new ones to a majority.
    let verdicts = others.iter().map(|(_, verdict)| *verdict).chain([own]);
    let valid_count = verdicts
        .filter(|verdict| matches!(verdict, CertificateVerdict::Trusted | CertificateVerdict::WrongName))
        .count();
    match own {
        _ if successors.is_empty() || 2 * valid_count <= others.len() + 1 => None,
        CertificateVerdict::WrongName => Some(Handover::Transfer(successors)),
        CertificateVerdict::Invalid => Some(Handover::Resign),
        CertificateVerdict::Trusted | CertificateVerdict::Unknown => None,
    }
}

async fn probe_member(endpoint: &Endpoint, member: Option<&Member>, limit: Duration) -> CertificateVerdict {
    let Some(member) = member else { return CertificateVerdict::Unknown };
    timeout(limit, endpoint.probe_https_certificate(&member.api_url)).await.unwrap_or(CertificateVerdict::Unknown)
}

/// Returns whether a transfer to `voter` would replace an accepted certificate with a rejected one.
pub(crate) async fn is_worse_successor(consensus: &Consensus<Machine>, endpoint: &Endpoint, voter: &Id) -> bool {
    let members = consensus.watch_status().borrow().members.clone();
    let find_member = |id: &Id| members.iter().find(|member| member.id == *id);
    probe_member(endpoint, find_member(voter), SUCCESSOR_PROBE_TIMEOUT).await.is_rejected()
        && !probe_member(endpoint, find_member(&endpoint.get_identity().id), SUCCESSOR_PROBE_TIMEOUT)
            .await
            .is_rejected()
}

impl Store {
    pub(crate) async fn check_api_certificate(self, endpoint: Endpoint) {
        let statuses = self.0.consensus.watch_status();
        let (mut attempt_delay, mut next_attempt_at) = (CHECK_INTERVAL, Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            let status = statuses.borrow().clone();
            if !status.is_leader || Instant::now() < next_attempt_at {
                continue;
            }
            let own_member = status.members.iter().find(|member| member.id == self.0.id);
            let own = probe_member(&endpoint, own_member, PROBE_TIMEOUT).await;
            if !own.is_rejected() {
                attempt_delay = CHECK_INTERVAL;
                continue;
            }
            let mut others = Vec::new();
            for member in status.members.iter().filter(|member| member.is_voter && member.id != self.0.id) {
                others.push((member.id.clone(), probe_member(&endpoint, Some(member), PROBE_TIMEOUT).await));
            }
            others.shuffle(&mut rand::rng());
            let handover = plan_handover(own, &others);
            tracing::warn!(verdict = ?own, ?others, ?handover, "clients reject the certificate at this leader's api-advertise");
            if let Some(handover) = handover {
                self.run_handover(handover).await;
            }
            attempt_delay = MAX_ATTEMPT_DELAY.min(2 * attempt_delay);
            next_attempt_at = Instant::now() + attempt_delay;
        }
    }

    async fn run_handover(&self, handover: Handover) {
        match handover {
            Handover::Resign => {
                if let Err(error) = self.0.consensus.resign_leadership().await {
                    tracing::warn!(%error, "the leadership was not given up");
                }
            }
            Handover::Transfer(voters) => {
                for voter in voters {
                    if crate::machine::attempt_transfer(&self.0.consensus, &voter).await.is_break() {
                        return;
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use CertificateVerdict::{Invalid, Trusted, Unknown, WrongName};

    use super::*;

    #[test]
    fn leader_hands_over_only_to_a_trusted_voter_that_can_link_to_a_majority() {
        let ids = ["a", "b"].map(|id| id.parse::<Id>().unwrap());
        let plan = |own, others: [_; 2]| plan_handover(own, &Vec::from_iter(ids.iter().cloned().zip(others)));
        assert_eq!(plan(WrongName, [WrongName, Trusted]), Some(Handover::Transfer(vec![ids[1].clone()])));
        assert_eq!(plan(Invalid, [WrongName, Trusted]), Some(Handover::Resign));
        assert_eq!(plan(Invalid, [Invalid, Trusted]), None);
        assert_eq!(plan(Invalid, [Unknown, Trusted]), None);
        assert_eq!(plan(WrongName, [WrongName, WrongName]), None);
        assert_eq!(plan(Unknown, [Trusted, Trusted]), None);
        assert_eq!(plan_handover(Invalid, &[]), None);
    }
}
