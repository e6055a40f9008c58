//! The gates as threads other than the workers read them.

use epochwall_policy::Id;

use super::Datapath;
use crate::filter::{OpenGates, ScanKey, has_logging};
use crate::{Gate, read_clock};

impl OpenGates for Datapath {
    fn list_logging_gates(&self) -> Vec<(Id, ScanKey)> {
        self.publisher.lock().inspect(|lease_deadline, gates| {
            let has_lease = read_clock() < lease_deadline;
            let logging_gates = gates.iter().filter(|gate| has_lease && has_logging(gate));
            logging_gates.map(|gate| (gate.vm.clone(), ScanKey::new(gate))).collect()
        })
    }

    fn get_open_gate(&self, vm: &str) -> Option<Gate> {
        let publisher = self.publisher.lock();
        publisher.inspect(|lease_deadline, gates| gates.find(vm).filter(|_| read_clock() < lease_deadline).cloned())
    }
}
