//! A model of the firewall's side of a migration.

use anyhow::{Context as _, Result, ensure};
use epochwall_client::local::Detachment;
use epochwall_hypervisor::{Firewall, NicPort, Placement, VmNetwork};

use crate::mock::{SOURCE, TARGET, Testbed, World};

impl Testbed {
    async fn call_firewall<T>(&self, needs_store: bool, call: impl FnOnce(&mut World) -> Result<T>) -> Result<T> {
        tokio::task::yield_now().await;
        let mut world = self.world.lock();
        let is_available = |world: &World| !(world.is_driver_crashed || (needs_store && world.is_store_down));
        world.advance_step();
        ensure!(is_available(&world), "the store is unavailable");
        let result = call(&mut world);
        world.advance_step();
        ensure!(is_available(&world), "the store is unavailable");
        result
    }
}

impl Firewall for Testbed {
    async fn check_hosts(&self) -> Result<()> {
        self.call_firewall(false, |_| Ok(())).await
    }

    async fn read_network(&self) -> Result<VmNetwork> {
        self.call_firewall(false, |world| Ok(world.network.clone())).await
    }

    async fn list_source_ports(&self) -> Result<Vec<NicPort>> {
        Ok(self.world.lock().network.source_nics.clone())
    }

    async fn list_source_detachments(&self) -> Option<Vec<Detachment>> {
        let was_queue_started = self.world.lock().was_detached_queue_started?;
        Some(vec![Detachment { vhost_user: "/port".into(), was_queue_started }])
    }

    async fn find_dead_target_port(&self, expected: &[NicPort]) -> Result<Option<String>> {
        let world = self.world.lock();
        ensure!(!world.is_port_list_stalled, "the target agent has not listed the ports");
        Ok((world.is_target_port_dead || expected.iter().any(|port| !port.is_among(&world.network.target_nics)))
            .then(|| "the port is disconnected".to_owned()))
    }

    async fn check_source_agent(&self) -> Result<()> {
        self.call_firewall(false, |world| (world.open_gate == Some(SOURCE)).then_some(()).context("the gate is closed"))
            .await
    }

    async fn check_target_agent(&self) -> Result<()> {
        self.call_firewall(false, |world| (!world.is_target_agent_down).then_some(()).context("the agent is down"))
            .await
    }

    async fn read_placement(&self) -> Result<Placement> {
        // Without the store, only the target agent's grant is known.
        let needs_store = matches!(self.world.lock().placement, Placement::OnSource | Placement::Aborted(_));
        self.call_firewall(needs_store, |world| Ok(world.placement)).await
    }

    async fn stage_target(&self) -> Result<u64> {
        let needs_store = !matches!(self.world.lock().placement, Placement::Staged(_));
        self.call_firewall(needs_store, |world| {
            if needs_store {
                world.placement = Placement::Staged(world.next_epoch);
                world.next_epoch += 1;
            }
            Ok(world.placement.get_epoch().unwrap())
        })
        .await
    }

    async fn hand_off(&self, epoch: u64) -> Result<()> {
        if self.world.lock().is_release_stalled {
            std::future::pending::<()>().await;
        }
        self.call_firewall(false, |world| {
            ensure!(
                world.placement == Placement::Staged(epoch) && !world.is_target_agent_down,
                "the release is refused"
            );
            world.handoff_victim.into_iter().for_each(|side| world.end_process(side));
            world.open_gate = if world.is_handoff_lost { None } else { Some(TARGET) };
            ensure!(!world.is_handoff_lost, "the target's gate did not open");
            Ok(())
        })
        .await
    }

    async fn is_handed_off(&self, _epoch: u64) -> Result<bool> {
        self.call_firewall(false, |world| Ok(world.open_gate == Some(TARGET))).await
    }

    async fn propose_cutover(&self, _epoch: u64) -> Result<()> {
        ensure!(!self.world.lock().is_target_lagging, "the target lacks a rule change");
        Ok(())
    }

    async fn is_cutover_blocked(&self) -> bool {
        self.world.lock().open_gate != Some(TARGET)
    }

    async fn cut_over(&self, epoch: u64) -> Result<u64> {
        self.call_firewall(true, |world| {
            if world.is_target_lagging {
                world.violations.push("the paused VM waited for the whole timeout of a cutover".to_owned());
                anyhow::bail!("the cutover timed out");
            }
            let is_accepted = [Placement::Staged(epoch), Placement::OnTarget(epoch)].contains(&world.placement);
            ensure!(is_accepted, "the migration was aborted");
            (world.placement, world.open_gate) = (
                Placement::OnTarget(epoch),
                (!world.is_target_agent_down && !world.is_target_partitioned).then_some(TARGET),
            );
            world.open_gate.map(|_| epoch).context("the target's gate did not open")
        })
        .await
    }

    async fn abort_migration(&self, epoch: u64) -> Result<()> {
        ensure!(self.world.lock().placement != Placement::OnTarget(epoch), "the migration was cut over");
        self.return_to_source(epoch).await
    }

    async fn return_to_source(&self, epoch: u64) -> Result<()> {
        self.call_firewall(true, |world| {
            let is_reverted = world.placement == Placement::OnSource && world.reverted_epoch == Some(epoch);
            ensure!(is_reverted || world.placement.get_epoch() == Some(epoch), "epoch {epoch} is not staged");
            let is_cut_over = is_reverted || world.placement == Placement::OnTarget(epoch);
            world.reverted_epoch = is_cut_over.then_some(epoch);
            world.placement = if is_cut_over { Placement::OnSource } else { Placement::Aborted(epoch) };
            world.open_gate = Some(SOURCE);
            Ok(())
        })
        .await
    }
}
