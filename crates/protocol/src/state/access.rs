//! Tokens, revoked certificates and quotas.

use epochwall_policy::Id;

use super::{Quota, State, Token, TokenRole};
use crate::command::{Outcome, Refusal};

impl State {
    pub(super) fn create_token(&mut self, digest: [u8; 32], token: Token) -> Result<Outcome, Refusal> {
        if self.tokens.contains_key(&digest) || self.tokens.values().any(|other| other.id == token.id) {
            return Err(Refusal::TokenExists(token.id));
        }
        self.tables.tokens.insert(digest, token);
        self.accept()
    }

    pub(super) fn revoke_token(&mut self, id: Id) -> Result<Outcome, Refusal> {
        let Some((&digest, _)) = self.tokens.iter().find(|(_, token)| token.id == id) else {
            return Err(Refusal::TokenNotFound(id));
        };
        if !self.tokens.values().any(|token| token.role == TokenRole::Operator && token.id != id) {
            return Err(Refusal::LastOperatorToken(id));
        }
        self.tables.tokens.remove(&digest);
        self.accept()
    }

    pub(super) fn revoke_certificate(&mut self, serial: String) -> Result<Outcome, Refusal> {
        // Renewals need no certificate. A host that can no longer receive this change loses its lease to a floor.
        let is_new = self.tables.revoked_serials.insert(serial).is_none();
        self.effects.has_new_witnesses = is_new && self.feature_level > crate::released::FEATURE_LEVEL;
        self.accept()
    }

    pub(super) fn set_quota(&mut self, tenant: Id, quota: Option<Quota>) -> Result<Outcome, Refusal> {
        match quota {
            Some(quota) => self.tables.quotas.insert(tenant, quota),
            None => self.tables.quotas.remove(&tenant),
        };
        self.accept()
    }
}
