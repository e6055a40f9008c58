//! Which tables can have a gap, by the causes in docs/packets.md. A move between healthy hosts is none of them.

use super::availability::Outages;
use super::model::{Grant, VmModel};
use crate::history::{NEVER, Time};

/// The longest timeout of a UDP flow, with its slack.
pub const UDP_LIFETIME: Time = 182_000_000;

/// Whether the table of `vm` at `epoch` may lack a UDP flow at `time`.
pub fn may_have_gap(vm: &VmModel, epoch: u64, time: Time, outages: &Outages) -> bool {
    let (Some(own), since) = (vm.grants.get(&epoch), time.saturating_sub(UDP_LIFETIME)) else { return false };
    // A gap moves with the table, even in a cold move.
    let grants = vm.grants.range(..=epoch).rev().map(|(_, grant)| grant);
    let mut grants = grants.take_while(|grant| grant.incarnation == own.incarnation);
    let tables = vm.restores.iter().rfind(|tables| tables.revision <= epoch);
    grants.any(|grant| {
        let until = grant.fenced_from.min(time);
        // A host that has lost its tables also doubts its next placements.
        let from = if grant.staging.is_some() { grant.sent.max(since) } else { since };
        match tables.filter(|tables| tables.revision <= grant.revision) {
            _ if until < since => false,
            _ if outages.has_table_loss(&grant.host, from, until) || vm.follows_unplacement(grant) => true,
            Some(tables) if tables.lacks_table(vm, grant) || tables.may_hide_guest(grant, since) => true,
            Some(tables) if tables.revision == grant.revision => {
                tables.get_intact_epoch().is_some_and(|epoch| may_have_gap(vm, epoch, time, outages))
            }
            _ => is_arrival_disturbed(vm, grant, (since, until), outages),
        }
    })
}

/// Whether the guest may have come to `grant` without its whole table, between `since` and `until`.
fn is_arrival_disturbed(vm: &VmModel, grant: &Grant, (since, until): (Time, Time), outages: &Outages) -> bool {
    let previous = vm.grants.range(..grant.revision).next_back().map(|(_, previous)| previous);
    // An abort, or a cutover after a recovery of the source, ends a migration with a new epoch.
    let ends_migration = |previous: &&Grant| {
        previous.staging.and_then(|staging| staging.resolution).is_some_and(|(revision, _)| revision == grant.revision)
    };
    let ended = previous.filter(ends_migration);
    let from = ended.unwrap_or(grant).sent.max(since);
    let until = grant.confirmed_open.map_or(until, |opened| opened.min(until));
    let is_handoff_disturbed = |target: &Grant| {
        target.staging.is_some_and(|staging| {
            let source = &vm.grants[&staging.source_epoch].host;
            staging.confirmed > target.may_open_from
                || ![source, &target.host].into_iter().all(|host| outages.is_healthy(host, from, until))
                || !outages.can_hand_off(source, &target.host, from, until)
        })
    };
    from <= until
        && (!outages.is_healthy(&grant.host, from, until)
            || is_handoff_disturbed(grant)
            // The source of a released VM opens its gate before the target has returned the table.
            || ended.is_some_and(|target| target.may_open_from != NEVER || is_handoff_disturbed(target)))
}
