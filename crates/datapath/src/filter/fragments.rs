//! Remembers the first fragment of each datagram in transit, and the byte ranges that have passed.

use std::collections::{HashMap, VecDeque};

use epochwall_policy::Direction;
use serde::{Deserialize, Serialize};

use crate::DropReason;
use crate::flow::{Flow, FlowKey};
use crate::frame::{Datagram, ExtensionSet, Fragment};
use crate::verdict::Verdict;

/// Per VM, for permitted and for denied datagrams each. A new datagram replaces the oldest of its kind.
const MAX_DATAGRAMS: usize = 1024;
const TIMEOUT_MILLISECONDS: u64 = 30_000;
/// The most separate byte ranges in one datagram. 64 KiB in fragments of 1,280 bytes has at most 27.
const MAX_RANGES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct DatagramKey {
    addresses: [u128; 2],
    identification: u32,
    /// IPv6 reassembles without regard to the protocol.
    ipv4_protocol: Option<u8>,
    direction: Direction,
    nic_tag: u32,
}

impl DatagramKey {
    pub fn new(datagram: &Datagram<'_>, fragment: &Fragment, direction: Direction, nic_tag: u32) -> Self {
        let ipv4_protocol = (!datagram.is_ipv6).then_some(datagram.protocol);
        Self {
            addresses: datagram.addresses,
            identification: fragment.identification,
            ipv4_protocol,
            direction,
            nic_tag,
        }
    }
}

/// What decides a packet that has passed the address check and is not exempt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Subject {
    pub flow: Flow,
    pub extensions: ExtensionSet,
    /// The connection that an ICMP error reports on.
    pub quoted_key: Option<FlowKey>,
}

#[derive(Clone, Copy)]
pub(super) struct FirstFragment {
    pub subject: Subject,
    pub verdict: Verdict,
    /// The rule generation that decided `verdict`.
    pub generation: u32,
}

struct DatagramState {
    first: FirstFragment,
    /// Sorted, and neither overlapping nor adjacent.
    ranges: Vec<(u16, u16)>,
    total_length: Option<u16>,
    /// RFC 5722: after an overlap, the rest of the datagram is dropped too.
    has_overlap: bool,
    expiry: u64,
    /// Tells this datagram from an earlier one with the same key in `FragmentTracker::orders`.
    serial: u64,
}

/// A permitted datagram without its verdict.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedDatagram {
    key: DatagramKey,
    subject: Subject,
    ranges: Vec<(u16, u16)>,
    total_length: Option<u16>,
    has_overlap: bool,
    expiry: u64,
}

#[derive(Default)]
pub(super) struct FragmentTracker {
    datagrams: HashMap<DatagramKey, DatagramState>,
    /// The denied and the permitted datagrams, oldest first. Also has datagrams that are complete.
    orders: [VecDeque<(DatagramKey, u64)>; 2],
    next_serial: u64,
}

impl FragmentTracker {
    pub fn get_first(&mut self, key: &DatagramKey, now: u64) -> Option<&mut FirstFragment> {
        self.datagrams.get_mut(key).filter(|state| state.expiry > now).map(|state| &mut state.first)
    }

    pub fn start_datagram(&mut self, key: DatagramKey, first: FirstFragment, now: u64) {
        let order = &mut self.orders[usize::from(first.verdict == Verdict::Forward)];
        if order.len() == MAX_DATAGRAMS
            && let Some((oldest_key, serial)) = order.pop_front()
            && self.datagrams.get(&oldest_key).is_some_and(|state| state.serial == serial)
        {
            self.datagrams.remove(&oldest_key);
        }
        let (serial, expiry) = (self.next_serial, now + TIMEOUT_MILLISECONDS);
        self.next_serial += 1;
        order.push_back((key, serial));
        let state = DatagramState { first, ranges: Vec::new(), total_length: None, has_overlap: false, expiry, serial };
        self.datagrams.insert(key, state);
    }

    /// Returns the incomplete datagrams whose first fragment was forwarded, oldest first.
    pub fn save_datagrams(&self, now: u64) -> Vec<SavedDatagram> {
        let save_datagram = |&(key, serial): &(DatagramKey, u64)| {
            let state = self.datagrams.get(&key).filter(|state| state.serial == serial && state.expiry > now)?;
            let &DatagramState { first, ref ranges, total_length, has_overlap, expiry, .. } = state;
            Some(SavedDatagram {
                key,
                subject: first.subject,
                ranges: ranges.clone(),
                total_length,
                has_overlap,
                expiry,
            })
        };
        self.orders[usize::from(true)].iter().filter_map(save_datagram).collect()
    }

    pub fn restore_datagrams(&mut self, datagrams: Vec<SavedDatagram>) {
        for SavedDatagram { key, subject, ranges, total_length, has_overlap, expiry } in datagrams {
            // No rules have generation 0, so the next fragment replaces the verdict.
            self.start_datagram(key, FirstFragment { subject, verdict: Verdict::Forward, generation: 0 }, 0);
            let state = self.datagrams.get_mut(&key).expect("the datagram has been started");
            *state = DatagramState { ranges, total_length, has_overlap, expiry, ..*state };
        }
    }

    /// Records `fragment` in its started datagram, and forgets the datagram once it is complete.
    pub fn add_fragment(&mut self, key: &DatagramKey, fragment: &Fragment) -> Result<(), DropReason> {
        let state = self.datagrams.get_mut(key).ok_or(DropReason::MissingFirstFragment)?;
        let Fragment { start, end, is_last, .. } = *fragment;
        let position = state.ranges.partition_point(|range| range.1 <= start);
        let overlapped = state.ranges.get(position).filter(|range| range.0 < end);
        if overlapped.is_some() || state.has_overlap {
            // A fragment that adds no new bytes may be the network's duplicate, and leaves the datagram intact.
            state.has_overlap |= overlapped.is_some_and(|range| start < range.0 || range.1 < end);
            return Err(DropReason::OverlappingFragment);
        }
        let is_past_end = state.total_length.is_some_and(|total_length| end > total_length);
        if is_past_end || (is_last && position < state.ranges.len()) || state.ranges.len() == MAX_RANGES {
            return Err(DropReason::InvalidFragment);
        }
        state.total_length = if is_last { Some(end) } else { state.total_length };
        state.ranges.insert(position, (start, end));
        state.ranges.dedup_by(|next, previous| {
            let is_adjacent = previous.1 == next.0;
            previous.1 = if is_adjacent { next.1 } else { previous.1 };
            is_adjacent
        });
        if state.total_length.is_some_and(|total_length| state.ranges == [(0, total_length)]) {
            self.datagrams.remove(key);
        }
        Ok(())
    }
}
