//! A relay's role as a witness: it approves renewals while the leader is unreachable, unless the leader has fenced them.
//!
//! All of its state is in memory. After a restart it approves nothing until a leader has sent it a floor table, and
//! assumes that its previous process approved every host just before this one started.

use crate::messages::{FencedSession, FloorTable, WitnessReply, WitnessRequest};
use crate::{HistoryId, HostIndex, SessionId, Term, Time, add_drift_margin};

/// Bounds the memory that a malformed request can claim.
const HOST_LIMIT: usize = 1 << 22;

#[derive(Clone, Debug)]
pub struct WitnessRole {
    nonce: u64,
    started_at: Time,
    table: Option<FloorTable>,
    /// The time of the last approval for each host.
    approved_at: Vec<Time>,
}

impl WitnessRole {
    pub fn new(nonce: u64, now: Time) -> Self {
        Self { nonce, started_at: now, table: None, approved_at: Vec::new() }
    }

    pub fn handle_floors(&mut self, mut table: FloorTable) {
        if table.nonce != self.nonce {
            return;
        }
        match &self.table {
            Some(old) if (old.history, old.term) > (table.history, table.term) => return,
            // Fences of this term may have overtaken the table.
            Some(old) if (old.history, old.term) == (table.history, table.term) => {
                table.generation = table.generation.max(old.generation);
                (0..).zip(&old.floors).for_each(|(host, &floor)| raise_floor(&mut table.floors, host, floor));
            }
            _ => {}
        }
        self.table = Some(table);
    }

    pub fn get_term(&self) -> Option<(HistoryId, Term)> {
        self.table.as_ref().map(|table| (table.history, table.term))
    }

    /// Stops approving for a history that has been replaced.
    pub fn handle_history(&mut self, history: HistoryId) {
        self.table.take_if(|table| table.history < history);
    }

    /// Returns `None` if this witness cannot vouch for the request's position or generation.
    pub fn handle_request(&mut self, request: &WitnessRequest, now: Time) -> Option<WitnessReply> {
        let table = self.table.as_ref()?;
        let is_contained =
            table.history == request.position.history && !table.lineage.is_divergent(table.history, request.position);
        if !is_contained || table.generation < request.generation {
            return None;
        }
        let mut refused = Vec::new();
        for (position, renewal) in (0..).zip(request.renewals.iter()) {
            let host = renewal.host as usize;
            if host >= HOST_LIMIT || table.floors.get(host).is_some_and(|&floor| renewal.session < floor) {
                refused.push(position);
                continue;
            }
            if self.approved_at.len() <= host {
                self.approved_at.resize(host + 1, self.started_at);
            }
            self.approved_at[host] = now;
        }
        Some(WitnessReply { generation: request.generation, batch: request.batch, refused })
    }

    /// Stops approving `sessions`, and returns those whose last approval has run out.
    pub fn handle_fence(
        &mut self,
        (history, term): (HistoryId, Term),
        sessions: &[FencedSession],
        now: Time,
    ) -> Vec<(HostIndex, SessionId)> {
        let Some(table) = self.table.as_mut().filter(|table| (table.history, table.term) == (history, term)) else {
            return Vec::new();
        };
        let mut fenced = Vec::new();
        for &FencedSession { host, session, lease } in sessions {
            raise_floor(&mut table.floors, host, session + 1);
            let approved_at = self.approved_at.get(host as usize).unwrap_or(&self.started_at);
            if now >= *approved_at + add_drift_margin(lease) {
                fenced.push((host, session));
            }
        }
        fenced
    }
}

fn raise_floor(floors: &mut Vec<SessionId>, host: HostIndex, floor: SessionId) {
    let host = host as usize;
    if floors.len() <= host {
        floors.resize(host + 1, 0);
    }
    floors[host] = floors[host].max(floor);
}
