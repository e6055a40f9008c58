//! `epochwall fleet-policies`.

use anyhow::Result;
use clap::Subcommand;
use epochwall_policy::Id;

use super::Context;
use super::output::{format_fields, format_list};
use super::progress::{WaitArgs, format_change};

#[derive(Subcommand)]
pub enum FleetPoliciesCommand {
    /// Show the fleet policies in evaluation order
    Get,
    /// Replace the fleet policies, and wait until every host enforces them
    #[command(after_help = "Example:\n  epochwall fleet-policies set block-list platform")]
    Set {
        /// In evaluation order
        #[arg(required = true, value_delimiter = ',')]
        policies: Vec<Id>,
        #[command(flatten)]
        wait: WaitArgs,
    },
    /// Remove all fleet policies
    Clear {
        #[command(flatten)]
        wait: WaitArgs,
    },
}

impl FleetPoliciesCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        let (policies, wait) = match self {
            Self::Get => {
                return context.print(&client.get_fleet_policies().await?, |fleet| {
                    format_fields([("Policies", format_list(&fleet.policies)), ("Version", fleet.version.to_string())])
                });
            }
            Self::Set { policies, wait } => (policies, wait),
            Self::Clear { wait } => (Vec::new(), wait),
        };
        let change = wait.submit(context, None, async |options| client.put_fleet_policies(&policies, options).await);
        context.print(&change.await?, |change| format!("fleet policies: {}", format_change(change)))
    }
}
