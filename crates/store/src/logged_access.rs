//! The changes of tokens and certificates that a starting node's log holds beyond its snapshot.
//!
//! The node applies none of them until it has a leader, and cannot tell which are committed. So until it has caught up,
//! it honours every revocation among them, unless another voter shows that a certificate's was not committed.

use std::collections::{HashMap, HashSet};

use epochwall_protocol::Revision;
use epochwall_protocol::lineage::Era;
use epochwall_state::command::Command;
use epochwall_state::{Tables, Token};

/// Exceeds any entry that creates or revokes a token or a certificate, including its audit note.
pub(crate) const MAX_ACCESS_ENTRY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct LoggedAccess {
    pub revoked_serials: HashSet<String>,
    revoked_digests: HashSet<[u8; 32]>,
    /// Each with the revision of its entry. If that was refused or not committed, nobody was given the secret.
    created_tokens: HashMap<[u8; 32], (Revision, Token)>,
    /// The number of revisions that the entries so far skip, and the era of the last skip.
    skipped_count: Revision,
    skipped_era: Era,
}

impl LoggedAccess {
    /// `command` is that of the entry at `position` after `snapshot`.
    pub fn record_command(&mut self, snapshot: &Tables, position: usize, command: Command) {
        let revision = snapshot.revision + 1 + position as Revision + self.skipped_count;
        match command {
            Command::RevokeCertificate { serial } => drop(self.revoked_serials.insert(serial)),
            Command::CreateToken { digest, token } => {
                self.created_tokens.insert(digest, (revision, token));
            }
            // Only an era's first skip takes effect.
            Command::SkipRevisions { era, unix_time_us } | Command::SkipRevisionsAfter { era, unix_time_us, .. }
                if era > self.skipped_era && !snapshot.has_skipped(era) =>
            {
                self.skipped_count += snapshot.choose_skip_target(revision, unix_time_us) - revision;
                self.skipped_era = era;
            }
            Command::RevokeToken { id } => {
                let created_tokens = self.created_tokens.iter().map(|(digest, (_, token))| (digest, token));
                let tokens = snapshot.tokens.iter().chain(&snapshot.suspended_tokens);
                let revoked = tokens.chain(created_tokens).filter(|(_, token)| token.id == id);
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwall_protocol::lineage::TERMS_PER_ERA;
    use epochwall_state::{State, TokenRole};

    use super::*;

    #[test]
    fn a_token_after_a_skip_counts_as_unapplied_until_its_own_entry() {
        let mut state = State::from(Tables::new(1_000, Duration::from_secs(5)));
        let _ = state.apply(1, None);
        let (snapshot, digest) = (Tables::clone(&state), [1; 32]);
        let (id, role) = ("alice".parse().unwrap(), TokenRole::Operator);
        let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms: None, is_read_only: false };
        let skip = |unix_time_us| Command::SkipRevisionsAfter { era: 1, unix_time_us, committed_revision: 0 };
        let commands = [Command::InformHosts, skip(1_100), skip(1_200), Command::CreateToken { digest, token }];
        let mut access = LoggedAccess::default();
        for (position, command) in commands.iter().enumerate() {
            access.record_command(&snapshot, position, command.clone());
        }
        for command in commands {
            assert!(access.find_token(&state, &digest).is_some(), "no token at revision {}", state.revision);
            let _ = state.apply(TERMS_PER_ERA, Some(command.into()));
        }
        assert_eq!(access.created_tokens[&digest].0, state.revision);
    }
}
