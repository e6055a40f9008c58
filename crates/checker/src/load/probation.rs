//! Records which hosts the cluster's status names as on probation.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use super::Load;
use crate::history::{Probation, Record};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn record_probations(load: Arc<Load>) {
    let (mut start_times, mut previous_poll_time) = (HashMap::new(), 0);
    let record_probation = |(host, from)| {
        load.recorder.append(Record::Probation(Probation { host, from, until: load.recorder.read_clock() }));
    };
    let mut random = load.create_random("probation", 0);
    let client = load.client.with_suspension_errors();
    while load.pause(POLL_INTERVAL, &mut random).await {
        let sent = load.recorder.read_clock();
        let Some(status) = client.get_cluster().await.ok().filter(|status| status.leader.is_some()) else {
            continue;
        };
        let hosts = status.lease.probation_hosts;
        start_times.extract_if(|host, _| !hosts.contains(host)).for_each(record_probation);
        for host in hosts {
            start_times.entry(host).or_insert(previous_poll_time);
        }
        previous_poll_time = sent;
    }
    start_times.into_iter().for_each(record_probation);
}
