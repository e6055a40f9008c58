//! Sends the driver's probes and records them. They are judged after the run, so that judging costs no latency.

use epochwall_policy::Id;

use super::driver::Driver;
use super::fleet::Location;
use super::history::ProbeRecord;

impl Driver {
    pub async fn probe_vm(&self, event_index: usize, vm: &Id) {
        let location = self.get_location(vm);
        self.probe_host(event_index, &location, &location.host).await;
    }

    pub fn get_location(&self, vm: &Id) -> Location {
        self.fleet.lock().get_vm(vm).location.clone()
    }

    /// Probes the VM of `location` on `host`, which need not be its own, and returns whether the gate was open.
    /// A simulated host is not probed.
    pub async fn probe_host(&self, event_index: usize, location: &Location, host: &Id) -> bool {
        if !self.prober.has_host(host) {
            return false;
        }
        let (vm, packet) = (&location.vm, self.steps[event_index].packet);
        let send_time = self.start_time.elapsed();
        let result = self.prober.send_packet(host.as_str(), vm.as_str(), packet.direction, &packet.header).await;
        let receive_time = self.start_time.elapsed();
        let Ok(reply) = result else {
            self.history.lock().unanswered_probe_count += usize::from(!self.faults.is_faulty(host));
            return false;
        };
        let is_settled = location.is_settled && self.get_location(vm).generation == location.generation;
        let is_open_expected = match is_settled {
            true if *host != location.host => Some(false),
            true if !self.faults.may_drop_traffic(host) => Some(true),
            _ => None,
        };
        let record = ProbeRecord {
            vm: vm.clone(),
            host: host.clone(),
            packet,
            send_time,
            receive_time,
            reply,
            is_open_expected,
        };
        self.history.lock().probes.push(record);
        reply.is_gate_open()
    }
}
