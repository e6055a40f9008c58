//! When an agent without a link connects, and to which relays.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::agent::{Agent, AgentAction, AgentConfig};
use epochwall_protocol::messages::RelayToAgent;
use epochwall_protocol::{LinkId, Time};

use crate::agent::{PriorityIndex, create_config};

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
        now = agent.get_next_deadline().unwrap();
    }
    attempts
}

#[test]
fn standby_link_opens_a_second_after_the_first_link() {
    let attempts = list_attempts(Time::from_secs(1), |_| Answer::Accept);
    assert_eq!(attempts.len(), 1);
    let attempts = list_attempts(Time::from_millis(2_200), |_| Answer::Accept);
    assert!(attempts.len() >= 2 && attempts[0].1 != attempts[1].1, "{attempts:?}");
}

#[test]
fn stalled_attempt_is_followed_by_another_before_its_timeout() {
    let attempts =
        list_attempts(Time::from_millis(700), |link| if link == 0 { Answer::Ignore } else { Answer::Accept });
    assert_eq!(attempts.len(), 2);
    assert!(attempts[1].0 > Time::from_millis(400), "{attempts:?}");
}

#[test]
fn attempts_stay_limited_after_a_search_ends_with_a_link_that_closes() {
    // The first attempts time out, which starts the search. Every attempt that is ignored lasts at least 1.5 s.
    for closing_link in 4..12 {
        let answer_attempt = |link| if link == closing_link { Answer::AcceptAndClose } else { Answer::Ignore };
        let mut attempts = list_attempts(Time::from_secs(30), answer_attempt);
        attempts.remove(closing_link as usize);
        let is_burst = |window: &&[(Time, String)]| window[8].0 - window[0].0 < Duration::from_millis(1_500);
        assert_eq!(attempts.windows(9).find(is_burst), None, "closing_link {closing_link}");
    }
}

#[test]
fn best_relay_is_retried_often_while_the_others_take_turns() {
    let end = Time::from_secs(4);
    let attempts = list_attempts(end, |_| Answer::Refuse);
    let (best, others): (Vec<_>, Vec<_>) = attempts.iter().partition(|(_, address)| *address == attempts[0].1);
    let times: Vec<_> = best.iter().map(|(time, _)| *time).chain([end]).collect();
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < Duration::from_millis(750)), "{times:?}");
    let other_addresses: std::collections::BTreeSet<_> = others.iter().map(|(_, address)| address).collect();
    assert!(other_addresses.len() >= 24, "{attempts:?}");
}
