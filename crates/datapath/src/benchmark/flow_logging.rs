//! What a flow log costs a busy worker.

use std::thread;
use std::time::Duration;

use epochwall_flow_log::{FlowLog, FlowLogConfig, FlowQueue};
use serde_json::{Value, json};

use super::comparison::{SLICE, compare_hosts};
use super::host::Host;
use super::workload::{VM_COUNT, Workload};
use super::{PipelineBenchmark, summarize};
use crate::DatapathConfig;

const FLOWS_PER_SECOND: u32 = 10_000;
/// A busy worker visits a port less often than [`FLOWS_PER_SECOND`].
const FLOWS_PER_BATCH: usize = 4;

impl PipelineBenchmark {
    /// On both hosts the first VM opens connections at a fixed rate, and the others have steady traffic.
    pub(super) fn measure_flow_logging(&self, config: &DatapathConfig) -> anyhow::Result<Value> {
        let directory = tempfile::tempdir()?;
        let log_config = FlowLogConfig { flow_log_file: Some(directory.path().join("flows")), ..Default::default() };
        let log = FlowLog::open(&log_config, "host".parse()?)?.expect("the log has an output");
        log.start(|_| ())?;
        let [unlogged_workload, mut logged_workload] = [(); 2].map(|()| Workload::generate(self.ipv6, self.seed));
        logged_workload.log_allow_rules();
        let mut reference = self.start_opening_host(config, &unlogged_workload, None)?;
        let mut host = self.start_opening_host(config, &logged_workload, Some(log.get_queue().clone()))?;
        // The set-up has used the bursts of the rate limits.
        thread::sleep(Duration::from_secs(1));
        let first_count = log.get_counters().get_record_count();
        let usages: Vec<_> = (0..self.repeats)
            .map(|_| compare_hosts(&mut reference, &mut host, self.get_duration(), |_| thread::sleep(SLICE)))
            .collect();
        anyhow::ensure!(log.flush(Duration::from_secs(10)), "the log's file is stalled");
        let record_count = log.get_counters().get_record_count() - first_count;
        let elapsed: Duration = usages.iter().map(|[_, usage]| usage.elapsed).sum();
        reference.finish().and(host.finish())?;
        let rates = usages.iter().map(|pair| pair.each_ref().map(|usage| usage.get_rate(0..VM_COUNT)));
        Ok(json!({
            "packets_per_second": summarize(rates.clone().map(|[_, rate]| rate)),
            "ratio_to_unlogged": summarize(rates.map(|[unlogged_rate, rate]| rate / unlogged_rate)),
            "first_packets_per_second": summarize(usages.iter().map(|[_, usage]| usage.get_rate(0..1))),
            "records_per_second": (record_count as f64 / elapsed.as_secs_f64()).round(),
        }))
    }

    fn start_opening_host<'a>(
        &self,
        config: &DatapathConfig,
        workload: &'a Workload,
        flow_queue: Option<FlowQueue>,
    ) -> anyhow::Result<Host<'a>> {
        let flow_count = self.flows as usize / VM_COUNT;
        let mut config = config.clone();
        config.connections.max_connections = u32::try_from(2 * flow_count)?;
        let host =
            Host::start_with_flow_queue(&config, workload, self.seed, flow_queue, |number, vm, random| match number {
                0 => workload.generate_opening_trace(vm, flow_count, FLOWS_PER_BATCH, random),
                _ => workload.generate_established_trace(vm, flow_count, random),
            })?;
        host.set_frame_interval(0, Duration::from_secs(1) / FLOWS_PER_SECOND);
        Ok(host)
    }
}
