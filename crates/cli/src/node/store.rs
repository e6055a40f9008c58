//! `epochwall store`

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use az::SaturatingAs;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{ArgMatches, Args, Command, FromArgMatches};
use epochwall_consensus::ConsensusConfig;
use epochwall_lease::FencerConfig;
use epochwall_protocol::HostIndex;
use epochwall_protocol::messages::SetKind;
use epochwall_relay_core::EMBEDDED_CAPACITY;
use epochwall_state::Tables;
use epochwall_store::{Store, StoreConfig};
use epochwall_store_core::leader::Liveness;
use epochwall_transport::Role;
use epochwall_transport::renewal::{read_unix_time, run_renewals};

use super::monitoring::{MetricWriter, register_metrics, render_metrics, serve_monitoring};
use super::relay::write_relay_metrics;
use super::store_init::{InitArgs, initialize_store};
use super::witness::{write_lease_metrics, write_witness_metrics};
use super::{CommonArgs, Node, ServerArgs, require_reachable, watch_stop_signals};

/// How long a stopping leader tries to hand over to another voter.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
const HOSTS_PER_LOCK: usize = 256;

/// Derived arguments cannot be optional as a whole when they flatten others, so the subcommand is added by hand.
pub enum StoreCommand {
    Run(Box<StoreArgs>),
    Init(Box<InitArgs>),
}

#[derive(Args)]
pub struct StoreArgs {
    /// Address of the HTTPS API
    #[arg(long, env = "EPOCHWALL_API_LISTEN", value_name = "IP:PORT")]
    api_listen: SocketAddr,
    /// URL at which clients and other store nodes reach the API [default: from the API's listen address]
    #[arg(long, env = "EPOCHWALL_API_ADVERTISE", value_name = "URL", value_parser = parse_api_url)]
    api_advertise: Option<String>,
    /// Largest number of dedicated witnesses that get slots, if `store init` named none. With 0, only store nodes renew leases, and their outage stops all traffic
    #[arg(long, env = "EPOCHWALL_WITNESSES", default_value = "5")]
    #[arg(value_parser = PossibleValuesParser::new(["0", "3", "5"]).try_map(|text| text.parse::<usize>()))]
    witnesses: usize,
    /// Largest number of hosts that use this node as their primary relay, and as their secondary
    #[arg(long, env = "EPOCHWALL_MAX_HOSTS", default_value_t = EMBEDDED_CAPACITY)]
    max_hosts: u32,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    consensus: ConsensusConfig,
    #[command(flatten)]
    common: CommonArgs,
}

impl Args for StoreCommand {
    fn augment_args(command: Command) -> Command {
        let init = InitArgs::augment_args(Command::new("init"));
        StoreArgs::augment_args(command)
            .subcommand(init)
            .args_conflicts_with_subcommands(true)
            .subcommand_negates_reqs(true)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for StoreCommand {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        match matches.subcommand() {
            Some((_, matches)) => InitArgs::from_arg_matches(matches).map(Box::new).map(Self::Init),
            None => StoreArgs::from_arg_matches(matches).map(Box::new).map(Self::Run),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|command| *self = command)
    }
}

impl StoreCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init(arguments) => initialize_store(*arguments),
            Self::Run(arguments) => {
                let runtime = arguments.server.create_runtime()?;
                let result = runtime.block_on(run_store(*arguments));
                // Dropping the runtime would cancel the node's tasks under the threads that still use them.
                std::mem::forget(runtime);
                result
            }
        }
    }
}

fn parse_api_url(text: &str) -> Result<String> {
    let url = text.trim_end_matches('/');
    let port = epochwall_client::parse_health_uri(url)?.port_u16();
    anyhow::ensure!(port.is_some_and(|port| port != 0), "API URL {url:?} is not of the form https://HOST:PORT");
    Ok(url.to_owned())
}

async fn run_store(arguments: StoreArgs) -> Result<()> {
    let StoreArgs { api_listen, api_advertise, witnesses, max_hosts, server, consensus, common } = arguments;
    let stop_signal = watch_stop_signals()?;
    let Node { endpoint, mut listener, location } =
        common.start_node(Role::Store, &Store::list_services(), &server.stores).await?;
    let api_listener = tokio::net::TcpListener::bind(api_listen).await;
    let api_listener = api_listener.with_context(|| format!("cannot listen on {api_listen}"))?;
    let api_url = match api_advertise {
        Some(url) => url,
        None => format!("https://{}", require_reachable(api_listener.local_addr()?, "--api-advertise")?),
    };
    endpoint.add_local_route(api_url.trim_start_matches("https://"), api_listener.local_addr()?);
    let config = StoreConfig {
        consensus,
        fencer: FencerConfig { witness_limit: witnesses, ..FencerConfig::default() },
        relay_capacity: max_hosts,
        listen_address: listener.get_local_address(),
        location,
        api_url,
        store_addresses: server.stores.clone(),
    };
    let store = Store::start(config, endpoint.clone()).await?;
    if !store.can_renew_certificates() {
        tracing::warn!(
            "the key file has no renewal issuer, so no certificate is renewed while this node leads; run `epochwall certificate rotate`"
        );
    }
    let statuses = store.get_consensus().watch_status();
    // A node that waits to be added knows no members.
    let list_members = move || {
        statuses.borrow().members.iter().map(|member| member.address.clone()).chain(server.stores.clone()).collect()
    };
    tokio::spawn(run_renewals(endpoint.clone(), list_members));
    let (measured, rendered, checked, accepting) = (store.clone(), store.clone(), store.clone(), store.clone());
    register_metrics(&mut store.get_registry().lock(), endpoint.clone(), move |writer| {
        write_store_metrics(&measured, writer)
    });
    let render = move || render_metrics(&rendered.get_registry().lock());
    let is_leader_unreachable = Arc::new(AtomicBool::new(false));
    let is_unreachable = is_leader_unreachable.clone();
    let is_ready = move || checked.is_ready() && !is_unreachable.load(Ordering::Relaxed);
    serve_monitoring(common.metrics_listen, render, is_ready).await?;
    tokio::spawn(async move {
        loop {
            accepting.accept_link(listener.accept().await);
        }
    });
    let (served, ca_file) = (store.clone(), common.transport.ca_file);
    let api = tokio::spawn(async move {
        epochwall_api::serve(api_listener, served, &endpoint, &ca_file, is_leader_unreachable).await
    });
    tokio::select! {
        result = api => result?,
        error = store.wait_for_failure() => Err(error),
        () = stop_signal => {
            let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, store.get_consensus().shut_down()).await;
            Ok(())
        }
    }
}

/// Writes nothing on a follower. A host without a session counts as silent, so that its alert outlasts the session.
fn write_silent_hosts(store: &Store, tables: &Tables, writer: &mut MetricWriter) -> fmt::Result {
    let hosts = Vec::from_iter((0 as HostIndex..).zip(&tables.hosts).filter(|(_, host)| !host.is_removed));
    let mut silent_ids = Vec::new();
    for chunk in hosts.chunks(HOSTS_PER_LOCK) {
        let result = store.read_leader(|leader, state, now| {
            let is_silent = |index| matches!(leader.get_liveness(state, index, now), Liveness::Silent | Liveness::Down);
            silent_ids.extend(chunk.iter().filter(|(index, _)| is_silent(*index)).map(|(_, host)| &host.id));
        });
        if result.is_err() {
            return Ok(());
        }
    }
    if store.read_leader(|_, _, _| ()).is_err() {
        return Ok(());
    }
    let session_count = hosts.iter().filter(|(_, host)| host.session.is_some()).count();
    writer.write_gauge("leader_sessions", "Hosts with a session", session_count as f64)?;
    let help = "Hosts that have no session, or that no witness has renewed for a lease";
    writer.write_gauge("leader_silent_hosts", help, silent_ids.len() as f64)?;
    writer.write_flags(
        ("leader_host_silent", "1 for each such host"),
        "host",
        silent_ids.iter().map(ToString::to_string),
    )
}

fn write_store_metrics(store: &Store, writer: &mut MetricWriter) -> fmt::Result {
    write_relay_metrics(store.get_relay(), writer)?;
    write_witness_metrics(store.get_witness(), writer)?;
    let help = "1 if this node can renew certificates while it leads";
    writer.write_gauge("store_has_certificate_issuer", help, store.can_renew_certificates().into())?;
    if let Some(tables) = store.get_tables() {
        let now_ms = read_unix_time().as_millis().saturating_as::<u64>();
        let overdue = tables.list_certificates(..).filter(|(_, certificate)| certificate.is_overdue(now_ms));
        writer.write_gauge("store_overdue_certificates", "Nodes whose renewal is overdue", overdue.count() as f64)?;
        writer.write_gauge("store_revision", "Last applied revision", tables.revision.0 as f64)?;
        writer.write_gauge("store_policies", "Policies", tables.policies.len() as f64)?;
        writer.write_gauge("store_vms", "VMs", tables.vms.len() as f64)?;
        let host_count = tables.hosts.iter().filter(|host| !host.is_removed).count();
        writer.write_gauge("store_hosts", "Hosts that have connected and are not removed", host_count as f64)?;
        writer.write_gauge(
            "store_cordoned_hosts",
            "Hosts that get no further VM",
            tables.cordoned_hosts.len() as f64,
        )?;
        write_lease_metrics(&tables, writer)?;
        write_silent_hosts(store, &tables, writer)?;
    }
    if let Ok(times) = store.read_leader(|leader, _, _| leader.get_enforcement_times()) {
        writer.write_histogram(
            "leader_enforcement_seconds",
            "Time from a change's commit to its enforcement",
            &times,
        )?;
    }
    let gauges = store.read_leader(|leader, state, now| {
        let relays = leader.list_relays(now);
        let healthy_relays = relays.iter().filter(|relay| relay.is_healthy && !relay.is_store);
        let witnesses = leader.list_witnesses(state, now).into_iter();
        let witness_count = witnesses
            .filter(|witness| witness.kind == SetKind::Dedicated && witness.is_member && witness.is_healthy)
            .count();
        let deliveries = leader.get_delivery_statistics();
        [
            ("leader_healthy_relays", "Dedicated relays that are responsive", healthy_relays.count() as f64),
            ("leader_healthy_witnesses", "Dedicated witnesses that are responsive and current", witness_count as f64),
            (
                "leader_retransmissions",
                "Times in this term that a host was sent its effects again",
                deliveries.retransmission_count as f64,
            ),
            (
                "leader_host_states",
                "Times in this term that a host was sent its whole state",
                deliveries.state_count as f64,
            ),
            (
                "leader_is_suspended",
                "1 while the store serves no policies or VMs, after a recovery or a restore",
                leader.get_suspension().is_some().into(),
            ),
            (
                "leader_awaits_restore_review",
                "1 while a restore has suspended tokens, held sessions or lost changes that are not accepted",
                state.awaits_restore_review().into(),
            ),
            (
                "leader_waiting_changes",
                "Changes that are not yet enforced",
                leader.list_pending_revisions().len() as f64,
            ),
            (
                "leader_oldest_change_seconds",
                "Age of the oldest such change",
                leader.get_longest_wait(now).as_secs_f64(),
            ),
        ]
    });
    writer.write_gauge(
        "store_is_leader",
        "1 on the leader, which alone has the leader metrics",
        gauges.is_ok().into(),
    )?;
    gauges.into_iter().flatten().try_for_each(|(name, help, value)| writer.write_gauge(name, help, value))
}
