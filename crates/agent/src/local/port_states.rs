//! Whether each NIC's port passes frames. Every answer reads the interfaces anew, so call these off the event loop.

use std::cell::OnceCell;
use std::io;

use epochwall_client::types::{NicPort, PortState};
use epochwall_datapath::{DropReason, PortId, PortStatus};
use epochwall_host_network::UserSpaceMembers;
use epochwall_policy::Id;

use super::ports::{PortRecord, find_drop_reason};
use crate::AgentNode;

/// Is read at most once for all ports of an answer.
pub(super) type SharedMembers = OnceCell<io::Result<UserSpaceMembers>>;

/// What keeps a recorded port from passing frames.
pub(super) struct PortFaults {
    /// With the present names of the interfaces.
    pub record: PortRecord,
    /// Each stops every frame, or would let frames bypass the rules.
    pub disconnections: Vec<String>,
    /// Each stops large frames.
    pub size_limits: Vec<String>,
}

impl PortFaults {
    /// `status` is `None` if the datapath lacks the port, and `failure` then says why.
    pub fn inspect(
        node: &AgentNode,
        id: &PortId,
        record: &PortRecord,
        status: Option<&PortStatus>,
        failure: Option<&str>,
        members: &SharedMembers,
    ) -> Self {
        let mut disconnections = status.map(|status| status.disconnections.clone()).unwrap_or_default();
        if status.is_none() {
            disconnections.push(format!("not attached: {}", failure.unwrap_or("the agent is attaching it")));
        }
        let inspect_port = || match members.get_or_init(UserSpaceMembers::read_sockets) {
            Ok(members) => node.inspect_port(id, record, status, members),
            Err(error) => anyhow::bail!("cannot list the packet sockets: {error}"),
        };
        let (record, faults) = match record.has_interface().then(inspect_port) {
            None => (record.clone(), Vec::new()),
            Some(Ok(inspection)) => (inspection.record.clone(), inspection.list_faults()),
            Some(Err(error)) => (record.clone(), vec![format!("cannot inspect the interfaces: {error:#}")]),
        };
        disconnections.extend(faults);
        if disconnections.is_empty() && node.is_program_missing(id) {
            disconnections
                .push("the flow cache's program was detached from an interface; repeat `port attach`".to_owned());
        }
        let mut size_limits = Vec::new();
        if let Some([guest_mtu, uplink_mtu]) = status.and_then(|status| status.mtus).filter(|mtus| mtus[0] != mtus[1]) {
            let [tap, uplink] = [&record.spec.tap, &record.spec.uplink].map(|name| name.as_deref().unwrap_or_default());
            size_limits.push(format!(
                "{tap} has MTU {guest_mtu} and {uplink} has MTU {uplink_mtu}, so larger frames than the lower one are lost"
            ));
        }
        if status.is_some_and(|status| status.has_oversized_frames) {
            size_limits.push("frames over 64 KiB are lost; set the senders' gso_max_size to at most 65536".to_owned());
        }
        Self { record, disconnections, size_limits }
    }
}

impl AgentNode {
    /// Describes the primary NIC of `vm`, `additional_nics`, and any other NIC that has a port.
    pub(crate) fn describe_nics(&self, vm: &Id, additional_nics: Vec<Id>) -> Vec<NicPort> {
        self.inspect_nics(vm, additional_nics, &SharedMembers::new())
    }

    fn inspect_nics(&self, vm: &Id, additional_nics: Vec<Id>, members: &SharedMembers) -> Vec<NicPort> {
        let mut nics = Vec::from_iter(std::iter::once(None).chain(additional_nics.into_iter().map(Some)));
        let recorded = self.ports.get_published_file();
        let recorded_ids = recorded.ports.range(PortId::from(vm.clone())..).map(|(id, _)| id);
        for id in recorded_ids.take_while(|id| id.vm == *vm) {
            if !nics.contains(&id.nic) {
                nics.push(id.nic.clone());
            }
        }
        let describe_nic = |nic| {
            let id = PortId { vm: vm.clone(), nic };
            let (record, status) = (recorded.ports.get(&id), self.datapath.get_port_status(&id));
            let failure = recorded.failures.get(&id).map(String::as_str);
            let faults = record.map(|record| PortFaults::inspect(self, &id, record, status.as_ref(), failure, members));
            NicPort {
                state: self.find_port_state(&id, faults.as_ref()),
                nic: id.nic,
                is_attached: record.is_some(),
                faults: faults.map(|faults| [faults.disconnections, faults.size_limits].concat()).unwrap_or_default(),
                receive_errors: status.as_ref().map(|status| status.counters.receive_errors),
                transmit_errors: status.map(|status| status.counters.transmit_errors),
            }
        };
        nics.into_iter().map(describe_nic).collect()
    }

    /// Returns the state of each NIC of the VMs whose gates are open.
    pub fn list_nic_states(&self) -> Vec<(Id, PortState)> {
        let open_vms: Vec<Id> =
            self.read(|agent, now| agent.list_vm_statuses(now).filter(|vm| vm.is_open).map(|vm| vm.vm).collect());
        let members = SharedMembers::new();
        let describe_vm = |vm: &Id| {
            let identity = self.datapath.get_gate(vm.as_str())?.identity;
            let nics =
                self.inspect_nics(vm, identity.additional_nics.iter().map(|(id, _)| id.clone()).collect(), &members);
            Some(Vec::from_iter(nics.into_iter().map(|nic| (vm.clone(), nic.state))))
        };
        open_vms.iter().filter_map(describe_vm).flatten().collect()
    }

    /// `faults` is `None` for a NIC without a port. A port's own fault outlasts a closed gate, so it comes first.
    fn find_port_state(&self, id: &PortId, faults: Option<&PortFaults>) -> PortState {
        match (faults, find_drop_reason(self, id)) {
            (None, _) if !self.datapath.has_probe_port() || self.ports.was_detached(id) => PortState::NoPort,
            (Some(faults), _) if !faults.disconnections.is_empty() => PortState::PortDown,
            (_, Some(DropReason::GateClosed)) => PortState::GateClosed,
            (_, Some(DropReason::LeaseExpired)) => PortState::LeaseExpired,
            // The probe port checks only the fields that are declared.
            (None, _) => PortState::ProbeOnly,
            (Some(_), Some(_)) => PortState::IdentityUndeclared,
            (Some(faults), None) if faults.size_limits.is_empty() => PortState::Open,
            (Some(_), None) => PortState::Lossy,
        }
    }
}
