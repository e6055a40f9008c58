//! The timing constants of renewal and fencing, with their relations. The lease durations are in `table.rs`.

use std::time::Duration;

use epochwall_protocol::timing::{LEADER_TICK_INTERVAL, RELAY_STALL_TIMEOUT, is_shorter};

/// The bounds of a renewal attempt's timeout, which is a fraction of the lease.
pub(super) const MIN_RENEWAL_TIMEOUT: Duration = Duration::from_millis(20);
pub(super) const MAX_RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Replies that wake nobody are read after this long. A refusal may be all that tells a host that its relays have failed.
pub(super) const REPLY_READ_DELAY: Duration = Duration::from_millis(40);
/// A host states its round trip to the witnesses from this length. The delays of floors and probation cover a shorter one.
pub(super) const MIN_STATED_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A provisional lease, or one of probation, lasts at least this many stated round trips.
pub(super) const ROUND_TRIPS_PER_LEASE: u32 = 4;

/// A provisional lease is this fraction of the cluster's, but at least `MIN_PROVISIONAL_LEASE`. A host meets a floor
/// within two thirds of its last full lease, so the two delays add up to less than that lease.
pub(super) const PROVISIONAL_LEASE_DIVISOR: u32 = 4;
pub(super) const MIN_PROVISIONAL_LEASE: Duration = Duration::from_millis(500);
/// A witness that no leader has queried for this long grants full leases, because no change can be waiting for them.
pub(super) const LEADER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The interval between a witness's status messages on each link.
pub const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// A witness whose last status is older than this is unhealthy.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A dedicated set that has lacked a healthy majority for this long is withdrawn.
pub(super) const WITHDRAWAL_DELAY: Duration = Duration::from_secs(10);
/// A set that more witnesses could join is installed once its members have been the same for this long.
pub(super) const SETTLING_DELAY: Duration = Duration::from_millis(500);

/// A host that has been awaited for this long belongs in [`FencerInput::late_hosts`](super::FencerInput::late_hosts).
pub const LISTING_DELAY: Duration = Duration::from_millis(150);
/// A host that keeps making progress may work off a backlog for this long before a floor requires it.
pub const BACKLOG_TIMEOUT: Duration = Duration::from_secs(15);
/// A proposal that has had no effect is repeated after this long.
pub(super) const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(300);
/// After a longer gap between ticks, the leader itself may have caused the lateness that it sees.
pub(super) const MAX_TICK_GAP: Duration = RELAY_STALL_TIMEOUT;
/// The interval between queries of the approval ages, and its maximum.
pub(super) const AGE_QUERY_INTERVAL_PER_HOST: Duration = Duration::from_millis(1);
pub(super) const MAX_AGE_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A witness's approval ages are disregarded after this long.
pub(super) const AGE_LIFETIME: Duration = Duration::from_secs(3);

/// How long a host may lack a change before its floor rises.
pub(super) const FLOOR_DELAY: Duration = Duration::from_millis(200);
pub(super) const PROBATION_FLOOR_DELAY: Duration = Duration::from_millis(30);
/// A floor that a host's relays may have caused is tentative for this many thirds of a lease. A host that is refused for
/// that long has asked at least once, has had a third of a lease to find another relay, and may still hold its lease.
pub(super) const TENTATIVE_LEASE_THIRDS: u32 = 2;
/// A tentative floor ends this long after the leader should have repeated it.
pub(super) const TENTATIVE_FLOOR_TIMEOUT: Duration = Duration::from_millis(500);
/// The interval between queries of whether the witnesses have the floors.
pub(super) const QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// Lengthens the interval for each host in a query, so that a mass failure does not occupy the leader or the witnesses.
pub(super) const QUERY_INTERVAL_PER_HOST: Duration = Duration::from_micros(25);

/// Hosts of one failure domain that are overdue within this time count toward its congestion.
pub(super) const CONGESTION_WINDOW: Duration = Duration::from_secs(5);

/// A shorter time without progress is not held against a host.
pub(super) const MIN_COUNTED_DELAY: Duration = Duration::from_millis(300);
/// The most that one delay counts for, so that a single failure never leads to probation.
pub(super) const MAX_COUNTED_DELAY: Duration = Duration::from_millis(1500);
/// A host goes on probation once its delays within `PROBATION_WINDOW` add up to this.
pub(super) const PROBATION_DELAY_LIMIT: Duration = Duration::from_secs(3);
pub(super) const PROBATION_WINDOW: Duration = Duration::from_secs(30);
/// Probation ends once the host has been prompt for this long.
pub(super) const QUIET_PERIOD: Duration = Duration::from_secs(60);
/// A host's further delays are logged at most this often, so the next leader's count is off by at most this much.
pub(super) const PROBATION_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// When no more hosts may go on probation, one that has been prompt for this long makes room.
pub(super) const EVICTION_QUIET_PERIOD: Duration = Duration::from_secs(10);

// One lost status message must not make a witness unhealthy, and a withdrawal waits far longer.
const _: () = assert!(is_shorter(STATUS_INTERVAL.saturating_mul(2), STATUS_TIMEOUT));
const _: () = assert!(is_shorter(STATUS_TIMEOUT, WITHDRAWAL_DELAY));
// A late host is listed before its floor is due.
const _: () = assert!(is_shorter(LISTING_DELAY, FLOOR_DELAY));
// One lost tick does not count as a stall of the leader.
const _: () = assert!(is_shorter(LEADER_TICK_INTERVAL.saturating_mul(2), MAX_TICK_GAP));
// Approval ages outlast one lost answer.
const _: () = assert!(is_shorter(MAX_AGE_QUERY_INTERVAL.saturating_mul(2), AGE_LIFETIME));
// A leader that runs keeps leases provisional.
const _: () = assert!(is_shorter(MAX_AGE_QUERY_INTERVAL.saturating_mul(2), LEADER_SILENCE_TIMEOUT));
// A single delay never leads to probation.
const _: () = assert!(is_shorter(MAX_COUNTED_DELAY, PROBATION_DELAY_LIMIT));
const _: () = assert!(is_shorter(EVICTION_QUIET_PERIOD, QUIET_PERIOD));
