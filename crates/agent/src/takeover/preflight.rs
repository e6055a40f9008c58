//! Checks that this host can hold a lease in an upgraded cluster, while its predecessor of release 0.1 still forwards.
//!
//! Nothing here reports or claims a revision, so a takeover that fails afterwards has acknowledged no change.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use epochwall_clock::read_lease_clock;
use epochwall_protocol::Time;
use epochwall_protocol::command::SessionRequest;
use epochwall_protocol::lease::{Member, Renewer, RenewerAction, WitnessSet, WitnessView};
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::{AgentToRelay, Directory, EffectKind, HostState, RelayToAgent, SessionOffer};
use epochwall_transport::{Endpoint, Link, TransportError, services};
use epochwall_witness::LeaseSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

/// The predecessor renews nothing meanwhile, and by default gives up after about 2 s.
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
/// Also bounds the wait for a witness's name to be resolved.
const RESEND_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the upgraded cluster's directory. `addresses` may be relays or store nodes of either release.
///
/// It runs on a runtime of its own, because no task of the caller's may act before the takeover's commit point.
pub(super) fn check_cluster(
    endpoint: &Endpoint,
    addresses: BTreeSet<String>,
    request: SessionRequest,
) -> Result<Arc<Directory>> {
    let run_checks = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(async {
            let deadline = Instant::now() + CHECK_TIMEOUT;
            let (directory, state) = fetch_host_state(endpoint, addresses, request, deadline).await?;
            let offer = state.session.context("the host has no live session")?;
            let result = check_witnesses(endpoint, &offer, deadline).await.map(|()| directory);
            match state.lineage.continuity {
                Continuity::Verified => result,
                _ => result.context("the store is recovering, and witnesses that started since then renew no lease"),
            }
        });
        // A name lookup may still be running.
        runtime.shutdown_background();
        result
    };
    std::thread::scope(|scope| scope.spawn(run_checks).join()).map_err(|_| anyhow!("the check panicked"))?
}

async fn fetch_host_state(
    endpoint: &Endpoint,
    addresses: BTreeSet<String>,
    request: SessionRequest,
    deadline: Instant,
) -> Result<(Arc<Directory>, HostState)> {
    let mut attempts = JoinSet::new();
    for address in addresses.clone() {
        let endpoint = endpoint.clone();
        attempts.spawn(async move { connect_relay(&endpoint, &address).await });
    }
    while let Ok(Some(result)) = timeout_at(deadline, attempts.join_next()).await {
        let Ok(Ok((mut link, directory))) = result else { continue };
        attempts.abort_all();
        link.sender.send(&AgentToRelay::Subscribe { is_primary: true });
        link.sender.send(&AgentToRelay::Open(request));
        let state = timeout_at(deadline, receive_host_state(&mut link)).await.unwrap_or_else(|error| Err(error.into()));
        return Ok((directory, state.context("the store's leader did not confirm this host's session; try again")?));
    }
    bail!(
        "no relay or store node of this release answered at {}; upgrade the store nodes first, and list an upgraded \
         relay in `relays`",
        Vec::from_iter(addresses).join(", ")
    )
}

/// Returns once the relay has heard from a leader.
async fn connect_relay(endpoint: &Endpoint, address: &str) -> Result<(Link, Arc<Directory>), TransportError> {
    let mut link = endpoint.connect(address, services::AGENT, services::ANY_RELAY).await?;
    loop {
        if let RelayToAgent::Directory(directory) = link.receiver.receive().await?
            && !directory.relays.is_empty()
        {
            return Ok((link, directory));
        }
    }
}

async fn receive_host_state(link: &mut Link) -> Result<HostState> {
    let mut update_count = 0;
    loop {
        let RelayToAgent::Update(effects) = link.receiver.receive().await? else { continue };
        for chained in effects {
            if let EffectKind::Host(state) = &chained.effect.kind {
                return Ok(HostState::clone(state));
            }
        }
        // The relay sends the next update only after an answer.
        update_count += 1;
        link.sender.send(&AgentToRelay::Report { update_count, report: None });
    }
}

/// Asks one member of one set.
struct WitnessProbe<'a> {
    set: &'a WitnessSet,
    member: &'a Member,
    renewer: Renewer,
    has_answered: bool,
}

impl<'a> WitnessProbe<'a> {
    fn new(offer: &SessionOffer, set: &'a WitnessSet, member: &'a Member) -> Self {
        let sets = Arc::new(vec![WitnessSet { members: vec![member.clone()], ..set.clone() }]);
        let view = WitnessView { sets, ..offer.witnesses.clone() };
        Self { set, member, renewer: Renewer::new(offer.terms.clone(), view, Time::ZERO), has_answered: false }
    }

    /// An approval is discarded. A refusal only says that a change waits for this host, so it counts too.
    fn advance(&mut self, socket: &LeaseSocket) {
        self.renewer.handle_timeout(0, read_lease_clock());
        while let Some(action) = self.renewer.poll_action() {
            match action {
                RenewerAction::Send { address, datagram } => socket.send(&address, &datagram),
                RenewerAction::ExtendLease(_) | RenewerAction::RequireRevision(_) => self.has_answered = true,
                RenewerAction::SessionBarred => {}
            }
        }
    }
}

/// Succeeds once a majority of some set has answered.
async fn check_witnesses(endpoint: &Endpoint, offer: &SessionOffer, deadline: Instant) -> Result<()> {
    let sets = &offer.witnesses.sets;
    if sets.is_empty() {
        bail!("the store has not chosen its witnesses yet; try again");
    }
    let socket = LeaseSocket::new(endpoint.get_source_address()).context("cannot open the lease socket")?;
    socket.set_view(&offer.witnesses);
    let mut probes: Vec<_> =
        sets.iter().flat_map(|set| set.members.iter().map(|member| WitnessProbe::new(offer, set, member))).collect();
    while Instant::now() < deadline {
        let now = read_lease_clock();
        socket.receive_all(|datagram| probes.iter_mut().for_each(|probe| probe.renewer.handle_datagram(datagram, now)));
        probes.iter_mut().filter(|probe| !probe.has_answered).for_each(|probe| probe.advance(&socket));
        let count_answers = |id| probes.iter().filter(|probe| probe.set.id == id && probe.has_answered).count();
        if sets.iter().any(|set| count_answers(set.id) >= set.get_majority()) {
            return Ok(());
        }
        let _ = timeout(RESEND_INTERVAL, socket.wait_readable()).await;
    }
    let silent = probes.iter().filter(|probe| !probe.has_answered).map(|probe| probe.member.address.as_str());
    bail!("the witnesses at {} did not answer; let this host reach them by UDP", Vec::from_iter(silent).join(", "))
}
