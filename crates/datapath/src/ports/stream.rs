//! The stream of `--synthetic-rate`. The worker generates each batch in its turn, so that opening a gate takes no time
//! that grows with the number of flows.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{Direction, PacketHeader, VmIdentity, protocol};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::synthetic::{SyntheticFlow, SyntheticPort, Trace};
use super::{FrameBuffers, NextPoll, Port};
use crate::filter::BATCH_SIZE;
use crate::flow::reverse_direction;
use crate::flow::tcp_flag::{ACK, RST, SYN};
use crate::pipeline::Pipeline;
use crate::{DatapathConfig, Gate};

const DESTINATION_PORTS: [u16; 4] = [22, 53, 80, 443];
/// The TCP flags of a flow's packets. Only `--synthetic-churn` sends the last.
const PACKET_FLAGS: [u8; 4] = [SYN, SYN | ACK, ACK, RST];

/// Repeats the handshakes of a fixed set of flows between the VM and the benchmarking range of RFC 2544.
pub(crate) struct StreamPort {
    port: SyntheticPort,
    identity: Arc<VmIdentity>,
    local_address: IpAddr,
    flow_count: usize,
    packets_per_flow: usize,
    batch_count: usize,
}

impl StreamPort {
    pub fn new(gate: &Gate, packets_per_second: u32, config: &DatapathConfig) -> Self {
        let frame_interval = Duration::from_secs(1) / packets_per_second.max(1);
        let local_address =
            gate.identity.primary_nic.addresses.iter().map(|prefix| prefix.addr()).find(IpAddr::is_ipv4);
        Self {
            port: SyntheticPort::new(gate.vm.clone(), Trace::new(&gate.identity), frame_interval),
            identity: gate.identity.clone(),
            local_address: local_address.unwrap_or(Ipv4Addr::new(198, 18, 0, 1).into()),
            flow_count: config.synthetic_flows.max(1) as usize,
            packets_per_flow: PACKET_FLAGS.len() - usize::from(!config.synthetic_churn),
            batch_count: 0,
        }
    }

    /// Returns the same flow for `flow_index` on every host.
    fn create_flow(&self, flow_index: usize, origin: Direction) -> SyntheticFlow {
        let mut random = SmallRng::seed_from_u64(flow_index as u64);
        let (local, remote) = (self.local_address, Ipv4Addr::new(198, 19, random.random(), random.random()).into());
        let (source, destination) = if origin == Direction::Egress { (local, remote) } else { (remote, local) };
        let destination_port = DESTINATION_PORTS[random.random_range(0..DESTINATION_PORTS.len())];
        let protocol = if destination_port == 53 { protocol::UDP } else { protocol::TCP };
        let source_port = random.random_range(1024..=u16::MAX);
        SyntheticFlow { origin, header: PacketHeader { source, destination, protocol, source_port, destination_port } }
    }

    /// Returns one packet of each flow in a group. The groups alternate between ingress and egress origins.
    fn create_batch(&self) -> Trace {
        let group_size = BATCH_SIZE.min(self.flow_count.div_ceil(2));
        let group_index = self.batch_count / self.packets_per_flow % self.flow_count.div_ceil(group_size);
        let (origin, tcp_flags) =
            (Direction::ALL[group_index % 2], PACKET_FLAGS[self.batch_count % self.packets_per_flow]);
        let direction = match tcp_flags {
            // A reset from the VM needs no matching sequence number.
            RST => Direction::Egress,
            flags if flags == SYN | ACK => reverse_direction(origin),
            _ => origin,
        };
        let mut trace = Trace::new(&self.identity);
        for flow_index in (group_index * group_size..self.flow_count).take(group_size) {
            trace.add_frame(direction, &self.create_flow(flow_index, origin).get_header(direction), tcp_flags, true);
        }
        trace
    }
}

impl Port for StreamPort {
    fn poll_port(&mut self, pipeline: &mut Pipeline, buffers: &mut FrameBuffers) -> NextPoll {
        if !self.port.is_inside_batch() {
            self.port.replace_trace(self.create_batch());
            self.batch_count += 1;
        }
        self.port.poll_port(pipeline, buffers)
    }
}
