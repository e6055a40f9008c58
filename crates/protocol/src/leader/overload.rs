//! Detects that changes arrive faster than they can be distributed, before hosts lag enough to lose their leases.

use super::fencing::Progress;
use crate::state::State;
use crate::timing::OVERLOAD_DELAY;
use crate::{HostIndex, Time};

/// With fewer changes waiting, a few wide ones or a failure explain the lateness, and refusing others would not help.
const PENDING_CHANGE_COUNT: usize = 1024;
/// With less than this fraction of the hosts late, those hosts are the cause.
const LATE_HOST_DIVISOR: usize = 10;

pub(super) fn is_overloaded(state: &State, progress: &Progress, now: Time) -> bool {
    let Progress { acknowledgements, deliveries, routes, .. } = progress;
    let lacks_change = |host: &HostIndex| {
        let oldest = acknowledgements.get_awaited_revisions(*host).first();
        oldest.is_some_and(|&revision| deliveries.get_received(*host) < revision)
            && routes.list_routes(*host).next().is_some()
    };
    let count_late_hosts = |cutoff| acknowledgements.list_late_hosts(cutoff).into_iter().filter(lacks_change).count();
    acknowledgements.list_pending_revisions().len() >= PENDING_CHANGE_COUNT
        && now.checked_sub(OVERLOAD_DELAY).map_or(0, count_late_hosts) > state.count_sessions() / LATE_HOST_DIVISOR
}
