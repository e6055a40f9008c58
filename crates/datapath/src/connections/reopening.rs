//! A remote SYN with the key of a revoked TCP entry.
//!
//! The VM's socket may still have the revoked connection, whose segments a new entry would pass. So the entry stays until the VM
//! has answered with a SYN-ACK.

use super::entry::{Entry, IDLE_BEFORE_RESET, SENT_AFTER_RESET};
use super::store::ConnectionStore;

/// These bits of `attributes` have no other use until the entry is closed, and do not move with it.
const HAS_REMOTE_SYN: u8 = IDLE_BEFORE_RESET;
const IS_SYN_UNANSWERED: u8 = SENT_AFTER_RESET;

impl Entry {
    /// Whether a permitted remote SYN has passed while this entry was revoked.
    pub fn has_remote_syn(&self) -> bool {
        self.attributes & HAS_REMOTE_SYN != 0 && !self.is_closed()
    }
}

impl ConnectionStore {
    /// It restarts no timeout.
    pub fn record_remote_syn(&mut self, index: u32) {
        self.get_mut(index).attributes |= HAS_REMOTE_SYN | IS_SYN_UNANSWERED;
    }

    /// Returns whether the VM has yet to answer the last remote SYN, and takes that answer for sent.
    pub fn take_unanswered_syn(&mut self, index: u32) -> bool {
        let attributes = &mut self.get_mut(index).attributes;
        std::mem::replace(attributes, *attributes & !IS_SYN_UNANSWERED) & IS_SYN_UNANSWERED != 0
    }
}
