//! How a relay fetches, caches and paces rule bodies.

use super::*;

#[test]
fn body_is_fetched_once_from_a_follower_and_then_served_from_the_cache() {
    let mut fixture = RelayFixture::new(3);
    [0, 1, 0].into_iter().for_each(|link| fixture.fetch(link, Revision(5)));
    fixture.answer_fetch(FOLLOWER, Revision(5), 100);
    fixture.fetch(2, Revision(5));
    assert_eq!((fixture.fetches, fixture.bodies), (vec![(FOLLOWER, Revision(5))], vec![(0, 100), (1, 100), (2, 100)]));
}

#[test]
fn fetch_avoids_a_follower_that_has_just_started() {
    let (mut fixture, new_follower) = (RelayFixture::new(1), LEADER.max(FOLLOWER) + 1);
    fixture.run_for(10_000);
    fixture.relay.handle_store_link_opened(new_follower, parse_id("a-first-in-order"), fixture.now);
    fixture.fetch(0, Revision(5));
    assert_eq!(fixture.fetches, [(FOLLOWER, Revision(5))]);
}

#[test]
fn fetch_that_a_follower_fails_goes_to_the_leader_whose_refusal_is_final_and_not_cached() {
    let fail_fetch: [fn(&mut RelayFixture); 3] = [
        |fixture| fixture.answer_fetch(FOLLOWER, Revision(5), 0),
        |fixture| fixture.relay.handle_store_link_closed(FOLLOWER, fixture.now),
        |fixture| fixture.run_for(500),
    ];
    for fail_fetch in fail_fetch {
        let mut fixture = RelayFixture::new(1);
        fixture.fetch(0, Revision(5));
        fail_fetch(&mut fixture);
        fixture.poll();
        assert_eq!(
            (&fixture.fetches[..], fixture.bodies.len()),
            (&[(FOLLOWER, Revision(5)), (LEADER, Revision(5))][..], 0)
        );
        fixture.answer_fetch(LEADER, Revision(5), 0);
        fixture.fetch(0, Revision(5));
        assert_eq!((fixture.fetches.len(), fixture.bodies), (3, vec![(0, 0)]));
    }
}

#[test]
fn fetch_that_no_store_node_answers_is_refused() {
    let mut fixture = RelayFixture::new(1);
    fixture.fetch(0, Revision(5));
    fixture.run_for(1_400);
    assert_eq!(fixture.bodies, []);
    fixture.run_for(200);
    assert_eq!((fixture.fetches.len(), fixture.bodies.len()), (3, 1));
    [LEADER, FOLLOWER].into_iter().for_each(|link| fixture.relay.handle_store_link_closed(link, fixture.now));
    fixture.fetch(0, Revision(6));
    assert_eq!((fixture.fetches.len(), fixture.bodies.len()), (3, 2));
}

#[test]
fn large_bodies_that_wait_for_many_hosts_block_no_smaller_fetch_and_are_all_served() {
    const LARGE_BYTES: usize = 12 << 20;
    let mut fixture = RelayFixture::new(20);
    for revision in 1..=5 {
        (0..19).for_each(|link| fixture.fetch(link, Revision(revision)));
        fixture.answer_fetch(FOLLOWER, Revision(revision), LARGE_BYTES);
    }
    for (revision, size_bytes) in [(6, 100), (7, 1_000_000)] {
        fixture.fetch(19, Revision(revision));
        assert_eq!(fixture.fetches.last(), Some(&(FOLLOWER, Revision(revision))));
        fixture.answer_fetch(FOLLOWER, Revision(revision), size_bytes);
        fixture.run_for(150);
        assert!(fixture.bodies.contains(&(19, size_bytes)));
    }
    // The last two large bodies found their class full, and do not fit the cache.
    let mut answered_count = fixture.fetches.len();
    for _ in 0..200 {
        fixture.run_for(25);
        while let Some(&(store, revision)) = fixture.fetches.get(answered_count) {
            answered_count += 1;
            fixture.answer_fetch(store, revision, LARGE_BYTES);
        }
    }
    assert_eq!(fixture.fetches[7..], [(FOLLOWER, Revision(4)), (FOLLOWER, Revision(5))]);
    assert_eq!(fixture.bodies.iter().filter(|(_, size_bytes)| *size_bytes == LARGE_BYTES).count(), 5 * 19);
}

#[test]
fn cache_counts_the_keys_of_a_small_body() {
    let mut fixture = RelayFixture::new(1);
    fixture.fetch(0, Revision(1));
    fixture.answer_fetch(FOLLOWER, Revision(1), 10);
    assert!(fixture.relay.get_cached_bytes() > 10 + 2 * size_of_val(&create_key(POLICY, Revision(1))));
}

#[test]
fn cache_evicts_the_least_recently_used_body() {
    let mut fixture = RelayFixture::new(1);
    for revision in [1, 2, 1, 3, 1, 2] {
        let fetch_count = fixture.fetches.len();
        fixture.fetch(0, Revision(revision));
        if fixture.fetches.len() > fetch_count {
            fixture.answer_fetch(FOLLOWER, Revision(revision), 400_000);
        }
        fixture.receive_from_agent(0, AgentToRelay::BodyReceived);
        assert!(fixture.relay.get_cached_bytes() <= 1_000_000);
    }
    assert_eq!(Vec::from_iter(fixture.fetches.iter().map(|(_, revision)| *revision)), [1, 2, 3, 2].map(Revision));
}

#[test]
fn large_body_for_many_hosts_is_paced_by_their_receipts_and_delays_no_small_one() {
    let mut fixture = RelayFixture::new(20);
    (0..19).for_each(|link| fixture.fetch(link, Revision(5)));
    fixture.answer_fetch(FOLLOWER, Revision(5), 400_000);
    fixture.fetch(19, Revision(6));
    fixture.answer_fetch(FOLLOWER, Revision(6), 100);
    assert_eq!(std::mem::take(&mut fixture.bodies), [(0, 400_000), (1, 400_000), (19, 100)]);
    fixture.receive_from_agent(0, AgentToRelay::BodyReceived);
    assert_eq!(std::mem::take(&mut fixture.bodies), [(2, 400_000)]);
    fixture.run_for(25);
    assert_eq!(fixture.bodies, [(3, 400_000), (4, 400_000)], "silent hosts leave the window");
}

/// Confirms every sent body after `delay_ms`, `round_count` times. Returns the number of bodies that are then in flight.
fn confirm_bodies(fixture: &mut RelayFixture, delay_ms: u64, round_count: usize) -> usize {
    for _ in 0..round_count {
        fixture.run_for(delay_ms);
        for (link, _) in std::mem::take(&mut fixture.bodies) {
            fixture.receive_from_agent(link, AgentToRelay::BodyReceived);
        }
    }
    fixture.bodies.len()
}

#[test]
fn body_window_grows_with_prompt_receipts_and_shrinks_for_late_ones_or_a_wide_change() {
    let mut fixture = RelayFixture::new(100);
    let fetch_on_every_link = |fixture: &mut RelayFixture| (0..100).for_each(|link| fixture.fetch(link, Revision(5)));
    fetch_on_every_link(&mut fixture);
    fixture.answer_fetch(FOLLOWER, Revision(5), 600_000);
    assert_eq!(fixture.bodies.len(), 1);
    let grown_count = confirm_bodies(&mut fixture, 1, 5);
    assert!(grown_count >= 8, "{grown_count}");
    assert_eq!(confirm_bodies(&mut fixture, 10, 5), 1);

    fetch_on_every_link(&mut fixture);
    assert_eq!(confirm_bodies(&mut fixture, 1, 5), grown_count);
    fixture.deliver(Revision(1), Revision(2), 0..100);
    assert_eq!(confirm_bodies(&mut fixture, 1, 3), 1, "the updates of the wide change are still queued");
}

#[test]
fn delta_takes_more_of_the_window_than_a_body_of_its_size() {
    let key = create_key(POLICY, Revision(5));
    let delta = RelayToAgent::Delta(Body { key: key.clone(), rules: None, revocations: Default::default() });
    for (mut bytes, expected_count) in [(encode_refusal(&key).to_vec(), 11), (epochwall_encoding::encode(&delta), 2)] {
        let mut fixture = RelayFixture::new(20);
        (0..20).for_each(|link| fixture.fetch(link, Revision(5)));
        bytes.resize(50_000, 0);
        fixture.receive_from_store(
            FOLLOWER,
            StoreToRelay::Body { key: key.clone(), is_found: true, message: bytes.into() },
        );
        assert_eq!(fixture.bodies.len(), expected_count);
    }
}

#[test]
fn body_window_does_not_grow_while_many_distinct_bodies_wait() {
    let mut fixture = RelayFixture::new(100);
    for revision in 10..18 {
        (0..100).for_each(|link| fixture.fetch(link, Revision(revision)));
        fixture.answer_fetch(FOLLOWER, Revision(revision), 100_000);
    }
    let initial_count = fixture.bodies.len();
    assert_eq!((initial_count, confirm_bodies(&mut fixture, 1, 10)), (6, 6));
}

/// Returns a relay whose idle round trip is 3 ms, and whose 100 hosts wait for one body of `size_bytes`.
fn create_distant_relay(size_bytes: usize) -> RelayFixture {
    let mut fixture = RelayFixture::new(100);
    for revision in 2..250 {
        fixture.deliver(Revision(revision - 1), Revision(revision), [0]);
        fixture.take_updates();
        fixture.run_for(3);
        fixture.report(0);
    }
    (0..100).for_each(|link| fixture.fetch(link, Revision(5)));
    fixture.answer_fetch(FOLLOWER, Revision(5), size_bytes);
    fixture
}

/// Returns the number of bodies that have been sent after `duration_ms` more without a receipt.
fn count_bodies_after(fixture: &mut RelayFixture, duration_ms: u64) -> usize {
    (0..duration_ms).for_each(|_| fixture.run_for(1));
    fixture.bodies.len()
}

#[test]
fn bodies_exceed_the_window_at_one_gigabit_per_second_for_eight_round_trips() {
    let (mut small, mut large) = (create_distant_relay(125_000), create_distant_relay(625_000));
    assert_eq!([10, 5, 15].map(|duration_ms| count_bodies_after(&mut small, duration_ms)), [15, 20, 29]);
    assert_eq!([10, 5, 15].map(|duration_ms| count_bodies_after(&mut large, duration_ms)), [3, 4, 6]);
}

#[test]
fn large_bodies_stay_within_the_window_while_a_wide_change_is_queued() {
    let mut fixture = create_distant_relay(625_000);
    fixture.deliver(Revision(249), Revision(250), 0..100);
    assert_eq!(count_bodies_after(&mut fixture, 30), 1);
}
