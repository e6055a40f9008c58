//! The order of a live migration's steps. The driver keeps no state of its own: a new run reads both QEMU processes
//! and the VM's placement, and continues from there.
//!
//! The target is resumed only after its gate is open, and after either the source has confirmed `quit` or the store has
//! recorded the cutover. So while the source answers and the migration can still be aborted, the target has never run,
//! and resuming the source is safe even if the target is unreachable.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use serde::Serialize;

use crate::firewall::{Firewall, Placement};
use crate::qemu::CopyState::{self, Copying, Deferred, Finishing, Listening, Loaded, Running, Sent, Unreachable};
use crate::qemu::Qemu;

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
            (Running, Deferred | Listening, Placement::OnSource | Placement::Staged(_)) => {
                self.firewall.check_hosts().await.context("nothing was changed")?;
                self.copy_vm(uri, target == Deferred, cancellation).await
            }
            (
                Copying | Finishing | Sent | Unreachable,
                Listening | Copying | Finishing | Loaded,
                Placement::Staged(epoch) | Placement::OnTarget(epoch),
            ) => self.wait_for_copy(cancellation).await.map(|()| epoch),
            (Sent, Unreachable, _) => {
                // Only a successful abort proves that the target has never run.
                self.firewall.abort_migration().await.context(
                    "the target QEMU is unreachable and may have run the VM; if it is gone, repeat this with --roll-back",
                )?;
                Err(anyhow!("the target QEMU is unreachable"))
            }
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
        self.target.resume_vm().await.context("the VM has left its source, and did not resume on its target")?;
        self.finish_migration(epoch, Some(started_at.elapsed().as_micros() as u64)).await
    }

    /// Returns the VM to its source. The caller asserts that an unreachable target QEMU is gone.
    pub async fn abort_migration(mut self) -> Result<()> {
        ensure!(self.target.read_state().await? != Running, "the VM already runs on its target");
        self.roll_back_migration().await
    }

    /// Stages the target and copies the VM. Returns the staged epoch.
    async fn copy_vm(&mut self, uri: &str, is_deferred: bool, cancellation: impl Future<Output = ()>) -> Result<u64> {
        // Staging is not cancelled, because an abandoned request could commit after the rollback.
        let epoch = self.firewall.stage_target().await?;
        if is_deferred {
            self.target.start_receiving(uri).await?;
        }
        self.source.start_sending(uri).await?;
        self.wait_for_copy(cancellation).await?;
        Ok(epoch)
    }

    async fn wait_for_copy(&mut self, cancellation: impl Future<Output = ()>) -> Result<()> {
        let completion = async {
            // A source that dies after sending everything leaves a usable target.
            if !matches!(self.source.wait_for_copy_end().await?, Sent | Unreachable) {
                bail!("QEMU's migration failed: {}", self.source.last_failure.as_deref().unwrap_or("it was cancelled"));
            }
            let target = self.target.wait_for_copy_end().await?;
            ensure!(target == Loaded, "the target QEMU did not load the VM, and is {target:?}");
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
        if switchover_us.is_none() && self.source.read_state().await? == Sent {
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

    /// Requires that the target has never run.
    async fn roll_back_migration(&mut self) -> Result<()> {
        ensure!(
            self.source.read_state().await? != Unreachable,
            "the source QEMU is unreachable, so the target may hold the only copy; if both are gone, run \
             `epochwall vm migrate VM --abort` without the QEMU options"
        );
        // The target goes first, so that a crash cannot leave a loaded copy that is older than the source. If it is
        // unreachable it stays paused, and the abort keeps later runs from resuming it.
        let _ = self.target.quit_process().await;
        self.source.cancel_migration().await?;
        if self.source.wait_for_copy_end().await? == Sent {
            self.source.resume_vm().await?;
        }
        self.firewall.return_to_source().await?;
        Ok(self.source.announce_addresses().await?)
    }
}

fn describe_states(source: &CopyState, target: &CopyState, placement: Placement) -> String {
    format!(
        "the source QEMU is {source:?}, the target QEMU is {target:?} and the gate is {placement:?}; a migration \
         needs a running source and a target started with `-incoming defer`"
    )
}
