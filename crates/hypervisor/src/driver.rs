//! The order of a live migration's steps. The driver keeps no state of its own: a new run reads both QEMU processes,
//! their tags and the VM's placement, and continues from there.
//!
//! Both copies share the VM's disks, so once one has run, the other is stale. Four rules keep a stale copy paused:
//!
//! 1. The target confirms `stop` before the source sends anything, so only this driver resumes it.
//! 2. The target is resumed only after the source was seen to have sent everything, which ends QEMU's own ability to
//!    resume it, and after the source has confirmed `quit` or the store has recorded the cutover.
//! 3. A source that has sent everything is resumed only after the store has recorded the abort, and never while
//!    the target is seen to have received nothing. After a cutover, the target's tag takes the place of the abort: it
//!    becomes either `Resuming` before `cont`, or `Discarded` before the cutover is reverted.
//! 4. Both are tagged with the VM and the staged epoch before the copy, and each epoch has at most one copy. A QEMU is
//!    resumed or quit only if its tag names the migration that accounts for the VM's present placement.
//!
//! The store records only one of the cutover and the abort. An unreachable QEMU is never taken to be gone.
//!
//! A copy is resumed only if a driver has observed the guest running at the switchover, or the caller says that it was.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use az::SaturatingAs;
use epochwall_policy::Id;
use serde::Serialize;
use tokio::time::timeout;

use crate::firewall::Placement::{self, Aborted, OnSource, OnTarget, Staged};
use crate::firewall::{Firewall, is_nic_in_use};
use crate::identity::{NicPort, VmNetwork, check_identity};
use crate::links::{LinkSetting, Links};
use crate::qemu::CopyState::{self, Copying, Deferred, Finishing, Listening, Loaded, Running, Sent, Unreachable};
use crate::qemu::Qemu;
use crate::qmp::COMMAND_TIMEOUT;
use crate::run_state::RunState;
use crate::tag::{Notes, Role, Tag};

/// How long the paused VM waits for the direct handoff before the store is asked to cut over.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(500);
pub const UNTAGGED: &str = "is not tagged with the VM's current migration";
pub const UNREACHABLE_SOURCE: &str = "the source QEMU is unreachable and may still run the VM; if it died after the copy \
    without resuming the VM, run `epochwall vm migrate VM --cutover` and repeat this command; if both copies are \
    gone, run `epochwall vm migrate VM --abort`";
pub const UNOBSERVED_RUN_STATE: &str = "QEMU does not show whether the guest should run, and no command has recorded \
    that, so it stays paused; repeat this command with `--run-state running`, or with `--run-state paused` if its \
    owner has paused it";

#[derive(Clone, Copy, Debug)]
pub struct DriverOptions {
    /// How long the last part of the copy may keep the guest paused before the migration is rolled back.
    pub pause_timeout: Duration,
    /// The state in which to leave a guest whose state at the switchover is unknown.
    pub run_state: Option<RunState>,
    /// The state in which to leave a link whose source back end has disconnected while no driver ran.
    pub link_setting: Option<LinkSetting>,
}

#[derive(Debug, Serialize)]
pub struct MigrationReport {
    /// The epoch that is open on the target.
    pub epoch: u64,
    /// The time from the end of QEMU's copy until the target ran. Null if this run did not resume the target.
    pub switchover_us: Option<u64>,
    /// Whether the VM stays paused, because its owner paused it during the copy.
    pub is_paused: bool,
    /// The vhost-user netdevs whose links are down on the target, although their back ends are connected.
    pub down_links: BTreeSet<String>,
}

pub struct Driver<F> {
    pub(crate) firewall: F,
    pub(crate) vm: Id,
    pub(crate) source: Qemu,
    pub(crate) target: Qemu,
    pub(crate) options: DriverOptions,
}

impl<F: Firewall> Driver<F> {
    pub fn new(firewall: F, vm: Id, source_qmp: PathBuf, target_qmp: PathBuf, options: DriverOptions) -> Self {
        let source = Qemu::new(source_qmp, COMMAND_TIMEOUT.max(options.pause_timeout));
        Self { firewall, vm, source, target: Qemu::new(target_qmp, COMMAND_TIMEOUT), options }
    }

    /// Migrates the VM over the QEMU migration URI `uri`, or continues an interrupted migration. A failure, or
    /// `cancellation` before the end of the copy, leaves the VM on its source.
    pub async fn migrate_vm(mut self, uri: &str, cancellation: impl Future<Output = ()>) -> Result<MigrationReport> {
        let result = self.move_vm(uri, cancellation).await;
        self.clean_up_after_error(result).await
    }

    /// Only a successful migration quits the source. A failure to restore it does not replace the error, because the
    /// repeat that the error asks for tries again.
    pub(crate) async fn clean_up_after_error<T>(&mut self, result: Result<T>) -> Result<T> {
        if result.is_err() {
            let _ = self.source.restore_capabilities(&self.vm).await;
        }
        result
    }

    async fn move_vm(&mut self, uri: &str, cancellation: impl Future<Output = ()>) -> Result<MigrationReport> {
        let pair = self.read_pair().await?;
        let Pair { source, target, placement, is_source_tagged, is_target_tagged, is_reverting, .. } = &pair;
        ensure!(
            !is_reverting,
            "nothing was changed: the source QEMU is paused after an incomplete rollback of the cutover; if no other \
             copy has run the VM since, repeat this with --roll-back"
        );
        let is_tagged = (*is_source_tagged || *source == Unreachable) && (*is_target_tagged || *target == Unreachable);
        let preparation = match (source, target, *placement) {
            (Running, Deferred | Listening, OnSource | Aborted(_) | Staged(_)) => {
                self.firewall.check_hosts().await.context("nothing was changed")?;
                let ports = self.check_processes().await.context("nothing was changed")?;
                let copy = self.copy_vm(uri, &pair, ports, cancellation).await;
                self.check_target_ports(copy).await
            }
            // An earlier run ended before it tagged the source, and its target is gone.
            (Running, Unreachable, Staged(_)) => Err(anyhow!("{pair}")),
            _ if !is_tagged => bail!("nothing was changed, because {pair}"),
            (Sent | Unreachable, Running, Staged(epoch) | OnTarget(epoch)) => {
                return self.finish_migration(epoch, None).await;
            }
            (Sent | Unreachable, Running, Aborted(_)) => bail!(
                "nothing was changed: the VM runs on its target, but its migration was aborted; move its gate there \
                 with `epochwall vm place`"
            ),
            (_, Running | Sent, _)
            | (_, _, OnSource)
            | (Unreachable, _, Aborted(_))
            | (CopyState::Other(_) | Deferred | Listening | Loaded, ..)
            | (Running, Unreachable, Aborted(_)) => bail!("nothing was changed, because {pair}"),
            (Sent, _, Aborted(_)) => bail!(
                "nothing was changed: the source QEMU is paused after a migration that was aborted; if no other copy \
                 has run the VM since, repeat this with --roll-back"
            ),
            (Unreachable, Loaded, Staged(epoch)) => {
                // A handoff proves that an earlier run saw the source complete the copy.
                ensure!(self.firewall.is_handed_off(epoch).await?, "nothing was changed: {UNREACHABLE_SOURCE}");
                Ok(epoch)
            }
            (Unreachable, Loaded, OnTarget(epoch)) => Ok(epoch),
            (Copying | Finishing | Sent, Listening | Copying | Finishing | Loaded, Staged(epoch) | OnTarget(epoch)) => {
                self.source.resume_link_sampling(self.options.link_setting).await?;
                let copy = self.wait_for_copy(epoch, cancellation).await.map(|()| epoch);
                if *placement == Staged(epoch) { self.check_target_ports(copy).await } else { copy }
            }
            _ => Err(anyhow!("{pair}")),
        };
        let started_at = Instant::now();
        let epoch = match preparation {
            Ok(epoch) => epoch,
            Err(error) => return Err(self.roll_back_after_error(error, false).await),
        };
        let run_state = self.require_run_state(epoch)?;
        let links = match self.prepare_target(epoch).await {
            Ok(links) => links,
            Err(error) => return Err(self.roll_back_after_error(error, true).await),
        };
        self.correct_link_samples(&links).await.context("both copies stay paused")?;
        if let Err(error) = self.raise_links(&links).await {
            return Err(self.roll_back_after_error(error, true).await);
        }
        if self.source.quit_process().await.is_err() {
            self.firewall.cut_over(epoch).await.context("the source QEMU did not confirm quit; repeat this command")?;
        }
        self.target.notes.run_state = None;
        if run_state == RunState::Paused {
            return self.finish_migration(epoch, None).await;
        }
        // The record ends before `cont`, because the owner can pause the guest again from then on.
        let resumption = async {
            self.target.write_tag(&self.create_tag(epoch, Role::Resuming)).await?;
            self.target.resume_vm().await
        };
        resumption
            .await
            .context("the target QEMU did not confirm cont; repeat this command with `--run-state running`")?;
        self.finish_migration(epoch, Some(started_at.elapsed().as_micros().saturating_as::<u64>())).await
    }

    /// Returns the guest's state at the switchover of the migration at `epoch`, if this run or an earlier one observed it,
    /// and the target cannot have run since.
    pub(crate) fn find_run_state(&self, epoch: u64) -> Option<RunState> {
        if self.target.tag == Some(self.create_tag(epoch, Role::Resuming)) {
            return None;
        }
        let is_tagged = |qemu: &&Qemu| qemu.tag.as_ref().is_some_and(|tag| tag.vm == self.vm && tag.epoch == epoch);
        let record = [&self.source, &self.target].into_iter().filter(is_tagged).find_map(|qemu| qemu.notes.run_state);
        record.or(self.source.get_observed_run_state())
    }

    pub(crate) fn require_run_state(&self, epoch: u64) -> Result<RunState> {
        self.find_run_state(epoch).or(self.options.run_state).context(UNOBSERVED_RUN_STATE)
    }

    /// Refuses a QEMU that is tagged with another VM.
    async fn read_pair(&mut self) -> Result<Pair> {
        let (source, source_tag) = self.source.read_state_and_tag().await?;
        let (target, target_tag) = self.target.read_state_and_tag().await?;
        for (side, tag) in [("source", &source_tag), ("target", &target_tag)] {
            if let Some(Tag { vm, .. }) = tag.as_ref().filter(|tag| tag.vm != self.vm) {
                bail!("nothing was changed, because the {side} QEMU is that of VM {vm}, not of {}", self.vm);
            }
        }
        let placement = self.firewall.read_placement().await?;
        let get_role =
            |tag: Option<Tag>| tag.filter(|tag| Some(tag.epoch) == placement.get_epoch()).map(|tag| tag.role);
        let has_reverting_tag = source_tag.as_ref().is_some_and(|tag| tag.role == Role::Reverting);
        let is_source_tagged = get_role(source_tag) == Some(Role::Source);
        let target_role = get_role(target_tag);
        let is_reverting = source == Sent && (has_reverting_tag || target_role == Some(Role::Discarded));
        let (target, is_target_tagged) = match (target, target_role) {
            (Loaded | CopyState::Other(_), Some(Role::Resumed)) => (Running, true),
            (state, Some(Role::Target | Role::Resuming | Role::Resumed)) => (state, true),
            // This process has taken the socket of the migration's target, and is left alone.
            (Deferred | Listening, _) if is_source_tagged && source != Running => (Unreachable, false),
            (state, _) => (state, false),
        };
        Ok(Pair { source, target, placement, is_source_tagged, is_target_tagged, is_reverting })
    }

    /// Every later step trusts the tags that the copy writes. Returns the target's ports for the source's NICs.
    async fn check_processes(&mut self) -> Result<Vec<NicPort>> {
        let (source, target) = (self.source.read_devices().await?, self.target.read_devices().await?);
        let network = self.firewall.read_network().await?;
        check_identity(&self.vm, &network, &source, &target)?;
        let VmNetwork { source_nics, mut target_nics, .. } = network;
        target_nics.retain(|port| is_nic_in_use(port.nic.as_ref(), &source_nics));
        Ok(target_nics)
    }

    /// Passes the epoch of a finished `copy` on, if the target's agent confirms that its ports still work.
    async fn check_target_ports(&self, copy: Result<u64>) -> Result<u64> {
        let epoch = copy?;
        self.find_dead_target_port().await?.map_or(Ok(epoch), |description| Err(anyhow!(description)))
    }

    async fn find_dead_target_port(&self) -> Result<Option<String>> {
        let ports = match self.target.notes.ports.clone() {
            Some(ports) => ports,
            // Release 0.4 has started this copy. It has checked that the target had a port for each of the source's.
            None => {
                let ports = self.firewall.list_source_ports().await?;
                ports.into_iter().map(|port| NicPort { backend: None, ..port }).collect()
            }
        };
        self.firewall.find_dead_target_port(&ports).await
    }

    pub(crate) fn create_tag(&self, epoch: u64, role: Role) -> Tag {
        Tag { vm: self.vm.clone(), epoch, role }
    }

    /// Stages the target and copies the VM. Returns the staged epoch.
    async fn copy_vm(
        &mut self,
        uri: &str,
        pair: &Pair,
        ports: Vec<NicPort>,
        cancellation: impl Future<Output = ()>,
    ) -> Result<u64> {
        // Another target may hold an earlier copy with this epoch, which the epoch's cutover must not let run.
        if let (Staged(epoch), true) = (pair.placement, pair.is_source_tagged) {
            self.firewall.abort_migration(epoch).await?;
        }
        // Staging is not cancelled, because an abandoned request could commit after the rollback.
        let epoch = self.firewall.stage_target().await?;
        self.target.notes = Notes { ports: Some(ports), ..Notes::default() };
        self.target.write_tag(&self.create_tag(epoch, Role::Target)).await?;
        self.target.disable_autostart().await?;
        if pair.target == Deferred {
            self.target.start_receiving(uri).await?;
        }
        self.source.start_sending(&self.create_tag(epoch, Role::Source), uri).await?;
        self.wait_for_copy(epoch, cancellation).await?;
        Ok(epoch)
    }

    async fn wait_for_copy(&mut self, epoch: u64, cancellation: impl Future<Output = ()>) -> Result<()> {
        let source = tokio::select! {
            biased;
            () = cancellation => {
                self.source.close_migration_connection().await;
                bail!("the migration was cancelled")
            }
            source = self.source.wait_for_copy_end(self.options.pause_timeout) => source?,
        };
        ensure!(source != Unreachable, "the source QEMU did not confirm the end of the copy");
        let failure = self.source.last_failure.as_deref().unwrap_or("it was cancelled");
        ensure!(source == Sent, "QEMU's migration failed: {failure}");
        // With a return path, the source completes after its target.
        let (target, tag) = self.target.read_state_and_tag().await?;
        check_loaded(target)?;
        if let Some(run_state) = self.source.get_observed_run_state()
            && let Some(tag) = tag.filter(|tag| *tag == self.create_tag(epoch, Role::Target))
        {
            self.target.notes.run_state = Some(run_state);
            self.target.write_tag(&tag).await?;
        }
        Ok(())
    }

    /// Opens the target's gate, and returns the source's links. Without the source, the target's stay as they migrated.
    async fn prepare_target(&mut self, epoch: u64) -> Result<Links> {
        let Self { firewall, source, target, .. } = self;
        let read_links = async { Ok(source.read_links().await.unwrap_or_default()) };
        let ((), links) = tokio::try_join!(Self::open_target(firewall, target, epoch), read_links)?;
        Ok(links)
    }

    /// An agent that has ended knows no detachment, and leaves the last samples as they are.
    async fn correct_link_samples(&mut self, links: &Links) -> Result<()> {
        if links.list_disconnected().is_disjoint(&self.source.notes.sampled_links) {
            return Ok(());
        }
        let detachments = self.firewall.list_source_detachments().await.unwrap_or_default();
        self.source.notes.record_detachments(links, &detachments, self.options.link_setting)
    }

    async fn raise_links(&mut self, links: &Links) -> Result<()> {
        for netdev in links.list_enabled(&self.source.notes.disabled_links) {
            self.target.raise_link(netdev).await?;
        }
        // The source has the only other copy, and is quit next.
        check_loaded(self.target.read_state().await?)
    }

    /// Moves the gate while both copies are paused. The store takes part only if the direct handoff fails or is slow.
    async fn open_target(firewall: &F, target: &mut Qemu, epoch: u64) -> Result<()> {
        target.activate_disks().await?;
        let mut handoff = pin!(firewall.hand_off(epoch));
        // A cutover rules out the abort, so a target that could not take the VM gets none.
        let cutover = async {
            firewall.check_target_agent().await?;
            check_loaded(target.read_state().await?)?;
            firewall.propose_cutover(epoch).await?;
            firewall.cut_over(epoch).await.map(drop)
        };
        match timeout(HANDOFF_TIMEOUT, &mut handoff).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(error)) => cutover.await.with_context(|| format!("the handoff failed ({error:#})")),
            // The store may be down, so the handoff can still come first.
            Err(_) => tokio::select! {
                Ok(()) = handoff => Ok(()),
                result = cutover => result.with_context(|| format!("the handoff took over {HANDOFF_TIMEOUT:?}")),
            },
        }
    }

    async fn finish_migration(&mut self, epoch: u64, switchover_us: Option<u64>) -> Result<MigrationReport> {
        let announcement = self.target.announce_addresses().await;
        let tagging = self.target.write_tag(&self.create_tag(epoch, Role::Resumed)).await;
        let cutover = self.firewall.cut_over(epoch).await;
        let open_epoch =
            cutover.context("the VM runs on its target, but the store has not recorded that; repeat this command")?;
        announcement.and(tagging)?;
        if self.source.read_state_and_tag().await? == (Sent, Some(self.create_tag(epoch, Role::Source))) {
            self.source.quit_process().await?;
        }
        // The owner may have paused or resumed the target since an earlier run.
        let is_paused = switchover_us.is_none() && {
            let target = self.target.read_state().await?;
            ensure!(target != Unreachable, "the VM has moved, but the target QEMU is unreachable; repeat this command");
            target != Running
        };
        let links = self.target.read_links().await;
        let links =
            links.context("the VM has moved, but the target QEMU did not report its links; repeat this command")?;
        // No rollback was possible since the last check, or since the start of this repeat.
        if self.target.notes.ports.is_some() {
            let dead_port = self.find_dead_target_port().await.and_then(|port| port.map_or(Ok(()), |port| bail!(port)));
            dead_port
                .context("the VM and its gate have moved, but its network is not confirmed; repeat this command")?;
        }
        Ok(MigrationReport { epoch: open_epoch, switchover_us, is_paused, down_links: links.list_down() })
    }
}

pub fn check_loaded(target: CopyState) -> Result<()> {
    ensure!(target == Loaded, "expected the target QEMU to be paused with the VM loaded, but it is {target:?}");
    Ok(())
}

/// Both QEMU processes and the gate, at the start of a run.
struct Pair {
    source: CopyState,
    target: CopyState,
    placement: Placement,
    /// Whether each process is tagged with its role in the migration of `placement`.
    is_source_tagged: bool,
    is_target_tagged: bool,
    /// Whether an earlier run has begun to revert the cutover, and has not resumed the source.
    is_reverting: bool,
}

impl fmt::Display for Pair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sides = [("source", &self.source, self.is_source_tagged), ("target", &self.target, self.is_target_tagged)];
        for (side, state, is_tagged) in sides {
            let suffix = if is_tagged || *state == Unreachable { String::new() } else { format!(" and {UNTAGGED}") };
            write!(formatter, "the {side} QEMU is {state:?}{suffix}, ")?;
        }
        let placement = self.placement;
        write!(
            formatter,
            "and the gate is {placement:?}; a migration needs a running source and a target started with `-incoming`"
        )
    }
}
