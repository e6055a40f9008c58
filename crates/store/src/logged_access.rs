//! The changes of tokens and certificates that a starting node's log holds beyond its snapshot.
//!
//! The node applies none of them until it has a leader, and cannot tell which are committed. So until it has caught up,
//! it honours every revocation among them, unless another voter shows that a certificate's was not committed.

use std::collections::{HashMap, HashSet};

use epochwall_protocol::Revision;
use epochwall_protocol::command::Command;
use epochwall_protocol::state::{Tables, Token};

/// Exceeds any entry that creates or revokes a token or a certificate, including its audit note.
pub(crate) const MAX_ACCESS_ENTRY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct LoggedAccess {
    pub revoked_serials: HashSet<String>,
    revoked_digests: HashSet<[u8; 32]>,
    /// Each with the revision of its entry. If that was refused or not committed, nobody was given the secret.
    created_tokens: HashMap<[u8; 32], (Revision, Token)>,
}

impl LoggedAccess {
    /// `command` is that of the entry at `position` after `snapshot`.
    pub fn record_command(&mut self, snapshot: &Tables, position: usize, command: Command) {
        match command {
            Command::RevokeCertificate { serial } => drop(self.revoked_serials.insert(serial)),
            Command::CreateToken { digest, token } => {
                self.created_tokens.insert(digest, (snapshot.revision + 1 + position as Revision, token));
            }
            Command::RevokeToken { id } => {
                let created_tokens = self.created_tokens.iter().map(|(digest, (_, token))| (digest, token));
                let revoked = snapshot.tokens.iter().chain(created_tokens).filter(|(_, token)| token.id == id);
                self.revoked_digests.extend(revoked.map(|(digest, _)| *digest));
            }
            _ => {}
        }
    }

    pub fn find_token<'a>(&'a self, tables: &'a Tables, digest: &[u8; 32]) -> Option<&'a Token> {
        let unapplied = self.created_tokens.get(digest).filter(|(revision, _)| *revision > tables.revision);
        let token = tables.tokens.get(digest).or(unapplied.map(|(_, token)| token));
        token.filter(|_| !self.revoked_digests.contains(digest))
    }
}
