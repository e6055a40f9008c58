//! Replaces and patches address sets.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use super::policies::MAX_UNACKNOWLEDGED_WRITES;
use super::writes::Confirmation;
use super::{Load, traffic};
use crate::history::Operation;
use crate::packet::{MEMBER_ADDRESS_COUNT, get_member_address};
use crate::rules::SetContent;

/// Enough that hosts fetch the whole set when a replacement exchanges its padding.
pub const SET_PADDING_COUNT: u32 = 5000;
const CHANGES_PER_SECOND: u32 = 20;
const MIN_CHANGE_INTERVAL: Duration = Duration::from_millis(400);

pub async fn create_set(load: &Load, index: usize) {
    let pending = load.commit_write(&load.sets[index], Operation::PutSet(SetContent::default()), true).await;
    load.finish_write(pending, Confirmation::RepeatWrite, Duration::MAX).await;
}

pub async fn change_set(load: Arc<Load>, index: usize) {
    let mut random = load.create_random("set writer", index);
    let interval = MIN_CHANGE_INTERVAL.max(Duration::from_secs(load.sets.len() as u64) / CHANGES_PER_SECOND);
    let (mut content, mut generation, mut is_content_known) = (SetContent::default(), 0, false);
    let mut confirmations = JoinSet::new();
    while load.pause(interval, &mut random).await {
        generation += 1;
        let operation = if is_content_known && random.random_bool(0.8) {
            let mut toggled_prefixes = sample_prefixes(0.25, &mut random);
            toggled_prefixes.extend([generation - 1, generation].map(get_marker_prefix));
            let (remove, add): (Vec<_>, Vec<_>) =
                toggled_prefixes.into_iter().partition(|prefix| content.prefixes.contains(prefix));
            content.apply_patch(&add, &remove);
            Operation::PatchSet { add, remove }
        } else {
            content = create_content(index, generation, &mut random);
            Operation::PutSet(content.clone())
        };
        let pending = load.commit_write(&load.sets[index], operation, random.random()).await;
        is_content_known = pending.write.commit.is_some();
        confirmations.spawn(load.clone().confirm_shared_change(pending, StdRng::from_rng(&mut random)));
        if confirmations.len() >= MAX_UNACKNOWLEDGED_WRITES {
            confirmations.join_next().await;
        }
    }
    confirmations.join_all().await;
}

fn create_content(index: usize, generation: u32, random: &mut StdRng) -> SetContent {
    let mut prefixes = sample_prefixes(0.5, random);
    prefixes.push(get_marker_prefix(generation));
    let padding_count = if index % 8 == 1 { SET_PADDING_COUNT } else { 0 };
    let start = padding_count * random.random_range(0..2);
    SetContent { prefixes, padding: start..start + padding_count }
}

/// Returns a member that only this `generation` has, so that every write changes the set.
fn get_marker_prefix(generation: u32) -> IpNet {
    IpAddr::from(Ipv4Addr::from_bits(Ipv4Addr::new(10, 128, 0, 0).to_bits() + generation)).into()
}

fn sample_prefixes(probability: f64, random: &mut StdRng) -> Vec<IpNet> {
    let networks = traffic::PREFIXES.iter().map(|prefix| prefix.parse::<IpNet>().expect("a valid prefix"));
    let addresses = (0..MEMBER_ADDRESS_COUNT).map(|index| get_member_address(index).into());
    // A prefix of length 0 would mask every other member.
    networks.chain(addresses).filter(|prefix| prefix.prefix_len() > 0 && random.random_bool(probability)).collect()
}
