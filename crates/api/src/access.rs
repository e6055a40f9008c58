//! Bearer tokens, and what each role may reach.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use az::SaturatingAs;
use epochwall_client::{TENANT_HEADER, USER_HEADER};
use epochwall_policy::Id;
use epochwall_protocol::compute_digest;
use epochwall_protocol::content::get_policy_owner;
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{Tables, Token, TokenRole, Vm};

use crate::error::{ApiError, Result};

const MAX_USER_BYTES: usize = 255;

/// Returns a new token's secret, and the command that stores its digest.
pub fn generate_token(id: Id, role: TokenRole, is_read_only: bool, validity: Option<Duration>) -> (String, Command) {
    let [high, low] = rand::random::<[u128; 2]>();
    let secret = format!("ew_{high:032x}{low:032x}");
    let created_unix_time_ms = read_unix_time_ms();
    let expires_unix_time_ms =
        validity.map(|validity| created_unix_time_ms + validity.as_millis().saturating_as::<u64>());
    let token = Token { id, role, created_unix_time_ms, expires_unix_time_ms, is_read_only };
    let digest = compute_digest(secret.as_bytes());
    (secret, Command::CreateToken { digest, token })
}

pub fn read_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis().saturating_as::<u64>())
}

pub fn has_expired(token: &Token) -> bool {
    token.expires_unix_time_ms.is_some_and(|expiry| expiry <= read_unix_time_ms())
}

/// Returns the digest of the request's bearer token.
pub fn read_token_digest(headers: &HeaderMap) -> Result<[u8; 32]> {
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match credentials {
        Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => Ok(compute_digest(secret.trim().as_bytes())),
        _ => Err(ApiError::new(
            StatusCode::UNAUTHORIZED,
            "unauthorized",
            "send the header `Authorization: Bearer TOKEN`",
        )),
    }
}

/// A tenant id with a dot would make `<tenant>.*` overlap the policies of another tenant.
pub fn check_tenant_id(tenant: &Id) -> Result<()> {
    match tenant.as_str().contains('.') {
        true => Err(ApiError::invalid(format!("tenant \"{tenant}\": a tenant id may not contain '.'"))),
        false => Ok(()),
    }
}

/// For whom a request says that it acts.
#[derive(Clone, Default)]
pub struct Delegation {
    pub tenant: Option<Id>,
    pub user: Option<String>,
}

impl Delegation {
    pub fn parse(headers: &HeaderMap) -> Result<Self> {
        let read_header = |name: &str| {
            let mut values = headers.get_all(name).iter().map(|value| value.to_str().ok());
            let is_valid = |text: &str| (1..=MAX_USER_BYTES).contains(&text.len()) && !text.contains('\t');
            match (values.next(), values.next()) {
                (None, _) => Ok(None),
                (Some(Some(text)), None) if is_valid(text) => Ok(Some(text)),
                _ => Err(ApiError::invalid(format!(
                    "the header {name} takes one value of 1 to {MAX_USER_BYTES} printable ASCII characters"
                ))),
            }
        };
        let tenant = read_header(TENANT_HEADER)?.map(str::parse::<Id>).transpose();
        let tenant = tenant.map_err(|error| ApiError::invalid(format!("the header {TENANT_HEADER}: {error}")))?;
        tenant.iter().try_for_each(check_tenant_id)?;
        Ok(Self { tenant, user: read_header(USER_HEADER)?.map(str::to_owned) })
    }

    pub fn list_headers(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let headers = [(TENANT_HEADER, self.tenant.as_ref().map(Id::as_str)), (USER_HEADER, self.user.as_deref())];
        headers.into_iter().filter_map(|(name, value)| Some((name, value?)))
    }
}

/// The token of a request.
#[derive(Clone)]
pub struct Caller {
    pub digest: [u8; 32],
    pub token: Token,
    /// Empty unless the token is a delegate.
    pub delegation: Delegation,
}

impl Caller {
    /// Ignoring `delegation` for another role would give the request rights or an author that it did not ask for.
    pub fn new(digest: [u8; 32], token: Token, delegation: Delegation) -> Result<Self> {
        if let Some((name, _)) = delegation.list_headers().next().filter(|_| token.role != TokenRole::Delegate) {
            return Err(ApiError::forbidden(format!(
                "the header {name} needs a delegate token, which {} is not",
                token.id
            )));
        }
        Ok(Self { digest, token, delegation })
    }

    pub fn find_token(tables: &Tables, digest: [u8; 32]) -> Result<&Token> {
        match tables.tokens.get(&digest) {
            Some(token) if has_expired(token) => {
                Err(ApiError::new(StatusCode::UNAUTHORIZED, "token-expired", format!("token {} has expired", token.id)))
            }
            Some(token) => Ok(token),
            None if tables.suspended_tokens.contains_key(&digest) => Err(ApiError::new(
                StatusCode::UNAUTHORIZED,
                "token-suspended",
                "the token is suspended, because the store was restored and may have lost its revocation; an operator \
                 can run `epochwall token approve` with the token that `store init` issued",
            )),
            None => Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", "the token is unknown or revoked")),
        }
    }

    pub fn get_tenant(&self) -> Option<&Id> {
        match &self.token.role {
            TokenRole::Tenant(tenant) => Some(tenant),
            TokenRole::Delegate => self.delegation.tenant.as_ref(),
            TokenRole::Operator | TokenRole::Orchestrator => None,
        }
    }

    pub fn is_operator(&self) -> bool {
        self.token.role == TokenRole::Operator
    }

    /// The gateway calls this for every method but `GET`, so the other checks treat a read-only token like its role.
    pub fn require_write_access(&self) -> Result<()> {
        match self.token.is_read_only {
            true => Err(ApiError::forbidden(format!("token {} is read-only", self.token.id))),
            false => Ok(()),
        }
    }

    pub fn require_operator(&self) -> Result<()> {
        self.require(self.is_operator(), "an operator token")
    }

    pub fn require_operator_or_orchestrator(&self) -> Result<()> {
        self.require(self.get_tenant().is_none(), "an operator or orchestrator token")
    }

    pub fn require_operator_or_tenant(&self) -> Result<()> {
        if self.token.role == TokenRole::Delegate && self.get_tenant().is_none() {
            return Err(ApiError::forbidden("a delegate token needs the header Epochwall-Tenant for this request"));
        }
        self.require(self.is_operator() || self.get_tenant().is_some(), "an operator or tenant token")
    }

    /// Refuses a tenant token that names another tenant.
    pub fn require_tenant_access(&self, tenant: &Id) -> Result<()> {
        match self.get_tenant() {
            Some(own) if own != tenant => {
                Err(ApiError::forbidden(format!("token {} acts for tenant {own}, not {tenant}", self.token.id)))
            }
            _ => Ok(()),
        }
    }

    pub fn can_access_policy(&self, policy: &Id) -> bool {
        self.is_operator() || self.get_tenant().is_some_and(|tenant| get_policy_owner(policy) == Some(tenant.as_str()))
    }

    /// Depends on the name alone, so it does not reveal whether the policy exists.
    pub fn require_policy_access(&self, policy: &Id) -> Result<()> {
        self.require_operator_or_tenant()?;
        match self.get_tenant() {
            Some(tenant) if !self.can_access_policy(policy) => Err(ApiError::forbidden(format!(
                "tenant {tenant} reaches only the address sets and policies named {tenant}.*, not {policy}"
            ))),
            _ => Ok(()),
        }
    }

    /// Treats another tenant's VM as absent.
    pub fn find_vm<'a>(&self, tables: &'a Tables, id: &Id) -> Result<&'a Vm> {
        let vm =
            tables.get_vm(id.as_str()).filter(|vm| self.get_tenant().is_none_or(|tenant| vm.spec.tenant == *tenant));
        Ok(vm.ok_or_else(|| Refusal::VmNotFound(id.clone()))?)
    }

    fn require(&self, is_permitted: bool, required: &str) -> Result<()> {
        match is_permitted {
            true => Ok(()),
            false => Err(ApiError::forbidden(format!("this request needs {required}, which {} is not", self.token.id))),
        }
    }
}
