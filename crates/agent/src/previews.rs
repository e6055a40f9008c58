//! Answers previews, one at a time. All work but the copy of a table runs at the lowest priority, and holds no lock.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwall_classifier::PolicyIndex;
use epochwall_client::types::{MAX_PREVIEW_SAMPLE_COUNT, VmPreview};
use epochwall_datapath::{CopyRange, TableCopy};
use epochwall_policy::Id;
use epochwall_protocol::messages::{GateSelector, PreviewedChange};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::AgentNode;
use crate::indexing::run_on_thread;
use crate::live_queries::{SelectedGate, describe_connections};

const NICE_INCREMENT: i32 = 19;

/// A job keeps it even if its query has timed out.
static PREVIEW_PERMIT: Semaphore = Semaphore::const_new(1);

/// What the VMs of one query share.
struct PreviewJob {
    encoded_change: Bytes,
    change: Option<PreviewedChange>,
    /// The id of the last gate's index of the policy, and that index after the change.
    candidate: Option<(u64, Arc<PolicyIndex>)>,
    _permit: tokio::sync::SemaphorePermit<'static>,
}

impl AgentNode {
    /// Returns the VMs that have the selected gate and were judged within `timeout`.
    pub(crate) async fn preview_change(
        self: &Arc<Self>,
        encoded_change: Bytes,
        selectors: Vec<GateSelector>,
        timeout: Duration,
    ) -> Vec<VmPreview> {
        let mut previews = Vec::new();
        let preview_vms = async {
            let _permit = PREVIEW_PERMIT.acquire().await.ok()?;
            let mut job = PreviewJob { encoded_change, change: None, candidate: None, _permit };
            for selector in selectors {
                let Some(selected) = self.select_gate(&self.core.lock(), &selector) else { continue };
                let (node, gate, host) = (self.clone(), selected.gate.clone(), self.endpoint.get_identity().id);
                let range =
                    CopyRange { first_index: 0, entry_limit: usize::MAX, has_former_tenants: !selected.is_for_tenant };
                let Some(copy) = spawn_blocking(move || TableCopy::new(&node.datapath, &gate, range)).await.ok()?
                else {
                    continue;
                };
                let preview;
                (preview, job) =
                    run_on_thread(NICE_INCREMENT, move || (job.preview_vm(host, selected, &copy), job)).await?;
                previews.extend(preview);
            }
            Some(())
        };
        let _ = tokio::time::timeout(timeout, preview_vms).await;
        previews
    }
}

impl PreviewJob {
    /// Returns `None` if the change does not apply to the gate's version of the policy.
    fn preview_vm(
        &mut self,
        host: Id,
        SelectedGate { mut policies, awaits_table, .. }: SelectedGate,
        copy: &TableCopy,
    ) -> Option<VmPreview> {
        if self.change.is_none() {
            self.change = epochwall_encoding::decode(&self.encoded_change).ok();
        }
        let (PreviewedChange { policy, delta, new_sets }, gate) = (self.change.as_ref()?, copy.get_gate());
        let (_, index) = gate.policies.iter().find(|(id, _)| id == policy)?;
        if self.candidate.as_ref().is_none_or(|(base_id, _)| *base_id != index.get_id()) {
            self.candidate = Some((index.get_id(), Arc::new(index.apply_large_delta(delta)?)));
        }
        let is_visible = |tenant: &Option<Id>| tenant.as_ref().is_none_or(|tenant| *tenant == gate.tenant);
        let new_sets = new_sets.iter().filter(|(tenant, ..)| is_visible(tenant));
        let new_sets = Vec::from_iter(new_sets.map(|(_, reference, set)| (reference.clone(), set.clone())));
        let cuts =
            copy.find_cut_connections((policy, &self.candidate.as_ref()?.1), &new_sets, MAX_PREVIEW_SAMPLE_COUNT)?;
        policies.insert(0, (policy.clone(), delta.added.clone()));
        let incomplete_reason = copy.find_incomplete_reason().or(awaits_table.then_some("its table is late"));
        Some(VmPreview {
            vm: gate.vm.clone(),
            host: Some(host),
            epoch: Some(gate.epoch),
            version: Some(gate.version),
            is_complete: incomplete_reason.is_none(),
            incomplete_reason: incomplete_reason.map(str::to_owned),
            has_stateless_rules: gate.policies.iter().any(|(_, index)| index.has_stateless_rule()),
            connection_count: cuts.passing_count,
            cut_connection_count: cuts.cut_count,
            samples: describe_connections(&cuts.samples, &policies),
        })
    }
}
