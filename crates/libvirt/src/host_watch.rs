//! The service's work for the host as a whole, which follows the kernel's notifications.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use epochwall_host_network::{ChangeSubscription, remove_taps_from_switch};
use tokio::sync::Notify;

use crate::LibvirtHost;
use crate::interfaces::join_errors;
use crate::tap_isolation::TapIsolation;

const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A pause after each update limits its share of the time to a quarter.
const PAUSE_FACTOR: u32 = 3;

/// Runs `update` now, after each return of `wait_for_change`, and at intervals.
async fn repeat_update(
    mut update: impl AsyncFnMut() -> Result<()>,
    wait_for_change: impl AsyncFn(),
) -> Result<Infallible> {
    let mut logged_error = None;
    loop {
        let start = Instant::now();
        let error = update().await.err().map(|error| format!("{error:#}"));
        error.iter().filter(|_| error != logged_error).for_each(|error| tracing::warn!(error, "will try again"));
        logged_error = error;
        tokio::time::sleep((start.elapsed() * PAUSE_FACTOR).min(RETRY_INTERVAL)).await;
        let interval = if logged_error.is_some() { RETRY_INTERVAL } else { IDLE_INTERVAL };
        let _ = tokio::time::timeout(interval, wait_for_change()).await;
    }
}

impl LibvirtHost {
    /// `domain_changes` is notified of each change of a status file or a record.
    pub(crate) async fn keep_taps_isolated(&self, domain_changes: &Notify) -> Result<Infallible> {
        let addresses =
            ChangeSubscription::subscribe_to_addresses().context("cannot subscribe to changes of addresses")?;
        let rules = ChangeSubscription::subscribe_to_nftables().context("cannot subscribe to changes of nftables")?;
        let mut isolation = TapIsolation::new(self);
        let wait_for_change = async || {
            tokio::select! {
                () = domain_changes.notified() => {}
                _ = addresses.wait_for_changes() => {}
                _ = rules.wait_for_changes() => {}
            }
        };
        repeat_update(async || isolation.update_rules().await, wait_for_change).await
    }

    /// This covers adopted domains too, which have no record.
    pub(crate) async fn keep_taps_off_switch(&self) -> Result<Infallible> {
        let links =
            ChangeSubscription::subscribe_to_addresses().context("cannot subscribe to changes of interfaces")?;
        let remove_taps = async || {
            let mut errors = Vec::new();
            for (tap, result) in remove_taps_from_switch(&self.agent).await? {
                match result {
                    Ok(()) => tracing::warn!(tap, "deleted a port's TAP from Open vSwitch"),
                    Err(error) => errors.push(error.context(format!("cannot delete {tap} from Open vSwitch"))),
                }
            }
            join_errors(errors)
        };
        repeat_update(remove_taps, async || _ = links.wait_for_changes().await).await
    }
}
