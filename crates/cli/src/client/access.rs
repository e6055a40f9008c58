//! `epochwall token` and `epochwall quota`.

use std::time::Duration;

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use epochwall_client::types::{NewToken, QuotaPatch, Role, TenantQuota, Token};
use epochwall_policy::Id;

use super::Context;
use super::output::{format_optional, format_table, format_time};

const ROLES: [(&str, Role); 5] = [
    ("tenant", Role::Tenant),
    ("orchestrator", Role::Orchestrator),
    ("delegate", Role::Delegate),
    ("operator", Role::Operator),
    ("read-only", Role::ReadOnly),
];

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print its secret, which cannot be shown again
    Create {
        /// The token's name, which is recorded as the author of its changes
        id: Id,
        /// tenant, orchestrator, delegate, operator or read-only
        #[arg(long, default_value = "tenant", value_parser = parse_role)]
        role: Role,
        /// The tenant that a tenant token acts for, or that a read-only token is limited to
        #[arg(long)]
        tenant: Option<Id>,
        /// How long the token is valid, such as 12h or 90d [default: forever]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
    },
    /// List tokens, without their secrets
    List {
        /// Only those that a restore has suspended
        #[arg(long)]
        suspended: bool,
    },
    /// Revoke a token
    #[command(group = ArgGroup::new("tokens").required(true))]
    Revoke {
        #[arg(group = "tokens")]
        id: Option<Id>,
        /// Revoke every token that a restore has suspended
        #[arg(long, group = "tokens")]
        all_suspended: bool,
    },
    /// Let a token work again that a restore has suspended
    #[command(group = ArgGroup::new("tokens").required(true))]
    Approve {
        #[arg(group = "tokens")]
        id: Option<Id>,
        /// Approve every suspended token. First revoke those that were revoked after the backup
        #[arg(long, group = "tokens")]
        all_suspended: bool,
    },
    /// Show the token that this command sends
    Whoami,
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    let role = ROLES.iter().find(|(name, _)| *name == text.replace('_', "-")).map(|&(_, role)| role);
    role.ok_or("use tenant, orchestrator, delegate, operator or read-only")
}

impl TokenCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::Create { id, role, tenant, expires_in } => {
                let token =
                    NewToken { id, role, tenant, expires_in_seconds: expires_in.map(|validity| validity.as_secs()) };
                context.print(&client.create_token(&token).await?, |token| token.secret.clone())
            }
            Self::List { suspended } => {
                let tokens =
                    if suspended { client.list_all_suspended_tokens().await } else { client.list_all_tokens().await };
                context.print(&tokens?, |tokens| format_tokens(tokens))
            }
            Self::Revoke { id: Some(id), .. } => {
                context.print(&client.revoke_token(&id).await?, |_| format!("token {id}: revoked"))
            }
            Self::Revoke { id: None, .. } => {
                context.print(&client.revoke_suspended_tokens().await?, |_| "suspended tokens: revoked".to_owned())
            }
            Self::Approve { id: Some(id), .. } => {
                context.print(&client.approve_token(&id).await?, |_| format!("token {id}: approved"))
            }
            Self::Approve { id: None, .. } => {
                context.print(&client.approve_suspended_tokens().await?, |_| "suspended tokens: approved".to_owned())
            }
            Self::Whoami => {
                context.print(&client.get_identity().await?, |token| format_tokens(std::slice::from_ref(token)))
            }
        }
    }
}

fn format_tokens(tokens: &[Token]) -> String {
    let rows = tokens.iter().map(|token| {
        let role = format_optional(ROLES.iter().find(|(_, role)| *role == token.role).map(|(name, _)| name));
        let expiry = format_optional(token.expires_unix_time_ms.map(format_time))
            + if token.is_expired { " (expired)" } else { "" }
            + if token.is_suspended { " (suspended)" } else { "" };
        [
            token.id.to_string(),
            role,
            format_optional(token.tenant.as_ref()),
            format_time(token.created_unix_time_ms),
            expiry,
        ]
    });
    format_table(["ID", "ROLE", "TENANT", "CREATED", "EXPIRES"], rows)
}

#[derive(Subcommand)]
pub enum QuotaCommand {
    /// Show a tenant's limits and usage
    Get { tenant: Id },
    /// List the tenants whose limits are not the defaults
    List,
    /// Change the given limits of a tenant
    #[command(group = ArgGroup::new("limits").required(true).multiple(true))]
    Set {
        tenant: Id,
        #[arg(long, group = "limits", value_name = "COUNT")]
        max_policies: Option<u64>,
        /// Summed over the tenant's policies
        #[arg(long, group = "limits", value_name = "COUNT")]
        max_rules: Option<u64>,
        #[arg(long, group = "limits", value_name = "RATE")]
        changes_per_second: Option<u32>,
        /// The rate at which the tenant's writes may make one host index rules
        #[arg(long, group = "limits", value_name = "RATE")]
        indexed_rules_per_second: Option<u32>,
        /// The CPU time that the leader may spend on the tenant's large requests and responses
        #[arg(long, group = "limits", value_name = "RATE")]
        cpu_ms_per_second: Option<u32>,
    },
    /// Restore a tenant's default limits
    Reset { tenant: Id },
}

impl QuotaCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        let tenant = match self {
            Self::List => return context.print(&client.list_all_quotas().await?, |quotas| format_quotas(quotas)),
            Self::Get { tenant } => tenant,
            Self::Set {
                tenant,
                max_policies,
                max_rules,
                changes_per_second,
                indexed_rules_per_second,
                cpu_ms_per_second,
            } => {
                let patch = QuotaPatch {
                    max_policies,
                    max_rules,
                    changes_per_second,
                    indexed_rules_per_second,
                    cpu_ms_per_second,
                };
                client.patch_quota(&tenant, &patch).await?;
                tenant
            }
            Self::Reset { tenant } => {
                client.reset_quota(&tenant).await?;
                tenant
            }
        };
        context.print(&client.get_quota(&tenant).await?, |quota| format_quotas(std::slice::from_ref(quota)))
    }
}

fn format_quotas(quotas: &[TenantQuota]) -> String {
    let rows = quotas.iter().map(|TenantQuota { tenant, quota, policy_count, rule_count }| {
        [
            tenant.to_string(),
            format!("{policy_count} of {}", quota.max_policies),
            format!("{rule_count} of {}", quota.max_rules),
            quota.changes_per_second.to_string(),
            format_optional(quota.indexed_rules_per_second),
            format_optional(quota.cpu_ms_per_second),
        ]
    });
    format_table(["TENANT", "POLICIES", "RULES", "CHANGES/S", "INDEXED RULES/S", "CPU MS/S"], rows)
}
