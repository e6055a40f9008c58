//! Commits again the revocations of certificates that a restore or a recovery has lost, and that servers remember.
//!
//! A host's claim is never taken here, because one host could then revoke every node. Reconciliation lists those.

use std::time::Duration;

use epochwall_protocol::lineage::Continuity;
use epochwall_state::Tables;
use epochwall_state::command::Command;
use epochwall_transport::Link;
use epochwall_transport::renewal::MESSAGE_TIMEOUT;
use tokio::time::{sleep, timeout};

use crate::Store;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// At other times a stolen key of a relay or a witness must not revoke anything.
fn may_lack_revocations(tables: &Tables) -> bool {
    tables.find_unaccepted_restore().is_some() || tables.lineage.continuity == Continuity::Recovered
}

impl Store {
    /// This node refuses the reported certificates at once.
    pub(crate) async fn receive_revocations(self, mut link: Link) {
        if let Ok(Ok(serials)) = timeout(MESSAGE_TIMEOUT, link.receiver.receive::<Vec<String>>()).await
            && self.read_state(|state| may_lack_revocations(state)) == Some(true)
        {
            self.0.endpoint.set_revoked_serials(serials.into_iter().collect());
        }
    }

    /// Never returns. While this node leads, it proposes each revocation that it knows and the log lacks.
    pub(crate) async fn commit_lost_revocations(self) {
        loop {
            sleep(CHECK_INTERVAL).await;
            let logged_serials = self.read_leader(|leader, state, _| {
                let is_writable = leader.get_suspension().is_none() || state.lineage.continuity == Continuity::Restored;
                is_writable.then(|| state.revoked_serials.clone())
            });
            let Ok(Some(logged_serials)) = logged_serials else { continue };
            let mut serials = self.0.endpoint.list_revoked_serials();
            serials.retain(|serial| !logged_serials.contains(serial));
            for serial in serials {
                match self.submit(Command::RevokeCertificate { serial: serial.clone() }.into(), || ()).await {
                    Ok(_) => tracing::warn!(serial, "revoked a certificate again, whose revocation the log had lost"),
                    Err(_) => break,
                }
            }
        }
    }
}
