//! Moves the leadership to a voter of a higher [`Rank`].
//!
//! A node that cannot connect to its own URL may still be reachable from elsewhere, so only the followers' checks show that.
//! The leader thus judges its own API by the best evidence, and another's by one probe, which can only understate that rank.

use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_consensus::{Member, MembershipError};
use epochwall_policy::Id;
use epochwall_protocol::Time;
use epochwall_store_core::{ApiState, Rank, Reach};
use epochwall_transport::CertificateVerdict;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Store;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const OWN_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Changes wait during the handover that this probe precedes.
const SUCCESSOR_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Each follower checks the leader's URL every second.
const UNREACHED_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay between two attempts for the API's sake doubles up to this.
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(60);

pub(crate) struct Handovers {
    /// Starts an attempt, unless one is in progress.
    pub trigger: Notify,
    /// When a follower last reached this node's API, or the node was last seen without followers.
    reached_at: Mutex<Time>,
    /// Of this node's last probe of itself. `Unknown` on a follower.
    verdict: Mutex<CertificateVerdict>,
}

impl Handovers {
    pub fn new() -> Self {
        let reached_at = Mutex::new(read_authority_clock());
        Self { trigger: Notify::new(), reached_at, verdict: Mutex::new(CertificateVerdict::Unknown) }
    }

    fn get_api_state(&self) -> ApiState {
        let is_reached = read_authority_clock() < *self.reached_at.lock() + UNREACHED_TIMEOUT;
        match *self.verdict.lock() {
            CertificateVerdict::Invalid => ApiState::InvalidCertificate,
            CertificateVerdict::Trusted | CertificateVerdict::Unknown if is_reached => ApiState::Usable,
            _ => ApiState::Impaired,
        }
    }
}

#[derive(Debug)]
struct Voter {
    id: Id,
    /// `None` if no relay names it.
    reach: Option<Reach>,
    verdict: CertificateVerdict,
}

#[derive(Debug, PartialEq)]
enum Handover {
    /// To the first of these voters that is ready.
    Transfer(Vec<Id>),
    /// A leader with an invalid certificate opens no link, which a transfer needs.
    Resign,
}

/// `others` has every other voter, the preferred ones first.
fn plan_handover(own: Rank, others: &[Voter]) -> Handover {
    use CertificateVerdict::{Invalid, Trusted, Unknown, WrongName};
    // This leader's links are established, but its successor needs new ones to a majority.
    let count_others = |verdicts: &[_]| others.iter().filter(|voter| verdicts.contains(&voter.verdict)).count();
    let is_majority = |count| 2 * count > others.len() + 1;
    if own.api == ApiState::InvalidCertificate {
        let has_successor = count_others(&[Trusted]) > 0 && is_majority(count_others(&[Trusted, WrongName]));
        return if has_successor { Handover::Resign } else { Handover::Transfer(Vec::new()) };
    }
    let can_elect = is_majority(1 + count_others(&[Trusted, WrongName, Unknown]));
    let is_successor = |voter: &&Voter| {
        let api = match voter.verdict {
            Trusted => ApiState::Usable,
            WrongName | Unknown => ApiState::Impaired,
            Invalid => ApiState::InvalidCertificate,
        };
        can_elect && voter.reach.is_some_and(|reach| Rank { reach, api }.outranks(own))
    };
    Handover::Transfer(others.iter().filter(is_successor).map(|voter| voter.id.clone()).collect())
}

impl Store {
    /// Records that a follower has reached this leader at its `api-advertise`.
    pub fn record_follower_check(&self) {
        *self.0.machine.handovers.reached_at.lock() = read_authority_clock();
    }

    /// Never returns. Call it once the API listens.
    pub async fn run_handovers(self) {
        let attempt_handovers = async {
            loop {
                self.0.machine.handovers.trigger.notified().await;
                self.attempt_handover().await;
            }
        };
        tokio::join!(self.check_own_api(), attempt_handovers);
    }

    async fn check_own_api(&self) {
        let (statuses, handovers) = (self.0.consensus.watch_status(), &self.0.machine.handovers);
        let (mut attempt_delay, mut next_attempt_at) = (CHECK_INTERVAL, Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            let status = statuses.borrow().clone();
            if !status.is_leader || !status.members.iter().any(|member| member.is_voter && member.id != self.0.id) {
                self.record_follower_check();
            }
            let verdict = match status.members.iter().find(|member| member.id == self.0.id && status.is_leader) {
                Some(member) => self.probe_member(member, OWN_PROBE_TIMEOUT).await,
                None => CertificateVerdict::Unknown,
            };
            *handovers.verdict.lock() = verdict;
            if handovers.get_api_state() == ApiState::Usable {
                attempt_delay = CHECK_INTERVAL;
            } else if Instant::now() >= next_attempt_at {
                let problem =
                    if verdict.is_rejected() { "clients reject the certificate at" } else { "no follower reaches" };
                tracing::warn!(?verdict, "{problem} this leader's api-advertise");
                handovers.trigger.notify_one();
                attempt_delay = MAX_ATTEMPT_DELAY.min(2 * attempt_delay);
                next_attempt_at = Instant::now() + attempt_delay;
            }
        }
    }

    async fn probe_member(&self, member: &Member, limit: Duration) -> CertificateVerdict {
        let probe = self.0.endpoint.probe_https_certificate(&member.api_url, &member.id);
        timeout(limit, probe).await.unwrap_or(CertificateVerdict::Unknown)
    }

    async fn attempt_handover(&self) {
        let (consensus, machine) = (&self.0.consensus, &self.0.machine);
        let status = consensus.watch_status().borrow().clone();
        let members =
            status.members.iter().filter(|member| status.is_leader && member.is_voter && member.id != self.0.id);
        let verdicts = join_all(members.clone().map(|member| self.probe_member(member, SUCCESSOR_PROBE_TIMEOUT))).await;
        if verdicts.is_empty() {
            return;
        }
        let (reach, reaches) = {
            let node = &machine.core.read().node;
            (node.get_reach(), node.list_other_reaches(read_authority_clock()))
        };
        let describe_voter = |(member, verdict): (&Member, _)| {
            let reach = reaches.iter().find(|(id, _)| *id == member.id).map(|&(_, reach)| reach);
            Voter { id: member.id.clone(), reach, verdict }
        };
        let mut others = Vec::from_iter(members.zip(verdicts).map(describe_voter));
        others.sort_by_key(|voter| std::cmp::Reverse((voter.verdict == CertificateVerdict::Trusted, voter.reach)));
        let own = Rank { reach, api: machine.handovers.get_api_state() };
        let handover = plan_handover(own, &others);
        if own.api != ApiState::Usable || handover != Handover::Transfer(Vec::new()) {
            tracing::warn!(?own, ?others, ?handover, "looking for a voter that is better able to lead");
        }
        match handover {
            Handover::Resign => {
                if let Err(error) = consensus.resign_leadership().await {
                    tracing::warn!(%error, "the leadership was not given up");
                }
            }
            Handover::Transfer(voters) => {
                for voter in voters {
                    let Err(error) = consensus.transfer_leadership(Some(&voter)).await else { return };
                    tracing::warn!(%voter, %error, "the leadership was not transferred");
                    // After any other error, a transfer may have started.
                    if !matches!(error, MembershipError::Lagging(_) | MembershipError::NotVoter(_)) {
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
        let (ids, reach) = (["a", "b"].map(|id| id.parse::<Id>().unwrap()), Reach::default());
        let plan = |api, verdicts: &[_]| {
            let create_voter = |(id, &verdict): (&Id, _)| Voter { id: id.clone(), reach: Some(reach), verdict };
            plan_handover(Rank { reach, api }, &Vec::from_iter(ids.iter().zip(verdicts).map(create_voter)))
        };
        let (none, transfer) = (Handover::Transfer(Vec::new()), Handover::Transfer(vec![ids[1].clone()]));
        assert_eq!(plan(ApiState::Impaired, &[WrongName, Trusted]), transfer);
        assert_eq!(plan(ApiState::InvalidCertificate, &[WrongName, Trusted]), Handover::Resign);
        assert_eq!(plan(ApiState::InvalidCertificate, &[Invalid, Trusted]), none);
        assert_eq!(plan(ApiState::InvalidCertificate, &[Unknown, Trusted]), none);
        assert_eq!(plan(ApiState::Impaired, &[WrongName, WrongName]), none);
        assert_eq!(plan(ApiState::Usable, &[Trusted, Trusted]), none);
        assert_eq!(plan(ApiState::InvalidCertificate, &[]), none);
        assert_eq!(plan(ApiState::Impaired, &[Unknown, Trusted]), transfer);
        assert_eq!(plan(ApiState::Impaired, &[Unknown, Unknown]), none);
    }
}
