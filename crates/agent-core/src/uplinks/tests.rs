use super::*;

const LEASE: Duration = Duration::from_secs(3);
/// Links are numbered in the order of their relays' ranks.
const LAST_LINK: LinkId = 2;

fn create_uplinks() -> Uplinks {
    let config = AgentConfig {
        host: "host".parse().unwrap(),
        failure_domain: String::new(),
        zone: None,
        handoff_address: String::new(),
        seed_addresses: Vec::from_iter((0..=LAST_LINK).map(|index| format!("relay-{index}:1"))),
        random_seed: [0; 32],
    };
    Uplinks::new(&config)
}

/// Returns the links of a host below its floor, and the time. Its two best relays are silent, and the third answers pings.
/// All three are suspect.
fn suspect_every_link() -> (Uplinks, Time) {
    let (mut uplinks, mut now, cut_time) = (create_uplinks(), Time::ZERO, Time::from_secs(4));
    while now < cut_time + Duration::from_secs(1) {
        now += Duration::from_millis(10);
        let mut actions = VecDeque::<AgentAction<()>>::new();
        uplinks.check_progress(now >= cut_time, false, LEASE, now);
        uplinks.select_links(now, &mut actions);
        for link in Vec::from_iter(uplinks.list_ready_links().filter(|_| now >= cut_time)) {
            actions.extend(uplinks.start_ping(link, now));
        }
        for action in actions {
            if let AgentAction::Connect { link, .. } | AgentAction::Send(link, AgentToRelay::Ping) = action
                && (now < cut_time || link == LAST_LINK)
            {
                uplinks.record_message(link, now);
            }
        }
    }
    assert!(uplinks.links.len() == 3 && uplinks.links.iter().all(|link| now < link.suspect_until));
    (uplinks, now)
}

#[test]
fn primary_does_not_return_to_a_relay_that_was_suspected_earlier() {
    assert_eq!(suspect_every_link().0.get_primary().map(|(link, _)| link), Some(LAST_LINK));
}

#[test]
fn fetch_prefers_a_suspect_relay_that_answers_to_one_that_does_not() {
    let (uplinks, now) = suspect_every_link();
    assert_eq!(uplinks.choose_fetch_link(Some(LAST_LINK), now), Some(LAST_LINK));
    assert!((0..LAST_LINK).all(|link| uplinks.rank_link(LAST_LINK, now) < uplinks.rank_link(link, now)));
}

#[test]
fn each_new_link_is_pinged_once() {
    let (mut uplinks, mut pinged_links) = (create_uplinks(), Vec::new());
    for now in (1..=10).map(Time::from_millis) {
        let mut actions = VecDeque::<AgentAction<()>>::new();
        uplinks.select_links(now, &mut actions);
        uplinks.sample_round_trips(now, &mut actions);
        for action in actions {
            match action {
                AgentAction::Connect { link, .. } => assert!(uplinks.record_message(link, now)),
                AgentAction::Send(link, AgentToRelay::Ping) => pinged_links.push(link),
                _ => {}
            }
        }
    }
    assert!(!pinged_links.is_empty());
    assert_eq!(pinged_links, Vec::from_iter(uplinks.list_ready_links()));
}
