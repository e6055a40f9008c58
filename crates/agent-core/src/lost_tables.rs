//! Follows a loss of the host's tables until each running guest has a table again.
//!
//! A placement says that a guest starts, but the caller can also place one that is running: again on its host, or after a
//! restore or a recovery has lost it. A host that has its tables notices that. One that has lost them cannot, so it records a loss.

use epochwall_protocol::lineage::Lineage;
use epochwall_protocol::{HistoryId, Revision, SessionId, Time};
use serde::{Deserialize, Serialize};

use super::{Agent, RuleIndex, TABLE_DELIVERY_TIMEOUT};

/// Guests that an earlier process has served may be running without a table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TableLoss {
    /// No packet of those guests has passed since then.
    time: Time,
    /// Whether the session's store may not know all of them.
    pub may_store_lack_guests: bool,
    /// The first revision of an era that has begun since the inherited position. The end of that position was lost with the
    /// tables, so it does not prove that the store has every entry which those guests were under.
    pub unproven_revision: Option<Revision>,
}

impl TableLoss {
    /// Returns the time of the loss, if the guest of a placement at `revision` may be one whose table was lost.
    pub fn find_time(&self, revision: Revision, session_id: SessionId) -> Option<Time> {
        (self.may_store_lack_guests || revision < session_id.to_revision()).then_some(self.time)
    }

    /// Whether a guest can still lack its table after the session's view has been applied.
    pub fn outlasts_view(&self, now: Time) -> bool {
        self.may_store_lack_guests && now < self.time + TABLE_DELIVERY_TIMEOUT
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Says that this process may not have inherited every table of this boot, and that no earlier one forwards after `now`.
    pub fn record_table_loss(&mut self, now: Time) {
        self.table_loss = Some(TableLoss { time: now, may_store_lack_guests: true, unproven_revision: None });
    }

    /// Says that this is the first process since the host's boot. Call it after [`Self::inherit_position`].
    pub fn record_reboot(&mut self) {
        let position = self.abandoned_session.as_ref().map(|session| session.position);
        self.inherit_previous_boot_revision(position.map_or(Revision::ZERO, |position| position.revision));
    }

    /// Returns a revision that the host had received before its boot, until a session of this boot has had a view. Keep it with
    /// [`Self::has_every_table`], for [`Self::inherit_previous_boot_revision`].
    pub fn get_previous_boot_revision(&self) -> Option<Revision> {
        self.previous_boot_revision
    }

    pub fn inherit_previous_boot_revision(&mut self, revision: Revision) {
        self.previous_boot_revision = Some(revision);
    }

    /// Call this with each whole state that offers a session, before that replaces the inherited position.
    pub(super) fn record_offered_era(&mut self, history: HistoryId, lineage: &Lineage) {
        let position = self.abandoned_session.as_ref().map(|session| session.position);
        if let Some(loss) =
            self.table_loss.as_mut().filter(|_| self.session.is_none() && self.previous_session.is_none())
        {
            let is_new_era =
                position.is_some_and(|position| position.history == history && position.era < lineage.get_era());
            loss.unproven_revision = is_new_era.then(|| lineage.get_first_revision());
        }
    }

    /// Whether each guest of this host that can have unexpired flows has a table. Keep that fact with the tables' files. A
    /// process that does not find it calls [`Self::record_table_loss`], unless it is the first since the boot.
    pub fn has_every_table(&self) -> bool {
        self.table_loss.is_none()
    }
}
