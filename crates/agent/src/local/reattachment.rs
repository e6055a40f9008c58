//! Attaches the recorded ports that the datapath lacks: all of them at a start, and after a takeover those that the
//! predecessor had closed or could not attach. Only a port whose interfaces are gone is forgotten.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use epochwall_datapath::PortId;
use epochwall_host_network::{Interface, run_blocking};
use epochwall_transport::Backoff;

use super::port_sides::PortSides;
use super::ports::{PortFile, PortRecord, attach_devices};
use crate::AgentNode;

/// An exiting process holds its TAP uplinks for some milliseconds longer than the directory's lock.
const RETRY_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(5));

impl AgentNode {
    /// Returns once each port has had one attempt. A task retries those that failed.
    pub async fn reattach_ports(self: &Arc<Self>) {
        self.attach_missing_ports().await;
        if self.ports.get_published_file().ports.values().any(PortRecord::has_interface) {
            // The filters outlive an agent, so they are checked only once every port forwards.
            self.repair_every_port().await;
            if let Err(error) = self.start_port_supervision() {
                tracing::warn!("no port is repaired until the next attachment: {error:#}");
            }
        }
        let node = self.clone();
        tokio::spawn(async move { node.update_flow_caches().await });
    }

    async fn attach_missing_ports(self: &Arc<Self>) {
        let mut file = self.ports.file.lock().await;
        let records = self.list_missing_ports(&mut file);
        if records.is_empty() {
            return;
        }
        let known = Interface::list_interfaces().await.unwrap_or_default();
        for (id, record) in records {
            let attach_port = async {
                let sides = inspect_record(&record, &known).await?;
                anyhow::Ok(attach_devices(&self.datapath, &id, sides.open_devices().await?)?)
            };
            if let Err(error) = attach_port.await {
                self.record_failure(&mut file, id, &error);
            }
        }
        self.start_port_retries();
    }

    pub(super) fn start_port_retries(self: &Arc<Self>) {
        let node = self.clone();
        tokio::spawn(async move { node.retry_ports().await });
    }

    /// Returns once no port is missing.
    async fn retry_ports(&self) {
        let mut backoff = Backoff::new(RETRY_DELAY_RANGE.0, RETRY_DELAY_RANGE.1);
        loop {
            backoff.wait().await;
            let records = self.list_missing_ports(&mut *self.ports.file.lock().await);
            if records.is_empty() {
                return;
            }
            for (id, record) in records {
                let mut file = self.ports.file.lock().await;
                if file.ports.get(&id) != Some(&record) || self.datapath.get_port_status(&id).is_some() {
                    continue;
                }
                match async { self.connect_sides(&id, &inspect_record(&record, &[]).await?).await }.await {
                    Ok(()) => tracing::info!(port = %id, "port attached again"),
                    Err(error) => self.record_failure(&mut file, id.clone(), &error),
                }
                self.update_rate_limits(&file, &id).await;
                self.update_flow_cache(&file, &id).await;
            }
        }
    }

    /// Forgets those whose interfaces are gone. A stopping agent lacks none.
    fn list_missing_ports(&self, file: &mut PortFile) -> Vec<(PortId, PortRecord)> {
        let is_missing = |id: &PortId| !self.is_stopping() && self.datapath.get_port_status(id).is_none();
        file.ports.retain(|id, record| {
            let reason = is_missing(id).then(|| record.list_lost_interfaces().pop()).flatten();
            reason.inspect(|reason| tracing::warn!(port = %id, "the port was not attached again: {reason}")).is_none()
        });
        file.failures.retain(|id, _| file.ports.contains_key(id) && is_missing(id));
        self.ports.publish_file(file);
        file.ports.iter().filter(|(id, _)| is_missing(id)).map(|(id, record)| (id.clone(), record.clone())).collect()
    }

    fn record_failure(&self, file: &mut PortFile, id: PortId, error: &anyhow::Error) {
        let reason = format!("{error:#}");
        if file.failures.get(&id) != Some(&reason) {
            tracing::warn!(port = %id, "the port was not attached again, and is retried: {reason}");
            file.failures.insert(id, reason);
            self.ports.publish_file(file);
        }
    }
}

async fn inspect_record(record: &PortRecord, known: &[Interface]) -> Result<PortSides> {
    let saved_record = record.clone();
    let (_, record) = run_blocking(move || saved_record.read_links()).await?;
    let sides = PortSides::inspect(&record.spec, known).await?;
    ensure!(sides.get_interface_indexes() == record.interface_indexes, "its interfaces have been replaced");
    Ok(sides)
}
