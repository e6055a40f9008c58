//! Follows the newest leader. The runtime keeps a link to every store node, and the leader announces itself on its own.

use std::collections::BTreeMap;

use super::{Relay, RelayAction};
use crate::command::Request;
use crate::lineage::{Position, get_era};
use crate::messages::{Entry, Hello, LeaderToRelay, RelayToLeader};
use crate::{HistoryId, LinkId, Revision, Term, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct Uplink {
    /// The link to the leader of `term`, while it is open.
    pub link: Option<LinkId>,
    pub history: HistoryId,
    pub term: Term,
    /// The entry at which the replica stopped, and why, until the runtime has logged it.
    undecodable_entry: Option<(Revision, String)>,
    /// The history that each open link has announced.
    announced_histories: BTreeMap<LinkId, HistoryId>,
}

impl Relay {
    pub fn handle_store_link_closed(&mut self, link: LinkId) {
        self.uplink.link.take_if(|current| *current == link);
        self.uplink.announced_histories.remove(&link);
    }

    /// Returns the revision of an entry that this relay has failed to decode, and the reason. It applies no later entry.
    pub fn take_decode_error(&mut self) -> Option<(Revision, String)> {
        self.uplink.undecodable_entry.take()
    }

    pub fn handle_leader_message(&mut self, link: LinkId, message: LeaderToRelay, now: Time) {
        match message {
            LeaderToRelay::Leading { history, term } => {
                self.follow_leader(link, history, term);
                self.answer_other_leaders(link, history, term);
            }
            // The leader has judged the position in the hello, and a late message of another era would falsify that.
            LeaderToRelay::Entries { era, .. } if era != get_era(self.uplink.term) => {}
            LeaderToRelay::Entries { history, first_revision, entries, .. } => {
                self.apply_entries(history, first_revision, &entries);
            }
            _ if self.uplink.link != Some(link) => {}
            LeaderToRelay::SnapshotRequired { history, revision } => {
                // A replica that was loaded since has sent its own hello. One that an earlier leader has advanced asks again.
                if self.get_position().is_some_and(|position| position <= (history, revision)) {
                    self.discard_replica();
                }
                self.greet_leader();
            }
            LeaderToRelay::Renewed { batch, generation, refused, barred } => {
                self.handle_renewed(batch, generation, &refused, &barred, now);
            }
            LeaderToRelay::Directory(directory) if directory.stamp > self.directory.stamp => {
                self.actions.push_back(RelayAction::SetRevokedSerials(directory.revoked_serials.clone()));
                self.directory = directory;
                self.alert_standby_links();
            }
            LeaderToRelay::Directory(_) => {}
            LeaderToRelay::Floors(table) => {
                self.witness.handle_floors(table);
                if self.witness.get_term() == Some((self.uplink.history, self.uplink.term)) {
                    self.send_to_leader(RelayToLeader::FloorsLoaded { term: self.uplink.term });
                }
            }
            LeaderToRelay::Fence { history, term, sessions } => {
                let sessions = self.witness.handle_fence((history, term), &sessions, now);
                if !sessions.is_empty() {
                    self.send_to_leader(RelayToLeader::Fenced { term, sessions });
                }
            }
        }
    }

    fn follow_leader(&mut self, link: LinkId, history: HistoryId, term: Term) {
        let own_history = self.state.as_ref().map(|state| state.history);
        let is_foreign = own_history.is_some_and(|own| own > history || own < history && self.config.is_embedded);
        if is_foreign || (history, term) < (self.uplink.history, self.uplink.term) {
            return;
        }
        if own_history.is_some_and(|own| own < history) {
            self.discard_replica();
        }
        self.witness.handle_history(history);
        self.uplink.link = Some(link);
        self.uplink.history = history;
        self.uplink.term = term;
        self.greet_leader();
    }

    /// Tells the leaders of earlier histories and eras that a later one exists. They are deposed, or have lost it.
    fn answer_other_leaders(&mut self, link: LinkId, history: HistoryId, term: Term) {
        self.uplink.announced_histories.insert(link, history);
        let followed = Position { history: self.uplink.history, era: get_era(self.uplink.term), revision: 0 };
        let newest = self.state.as_ref().map_or(followed, |state| state.get_position().max(followed));
        for (&other, &other_history) in &self.uplink.announced_histories {
            if other_history < newest.history
                || other == link && (history, get_era(term)) < (newest.history, newest.era)
            {
                self.actions.push_back(RelayAction::SendToLeader(other, RelayToLeader::Position(newest)));
            }
        }
    }

    pub(super) fn report_earlier_stores(&mut self) {
        if self.uplink.announced_histories.values().any(|&history| history < self.uplink.history) {
            self.send_to_leader(RelayToLeader::EarlierStore);
        }
    }

    /// Sends everything that a leader must know of this relay.
    pub(super) fn greet_leader(&mut self) {
        let is_streamed = !self.config.is_embedded;
        if is_streamed && self.state.is_none() && !std::mem::replace(&mut self.is_loading, true) {
            self.actions.push_back(RelayAction::LoadSnapshot);
        }
        if self.state.as_ref().is_some_and(|state| state.history != self.uplink.history) {
            self.uplink.link = None;
        }
        let start = Position { history: self.uplink.history, ..Position::default() };
        self.send_to_leader(RelayToLeader::Hello(Hello {
            position: self.state.as_ref().map_or(start, |state| state.get_position()),
            nonce: self.config.nonce,
            address: self.config.address.clone(),
            failure_domain: self.config.failure_domain.clone(),
            zone: self.config.zone.clone(),
            stream_after: self.get_revision().filter(|_| is_streamed),
        }));
        self.repeat_lease_batches();
        self.fanout.repeat_reports();
    }

    /// Returns `None` without a whole replica.
    pub(super) fn get_position(&self) -> Option<(HistoryId, Revision)> {
        Some((self.state.as_ref()?.history, self.get_revision()?))
    }

    /// Entries are committed whichever leader sent them, so only their position matters.
    fn apply_entries(&mut self, history: HistoryId, first_revision: Revision, entries: &[Entry]) {
        for (revision, entry) in (first_revision.max(1)..).zip(entries) {
            if self.get_position() == Some((history, revision - 1)) {
                match entry.data.as_deref().map(Request::decode).transpose() {
                    Ok(request) => self.apply_entry(entry.term, request),
                    // Skipping it would make the replicas diverge. Leases need no later entry.
                    Err(error) => self.uplink.undecodable_entry = Some((revision, error.to_string())),
                }
            }
        }
    }
}
