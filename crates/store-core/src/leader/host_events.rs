//! Passes what the hosts say through a relay to the leader's components.

use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::{
    Delivery, Effect, EffectKind, HostBatch, HostEvent, HostState, RelayTiming, Report, RuleChanges, SessionRequest,
    StoreToRelay,
};
use epochwall_protocol::{HostIndex, LinkId, Revision, Time};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::Leader;
use crate::host_routes::Route;
use crate::shard::ToShard;
use crate::shard::messages::{Receipt, ReceiptDetails, ShardCommand};
use crate::{Replica, StoreAction};

type Timings = Arc<[(Revision, RelayTiming)]>;

impl Leader {
    pub(crate) fn handle_host_batch(&mut self, replica: &Replica, link: LinkId, mut batch: HostBatch, now: Time) {
        let Some(relay) = self.routes.find_relay(link) else { return };
        let (events, timings) = (std::mem::take(&mut batch.events), Timings::from(&batch.timings[..]));
        let event_count = events.len();
        for (slot, event) in events {
            self.handle_host_event(replica, Route { relay, slot }, event, &timings, now);
        }
        if !batch.confirmations.is_empty() {
            self.shards.broadcast_command(&ToShard::from_confirmations(link, batch).0);
        }
        self.admit_returning_hosts(replica, now);
        self.send_states(replica, event_count, now);
    }

    fn handle_host_event(&mut self, replica: &Replica, route: Route, event: HostEvent, timings: &Timings, now: Time) {
        let state = &replica.state;
        match (event, self.routes.find_host(route)) {
            (HostEvent::Attached { host, is_primary }, _) => {
                self.routes.attach_host(&mut self.shards, state, route, host, is_primary, now)
            }
            (HostEvent::Detached, host) => {
                host.into_iter().for_each(|host| self.observations.record_route_loss(host, now));
                self.routes.detach_host(&mut self.shards, route, now);
            }
            (HostEvent::Abandoned(session), _) => {
                if let Some(id) = self.routes.find_host_id(state, route) {
                    self.verification.record_abandoned_session(state, id, &session);
                    self.lost_hosts.record_session(state, id, session.position.history);
                }
            }
            (HostEvent::Report(report), host) if state.is_divergent(report.get_position()) => {
                if let Some(id) = self.routes.find_host_id(state, route) {
                    self.verification.record_host_position(state, id, report.get_position());
                }
                match host {
                    _ if self.get_suspension().is_some() => {}
                    Some(host) => self.states.queue_state(host),
                    None if report.session.history == state.history => self.send_empty_state(state, route),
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
                false => self.states.queue_state(host),
            },
            (HostEvent::Report(report), Some(host)) => self.handle_report(state, host, route, report, timings, now),
            // The host first connected after the backup that this history was restored from.
            (HostEvent::End(session) | HostEvent::Report(Report { session, .. }), None) => {
                if session.history < state.history {
                    self.send_empty_state(state, route);
                }
            }
        }
    }

    /// Tells the agent of a host that the state does not know that it has no session.
    fn send_empty_state(&mut self, state: &State, route: Route) {
        let host_state = HostState { session: None, rules: RuleChanges::default(), lineage: state.lineage.copy_eras() };
        let Position { history, era, revision, .. } = state.get_position();
        let effect = Arc::new(Effect { history, era, revision, kind: EffectKind::Host(Box::new(host_state)) });
        let delivery = Delivery::new(effect, vec![(route.slot, revision - Revision::ZERO)]);
        let link = self.routes.get_link(route.relay);
        self.actions.push_back(StoreAction::SendToRelay(link, StoreToRelay::Deliver(vec![delivery])));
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
                true => self.states.queue_state(host),
                false => self.fencing.record_open_request(host, now),
            };
        }
        // Changes already wait for a host whose earlier session is live, and the state of one without VMs costs little.
        let is_returning =
            |&host: &HostIndex| state.get_session_id(host).is_none() && !state.get_host_vms(host).is_empty();
        let request = match self.routes.find_host(route).filter(is_returning) {
            Some(host) if self.can_open_sessions(state) => self.returns.queue_request(host, route.relay, request),
            _ => Some(request),
        };
        if let Some(request) = request {
            self.propose_session(state, id, request, now);
        }
    }

    pub(super) fn admit_returning_hosts(&mut self, state: &State, now: Time) {
        while let Some((host, request)) = self.returns.admit_request(
            |host| state.get_session_id(host).is_none() && self.routes.list_routes(host).next().is_some(),
            now,
        ) {
            self.propose_session(state, state.get_host(host).id.clone(), request, now);
        }
    }

    fn can_open_sessions(&self, state: &State) -> bool {
        !state.are_sessions_held() && self.get_suspension().is_none()
    }

    fn propose_session(&mut self, state: &State, id: Id, request: SessionRequest, now: Time) {
        if self.can_open_sessions(state) && self.open_timers.claim_proposal(request.nonce, now) {
            match state.check_agent_level(&id, *request.feature_level).and(state.choose_session_zone(&id, &request)) {
                Ok(_) => {
                    let history = self.lost_hosts.find_history(state, &id).filter(|_| state.feature_level >= LEVEL_5);
                    if let Some(history) = history {
                        self.propose(Command::ReopenRestoreReview { history });
                    }
                    self.propose(Command::OpenSession { host: id, request });
                }
                Err(refusal) => self.actions.push_back(StoreAction::LogRefusedSession(refusal)),
            }
        }
    }

    fn handle_report(
        &mut self,
        state: &State,
        host: HostIndex,
        route: Route,
        report: Report,
        timings: &Timings,
        now: Time,
    ) {
        if report.session.history == state.history && report.received > state.revision {
            return;
        }
        if !state.is_session_live(host, report.session) {
            if report.session.history <= state.history {
                self.states.queue_state(host);
            }
            return;
        }
        if report.get_position().era == state.lineage.get_era() {
            self.verification.record_return(host);
        }
        self.host_levels.record_report(state, host, &report);
        self.outcomes.record_report(host, &report);
        self.routes.record_session(host, route, report.session.id);
        let has_details = !report.lagging.is_empty() || !report.preparing.is_empty() || !timings.is_empty();
        let details = has_details.then(|| {
            let (lagging, preparing) = (report.lagging.clone(), report.preparing.clone());
            Box::new(ReceiptDetails { lagging, preparing, timings: timings.clone() })
        });
        let receipt = Receipt { host, route, session: report.session.id, received: report.received, details };
        self.shards.send_for_host(host, ShardCommand::Report(receipt));
        if self.reports.record_report(host, report) {
            self.returns.record_report(host, self.reports.get_fetching_hosts().contains(&host), now);
            self.watches.check_host(state, &self.reports, host);
            self.placements.check_host(state, &self.reports, host);
            self.retire_grants(state, host, now);
        }
    }
}
