//! Answers the store nodes' queries. Only a copy is made on the thread that applies effects.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochwall_client::types::VmTraffic;
use epochwall_clock::read_lease_clock;
use epochwall_datapath::ConnectionScope;
use epochwall_encoding::Encoded;
use epochwall_policy::Id;
use epochwall_protocol::messages::HostQuery;
use epochwall_transport::renewal::read_unix_time;
use epochwall_transport::{Link, encode};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::AgentNode;
use crate::traffic::TrafficSample;

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Queries use at most one thread.
static ANSWER_PERMIT: Semaphore = Semaphore::const_new(1);

impl AgentNode {
    pub(crate) async fn serve_queries(self: Arc<Self>, mut link: Link) {
        let Err(error) = self.answer_queries(&mut link).await;
        tracing::debug!(store = %link.peer.id, "query link closed: {error:#}");
    }

    async fn answer_queries(self: &Arc<Self>, link: &mut Link) -> anyhow::Result<Infallible> {
        loop {
            let query = timeout(IDLE_TIMEOUT, link.receiver.receive()).await??;
            if let HostQuery::Preview { change, gates, timeout } = query {
                link.sender.send_bulk_encoded(encode(&Some(self.preview_change(change, gates, timeout).await)));
                continue;
            }
            let _permit = ANSWER_PERMIT.acquire().await?;
            link.sender.send_bulk_encoded(spawn_blocking(self.prepare_answer(query)).await?);
        }
    }

    /// Returns the job that encodes the answer.
    fn prepare_answer(self: &Arc<Self>, query: HostQuery) -> Box<dyn FnOnce() -> Encoded + Send> {
        let mut core = self.core.lock();
        match query {
            HostQuery::TenantTraffic { vm, tenant, .. }
                if core.agent.get_vm_tenant(&vm).is_none_or(|(own, _)| *own != tenant) =>
            {
                Box::new(|| encode(&None::<VmTraffic>))
            }
            HostQuery::Traffic { vm, epoch } | HostQuery::TenantTraffic { vm, epoch, .. } => {
                let status = core.agent.find_vm_status(&vm, read_lease_clock()).filter(|status| status.epoch == epoch);
                let sample = status.and_then(|status| self.sample_traffic(&mut core, &vm, status.is_open));
                Box::new(move || encode(&sample.map(TrafficSample::describe_traffic)))
            }
            HostQuery::Connections { gate, cursor, limit } => {
                let (node, gate) = (self.clone(), self.select_gate(&core, &gate));
                Box::new(move || encode(&gate.and_then(|gate| node.list_connections(gate, cursor, limit as usize))))
            }
            HostQuery::RuleHits { gate, after, limit } => {
                let (node, since, gate) =
                    (self.clone(), core.traffic.get_start_time(&gate.vm), self.select_gate(&core, &gate));
                Box::new(move || encode(&gate.and_then(|gate| node.list_rule_hits(gate, after, limit as usize, since))))
            }
            HostQuery::Preview { .. } => unreachable!("a preview has its own permit"),
            HostQuery::RequestAbort { vm, epoch } => {
                let can_arrive = core.agent.request_abort(vm, epoch, read_lease_clock());
                Box::new(move || encode(&Some(can_arrive)))
            }
            HostQuery::Retired(never) => match never {},
            HostQuery::RevokedSerials(summary) => {
                let endpoint = self.endpoint.clone();
                Box::new(move || encode(&Some(summary.select_differing(endpoint.list_revoked_serials()))))
            }
            HostQuery::Inventories { first, history } => {
                // An agent that starts while the sessions are held gets no state, so only this query names the history.
                core.agent.record_store_history(history);
                self.final_view_file.follow_history(&mut core.agent);
                let views = core.agent.list_final_views(first..history);
                let build_inventories = move || {
                    views.iter().map(|view| view.build_inventory(read_lease_clock(), read_unix_time())).collect()
                };
                Box::new(move || encode(&Some::<Vec<_>>(build_inventories())))
            }
            HostQuery::Ports { vm, epoch, additional_nics } => {
                let status = core.agent.find_vm_status(&vm, read_lease_clock()).filter(|status| status.epoch == epoch);
                let node = self.clone();
                Box::new(move || encode(&status.map(|_| node.describe_nics(&vm, additional_nics))))
            }
            HostQuery::Connection { vm, epoch, origin, header, is_revoked, nic, tenant } => {
                let status = core.agent.find_vm_status(&vm, read_lease_clock()).filter(|status| status.epoch == epoch);
                let gate = status.and_then(|_| self.datapath.get_gate(vm.as_str()));
                let gate = gate.filter(|gate| tenant.as_ref().is_none_or(|tenant| *tenant == gate.tenant));
                Box::new(move || {
                    let nic = nic.as_ref().map(|nic| nic.as_ref().map(Id::as_str));
                    let scope = ConnectionScope { nic, has_former_tenants: tenant.is_none() };
                    encode(
                        &gate.map(|gate| gate.connections.has_connection_in(scope, &gate, origin, &header, is_revoked)),
                    )
                })
            }
        }
    }
}
