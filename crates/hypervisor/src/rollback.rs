//! Returns a VM to its source, under the rules in [`crate::driver`].

use anyhow::{Context as _, Result, bail, ensure};

use crate::driver::{Driver, UNOBSERVED_RUN_STATE, UNREACHABLE_SOURCE, UNTAGGED, check_loaded};
use crate::firewall::Placement::{self, OnTarget};
use crate::firewall::{Firewall, convert_aborted_error, convert_decided_error};
use crate::qemu::CopyState::{self, Deferred, Listening, Loaded, Running, Sent, Unreachable};
use crate::run_state::RunState;
use crate::tag::Role;

impl<F: Firewall> Driver<F> {
    /// Returns the VM to its source, unless the target may have run it. The result is the state in which it leaves the guest.
    pub async fn abort_migration(mut self) -> Result<RunState> {
        let result = self.roll_back_migration().await;
        self.clean_up_after_error(result).await
    }

    pub(crate) async fn roll_back_after_error(&mut self, error: anyhow::Error, is_copied: bool) -> anyhow::Error {
        // Before the copy, the write of unknown outcome is the staging, which can commit after the rollback.
        let convert_error = if is_copied { convert_decided_error } else { convert_aborted_error };
        match self.roll_back_migration().await {
            Ok(RunState::Paused) => convert_error(error).context("the VM stays paused on its source"),
            Ok(RunState::Running) => convert_error(error).context("the VM runs on its source"),
            Err(failure) => {
                error.context(format!("the rollback is incomplete until this command is repeated ({failure:#})"))
            }
        }
    }

    async fn roll_back_migration(&mut self) -> Result<RunState> {
        let run_state = self.return_vm().await?;
        self.source.restore_capabilities(&self.vm).await?;
        Ok(run_state)
    }

    async fn return_vm(&mut self) -> Result<RunState> {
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
            return self.revert_cutover(epoch, self.require_run_state(epoch)?).await;
        }
        let Some(epoch) = source_epoch.filter(|_| source_epoch == epoch) else {
            return self.roll_back_staging(&source, placement?).await.map(|()| RunState::Running);
        };
        if source == Sent
            && target == Loaded
            && matches!(placement, Ok(OnTarget(_)))
            && (target_role == Some(Role::Discarded)
                || (target_role == Some(Role::Target) && self.firewall.is_cutover_blocked().await))
        {
            let run_state = self.require_run_state(epoch)?;
            self.target.write_tag(&self.create_tag(epoch, Role::Discarded)).await?;
            check_loaded(self.target.read_state().await?)?;
            self.source.notes.run_state = self.find_run_state(epoch);
            self.source.write_tag(&self.create_tag(epoch, Role::Reverting)).await?;
            return self.revert_cutover(epoch, run_state).await;
        }
        self.source.cancel_migration().await?;
        let run_state = match self.source.wait_for_copy_end(self.options.pause_timeout).await? {
            Unreachable => bail!(UNREACHABLE_SOURCE),
            // Only a running source proves that the target has never run, even after a cutover.
            Running => {
                self.discard_target(epoch).await;
                self.firewall.return_to_source(epoch).await?;
                RunState::Running
            }
            Sent => {
                let run_state = self.record_run_state(epoch, &target).await?;
                self.check_receiver(epoch).await?;
                let run_state = run_state.or(self.options.run_state).context(UNOBSERVED_RUN_STATE)?;
                self.abort_paused_migration(epoch).await?;
                return self.resume_source(epoch, run_state).await;
            }
            _ => {
                self.abort_paused_migration(epoch).await?;
                self.discard_target(epoch).await;
                RunState::Paused
            }
        };
        self.source.announce_addresses().await?;
        Ok(run_state)
    }

    /// Copies the guest's state at the switchover, if it is known, to the source's tag, because a rollback quits `target`.
    async fn record_run_state(&mut self, epoch: u64, target: &CopyState) -> Result<Option<RunState>> {
        let run_state = match target {
            // A state such as `shutdown` migrates, and only the source's `postmigrate` hides it.
            CopyState::Other(status) => Some(RunState::from_status(status)),
            _ => self.find_run_state(epoch),
        };
        if run_state != self.source.notes.run_state {
            self.source.notes.run_state = run_state;
            self.source.write_tag(&self.create_tag(epoch, Role::Source)).await?;
        }
        Ok(run_state)
    }

    async fn abort_paused_migration(&self, epoch: u64) -> Result<()> {
        let abort = self.firewall.abort_migration(epoch).await;
        abort.context("the source QEMU stays paused, because the target may have run the VM")
    }

    /// Returns the VM to a source that is tagged [`Role::Reverting`]. The store refuses that after a later migration.
    async fn revert_cutover(&mut self, epoch: u64, run_state: RunState) -> Result<RunState> {
        self.firewall.return_to_source(epoch).await.context("the source QEMU stays paused until its gate is open")?;
        self.resume_source(epoch, run_state).await
    }

    /// Puts a source that has sent everything, and whose gate is open again, in `run_state`.
    async fn resume_source(&mut self, epoch: u64, run_state: RunState) -> Result<RunState> {
        // The source may have died while its gate opened, which leaves the only copy in the target.
        ensure!(self.source.read_state().await? != Unreachable, UNREACHABLE_SOURCE);
        self.discard_target(epoch).await;
        if run_state == RunState::Running {
            self.source.resume_vm().await?;
        }
        self.source.announce_addresses().await?;
        Ok(run_state)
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
