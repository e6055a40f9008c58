//! Moves the leadership away from a node whose certificate API clients reject, or whose API no follower reaches.
//!
//! A node that cannot connect to its own URL may still be reachable from elsewhere, so only the followers' checks show that.
//!
//! Every handover obeys one order, so no two alternate: first a valid certificate, without which a leader serves no client at all,
//! then the ability to get changes acknowledged ([`Reach::is_at_least`]), then the API's name and reachability, and last
//! the relays that the fleet does not need.

use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_consensus::{Consensus, Member};
use epochwall_policy::Id;
use epochwall_store_core::Reach;
use epochwall_transport::{CertificateVerdict, Endpoint};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::{Machine, Store};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Changes wait during the handover that this probe precedes.
const SUCCESSOR_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Each follower checks the leader's URL every second.
const UNREACHED_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay between two attempts doubles up to this, which bounds the elections if the leadership keeps returning.
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(60);

/// Whether a follower has lately reached this leader's API.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ApiAccess {
    Reached,
    Unreached,
}

#[derive(Debug, PartialEq)]
enum Handover {
    /// To the first of these voters that is ready.
    Transfer(Vec<Id>),
    Resign,
}

/// `own` is the leader's verdict, and `others` has those of the other voters.
fn plan_handover(own: CertificateVerdict, access: ApiAccess, others: &[(Id, CertificateVerdict)]) -> Option<Handover> {
    let trusted = others.iter().filter(|(_, verdict)| *verdict == CertificateVerdict::Trusted);
    let successors = Vec::from_iter(trusted.map(|(id, _)| id.clone()));
    // This leader's links are established, but its successor needs new ones to a majority.
    let verdicts = others.iter().map(|(_, verdict)| *verdict);
    let valid_count = verdicts
        .filter(|verdict| matches!(verdict, CertificateVerdict::Trusted | CertificateVerdict::WrongName))
        .count()
        + usize::from(own != CertificateVerdict::Invalid);
    match own {
        _ if successors.is_empty() || 2 * valid_count <= others.len() + 1 => None,
        CertificateVerdict::WrongName => Some(Handover::Transfer(successors)),
        CertificateVerdict::Invalid => Some(Handover::Resign),
        _ => (access == ApiAccess::Unreached).then_some(Handover::Transfer(successors)),
    }
}

async fn probe_member(endpoint: &Endpoint, member: Option<&Member>, limit: Duration) -> CertificateVerdict {
    let Some(member) = member else { return CertificateVerdict::Unknown };
    timeout(limit, endpoint.probe_https_certificate(&member.api_url, &member.id))
        .await
        .unwrap_or(CertificateVerdict::Unknown)
}

/// Returns whether `voter`, which has the better [`Reach`], ranks below this leader all the same.
/// `access` is `None` unless this leader's own reach is sufficient.
pub(crate) async fn is_worse_successor(
    consensus: &Consensus<Machine>,
    endpoint: &Endpoint,
    access: Option<ApiAccess>,
    voter: &Id,
) -> bool {
    let members = consensus.watch_status().borrow().members.clone();
    let probe_voter =
        |id: &Id| probe_member(endpoint, members.iter().find(|member| member.id == *id), SUCCESSOR_PROBE_TIMEOUT);
    let own_id = &endpoint.get_identity().id;
    match (probe_voter(voter).await, access) {
        (CertificateVerdict::Invalid, _) => probe_voter(own_id).await != CertificateVerdict::Invalid,
        (CertificateVerdict::WrongName, Some(_)) | (CertificateVerdict::Unknown, Some(ApiAccess::Reached)) => {
            !probe_voter(own_id).await.is_rejected()
        }
        _ => false,
    }
}

impl Machine {
    pub(crate) fn get_api_access(&self) -> ApiAccess {
        match read_authority_clock() < *self.api_reached_at.lock() + UNREACHED_TIMEOUT {
            true => ApiAccess::Reached,
            false => ApiAccess::Unreached,
        }
    }
}

impl Store {
    /// Records that a follower has reached this leader at its `api-advertise`.
    pub fn record_follower_check(&self) {
        *self.0.machine.api_reached_at.lock() = read_authority_clock();
    }

    pub fn get_reach(&self) -> Reach {
        self.0.machine.core.read().node.get_reach()
    }

    /// Returns whether a successor with `reach` is no less able than this leader to get changes acknowledged.
    fn is_reach_acceptable(&self, reach: Reach) -> bool {
        let node = &self.0.machine.core.read().node;
        reach.is_at_least(node.get_reach(), node.has_embedded_capacity())
    }

    /// Never returns. `fetch_reach` asks the store node at a URL for its [`Self::get_reach`].
    pub async fn check_own_api<F: Future<Output = Option<Reach>>>(self, fetch_reach: impl Fn(String) -> F) {
        let (statuses, endpoint) = (self.0.consensus.watch_status(), &self.0.endpoint);
        let (mut attempt_delay, mut next_attempt_at) = (CHECK_INTERVAL, Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            let status = statuses.borrow().clone();
            let voters = status.members.iter().filter(|member| member.is_voter && member.id != self.0.id);
            let voters = Vec::from_iter(voters);
            if !status.is_leader || voters.is_empty() {
                self.record_follower_check();
            }
            if !status.is_leader || Instant::now() < next_attempt_at {
                continue;
            }
            let own_member = status.members.iter().find(|member| member.id == self.0.id);
            let own = probe_member(endpoint, own_member, PROBE_TIMEOUT).await;
            let access = self.0.machine.get_api_access();
            if !own.is_rejected() && access == ApiAccess::Reached {
                attempt_delay = CHECK_INTERVAL;
                continue;
            }
            let (mut others, mut lower_reach_ids) = (Vec::new(), Vec::new());
            for member in voters {
                let verdict = probe_member(endpoint, Some(member), PROBE_TIMEOUT).await;
                if verdict == CertificateVerdict::Trusted
                    && !fetch_reach(member.api_url.clone()).await.is_some_and(|reach| self.is_reach_acceptable(reach))
                {
                    lower_reach_ids.push(member.id.clone());
                }
                others.push((member.id.clone(), verdict));
            }
            others.shuffle(&mut rand::rng());
            let mut handover = plan_handover(own, access, &others);
            if let Some(Handover::Transfer(successors)) = &mut handover {
                successors.retain(|id| !lower_reach_ids.contains(id));
            }
            let problem = if own.is_rejected() { "clients reject the certificate at" } else { "no follower reaches" };
            tracing::warn!(verdict = ?own, ?others, ?lower_reach_ids, ?handover, "{problem} this leader's api-advertise");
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
        let plan = |own, others: [_; 2]| {
            plan_handover(own, ApiAccess::Reached, &Vec::from_iter(ids.iter().cloned().zip(others)))
        };
        assert_eq!(plan(WrongName, [WrongName, Trusted]), Some(Handover::Transfer(vec![ids[1].clone()])));
        assert_eq!(plan(Invalid, [WrongName, Trusted]), Some(Handover::Resign));
        assert_eq!(plan(Invalid, [Invalid, Trusted]), None);
        assert_eq!(plan(Invalid, [Unknown, Trusted]), None);
        assert_eq!(plan(WrongName, [WrongName, WrongName]), None);
        assert_eq!(plan(Unknown, [Trusted, Trusted]), None);
        assert_eq!(plan_handover(Invalid, ApiAccess::Reached, &[]), None);
        let plan = |others: [_; 2]| {
            plan_handover(Unknown, ApiAccess::Unreached, &Vec::from_iter(ids.iter().cloned().zip(others)))
        };
        assert_eq!(plan([Unknown, Trusted]), Some(Handover::Transfer(vec![ids[1].clone()])));
        assert_eq!(plan([Unknown, Unknown]), None);
    }
}
