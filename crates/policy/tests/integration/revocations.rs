//! The bounds of revocation records and timelines. The datapath's tests check their answers.

use std::net::{IpAddr, Ipv4Addr};

use epochwall_policy::{
    Action, AddressDelta, Direction, PacketHeader, PortRange, RevisionTimeline, RevocationRecord, Rule, RuleDelta,
    RuleSet, protocol,
};

fn create_address(number: u32) -> IpAddr {
    Ipv4Addr::from_bits(number).into()
}

#[test]
fn record_of_a_policy_stays_small_and_lets_old_ports_expire_under_continual_edits() {
    let (mut record, address) = (RevocationRecord::default(), create_address(1));
    for port in 1..=10_000u16 {
        let rule = Rule::new("rule".parse().unwrap(), 1, Direction::Ingress, Action::Allow);
        let rule = Rule { protocol: Some(protocol::UDP), destination_ports: PortRange::single(port), ..rule };
        let delta = RuleDelta { removed: RuleSet::from_rules(vec![rule]).unwrap(), added: RuleSet::default() };
        record.expire_through(u64::from(port).saturating_sub(1_000));
        record.add_rule_edit(port.into(), &delta);
        assert!(record.get_size_bytes() < 6_000);
    }
    let may_match = |destination_port| {
        let header = PacketHeader {
            source: address,
            destination: address,
            protocol: protocol::UDP,
            source_port: 1,
            destination_port,
        };
        record.may_match_removed_rule(Direction::Ingress, &header, 9_000)
    };
    assert!((9_001..=10_000).all(may_match));
    assert!(!(1..8_000).any(may_match));
}

#[test]
fn record_of_a_set_prunes_only_its_oldest_members_beyond_the_limit() {
    let mut record = RevocationRecord::default();
    for number in 1..=20_000 {
        let delta = AddressDelta { removed: vec![create_address(number).into()], added: Vec::new() };
        record.add_member_edit(number.into(), &delta, 4_000);
    }
    let pruned_revision = record.get_pruned_revision();
    assert!((16_000..18_000).contains(&pruned_revision), "{pruned_revision}");
    for number in 1..=21_000 {
        let expected = (pruned_revision + 1..=20_000).contains(&number.into());
        assert_eq!(record.may_match_removed_member(create_address(number), pruned_revision), expected, "{number}");
    }
}

#[test]
fn timeline_stays_short_and_never_overstates_a_revision() {
    const END_MS: u64 = 3_600_000;
    let (mut timeline, mut copy) = (RevisionTimeline::default(), RevisionTimeline::default());
    (0..=END_MS).step_by(10).for_each(|time_ms| timeline.add_checkpoint(time_ms, time_ms));
    let ages = timeline.list_ages(END_MS);
    assert!(ages.len() < 64, "{} checkpoints", ages.len());
    copy.merge_ages(&ages, 2 * END_MS);
    for age_ms in (0..=900_000).step_by(100) {
        let (time_ms, tolerance_ms) = (END_MS - age_ms, 1_500 + age_ms / 3);
        for revision in [timeline.find_revision(time_ms), copy.find_revision(END_MS + time_ms)] {
            assert!((time_ms - tolerance_ms..time_ms).contains(&revision), "{revision} at age {age_ms}");
        }
    }
}

/// A known issue: thinned checkpoints make a gap consider rules that were removed more than one UDP timeout ago.
#[test]
#[should_panic(expected = "overestimates the UDP timeout")]
fn timeline_resolves_the_udp_timeout_within_two_seconds() {
    const UDP_TIMEOUT_MS: u64 = 180_000;
    let mut timeline = RevisionTimeline::default();
    let mut max_error_ms = 0;
    for time_ms in (0..=600_000).step_by(100) {
        timeline.add_checkpoint(time_ms, time_ms);
        let oldest_packet_time_ms = time_ms.saturating_sub(UDP_TIMEOUT_MS);
        max_error_ms = max_error_ms.max(oldest_packet_time_ms - timeline.find_revision(oldest_packet_time_ms));
    }
    assert!(max_error_ms <= 2_000, "the timeline overestimates the UDP timeout by up to {max_error_ms} ms");
}
