//! What the drop log costs when every packet is dropped.

use std::thread;

use serde_json::{Value, json};

use super::comparison::{SLICE, Usage};
use super::host::Host;
use super::workload::{VM_COUNT, Workload};
use super::{PipelineBenchmark, summarize};
use crate::DatapathConfig;

impl PipelineBenchmark {
    /// One host alternates between the two modes. Enabling a log renews its budget, so it logs 20 times as much as usual.
    pub(super) fn measure_drop_logging(&self, config: &DatapathConfig, workload: &Workload) -> anyhow::Result<Value> {
        let mut host =
            Host::start(config, workload, self.seed, |_, vm, random| workload.generate_denied_trace(vm, random))?;
        let measure_rates = |_| {
            let mut usages = <[Usage; 2]>::default();
            for _ in 0..self.get_duration().as_millis().div_ceil(SLICE.as_millis()) {
                for (usage, is_enabled) in usages.iter_mut().zip([false, true]) {
                    host.gates.iter().for_each(|gate| gate.connections.lock().drop_log.set_enabled(is_enabled));
                    host.measure_usage(usage, |_| thread::sleep(SLICE));
                }
            }
            usages.map(|usage| usage.get_rate(0..VM_COUNT))
        };
        let rates: Vec<_> = (0..self.repeats).map(measure_rates).collect();
        let logs = host.gates.iter().map(|gate| gate.connections.get_drop_log());
        let logged_count: u64 = logs.filter_map(|log| Some(log.last()?.sequence)).sum();
        host.finish()?;
        Ok(json!({
            "packets_per_second": summarize(rates.iter().map(|[_, rate]| *rate)),
            "ratio_to_unlogged": summarize(rates.iter().map(|[unlogged_rate, rate]| rate / unlogged_rate)),
            "logged_drops": logged_count,
        }))
    }
}
