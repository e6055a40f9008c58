//! `port plug` and `port unplug`. They keep no record, and a repeat continues after an interruption at any step.
//!
//! Interfaces are created down, and set up only once the agent has installed their filters. A TAP stays in its bridge until
//! the agent has accepted it, and the uplink joins the bridge last. So a refusal changes no member and no binding of OVN.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochwall_client::local::{AgentClient, Port, PortSpec};
use epochwall_policy::Id;

use crate::bridge::Bridge;
use crate::names::{ALIAS_PREFIX, InterfaceNames, SWITCH_PEER_PREFIX};
use crate::open_vswitch::Switch;
use crate::program::{change_link, run_program};
use crate::{Interface, LinkState, PlugSpec, UserSpaceMembers, list_links, run_blocking};

const CARRIER_TIMEOUT: Duration = Duration::from_secs(10);
const CARRIER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The context of an error that `port plug` has found before its first change.
#[derive(Debug, thiserror::Error)]
#[error("nothing was changed")]
pub struct PlugRefusal;

/// What `port plug` has found on the host.
struct Plan<'a> {
    spec: &'a PlugSpec,
    names: InterfaceNames,
    bridge: Bridge<'a>,
    tap: Option<Interface>,
    is_tap_bridged: bool,
    /// The uplink and its peer, if they exist.
    pair: Option<[Interface; 2]>,
    has_port: bool,
}

/// Connects a VM's NIC to a bridge through a port of `agent`. A `nic` of `None` is the primary NIC.
///
/// The caller needs `CAP_NET_ADMIN` in the agent's network namespace, and access to Open vSwitch for one of its bridges.
pub async fn plug_port(agent: &AgentClient, vm: &Id, nic: Option<&Id>, spec: &PlugSpec) -> Result<Port> {
    spec.validate().context(PlugRefusal)?;
    let (lock, names) = lock_interfaces(agent, vm, nic).await?;
    let is_own_port = |port: &Port| port.vm == *vm && port.nic.as_ref() == nic;
    let (own_ports, other_ports): (Vec<_>, Vec<_>) = agent.list_ports().await?.into_iter().partition(is_own_port);
    let plan = Plan::inspect_host(spec, names, own_ports.first(), &other_ports).await.context(PlugRefusal)?;
    let adoption_period = spec.adopt_connections.filter(|_| !plan.has_port);
    let port_spec = PortSpec {
        adopt_connections_ms: adoption_period.map(|period| period.as_millis().try_into().unwrap_or(u64::MAX)),
        ..create_port_spec(spec, &plan.names)
    };
    if let Err(error) = plan.prepare_interfaces().await {
        return Err(plan.roll_back(error).await);
    }
    let warnings = match agent.attach_port(vm, nic, &port_spec).await {
        Ok(port) => port.warnings,
        Err(error) if error.get_problem().is_some() => return Err(plan.roll_back(error.into()).await),
        // The agent may have attached the port, so the TAP must not return to its bridge.
        Err(error) => return Err(anyhow::Error::new(error).context("the port is not plugged; repeat the command")),
    };
    let connect_port = async {
        plan.connect_interfaces().await?;
        if plan.is_tap_bridged {
            // The agent keeps a TAP down while a user-space switch reads it, and a repeat makes it check that at once.
            agent.attach_port(vm, nic, &create_port_spec(spec, &plan.names)).await?;
        }
        drop(lock);
        plan.wait_for_carrier().await
    };
    connect_port.await.context("the port is attached but not connected; repeat the command")?;
    let port = agent.list_ports().await?.into_iter().find(is_own_port);
    let mut port = Port { warnings, ..port.context("another command has detached the port")? };
    if spec.adopt_connections.is_some() && port.adoption.is_none() {
        port.warnings.push("no connections are adopted, because the NIC already had a port".to_owned());
    }
    Ok(port)
}

/// Detaches the NIC's port, and deletes the interfaces that [`plug_port`] has created. Returns whether there was any.
pub async fn unplug_port(agent: &AgentClient, vm: &Id, nic: Option<&Id>) -> Result<bool> {
    let (_lock, names) = lock_interfaces(agent, vm, nic).await?;
    // The agent would otherwise change the filters of a TAP that is about to go.
    let had_tap = delete_created_taps(&names).await?;
    let had_port = match agent.detach_port(vm, nic).await {
        Err(error) if error.get_problem().is_some_and(|problem| problem.status == 404) => false,
        result => result.map(|_| true)?,
    };
    Ok(delete_uplink(&names).await? || had_tap || had_port)
}

/// Takes the TAP of each plugged port off Open vSwitch, to which libvirt adds the TAP of an adopted domain at each of its
/// starts. The agent has no access to the switch. Returns the name of each such TAP, with the result.
pub async fn remove_taps_from_switch(agent: &AgentClient) -> Result<Vec<(String, Result<()>)>> {
    if !tokio::fs::read("/proc/net/dev")
        .await?
        .windows(SWITCH_PEER_PREFIX.len())
        .any(|text| text == SWITCH_PEER_PREFIX.as_bytes())
    {
        return Ok(Vec::new());
    }
    let (host, ports) = (agent.get_status().await?.host, agent.list_ports().await?);
    let members = run_blocking(move || {
        let (user_space_members, mut members) = (UserSpaceMembers::read_sockets()?, Vec::new());
        for port in ports {
            let peer = InterfaceNames::new(&host, &port.vm, port.nic.as_ref()).format_peer(true);
            let Some((tap, peer)) = port.spec.tap.zip(LinkState::read_by_name(&peer)?) else { continue };
            let is_member =
                |tap: &LinkState| tap.is_in_kernel_switch() || user_space_members.contains_interface(tap.index);
            // `port plug` sets the peer up after it has copied the member's settings.
            if peer.is_up && LinkState::read_by_name(&tap)?.as_ref().is_some_and(is_member) {
                members.push((tap, Switch::parse_alias(&peer.alias)));
            }
        }
        anyhow::Ok(members)
    });
    let mut results = Vec::new();
    for (tap, switch) in members.await? {
        let result = switch.delete_port(&tap).await;
        results.push((tap, result));
    }
    Ok(results)
}

/// The returned file excludes the other commands for this agent until it is closed.
async fn lock_interfaces(agent: &AgentClient, vm: &Id, nic: Option<&Id>) -> Result<(File, InterfaceNames)> {
    let names = InterfaceNames::new(&agent.get_status().await?.host, vm, nic);
    let directory = std::path::absolute(agent.get_socket_path())?.with_file_name("");
    let lock_directory = move || {
        let file = File::open(&directory).and_then(|file| file.lock().map(|()| file));
        file.with_context(|| format!("cannot lock {}", directory.display()))
    };
    Ok((tokio::task::spawn_blocking(lock_directory).await??, names))
}

fn create_port_spec(spec: &PlugSpec, names: &InterfaceNames) -> PortSpec {
    let (tap, uplink) = (Some(spec.tap.clone()), Some(names.format_uplink()));
    PortSpec { tap, uplink, ..PortSpec::default() }
}

impl<'a> Plan<'a> {
    async fn inspect_host(
        spec: &'a PlugSpec,
        names: InterfaceNames,
        port: Option<&Port>,
        other_ports: &[Port],
    ) -> Result<Self> {
        ensure!(
            port.is_none_or(|port| port.spec == create_port_spec(spec, &names)),
            "the NIC has a port with another TAP or uplink; run `port unplug` first"
        );
        let tap = Interface::find(&spec.tap).await?;
        let related_names = [Some(&spec.tap), tap.as_ref().and_then(|tap| tap.link.as_ref())];
        let has_tap = |port: &&Port| {
            [&port.spec.tap, &port.spec.uplink].into_iter().flatten().any(|name| related_names.contains(&Some(name)))
        };
        if let Some(other) = other_ports.iter().find(has_tap) {
            bail!("a port of VM {} has {}; ports cannot share one", other.vm, spec.tap);
        }
        ensure!(spec.tap != spec.bridge, "--tap and --bridge are both {}", spec.tap);
        let bridge = Bridge::inspect(spec).await?;
        let mut pair = None;
        if let Some(uplink) = Interface::find(&names.format_uplink()).await? {
            let advice = "the NIC is plugged into another bridge; run `port unplug` first";
            let peer = Interface::find(&names.format_peer(bridge.is_open_vswitch())).await?.context(advice)?;
            bridge.has_member(&peer).await.context(advice)?;
            bridge.require_earlier_options(&peer.ifname).await?;
            pair = Some([uplink, peer]);
        }
        let mut is_tap_bridged = false;
        if let Some(tap) = &tap {
            // The agent checks a recreated TAP, and accepts whatever its port's TAP has gained.
            if port.is_none() {
                require_unused_interface(tap).await?;
            }
            require_guest_interface(tap, spec, &names)?;
            is_tap_bridged = bridge.has_member(tap).await?;
        }
        if let Some(tap) = tap.as_ref().filter(|_| is_tap_bridged) {
            ensure!(
                !spec.refuses_member,
                "{} was in the bridge {} without a filter, so its queue may hold denied frames; nothing may add it there",
                spec.tap,
                spec.bridge
            );
            bridge.require_replaceable(tap).await?;
        }
        Ok(Self { spec, names, bridge, tap, is_tap_bridged, pair, has_port: port.is_some() })
    }

    /// Returns the TAP, the uplink and its peer.
    fn list_names(&self) -> [String; 3] {
        [self.spec.tap.clone(), self.names.format_uplink(), self.names.format_peer(self.bridge.is_open_vswitch())]
    }

    fn get_member(&self) -> Option<&Interface> {
        self.tap.as_ref().filter(|_| self.is_tap_bridged)
    }

    async fn prepare_interfaces(&self) -> Result<()> {
        let [tap, uplink, peer] = &self.list_names();
        if self.pair.is_none() {
            self.bridge.delete_earlier_record(peer).await?;
            let mac = self.names.format_peer_mac();
            change_link(&["add", "name", uplink, "type", "veth", "peer", "name", peer, "address", &mac]).await?;
        }
        if self.tap.is_none() {
            self.create_tap().await?;
        }
        let mtu = self.spec.select_mtu(self.bridge.mtu, self.tap.as_ref().map(|tap| tap.mtu));
        // A bridge takes the lowest MTU of its members.
        for (name, mtu) in [(uplink, mtu), (peer, mtu.max(self.bridge.mtu)), (tap, mtu)] {
            change_link(&["set", "dev", name, "mtu", &mtu.to_string()]).await?;
        }
        change_link(&["set", "dev", peer, "arp", "off"]).await?;
        self.bridge.prepare_pair(uplink, &Interface::inspect(peer, &[]).await?, self.get_member()).await
    }

    /// The kernel applies a new name before an alias of the same request, so the alias has a request of its own.
    async fn create_tap(&self) -> Result<()> {
        delete_created_taps(&self.names).await?;
        let temporary_name = self.names.format_temporary_tap();
        // Any user can open a TAP without an owner.
        let owner = self.spec.tap_owner.clone().unwrap_or_else(|| rustix::process::geteuid().as_raw().to_string());
        let mut command = vec!["tuntap", "add", "dev", &temporary_name, "mode", "tap", "vnet_hdr", "user", &owner];
        command.extend(self.spec.is_multi_queue.then_some("multi_queue"));
        run_program("ip", &command).await.with_context(|| format!("cannot create the TAP {}", self.spec.tap))?;
        change_link(&["set", "dev", &temporary_name, "alias", &self.names.format_tap_alias()]).await?;
        change_link(&["set", "dev", &temporary_name, "name", &self.spec.tap]).await
    }

    async fn connect_interfaces(&self) -> Result<()> {
        let names = self.list_names();
        self.bridge.add_peer(&names[2], self.get_member().map(|tap| tap.ifname.as_str())).await?;
        for name in &names {
            // The kernel refuses the option for an interface without IPv6.
            let has_ipv6 = Path::new("/proc/sys/net/ipv6/conf").join(name).exists();
            if has_ipv6 {
                change_link(&["set", "dev", name, "addrgenmode", "none"]).await?;
            }
            change_link(&["set", "dev", name, "up"]).await?;
        }
        Ok(())
    }

    async fn wait_for_carrier(&self) -> Result<()> {
        let ([_, uplink, peer], deadline) = (&self.list_names(), Instant::now() + CARRIER_TIMEOUT);
        for name in [uplink, peer] {
            while !Interface::inspect(name, &[]).await?.is_operational() {
                ensure!(Instant::now() < deadline, "{name} has no carrier after {CARRIER_TIMEOUT:?}");
                tokio::time::sleep(CARRIER_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Undoes [`Self::prepare_interfaces`]. Returns `error`, with any further one.
    async fn roll_back(&self, error: anyhow::Error) -> anyhow::Error {
        let restore_host = async {
            if self.pair.is_none() {
                delete_uplink(&self.names).await?;
            }
            if self.tap.is_none() {
                delete_created_taps(&self.names).await?;
            }
            for interface in self.pair.iter().flatten().chain(&self.tap) {
                change_link(&["set", "dev", &interface.ifname, "mtu", &interface.mtu.to_string()]).await?;
            }
            anyhow::Ok(())
        };
        match restore_host.await {
            Ok(()) => error,
            Err(rollback_error) => anyhow::anyhow!("{error:#}; the rollback failed too: {rollback_error:#}"),
        }
    }
}

/// Repeats the agent's checks, because changing the MTU of a wrong interface would already do harm.
async fn require_unused_interface(tap: &Interface) -> Result<()> {
    tap.require_no_routable_address()?;
    tap.require_no_ipv4_address()?;
    if tap.master.is_some() {
        tap.require_no_upper_interface(&list_links().await?)?;
    }
    Ok(())
}

fn require_guest_interface(tap: &Interface, spec: &PlugSpec, names: &InterfaceNames) -> Result<()> {
    let name = &tap.ifname;
    ensure!(tap.is_tap() || tap.has_kind("veth"), "interface {name} is neither a TAP nor one end of a veth pair");
    if let Some(alias) = tap.ifalias.as_ref().filter(|alias| alias.starts_with(ALIAS_PREFIX)) {
        ensure!(
            *alias == names.format_tap_alias(),
            "`port plug` has created {name} for another NIC; unplug that first"
        );
        ensure!(
            *tap.get_detail("multi_queue") == spec.is_multi_queue,
            "{name} was created with another value of --multi-queue; run `port unplug` first"
        );
    }
    Ok(())
}

/// It finds the pair by either end, because another program may have renamed one.
async fn delete_uplink(names: &InterfaceNames) -> Result<bool> {
    let switch_port = names.format_peer(true);
    let mut end = Interface::find(&switch_port).await?;
    if let Some(peer) = &end {
        Switch::parse_alias(peer.ifalias.as_deref().unwrap_or_default()).delete_port(&switch_port).await?;
    }
    for name in [names.format_uplink(), names.format_peer(false)] {
        end = if end.is_some() { end } else { Interface::find(&name).await? };
    }
    match &end {
        Some(end) => change_link(&["delete", "dev", &end.ifname]).await?,
        // The record of a port outlives a reboot. The command fails on a host without Open vSwitch.
        None => _ = Switch::default().delete_port(&switch_port).await,
    }
    Ok(end.is_some())
}

async fn delete_created_taps(names: &InterfaceNames) -> Result<bool> {
    let (alias, temporary_name) = (Some(names.format_tap_alias()), names.format_temporary_tap());
    let mut taps = Interface::list_interfaces().await?;
    taps.retain(|tap| tap.is_tap() && (tap.ifalias == alias || tap.ifname == temporary_name));
    for tap in &taps {
        change_link(&["delete", "dev", &tap.ifname]).await?;
    }
    Ok(!taps.is_empty())
}
