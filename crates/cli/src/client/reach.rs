//! `epochwall vm reach`.

use std::net::IpAddr;

use anyhow::{Result, bail};
use clap::Args;
use epochwall_client::types::{ReachQuery, ReachStep, ReachVerdict, Reachability, Verdict};
use epochwall_policy::Id;

use super::Context;
use super::exit_code::UnknownStateError;
use super::output::{format_optional, format_table};

#[derive(Args)]
pub struct ReachArgs {
    source_vm: Id,
    destination_vm: Id,
    /// The destination port, for a protocol that has ports
    #[arg(long)]
    port: Option<u16>,
    /// tcp, udp, sctp, icmp for an echo, or 0-255
    #[arg(long, default_value = "tcp")]
    protocol: String,
    /// [default: the first address of the source's NIC whose family the destination has]
    #[arg(long, value_name = "ADDRESS")]
    source_address: Option<IpAddr>,
    #[arg(long, value_name = "ADDRESS")]
    destination_address: Option<IpAddr>,
    /// [default: the NIC that has --source-address, or else the primary NIC]
    #[arg(long, value_name = "ID")]
    source_nic: Option<Id>,
    #[arg(long, value_name = "ID")]
    destination_nic: Option<Id>,
}

impl ReachArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self {
            source_vm,
            destination_vm,
            port,
            protocol,
            source_address,
            destination_address,
            source_nic,
            destination_nic,
        } = self;
        let protocol = Some(protocol);
        let query = ReachQuery {
            destination_vm,
            protocol,
            port,
            source_address,
            destination_address,
            source_nic,
            destination_nic,
        };
        let reachability = context.client.check_reachability(&source_vm, &query).await?;
        context.print(&reachability, format_reachability)?;
        let obstacle = reachability.obstacle.unwrap_or_default();
        match reachability.verdict {
            ReachVerdict::Reachable => Ok(()),
            ReachVerdict::Blocked => bail!(obstacle),
            ReachVerdict::Unknown => Err(UnknownStateError(obstacle).into()),
        }
    }
}

fn format_reachability(
    Reachability { verdict, obstacle, source_address, destination_address, steps }: &Reachability,
) -> String {
    let rows = steps.iter().map(|ReachStep { vm, nic, direction, is_reply, explanation }| {
        let verdict = match explanation.verdict {
            Verdict::Forward if explanation.would_drop => "would_drop",
            Verdict::Forward => "forward",
            Verdict::Drop => "drop",
        };
        [
            if *is_reply { "reply" } else { "first" }.to_owned(),
            vm.to_string(),
            format_optional(nic.as_ref()),
            direction.to_string(),
            verdict.to_owned(),
            format_optional(explanation.policy.as_ref()),
            format_optional(explanation.rule.as_ref().map(|rule| &rule.id)),
            format_optional(explanation.port_state),
        ]
    });
    let table = format_table(["PACKET", "VM", "NIC", "DIRECTION", "VERDICT", "POLICY", "RULE", "PORT"], rows);
    let result = match verdict {
        ReachVerdict::Reachable => "reachable",
        ReachVerdict::Blocked => "blocked",
        ReachVerdict::Unknown => "unknown",
    };
    let obstacle = obstacle.as_ref().map(|obstacle| format!(": {obstacle}")).unwrap_or_default();
    format!("{table}\n{source_address} to {destination_address}: {result}{obstacle}")
}
