//! What an operator does: forced expiries, backups and restores.

use epochwall_protocol::state::{State, Tables};

use super::raft::Raft;
use super::stores::Store;
use super::{Cluster, Exit, Fault, NodeId};
use crate::oracle::Ledger;

/// A restore takes its history id from the wall clock, which is far beyond any revision.
const HISTORY_SPACING: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub struct Backup(Tables, Ledger);

impl Cluster {
    pub fn force_expiry(&mut self, host: NodeId) {
        let id = self.get_identity(host).clone();
        let Some(node) = self.get_leader().filter(|&node| self.is_responsive(node)) else { return };
        self.trace(node, format_args!("FORCE the expiry of {id}"));
        self.drive_store(node, |store, _| {
            if let Some((leader, replica)) = store.get_leader_mut()
                && let Some(host) = replica.find_host(id.as_str())
                && let Some(session) = replica.get_session_id(host)
            {
                leader.force_expiry(host, session);
            }
        });
    }

    pub fn take_backup(&self) -> Backup {
        Backup(Tables::clone(self.get_state()), self.oracle.ledger.clone())
    }

    /// Stops every store node, and starts a new history. Relays, dedicated witnesses and hosts keep running.
    pub fn restore_backup(&mut self, Backup(tables, ledger): Backup) {
        let stores = self.list_stores();
        self.repairs.retain(|(_, fault)| !matches!(fault, Fault::Stopped(node, _) if stores.contains(node)));
        let outage: Vec<_> = stores.map(|node| Fault::Stopped(node, Exit::Crash)).collect();
        outage.iter().for_each(|&fault| self.inject(fault));
        let history = (self.get_state().revision / HISTORY_SPACING + 1) * HISTORY_SPACING;
        let tables = State::from(tables).start_history(history);
        self.trace(0, format_args!("RESTORE {tables:?}"));
        self.count("restores");
        self.oracle.record_restore(ledger, &tables, self.now);
        self.raft = Raft::new(&tables, self.now);
        self.stores.fill_with(|| Store::new(tables.clone()));
        self.api.cancel_watches();
        outage.iter().for_each(|&fault| self.repair(fault));
    }
}
