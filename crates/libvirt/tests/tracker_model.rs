//! Runs the trackers of two hosts through every order of libvirt's steps, the store's, their own, and a few faults.

use std::collections::HashSet;

use epochwall_client::local::{GrantState, MigrationReport};
use epochwall_libvirt::tracker::{Action, Grant, GuestState, Observation, Placement, Tracker};

const SOURCE: usize = 0;
const TARGET: usize = 1;
const SENDING: Tracker = Tracker::Sending { epoch: 10, job: 1, has_reached_switchover: false };

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    owner: usize,
    owner_epoch: u64,
    undecided_epoch: Option<u64>,
    /// The source's agent has restarted, so the source has a new epoch and the target none.
    is_recovered: bool,
    /// It has restarted after its release, so the source has no grant.
    is_source_fenced: bool,
}

/// Each of a service's reads and actions is a step of its own. It holds the record's lock unless it is waiting.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Service {
    Waiting,
    HasRead(Placement),
    Acting(Vec<Action>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Host {
    guest: GuestState,
    /// `None` while the agent has no session.
    view: Option<Store>,
    agent_report: Option<MigrationReport>,
    tracker: Tracker,
    service: Service,
    announced_epoch: Option<u64>,
}

/// What has really happened in the newest staging.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    epoch: u64,
    has_begun: bool,
    is_recorded: bool,
    has_paused: bool,
    is_released: bool,
    has_arrived: bool,
    /// The source has recorded the departure with this epoch.
    has_departed: bool,
    is_aborted_by_orchestrator: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    store: Store,
    hosts: [Host; 2],
    attempt: Attempt,
    stagings_left: u8,
    faults_left: u8,
}

impl World {
    fn new(stagings_left: u8, faults_left: u8) -> Self {
        let store = Store { owner_epoch: 1, ..Store::default() };
        let hosts = [GuestState::Running, GuestState::Absent].map(|guest| Host {
            guest,
            view: Some(store),
            agent_report: None,
            tracker: Tracker::Idle,
            service: Service::Waiting,
            announced_epoch: None,
        });
        Self { store, hosts, attempt: Attempt::default(), stagings_left, faults_left }
    }

    fn get_placement(&self, host: usize) -> Placement {
        let Some(view) = self.hosts[host].view else { return Placement::Unknown };
        let staged_epoch = view.undecided_epoch.filter(|_| !view.is_recovered);
        let is_released = self.attempt.is_released && staged_epoch == Some(self.attempt.epoch);
        let (epoch, state, is_open, successor_epoch) = match staged_epoch {
            _ if host == SOURCE && view.is_source_fenced => return Placement::Elsewhere,
            _ if host == view.owner => (view.owner_epoch, GrantState::Active, !is_released, staged_epoch),
            Some(epoch) => (epoch, GrantState::Staged, is_released, None),
            None => return Placement::Elsewhere,
        };
        Placement::Here(Grant { epoch, state, is_open, successor_epoch })
    }

    fn decide_migration(&mut self, owner: usize) {
        let Store { undecided_epoch: Some(epoch), is_recovered, .. } = self.store else { return };
        let owner_epoch = if owner == TARGET && !is_recovered { epoch } else { epoch + 2 };
        self.store = Store { owner, owner_epoch, ..Store::default() };
    }

    fn deliver_report(&mut self, host: usize) {
        let Some(report) = self.hosts[host].agent_report else { return };
        if self.store.undecided_epoch == Some(report.epoch) {
            let has_released = self.attempt.is_released && !self.store.is_source_fenced;
            if host == TARGET || !report.has_arrived || has_released {
                self.decide_migration(if report.has_arrived { TARGET } else { SOURCE });
            }
        } else if report == (MigrationReport { epoch: self.attempt.epoch, has_arrived: true })
            && self.store.owner == SOURCE
            && self.hosts.iter().all(|host| host.agent_report == Some(report))
        {
            self.store = Store { owner: TARGET, owner_epoch: report.epoch + 3, ..Store::default() };
        }
    }

    fn advance_service(&mut self, index: usize) {
        let placement = self.get_placement(index);
        let host = &mut self.hosts[index];
        match std::mem::replace(&mut host.service, Service::Waiting) {
            Service::Waiting => host.service = Service::HasRead(placement),
            Service::HasRead(placement) => {
                let Host { guest, announced_epoch, .. } = *host;
                let observation = Observation { placement, guest, announced_epoch, aborting_epoch: None };
                let actions = host.tracker.handle_observation(observation);
                self.attempt.is_recorded |= matches!(host.tracker, Tracker::Sending { epoch, .. } if epoch == self.attempt.epoch)
                    && host.guest != GuestState::Absent;
                if !actions.is_empty() {
                    host.service = Service::Acting(actions);
                }
            }
            Service::Acting(mut actions) => {
                let action = actions.remove(0);
                if !actions.is_empty() {
                    host.service = Service::Acting(actions);
                }
                self.perform_action(index, action);
            }
        }
    }

    fn perform_action(&mut self, host: usize, action: Action) {
        match action {
            Action::Release { epoch } => {
                if matches!(self.get_placement(host), Placement::Here(grant) if grant.successor_epoch == Some(epoch)) {
                    assert!(
                        self.attempt.has_paused,
                        "a guest that was not paused for epoch {epoch} lost its gate: {self:?}"
                    );
                    self.attempt.is_released = true;
                }
            }
            // libvirt can fail at any step anyway.
            Action::Cancel => {}
            // The model's abort reaches neither host.
            Action::ReportCopy { .. } => {}
            Action::Announce { epoch } => self.hosts[host].announced_epoch = Some(epoch),
            Action::Report { report, is_final } => {
                if report.epoch == self.attempt.epoch {
                    let may_arrive = self.hosts[TARGET].guest == GuestState::Receiving && self.is_sending();
                    assert_eq!(report.has_arrived, self.attempt.has_arrived, "{self:?}");
                    assert!(self.attempt.has_begun && (report.has_arrived || !may_arrive), "{self:?}");
                }
                self.hosts[host].agent_report = Some(report);
                if is_final {
                    self.hosts[host].tracker = Tracker::Idle;
                }
            }
        }
    }

    fn is_sending(&self) -> bool {
        matches!(self.hosts[SOURCE].guest, GuestState::Sending { .. })
    }

    fn stop_guest(&mut self, host: usize) {
        let host = &mut self.hosts[host];
        host.tracker.handle_stop(std::mem::replace(&mut host.guest, GuestState::Absent));
    }

    fn list_successors(&self) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add_step = |is_possible: bool, step: &dyn Fn(&mut Self)| {
            if is_possible {
                successors.push(self.clone());
                step(successors.last_mut().unwrap());
            }
        };
        let [source, target] = [SOURCE, TARGET].map(|host| self.hosts[host].guest);
        let can_run_hook = |host: usize| self.hosts[host].service == Service::Waiting;
        let (attempt, job, has_fault) = (self.attempt, self.attempt.epoch, self.faults_left > 0);
        let is_at_rest = (source, target) == (GuestState::Running, GuestState::Absent);
        let is_switchover = source == GuestState::Sending { job, is_switchover: true };

        add_step(is_at_rest && self.store.undecided_epoch.is_none() && self.stagings_left > 0, &|world| {
            world.stagings_left -= 1;
            world.attempt = Attempt { epoch: attempt.epoch + 10, ..Attempt::default() };
            world.store.undecided_epoch = Some(world.attempt.epoch);
            world.hosts.iter_mut().for_each(|host| host.view = Some(world.store));
        });
        add_step(is_at_rest && attempt.epoch > 0 && !attempt.has_begun, &|world| {
            world.attempt.has_begun = true;
            world.hosts[SOURCE].guest = GuestState::Sending { job, is_switchover: false };
        });
        let is_copying = source == GuestState::Sending { job, is_switchover: false };
        add_step(is_copying && target == GuestState::Absent && can_run_hook(TARGET), &|world| {
            let placement = world.get_placement(TARGET);
            if world.hosts[TARGET].tracker.begin_receiving(placement).is_ok() {
                world.hosts[TARGET].guest = GuestState::Receiving;
                world.attempt.is_recorded = true;
            }
        });
        add_step(is_copying && target == GuestState::Receiving, &|world| {
            world.attempt.has_paused = true;
            world.hosts[SOURCE].guest = GuestState::Sending { job, is_switchover: true };
        });
        add_step(is_switchover && target == GuestState::Receiving, &|world| {
            world.attempt.has_arrived = true;
            world.hosts[TARGET].guest = GuestState::Running;
        });
        add_step(attempt.has_arrived && self.is_sending() && can_run_hook(SOURCE), &|world| {
            let placement = world.get_placement(SOURCE);
            world.stop_guest(SOURCE);
            world.hosts[SOURCE].tracker.handle_departure(source, placement);
            world.attempt.has_departed = world.hosts[SOURCE].tracker == Tracker::Sent { epoch: attempt.epoch };
        });

        // A migration can fail at any step, on either side first, and libvirt can end the target's job before its process.
        add_step(target == GuestState::Receiving, &|world| world.hosts[TARGET].guest = GuestState::Interrupted);
        let is_incoming = matches!(target, GuestState::Receiving | GuestState::Interrupted);
        add_step(is_incoming && can_run_hook(TARGET), &|world| world.stop_guest(TARGET));
        add_step(!attempt.has_arrived && (self.is_sending() || source == GuestState::Interrupted), &|world| {
            world.hosts[SOURCE].guest = GuestState::Running;
        });
        // libvirt's client dies.
        add_step(is_switchover, &|world| world.hosts[SOURCE].guest = GuestState::Interrupted);

        add_step(has_fault && self.store.undecided_epoch.is_some(), &|world| {
            world.faults_left -= 1;
            world.attempt.is_aborted_by_orchestrator = true;
            world.decide_migration(SOURCE);
        });
        for host in [SOURCE, TARGET] {
            add_step(true, &|world| world.advance_service(host));
            add_step(true, &|world| world.hosts[host].view = Some(world.store));
            add_step(true, &|world| world.deliver_report(host));
            add_step(has_fault && self.hosts[host].guest != GuestState::Absent && can_run_hook(host), &|world| {
                world.faults_left -= 1;
                world.stop_guest(host);
            });
            add_step(has_fault, &|world| {
                world.faults_left -= 1;
                (world.hosts[host].service, world.hosts[host].announced_epoch) = (Service::Waiting, None);
            });
            add_step(has_fault && self.store.undecided_epoch.is_some(), &|world| world.restart_agent(host));
        }
        successors
    }

    fn restart_agent(&mut self, host: usize) {
        self.faults_left -= 1;
        (self.hosts[host].view, self.hosts[host].agent_report) = (None, None);
        match (host, self.attempt.is_released) {
            (SOURCE, true) => self.store.is_source_fenced = true,
            (SOURCE, false) => (self.store.is_recovered, self.store.owner_epoch) = (true, self.attempt.epoch + 1),
            _ => {}
        }
    }

    /// Once libvirt and the faults have ended, the services and the store alone must reach the right state.
    fn check_convergence(&self) {
        let guests = [SOURCE, TARGET].map(|host| self.hosts[host].guest);
        let is_at_rest = guests.iter().all(|guest| matches!(guest, GuestState::Running | GuestState::Absent));
        let running_host = guests.iter().position(|guest| *guest == GuestState::Running);
        // An abort that has reached neither host is overruled only if the source has recorded the departure too.
        let Attempt { is_aborted_by_orchestrator, has_arrived, has_departed, .. } = self.attempt;
        if !is_at_rest || running_host.is_none() || is_aborted_by_orchestrator && has_arrived && !has_departed {
            return;
        }
        let mut world = self.clone();
        for host in [SOURCE, TARGET].into_iter().cycle().take(32) {
            world.hosts[host].view = Some(world.store);
            world.advance_service(host);
            world.deliver_report(host);
        }
        let host = running_host.unwrap();
        let is_open = matches!(world.get_placement(host), Placement::Here(grant) if grant.is_open);
        assert!(is_open && world.store.owner == host, "{self:?} ends as {world:?}");
        assert!(world.hosts.iter().all(|host| host.tracker == Tracker::Idle), "{self:?} ends as {world:?}");
        // No view shows that a recovered migration is undecided, so its failure is lost if the agent restarts again.
        let is_decided = world.store.undecided_epoch.is_none();
        assert!(is_decided || !world.attempt.is_recorded || world.store.is_recovered, "{self:?} ends as {world:?}");
        assert!(is_decided || !world.attempt.has_arrived, "{self:?} ends as {world:?}");
    }
}

#[test]
fn every_order_keeps_the_gate_with_the_guest_and_reports_the_true_outcome() {
    for (staging_count, fault_count) in [(1, 2), (2, 1)] {
        let mut pending = vec![World::new(staging_count, fault_count)];
        let mut visited = HashSet::<World>::from_iter(pending.clone());
        while let Some(world) = pending.pop() {
            world.check_convergence();
            pending.extend(world.list_successors().into_iter().filter(|successor| visited.insert(successor.clone())));
        }
        println!("{staging_count} stagings and {fault_count} faults: {} states", visited.len());
        let last_epoch = 10 * u64::from(staging_count);
        for owner in [SOURCE, TARGET] {
            let is_decided = |world: &World| (world.store.owner, world.store.undecided_epoch) == (owner, None);
            assert!(
                visited
                    .iter()
                    .any(|world| world.attempt.epoch == last_epoch && world.attempt.is_released && is_decided(world))
            );
        }
    }
}

fn observe_source(guest: GuestState, epoch: u64, successor_epoch: Option<u64>) -> Observation {
    let placement = Placement::Here(Grant { epoch, state: GrantState::Active, is_open: true, successor_epoch });
    Observation { placement, guest, announced_epoch: None, aborting_epoch: None }
}

#[test]
fn migration_without_its_own_staging_is_cancelled_and_not_released() {
    let switchover = GuestState::Sending { job: 1, is_switchover: true };
    let failure = MigrationReport { epoch: 10, has_arrived: false };
    for (mut tracker, successor_epoch) in
        [(Tracker::Idle, None), (SENDING, None), (SENDING, Some(20)), (Tracker::Reporting(failure), Some(10))]
    {
        let mut actions = tracker.handle_observation(observe_source(switchover, 1, successor_epoch));
        actions.retain(|action| !matches!(action, Action::Report { is_final: false, .. } | Action::ReportCopy { .. }));
        assert_eq!(actions, [Action::Cancel], "{tracker:?}");
    }
}

#[test]
fn target_refuses_a_second_attempt_while_it_reports_the_failure_of_the_first() {
    let create_placement =
        |epoch, state| Placement::Here(Grant { epoch, state, is_open: false, successor_epoch: None });
    let mut tracker = Tracker::Idle;
    assert!(tracker.begin_receiving(create_placement(10, GrantState::Active)).is_err());
    tracker.begin_receiving(create_placement(10, GrantState::Staged)).unwrap();
    tracker.handle_stop(GuestState::Receiving);
    assert!(tracker.begin_receiving(create_placement(10, GrantState::Staged)).is_err());
    assert!(tracker.begin_receiving(create_placement(20, GrantState::Staged)).is_ok());
}

#[test]
fn stop_in_a_state_that_proves_nothing_reports_nothing() {
    for guest in [GuestState::Other, GuestState::Absent] {
        let mut tracker = Tracker::Receiving { epoch: 10 };
        tracker.handle_stop(guest);
        assert_eq!(tracker, Tracker::Idle);
    }
}

#[test]
fn report_is_final_only_after_the_guest_is_announced_at_its_new_gate() {
    let report = MigrationReport { epoch: 10, has_arrived: false };
    let (mut tracker, observation) = (Tracker::Reporting(report), observe_source(GuestState::Running, 12, None));
    let expected = [Action::Announce { epoch: 12 }, Action::Report { report, is_final: false }];
    assert_eq!(tracker.handle_observation(observation), expected);
    let actions = tracker.handle_observation(Observation { announced_epoch: Some(12), ..observation });
    assert_eq!(actions, [Action::Report { report, is_final: true }]);
}

#[test]
fn job_is_reported_until_it_ends_and_is_cancelled_for_an_abort() {
    let observation = observe_source(GuestState::Sending { job: 1, is_switchover: true }, 1, Some(10));
    for (aborting_epoch, expected) in
        [(None, Action::Release { epoch: 10 }), (Some(5), Action::Release { epoch: 10 }), (Some(10), Action::Cancel)]
    {
        let actions = Tracker::Idle.handle_observation(Observation { aborting_epoch, ..observation });
        assert_eq!(actions, [Action::ReportCopy { epoch: 10 }, expected]);
    }
}

#[test]
fn job_of_a_paused_guest_has_failed_if_it_ends_before_the_switchover() {
    let failure = Tracker::Reporting(MigrationReport { epoch: 10, has_arrived: false });
    for is_switchover in [false, true] {
        let mut tracker = SENDING;
        tracker.handle_observation(observe_source(GuestState::Sending { job: 1, is_switchover }, 1, Some(10)));
        tracker.handle_observation(observe_source(GuestState::Paused, 1, Some(10)));
        assert_eq!(tracker == failure, !is_switchover, "{tracker:?}");
    }
}

#[test]
fn source_releases_and_reports_a_departure_even_if_its_service_has_missed_the_job() {
    let observation = observe_source(GuestState::Absent, 1, Some(10));
    let report = MigrationReport { epoch: 10, has_arrived: true };
    for mut tracker in [Tracker::Idle, SENDING] {
        tracker.handle_departure(GuestState::Sending { job: 1, is_switchover: true }, observation.placement);
        let expected = [Action::Release { epoch: 10 }, Action::Report { report, is_final: false }];
        assert_eq!(tracker.handle_observation(observation), expected);
        let actions = tracker.handle_observation(Observation { placement: Placement::Elsewhere, ..observation });
        assert_eq!(actions, [Action::Report { report, is_final: true }]);
    }
}
