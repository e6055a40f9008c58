//! Frozen copies of the types that commit 6bbaf7d stored: log entries of format 1, snapshots of version 2, and an
//! agent's state in takeover format 1.
//!
//! Postcard is not self-describing, so the fields and variants here must never change. Only their conversions into the
//! current types do. The types that are shared with `epochwall_policy` are pinned by this crate's golden files.

pub(crate) mod log;
mod recovery;
pub(crate) mod snapshot;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, MacAddress};
use epochwall_protocol::{Epoch, messages};
use serde::Deserialize;

use crate::command;

/// The feature level of everything that these types hold.
pub const FEATURE_LEVEL: epochwall_protocol::feature_level::FeatureLevel = 1;

#[derive(Clone, Debug, Deserialize)]
pub struct VmIdentity {
    pub mac: Option<MacAddress>,
    pub addresses: Vec<IpNet>,
    pub source_check: bool,
}

impl From<VmIdentity> for epochwall_policy::VmIdentity {
    fn from(VmIdentity { mac, addresses, source_check }: VmIdentity) -> Self {
        epochwall_policy::NicIdentity { mac, addresses, source_check, ..Default::default() }.into()
    }
}

#[derive(Deserialize)]
struct VmSpec {
    tenant: Id,
    operator_policies: Vec<Id>,
    policies: Vec<Id>,
    identity: VmIdentity,
}

impl From<VmSpec> for messages::VmSpec {
    fn from(VmSpec { tenant, operator_policies, policies, identity }: VmSpec) -> Self {
        Self { tenant, operator_policies, policies, identity: identity.into() }
    }
}

#[derive(Deserialize)]
struct Author {
    name: Id,
    is_tenant: bool,
    unix_time_ms: u64,
}

impl From<Author> for command::Author {
    fn from(Author { name, is_tenant, unix_time_ms }: Author) -> Self {
        Self { name, is_tenant, unix_time_ms }
    }
}

#[derive(Deserialize)]
struct Idempotency {
    key: u128,
    fingerprint: u64,
}

impl From<Idempotency> for command::Idempotency {
    fn from(Idempotency { key, fingerprint }: Idempotency) -> Self {
        Self { key, fingerprint }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct HandoffResult {
    pub epoch: Epoch,
    pub gap_us: Option<u32>,
}

impl From<HandoffResult> for messages::HandoffResult {
    fn from(HandoffResult { epoch, gap_us }: HandoffResult) -> Self {
        Self { epoch, gap_us }
    }
}

#[derive(Debug, Deserialize)]
enum GrantState {
    Staged,
    Pending,
    Active,
    Revoked,
}

impl From<GrantState> for messages::GrantState {
    fn from(state: GrantState) -> Self {
        match state {
            GrantState::Staged => Self::Staged,
            GrantState::Pending => Self::Pending,
            GrantState::Active => Self::Active,
            GrantState::Revoked => Self::Revoked,
        }
    }
}

#[derive(Deserialize)]
enum Decision {
    Cutover,
    Abort,
}

impl From<Decision> for crate::Decision {
    fn from(decision: Decision) -> Self {
        match decision {
            Decision::Cutover => Self::Cutover,
            Decision::Abort => Self::Abort,
        }
    }
}

#[derive(Deserialize)]
struct Witness {
    id: Id,
    address: String,
    failure_domain: String,
}

impl From<Witness> for epochwall_protocol::messages::Member {
    fn from(Witness { id, address, failure_domain }: Witness) -> Self {
        Self { id, address, failure_domain }
    }
}

#[derive(Deserialize)]
struct Token {
    id: Id,
    role: TokenRole,
    created_unix_time_ms: u64,
}

#[derive(Deserialize)]
enum TokenRole {
    Operator,
    Orchestrator,
    Tenant(Id),
}

impl From<Token> for crate::Token {
    fn from(Token { id, role, created_unix_time_ms }: Token) -> Self {
        let role = match role {
            TokenRole::Operator => crate::TokenRole::Operator,
            TokenRole::Orchestrator => crate::TokenRole::Orchestrator,
            TokenRole::Tenant(tenant) => crate::TokenRole::Tenant(tenant),
        };
        Self { id, role, created_unix_time_ms, expires_unix_time_ms: None, is_read_only: false }
    }
}

#[derive(Deserialize)]
struct Quota {
    max_policies: u64,
    max_rules: u64,
    changes_per_second: u32,
}

impl From<Quota> for crate::Quota {
    fn from(Quota { max_policies, max_rules, changes_per_second }: Quota) -> Self {
        Self { max_policies, max_rules, changes_per_second, ..Self::default() }
    }
}

fn convert_items<T: Into<U>, U>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(Into::into).collect()
}
