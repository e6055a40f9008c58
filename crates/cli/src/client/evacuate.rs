//! `epochwall host evacuate`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use epochwall_client::types::{Host, HostFilter, HostState, Placement, VmFilter};
use epochwall_client::{Client, WriteOptions};
use epochwall_policy::Id;
use futures_util::{StreamExt, stream};
use serde::Serialize;

use super::Context;
use super::host::{HostSelection, format_host_state, set_cordons};
use super::migrate::migrate_vm;
use super::output::{format_count, format_optional, format_quantity, format_table, print_diagnostic};
use super::progress::Progress;

#[derive(Args)]
pub struct EvacuateArgs {
    #[command(flatten)]
    sources: HostSelection,
    /// The hosts that may receive VMs; defaults to all other live hosts that are not cordoned. Each VM goes to the one with the fewest VMs
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    to: Vec<Id>,
    /// The greatest number of migrations in progress
    #[arg(long, default_value = "8")]
    concurrency: NonZeroUsize,
    /// Place the VMs without a handoff, as a dead host requires; their connections are lost
    #[arg(long)]
    cold: bool,
    /// The program that migrates one VM, run between prepare and cutover with the arguments VM TARGET EPOCH; its failure aborts that migration
    #[arg(long, value_name = "PROGRAM", conflicts_with = "cold")]
    hook: Option<PathBuf>,
    /// Move only the firewall state off live hosts; a VM that still runs on one loses its network
    #[arg(long, conflicts_with = "hook")]
    firewall_only: bool,
    /// Print the plan and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Serialize)]
struct Move {
    vm: Id,
    source: Id,
    target: Id,
    #[serde(skip)]
    latest_epoch: u64,
    /// The epoch that is open on the target.
    epoch: Option<u64>,
    error: Option<String>,
}

#[derive(Serialize)]
struct Report {
    moves: Vec<Move>,
    failed_count: usize,
}

impl EvacuateArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let sources = self.sources.fetch_hosts(&context.client).await?;
        let mut moves = self.plan_moves(&context.client, &sources).await?;
        if !self.dry_run {
            set_cordons(&context.client, &sources, true).await?;
            let hosts = format_quantity(sources.len(), "host");
            print_diagnostic(&format!("cordoned {hosts}; `epochwall host uncordon` reverses that"));
            let total_count = moves.len();
            let mut progress = Progress::new();
            let executions = moves.iter_mut().map(|planned| self.execute_move(&context.client, planned));
            let mut completions = stream::iter(executions).buffer_unordered(self.concurrency.get()).enumerate();
            while let Some((index, ())) = completions.next().await {
                let message = format!("finished {} of {}", format_count(index + 1), format_quantity(total_count, "VM"));
                progress.update(index + 1, total_count, message);
            }
        }
        let report = Report { failed_count: moves.iter().filter(|moved| moved.error.is_some()).count(), moves };
        context.print(&report, |report| {
            let rows = report.moves.iter().map(|Move { vm, source, target, epoch, error, .. }| {
                let result = error.clone().or(epoch.map(|epoch| format!("open at epoch {epoch}")));
                [vm.to_string(), source.to_string(), target.to_string(), format_optional(result)]
            });
            format_table(["VM", "SOURCE", "TARGET", "RESULT"], rows)
        })?;
        let Report { moves, failed_count } = report;
        ensure!(
            failed_count == 0,
            "{failed_count} of {} VMs did not move; run the command again to retry",
            moves.len()
        );
        if self.dry_run { Ok(()) } else { check_sources_empty(&context.client, &sources).await }
    }

    async fn plan_moves(&self, client: &Client, sources: &[Host]) -> Result<Vec<Move>> {
        let hosts = client.list_all_hosts(&HostFilter::default()).await?;
        for id in &self.to {
            let host = hosts.iter().find(|host| host.id == *id).with_context(|| format!("host {id} does not exist"))?;
            ensure!(!host.is_cordoned, "--to names host {id}, which is cordoned");
        }
        let is_target = |host: &&Host| {
            host.state == HostState::Live
                && !host.is_cordoned
                && (self.to.is_empty() || self.to.contains(&host.id))
                && sources.binary_search_by_key(&&host.id, |source| &source.id).is_err()
        };
        let mut targets: BinaryHeap<_> =
            hosts.iter().filter(is_target).map(|host| Reverse((host.vm_count, &host.id))).collect();

        let mut ranked_moves = Vec::new();
        for source in sources {
            let vms = client.list_all_vms(&VmFilter { host: Some(source.id.clone()), ..VmFilter::default() }).await?;
            ensure!(
                self.cold || source.state == HostState::Live || vms.is_empty(),
                "host {} is {}, so it cannot hand its VMs off; use --cold to recover them",
                source.id,
                format_host_state(source.state)
            );
            let may_have_running_vms = source.state == HostState::Live && !vms.is_empty();
            ensure!(
                !may_have_running_vms || self.hook.is_some() || self.firewall_only || self.dry_run,
                "nothing was changed: host {} is live, and its VMs would lose their network if only their firewall \
                 moved; give the program that migrates a VM with --hook, or use --firewall-only if none of them runs",
                source.id
            );
            for (rank, vm) in vms.into_iter().enumerate() {
                let mut least_loaded = targets.peek_mut().context(
                    "nothing was changed: every live host outside the sources is cordoned, or there is none",
                )?;
                let Reverse((vm_count, target)) = &mut *least_loaded;
                *vm_count += 1;
                let (source, target, latest_epoch) = (source.id.clone(), (*target).clone(), vm.latest_epoch);
                ranked_moves.push((rank, Move { vm: vm.id, source, target, latest_epoch, epoch: None, error: None }));
            }
        }
        // Interleaving the sources spreads the concurrent migrations over their network links.
        ranked_moves.sort_by_key(|&(rank, _)| rank);
        Ok(ranked_moves.into_iter().map(|(_, planned)| planned).collect())
    }

    async fn execute_move(&self, client: &Client, planned: &mut Move) {
        let result = if self.cold {
            let placement = Placement { host: planned.target.clone(), expected_epoch: Some(planned.latest_epoch) };
            client.place_vm(&planned.vm, &placement, &WriteOptions::default()).await.map_err(anyhow::Error::from)
        } else {
            migrate_vm(client, &planned.vm, &planned.target, self.hook.as_deref()).await
        };
        match result {
            Ok(change) => planned.epoch = change.epoch,
            Err(error) => planned.error = Some(format!("{error:#}")),
        }
    }
}

/// A VM can have arrived before the cordon, and a migration that was staged before it can still arrive.
async fn check_sources_empty(client: &Client, sources: &[Host]) -> Result<()> {
    for vm in client.list_all_vms(&VmFilter { migrating: Some(true), ..VmFilter::default() }).await? {
        if let Some(migration) = vm.migration.filter(|migration| sources.iter().any(|host| host.id == migration.target))
        {
            bail!("VM {} is migrating to {}; finish or abort that, and run the command again", vm.id, migration.target);
        }
    }
    for host in sources {
        let filter = VmFilter { host: Some(host.id.clone()), ..VmFilter::default() };
        if let Some(vm) = client.list_all_vms(&filter).await?.first() {
            bail!("VM {} was placed on {} meanwhile; run the command again to move it", vm.id, host.id);
        }
    }
    Ok(())
}
