//! The state of VMs' ports, for `epochwall vm ports`, `vm get` and `vm list --ports`.

use std::time::Duration;

use epochwall_client::types::{NicPort, Page, Vm, VmPorts};
use futures_util::{StreamExt, stream};
use serde::Serialize;

use super::Context;
use super::output::{format_list, format_optional, format_table};
use super::progress::retry_while_limited;

/// `vm get` does not wait longer for a host that is down.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_QUERY_LIMIT: usize = 32;

#[derive(Serialize)]
pub struct VmWithPorts {
    #[serde(flatten)]
    pub vm: Vm,
    /// Null if the VM is not placed, or its host did not say.
    pub ports: Option<Vec<NicPort>>,
}

impl VmWithPorts {
    pub async fn fetch_within_timeout(context: &Context, vm: Vm) -> Self {
        let ports = tokio::time::timeout(SUMMARY_TIMEOUT, fetch_ports(context, &vm)).await;
        Self { vm, ports: ports.ok().flatten() }
    }

    pub async fn fetch_page(context: &Context, Page { items, next }: Page<Vm>) -> Page<Self> {
        let rows = stream::iter(items).map(async |vm| Self { ports: fetch_ports(context, &vm).await, vm });
        Page { items: rows.buffered(CONCURRENT_QUERY_LIMIT).collect().await, next }
    }

    pub fn format_states(&self) -> String {
        let unknown = self.vm.host.as_ref().map(|_| "unknown".to_owned());
        format_optional(self.ports.as_deref().map(format_states).or(unknown))
    }
}

async fn fetch_ports(context: &Context, vm: &Vm) -> Option<Vec<NicPort>> {
    vm.host.as_ref()?;
    let result = retry_while_limited(context, async || context.client.get_vm_ports(&vm.id).await).await;
    result.ok().map(|ports| ports.nics)
}

pub fn format_states(nics: &[NicPort]) -> String {
    format_list(nics.iter().map(|NicPort { nic, state, .. }| match nic {
        Some(nic) => format!("{nic}={state}"),
        None => state.to_string(),
    }))
}

pub fn format_ports(ports: &VmPorts) -> String {
    let rows = ports.nics.iter().map(|port| {
        [
            ports.host.to_string(),
            format_optional(port.nic.as_ref()),
            port.state.to_string(),
            format_optional(port.transmit_errors),
            format_optional(port.receive_errors),
            format_optional((!port.faults.is_empty()).then(|| port.faults.join("; "))),
        ]
    });
    format_table(["HOST", "NIC", "STATE", "TRANSMIT ERRORS", "RECEIVE ERRORS", "FAULTS"], rows)
}
