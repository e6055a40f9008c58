//! Tells whether a position that another node holds is part of this log.
//!
//! If a majority of the voters loses its disks, the log continues from an earlier entry and issues revisions again. So a
//! revision alone names no entry. Each recovery that may have lost entries starts a new [`Era`] with a random number,
//! so that two logs differ in their eras. The surviving log can also end with entries that never committed, beside lost
//! ones of a later leader of the same era. So an entry is lost if its revision or its term is beyond its era's end.
//! A node holds one [`Position`], and moves only to a log that contains it.
//!
//! Terms are recorded from feature level 3 on. They are encoded as an [`EraField`], where the stored data of release 0.2 has an era.

use std::fmt;

use epochwall_policy::Id;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::{HistoryId, HostIndex, Revision, Term};

/// The consensus layer chooses the terms.
pub const TERMS_PER_ERA: u64 = 100_000;

/// From feature level 4 on, each term advances the revision by this much, which exceeds any log's uncommitted revisions.
pub const TERM_STRIDE: u64 = 1 << 15;

/// No history takes revisions faster on average. As this exceeds 1, revisions stay behind the id of a later restore.
pub const MICROSECONDS_PER_REVISION: u64 = 2;

/// A range of terms within which no committed entry is lost.
pub type Era = u64;

pub fn get_era(term: Term) -> Era {
    term.0 / TERMS_PER_ERA
}

/// The least jump in revisions while the clock is behind them: 100 years at 300 changes per second.
pub const REVISION_JUMP: u64 = 1 << 40;

/// Returns an id beyond every revision of the history that has reached `known_revision`. Two restores of one backup must not
/// get the same id, so they differ in `unix_time_us`.
pub fn choose_later_history(known_revision: Revision, unix_time_us: u64) -> HistoryId {
    known_revision.saturating_add(REVISION_JUMP + unix_time_us % REVISION_JUMP).0
}

/// An era, or with [`TERM_FLAG`] a term, which implies its era.
pub type EraField = u64;

/// No era has this bit, and a term reaches it only after millions of recoveries.
const TERM_FLAG: EraField = 1 << 63;

/// `term` is 0, or a term of `era`.
pub fn encode_era_field(era: Era, term: Term) -> EraField {
    if term == Term::ZERO { era } else { term.0 | TERM_FLAG }
}

/// Returns the era, and the term or 0.
pub fn decode_era_field(field: EraField) -> (Era, Term) {
    let term = field & !TERM_FLAG;
    if term == field { (field, Term::ZERO) } else { (get_era(Term(term)), Term(term)) }
}

/// The newest entry that a node's state reflects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "EncodedPosition", into = "EncodedPosition")]
pub struct Position {
    pub history: HistoryId,
    pub era: Era,
    pub revision: Revision,
    /// A term of `era` that has committed an entry, and is no earlier than that of `revision`. 0 if none is known.
    pub term: Term,
}

type EncodedPosition = (HistoryId, EraField, Revision);

impl From<EncodedPosition> for Position {
    fn from((history, era_field, revision): EncodedPosition) -> Self {
        let (era, term) = decode_era_field(era_field);
        Self { history, era, revision, term }
    }
}

impl From<Position> for EncodedPosition {
    fn from(Position { history, era, revision, term }: Position) -> Self {
        (history, encode_era_field(era, term), revision)
    }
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
    ends: EraEnds,
    era: Era,
    /// No leader has appended an entry yet. Its election is a recovery, but has nothing to lose.
    is_unused: bool,
    pub continuity: Continuity,
    /// The last era in which a change can have been acknowledged.
    serving_era: Era,
    /// The hosts that have had no session since the last verification. `None` if none was ever needed.
    absent_hosts: Option<OrdSet<HostIndex>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedEraEnds", into = "EncodedEraEnds")]
struct EraEnds {
    /// Each earlier era with its last revision, oldest first.
    revisions: Vec<(Era, Revision)>,
    /// The last term of each era that had an entry at feature level 3, the current one included. Oldest first.
    terms: Vec<Term>,
}

/// The terms come first, each with revision 0.
type EncodedEraEnds = Vec<(EraField, Revision)>;

impl From<EncodedEraEnds> for EraEnds {
    fn from(mut revisions: EncodedEraEnds) -> Self {
        let terms = revisions.extract_if(.., |(field, _)| *field & TERM_FLAG != 0);
        Self { terms: terms.map(|(field, _)| decode_era_field(field).1).collect(), revisions }
    }
}

impl From<EraEnds> for EncodedEraEnds {
    fn from(EraEnds { revisions, terms }: EraEnds) -> Self {
        terms.into_iter().map(|term| (encode_era_field(get_era(term), term), Revision::ZERO)).chain(revisions).collect()
    }
}

impl Lineage {
    pub fn new(continuity: Continuity) -> Self {
        Self { is_unused: true, continuity, ..Self::default() }
    }

    pub fn get_era(&self) -> Era {
        self.era
    }

    /// Returns whether the history has committed no entry. It then replaces no other.
    pub fn is_unused(&self) -> bool {
        self.is_unused && self.ends.terms.is_empty()
    }

    /// Returns the revision after the previous era's last. A stride can put this era's first entry beyond it.
    pub fn get_first_revision(&self) -> Revision {
        self.ends.revisions.last().map_or(Revision::ZERO, |&(_, last)| last + 1)
    }

    /// Returns the era of the entry at `revision`.
    pub fn find_era(&self, revision: Revision) -> Era {
        self.ends.revisions.iter().find(|&&(_, last)| revision <= last).map_or(self.era, |&(era, _)| era)
    }

    /// Returns the last revision of `era`, unless it is the current era or not one of this log.
    pub fn find_era_end(&self, era: Era) -> Option<Revision> {
        self.ends.revisions.iter().find(|&&(other, _)| other == era).map(|&(_, last)| last)
    }

    pub fn get_serving_era(&self) -> Era {
        self.serving_era
    }

    /// Returns the term of the last entry, or 0 if it is not recorded.
    pub fn get_term(&self) -> Term {
        self.find_last_term(self.era).unwrap_or(Term::ZERO)
    }

    /// Returns the term in which `era` ended, or `None` if it is the current one or has no recorded term.
    pub fn find_final_term(&self, era: Era) -> Option<Term> {
        self.find_last_term(era).filter(|_| era != self.era)
    }

    fn find_last_term(&self, era: Era) -> Option<Term> {
        self.ends.terms.iter().rev().copied().find(|&term| get_era(term) == era)
    }

    /// Call this for each entry of feature level 3, after [`Self::record_term`]. Returns whether `term` is new.
    pub fn record_last_term(&mut self, term: Term) -> bool {
        let is_new = term > self.ends.terms.last().copied().unwrap_or(Term::ZERO);
        if is_new {
            self.ends.terms.pop_if(|last| get_era(*last) == get_era(term));
            self.ends.terms.push(term);
        }
        is_new
    }

    /// Call this for each entry, with the revision before it. Returns whether the entry starts an era.
    pub fn record_term(&mut self, term: Term, previous_revision: Revision) -> bool {
        let is_new_era = get_era(term) > self.era;
        if is_new_era {
            self.ends.revisions.push((self.era, previous_revision));
            self.era = get_era(term);
            if !self.is_unused && !matches!(self.continuity, Continuity::Stopped(_)) {
                self.continuity = Continuity::Recovered;
            }
        }
        if self.continuity == Continuity::Verified {
            self.serving_era = self.era;
        }
        self.is_unused &= term == Term::ZERO;
        is_new_era
    }

    /// Returns whether `position` is off this lineage of `history`, as opposed to on it or ahead of it in its last era.
    ///
    /// A position of an earlier history is not, unless `history` has reused its revision. The answer is also true for
    /// a later era, so it proves a loss only if the lineage is known to be current.
    pub fn is_divergent(&self, history: HistoryId, position: Position) -> bool {
        if position.history != history {
            return position.history.max(position.revision.0) >= history;
        }
        let has_revision = |&(era, last): &(Era, Revision)| era == position.era && position.revision <= last;
        let lacks_term = self.find_final_term(position.era).is_some_and(|last| position.term > last);
        position.era != self.era && (lacks_term || !self.ends.revisions.iter().any(has_revision))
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

    /// Returns whether a recovery or the restore of this history has ever been verified.
    pub fn was_verified(&self) -> bool {
        self.absent_hosts.is_some()
    }

    pub fn record_verification(&mut self, absent_hosts: OrdSet<HostIndex>) {
        self.continuity = Continuity::Verified;
        self.serving_era = self.era;
        self.absent_hosts = Some(absent_hosts);
    }

    pub fn record_session(&mut self, host: HostIndex) {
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
