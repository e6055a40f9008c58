//! What each kind of fault costs, in simulated time.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_lease::*;
use epochwall_protocol::messages::SetKind;

use crate::world::{LEASE_MS, STORE_COUNT, World};

/// Commits a change to each of `hosts` every 100 ms.
fn run_changes(world: &mut World, hosts: std::ops::Range<usize>, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        world.commit_change(hosts.clone());
        world.run_for(100);
    }
}

/// Applies and removes a fault on `hosts` in turn, under changes.
fn run_intermittent_fault(
    world: &mut World,
    hosts: std::ops::Range<usize>,
    (faulty_ms, healthy_ms): (u64, u64),
    duration_ms: u64,
    set_fault: impl Fn(&mut crate::world::Host, bool),
) {
    for _ in 0..duration_ms.div_ceil(faulty_ms + healthy_ms) {
        for (is_faulty, phase_ms) in [(true, faulty_ms), (false, healthy_ms)] {
            world.hosts[hosts.clone()].iter_mut().for_each(|host| set_fault(host, is_faulty));
            run_changes(world, hosts.clone(), phase_ms);
        }
    }
}

fn get_slowest_change_ms(world: &World, host: usize) -> u64 {
    assert!(!world.is_awaited(host));
    *world.hosts[host].latencies_ms.iter().max().unwrap()
}

#[test]
fn an_idle_host_asks_a_bare_majority_three_times_per_lease_and_returns_to_the_dedicated_set() {
    let mut world = World::start(1, 3, 10);
    let count_requests_per_lease = |world: &mut World| {
        world.request_count = 0;
        world.run_for(10 * LEASE_MS);
        world.request_count as f64 / 100.0
    };
    assert!((6.0..6.5).contains(&count_requests_per_lease(&mut world)));
    world.witnesses[STORE_COUNT..].iter_mut().for_each(|witness| witness.is_cut_from_hosts = true);
    assert!(count_requests_per_lease(&mut world) < 10.0);
    world.witnesses[STORE_COUNT..].iter_mut().for_each(|witness| witness.is_cut_from_hosts = false);
    world.run_for(2 * LEASE_MS);
    world.witnesses[..STORE_COUNT].iter_mut().for_each(|witness| witness.is_cut_from_hosts = true);
    assert!((6.0..6.5).contains(&count_requests_per_lease(&mut world)));
    assert!(world.hosts.iter().all(|host| host.lapsed_ms == 0));
}

#[test]
fn a_host_without_relays_costs_one_lease_and_keeps_its_session() {
    let mut world = World::start(2, 3, 4);
    let session = world.hosts[0].session;
    world.hosts[0].is_cut_from_relays = true;
    run_changes(&mut world, 0..1, 4 * LEASE_MS);
    assert!(get_slowest_change_ms(&world, 0) < LEASE_MS + 350);
    assert!(world.hosts[0].latencies_ms.iter().rev().take(40).all(|&latency_ms| latency_ms < 50));
    assert!(!world.has_lease(0));
    world.hosts[0].is_cut_from_relays = false;
    run_changes(&mut world, 0..1, 100);
    assert!(world.has_lease(0));
    assert_eq!(world.hosts[0].session, session);
    assert!(!world.table.is_on_probation(0));
}

#[test]
fn a_silent_host_is_expired_only_once_something_waits() {
    let mut world = World::start(3, 3, 4);
    world.hosts[0].is_paused = true;
    world.hosts[1].is_paused = true;
    world.run_for(3 * LEASE_MS);
    assert!(world.hosts[0].session.is_some());
    let get_silence_ms =
        |host| world.fencer.get_silence(host, world.get_leader_time()).unwrap().as_millis().saturating_as::<u64>();
    assert!(get_silence_ms(0) > 2 * LEASE_MS && get_silence_ms(2) < LEASE_MS / 2);
    world.can_blame_hosts = false;
    world.commit_change([0]);
    world.hosts[1].needs_expiry = true;
    world.run_for(250);
    assert_eq!([world.hosts[0].session, world.hosts[1].session], [None, None]);
}

#[test]
fn a_new_session_is_not_expired_for_the_silence_of_its_predecessor() {
    let mut world = World::start(3, 3, 4);
    world.witnesses.iter_mut().for_each(|witness| witness.is_cut_from_hosts = true);
    world.run_for(2 * LEASE_MS);
    world.hosts[0].session = None;
    world.run_for(100);
    let session = world.hosts[0].session;
    world.hosts[0].needs_expiry = true;
    world.run_for(LEASE_MS / 2);
    assert!(session.is_some() && world.hosts[0].session == session);
    world.run_for(LEASE_MS);
    assert_ne!(world.hosts[0].session, session);
}

#[test]
fn a_new_agent_expires_no_live_session_but_a_revocation_expires_one_without_relays() {
    let mut world = World::start(4, 3, 4);
    world.hosts[0].needs_expiry = true;
    world.hosts[1].needs_expiry = true;
    world.hosts[1].is_cut_from_relays = true;
    world.commit_change([1]);
    world.run_for(LEASE_MS + 500);
    assert_eq!(world.hosts[1].session, None);
    world.run_for(3 * LEASE_MS);
    assert_eq!(world.hosts[0].lapsed_ms, 0);
}

#[test]
fn floors_stop_no_healthy_hosts_when_the_control_plane_fails() {
    for knows_of_failure in [true, false] {
        let mut world = World::start(5, 3, 20);
        world.hosts.iter_mut().for_each(|host| host.is_cut_from_relays = true);
        world.can_blame_hosts = !knows_of_failure;
        run_changes(&mut world, 0..20, if knows_of_failure { 5 * LEASE_MS } else { LEASE_MS * 3 / 4 });
        world.is_store_down = true;
        (0..STORE_COUNT).for_each(|index| world.stop_witness(index));
        world.run_for(10 * LEASE_MS);
        assert!(world.hosts.iter().all(|host| host.lapsed_ms == 0));
    }
}

#[test]
fn a_silent_rack_beyond_the_cap_on_early_floors_costs_one_lease() {
    let mut world = World::start(6, 3, 20);
    world.hosts[..10].iter_mut().for_each(|host| host.is_paused = true);
    run_changes(&mut world, 0..20, 2 * LEASE_MS);
    assert!((0..10).all(|host| get_slowest_change_ms(&world, host) < LEASE_MS + 100));
}

#[test]
fn a_host_that_is_always_somewhat_late_keeps_its_lease() {
    let mut world = World::start(7, 3, 4);
    world.elect_leader(FencerConfig { probation_lease: None, ..FencerConfig::default() });
    run_intermittent_fault(&mut world, 0..1, (400, 100), 10 * LEASE_MS, |host, is_faulty| {
        host.is_cut_from_relays = is_faulty
    });
    assert_ne!(world.table.get_floor(0), Floor::default());
    assert_eq!(world.hosts[0].lapsed_ms, 0);
}

#[test]
fn probation_bounds_the_delay_outlives_the_leader_and_ends() {
    for pattern in [(900, 100), (3000, 1000), (6000, 1000)] {
        let mut world = World::start(8, 3, 20);
        world.commit_command(&LeaseCommand::SetLease(Duration::from_secs(5)));
        world.run_for(5000);
        let pause = |host: &mut crate::world::Host, is_faulty| host.is_paused = is_faulty;
        run_intermittent_fault(&mut world, 0..1, pattern, 12_000, pause);
        world.elect_leader(FencerConfig::default());
        world.run_for(200);
        world.hosts[0].latencies_ms.clear();
        run_intermittent_fault(&mut world, 0..1, pattern, 70_000, pause);
        assert!(get_slowest_change_ms(&world, 0) <= 260, "{pattern:?}: {}", get_slowest_change_ms(&world, 0));
        assert_eq!(world.table.list_probation_hosts().collect::<Vec<_>>(), [0]);
        world.hosts[0].lapsed_ms = 0;
        run_changes(&mut world, 0..1, 62_000);
        assert!(!world.table.is_on_probation(0));
        assert_eq!(world.hosts[0].lapsed_ms, 0);
    }
}

#[test]
fn no_host_goes_on_probation_for_a_build_a_relay_a_rack_or_general_overload() {
    type SetFault = fn(&mut crate::world::Host, bool);
    let cases: [(usize, SetFault); 4] = [
        (1, |host, is_faulty| host.is_building = is_faulty),
        (1, |host, is_faulty| {
            host.is_cut_from_relays = is_faulty;
            host.is_path_healthy = false;
        }),
        (2, |host, is_faulty| {
            host.is_paused = is_faulty;
            host.failure_domain = "shared".into();
        }),
        (8, |host, is_faulty| host.is_paused = is_faulty),
    ];
    for (host_count, set_fault) in cases {
        let mut world = World::start(9, 3, 20);
        run_intermittent_fault(&mut world, 0..host_count, (900, 100), 20_000, set_fault);
        assert_eq!(world.table.list_probation_hosts().count(), 0);
    }
}

#[test]
fn a_host_that_works_off_a_backlog_keeps_its_lease_until_the_backlog_timeout() {
    let timeout_ms = BACKLOG_TIMEOUT.as_millis().saturating_as::<u64>();
    for (lag_ms, keeps_lease) in [(500, true), (timeout_ms, true), (timeout_ms + 3 * LEASE_MS, false)] {
        let mut world = World::start(9, 3, 20);
        while world.hosts[0].lag_ms < lag_ms {
            world.hosts[0].lag_ms += 50;
            run_changes(&mut world, 0..1, 100);
        }
        run_changes(&mut world, 0..1, 20_000);
        assert_eq!(world.hosts[0].lapsed_ms == 0, keeps_lease, "lag_ms {lag_ms}");
        assert!(!keeps_lease || !world.table.is_on_probation(0), "lag_ms {lag_ms}");
        assert!(world.hosts[0].latencies_ms.iter().all(|&latency_ms| latency_ms < timeout_ms + 2 * LEASE_MS));
    }
}

#[test]
fn hosts_of_one_failure_domain_that_stall_in_turn_avoid_probation() {
    let mut world = World::start(9, 3, 20);
    world.hosts[..4].iter_mut().for_each(|host| host.failure_domain = "shared".into());
    for index in (0..4).cycle().take(60) {
        run_intermittent_fault(&mut world, index..index + 1, (700, 100), 800, |host, is_faulty| {
            host.is_paused = is_faulty
        });
    }
    assert_eq!(world.table.list_probation_hosts().count(), 0);
    assert!(world.hosts.iter().all(|host| host.lapsed_ms == 0));
}

#[test]
fn a_host_of_a_congested_failure_domain_may_build_until_the_backlog_timeout() {
    let timeout_ms = BACKLOG_TIMEOUT.as_millis().saturating_as::<u64>();
    let mut world = World::start(9, 3, 20);
    for host in &mut world.hosts[..4] {
        (host.failure_domain, host.lag_ms) = ("shared".into(), 500);
    }
    run_changes(&mut world, 0..4, LEASE_MS);
    world.hosts[0].is_building = true;
    run_changes(&mut world, 0..4, timeout_ms - 1000);
    assert!(world.hosts.iter().all(|host| host.lapsed_ms == 0));
    run_changes(&mut world, 0..4, 1500 + LEASE_MS);
    assert!(world.hosts[0].latencies_ms.iter().any(|&latency_ms| latency_ms > timeout_ms));
}

#[test]
fn probation_is_capped_and_a_prompt_host_makes_room() {
    let mut world = World::start(10, 3, 8);
    for count in 1..=3 {
        run_intermittent_fault(&mut world, 0..count, (900, 100), 8000, |host, is_faulty| host.is_paused = is_faulty);
    }
    assert_eq!(world.table.list_probation_hosts().collect::<Vec<_>>(), [0, 1]);
    run_intermittent_fault(&mut world, 1..3, (900, 100), 12_000, |host, is_faulty| host.is_paused = is_faulty);
    assert_eq!(world.table.list_probation_hosts().collect::<Vec<_>>(), [1, 2]);
}

#[test]
fn a_lost_set_blocks_a_fence_until_the_operator_attests_or_forces() {
    for is_forced in [false, true] {
        let mut world = World::start(11, 3, 4);
        let dedicated_set = world.table.get_witness_view().sets[0].id;
        (STORE_COUNT..STORE_COUNT + 2).for_each(|index| world.stop_witness(index));
        world.hosts[0].is_paused = true;
        world.commit_change([0]);
        world.run_for(8 * LEASE_MS);
        assert!(world.is_awaited(0));
        let status = world.fencer.get_host_status(&world.table, 0, world.get_leader_time()).unwrap();
        assert!(status.blocking_witnesses.into_iter().eq([3, 4].map(|index| world.get_witness_id(index))));
        let health = world.fencer.list_witnesses(&world.table, world.get_leader_time());
        assert_eq!(health.iter().filter(|witness| witness.is_member && !witness.is_healthy).count(), 2);
        match is_forced {
            true => world.fencer.force_expiry(0, world.hosts[0].session.unwrap()),
            false => world.commit_command(&LeaseCommand::AttestStopped { set: dedicated_set }),
        }
        world.run_for(LEASE_MS);
        assert!(world.is_awaited(0));
        world.run_for(300);
        assert!(!world.is_awaited(0));
        assert!(world.hosts[1..].iter().all(|host| host.lapsed_ms == 0));
    }
}

#[test]
fn a_restore_waits_until_the_old_witnesses_have_stopped_renewing() {
    let mut world = World::start(13, 3, 4);
    world.hosts[0].is_cut_from_relays = true;
    world.witnesses[STORE_COUNT..].iter_mut().for_each(|witness| witness.is_cut_from_store = true);
    (0..STORE_COUNT).for_each(|index| world.restart_witness(index));
    world.table.set_max_lease(Duration::from_millis(LEASE_MS));
    world.restore_table(world.table.start_history(1 << 40));
    world.commit_command(&LeaseCommand::RetireSet { set: world.table.find_unlisted_set().unwrap().id });
    world.run_for(5 * LEASE_MS);
    assert!(world.has_lease(0) && world.table.has_leases_of_other_history());
    world.witnesses.iter_mut().for_each(|witness| witness.is_cut_from_store = false);
    for _ in 0..2 * LEASE_MS {
        world.run_for(1);
        assert!(!world.has_lease(0) || world.table.has_leases_of_other_history());
    }
    assert!(!world.table.has_leases_of_other_history() && world.has_lease(1));
}

#[test]
fn a_forced_expiry_of_an_ended_session_spares_its_successor() {
    let mut world = World::start(3, 3, 4);
    let ended_session = world.hosts[0].session.take().unwrap();
    world.run_for(100);
    let session = world.hosts[0].session;
    assert!(session.is_some_and(|session| session > ended_session));
    world.fencer.force_expiry(0, ended_session);
    world.commit_change([0]);
    world.run_for(3 * LEASE_MS);
    assert_eq!(world.hosts[0].session, session);
    assert!(!world.is_awaited(0));
}

#[test]
fn two_witnesses_form_no_set_after_a_voter_is_removed() {
    let mut world = World::start(1, 2, 2);
    world.voters.pop();
    world.run_for(6 * LEASE_MS);
    assert!(world.table.list_sets().iter().all(|set| set.kind != SetKind::Dedicated));
}

/// Returns how long a host without relays delays a change while the hosts of an earlier backlog keep returning.
fn measure_delay_during_backlog_ms(is_revoked: bool) -> u64 {
    let mut world = World::start(2, 3, 8);
    world.backlog_start = Some(world.get_leader_time());
    world.run_for(LEASE_MS);
    (world.hosts[0].is_cut_from_relays, world.hosts[0].is_revoked) = (true, is_revoked);
    world.commit_change([0]);
    world.run_for(80_000);
    get_slowest_change_ms(&world, 0)
}

#[test]
fn an_endless_backlog_postpones_a_floor_by_one_minute() {
    let delay_ms = measure_delay_during_backlog_ms(false);
    assert!((60_000..60_000 + 3 * LEASE_MS).contains(&delay_ms), "{delay_ms}");
}

#[test]
fn a_backlog_does_not_postpone_the_floor_of_a_revoked_host() {
    let delay_ms = measure_delay_during_backlog_ms(true);
    assert!(delay_ms < LEASE_MS + 1_000, "{delay_ms}");
}
