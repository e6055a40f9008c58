//! Compares a disturbed host with a reference host that has the same connections and no disturbance.

use std::time::Duration;

use super::host::Host;
use super::workload::VM_COUNT;

/// The hosts alternate this often, because the speed of a virtual CPU drifts by 30% within seconds. Each host keeps
/// its state while the other runs, so a disturbance has the same effect as in one long measurement.
pub(super) const SLICE: Duration = Duration::from_millis(50);

/// What each VM received during the slices of one host.
#[derive(Default)]
pub(super) struct Usage {
    pub elapsed: Duration,
    pub packet_counts: [u64; VM_COUNT],
    pub worker_times: [Duration; VM_COUNT],
}

impl Usage {
    /// Returns the packets per second of the VMs in `vms`.
    pub fn get_rate(&self, vms: std::ops::Range<usize>) -> f64 {
        self.packet_counts[vms].iter().sum::<u64>() as f64 / self.elapsed.as_secs_f64()
    }
}

/// Runs each host for `duration`, and returns the usage of `reference` and of `disturbed`. `run_disturbed_slice` must
/// take one [`SLICE`].
pub(super) fn compare_hosts<'a>(
    reference: &mut Host<'_>,
    disturbed: &mut Host<'a>,
    duration: Duration,
    mut run_disturbed_slice: impl FnMut(&mut Host<'a>),
) -> [Usage; 2] {
    let [mut reference_usage, mut disturbed_usage] = <[Usage; 2]>::default();
    for _ in 0..duration.as_millis().div_ceil(SLICE.as_millis()) {
        reference.measure_usage(&mut reference_usage, |_| std::thread::sleep(SLICE));
        disturbed.measure_usage(&mut disturbed_usage, &mut run_disturbed_slice);
    }
    [reference_usage, disturbed_usage]
}
