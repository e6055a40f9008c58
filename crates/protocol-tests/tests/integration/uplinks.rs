//! When an agent connects, and to which relays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochwall_agent_core::{Agent, AgentAction, AgentConfig};
use epochwall_protocol::messages::{AgentToRelay, Directory, DirectoryEntry, RelayToAgent};
use epochwall_protocol::{LinkId, Term, Time};

use crate::agent_fixture::{AgentFixture, PriorityIndex, create_config};
use crate::fixture::parse_id;

enum Answer {
    Accept,
    AcceptAndClose,
    Refuse,
    Ignore,
}

/// Returns the time and address of each attempt before `end`. `answer_attempt` gets the attempt's link.
fn list_attempts(end: Time, answer_attempt: impl Fn(LinkId) -> Answer) -> Vec<(Time, String)> {
    let seed_addresses = (0..36).map(|index| format!("relay-{index}:7400")).collect();
    let config = AgentConfig { seed_addresses, ..create_config() };
    let (mut agent, mut now) = (Agent::<PriorityIndex>::new(config, Vec::new(), Time::ZERO), Time::ZERO);
    let mut attempts = Vec::new();
    while now < end {
        agent.handle_timeout(now);
        while let Some(action) = agent.poll_action() {
            let AgentAction::Connect { link, address } = action else { continue };
            attempts.push((now, address));
            match answer_attempt(link) {
                Answer::Accept => agent.handle_relay_message(link, RelayToAgent::Directory(Arc::default()), now),
                Answer::AcceptAndClose => {
                    agent.handle_relay_message(link, RelayToAgent::Directory(Arc::default()), now);
                    agent.handle_link_closed(link, now);
                }
                Answer::Refuse => agent.handle_link_closed(link, now),
                Answer::Ignore => {}
            }
        }
        now = agent.get_next_deadline();
    }
    attempts
}

#[test]
fn second_link_opens_after_a_delay_and_no_third_follows() {
    assert_eq!(list_attempts(Time::from_millis(700), |_| Answer::Accept).len(), 1);
    let attempts = list_attempts(Time::from_secs(4), |_| Answer::Accept);
    assert!(attempts.len() == 2 && attempts[0].1 != attempts[1].1, "{attempts:?}");
}

#[test]
fn stalled_attempt_is_followed_by_another_before_its_timeout() {
    let attempts =
        list_attempts(Time::from_millis(700), |link| if link == 0 { Answer::Ignore } else { Answer::Accept });
    assert_eq!(attempts.len(), 2);
    assert!(attempts[1].0 > Time::from_millis(200), "{attempts:?}");
}

#[test]
fn concurrent_attempts_stay_limited_also_after_a_link_that_closes() {
    for closing_link in 0..6 {
        let answer_attempt = |link| if link == closing_link { Answer::AcceptAndClose } else { Answer::Ignore };
        assert_eq!(list_attempts(Time::from_secs(30), answer_attempt).len(), 7, "closing_link {closing_link}");
    }
}

#[test]
fn relays_that_refuse_take_turns_at_a_limited_rate() {
    for answer_attempt in [|_| Answer::Refuse, |_| Answer::AcceptAndClose] {
        let attempts = list_attempts(Time::from_secs(4), answer_attempt);
        let addresses = BTreeSet::from_iter(attempts.iter().map(|(_, address)| address));
        assert!(addresses.len() == 36 && attempts.len() < 72, "{attempts:?}");
    }
}

#[test]
fn silent_link_loses_its_primary_role_and_regains_it_by_an_answer() {
    let mut fixture = AgentFixture::open_gate();
    let get_primary = |fixture: &AgentFixture| fixture.agent.get_primary_link().map(|(link, _)| link);
    assert_eq!(get_primary(&fixture), Some(0));
    fixture.silent_links.insert(0);
    fixture.run_for(8_500);
    assert_eq!((get_primary(&fixture), fixture.links.contains(&0)), (Some(1), true));
    fixture.receive(0, RelayToAgent::Pong(Default::default()));
    assert_eq!(get_primary(&fixture), Some(0));
}

#[test]
fn link_that_stays_silent_is_closed_and_replaced() {
    let mut fixture = AgentFixture::open_gate();
    fixture.silent_links.insert(0);
    fixture.run_for(15_000);
    assert!(fixture.links.iter().eq(&[1, 2]), "{:?}", fixture.links);
}

#[test]
fn link_that_carries_a_long_message_stays_open() {
    let mut fixture = AgentFixture::open_gate();
    fixture.silent_links.insert(0);
    for _ in 0..60 {
        fixture.agent.handle_link_progress(0, fixture.now);
        fixture.run_for(250);
    }
    assert!(fixture.links.iter().eq(&[0, 1]), "{:?}", fixture.links);
}

/// Relay `n` is in zone `n % 2` and failure domain `n % 4`.
fn build_directory(relay_count: usize) -> Arc<Directory> {
    let create_entry = |index: usize| DirectoryEntry {
        address: index.to_string(),
        failure_domain: (index % 4).to_string(),
        zone: Some((index % 2).to_string()),
        is_preferred: true,
    };
    Arc::new(Directory {
        stamp: (1, Term(1), 1),
        relays: (0..relay_count).map(create_entry).collect(),
        ..Directory::default()
    })
}

/// Returns the relays that a host in zone 0 settles on, the primary first.
fn choose_relays(host_number: usize, directory: &Arc<Directory>) -> Vec<usize> {
    let config =
        AgentConfig { host: parse_id(&format!("host-{host_number}")), zone: Some("0".into()), ..create_config() };
    let (mut agent, mut now) = (Agent::<PriorityIndex>::new(config, Vec::new(), Time::ZERO), Time::ZERO);
    let mut links = BTreeMap::new();
    while now < Duration::from_secs(30) {
        agent.handle_timeout(now);
        while let Some(action) = agent.poll_action() {
            match action {
                AgentAction::Connect { link, address } => {
                    links.insert(link, address);
                    agent.handle_relay_message(link, RelayToAgent::Directory(directory.clone()), now);
                }
                AgentAction::Disconnect(link) => drop(links.remove(&link)),
                _ => {}
            }
        }
        links.keys().for_each(|&link| agent.handle_relay_message(link, RelayToAgent::Pong(Default::default()), now));
        now += Duration::from_millis(500);
    }
    let primary = agent.get_primary_link().unwrap().0;
    links.remove(&primary).into_iter().chain(links.into_values()).map(|address| address.parse().unwrap()).collect()
}

#[test]
fn hosts_spread_over_their_zone_in_two_failure_domains_and_move_only_to_a_new_relay() {
    let (directory, larger_directory) = (build_directory(8), build_directory(9));
    let mut primary_counts = [0; 8];
    for host_number in 0..200 {
        let [primary, secondary] = choose_relays(host_number, &directory)[..] else { panic!("expected two links") };
        assert!(primary % 2 == 0 && secondary % 2 == 0 && primary % 4 != secondary % 4, "{primary}, {secondary}");
        assert!([primary, 8].contains(&choose_relays(host_number, &larger_directory)[0]));
        primary_counts[primary] += 1;
    }
    assert!(primary_counts.iter().step_by(2).all(|count| (30..=70).contains(count)), "{primary_counts:?}");
}

/// The seeds from this index are store nodes that the directory does not list, as in a large fleet.
const FIRST_UNLISTED_INDEX: usize = 100;

/// Runs an agent for a minute, while the relays before `full_count` close each link at its subscription. Returns the relay
/// of each attempt, and the number of links that the agent has closed.
fn run_with_full_relays(host_number: usize, directory: &Arc<Directory>, full_count: usize) -> (Vec<usize>, usize) {
    let seeds = (0..directory.relays.len()).chain(FIRST_UNLISTED_INDEX..FIRST_UNLISTED_INDEX + 3);
    let seed_addresses = seeds.map(|index| index.to_string()).collect();
    let config = AgentConfig { host: parse_id(&format!("host-{host_number}")), seed_addresses, ..create_config() };
    let mut now = Time::from_secs(1);
    let mut agent = Agent::<PriorityIndex>::new(config, Vec::new(), now);
    let (mut relays_by_link, mut disconnection_count) = (BTreeMap::new(), 0);
    while now < Duration::from_secs(61) {
        agent.handle_timeout(now);
        while let Some(action) = agent.poll_action() {
            match action {
                AgentAction::Connect { link, address } => {
                    relays_by_link.insert(link, address.parse::<usize>().unwrap());
                    agent.handle_relay_message(link, RelayToAgent::Directory(directory.clone()), now);
                }
                AgentAction::Send(link, _) if relays_by_link[&link] < full_count => agent.handle_link_closed(link, now),
                AgentAction::Send(link, AgentToRelay::Ping) => {
                    agent.handle_relay_message(link, RelayToAgent::Pong(Default::default()), now);
                }
                AgentAction::Disconnect(_) => disconnection_count += 1,
                _ => {}
            }
        }
        now += Duration::from_millis(100);
    }
    (relays_by_link.into_values().collect(), disconnection_count)
}

#[test]
fn host_that_full_relays_refuse_settles_on_two_others_and_does_not_reconnect() {
    for full_count in [1, 3, 8] {
        let mut directory = build_directory(full_count + 3);
        Arc::make_mut(&mut directory).relays[full_count..].iter_mut().for_each(|relay| relay.is_preferred = false);
        for host_number in 0..20 {
            let (attempts, disconnection_count) = run_with_full_relays(host_number, &directory, full_count);
            let admission_count = attempts.iter().filter(|&&relay| relay >= full_count).count();
            let description = format!("full_count {full_count}, host_number {host_number}: {attempts:?}");
            assert!(admission_count == disconnection_count + 2 && admission_count <= 3, "{description}");
        }
    }
}

#[test]
fn host_with_one_link_does_not_try_the_unlisted_store_nodes() {
    for host_number in 0..20 {
        let (attempts, _) = run_with_full_relays(host_number, &build_directory(8), 7);
        // The first attempt precedes the directory.
        assert!(attempts.len() > 8 && attempts[1..].iter().all(|&relay| relay < FIRST_UNLISTED_INDEX), "{attempts:?}");
    }
}

/// How a relay responds to an attempt to connect.
#[derive(Clone, Copy, Debug, PartialEq)]
enum RelayResponse {
    Admission,
    Full,
    Reset,
    Timeout,
}

/// Runs an agent until `end`. Each relay responds as `get_response` returns for its index and the time, and closes its
/// links once that is no longer `Admission`. Returns the time and the relay of each admission.
fn list_admissions(
    host_number: usize,
    directory: &Arc<Directory>,
    end: Time,
    get_response: impl Fn(usize, Time) -> RelayResponse,
) -> Vec<(Time, usize)> {
    const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
    let host = parse_id(&format!("host-{host_number}"));
    let config = AgentConfig { host, seed_addresses: vec!["0".to_owned()], ..create_config() };
    let mut now = Time::from_secs(1);
    let mut agent = Agent::<PriorityIndex>::new(config, Vec::new(), now);
    let (mut links, mut admissions) = (BTreeMap::new(), Vec::new());
    while now < end {
        links.retain(|&link, &mut (relay, response, opened_at)| {
            let is_open = match response {
                RelayResponse::Admission => get_response(relay, now) == response,
                RelayResponse::Timeout => now < opened_at + HANDSHAKE_TIMEOUT,
                RelayResponse::Full | RelayResponse::Reset => false,
            };
            if !is_open {
                agent.handle_link_closed(link, now);
            }
            is_open
        });
        agent.handle_timeout(now);
        while let Some(action) = agent.poll_action() {
            match action {
                AgentAction::Connect { link, address } => {
                    let relay = address.parse::<usize>().unwrap();
                    let response = get_response(relay, now);
                    links.insert(link, (relay, response, now));
                    admissions.extend((response == RelayResponse::Admission).then_some((now, relay)));
                    if matches!(response, RelayResponse::Admission | RelayResponse::Full) {
                        agent.handle_relay_message(link, RelayToAgent::Directory(directory.clone()), now);
                    }
                }
                AgentAction::Send(link, AgentToRelay::Ping) if links[&link].1 == RelayResponse::Admission => {
                    agent.handle_relay_message(link, RelayToAgent::Pong(Default::default()), now);
                }
                AgentAction::Disconnect(link) => drop(links.remove(&link)),
                _ => {}
            }
        }
        now += Duration::from_millis(50);
    }
    admissions
}

#[test]
fn host_returns_to_its_restarted_relay_before_it_has_tried_every_other() {
    use RelayResponse::{Admission, Full, Reset, Timeout};
    let mut directory = build_directory(22);
    Arc::make_mut(&mut directory).relays[2..].iter_mut().for_each(|relay| relay.is_preferred = false);
    let stopped_at = Time::from_secs(20);
    // The limits cover the longest backoff and two delays of the second link, and the timeout of a pending attempt.
    for (outage_response, limit_seconds) in [(Reset, 10), (Full, 10), (Timeout, 15)] {
        for (other_response, outage_seconds) in [Timeout, Reset, Full].into_iter().flat_map(|r| [(r, 4), (r, 30)]) {
            let started_at = stopped_at + Duration::from_secs(outage_seconds);
            let get_response = |relay, now| match relay {
                0 if (stopped_at..started_at).contains(&now) => outage_response,
                0 | 1 => Admission,
                _ => other_response,
            };
            for host_number in 0..20 {
                let end = started_at + Duration::from_secs(limit_seconds);
                let admissions = list_admissions(host_number, &directory, end, get_response);
                assert!(
                    matches!(admissions[..], [(_, 0), (_, 1), (time, 0)] if time >= started_at),
                    "{outage_response:?} for {outage_seconds} s, others {other_response:?}, host_number {host_number}: {admissions:?}"
                );
            }
        }
    }
}

#[test]
fn retries_of_the_best_relays_do_not_keep_a_host_from_the_others() {
    let mut directory = build_directory(8);
    Arc::make_mut(&mut directory).relays[..2].iter_mut().for_each(|relay| relay.is_preferred = false);
    for response in [RelayResponse::Timeout, RelayResponse::Reset, RelayResponse::Full] {
        let get_response = |relay, _| if relay < 2 { RelayResponse::Admission } else { response };
        for host_number in 0..20 {
            // Six relays, each with a handshake timeout and two delays of the second link.
            let admissions = list_admissions(host_number, &directory, Time::from_secs(50), get_response);
            assert_eq!(admissions.len(), 2, "{response:?}, host_number {host_number}: {admissions:?}");
        }
    }
}

#[test]
fn second_link_follows_the_admission_of_the_first() {
    for host_number in 0..20 {
        let admissions = list_admissions(host_number, &build_directory(8), Time::from_millis(1_200), |_, _| {
            RelayResponse::Admission
        });
        assert!(admissions.len() >= 2, "host_number {host_number}: {admissions:?}");
    }
}

#[test]
fn host_with_one_link_returns_to_its_best_relay_within_two_seconds() {
    let mut directory = build_directory(12);
    Arc::make_mut(&mut directory).relays[2..].iter_mut().for_each(|relay| relay.is_preferred = false);
    let started_at = Time::from_secs(27);
    let get_response = |relay, now| match relay {
        0 if (Time::from_secs(20)..started_at).contains(&now) => RelayResponse::Reset,
        0 | 1 => RelayResponse::Admission,
        _ => RelayResponse::Timeout,
    };
    for host_number in 0..20 {
        let admissions = list_admissions(host_number, &directory, started_at + Duration::from_secs(2), get_response);
        assert_eq!(admissions.len(), 3, "host_number {host_number}: {admissions:?}");
    }
}

#[test]
fn host_on_two_store_nodes_finds_the_relay_with_room_behind_full_ones() {
    let mut directory = build_directory(9);
    let relays = &mut Arc::make_mut(&mut directory).relays;
    relays[..2].iter_mut().for_each(|relay| relay.is_preferred = false);
    let started_at = Time::from_secs(20);
    let get_response = |relay, now| match relay {
        2 if now < started_at => RelayResponse::Reset,
        0..=2 => RelayResponse::Admission,
        _ => RelayResponse::Full,
    };
    for host_number in 0..20 {
        // Seven relays, each after the longest interval of the search.
        let admissions = list_admissions(host_number, &directory, started_at + Duration::from_secs(17), get_response);
        assert!(matches!(admissions[..], [_, _, (_, 2)]), "host_number {host_number}: {admissions:?}");
    }
}

#[test]
fn host_without_a_link_returns_to_its_restarted_relays_before_it_has_tried_every_other() {
    let mut directory = build_directory(40);
    Arc::make_mut(&mut directory).relays[2..].iter_mut().for_each(|relay| relay.is_preferred = false);
    let started_at = Time::from_secs(23);
    let get_response = |relay, now| match relay < 2 && !(Time::from_secs(20)..started_at).contains(&now) {
        true => RelayResponse::Admission,
        false => RelayResponse::Reset,
    };
    for host_number in 0..20 {
        let admissions = list_admissions(host_number, &directory, started_at + Duration::from_secs(2), get_response);
        assert!(admissions.iter().any(|&(time, _)| time >= started_at), "host_number {host_number}: {admissions:?}");
    }
}
