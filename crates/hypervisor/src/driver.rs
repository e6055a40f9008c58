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
use crate::firewall::{Firewall, convert_aborted_error, convert_decided_error, is_nic_in_use};
use crate::identity::{NicPort, VmNetwork, check_identity};
use crate::qemu::CopyState::{self, Copying, Deferred, Finishing, Listening, Loaded, Running, Sent, Unreachable};
use crate::qemu::{Qemu, is_halted};
use crate::qmp::QmpError;
use crate::tag::{Role, Tag};

/// How long the paused VM waits for the direct handoff before the store is asked to cut over.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(500);
const UNTAGGED: &str = "is not tagged with the VM's current migration";
const UNREACHABLE_SOURCE: &str = "the source QEMU is unreachable and may still run the VM; if it died after the copy \
    without resuming the VM, run `epochwall vm migrate VM --cutover` and repeat this command; if both copies are \
    gone, run `epochwall vm migrate VM --abort`";

#[derive(Debug, Serialize)]
pub struct MigrationReport {
    /// The epoch that is open on the target.
    pub epoch: u64,
    /// The time from the end of QEMU's copy until the target ran. Null if this run did not resume the target.
    pub switchover_us: Option<u64>,
    /// Whether the VM stays paused, because its owner paused it during the copy.
    pub is_paused: bool,
}

pub struct Driver<F> {
    firewall: F,
    vm: Id,
    source: Qemu,
    target: Qemu,
}

impl<F: Firewall> Driver<F> {
    pub fn new(firewall: F, vm: Id, source_qmp_socket: PathBuf, target_qmp_socket: PathBuf) -> Self {
        Self { firewall, vm, source: Qemu::new(source_qmp_socket), target: Qemu::new(target_qmp_socket) }
    }

    /// Migrates the VM over the QEMU migration URI `uri`, or continues an interrupted migration. A failure, or
    /// `cancellation` before the end of the copy, leaves the VM on its source.
    pub async fn migrate_vm(mut self, uri: &str, cancellation: impl Future<Output = ()>) -> Result<MigrationReport> {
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
                let copy = self.copy_vm(uri, &pair, cancellation).await;
                self.check_target_ports(copy, &ports).await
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
                // The first run has checked that the target had each of the source's ports.
                let mut ports = self.firewall.list_source_ports().await;
                ports.iter_mut().for_each(|port| port.backend = None);
                let copy = self.wait_for_copy(cancellation).await.map(|()| epoch);
                if *placement == Staged(epoch) { self.check_target_ports(copy, &ports).await } else { copy }
            }
            _ => Err(anyhow!("{pair}")),
        };
        let started_at = Instant::now();
        let is_copied = preparation.is_ok();
        let opening = async {
            let epoch = preparation?;
            // A repeat must know of the pause after the source has quit.
            if self.source.is_paused_by_owner() {
                let role = if pair.is_target_resuming { Role::Resuming } else { Role::Target };
                self.target.write_tag_with_pause(&self.create_tag(epoch, role), true).await?;
            }
            Ok((epoch, self.open_target(epoch).await?))
        };
        let (epoch, is_handed_off) = match opening.await {
            Ok(result) => result,
            Err(error) => return Err(self.roll_back_after_error(error, is_copied).await),
        };
        if let Err(error) = self.raise_target_links(is_handed_off).await {
            return Err(self.roll_back_after_error(error.into(), is_copied).await);
        }
        if self.source.quit_process().await.is_err() {
            self.firewall.cut_over(epoch).await.context("the source QEMU did not confirm quit; repeat this command")?;
            let (tag, is_paused) = (self.create_tag(epoch, Role::Resuming), self.source.is_paused_by_owner());
            let tagging = self.target.write_tag_with_pause(&tag, is_paused).await;
            tagging.context("the target QEMU did not confirm its tag; repeat this command")?;
        }
        if self.source.is_paused_by_owner() {
            return self.finish_migration(epoch, None).await;
        }
        self.target.resume_vm().await.context("the target QEMU did not confirm cont; repeat this command")?;
        self.finish_migration(epoch, Some(started_at.elapsed().as_micros().saturating_as::<u64>())).await
    }

    /// Returns the VM to its source, unless the target may have run it. The result is whether its owner's pause keeps it stopped.
    pub async fn abort_migration(mut self) -> Result<bool> {
        self.roll_back_migration().await?;
        Ok(self.source.is_paused_by_owner())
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
        if source == Unreachable && is_target_tagged {
            self.source.has_pause_record = self.target.has_pause_record;
        }
        let is_target_resuming = target_role == Some(Role::Resuming);
        Ok(Pair { source, target, placement, is_source_tagged, is_target_tagged, is_target_resuming, is_reverting })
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

    /// Passes the epoch of a finished `copy` on, unless the target has lost a port meanwhile.
    async fn check_target_ports(&self, copy: Result<u64>, ports: &[NicPort]) -> Result<u64> {
        let epoch = copy?;
        self.firewall.find_dead_target_port(ports).await.map_or(Ok(epoch), |description| Err(anyhow!(description)))
    }

    fn create_tag(&self, epoch: u64, role: Role) -> Tag {
        Tag { vm: self.vm.clone(), epoch, role }
    }

    /// Stages the target and copies the VM. Returns the staged epoch.
    async fn copy_vm(&mut self, uri: &str, pair: &Pair, cancellation: impl Future<Output = ()>) -> Result<u64> {
        // Another target may hold an earlier copy with this epoch, which the epoch's cutover must not let run.
        if let (Staged(epoch), true) = (pair.placement, pair.is_source_tagged) {
            self.firewall.abort_migration(epoch).await?;
        }
        // Staging is not cancelled, because an abandoned request could commit after the rollback.
        let epoch = self.firewall.stage_target().await?;
        self.target.write_tag(&self.create_tag(epoch, Role::Target)).await?;
        self.target.disable_autostart().await?;
        if pair.target == Deferred {
            self.target.start_receiving(uri).await?;
        }
        self.source.write_tag(&self.create_tag(epoch, Role::Source)).await?;
        self.source.start_sending(uri).await?;
        self.wait_for_copy(cancellation).await?;
        Ok(epoch)
    }

    async fn wait_for_copy(&mut self, cancellation: impl Future<Output = ()>) -> Result<()> {
        let completion = async {
            let source = self.source.wait_for_copy_end().await?;
            ensure!(source != Unreachable, "the source QEMU did not confirm the end of the copy");
            let failure = self.source.last_failure.as_deref().unwrap_or("it was cancelled");
            ensure!(source == Sent, "QEMU's migration failed: {failure}");
            check_loaded(self.target.wait_for_copy_end().await?)
        };
        tokio::select! {
            biased;
            () = cancellation => bail!("the migration was cancelled"),
            result = completion => result,
        }
    }

    /// Moves the gate while both copies are paused. The store takes part only if the direct handoff fails or is slow.
    /// Returns whether the source's agent handed off.
    async fn open_target(&mut self, epoch: u64) -> Result<bool> {
        let Self { firewall, target, .. } = self;
        target.activate_disks().await?;
        let mut handoff = pin!(firewall.hand_off(epoch));
        // A cutover rules out the abort, so a target that could not take the VM gets none.
        let cutover = async {
            firewall.check_target_agent().await?;
            check_loaded(target.read_state().await?)?;
            firewall.propose_cutover(epoch).await?;
            firewall.cut_over(epoch).await.map(|_| false)
        };
        let is_handed_off = match timeout(HANDOFF_TIMEOUT, &mut handoff).await {
            Ok(Ok(())) => {
                drop(cutover);
                true
            }
            Ok(Err(error)) => cutover.await.with_context(|| format!("the handoff failed ({error:#})"))?,
            // The store may be down, so the handoff can still come first.
            Err(_) => tokio::select! {
                Ok(()) = handoff => true,
                result = cutover => result.with_context(|| format!("the handoff took over {HANDOFF_TIMEOUT:?}"))?,
            },
        };
        // The source has the only other copy, and is quit next.
        check_loaded(target.read_state().await?)?;
        Ok(is_handed_off)
    }

    /// QEMU sets a NIC's link down while its vhost-user back end is disconnected, and that state migrates. A link whose back
    /// end is connected on the source is down only if its owner has set it so.
    async fn raise_target_links(&mut self, is_handed_off: bool) -> Result<(), QmpError> {
        // Without a handoff, the source's agent may have been down when the copy ended, and have returned since.
        let netdevs = if is_handed_off { self.source.list_vhost_user_netdevs().await.ok() } else { None };
        if netdevs.as_ref().is_some_and(|netdevs| netdevs.values().all(|is_connected| *is_connected)) {
            return Ok(());
        }
        let source_netdevs = netdevs.unwrap_or_default();
        for (name, is_connected) in self.target.list_vhost_user_netdevs().await? {
            if is_connected && source_netdevs.get(&name) != Some(&true) {
                self.target.raise_link(&name).await?;
            }
        }
        Ok(())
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
        let is_paused = switchover_us.is_none()
            && match self.target.read_state().await {
                Ok(Loaded | CopyState::Other(_)) => true,
                Ok(Running) => false,
                _ => self.source.is_paused_by_owner(),
            };
        Ok(MigrationReport { epoch: open_epoch, switchover_us, is_paused })
    }

    async fn roll_back_after_error(&mut self, error: anyhow::Error, is_copied: bool) -> anyhow::Error {
        // Before the copy, the write of unknown outcome is the staging, which can commit after the rollback.
        let convert_error = if is_copied { convert_decided_error } else { convert_aborted_error };
        match self.roll_back_migration().await {
            Ok(()) if self.source.is_paused_by_owner() => {
                convert_error(error).context("the VM stays paused on its source")
            }
            Ok(()) => convert_error(error).context("the VM runs on its source"),
            Err(failure) => {
                error.context(format!("the rollback is incomplete until this command is repeated ({failure:#})"))
            }
        }
    }

    async fn roll_back_migration(&mut self) -> Result<()> {
        // A target that does not answer is covered by the abort below.
        let (target, target_tag) = self.target.read_state_and_tag().await.unwrap_or((Unreachable, None));
        let (source, source_tag) = self.source.read_state_and_tag().await?;
        let target_tag = target_tag.filter(|tag| tag.vm == self.vm);
        ensure!(target != Running || target_tag.is_none(), "the VM already runs on its target");
        ensure!(source != Unreachable, UNREACHABLE_SOURCE);
        let placement = self.firewall.read_placement().await;
        // Without the store, a copy is still cancelled.
        let get_source_epoch =
            |role| source_tag.as_ref().filter(|tag| tag.vm == self.vm && tag.role == role).map(|tag| tag.epoch);
        let (source_epoch, reverting_epoch) = (get_source_epoch(Role::Source), get_source_epoch(Role::Reverting));
        let epoch = placement.as_ref().map_or(source_epoch, |placement| placement.get_epoch());
        let target_role = target_tag.filter(|tag| Some(tag.epoch) == epoch).map(|tag| tag.role);
        // A run state such as `io-error` migrates with the VM, so it does not show that this migration's target has run.
        let may_have_run = match target {
            Running | Sent => true,
            CopyState::Other(_) => target_role != Some(Role::Target),
            _ => target_role == Some(Role::Resumed),
        };
        ensure!(!may_have_run, "the target QEMU is {target:?}, so it may have run the VM");
        if let (Sent, Some(epoch)) = (&source, reverting_epoch) {
            return self.revert_cutover(epoch).await;
        }
        let Some(epoch) = source_epoch.filter(|_| source_epoch == epoch) else {
            return self.roll_back_staging(&source, placement?).await;
        };
        if source == Sent
            && target == Loaded
            && matches!(placement, Ok(OnTarget(_)))
            && (target_role == Some(Role::Discarded)
                || (target_role == Some(Role::Target) && self.firewall.is_cutover_blocked().await))
        {
            self.target.write_tag(&self.create_tag(epoch, Role::Discarded)).await?;
            check_loaded(self.target.read_state().await?)?;
            let (tag, is_paused) = (self.create_tag(epoch, Role::Reverting), self.source.is_paused_by_owner());
            self.source.write_tag_with_pause(&tag, is_paused).await?;
            return self.revert_cutover(epoch).await;
        }
        // The source's `postmigrate` hides such a state, and `cont` would end it.
        if matches!(&target, CopyState::Other(run_state) if is_halted(run_state)) {
            self.source.keep_paused().await?;
        }
        self.source.cancel_migration().await?;
        match self.source.wait_for_copy_end().await? {
            Unreachable => bail!(UNREACHABLE_SOURCE),
            // Only a running source proves that the target has never run, even after a cutover.
            Running => {
                self.discard_target(epoch).await;
                self.firewall.return_to_source(epoch).await?;
            }
            source => {
                if source == Sent {
                    self.check_receiver(epoch).await?;
                }
                let abort = self.firewall.abort_migration(epoch).await;
                abort.context("the source QEMU stays paused, because the target may have run the VM")?;
                // As in a revert, the target may now hold the only copy.
                ensure!(source != Sent || self.source.read_state().await? != Unreachable, UNREACHABLE_SOURCE);
                self.discard_target(epoch).await;
                if source == Sent && !self.source.is_paused_by_owner() {
                    self.source.resume_vm().await?;
                }
            }
        }
        Ok(self.source.announce_addresses().await?)
    }

    /// Returns the VM to a source that is tagged [`Role::Reverting`]. The store refuses that after a later migration.
    async fn revert_cutover(&mut self, epoch: u64) -> Result<()> {
        self.firewall.return_to_source(epoch).await.context("the source QEMU stays paused until its gate is open")?;
        // The source may have died during that wait, which leaves the only copy in the target.
        ensure!(self.source.read_state().await? != Unreachable, UNREACHABLE_SOURCE);
        self.discard_target(epoch).await;
        if !self.source.is_paused_by_owner() {
            self.source.resume_vm().await?;
        }
        Ok(self.source.announce_addresses().await?)
    }

    /// A source completes only once a QEMU has loaded the VM. Unless that is the target, nothing has kept it paused.
    async fn check_receiver(&mut self, epoch: u64) -> Result<()> {
        let (target, tag) = self.target.read_state_and_tag().await.unwrap_or((Unreachable, None));
        ensure!(
            !matches!(target, Deferred | Listening) || tag != Some(self.create_tag(epoch, Role::Target)),
            "the source QEMU stays paused, because --migration-uri led to another QEMU than the target, which may have \
             run the VM; only if it has not, quit it and the target, and repeat this with --roll-back"
        );
        Ok(())
    }

    /// Undoes a migration that `source` is not tagged with. Such a QEMU proves nothing, so no gate moves for it.
    async fn roll_back_staging(&mut self, source: &CopyState, placement: Placement) -> Result<()> {
        ensure!(*source == Running, "the source QEMU is {source:?}, and {UNTAGGED}");
        self.firewall.check_source_agent().await?;
        if let Some(epoch) = placement.get_epoch() {
            self.firewall.abort_migration(epoch).await?;
            self.discard_target(epoch).await;
        }
        Ok(())
    }

    /// Waits for the exit, which releases the disks' locks. An unreachable target stays paused.
    async fn discard_target(&mut self, epoch: u64) {
        let expected_tags = [Role::Target, Role::Discarded].map(|role| Some(self.create_tag(epoch, role)));
        if self.target.read_state_and_tag().await.is_ok_and(|(_, tag)| expected_tags.contains(&tag))
            && self.target.quit_process().await.is_ok()
        {
            self.target.wait_for_exit().await;
        }
    }
}

fn check_loaded(target: CopyState) -> Result<()> {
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
    is_target_resuming: bool,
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
