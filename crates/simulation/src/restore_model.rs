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
const HOST_COUNT: usize = 2;
const INITIAL_RECORD: Record = Record { history: 0, sets: WitnessSet::FirstSiteStores.get_bit() };
const LISTED_HOST: Host =
    Host { session: Some(0), view: INITIAL_RECORD.sets, record: Some(INITIAL_RECORD), has_returned: false };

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
    /// The same, and no set in the views of their last sessions still runs an earlier history.
    SessionViews,
    /// Every host of the backup has asked for a session, one of them or a store machine has a record, and no set in
    /// those records still runs an earlier history.
    Records,
    /// Every node that answers is exactly as after a restore without any fault. Each rule that lets that restore
    /// serve accepts this evidence, so a counterexample to it refutes them all.
    FaultlessRestore,
    /// The backup lists no dedicated witness.
    Backup,
    /// The record on the store machines shows no other set, and neither does a host that has returned.
    StoreRecord,
}

#[derive(Clone, Copy, Debug)]
pub struct RestoreModel {
    /// With `None`, every restore needs an attestation, as in the store.
    pub evidence: Option<Evidence>,
    /// The other hosts, of two, first connect after the backup.
    pub listed_host_count: usize,
    /// Whether the first host of the backup learns of every new set at once.
    pub is_first_host_current: bool,
    pub can_reboot_stores: bool,
    pub has_second_site: bool,
}

/// The sets, replaced ones included, of the last history that a node saw serving. It outlives the node's process.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Record {
    history: u8,
    /// A bit per set.
    sets: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Host {
    /// The history of its session.
    session: Option<u8>,
    /// A bit per set at which the last session of this process renewed.
    view: u8,
    record: Option<Record>,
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
    /// The dedicated set has left the view, and still renews the hosts that have not learned that.
    is_dedicated_set_replaced: bool,
    /// By site.
    store_records: [Option<Record>; 2],
    hosts: [Host; HOST_COUNT],
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    AddDedicatedWitnesses,
    ReplaceDedicatedWitnesses,
    StopSet(WitnessSet),
    RebootStoreMachines,
    RestartAgent { host: usize },
    Restore { stores: WitnessSet, is_attested: bool },
    RequestSession { host: usize },
    StartService,
    OpenSession { host: usize },
}

impl WitnessSet {
    const ALL: [Self; 3] = [Self::FirstSiteStores, Self::SecondSiteStores, Self::Dedicated];

    const fn get_bit(self) -> u8 {
        1 << self as u8
    }
}

impl RestoreState {
    /// Returns a bit per running set whose history satisfies `is_selected`.
    fn select_sets(&self, is_selected: impl Fn(u8) -> bool) -> u8 {
        let sets = WitnessSet::ALL.into_iter().filter(|&set| self.sets[set as usize].is_some_and(&is_selected));
        sets.map(WitnessSet::get_bit).sum()
    }

    fn build_record(&self) -> Record {
        Record { history: self.history, sets: self.select_sets(|history| history == self.history) }
    }

    fn open_session(&mut self, host: usize) {
        let record = self.build_record();
        let replaced_sets = if self.is_dedicated_set_replaced { WitnessSet::Dedicated.get_bit() } else { 0 };
        let view = record.sets & !replaced_sets;
        self.hosts[host] = Host { session: Some(self.history), view, record: Some(record), has_returned: false };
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

    fn has_evidence(&self, state: &RestoreState) -> bool {
        let listed_hosts = &state.hosts[..self.listed_host_count];
        let have_all_returned = listed_hosts.iter().all(|host| host.has_returned);
        let returned_hosts = state.hosts.iter().filter(|host| host.has_returned);
        let viewed_sets = returned_hosts.clone().fold(0, |sets, host| sets | host.view);
        let store_record = state.store_records[state.stores as usize];
        let records = returned_hosts.clone().filter_map(|host| host.record).chain(store_record);
        let recorded_sets = records.fold(0, |sets, record| sets | record.sets);
        let has_record = store_record.is_some() || listed_hosts.iter().any(|host| host.record.is_some());
        let earlier_sets = state.select_sets(|history| history < state.history);
        self.evidence.is_some_and(|evidence| match evidence {
            Evidence::ReturnedHosts => have_all_returned,
            Evidence::SessionViews => have_all_returned && viewed_sets & earlier_sets == 0,
            Evidence::Records => have_all_returned && has_record && recorded_sets & earlier_sets == 0,
            Evidence::FaultlessRestore => {
                let expected = Host { session: None, has_returned: true, ..LISTED_HOST };
                store_record == Some(INITIAL_RECORD)
                    && listed_hosts.iter().all(|host| *host == expected)
                    && returned_hosts.count() == listed_hosts.len()
            }
            Evidence::Backup => true,
            Evidence::StoreRecord => store_record == Some(INITIAL_RECORD) && viewed_sets == INITIAL_RECORD.sets,
        })
    }
}

impl Model for RestoreModel {
    type State = RestoreState;
    type Action = Step;

    fn init_states(&self) -> Vec<RestoreState> {
        let mut hosts = [Host::default(); HOST_COUNT];
        hosts[..self.listed_host_count].fill(LISTED_HOST);
        vec![RestoreState {
            history: 0,
            stores: WitnessSet::FirstSiteStores,
            is_attested: false,
            is_serving: true,
            sets: [Some(0), None, None],
            is_dedicated_set_replaced: false,
            store_records: [Some(INITIAL_RECORD), None],
            hosts,
        }]
    }

    fn actions(&self, state: &RestoreState, steps: &mut Vec<Step>) {
        let is_stopped = |set: WitnessSet| state.sets[set as usize].is_none();
        steps.extend(WitnessSet::ALL.into_iter().filter(|&set| !is_stopped(set)).map(Step::StopSet));
        steps.push(Step::RestartAgent { host: 0 });
        // `store init` checks the listed store nodes and the new ones, and an attestation is true.
        for stores in WitnessSet::ALL.into_iter().take(1 + usize::from(self.has_second_site)) {
            if state.history < MAX_RESTORE_COUNT && is_stopped(WitnessSet::FirstSiteStores) && is_stopped(stores) {
                steps.push(Step::Restore { stores, is_attested: false });
                steps.extend((state.sets == [None; 3]).then_some(Step::Restore { stores, is_attested: true }));
            }
        }
        if is_stopped(state.stores) {
            steps.extend(self.can_reboot_stores.then_some(Step::RebootStoreMachines));
            return;
        }
        if state.is_serving {
            steps.push(match is_stopped(WitnessSet::Dedicated) {
                true => Step::AddDedicatedWitnesses,
                false => Step::ReplaceDedicatedWitnesses,
            });
            steps.extend((0..HOST_COUNT).map(|host| Step::OpenSession { host }));
        } else {
            steps.extend((0..HOST_COUNT).map(|host| Step::RequestSession { host }));
            steps.extend((state.is_attested || self.has_evidence(state)).then_some(Step::StartService));
        }
    }

    fn next_state(&self, previous: &RestoreState, step: Step) -> Option<RestoreState> {
        let mut state = *previous;
        match step {
            Step::AddDedicatedWitnesses => {
                state.sets[WitnessSet::Dedicated as usize] = Some(state.history);
                state.is_dedicated_set_replaced = false;
            }
            Step::ReplaceDedicatedWitnesses => state.is_dedicated_set_replaced = true,
            Step::RebootStoreMachines => state.store_records[state.stores as usize] = None,
            Step::RestartAgent { host } => state.hosts[host] = Host { session: None, view: 0, ..state.hosts[host] },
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
            Step::OpenSession { host } => state.open_session(host),
        }
        if state.is_serving && state.sets[state.stores as usize].is_some() {
            state.store_records[state.stores as usize] = Some(state.build_record());
            if self.is_first_host_current && self.listed_host_count > 0 {
                state.open_session(0);
            }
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
