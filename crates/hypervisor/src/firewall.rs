//! The firewall's side of one migration.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use epochwall_client::local::{AgentClient, Detachment, GateStatus, GrantState, Port};
use epochwall_client::types::{
    Change, ChangeState, HostState, MigrationDecision, MigrationRecord, MigrationTarget, Vm,
};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::Id;

use crate::identity::{Backend, NicPort, VmNetwork};

/// How long a possibly paused VM waits for the store before the target agent's view is used.
const STORE_READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a possibly paused VM waits for the list of its ports on a host.
const PORT_LIST_TIMEOUT: Duration = Duration::from_secs(3);
const PORT_LIST_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a paused VM waits for the state of its gate on the target.
const GATE_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// Linux can take a second to report the carrier of a new link.
const CARRIER_DELAY: Duration = Duration::from_millis(1500);
/// How long the target's gate may take to open after the source's release.
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the paused VM waits for its target to confirm the present rules.
const TARGET_VERSION_TIMEOUT: Duration = Duration::from_secs(5);
/// Part of the leader's answer to a cutover that has timed out before it was proposed, because of the target's rules.
const LAGGING_TARGET_DETAIL: &str = "has not confirmed version";

/// The state of the VM's current migration to the target. Each variant has its staged epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// No migration to the target is undecided, or accounts for the VM's placement.
    OnSource,
    /// The migration is undecided. The source may already have handed off, or may have been recovered.
    Staged(u64),
    /// The VM is placed by the migration's cutover.
    OnTarget(u64),
    /// The VM is placed by the migration's abort.
    Aborted(u64),
}

impl Placement {
    pub fn get_epoch(self) -> Option<u64> {
        match self {
            Self::OnSource => None,
            Self::Staged(epoch) | Self::OnTarget(epoch) | Self::Aborted(epoch) => Some(epoch),
        }
    }
}

/// Every operation is idempotent.
pub trait Firewall {
    /// Refuses agents of the wrong hosts, and a target on which the VM would have no network.
    fn check_hosts(&self) -> impl Future<Output = Result<()>>;
    fn read_network(&self) -> impl Future<Output = Result<VmNetwork>>;
    /// Returns the VM's ports. Fails unless the source's agent answers promptly, since the guest may be paused.
    fn list_source_ports(&self) -> impl Future<Output = Result<Vec<NicPort>>>;
    /// Returns `None` unless the source's agent answers promptly.
    fn list_source_detachments(&self) -> impl Future<Output = Option<Vec<Detachment>>>;
    /// Describes a port of the VM that the target's agent reports as disconnected, or one of `expected` that it lacks.
    /// Only the NICs of `expected` count, unless it is empty. Fails unless that agent answers promptly.
    fn find_dead_target_port(&self, expected: &[NicPort]) -> impl Future<Output = Result<Option<String>>>;
    /// Fails unless the source's gate is open.
    fn check_source_agent(&self) -> impl Future<Output = Result<()>>;
    /// Fails unless the target's agent is known to run.
    fn check_target_agent(&self) -> impl Future<Output = Result<()>>;
    fn read_placement(&self) -> impl Future<Output = Result<Placement>>;
    /// Returns the staged epoch, once the target has the rules and the connection table.
    fn stage_target(&self) -> impl Future<Output = Result<u64>>;
    /// Closes the source's gate and waits until the target's is open, without the store.
    fn hand_off(&self, epoch: u64) -> impl Future<Output = Result<()>>;
    /// Whether the target's gate is open at `epoch`.
    fn is_handed_off(&self, epoch: u64) -> impl Future<Output = Result<bool>>;
    /// Fails if the target's rules delay the cutover for too long. Any other outcome is left to [`Self::cut_over`].
    fn propose_cutover(&self, epoch: u64) -> impl Future<Output = Result<()>>;
    /// Whether the source's agent confirms a lease, and the target's agent confirms no open gate.
    fn is_cutover_blocked(&self) -> impl Future<Output = bool>;
    /// Records the cutover, and waits until the target's gate is open. Fails after an abort. Returns the open epoch, which
    /// is later than `epoch` after a recovery of the source.
    fn cut_over(&self, epoch: u64) -> impl Future<Output = Result<u64>>;
    /// Records the abort, and waits until the source's gate is open. Fails after a cutover or a later placement.
    fn abort_migration(&self, epoch: u64) -> impl Future<Output = Result<()>>;
    /// Opens the gate on the source of the migration at `epoch`, even after its cutover.
    fn return_to_source(&self, epoch: u64) -> impl Future<Output = Result<()>>;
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
        let Some(MigrationRecord { target, epoch, decision, .. }) = &vm.current_migration else {
            return Ok(Placement::OnSource);
        };
        Ok(match decision {
            None if *target != self.target => bail!("VM {} is migrating to {target}, not to {}", self.vm, self.target),
            _ if *target != self.target => Placement::OnSource,
            None => Placement::Staged(*epoch),
            Some(MigrationDecision::Cutover) => Placement::OnTarget(*epoch),
            Some(MigrationDecision::Abort) => Placement::Aborted(*epoch),
        })
    }

    /// Returns the epoch of a decision, unless the VM was placed since. The client repeats an unanswered request with its
    /// key, and that is confirmed if the gate ever opened.
    async fn check_present_epoch(&self, decision: Change) -> Result<u64> {
        let epoch = decision.epoch.context("the response has no epoch")?;
        let actual = self.client.get_vm(&self.vm).await.map_err(convert_late_error)?.epoch;
        ensure!(actual == epoch, "VM {} is placed at epoch {actual}, no longer at {epoch}", self.vm);
        Ok(epoch)
    }

    /// Returns the target agent's grant in place of the store's answer, which was `error`.
    async fn read_target_gate(&self, error: ClientError) -> Result<GateStatus> {
        if !is_unavailable(&error) {
            return Err(error.into());
        }
        let gate = self.target_agent.get_gate(&self.vm).await.ok();
        gate.filter(|gate| gate.grant != GrantState::Revoked).ok_or(error.into())
    }
}

/// Tries again until [`PORT_LIST_TIMEOUT`], because an agent that is being replaced closes its connections.
async fn list_ports_promptly(side: &str, agent: &AgentClient, vm: &Id) -> Result<Vec<Port>> {
    let mut reason = "no answer".to_owned();
    let attempts = async {
        loop {
            match agent.list_vm_ports(vm).await {
                Ok(ports) => return ports,
                Err(error) => reason = error.to_string(),
            }
            tokio::time::sleep(PORT_LIST_RETRY_INTERVAL).await;
        }
    };
    let ports = tokio::time::timeout(PORT_LIST_TIMEOUT, attempts).await.ok();
    ports.with_context(|| {
        format!("the {side} agent has not listed the ports of VM {vm} within {PORT_LIST_TIMEOUT:?} ({reason})")
    })
}

fn get_backend(port: &Port) -> Option<Backend> {
    port.spec.tap.clone().map(Backend::Tap).or(port.spec.vhost_user.clone().map(Backend::VhostUser))
}

fn list_nic_ports(vm: &Id, ports: &[Port]) -> Vec<NicPort> {
    let ports = ports.iter().filter(|port| port.vm == *vm);
    ports.map(|port| NicPort { nic: port.nic.clone(), backend: get_backend(port) }).collect()
}

/// A host keeps the port of a NIC that was removed while the VM was elsewhere. Without `ports`, every NIC may be in use.
pub fn is_nic_in_use(nic: Option<&Id>, ports: &[NicPort]) -> bool {
    ports.is_empty() || ports.iter().any(|port| port.nic.as_ref() == nic)
}

impl Firewall for ClusterFirewall {
    async fn check_hosts(&self) -> Result<()> {
        let (vm, expected_host) = (&self.vm, &self.target);
        let gate = self.source_agent.get_gate(vm).await.context("the source agent does not confirm the VM")?;
        ensure!(
            matches!(gate.grant, GrantState::Active | GrantState::Pending),
            "VM {vm} is not placed on the host of the source agent"
        );
        let host = self.target_agent.get_status().await?.host;
        ensure!(host == *expected_host, "the target agent is that of {host}, not of {expected_host}");
        if self.find_dead_target_port(&[]).await?.is_some() {
            tokio::time::sleep(CARRIER_DELAY).await;
        }
        let target_ports = self.target_agent.list_ports().await?;
        for port in self.source_agent.list_ports().await?.iter().filter(|port| port.vm == *vm) {
            let option = port.nic.as_ref().map(|nic| format!(" --nic {nic}")).unwrap_or_default();
            let remedy = format!("run `epochwall port attach {vm}{option}` there first");
            let target_port = target_ports.iter().find(|other| other.vm == *vm && other.nic == port.nic);
            let target_port = target_port.with_context(|| format!("VM {vm} has no port on {host}; {remedy}"))?;
            let reasons = target_port.disconnections.join("; ");
            ensure!(
                reasons.is_empty(),
                "the port of VM {vm} on {host} is disconnected ({reasons}); connect it, or {remedy}"
            );
        }
        Ok(())
    }

    async fn read_network(&self) -> Result<VmNetwork> {
        let macs = match self.client.with_timeout(STORE_READ_TIMEOUT).get_vm(&self.vm).await {
            Ok(vm) => {
                let nics = vm.additional_nics.into_iter().map(|nic| (nic.mac, nic.additional_macs));
                let nics = nics.chain([(vm.mac, vm.additional_macs)]);
                nics.flat_map(|(mac, additional_macs)| mac.into_iter().chain(additional_macs)).collect()
            }
            Err(error) if is_unavailable(&error) => Default::default(),
            Err(error) => return Err(error.into()),
        };
        let (source_ports, target_ports) =
            (self.source_agent.list_ports().await?, self.target_agent.list_ports().await?);
        let list_backends =
            |ports: &[Port]| ports.iter().filter_map(|port| Some((port.vm.clone(), get_backend(port)?))).collect();
        Ok(VmNetwork {
            macs,
            source_ports: list_backends(&source_ports),
            target_ports: list_backends(&target_ports),
            source_nics: list_nic_ports(&self.vm, &source_ports),
            target_nics: list_nic_ports(&self.vm, &target_ports),
        })
    }

    async fn list_source_ports(&self) -> Result<Vec<NicPort>> {
        Ok(list_nic_ports(&self.vm, &list_ports_promptly("source", &self.source_agent, &self.vm).await?))
    }

    async fn list_source_detachments(&self) -> Option<Vec<Detachment>> {
        tokio::time::timeout(PORT_LIST_TIMEOUT, self.source_agent.list_detachments(&self.vm)).await.ok()?.ok()
    }

    async fn find_dead_target_port(&self, expected: &[NicPort]) -> Result<Option<String>> {
        let mut ports = list_ports_promptly("target", &self.target_agent, &self.vm).await?;
        ports.retain(|port| is_nic_in_use(port.nic.as_ref(), expected));
        let actual = list_nic_ports(&self.vm, &ports);
        let detachment = expected.iter().any(|port| !port.is_among(&actual)).then(|| "it was detached".to_owned());
        let reason = ports.into_iter().flat_map(|port| port.disconnections).chain(detachment).next();
        Ok(reason.map(|reason| format!("the port of VM {} on {} is disconnected ({reason})", self.vm, self.target)))
    }

    async fn check_source_agent(&self) -> Result<()> {
        let gate = self.source_agent.get_gate(&self.vm).await.context("the source agent does not confirm the VM")?;
        ensure!(
            gate.is_open && gate.grant == GrantState::Active,
            "the gate of VM {} is not open on the host of the source agent",
            self.vm
        );
        Ok(())
    }

    async fn check_target_agent(&self) -> Result<()> {
        let target = &self.target;
        if self.target_agent.get_status().await.is_ok_and(|status| status.lease_remaining_ms > 0) {
            return Ok(());
        }
        // Only the forwarder of its socket may have failed.
        let state = self.client.get_host(target).await?.state;
        ensure!(state == HostState::Live, "the agent of {target} does not confirm a lease, and its state is {state:?}");
        Ok(())
    }

    async fn read_placement(&self) -> Result<Placement> {
        match self.client.with_timeout(STORE_READ_TIMEOUT).get_vm(&self.vm).await {
            Ok(vm) => self.get_placement(&vm),
            // A placement never keeps a staged epoch, so a tag matches a later grant only after its cutover.
            Err(error) => self.read_target_gate(error).await.map(|gate| match gate.grant {
                GrantState::Staged => Placement::Staged(gate.epoch),
                _ => Placement::OnTarget(gate.epoch),
            }),
        }
    }

    async fn stage_target(&self) -> Result<u64> {
        let options = &WriteOptions::default();
        let vm = match self.client.with_timeout(STORE_READ_TIMEOUT).get_vm(&self.vm).await {
            Ok(vm) => vm,
            Err(error) => {
                let gate = self.read_target_gate(error).await?;
                ensure!(
                    gate.grant == GrantState::Staged && gate.is_ready,
                    "the store is unavailable, and the target is not staged"
                );
                return Ok(gate.epoch);
            }
        };
        if let Placement::Staged(epoch) = self.get_placement(&vm)?
            && vm.migration.is_some()
        {
            // A staged epoch is the revision of its preparation, which may still await the connection table.
            self.client.wait_for_staging(&self.vm, &self.target, epoch).await?;
            return Ok(epoch);
        }
        // This also replaces a migration whose staged epoch the recovery of the source has revoked.
        let body = MigrationTarget { target: self.target.clone(), expected_epoch: Some(vm.latest_epoch) };
        self.client.stage_migration(&self.vm, &body, options).await?.epoch.context("the prepare response has no epoch")
    }

    async fn hand_off(&self, epoch: u64) -> Result<()> {
        self.source_agent.release_vm(&self.vm, epoch).await?;
        self.target_agent.wait_until_open(&self.vm, epoch, OPEN_TIMEOUT).await?;
        Ok(())
    }

    async fn is_handed_off(&self, epoch: u64) -> Result<bool> {
        let gate = self.target_agent.get_gate(&self.vm).await?;
        Ok(gate.epoch == epoch && gate.is_open)
    }

    async fn propose_cutover(&self, epoch: u64) -> Result<()> {
        let client = self.client.with_timeout(TARGET_VERSION_TIMEOUT);
        let error = client.cut_over_migration(&self.vm, epoch, &WriteOptions::without_waiting()).await.err();
        let problem = error.as_ref().and_then(ClientError::get_problem);
        ensure!(
            !problem.is_some_and(|problem| problem.detail.contains(LAGGING_TARGET_DETAIL)),
            "{} has not confirmed the present rules of VM {} within {TARGET_VERSION_TIMEOUT:?}",
            self.target,
            self.vm
        );
        Ok(())
    }

    async fn is_cutover_blocked(&self) -> bool {
        let gate = tokio::time::timeout(GATE_READ_TIMEOUT, self.target_agent.get_gate(&self.vm)).await;
        // A pending target that has a lease is healthy, and waits for the fence of its source.
        if matches!(gate, Ok(Ok(GateStatus { grant: GrantState::Pending, .. })))
            && self.target_agent.get_status().await.is_ok_and(|status| status.lease_remaining_ms > 0)
        {
            return false;
        }
        !matches!(gate, Ok(Ok(GateStatus { is_open: true, .. })))
            && self.source_agent.get_status().await.is_ok_and(|status| status.lease_remaining_ms > 0)
    }

    async fn cut_over(&self, epoch: u64) -> Result<u64> {
        let change = self
            .client
            .cut_over_migration(&self.vm, epoch, &WriteOptions::default())
            .await
            .map_err(convert_late_error)?;
        self.check_present_epoch(change).await
    }

    async fn abort_migration(&self, epoch: u64) -> Result<()> {
        let result = self.client.abort_migration(&self.vm, epoch, &WriteOptions::default()).await;
        self.check_present_epoch(result.map_err(convert_late_error)?).await.map(drop)
    }

    async fn return_to_source(&self, epoch: u64) -> Result<()> {
        let result = self.client.revert_migration(&self.vm, epoch, &WriteOptions::default()).await;
        self.check_present_epoch(result.map_err(convert_late_error)?).await.map(drop)
    }
}

/// Keeps only the message of a refusal that comes after the VM may have been copied. As a [`ClientError`] it would say
/// that the whole command has changed nothing.
pub fn convert_late_error(error: ClientError) -> anyhow::Error {
    match error.is_definite_refusal() && !is_unavailable(&error) {
        true => anyhow::anyhow!("{error}"),
        false => error.into(),
    }
}

/// Keeps only the message of a write's timeout once its migration is aborted. As a [`ClientError`] it would say that the
/// migration may still complete.
pub fn convert_aborted_error(error: anyhow::Error) -> anyhow::Error {
    if get_change_state(&error) == Some(ChangeState::Committed) { anyhow::anyhow!("{error:#}") } else { error }
}

/// Like [`convert_aborted_error`], for a cutover of any state: none takes effect after the rollback is recorded.
pub fn convert_decided_error(error: anyhow::Error) -> anyhow::Error {
    if get_change_state(&error).is_some() { anyhow::anyhow!("{error:#}") } else { error }
}

fn get_change_state(error: &anyhow::Error) -> Option<ChangeState> {
    error.downcast_ref().and_then(ClientError::get_problem).and_then(|problem| problem.state)
}

fn is_unavailable(error: &ClientError) -> bool {
    matches!(error, ClientError::Unreachable(_)) || error.get_status().is_some_and(|status| status >= 500)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn silent_agent_delays_a_list_of_ports_for_less_than_the_request_timeout() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent.sock");
        let _listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
        let (agent, vm) = (AgentClient::new(path), "web".parse().unwrap());
        tokio::select! {
            biased;
            _ = agent.list_ports() => panic!("a request without PORT_LIST_TIMEOUT ended first"),
            ports = list_ports_promptly("target", &agent, &vm) => assert!(ports.is_err()),
        }
    }
}
