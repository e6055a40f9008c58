//! The target's side of a migration: it merges the connection table and passes the handoff to the state machine.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use epochwall_agent_core::TransferAdmission;
use epochwall_datapath::{ConnectionTable, decode_released_notice};
use epochwall_policy::Id;
use epochwall_protocol::messages::{Handoff, TableCaveats};
use epochwall_protocol::{LinkId, Time};
use epochwall_transport::{Link, Listener, Receiver, Sender, services};
use tokio::time::timeout;

use crate::AgentNode;
use crate::transfer_source::{Destination, SourceMessage, TargetMessage, TenantHash};

/// How long a link may take to name its grant, and how long this host may take to learn of that grant.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

impl AgentNode {
    /// `listener` accepts [`crate::SERVICES`].
    pub async fn accept_sources(self: Arc<Self>, mut listener: Listener) {
        for id in 0.. {
            let link = listener.accept().await;
            if link.service == services::HOST_QUERY.name {
                tokio::spawn(self.clone().serve_queries(link));
                continue;
            }
            let Link { peer, sender, receiver, .. } = link;
            self.core.lock().source_links.insert(id, sender.clone());
            let node = self.clone();
            tokio::spawn(async move {
                let Err(error) = node.read_transfer(id, &peer.id, &sender, receiver).await;
                tracing::debug!(source = %peer.id, "handoff link closed: {error:#}");
                node.core.lock().source_links.remove(&id);
            });
        }
    }

    async fn read_transfer(
        self: &Arc<Self>,
        link: LinkId,
        source: &Id,
        sender: &Sender,
        mut receiver: Receiver,
    ) -> anyhow::Result<Infallible> {
        let destination: Destination = timeout(ADMISSION_TIMEOUT, receiver.receive()).await??;
        tokio::select! {
            error = self.read_source_messages(link, source, &destination, sender, receiver) => error,
            never = self.send_versions(source, &destination, sender) => match never {},
        }
    }

    async fn send_versions(&self, source: &Id, destination: &Destination, sender: &Sender) -> Infallible {
        let Destination { history, vm, epoch } = destination;
        let mut sent_version = None;
        loop {
            let wait_for_change = self.wait_until(|agent, now| {
                let is_admitted = agent.admit_sender(source, *history, vm, *epoch, now) == TransferAdmission::Accepted;
                Some(agent.get_staged_version(vm, *epoch).filter(|_| is_admitted))
                    .filter(|version| *version != sent_version)
            });
            sent_version = wait_for_change.await;
            sender.send(&TargetMessage::Version(sent_version));
        }
    }

    async fn read_source_messages(
        self: &Arc<Self>,
        link: LinkId,
        source: &Id,
        destination: &Destination,
        sender: &Sender,
        mut receiver: Receiver,
    ) -> anyhow::Result<Infallible> {
        let Destination { history, vm, epoch } = destination;
        let (mut is_copy_whole, mut caveats) = (true, TableCaveats::default());
        let (mut is_copy_confirmed, mut handoff_version) = (false, None);
        let mut tenant_hash = None;
        loop {
            let message = match receiver.receive().await? {
                // The source's grant may be removed by now, so its handoff admits this.
                SourceMessage::Traffic(traffic) if handoff_version.is_some() => {
                    let mut core = self.core.lock();
                    let has_epoch =
                        core.agent.find_vm_status(vm, Time::ZERO).is_some_and(|status| status.epoch == *epoch);
                    if let Some(version) = handoff_version.filter(|_| has_epoch) {
                        core.traffic.inherit_traffic(vm.clone(), *traffic, version);
                    }
                    continue;
                }
                SourceMessage::Notice(next_caveats, next_hash) => {
                    (caveats, tenant_hash) = (next_caveats, next_hash);
                    continue;
                }
                SourceMessage::Chunk(chunk) => match decode_released_notice(&chunk) {
                    Some(payload) => {
                        (caveats.missing_entries, caveats.is_outdated, tenant_hash) =
                            postcard::from_bytes(&payload).context("the table's caveats are malformed")?;
                        continue;
                    }
                    None => SourceMessage::Chunk(chunk),
                },
                message => message,
            };
            let wait_for_view = self.wait_until(|agent, now| {
                Some(agent.admit_sender(source, *history, vm, *epoch, now))
                    .filter(|result| *result != TransferAdmission::Early)
            });
            let admission = timeout(ADMISSION_TIMEOUT, wait_for_view).await?;
            ensure!(
                admission == TransferAdmission::Accepted,
                "the source holds no grant before epoch {epoch} of VM {vm}"
            );
            match message {
                SourceMessage::Chunk(chunk) => {
                    is_copy_whole &= self.merge_chunk(source, destination, &chunk, caveats, tenant_hash);
                    // The source then copies the whole table again.
                    if !is_copy_whole && std::mem::take(&mut is_copy_confirmed) {
                        sender.send(&TargetMessage::MergeFailed);
                    }
                }
                SourceMessage::CopyComplete if is_copy_whole => {
                    is_copy_confirmed = true;
                    sender.send(&TargetMessage::Merged);
                }
                SourceMessage::FinalCopyComplete if is_copy_whole => {
                    self.update(|agent, now| agent.handle_final_copy(source, *history, vm, *epoch, now));
                    sender.send(&TargetMessage::Merged);
                }
                SourceMessage::CopyComplete | SourceMessage::FinalCopyComplete => {
                    sender.send(&TargetMessage::MergeFailed)
                }
                SourceMessage::Handoff { last_chunk, handoff } => {
                    ensure!(Destination::from(&handoff) == *destination, "{handoff:?} is not for {destination:?}");
                    // The VM is paused, so a chunk that cannot be merged must not hold up the handoff.
                    if let Some(chunk) = last_chunk {
                        self.merge_chunk(source, destination, &chunk, caveats, tenant_hash);
                    }
                    let handoff = Handoff { caveats: std::mem::take(&mut caveats), ..handoff };
                    let admission = self.update(|agent, now| agent.handle_handoff(link, source, &handoff, now));
                    ensure!(
                        admission == TransferAdmission::Accepted,
                        "epoch {epoch} of VM {vm} is revoked or released"
                    );
                    handoff_version = Some(handoff.version);
                    self.datapath
                        .get_gate(vm.as_str())
                        .into_iter()
                        .for_each(|gate| gate.connections.confirm_origins(&gate));
                }
                SourceMessage::ReleaseWaiting => self.update(|agent, _| agent.handle_waiting_release(vm, *epoch)),
                SourceMessage::Traffic(_) => bail!("the traffic of VM {vm} precedes its handoff"),
                SourceMessage::Notice(..) => unreachable!("a notice needs no admission"),
            }
        }
    }

    /// Returns whether every connection of `chunk` is now in the VM's table, or is not needed.
    fn merge_chunk(
        &self,
        source: &Id,
        Destination { vm, epoch, .. }: &Destination,
        chunk: &[u8],
        caveats: TableCaveats,
        tenant_hash: TenantHash,
    ) -> bool {
        let (table, has_former_tenant, epoch) = {
            let core = self.core.lock();
            if core.agent.is_peer_table_unneeded(vm, *epoch) {
                return true;
            }
            let has_other_tenant =
                tenant_hash.zip(core.traffic.hash_tenant(vm)).is_some_and(|(other, own)| other != own);
            let has_former_tenant = has_other_tenant || core.traffic.precedes_tenant_change(vm, *epoch);
            (core.tables.get(vm).cloned(), has_former_tenant, core.agent.resolve_table_epoch(source, vm, *epoch))
        };
        let table = table.context("the VM has no connection table");
        // A source that has kept its own table has the newer state of every connection in the copy.
        let is_needed = |table: &ConnectionTable| !(caveats.is_outdated && table.has_earlier_epoch());
        let result = table.and_then(|table| {
            if is_needed(&table) { Ok(table.import_from_peer(chunk, epoch.0, has_former_tenant)?) } else { Ok(()) }
        });
        result.inspect_err(|error| tracing::warn!(%vm, %error, "cannot merge connections")).is_ok()
    }
}
