//! Passes what the hosts say through a relay to the leader's components.

use epochwall_protocol::messages::{HostBatch, HostEvent, Report, SessionRequest};
use epochwall_protocol::{HostIndex, LinkId, Time};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::routes::Route;
use super::{LastHop, Leader};
use crate::{Replica, StoreAction};

impl Leader {
    pub(crate) fn handle_host_batch(&mut self, replica: &Replica, link: LinkId, batch: HostBatch, now: Time) {
        let Some(relay) = self.routes.find_relay(link) else { return };
        let state = &replica.state;
        let describe_hop = |leader: &Self, host| LastHop::Report {
            host,
            relay: link,
            is_retransmitted: leader.deliveries.is_retransmitting(host),
        };
        let event_count = batch.events.len();
        for (slot, event) in batch.events {
            let route = Route { relay, slot };
            let hop = self.routes.find_host(route).map(|host| describe_hop(self, host));
            self.handle_host_event(replica, route, event, now);
            self.resolve_watches(state, hop, &batch.timings, now);
        }
        for confirmation in batch.confirmations.iter().filter(|confirmation| confirmation.revision <= state.revision) {
            for &slot in &confirmation.slots {
                let Some(host) = self.routes.find_host(Route { relay, slot }) else { continue };
                self.acknowledgements.confirm_changes(host, confirmation.revision, &[]);
                self.preparations.confirm_host(host, confirmation.revision, &[]);
                if self.acknowledgements.has_completed() {
                    self.resolve_watches(state, Some(describe_hop(self, host)), &batch.timings, now);
                }
                self.deliveries.record_received(&replica.effects, host, confirmation.revision, now);
            }
        }
        self.resolve_watches(state, None, &[], now);
        self.deliveries.send_states(replica, &self.routes, event_count, now);
    }

    fn handle_host_event(&mut self, replica: &Replica, route: Route, event: HostEvent, now: Time) {
        let state = &replica.state;
        match (event, self.routes.find_host(route)) {
            (HostEvent::Attached { host, is_primary }, _) => self.routes.attach_host(state, route, host, is_primary),
            (HostEvent::Detached, host) => {
                host.into_iter().for_each(|host| self.observations.record_route_loss(host, now));
                if let Some(host) = self.routes.detach_host(route) {
                    self.deliveries.resume_host(replica, &mut self.routes, host, now);
                }
            }
            (HostEvent::Abandoned(session), _) => {
                if let Some(id) = self.routes.find_host_id(state, route) {
                    self.verification.record_abandoned_session(state, id, &session);
                }
            }
            (HostEvent::Report(report), host) if state.is_divergent(report.get_position()) => {
                if let Some(id) = self.routes.find_host_id(state, route) {
                    self.verification.record_host_position(state, id, report.get_position());
                }
                match host {
                    _ if self.get_suspension().is_some() => {}
                    Some(host) => self.deliveries.queue_state(host),
                    None if report.session.history == state.history => self.deliveries.send_empty_state(state, route),
                    None => {}
                }
            }
            (HostEvent::Open(request), _) => self.handle_open(state, route, request, now),
            (HostEvent::End(session), Some(host)) => match state.is_session_live(host, session) {
                // The key has no era, and lost entries may have given another process the same one. Only a report shows the era.
                true if !self.routes.has_reported(host, route, session.id) => {}
                true => {
                    if let Some(report) = self.reports.find_live_report(state, host) {
                        self.recoveries.record_final_report(state, host, report);
                    }
                    self.propose(Command::EndSession { host, session: session.id });
                }
                false => self.deliveries.queue_state(host),
            },
            (HostEvent::Report(report), Some(host)) => self.handle_report(replica, host, route, report, now),
            // The host first connected after the backup that this history was restored from.
            (HostEvent::End(session) | HostEvent::Report(Report { session, .. }), None) => {
                if session.history < state.history {
                    self.deliveries.send_empty_state(state, route);
                }
            }
        }
    }

    fn handle_open(&mut self, state: &State, route: Route, request: SessionRequest, now: Time) {
        let Some(id) = self.routes.find_host_id(state, route).cloned() else { return };
        if let Some(host) = self.routes.find_host(route) {
            self.verification.record_return(host);
        }
        if let Some(host) = self.routes.find_host(route)
            && let Some(live) = &state.get_host(host).session
            && !live.is_abandoned_by(&request)
        {
            return match live.nonce == request.nonce {
                true => self.deliveries.queue_state(host),
                false => self.fencing.record_open_request(host, now),
            };
        }
        if state.are_sessions_held() {
            return;
        }
        if self.get_suspension().is_none() && self.open_timers.claim_proposal(request.nonce, now) {
            match state.check_agent_level(&id, *request.feature_level) {
                Ok(()) => self.propose(Command::OpenSession { host: id, request }),
                Err(refusal) => self.actions.push_back(StoreAction::LogRefusedSession(refusal)),
            }
        }
    }

    fn handle_report(&mut self, replica: &Replica, host: HostIndex, route: Route, report: Report, now: Time) {
        let state = &replica.state;
        if report.session.history == state.history && report.received > state.revision {
            return;
        }
        if !state.is_session_live(host, report.session) {
            if report.session.history <= state.history {
                self.deliveries.queue_state(host);
            }
            return;
        }
        if report.get_position().era == state.lineage.get_era() {
            self.verification.record_return(host);
        }
        self.host_levels.record_report(state, host, &report);
        self.acknowledgements.confirm_changes(host, report.received, &report.lagging);
        self.preparations.confirm_host(host, report.received, &report.preparing);
        self.deliveries.record_received(&replica.effects, host, report.received, now);
        if self.routes.record_session(host, route, report.session.id) {
            match self.routes.is_primary(host, route) {
                true => self.deliveries.resume_host(replica, &mut self.routes, host, now),
                false => self.deliveries.schedule_resumption(replica, host, now),
            }
        }
        if self.reports.record_report(host, report) {
            self.watches.check_host(state, &self.reports, host);
            self.placements.check_host(state, &self.reports, host);
            self.retire_grants(state, host, now);
        }
    }
}
