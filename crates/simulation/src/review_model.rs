//! Exhaustive model of what a restore or a recovery can know about the entries that it has lost.
//!
//! The log has one backup, and then may revoke a token, revoke a certificate and change a rule. Hosts can be cut off, and
//! the store's machines replaced. The restore model covers the leases.

use stateright::{Checker, Model, Property};

pub const COMPLETENESS: &str = "a reconciliation succeeds only without a lost change, or with an acceptance";
pub const TOKEN_SAFETY: &str = "a revoked token works only after an approval, or if no host could be told";
pub const CERTIFICATE_SAFETY: &str = "a reconciliation succeeds only once each remembered revocation is in the log";
const PROGRESS: &str = "a reconciliation succeeds";
const HOST_COUNT: usize = 2;

/// When a reconciliation succeeds without an operator's acceptance.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Evidence {
    /// No host shows a lost change, or a lease that ended before another's.
    HostLeases,
    /// Every survivor is exactly as after a restore without any fault or lost change. Each rule that lets that restore
    /// succeed accepts this evidence, so a counterexample to it refutes them all.
    FaultlessRestore,
}

#[derive(Clone, Copy, Debug)]
pub struct ReviewModel {
    /// With `None`, every restore needs an acceptance, as in the store.
    pub evidence: Option<Evidence>,
    pub suspends_tokens: bool,
    pub notifies_hosts_of_token_revocations: bool,
    pub collects_server_revocations: bool,
    pub lists_host_revocations: bool,
}

/// The entries after the backup that a node has.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Entries {
    token_revocation: bool,
    certificate_revocation: bool,
    rule_change: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Host {
    entries: Entries,
    /// The number of partitions up to the one that has cut it off.
    cut_off_at: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Phase {
    #[default]
    Serving,
    /// The disks have rolled back to the backup, and no host has proven that.
    Recovered,
    Stopped,
    Restored,
    Reconciled,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct ReviewState {
    phase: Phase,
    acknowledged: Entries,
    log: Entries,
    hosts: [Host; HOST_COUNT],
    /// A host was connected when the token was revoked.
    could_notify_host: bool,
    server_remembers_revocation: bool,
    is_token_suspended: bool,
    is_token_approved: bool,
    is_accepted: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    RevokeToken,
    RevokeCertificate,
    ChangeRule,
    CutOffHost(usize),
    CutOffEveryHost,
    ReplaceServers,
    RollBackDisks,
    Restore,
    ApproveToken,
    AcceptLostChanges,
    Reconcile,
}

impl ReviewState {
    fn commit_entry(&mut self, is_sent_to_hosts: bool, select_entry: fn(&mut Entries) -> &mut bool) {
        let receivers = self.hosts.iter_mut().filter(|host| is_sent_to_hosts && host.cut_off_at.is_none());
        for entries in receivers.map(|host| &mut host.entries).chain([&mut self.log, &mut self.acknowledged]) {
            *select_entry(entries) = true;
        }
    }

    fn cut_off_hosts(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let partition = self.hosts.iter().filter_map(|host| host.cut_off_at).max().unwrap_or(0) + 1;
        indexes.into_iter().for_each(|index| _ = self.hosts[index].cut_off_at.get_or_insert(partition));
    }

    fn does_any_host_have(&self, has_entry: fn(Entries) -> bool) -> bool {
        self.hosts.iter().any(|host| has_entry(host.entries))
    }
}

impl ReviewModel {
    /// Returns each violated property with a counterexample. Panics if no reconciliation ever succeeds.
    pub fn list_counterexamples(self) -> Vec<(&'static str, Vec<Step>)> {
        let mut discoveries = self.checker().spawn_bfs().join().discoveries();
        assert!(discoveries.remove(PROGRESS).is_some(), "{self:?} never reconciles");
        discoveries.into_iter().map(|(property, path)| (property, path.into_actions())).collect()
    }

    fn has_evidence(&self, state: &ReviewState) -> bool {
        // A host cannot tell its own partition from the end of the store, so it shows only the order of the leases' ends.
        let have_equal_leases = state.hosts[0].cut_off_at == state.hosts[1].cut_off_at;
        match self.evidence {
            None => false,
            Some(Evidence::HostLeases) => have_equal_leases && !state.does_any_host_have(|entries| entries.rule_change),
            Some(Evidence::FaultlessRestore) => {
                have_equal_leases
                    && !state.does_any_host_have(|entries| entries != Entries::default())
                    && !state.server_remembers_revocation
            }
        }
    }
}

impl Model for ReviewModel {
    type State = ReviewState;
    type Action = Step;

    fn init_states(&self) -> Vec<ReviewState> {
        vec![ReviewState::default()]
    }

    fn actions(&self, state: &ReviewState, steps: &mut Vec<Step>) {
        use Step::*;
        match state.phase {
            Phase::Serving => {
                steps.extend((!state.log.token_revocation).then_some(RevokeToken));
                steps.extend([RevokeCertificate, ChangeRule, CutOffEveryHost, ReplaceServers, RollBackDisks, Restore]);
                steps.extend((0..HOST_COUNT).map(CutOffHost));
            }
            Phase::Stopped => steps.extend([ReplaceServers, Restore]),
            Phase::Restored => {
                steps.extend([ApproveToken, AcceptLostChanges]);
                steps.extend((state.is_accepted || self.has_evidence(state)).then_some(Reconcile));
            }
            Phase::Recovered | Phase::Reconciled => {}
        }
    }

    fn next_state(&self, previous: &ReviewState, step: Step) -> Option<ReviewState> {
        let mut state = *previous;
        match step {
            Step::RevokeToken => {
                state.could_notify_host = state.hosts.iter().any(|host| host.cut_off_at.is_none());
                state.commit_entry(self.notifies_hosts_of_token_revocations, |entries| &mut entries.token_revocation);
            }
            Step::RevokeCertificate => {
                state.commit_entry(true, |entries| &mut entries.certificate_revocation);
                state.server_remembers_revocation = true;
            }
            Step::ChangeRule => state.commit_entry(true, |entries| &mut entries.rule_change),
            Step::CutOffHost(index) => state.cut_off_hosts([index]),
            Step::CutOffEveryHost => state.cut_off_hosts(0..HOST_COUNT),
            Step::ReplaceServers => state.server_remembers_revocation = false,
            Step::RollBackDisks => {
                let is_proven = state.does_any_host_have(|entries| entries != Entries::default());
                (state.phase, state.log) =
                    (if is_proven { Phase::Stopped } else { Phase::Recovered }, Entries::default());
            }
            Step::Restore => {
                let certificate_revocation = self.collects_server_revocations && state.server_remembers_revocation;
                state.log = Entries { certificate_revocation, ..Entries::default() };
                (state.phase, state.is_token_suspended) = (Phase::Restored, self.suspends_tokens);
            }
            Step::ApproveToken => (state.is_token_suspended, state.is_token_approved) = (false, true),
            Step::AcceptLostChanges => state.is_accepted = true,
            Step::Reconcile => {
                state.log.certificate_revocation |=
                    self.lists_host_revocations && state.does_any_host_have(|entries| entries.certificate_revocation);
                state.phase = Phase::Reconciled;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(COMPLETENESS, |_, state| {
                state.phase != Phase::Reconciled || state.is_accepted || !state.acknowledged.rule_change
            }),
            Property::<Self>::always(TOKEN_SAFETY, |_, state| {
                let is_served =
                    state.phase != Phase::Stopped && !state.log.token_revocation && !state.is_token_suspended;
                let is_unprovable = state.phase == Phase::Recovered && !state.could_notify_host;
                !(is_served && state.acknowledged.token_revocation) || state.is_token_approved || is_unprovable
            }),
            Property::<Self>::always(CERTIFICATE_SAFETY, |_, state| {
                let is_remembered = state.server_remembers_revocation
                    || state.does_any_host_have(|entries| entries.certificate_revocation);
                state.phase != Phase::Reconciled || !is_remembered || state.log.certificate_revocation
            }),
            Property::<Self>::sometimes(PROGRESS, |_, state| state.phase == Phase::Reconciled),
        ]
    }
}
