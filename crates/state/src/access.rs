//! Tokens, node certificates and quotas.

use std::ops::RangeBounds;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::HostIndex;
use epochwall_protocol::feature_level::LEVEL_4;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Quota, State, Tables, Token, TokenRole};
use crate::command::{Outcome, Refusal};

/// They are spread over the host table, so that no rack holds them all.
const NOTIFIED_HOST_LIMIT: HostIndex = 64;

/// The certificate that a node uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCertificate {
    /// A renewal keeps this field and the next.
    pub serial: String,
    /// In a host's record, the latest issuance of any certificate that the host has reported.
    pub issued_unix_time_ms: u64,
    pub expires_unix_time_ms: u64,
    /// From this time on, the node should have renewed the certificate.
    pub overdue_unix_time_ms: u64,
    pub authority_expires_unix_time_ms: u64,
}

impl NodeCertificate {
    pub fn is_overdue(&self, unix_time_ms: u64) -> bool {
        unix_time_ms >= self.overdue_unix_time_ms
    }

    /// Returns whether the authority issued `self` after `other`, to replace it.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.issued_unix_time_ms > other.issued_unix_time_ms
    }
}

/// The fields of a [`Quota`] to change. `None` keeps the current value.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct QuotaEdit {
    pub max_policies: Option<u64>,
    pub max_rules: Option<u64>,
    pub changes_per_second: Option<u32>,
    pub indexed_rules_per_second: Option<u32>,
    pub cpu_ms_per_second: Option<u32>,
}

impl QuotaEdit {
    pub fn apply_to(self, old: Quota) -> Quota {
        Quota {
            max_policies: self.max_policies.unwrap_or(old.max_policies),
            max_rules: self.max_rules.unwrap_or(old.max_rules),
            changes_per_second: self.changes_per_second.unwrap_or(old.changes_per_second),
            indexed_rules_per_second: self.indexed_rules_per_second.unwrap_or(old.indexed_rules_per_second),
            cpu_ms_per_second: self.cpu_ms_per_second.unwrap_or(old.cpu_ms_per_second),
        }
    }
}

impl Tables {
    /// Returns the certificate of each node in `nodes`, unless it is revoked.
    pub fn list_certificates(&self, nodes: impl RangeBounds<str>) -> impl Iterator<Item = (&String, &NodeCertificate)> {
        self.certificates.range(nodes).filter(|(_, certificate)| !self.revoked_serials.contains(&certificate.serial))
    }

    /// Returns whether the certificate that `host` last reported is revoked. The host may have replaced it since.
    pub fn is_host_revoked(&self, host: HostIndex) -> bool {
        !self.revoked_serials.is_empty()
            && (self.certificates.get(&format!("agent/{}", self.get_host(host).id)))
                .is_some_and(|certificate| self.revoked_serials.contains(&certificate.serial))
    }
}

impl Token {
    /// The cluster keeps at least one such token, so that its operator cannot be locked out.
    fn is_permanent_operator(&self) -> bool {
        self.role == TokenRole::Operator && !self.is_read_only && self.expires_unix_time_ms.is_none()
    }
}

impl State {
    /// Returns the hosts for which [`Tables::is_host_revoked`] is true.
    pub fn list_revoked_hosts(&self) -> impl Iterator<Item = HostIndex> {
        let certificates = self.certificates.iter().take_while(|_| !self.revoked_serials.is_empty());
        let revoked = certificates.filter(|(_, certificate)| self.revoked_serials.contains(&certificate.serial));
        revoked.filter_map(|(node, _)| self.find_host(node.strip_prefix("agent/")?))
    }

    /// Returns the key in [`Tables::tokens`] or [`Tables::suspended_tokens`] of each token id, in constant time.
    pub fn get_token_digests(&self) -> OrdMap<Id, [u8; 32]> {
        self.token_digests.clone()
    }

    pub(super) fn create_token(&mut self, digest: [u8; 32], token: Token) -> Result<Outcome, Refusal> {
        if self.tokens.contains_key(&digest) || self.token_digests.contains_key(&token.id) {
            return Err(Refusal::TokenExists(token.id));
        }
        self.token_digests.insert(token.id.clone(), digest);
        self.tables.tokens.insert(digest, token);
        self.accept()
    }

    pub fn is_last_operator_token(&self, id: &Id) -> bool {
        self.token_digests
            .get(id)
            .is_some_and(|digest| self.tokens.get(digest).is_some_and(Token::is_permanent_operator))
            && !self.tokens.values().any(|token| token.is_permanent_operator() && token.id != *id)
    }

    /// Returns the hosts that get a token's revocation, in order. Otherwise a rollback of the voters' disks would go unnoticed.
    pub fn list_notified_hosts(&self) -> Vec<HostIndex> {
        let host_count = if self.feature_level >= LEVEL_4 { self.hosts.len().az::<HostIndex>() } else { 0 };
        let group_size = host_count.div_ceil(NOTIFIED_HOST_LIMIT).max(1);
        let find_host = |first: HostIndex| {
            (first..host_count.min(first + group_size)).find(|&host| self.get_session_id(host).is_some())
        };
        (0..host_count).step_by(group_size as usize).filter_map(find_host).collect()
    }

    pub(super) fn revoke_token(&mut self, id: Id) -> Result<Outcome, Refusal> {
        let Some(&digest) = self.token_digests.get(&id) else { return Err(Refusal::TokenNotFound(id)) };
        if self.is_last_operator_token(&id) {
            return Err(Refusal::LastOperatorToken(id));
        }
        self.token_digests.remove(&id);
        self.tables.tokens.remove(&digest);
        self.tables.suspended_tokens.remove(&digest);
        self.effects.notified_hosts = self.list_notified_hosts();
        self.accept()
    }

    pub(super) fn record_certificate(
        &mut self,
        node: String,
        certificate: NodeCertificate,
    ) -> Result<Outcome, Refusal> {
        if self.certificates.get(&node).is_some_and(|recorded| recorded.supersedes(&certificate)) {
            return Err(Refusal::Void);
        }
        self.tables.certificates.insert(node, certificate);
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
