//! The timing constants of distribution, with their relations. None affects safety. Those of leases are in
//! `lease/timing.rs`.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The interval at which the leader evaluates relays, late hosts and its own proposals.
pub const LEADER_TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The interval at which a store node pings each relay.
pub const RELAY_PING_INTERVAL: Duration = Duration::from_millis(20);
/// Once a relay has been silent for this much longer than another, its hosts' effects take their other relays.
pub const RELAY_SUSPICION_TIMEOUT: Duration = Duration::from_millis(40);
/// They keep doing so for this long after its last silence, so that a relay which stalls repeatedly delays them once.
pub const RELAY_AVOIDANCE_DURATION: Duration = Duration::from_secs(3);
/// After this much silence of a relay, or of the leader itself, a host's lateness is not its own.
pub const RELAY_STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// After this much silence, a relay's capacity no longer counts, and a relay fetches from another store node.
pub const RELAY_DISCONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// After this much silence, a relay leaves the directory, which moves its hosts.
pub const RELAY_REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A relay replaces a link on which a store node has sent nothing for this long.
pub const STORE_LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader hands over once another voter has had better relays for this long.
pub const HANDOVER_DELAY: Duration = Duration::from_millis(300);
/// The same once only another voter has heard the witnesses, which reach the store nodes one by one when they start.
pub const WITNESS_HANDOVER_DELAY: Duration = Duration::from_secs(1);
/// A host's lateness is not its own while its relay answers the leader's pings this late.
pub const RELAY_ROUND_TRIP_LIMIT: Duration = Duration::from_millis(160);
/// The time that hosts get to reconnect after an election or an outage of the relays, before lateness counts against them.
pub const RECONNECT_GRACE: Duration = Duration::from_secs(2);

/// The bounds of the wait before a narrow change is sent through a host's other relay.
pub const HEDGE_DELAY_RANGE: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(80);
/// The longest interval between retransmissions to a host that has a route.
pub const RETRANSMISSION_DELAY_LIMIT: Duration = Duration::from_millis(500);
/// Allows 10,000 effects per second to be sent again to hosts that are late, and half a second's worth at once.
pub const RETRANSMISSION_COST: Duration = Duration::from_micros(100);
pub const RETRANSMISSION_BURST: Duration = Duration::from_millis(500);
/// Writes wait for their turn while most changes of each such window take over [`BACKLOG_DELAY`] after their commit,
/// and much longer than without a queue.
pub const BACKLOG_WINDOW: Duration = Duration::from_millis(100);
/// Above the 60 to 90 ms of a busy but stable fleet whose relays let effects share updates; see journal/admission.md.
pub const BACKLOG_DELAY: Duration = Duration::from_millis(95);
/// Changes that take longer count as queued on any network, so that an overload still ends within 2 s.
pub const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(500);
/// The longest time for which a relay holds a report while other hosts of the same change have not answered.
pub const REPORT_HOLD_LIMIT: Duration = Duration::from_millis(3);
/// The same while the relay has yet to send a wide change to some of its hosts.
pub const WIDE_REPORT_HOLD_LIMIT: Duration = Duration::from_millis(25);
/// Allows each of the leader's workers to send 20,000 messages per second. More load makes them larger.
pub const LEADER_MESSAGE_COST: Duration = Duration::from_micros(50);
pub const LEADER_MESSAGE_BURST: Duration = Duration::from_millis(20);
/// Allows all relays together 10,000 messages per second to the leader, besides one for each delivery of effects.
pub const RELAY_BATCH_COST: Duration = Duration::from_micros(100);
pub const RELAY_BATCH_BURST: Duration = Duration::from_millis(20);
/// A proposal that has had no effect after this long is made again.
pub const PROPOSAL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A preparation stops waiting for a host that has not received it within this time.
pub const PREPARATION_RECEIPT_TIMEOUT: Duration = Duration::from_millis(250);
/// A preparation stops waiting for the hosts that are still indexing after this time.
pub const PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The time over which a relay spreads a new directory among its agents.
pub const DIRECTORY_SPREAD: Duration = Duration::from_secs(1);
/// A store node refuses a fetch whose entry it has not applied after this long, so that the relay asks the leader.
pub const APPLY_WAIT_TIMEOUT: Duration = Duration::from_millis(40);
/// A relay prefers to fetch from a follower whose link is at least this old.
pub const STORE_CATCH_UP_DURATION: Duration = Duration::from_secs(10);
/// A relay asks another store node for a body after this long.
pub const STORE_FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// A body that its agent has not confirmed after this long no longer holds back the others.
pub const BODY_RECEIPT_TIMEOUT: Duration = Duration::from_millis(25);
/// An agent pings a relay that has not answered a fetch after this long, and asks the other one if that fails too.
pub const FETCH_CHECK_INTERVAL: Duration = Duration::from_millis(40);
/// An agent pings a relay that has sent nothing for this long.
pub const AGENT_PING_INTERVAL: Duration = Duration::from_secs(5);
/// An agent looks for another relay if a ping has no answer after this long.
pub const AGENT_PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// An agent without a working link tries one more relay after this long, and retries a failed one no sooner on average.
pub const CONNECT_INTERVAL: Duration = Duration::from_millis(200);
/// That delay doubles with each failure of the same relay, up to this mean.
pub const CONNECT_BACKOFF_LIMIT: Duration = Duration::from_millis(800);
/// The same limit if the relay completes each handshake and then closes the link, as a full one does.
pub const REFUSAL_BACKOFF_LIMIT: Duration = Duration::from_millis(3200);
/// The mean interval at which an agent with a working link tries one of the relays that would improve its links.
pub const RELAY_SEARCH_INTERVAL: Duration = Duration::from_millis(1500);
/// The interval at which an agent repeats a request to open or end its session.
pub const SESSION_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// An agent without a session whose relays have no leader tries others after this long on average. That doubles up to the limit.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(2);
pub const SESSION_TIMEOUT_LIMIT: Duration = Duration::from_secs(16);
/// Allows all relays together to pass 2,000 repeated requests for a session per second to the leader.
pub const SESSION_REPEAT_COST: Duration = Duration::from_micros(500);
pub const SESSION_REPEAT_BURST: Duration = SESSION_RETRY_INTERVAL;

pub const fn is_shorter(left: Duration, right: Duration) -> bool {
    left.as_nanos() < right.as_nanos()
}

// A relay that answers every ping is not suspected.
const _: () = assert!(is_shorter(RELAY_PING_INTERVAL, RELAY_SUSPICION_TIMEOUT));
// One lost tick or one late answer must not make a relay count as stalled.
const _: () = assert!(is_shorter(RELAY_PING_INTERVAL.saturating_add(LEADER_TICK_INTERVAL), RELAY_STALL_TIMEOUT));
const _: () = assert!(is_shorter(RELAY_STALL_TIMEOUT, RELAY_DISCONNECT_TIMEOUT));
// A relay that only had to replace its link to the leader keeps its hosts.
const _: () = assert!(is_shorter(STORE_LINK_TIMEOUT, RELAY_REMOVAL_TIMEOUT));
// A held report must not cause a hedge.
const _: () = assert!(is_shorter(REPORT_HOLD_LIMIT, *HEDGE_DELAY_RANGE.start()));
