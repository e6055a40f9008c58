//! The firewall's side of one migration.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use epochwall_client::local::{AgentClient, GrantState};
use epochwall_client::types::{self, Vm};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::Id;

/// How long a possibly paused VM waits for the store before the target agent's view is used.
const STORE_READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the paused VM waits for the direct handoff before the store is asked to cut over.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    OnSource,
    /// The migration with this epoch is open. The source may already have handed off.
    Staged(u64),
    OnTarget(u64),
}

/// Every operation is idempotent.
pub trait Firewall {
    /// Refuses agents of the wrong hosts, and a target on which the VM would have no network.
    fn check_hosts(&self) -> impl Future<Output = Result<()>>;
    fn read_placement(&self) -> impl Future<Output = Result<Placement>>;
    /// Returns the staged epoch.
    fn stage_target(&self) -> impl Future<Output = Result<u64>>;
    /// Closes the source's gate and waits until the target's is open, without the store.
    fn hand_off(&self, epoch: u64) -> impl Future<Output = Result<()>>;
    /// Whether the target's gate is open at `epoch`.
    fn is_handed_off(&self, epoch: u64) -> impl Future<Output = Result<bool>>;
    /// Records the cutover, and waits until the target's gate is open. Fails after an abort.
    fn cut_over(&self, epoch: u64) -> impl Future<Output = Result<()>>;
    /// Aborts the open migration, if any. Succeeds only if the store then places the VM on its source.
    fn abort_migration(&self) -> impl Future<Output = Result<()>>;
    /// Opens the gate on the source, even after a cutover.
    fn return_to_source(&self) -> impl Future<Output = Result<()>>;
}

pub struct ClusterFirewall {
    pub client: Client,
    pub vm: Id,
    pub target: Id,
    pub source_agent: AgentClient,
    pub target_agent: AgentClient,
}

impl ClusterFirewall {
    fn get_placement(&self, vm: &Vm) -> Result<Placement> {
        match &vm.migration {
            Some(migration) if migration.target == self.target => Ok(Placement::Staged(migration.epoch)),
            Some(migration) => bail!("VM {} is migrating to {}, not to {}", self.vm, migration.target, self.target),
            None if vm.host.as_ref() == Some(&self.target) => Ok(Placement::OnTarget(vm.epoch)),
            None => Ok(Placement::OnSource),
        }
    }
}

impl Firewall for ClusterFirewall {
    async fn check_hosts(&self) -> Result<()> {
        let (vm, expected_host) = (&self.vm, &self.target);
        self.source_agent.get_gate(vm).await.context("the source agent does not confirm the VM")?;
        let host = self.target_agent.get_status().await?.host;
        ensure!(host == *expected_host, "the target agent is that of {host}, not of {expected_host}");
        let target_ports = self.target_agent.list_ports().await?;
        for port in self.source_agent.list_ports().await?.iter().filter(|port| port.vm == *vm) {
            let option = port.nic.as_ref().map(|nic| format!(" --nic {nic}")).unwrap_or_default();
            ensure!(
                target_ports.iter().any(|other| other.vm == *vm && other.nic == port.nic),
                "VM {vm} has no port on {host}; run `epochwall port attach {vm}{option}` there first"
            );
        }
        Ok(())
    }

    async fn read_placement(&self) -> Result<Placement> {
        match self.client.with_timeout(STORE_READ_TIMEOUT).get_vm(&self.vm).await {
            Ok(vm) => self.get_placement(&vm),
            Err(error) if is_unavailable(&error) => match self.target_agent.get_gate(&self.vm).await {
                Ok(gate) if gate.grant == GrantState::Staged => Ok(Placement::Staged(gate.epoch)),
                Ok(gate) if gate.grant != GrantState::Revoked => Ok(Placement::OnTarget(gate.epoch)),
                _ => Err(error.into()),
            },
            Err(error) => Err(error.into()),
        }
    }

    async fn stage_target(&self) -> Result<u64> {
        if let Placement::Staged(epoch) = self.read_placement().await? {
            return Ok(epoch);
        }
        let change = self.client.prepare_migration(&self.vm, &self.target, &WriteOptions::default()).await?;
        change.epoch.context("the prepare response has no epoch")
    }

    async fn hand_off(&self, epoch: u64) -> Result<()> {
        self.source_agent.release_vm(&self.vm, epoch).await?;
        self.target_agent.wait_until_open(&self.vm, epoch, HANDOFF_TIMEOUT).await?;
        Ok(())
    }

    async fn is_handed_off(&self, epoch: u64) -> Result<bool> {
        let gate = self.target_agent.get_gate(&self.vm).await?;
        Ok(gate.epoch == epoch && gate.is_open)
    }

    async fn cut_over(&self, epoch: u64) -> Result<()> {
        self.client.cut_over_migration(&self.vm, epoch, &WriteOptions::default()).await?;
        Ok(())
    }

    async fn abort_migration(&self) -> Result<()> {
        let vm = self.client.get_vm(&self.vm).await?;
        match self.get_placement(&vm)? {
            Placement::OnSource => {
                let host = self.source_agent.get_status().await?.host;
                ensure!(vm.host.as_ref() == Some(&host), "VM {} is no longer placed on {host}", self.vm);
            }
            Placement::Staged(epoch) => {
                self.client.abort_migration(&self.vm, epoch, &WriteOptions::default()).await?;
            }
            Placement::OnTarget(epoch) => bail!("VM {} was cut over to {} at epoch {epoch}", self.vm, self.target),
        }
        Ok(())
    }

    async fn return_to_source(&self) -> Result<()> {
        let vm = self.client.get_vm(&self.vm).await?;
        if !matches!(self.get_placement(&vm)?, Placement::OnTarget(_)) {
            return self.abort_migration().await;
        }
        let host = self.source_agent.get_status().await?.host;
        let placement = types::Placement { host, expected_epoch: Some(vm.latest_epoch) };
        self.client.place_vm(&self.vm, &placement, &WriteOptions::default()).await?;
        Ok(())
    }
}

fn is_unavailable(error: &ClientError) -> bool {
    matches!(error, ClientError::Unreachable(_)) || error.get_status().is_some_and(|status| status >= 500)
}
