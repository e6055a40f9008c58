//! The `epochwall cluster` commands for witnesses.

use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::Subcommand;
use epochwall_client::types::{WitnessAddress, WitnessFence, WitnessSlots, WitnessSlotsState};
use epochwall_lease::MAX_RAISED_LEASE;
use epochwall_policy::Id;

use super::Context;
use super::output::{format_list, format_table};
use crate::node::parse_node_address;

#[derive(Subcommand)]
pub enum WitnessCommand {
    /// Drop a witness set that will not return, so that changes stop waiting for it
    FenceWitnesses {
        /// The set's id in `cluster status`
        set: u64,
        /// Assert that a majority of the set is stopped. For a history's id or the `unlisted` set, assert that every old store
        /// node is stopped and stays stopped, and that every witness has been stopped since. If not, a host could forward under old rules
        #[arg(long, required = true)]
        confirm_stopped: bool,
        /// Assert that no other image or snapshot of a voter's disk will ever run. A recovery whose witness slots are not
        /// fixed requires it. Backups are not affected
        #[arg(long)]
        confirm_images_destroyed: bool,
    },
    /// Let another machine take over a witness's slot
    ReplaceWitness {
        witness: Id,
        /// Assert that every other machine that has run this witness is stopped, and never runs it again. If not, a host
        /// could forward under old rules
        #[arg(long, required = true)]
        confirm_stopped: bool,
    },
    /// Replace the witness slots
    SetWitnesses {
        /// Three or five witnesses, with their advertised addresses
        #[arg(value_name = "ID=HOST:PORT", value_parser = parse_node_address, required_unless_present = "none")]
        witnesses: Vec<(Id, String)>,
        /// Use no dedicated witness, so that a store outage stops all traffic
        #[arg(long, conflicts_with = "witnesses")]
        none: bool,
        /// Assert that no earlier image or snapshot of a voter's disk will ever run. If one does, a host could forward
        /// under old rules. Backups are not affected
        #[arg(long, required = true)]
        confirm_images_destroyed: bool,
    },
}

impl WitnessCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::FenceWitnesses { set, confirm_images_destroyed, .. } => {
                let lease = client.get_cluster().await?.lease;
                let listed_set = lease.witness_sets.into_iter().find(|other| other.id == set);
                // The call waits out the set's leases.
                let client =
                    client.with_timeout(2 * Duration::from_millis(lease.max_duration_ms).max(MAX_RAISED_LEASE));
                let registration = listed_set.and_then(|set| set.registration);
                let fence = WitnessFence { registration, are_old_images_destroyed: confirm_images_destroyed };
                let change = client.fence_witness_set(set, &fence).await?;
                context.print(&change, |change| format!("witness set {set}: fenced at revision {}", change.revision))
            }
            Self::ReplaceWitness { witness, .. } => {
                let slots = client.get_cluster().await?.lease.witness_slots.slots;
                let slot = slots.into_iter().find(|slot| slot.id == witness);
                let slot =
                    slot.with_context(|| format!("{witness} has no witness slot; see `epochwall cluster status`"))?;
                let change = client.replace_witness(&witness, slot.registration).await?;
                context.print(&change, |_| format!("witness {witness}: another machine can register after one lease"))
            }
            Self::SetWitnesses { witnesses, .. } => {
                let ids = format_list(witnesses.iter().map(|(id, _)| id));
                let slots = witnesses.into_iter().map(|(id, address)| WitnessAddress { id, address }).collect();
                context.print(&client.set_witness_slots(slots).await?, |_| format!("witness slots: {ids}"))
            }
        }
    }
}

/// Returns their part of `cluster status`, if there is anything to show.
pub fn format_witness_slots(slots: &WitnessSlots) -> Option<String> {
    let rows = slots.slots.iter().map(|slot| [slot.id.to_string(), slot.address.clone()]);
    let notice = match slots.state {
        WitnessSlotsState::Open => Some(
            "The witness slots are open, so a recovery would need an attestation. They are fixed once a policy or a VM \
             exists and three or five witnesses run, or none has run. `epochwall cluster set-witnesses` fixes them now.",
        ),
        WitnessSlotsState::Pending => Some("The witness slots take effect once every voter has stored them."),
        WitnessSlotsState::Fixed => None,
    };
    let refusals = slots.refused_witnesses.iter();
    let refusals = refusals.map(|witness| format!("The witness at {} is refused: {}", witness.address, witness.reason));
    let table = (!slots.slots.is_empty()).then(|| format_table(["WITNESS SLOT", "ADDRESS"], rows));
    table.into_iter().chain(notice.map(str::to_owned)).chain(refusals).reduce(|text, line| text + "\n" + &line)
}
