//! The changes of tokens and certificates that a starting node's log holds beyond its snapshot.
//!
//! The node applies none of them until it has a leader, and cannot tell which are committed. So until it has caught up,
//! it honours every revocation among them, unless another voter shows that a certificate's was not committed.

use std::collections::{HashMap, HashSet};

use epochwall_state::command::Command;
use epochwall_state::{Tables, Token};
use imbl::OrdMap;

/// Exceeds any entry that creates or revokes a token or a certificate, including its audit note.
pub(crate) const MAX_ACCESS_ENTRY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct LoggedAccess {
    pub revoked_serials: HashSet<String>,
    revoked_digests: HashSet<[u8; 32]>,
    /// Each with the position of its entry. If that was refused or not committed, nobody was given the secret.
    pub created_tokens: HashMap<[u8; 32], (usize, Token)>,
    /// The position of the last entry that stops the history. The lost entries may have revoked any token.
    stop_position: Option<usize>,
    /// The number of entries that the node has applied since its start.
    pub applied_count: usize,
}

impl LoggedAccess {
    /// `command` is that of the entry at `position` after `snapshot`.
    pub fn record_command(&mut self, snapshot: &Tables, position: usize, command: Command) {
        match command {
            Command::RevokeCertificate { serial } => drop(self.revoked_serials.insert(serial)),
            Command::CreateToken { digest, token } => {
                self.created_tokens.insert(digest, (position, token));
            }
            Command::RevokeToken { id } => {
                let created_tokens = self.created_tokens.iter().map(|(digest, (_, token))| (digest, token));
                let tokens = snapshot.tokens.iter().chain(&snapshot.suspended_tokens);
                let revoked = tokens.chain(created_tokens).filter(|(_, token)| token.id == id);
                self.revoked_digests.extend(revoked.map(|(digest, _)| *digest));
            }
            Command::StopHistory { .. } => self.stop_position = Some(position),
            _ => {}
        }
    }

    pub fn find_token<'a>(&'a self, tokens: &'a OrdMap<[u8; 32], Token>, digest: &[u8; 32]) -> Option<&'a Token> {
        let unapplied = self.created_tokens.get(digest).filter(|(position, _)| *position >= self.applied_count);
        let token = tokens.get(digest).or(unapplied.map(|(_, token)| token));
        let has_unapplied_stop = self.stop_position.is_some_and(|position| position >= self.applied_count);
        token.filter(|_| !has_unapplied_stop && !self.revoked_digests.contains(digest))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwall_state::TokenRole;

    use super::*;

    #[test]
    fn a_created_token_counts_until_its_own_entry_is_applied() {
        let (tables, digest) = (Tables::new(1_000, Duration::from_secs(5)), [1; 32]);
        let (id, role) = ("alice".parse().unwrap(), TokenRole::Operator);
        let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms: None, is_read_only: false };
        let mut access = LoggedAccess::default();
        access.record_command(&tables, 3, Command::CreateToken { digest, token });
        for (applied_count, is_expected) in [(0, true), (3, true), (4, false)] {
            access.applied_count = applied_count;
            assert_eq!(
                access.find_token(&tables.tokens, &digest).is_some(),
                is_expected,
                "applied_count={applied_count}"
            );
        }
    }
}
