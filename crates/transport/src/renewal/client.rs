//! The task with which a node reports and renews its own certificate.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::seq::SliceRandom;
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::{CertificateStatus, MESSAGE_TIMEOUT, RenewalReply, read_unix_time};
use crate::certificates::{CERTIFICATE_FILE_MODE, WriteMode, write_file};
use crate::{Backoff, Endpoint, Link, Role, Service, services, sleep_on_descriptor};

/// Agents spread each contact over this time, so that 30,000 that start or become due together send 50 per second.
const MAX_SPREAD: Duration = Duration::from_secs(600);
const MIN_SPREAD: Duration = Duration::from_millis(200);
/// The first spread of the other roles, which have few nodes.
const SERVER_SPREAD: Duration = Duration::from_secs(2);
/// A restored store has old records, so a node repeats its report.
const AGENT_REPORT_INTERVAL: Duration = Duration::from_secs(86_400);
const SERVER_REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// Spaces the agents' reports to a new history as [`MAX_SPREAD`] does, and takes less time in a smaller fleet.
const REPORT_DELAY_PER_HOST: Duration = Duration::from_millis(20);
/// Spaces the agents' reports of a changed serial. The rotation of a whole fleet takes half of the leader's 500 requests per second.
const ROTATION_DELAY_PER_HOST: Duration = Duration::from_millis(4);
/// Bounds the time until a replaced file or a step of the wall clock is noticed.
const SERVER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The same for an agent, which [watches](Endpoint::watch_credentials) the directories of its files.
const AGENT_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The number of addresses that one attempt tries.
const MAX_ADDRESS_COUNT: usize = 16;

/// Never returns. `list_addresses` returns relays or store nodes.
pub async fn run_renewals(endpoint: Endpoint, list_addresses: impl Fn() -> Vec<String>) {
    run_agent_renewals(endpoint, list_addresses, watch::channel(None).1).await;
}

/// Like [`run_renewals`], and also reports to each new history. `session` has the history and the host's index in it.
pub async fn run_agent_renewals(
    endpoint: Endpoint,
    list_addresses: impl Fn() -> Vec<String>,
    mut session: watch::Receiver<Option<(u64, u32)>>,
) {
    let mut reloads = endpoint.subscribe_to_reloads();
    let mut leader_address = None;
    let mut known_history = None;
    let mut is_reported = false;
    let (mut known_serial, mut known_host_index) = (None, None);
    loop {
        let status = endpoint.get_certificate_status();
        let renewal_time = rand::random_range(status.get_renewal_window());
        let format_expiry = || humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + status.expiry).to_string();
        tracing::info!(serial = status.serial, not_after = format_expiry(), "using a certificate");
        let is_agent = endpoint.get_identity().role == Role::Agent;
        let report_interval = if is_agent { AGENT_REPORT_INTERVAL } else { SERVER_REPORT_INTERVAL };
        let is_rotated = known_serial.replace(status.serial.clone()).is_some_and(|serial| serial != status.serial);
        // The leader fences a host by its recorded serial, so a stale record must be replaced promptly.
        let rotation_delay = known_host_index.filter(|_| is_rotated).map(|index| ROTATION_DELAY_PER_HOST * index);
        let get_first_spread = || {
            let spread = compute_spread(&status, read_unix_time());
            let spread = rotation_delay.map_or(spread, |delay: Duration| spread.min(delay + SERVER_SPREAD));
            if is_agent { spread } else { spread.min(SERVER_SPREAD) }
        };
        let mut backoff = create_backoff(get_first_spread(), report_interval);
        let mut attempt_time =
            Instant::now() + rotation_delay.unwrap_or_else(|| get_first_spread().mul_f64(rand::random()));
        let mut report_time =
            Instant::now() + if is_reported && !is_rotated { report_interval } else { Duration::ZERO };
        is_reported = false;
        while endpoint.get_certificate_status() == status {
            let (now, unix_time) = (Instant::now(), read_unix_time());
            if let Some((history, host_index)) = *session.borrow_and_update()
                && known_history.replace(history) != Some(history)
            {
                known_host_index = Some(host_index);
                report_time = report_time.min(now + REPORT_DELAY_PER_HOST * host_index);
                attempt_time = attempt_time.min(now + REPORT_DELAY_PER_HOST * host_index);
            }
            let is_due = unix_time >= renewal_time;
            if now < attempt_time || (!is_due && now < report_time) {
                let due_delay = report_time.saturating_duration_since(now).min(renewal_time.saturating_sub(unix_time));
                let delay = (attempt_time.saturating_duration_since(now).max(due_delay))
                    .min(compute_spread(&status, unix_time).div_f64(4.0))
                    .min(if is_agent { AGENT_CHECK_INTERVAL } else { SERVER_CHECK_INTERVAL });
                tokio::select! {
                    () = sleep_on_descriptor(delay) => {}
                    Ok(()) = session.changed() => {}
                    Ok(()) = reloads.changed() => {}
                }
                continue;
            }
            match contact_leader(&endpoint, services::RENEWAL, is_due, &mut leader_address, list_addresses()).await {
                Ok(()) => {
                    is_reported = is_due;
                    report_time = now + report_interval.mul_f64(rand::random_range(0.5..1.0));
                    backoff.reset();
                }
                Err(error) if is_due => {
                    tracing::warn!(
                        not_after = format_expiry(),
                        "cannot renew the certificate before its expiry: {error:#}"
                    )
                }
                Err(error) => tracing::debug!("cannot report the certificate: {error:#}"),
            }
            if let Some(address) = leader_address.as_ref().filter(|_| !is_agent)
                && let Err(error) = report_revocations(&endpoint, address).await
            {
                tracing::debug!("cannot report the revoked certificates: {error:#}");
            }
            attempt_time = Instant::now()
                + backoff
                    .get_next_delay()
                    .min(compute_spread(&status, read_unix_time()).mul_f64(rand::random_range(0.5..1.0)));
        }
    }
}

/// A suspended store refuses every report, so no retry may wait for longer than the next regular report would.
fn create_backoff(first_spread: Duration, report_interval: Duration) -> Backoff {
    Backoff::new(first_spread, MAX_SPREAD.min(report_interval))
}

/// Shrinks as the expiry approaches, which leaves room for many attempts. No attempt can succeed after it.
fn compute_spread(status: &CertificateStatus, unix_time: Duration) -> Duration {
    status.expiry.checked_sub(unix_time).map_or(MAX_SPREAD, |remaining| (remaining / 10).clamp(MIN_SPREAD, MAX_SPREAD))
}

/// Tries `leader_address`, which it updates, and then `addresses` in random order, following redirects.
pub(super) async fn contact_leader(
    endpoint: &Endpoint,
    service: Service,
    is_due: bool,
    leader_address: &mut Option<String>,
    mut addresses: Vec<String>,
) -> Result<()> {
    addresses.shuffle(&mut rand::rng());
    addresses.extend(leader_address.take());
    let mut tried = HashSet::new();
    let mut last_error = anyhow!("no store node is the leader");
    while let Some(address) = addresses.pop().filter(|_| tried.len() < MAX_ADDRESS_COUNT) {
        if !tried.insert(address.clone()) {
            continue;
        }
        let send_first_request = async {
            let mut link = endpoint.connect(&address, service, services::ANY_RELAY).await?;
            anyhow::Ok((send_request(endpoint, &mut link, is_due).await?, link))
        };
        match send_first_request.await {
            Err(error) => last_error = error.context(address),
            Ok((RenewalReply::Redirect(mut stores), _)) => {
                stores.shuffle(&mut rand::rng());
                addresses.extend(stores);
            }
            Ok((reply, link)) => {
                *leader_address = Some(address);
                return handle_reply(endpoint, link, reply).await;
            }
        }
    }
    Err(last_error)
}

/// The leader has answered, and gives no renewal.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct RenewalRefusal(String);

/// A restore loses the revocations after its source. It opens no session for 30 s, which is [`SERVER_REPORT_INTERVAL`].
async fn report_revocations(endpoint: &Endpoint, leader_address: &str) -> Result<()> {
    let serials = endpoint.list_revoked_serials();
    if !serials.is_empty() {
        let link = endpoint.connect(leader_address, services::REVOCATIONS, services::ANY_RELAY).await?;
        link.sender.send(&serials);
        timeout(MESSAGE_TIMEOUT, link.sender.wait_until_drained()).await.context("the report timed out")??;
    }
    Ok(())
}

async fn send_request(endpoint: &Endpoint, link: &mut Link, is_due: bool) -> Result<RenewalReply> {
    link.sender.send(&endpoint.create_renewal_request(is_due));
    Ok(timeout(MESSAGE_TIMEOUT, link.receiver.receive()).await.context("the request timed out")??)
}

/// A renewal is reported only once it is on disk, so that the store's record holds after a crash.
async fn handle_reply(endpoint: &Endpoint, mut link: Link, mut reply: RenewalReply) -> Result<()> {
    if let RenewalReply::Renewed(chain) = reply {
        let installing = endpoint.clone();
        tokio::task::spawn_blocking(move || installing.install_renewal(&chain)).await??;
        if link.service == services::LOST_RENEWAL.name {
            return Ok(());
        }
        reply = send_request(endpoint, &mut link, false).await?;
    }
    match reply {
        RenewalReply::Recorded => Ok(()),
        RenewalReply::Refused(reason) => Err(RenewalRefusal(format!("{} refused: {reason}", link.peer)).into()),
        RenewalReply::Redirect(_) | RenewalReply::Renewed(_) => bail!("{} did not record the renewal", link.peer),
    }
}

impl Endpoint {
    /// Saves `chain` durably and uses it from the next handshake on, if it extends this node's certificate.
    pub fn install_renewal(&self, chain: &[Vec<u8>]) -> Result<()> {
        let credentials = self.credentials.get_current();
        let certificates = Vec::from_iter(chain.iter().map(|der| CertificateDer::from(&der[..])));
        credentials.verifier.verify_chain(&certificates).context("the renewal is invalid")?;
        ensure!(
            certificates.len() == 3
                && certificates.last() == credentials.certified_key.cert.last()
                && CertificateStatus::read(&certificates, &[])?.expiry > credentials.status.expiry,
            "the renewal does not extend this node's certificate"
        );
        let blocks = Vec::from_iter(chain.iter().map(|der| pem::Pem::new("CERTIFICATE", &der[..])));
        let text = pem::encode_many_config(&blocks, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF));
        write_file(
            &self.credentials.get_renewal_file(),
            text.as_bytes(),
            CERTIFICATE_FILE_MODE,
            WriteMode::ReplaceDurably,
        )
        .context("set --renewal-directory to a writable directory")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_retries_within_its_report_interval_after_many_failures() {
        let mut backoff = create_backoff(SERVER_SPREAD, SERVER_REPORT_INTERVAL);
        let longest_delay = (0..100).map(|_| backoff.get_next_delay()).max().unwrap();
        assert!(longest_delay <= SERVER_REPORT_INTERVAL, "{longest_delay:?}");
    }

    #[test]
    fn spread_is_wide_while_there_is_time_and_leaves_room_for_retries() {
        let (lifetime, expiry) = (Duration::from_secs(365 * 86_400), Duration::from_secs(2_000_000_000));
        let status = CertificateStatus {
            serial: "1".into(),
            issuance: expiry - lifetime,
            lifetime,
            expiry,
            authority_expiry: expiry,
        };
        let window = status.get_renewal_window();
        assert_eq!((*window.end() - *window.start()).as_secs() / 86_400, 60);
        assert!(*window.end() + MAX_SPREAD < status.get_overdue_time());
        for (remaining_seconds, expected_seconds) in [(86_400, 600), (6000, 600), (60, 6)] {
            let spread = compute_spread(&status, expiry - Duration::from_secs(remaining_seconds));
            assert_eq!(spread.as_secs(), expected_seconds);
        }
    }
}
