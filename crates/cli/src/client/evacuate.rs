//! `epochwall host evacuate`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use epochwall_client::types::{Change, Host, HostFilter, HostState, MigrationRecord, Placement, VmFilter};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::Id;
use futures_util::{StreamExt, stream};
use serde::Serialize;

use super::Context;
use super::exit_code::PendingError;
use super::hook::{DEFAULT_HOOK_TIMEOUT, Hook, raise_descriptor_limit};
use super::host::{HostSelection, format_host_state, is_reachable, set_cordons};
use super::migrate_hook::{MigrationAttempt, VmLocation, describe_undecided_migration, watch_interruption};
use super::output::{format_count, format_optional, format_quantity, format_table, print_diagnostic};
use super::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a new leader may take to hear from the witnesses. One that does not reach them never does.
const HOST_STATE_TIMEOUT: Duration = Duration::from_secs(2);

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
    /// The program that migrates one VM, run between prepare and cutover with the arguments VM TARGET EPOCH; its failure aborts that migration, unless the VM may have moved
    #[arg(long, value_name = "PROGRAM", conflicts_with = "cold")]
    hook: Option<PathBuf>,
    /// End a hook that runs for longer, and leave its migration undecided
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_HOOK_TIMEOUT, value_parser = humantime::parse_duration)]
    hook_timeout: Duration,
    /// Move only the firewall state off live hosts; a VM that still runs on one loses its network
    #[arg(long, conflicts_with = "hook")]
    firewall_only: bool,
    /// Print the plan and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy)]
enum Step {
    /// The move is refused if the VM was placed or migrated after `latest_epoch`.
    Start { latest_epoch: u64 },
    /// An earlier command has left the migration at `epoch` undecided.
    Resume { epoch: u64, is_open: bool },
}

#[derive(Serialize)]
struct Move {
    vm: Id,
    source: Id,
    target: Id,
    #[serde(skip)]
    step: Step,
    /// The epoch that is open on the target.
    epoch: Option<u64>,
    error: Option<String>,
    #[serde(flatten)]
    location: VmLocation,
}

/// The hosts that may receive VMs, each with its number of VMs once the planned moves have ended.
struct Targets(BTreeSet<(usize, Id)>);

impl Targets {
    /// Plans a move to the host with the fewest VMs.
    fn assign_host(&mut self) -> Option<Id> {
        let (vm_count, host) = self.0.pop_first()?;
        self.0.insert((vm_count + 1, host.clone()));
        Some(host)
    }
}

#[derive(Serialize)]
struct Report {
    moves: Vec<Move>,
    failed_count: usize,
}

impl EvacuateArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        wait_for_host_states(&context.client).await?;
        let sources = self.fetch_sources(context).await?;
        let (mut moves, targets) = self.plan_moves(&context.client, &sources).await?;
        if !self.dry_run {
            let descriptor_limit =
                raise_descriptor_limit(self.concurrency.get().min(moves.len()), self.hook.is_some())?;
            set_cordons(&context.client, &sources, true).await?;
            let hosts = format_quantity(sources.len(), "host");
            print_diagnostic(&format!("cordoned {hosts}; `epochwall host uncordon` reverses that"));
            self.execute_moves(&context.client, &mut moves, targets, descriptor_limit).await?;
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
        ensure!(failed_count == 0, describe_failures(&moves));
        if self.dry_run {
            return Ok(());
        }
        // Exit code 4 would say that nothing has changed.
        confirm_evacuation(context, &sources).await.map_err(|error| {
            let is_refusal = error.downcast_ref().is_some_and(ClientError::is_definite_refusal);
            if is_refusal { anyhow::anyhow!("{error:#}") } else { error }
        })
    }

    /// After a signal, no further move or hook starts. A move whose hook has started finishes, because its VM may move.
    async fn execute_moves(
        &self,
        client: &Client,
        moves: &mut [Move],
        targets: Targets,
        descriptor_limit: Option<u64>,
    ) -> Result<()> {
        let (total_count, mut progress) = (moves.len(), Progress::new());
        let interruption = &watch_interruption()?;
        let (timeout, targets) = (self.hook_timeout, &RefCell::new(targets));
        let hook = self.hook.as_deref().map(|program| Hook { program, timeout, interruption, descriptor_limit });
        let pending =
            moves.iter_mut().filter(|planned| planned.error.is_none()).take_while(|_| !*interruption.borrow());
        let executions =
            stream::iter(pending).map(async |planned| match self.execute_move(client, planned, targets, hook).await {
                Ok(change) => planned.epoch = change.epoch,
                Err(error) => planned.error = Some(format!("{error:#}")),
            });
        let completions = executions.buffer_unordered(self.concurrency.get()).enumerate();
        completions
            .for_each(|(index, ())| {
                let message = format!("finished {} of {}", format_count(index + 1), format_quantity(total_count, "VM"));
                progress.update(index + 1, total_count, message);
                std::future::ready(())
            })
            .await;
        for planned in moves.iter_mut().filter(|planned| planned.epoch.is_none()) {
            planned.error.get_or_insert_with(|| "not started, because the command was interrupted".to_owned());
        }
        Ok(())
    }

    async fn plan_moves(&self, client: &Client, sources: &[Host]) -> Result<(Vec<Move>, Targets)> {
        let hosts = client.list_all_hosts(&HostFilter::default()).await?;
        for id in &self.to {
            let host = hosts.iter().find(|host| host.id == *id).with_context(|| format!("host {id} does not exist"))?;
            ensure!(!host.is_cordoned, "--to names host {id}, which is cordoned");
        }
        let is_target = |host: &&Host| {
            is_reachable(host)
                && !host.is_cordoned
                && (self.to.is_empty() || self.to.contains(&host.id))
                && sources.binary_search_by_key(&&host.id, |source| &source.id).is_err()
        };
        // No host is live while the leader does not reach the witnesses.
        let (live, unknown): (Vec<_>, _) =
            hosts.iter().filter(is_target).partition(|host| host.state == HostState::Live);
        let targets = if live.is_empty() { unknown } else { live };
        let mut targets = Targets(targets.into_iter().map(|host| (host.vm_count, host.id.clone())).collect());

        let mut ranked_moves = Vec::new();
        for source in sources {
            let vms = client.list_all_vms(&VmFilter { host: Some(source.id.clone()), ..VmFilter::default() }).await?;
            ensure!(
                !self.needs_known_state(source) || vms.is_empty(),
                "nothing was changed: host {} is neither live nor silent, so its VMs may be running; repair its link to \
                 the relays or stop it, or use --cold with --firewall-only if none of them runs",
                source.id
            );
            ensure!(
                self.cold || is_reachable(source) || vms.is_empty(),
                "host {} is {}, so it cannot hand its VMs off; use --cold to recover them",
                source.id,
                format_host_state(source.state)
            );
            let may_have_running_vms = is_reachable(source) && !vms.is_empty();
            ensure!(
                !may_have_running_vms || self.hook.is_some() || self.firewall_only || self.dry_run,
                "nothing was changed: host {} is {}, and its VMs would lose their network if only their firewall \
                 moved; give the program that migrates a VM with --hook, or use --firewall-only if none of them runs",
                source.id,
                format_host_state(source.state)
            );
            for (rank, vm) in vms.into_iter().enumerate() {
                let (target, step, error) = match vm.get_undecided_migration() {
                    Some(migration) => {
                        let step = Step::Resume { epoch: migration.epoch, is_open: vm.migration.is_some() };
                        (migration.target.clone(), step, self.find_blocking_reason(&vm.id, migration, sources))
                    }
                    None => {
                        let target = targets.assign_host().context(
                            "nothing was changed: every live host outside the sources is cordoned, or there is none",
                        )?;
                        (target, Step::Start { latest_epoch: vm.latest_epoch }, None)
                    }
                };
                let is_on_source = matches!(step, Step::Start { .. }) && is_reachable(source);
                let location = VmLocation::on_host(is_on_source.then_some(&source.id));
                let (vm, source) = (vm.id, source.id.clone());
                ranked_moves.push((rank, Move { vm, source, target, step, epoch: None, error, location }));
            }
        }
        // Interleaving the sources spreads the concurrent migrations over their network links.
        ranked_moves.sort_by_key(|&(rank, _)| rank);
        Ok((ranked_moves.into_iter().map(|(_, planned)| planned).collect(), targets))
    }

    /// Returns why the undecided `migration` of `vm` is not continued.
    fn find_blocking_reason(&self, vm: &Id, migration: &MigrationRecord, sources: &[Host]) -> Option<String> {
        let MigrationRecord { target, epoch, .. } = migration;
        let is_permitted =
            (self.to.is_empty() || self.to.contains(target)) && sources.iter().all(|host| host.id != *target);
        // A dead source may have handed the VM off.
        (self.cold || !is_permitted).then(|| describe_undecided_migration(vm, target, *epoch))
    }

    async fn execute_move(
        &self,
        client: &Client,
        planned: &mut Move,
        targets: &RefCell<Targets>,
        hook: Option<Hook<'_>>,
    ) -> Result<Change> {
        let Move { ref vm, ref mut target, step, ref mut location, .. } = *planned;
        if let Step::Start { .. } = step {
            *target = replace_unavailable_target(client, target.clone(), targets).await?;
        }
        let source = std::mem::take(location).guest_host;
        let hook = match hook {
            Some(hook) => Some(hook.acquire_lock(vm).await?),
            None => None,
        };
        let attempt = MigrationAttempt { client, vm, target, hook, location };
        match step {
            Step::Start { latest_epoch } if self.cold => {
                let placement = Placement { host: target.clone(), expected_epoch: Some(latest_epoch) };
                let change = client.place_vm(vm, &placement, &WriteOptions::default()).await?;
                attempt.location.gate_host = Some(target.clone());
                Ok(change)
            }
            Step::Start { latest_epoch } => attempt.start_migration(source.as_ref(), Some(latest_epoch)).await,
            Step::Resume { epoch, is_open } => attempt.resume_migration(epoch, is_open).await,
        }
    }

    /// Returns whether the state of `source` is unknown, and its VMs must not move before that has changed.
    fn needs_known_state(&self, source: &Host) -> bool {
        let may_be_running = self.firewall_only || self.hook.is_some();
        source.state == HostState::Unknown && !(may_be_running && (self.cold || is_reachable(source)))
    }

    /// Waits while a source's state is unknown, as it is just after an election.
    async fn fetch_sources(&self, context: &Context) -> Result<Vec<Host>> {
        let deadline = Instant::now() + context.timeout;
        loop {
            let sources = self.sources.fetch_hosts(&context.client).await?;
            let is_unknown = |host: &Host| self.needs_known_state(host) && host.vm_count > 0;
            if !sources.iter().any(is_unknown) || Instant::now() >= deadline {
                return Ok(sources);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns `target`, or another of `targets` if that host has failed or was cordoned since the plan. A staging there would
/// occupy one of the concurrent migrations until its timeout.
async fn replace_unavailable_target(client: &Client, mut target: Id, targets: &RefCell<Targets>) -> Result<Id> {
    loop {
        let host = client.get_host(&target).await?;
        if is_reachable(&host) && !host.is_cordoned {
            return Ok(target);
        }
        let mut targets = targets.borrow_mut();
        targets.0.retain(|(_, id)| *id != target);
        let state = if host.is_cordoned { "cordoned".to_owned() } else { format_host_state(host.state) };
        target =
            targets.assign_host().with_context(|| format!("host {target} is {state}, and no other target is left"))?;
    }
}

fn describe_failures(moves: &[Move]) -> String {
    let failures = Vec::from_iter(moves.iter().filter(|moved| moved.error.is_some()));
    let mut description = format!(
        "{} of {} VMs did not move, or their move is not confirmed; run the command again to retry",
        failures.len(),
        moves.len()
    );
    let vms =
        Vec::from_iter(failures.iter().filter(|moved| moved.location.lacks_gate()).map(|moved| moved.vm.as_str()));
    if !vms.is_empty() {
        description +=
            &format!("\nthese guests have moved, and may have no network until their cutover: {}", vms.join(", "));
    }
    description
}

/// Just after an election, a dead host that still has its route cannot be told from a live one.
async fn wait_for_host_states(client: &Client) -> Result<()> {
    let filter = HostFilter { state: Some(HostState::Unknown), ..HostFilter::default() };
    let mut deadline = None;
    while !client.list_all_hosts(&filter).await?.is_empty()
        && Instant::now() < *deadline.get_or_insert_with(|| Instant::now() + HOST_STATE_TIMEOUT)
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Succeeds once no source can forward or receive a VM, and the gate of every VM that has left one has opened.
async fn confirm_evacuation(context: &Context, sources: &[Host]) -> Result<()> {
    let client = &context.client;
    let is_source = |id: &Id| sources.iter().any(|host| host.id == *id);
    // A migration that was staged before the cordon can still arrive, and an abort returns a VM that has lost its source.
    for vm in client.list_all_vms(&VmFilter { migrating: Some(true), ..VmFilter::default() }).await? {
        match vm.get_undecided_migration() {
            Some(MigrationRecord { target, .. }) if is_source(target) => {
                bail!("VM {} is migrating to {target}; finish or abort that, and run the command again", vm.id)
            }
            Some(MigrationRecord { source, target, epoch, .. }) if is_source(source) => {
                bail!(describe_undecided_migration(&vm.id, target, *epoch))
            }
            _ => {}
        }
    }
    for host in sources {
        let filter = VmFilter { host: Some(host.id.clone()), ..VmFilter::default() };
        if let Some(vm) = client.list_all_vms(&filter).await?.first() {
            bail!("VM {} was placed on {} meanwhile; run the command again to move it", vm.id, host.id);
        }
        confirm_departures(context, &host.id).await?;
        wait_until_fenced(context, &host.id).await?;
    }
    Ok(())
}

/// Waits for the gates of the VMs that this command or an earlier one has moved from `source`.
async fn confirm_departures(context: &Context, source: &Id) -> Result<()> {
    let deadline = Instant::now() + context.timeout;
    let filter = VmFilter { departing_from: Some(source.clone()), ..VmFilter::default() };
    while let Some(vm) = context.client.list_all_vms(&filter).await?.first() {
        if Instant::now() >= deadline {
            let (vm, target) = (&vm.id, format_optional(vm.host.as_ref()));
            bail!(PendingError(format!(
                "VM {vm} has left {source}, but its gate is not open on {target}; repair or evacuate {target}"
            )));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// A host's `vm_count` includes the revoked grants under which it may still forward.
async fn wait_until_fenced(context: &Context, host: &Id) -> Result<()> {
    let deadline = Instant::now() + context.timeout;
    while let count @ 1.. = context.client.get_host(host).await?.vm_count {
        if Instant::now() >= deadline {
            let vms = format_quantity(count, "VM");
            bail!(PendingError(format!("{host} may still forward for {vms}; run the command again to keep waiting")));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
