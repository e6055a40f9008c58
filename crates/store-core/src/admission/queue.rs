//! The writes that wait for their turn.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::Time;

use super::{Flow, WriteClass};

/// A write is refused at once if its flow's oldest one has waited this long. A shorter stall therefore refuses nothing.
const REFUSAL_AGE: Duration = Duration::from_secs(1);
/// A write that has waited this long is refused too, which bounds the time to recover from any overload.
const EXPIRY_AGE: Duration = Duration::from_millis(1400);

const CLASS_COUNT: usize = WriteClass::Operator as usize + 1;

struct ClassQueue<T> {
    /// None is empty. Each item has its time of arrival.
    flows: HashMap<Id, VecDeque<(Time, T)>>,
    /// The keys of `flows`, in the order of their turns.
    turns: VecDeque<Id>,
}

impl<T> ClassQueue<T> {
    fn pop_item(&mut self) -> Option<T> {
        let Entry::Occupied(mut flow) = self.flows.entry(self.turns.pop_front()?) else {
            unreachable!("turns has only keys of flows")
        };
        let item = flow.get_mut().pop_front().map(|(_, item)| item);
        match flow.get().is_empty() {
            true => drop(flow.remove()),
            false => self.turns.push_back(flow.key().clone()),
        }
        item
    }
}

pub struct FairQueue<T> {
    classes: [ClassQueue<T>; CLASS_COUNT],
    last_class_index: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let classes = std::array::from_fn(|_| ClassQueue { flows: HashMap::new(), turns: VecDeque::new() });
        Self { classes, last_class_index: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.turns.is_empty())
    }

    /// Returns false if the write is refused.
    pub fn push_item(&mut self, flow: Flow, item: T, now: Time) -> bool {
        let class = &mut self.classes[flow.class as usize];
        let items = class.flows.entry(flow.owner).or_insert_with_key(|owner| {
            class.turns.push_back(owner.clone());
            VecDeque::new()
        });
        let is_accepted = items.front().is_none_or(|(arrival, _)| now < *arrival + REFUSAL_AGE);
        items.extend(is_accepted.then_some((now, item)));
        is_accepted
    }

    pub fn pop_item(&mut self) -> Option<T> {
        (0..CLASS_COUNT).find_map(|_| {
            self.last_class_index = (self.last_class_index + 1) % CLASS_COUNT;
            self.classes[self.last_class_index].pop_item()
        })
    }

    /// Removes the writes that have waited for too long.
    pub fn take_expired(&mut self, now: Time) -> Vec<T> {
        let mut expired = Vec::new();
        for ClassQueue { flows, turns } in &mut self.classes {
            let flow_count = flows.len();
            flows.retain(|_, items| {
                while let Some((_, item)) = items.pop_front_if(|(arrival, _)| *arrival + EXPIRY_AGE <= now) {
                    expired.push(item);
                }
                !items.is_empty()
            });
            if flows.len() < flow_count {
                turns.retain(|owner| flows.contains_key(owner));
            }
        }
        expired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_PER_MS: usize = 10;

    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    struct Counts {
        served_count: usize,
        refused_count: usize,
        longest_wait: Duration,
    }

    /// Offers each flow's number of writes in each of 10,000 ms, to a server that starts after `stall_ms`. Returns the
    /// counts of each flow, and the time from the last arrival until the queue was empty.
    fn simulate_load(loads: &[(WriteClass, usize)], stall_ms: u64) -> (Vec<Counts>, u64) {
        let (mut queue, mut counts) = (FairQueue::default(), vec![Counts::default(); loads.len()]);
        let owners: Vec<Id> = (0..loads.len()).map(|index| index.to_string().parse().unwrap()).collect();
        for time_ms in 0.. {
            let now = Time::from_millis(time_ms);
            if time_ms >= 10_000 && queue.is_empty() {
                return (counts, time_ms - 10_000);
            }
            for (index, &(class, count)) in loads.iter().enumerate().filter(|_| time_ms < 10_000) {
                let push_write =
                    |_: &usize| !queue.push_item(Flow { class, owner: owners[index].clone() }, (index, now), now);
                counts[index].refused_count += (0..count).filter(push_write).count();
            }
            queue.take_expired(now).into_iter().for_each(|(index, _)| counts[index].refused_count += 1);
            let capacity = if time_ms < stall_ms { 0 } else { CAPACITY_PER_MS };
            for (index, arrival) in std::iter::from_fn(|| queue.pop_item()).take(capacity) {
                counts[index].served_count += 1;
                counts[index].longest_wait = counts[index].longest_wait.max(now - arrival);
            }
        }
        unreachable!("the queue empties")
    }

    #[test]
    fn a_stall_of_under_a_second_refuses_nothing_within_the_capacity() {
        let (counts, _) = simulate_load(&[(WriteClass::Tenant, 8), (WriteClass::Vm, 1)], 900);
        assert_eq!([counts[0].refused_count, counts[1].refused_count], [0, 0]);
    }

    #[test]
    fn overload_uses_the_whole_capacity_refuses_only_its_cause_and_ends_within_two_seconds() {
        for flood_count in [19, 200] {
            let (counts, recovery_ms) = simulate_load(&[(WriteClass::Tenant, flood_count), (WriteClass::Tenant, 1)], 0);
            assert!(counts[0].served_count >= 90_000 && counts[0].longest_wait < EXPIRY_AGE, "{counts:?}");
            assert_eq!(counts[1], Counts { served_count: 10_000, ..Counts::default() });
            assert!(recovery_ms < 2_000, "{recovery_ms}");
        }
    }

    #[test]
    fn many_busy_tenants_leave_vm_writes_their_share_and_share_the_rest_evenly() {
        let mut loads = vec![(WriteClass::Vm, 3), (WriteClass::Placement, 3)];
        loads.extend((1..=20).map(|count| (WriteClass::Tenant, count)));
        let (counts, _) = simulate_load(&loads, 0);
        assert!(counts[..2].iter().all(|counts| counts.refused_count == 0), "{counts:?}");
        assert!(counts[2..].iter().all(|counts| (1_500..3_000).contains(&counts.served_count)), "{counts:?}");
    }
}
