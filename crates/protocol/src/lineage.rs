//! Tells whether a position that another node holds is part of this log.
//!
//! If a majority of the voters loses its disks, the log continues from an earlier entry and issues revisions again. So a
//! revision alone names no entry. Each recovery that may have lost entries starts a new [`Era`] with a random number,
//! and an era with a revision does name one. A node holds one [`Position`], and moves only to a log that contains it.

use std::fmt;

use epochwall_policy::Id;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::{HistoryId, HostIndex, Revision, Term};

/// The consensus layer chooses the terms.
pub const TERMS_PER_ERA: u64 = 100_000;

/// A range of terms within which no committed entry is lost.
pub type Era = u64;

pub fn get_era(term: Term) -> Era {
    term / TERMS_PER_ERA
}

/// The newest entry that a node's state reflects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub history: HistoryId,
    pub era: Era,
    pub revision: Revision,
}

/// A position that the log does not contain, and the node that held it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub node: Id,
    pub position: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Continuity {
    /// No node forwards under entries that the log lacks.
    #[default]
    Verified,
    /// An era has begun, and hosts may hold leases and rules from lost entries.
    Recovered,
    /// The history has begun from a backup, and hosts may hold leases of the history that it replaces.
    Restored,
    /// Final: only a new history continues from here.
    Stopped(Proof),
}

/// The eras of one history. The default is that of a log that has had only era 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Each earlier era with its last revision, oldest first.
    ended_eras: Vec<(Era, Revision)>,
    era: Era,
    /// No leader has appended an entry yet. Its election is a recovery, but has nothing to lose.
    is_unused: bool,
    pub continuity: Continuity,
    /// The last era in which a change can have been acknowledged.
    serving_era: Era,
    /// The hosts that have had no session since the last verification. `None` if none was ever needed.
    absent_hosts: Option<OrdSet<HostIndex>>,
}

impl Lineage {
    pub fn new(continuity: Continuity) -> Self {
        Self { is_unused: true, continuity, ..Self::default() }
    }

    pub fn get_era(&self) -> Era {
        self.era
    }

    /// Returns the revision of the current era's first entry.
    pub fn get_first_revision(&self) -> Revision {
        self.ended_eras.last().map_or(0, |&(_, last)| last + 1)
    }

    /// Returns the era of the entry at `revision`.
    pub fn find_era(&self, revision: Revision) -> Era {
        self.ended_eras.iter().find(|&&(_, last)| revision <= last).map_or(self.era, |&(era, _)| era)
    }

    /// Call this for each entry, with the revision before it. Returns whether the entry starts an era.
    pub fn record_term(&mut self, term: Term, previous_revision: Revision) -> bool {
        let is_new_era = get_era(term) > self.era;
        if is_new_era {
            self.ended_eras.push((self.era, previous_revision));
            self.era = get_era(term);
            if !self.is_unused && !matches!(self.continuity, Continuity::Stopped(_)) {
                self.continuity = Continuity::Recovered;
            }
        }
        if self.continuity == Continuity::Verified {
            self.serving_era = self.era;
        }
        self.is_unused &= term == 0;
        is_new_era
    }

    /// Returns whether `position` is off this lineage of `history`, as opposed to on it or ahead of it in its last era.
    ///
    /// A position of an earlier history is not, unless `history` has reused its revision. The answer is also true for
    /// a later era, so it proves a loss only if the lineage is known to be current.
    pub fn is_divergent(&self, history: HistoryId, position: Position) -> bool {
        if position.history != history {
            return position.history.max(position.revision) >= history;
        }
        position.era != self.era
            && !self.ended_eras.iter().any(|&(era, last)| era == position.era && position.revision <= last)
    }

    /// Returns whether a host at `position` of `history` may have a lease.
    pub fn permits_lease(&self, history: HistoryId, position: Position) -> bool {
        match &self.continuity {
            // A later history acknowledges changes that this one's hosts lack.
            Continuity::Stopped(proof) if proof.position.history > history => false,
            // No acknowledged change is newer than this era's lost entries, and none will be.
            Continuity::Stopped(_) if position.era == self.serving_era => true,
            _ => !self.is_divergent(history, position),
        }
    }

    /// Returns whether `host` can honestly hold a divergent position. Any other host's claim is ignored, or one
    /// compromised host could stop the store at any time. `None` is a host that the log does not know.
    pub fn is_host_credible(&self, host: Option<HostIndex>) -> bool {
        self.continuity != Continuity::Verified
            || self.absent_hosts.as_ref().is_some_and(|absent| host.is_none_or(|host| absent.contains(&host)))
    }

    pub(crate) fn record_verification(&mut self, absent_hosts: OrdSet<HostIndex>) {
        self.continuity = Continuity::Verified;
        self.serving_era = self.era;
        self.absent_hosts = Some(absent_hosts);
    }

    pub(crate) fn record_session(&mut self, host: HostIndex) {
        if let Some(absent_hosts) = &mut self.absent_hosts {
            absent_hosts.remove(&host);
        }
    }

    /// Returns a copy for witnesses and hosts, which lacks the list of absent hosts.
    pub fn copy_eras(&self) -> Self {
        Self { absent_hosts: None, ..self.clone() }
    }
}

impl fmt::Display for Proof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, position: Position { history, revision, .. } } = self;
        write!(
            formatter,
            "the store has stopped, because {node} holds revision {revision} of history {history}, which its log lacks; \
             unless a newer cluster has replaced this one, stop every store node and witness, and start a new history \
             with `epochwall store init --from-data-directory` or `--from-backup`"
        )
    }
}
