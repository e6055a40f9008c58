//! The order of a live migration's steps. The driver keeps no state of its own: a new run reads both QEMU processes
//! and the VM's placement, and continues from there.
//!
//! Both copies share the VM's disks, so once one has run, the other is stale. Three rules keep a stale copy paused:
//!
//! 1. The target confirms `stop` before the source sends anything, so only this driver resumes it.
//! 2. The target is resumed only after the source was seen to have sent everything, which ends QEMU's own ability to
//!    resume it, and after the source has confirmed `quit` or the store has recorded the cutover.
//! 3. A source that has sent everything is resumed only after the store has recorded the abort.
//!
//! The store records only one of the cutover and the abort. An unreachable QEMU is never taken to be gone.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use az::SaturatingAs;
use serde::Serialize;

use crate::firewall::{Firewall, Placement};
use crate::qemu::CopyState::{self, Copying, Deferred, Finishing, Listening, Loaded, Running, Sent, Unreachable};
use crate::qemu::Qemu;

const UNREACHABLE_SOURCE: &str = "the source QEMU is unreachable and may still run the VM; if it died after the copy \
    without resuming the VM, run `epochwall vm migrate VM --cutover` and repeat this command; if both copies are \
    gone, run `epochwall vm migrate VM --abort`";

#[derive(Debug, Serialize)]
pub struct MigrationReport {
    /// The epoch that is open on the target.
    pub epoch: u64,
    /// The time from the end of QEMU's copy until the target ran. Null if an earlier run resumed the target.
    pub switchover_us: Option<u64>,
}

pub struct Driver<F> {
    firewall: F,
    source: Qemu,
    target: Qemu,
}

impl<F: Firewall> Driver<F> {
    pub fn new(firewall: F, source_qmp_socket: PathBuf, target_qmp_socket: PathBuf) -> Self {
        Self { firewall, source: Qemu::new(source_qmp_socket), target: Qemu::new(target_qmp_socket) }
    }

    /// Migrates the VM over the QEMU migration URI `uri`, or continues an interrupted migration. A failure, or
    /// `cancellation` before the end of the copy, leaves the VM on its source.
    pub async fn migrate_vm(mut self, uri: &str, cancellation: impl Future<Output = ()>) -> Result<MigrationReport> {
        let (source, target) = (self.source.read_state().await?, self.target.read_state().await?);
        let placement = self.firewall.read_placement().await?;
        let preparation = match (&source, &target, placement) {
            (Sent | Unreachable, Running, Placement::Staged(epoch) | Placement::OnTarget(epoch)) => {
                return self.finish_migration(epoch, None).await;
            }
            (_, Running | Sent | CopyState::Other(_), _)
            | (Unreachable, _, Placement::OnSource)
            | (CopyState::Other(_) | Deferred | Listening | Loaded, ..)
            | (Running, Unreachable, Placement::OnSource) => {
                bail!("nothing was changed, because {}", describe_states(&source, &target, placement))
            }
            (Sent, _, Placement::OnSource) => bail!(
                "nothing was changed: the source QEMU is paused after a migration that is no longer open; if no other \
                 copy has run the VM since, repeat this with --roll-back"
            ),
            (Running, Deferred | Listening, Placement::OnSource | Placement::Staged(_)) => {
                self.firewall.check_hosts().await.context("nothing was changed")?;
                self.copy_vm(uri, target == Deferred, cancellation).await
            }
            (Unreachable, Loaded, Placement::Staged(epoch)) => {
                // A handoff proves that an earlier run saw the source complete the copy.
                ensure!(self.firewall.is_handed_off(epoch).await?, "nothing was changed: {UNREACHABLE_SOURCE}");
                Ok(epoch)
            }
            (Unreachable, Loaded, Placement::OnTarget(epoch)) => Ok(epoch),
            (
                Copying | Finishing | Sent,
                Listening | Copying | Finishing | Loaded,
                Placement::Staged(epoch) | Placement::OnTarget(epoch),
            ) => self.wait_for_copy(cancellation).await.map(|()| epoch),
            _ => Err(anyhow!(describe_states(&source, &target, placement))),
        };
        let started_at = Instant::now();
        let epoch = match async { self.open_target(preparation?).await }.await {
            Ok(epoch) => epoch,
            Err(error) => return Err(self.roll_back_after_error(error).await),
        };
        if self.source.quit_process().await.is_err() {
            self.firewall.cut_over(epoch).await.context("the source QEMU did not confirm quit; repeat this command")?;
        }
        self.target.resume_vm().await.context("the target QEMU did not confirm cont; repeat this command")?;
        self.finish_migration(epoch, Some(started_at.elapsed().as_micros().saturating_as::<u64>())).await
    }

    /// Returns the VM to its source, unless the target may have run it.
    pub async fn abort_migration(mut self) -> Result<()> {
        self.roll_back_migration().await
    }

    /// Stages the target and copies the VM. Returns the staged epoch.
    async fn copy_vm(&mut self, uri: &str, is_deferred: bool, cancellation: impl Future<Output = ()>) -> Result<u64> {
        // Staging is not cancelled, because an abandoned request could commit after the rollback.
        let epoch = self.firewall.stage_target().await?;
        self.target.disable_autostart().await?;
        if is_deferred {
            self.target.start_receiving(uri).await?;
        }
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
            let target = self.target.wait_for_copy_end().await?;
            ensure!(target == Loaded, "expected the target QEMU to be paused with the VM loaded, but it is {target:?}");
            Ok(())
        };
        tokio::select! {
            biased;
            () = cancellation => bail!("the migration was cancelled"),
            result = completion => result,
        }
    }

    /// Moves the gate while both copies are paused. The store takes part only if the direct handoff fails.
    async fn open_target(&mut self, epoch: u64) -> Result<u64> {
        self.target.activate_disks().await?;
        if let Err(error) = self.firewall.hand_off(epoch).await {
            self.firewall.cut_over(epoch).await.with_context(|| format!("the handoff failed ({error:#})"))?;
        }
        Ok(epoch)
    }

    async fn finish_migration(&mut self, epoch: u64, switchover_us: Option<u64>) -> Result<MigrationReport> {
        let announcement = self.target.announce_addresses().await;
        let cutover = self.firewall.cut_over(epoch).await;
        cutover.context("the VM runs on its target, but the store has not recorded that; repeat this command")?;
        announcement?;
        if self.source.read_state().await? == Sent {
            self.source.quit_process().await?;
        }
        Ok(MigrationReport { epoch, switchover_us })
    }

    async fn roll_back_after_error(&mut self, error: anyhow::Error) -> anyhow::Error {
        match self.roll_back_migration().await {
            Ok(()) => error.context("the VM runs on its source"),
            Err(failure) => {
                error.context(format!("the rollback is incomplete until this command is repeated ({failure:#})"))
            }
        }
    }

    async fn roll_back_migration(&mut self) -> Result<()> {
        // A target that does not answer is covered by the abort below.
        if let Ok(target @ (Running | Sent | CopyState::Other(_))) = self.target.read_state().await {
            ensure!(target != Running, "the VM already runs on its target");
            bail!("the target QEMU is {target:?}, so it may have run the VM");
        }
        ensure!(self.source.read_state().await? != Unreachable, UNREACHABLE_SOURCE);
        self.source.cancel_migration().await?;
        match self.source.wait_for_copy_end().await? {
            Unreachable => bail!(UNREACHABLE_SOURCE),
            // Only a running source proves that the target has never run, even after a cutover.
            Running => {
                self.discard_target().await;
                self.firewall.return_to_source().await?;
            }
            source => {
                let abort = self.firewall.abort_migration().await;
                abort.context("the source QEMU stays paused, because the target may have run the VM")?;
                self.discard_target().await;
                if source == Sent {
                    self.source.resume_vm().await?;
                }
            }
        }
        Ok(self.source.announce_addresses().await?)
    }

    /// Waits for the exit, which releases the disks' locks. An unreachable target stays paused.
    async fn discard_target(&mut self) {
        if self.target.quit_process().await.is_ok() {
            self.target.wait_for_exit().await;
        }
    }
}

fn describe_states(source: &CopyState, target: &CopyState, placement: Placement) -> String {
    format!(
        "the source QEMU is {source:?}, the target QEMU is {target:?} and the gate is {placement:?}; a migration \
         needs a running source and a target started with `-incoming`"
    )
}
