//! Attaches the recorded ports that the datapath lacks: all of them at a start, and after a takeover those that the
//! predecessor had closed or could not attach. Only a port whose interfaces are gone is forgotten.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use epochwall_datapath::PortId;
use epochwall_host_network::{Interface, run_filter_batch};
use epochwall_transport::Backoff;

use super::port_sides::PortSides;
use super::ports::{PortFile, PortRecord, attach_devices, connect_sides, detach_devices};
use crate::AgentNode;

/// An exiting process holds its TAP uplinks for some milliseconds longer than the directory's lock.
const RETRY_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(5));

impl AgentNode {
    /// Returns once each port has had one attempt. A task retries those that failed.
    pub async fn reattach_ports(self: &Arc<Self>) {
        self.attach_missing_ports().await;
        if self.ports.get_published_file().ports.values().any(|record| record.spec.tap.is_some())
            && let Err(error) = self.watch_rate_limits()
        {
            tracing::warn!("changed rate limits are not applied until the next attachment: {error:#}");
        }
        let node = self.clone();
        tokio::spawn(async move { node.update_flow_caches().await });
    }

    /// The filters outlive an agent, so they are renewed only once every port forwards.
    async fn attach_missing_ports(self: &Arc<Self>) {
        let mut file = self.ports.file.lock().await;
        let records = self.list_missing_ports(&mut file);
        if records.is_empty() {
            return;
        }
        let (known, mut attached_ports) = (Interface::list_interfaces().await.unwrap_or_default(), Vec::new());
        for (id, record) in records {
            let attach_port = async {
                let sides = inspect_record(&record, &known).await?;
                attach_devices(&self.datapath, &id, sides.open_devices().await?)?;
                Ok(sides)
            };
            match attach_port.await {
                Ok(sides) => attached_ports.push((id, sides)),
                Err(error) => self.record_failure(&mut file, id, &error),
            }
        }
        self.renew_filters(&mut file, attached_ports).await;
        let node = self.clone();
        tokio::spawn(async move { node.retry_ports().await });
    }

    async fn renew_filters(&self, file: &mut PortFile, ports: Vec<(PortId, PortSides)>) {
        let commands: Vec<_> = ports.iter().flat_map(|(_, sides)| sides.list_filter_commands()).collect();
        if commands.is_empty() || run_filter_batch(&commands).await.is_ok() {
            return;
        }
        // This finds the ports that fail.
        for (id, sides) in ports {
            if let Err(error) = sides.install_filters().await {
                detach_devices(&self.datapath, &id).await;
                self.record_failure(file, id, &error);
            }
        }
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
                match async { connect_sides(&self.datapath, &id, &inspect_record(&record, &[]).await?).await }.await {
                    Ok(()) => tracing::info!(port = %id, "port attached again"),
                    Err(error) => self.record_failure(&mut file, id.clone(), &error),
                }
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
    let sides = PortSides::inspect(&record.spec, known).await?;
    ensure!(sides.get_interface_indexes() == record.interface_indexes, "its interfaces have been replaced");
    Ok(sides)
}
