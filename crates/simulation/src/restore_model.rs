//! Exhaustive model of the evidence on which a restored store may serve.
//!
//! Property: while the newest history serves, no running witness set can renew a host's session of an earlier one.
//!
//! Every restore uses one backup, which lists the store nodes of the first site and no other witness. Any message may be
//! lost, so a host or a set that takes no step stands for one that is cut off. The lease model covers the waits.

use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY_PROPERTY: &str = "no lease of an earlier history";
const SERVICE_PROPERTY: &str = "a restored store serves";
const MAX_RESTORE_COUNT: u8 = 2;
const HOST_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum WitnessSet {
    FirstSiteStores,
    SecondSiteStores,
    Dedicated,
}

/// What a restored store accepts, besides an attestation, as proof that no unlisted set renews a host.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Evidence {
    /// Every host of the backup has asked for a session.
    ReturnedHosts,
    /// The same, and no set that those hosts have used still runs an earlier history. The store uses this one.
    ReportedSets,
    /// The backup lists no dedicated witness.
    Backup,
    /// A record that survives on the store machines shows no other set, and neither does a host that has returned.
    StoreRecord,
}

#[derive(Clone, Copy, Debug)]
pub struct RestoreModel {
    /// With `None`, every restore needs an attestation.
    pub evidence: Option<Evidence>,
    /// Whether the last host first connects after the backup.
    pub has_unlisted_host: bool,
    /// Whether each host of the backup learns of every new set at once.
    pub are_views_current: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Host {
    /// The history of its session.
    session: Option<u8>,
    /// A bit per set in the view of its last session.
    view: u8,
    has_returned: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct RestoreState {
    history: u8,
    stores: WitnessSet,
    is_attested: bool,
    is_serving: bool,
    /// The history that each set renews, or `None` while it is stopped.
    sets: [Option<u8>; 3],
    /// A bit per set that the machines of the first site have recorded.
    record: u8,
    hosts: [Host; HOST_COUNT],
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    AddDedicatedWitnesses,
    StopSet(WitnessSet),
    Restore { stores: WitnessSet, is_attested: bool },
    RequestSession { host: usize },
    StartService,
    OpenSession { host: usize },
}

impl WitnessSet {
    const ALL: [Self; 3] = [Self::FirstSiteStores, Self::SecondSiteStores, Self::Dedicated];

    fn get_bit(self) -> u8 {
        1 << self as u8
    }
}

impl RestoreState {
    /// Returns a bit per running set whose history satisfies `is_selected`.
    fn select_sets(&self, is_selected: impl Fn(u8) -> bool) -> u8 {
        let sets = WitnessSet::ALL.into_iter().filter(|&set| self.sets[set as usize].is_some_and(&is_selected));
        sets.map(WitnessSet::get_bit).sum()
    }

    fn is_safe(&self) -> bool {
        let is_renewed = |host: &Host| {
            host.view & self.select_sets(|history| history < self.history && Some(history) == host.session) != 0
        };
        !self.is_serving || !self.hosts.iter().any(is_renewed)
    }
}

impl RestoreModel {
    /// Returns the shortest counterexample. Panics if there is none only because no restored store ever serves.
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let counterexample = checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions());
        assert!(counterexample.is_some() || checker.discovery(SERVICE_PROPERTY).is_some(), "{self:?} never serves");
        counterexample
    }

    fn get_listed_host_count(&self) -> usize {
        HOST_COUNT - usize::from(self.has_unlisted_host)
    }

    fn has_evidence(&self, state: &RestoreState) -> bool {
        let have_all_returned = state.hosts[..self.get_listed_host_count()].iter().all(|host| host.has_returned);
        let reported_sets = state.hosts.iter().filter(|host| host.has_returned).fold(0, |sets, host| sets | host.view);
        let first_site = WitnessSet::FirstSiteStores;
        self.evidence.is_some_and(|evidence| match evidence {
            Evidence::ReturnedHosts => have_all_returned,
            Evidence::ReportedSets => {
                have_all_returned && reported_sets & state.select_sets(|history| history < state.history) == 0
            }
            Evidence::Backup => true,
            Evidence::StoreRecord => {
                state.stores == first_site && [state.record, reported_sets] == [first_site.get_bit(); 2]
            }
        })
    }
}

impl Model for RestoreModel {
    type State = RestoreState;
    type Action = Step;

    fn init_states(&self) -> Vec<RestoreState> {
        let stores = WitnessSet::FirstSiteStores;
        let mut hosts = [Host::default(); HOST_COUNT];
        hosts[..self.get_listed_host_count()].fill(Host {
            session: Some(0),
            view: stores.get_bit(),
            has_returned: false,
        });
        let (sets, record) = ([Some(0), None, None], stores.get_bit());
        vec![RestoreState { history: 0, stores, is_attested: false, is_serving: true, sets, record, hosts }]
    }

    fn actions(&self, state: &RestoreState, steps: &mut Vec<Step>) {
        let is_stopped = |set: WitnessSet| state.sets[set as usize].is_none();
        steps.extend(WitnessSet::ALL.into_iter().filter(|&set| !is_stopped(set)).map(Step::StopSet));
        // `store init` checks the listed store nodes and the new ones, and an attestation is true.
        for stores in [WitnessSet::FirstSiteStores, WitnessSet::SecondSiteStores] {
            if state.history < MAX_RESTORE_COUNT && is_stopped(WitnessSet::FirstSiteStores) && is_stopped(stores) {
                steps.push(Step::Restore { stores, is_attested: false });
                steps.extend((state.sets == [None; 3]).then_some(Step::Restore { stores, is_attested: true }));
            }
        }
        if is_stopped(state.stores) {
            return;
        }
        if state.is_serving {
            steps.extend(is_stopped(WitnessSet::Dedicated).then_some(Step::AddDedicatedWitnesses));
            steps.extend((0..HOST_COUNT).map(|host| Step::OpenSession { host }));
        } else {
            steps.extend((0..HOST_COUNT).map(|host| Step::RequestSession { host }));
            steps.extend((state.is_attested || self.has_evidence(state)).then_some(Step::StartService));
        }
    }

    fn next_state(&self, previous: &RestoreState, step: Step) -> Option<RestoreState> {
        let mut state = *previous;
        match step {
            Step::AddDedicatedWitnesses => state.sets[WitnessSet::Dedicated as usize] = Some(state.history),
            Step::StopSet(set) => state.sets[set as usize] = None,
            Step::Restore { stores, is_attested } => {
                state = RestoreState { history: state.history + 1, stores, is_attested, is_serving: false, ..state };
                state.sets[stores as usize] = Some(state.history);
                state.hosts.iter_mut().for_each(|host| host.has_returned = false);
            }
            Step::RequestSession { host } => {
                state.hosts[host] = Host { session: None, has_returned: true, ..state.hosts[host] }
            }
            Step::StartService => state.is_serving = true,
            Step::OpenSession { host } => {
                let view = state.select_sets(|history| history == previous.history);
                state.hosts[host] = Host { session: Some(state.history), view, has_returned: false };
            }
        }
        let current_sets = state.select_sets(|history| history == state.history);
        if state.stores == WitnessSet::FirstSiteStores {
            state.record |= current_sets;
        }
        if self.are_views_current && state.is_serving {
            state.hosts[..self.get_listed_host_count()].iter_mut().for_each(|host| host.view |= current_sets);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY_PROPERTY, |_, state| state.is_safe()),
            Property::<Self>::sometimes(SERVICE_PROPERTY, |_, state| state.history > 0 && state.is_serving),
        ]
    }
}
