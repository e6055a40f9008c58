//! Puts an uplink's peer into a Linux bridge or a bridge of Open vSwitch, in the place of a TAP that is a member.

use anyhow::{Context, Result, bail, ensure};

use crate::host_protocols::disable_host_protocols;
use crate::membership::Membership;
use crate::offloads::disable_unsupported_offloads;
use crate::open_vswitch::Switch;
use crate::program::{change_link, run_program};
use crate::{Direction, Interface, LinkState, PlugSpec, UserSpaceMembers, run_blocking};

#[derive(Clone, Copy, PartialEq, Eq)]
enum BridgeKind {
    Linux,
    KernelDatapath,
    /// The switch reads a member through a packet socket, so the member has no master.
    UserSpaceDatapath,
}

pub(crate) struct Bridge<'a> {
    spec: &'a PlugSpec,
    kind: BridgeKind,
    switch: Switch,
    pub mtu: u32,
}

impl<'a> Bridge<'a> {
    pub async fn inspect(spec: &'a PlugSpec) -> Result<Self> {
        let (name, switch) = (&spec.bridge, Switch::default());
        let interface = Interface::find(name).await?.with_context(|| format!("the bridge {name} does not exist"))?;
        let kind = if interface.has_kind("bridge") {
            ensure!(
                spec.iface_id.is_none() && spec.vlan.is_none(),
                "--iface-id and --vlan need a bridge of Open vSwitch, and {name} is a Linux bridge"
            );
            BridgeKind::Linux
        } else {
            ensure!(interface.has_kind("openvswitch") || interface.is_tap(), "interface {name} is not a bridge");
            // The second command also resolves a bridge that stands for one VLAN of its parent.
            let parent = switch.run_vsctl(&["br-to-parent", name]).await;
            let parent = parent.with_context(|| format!("{name} is neither a Linux bridge nor one of Open vSwitch"))?;
            match switch.run_vsctl(&["get", "Bridge", &parent, "datapath_type"]).await?.as_str() {
                "netdev" => BridgeKind::UserSpaceDatapath,
                _ => BridgeKind::KernelDatapath,
            }
        };
        Ok(Self { spec, kind, switch, mtu: interface.mtu })
    }

    pub fn is_open_vswitch(&self) -> bool {
        self.kind != BridgeKind::Linux
    }

    /// Fails if `interface` belongs to anything else.
    pub async fn has_member(&self, interface: &Interface) -> Result<bool> {
        let name = &interface.ifname;
        let mut master = if self.is_open_vswitch() { self.switch.find_bridge(name).await? } else { None };
        master = master.or(interface.master.clone());
        if master.is_none() && run_blocking(UserSpaceMembers::read_sockets).await?.contains_interface(interface.ifindex)
        {
            master = Some("a bridge of Open vSwitch".to_owned());
        }
        match master {
            Some(master) if master != self.spec.bridge => bail!("interface {name} belongs to {master}"),
            master => Ok(master.is_some()),
        }
    }

    /// Fails unless the peer can have the network and the settings of the member `tap`.
    pub async fn require_replaceable(&self, tap: &Interface) -> Result<()> {
        if self.is_open_vswitch() {
            return self.switch.require_same_network(self.spec).await;
        }
        ensure!(
            !read_membership(tap).await?.is_some_and(|membership| membership.is_incomplete()),
            "{} is in a bridge that filters VLANs, or has learning off or is locked, and the uplink would lack its VLANs or \
             static addresses",
            tap.ifname
        );
        Ok(())
    }

    pub async fn require_earlier_options(&self, peer: &str) -> Result<()> {
        if self.is_open_vswitch() { self.switch.require_earlier_options(self.spec, peer).await } else { Ok(()) }
    }

    /// Call this before `peer` is created. Its record outlives a reboot, and would attach it to an earlier VM's network.
    pub async fn delete_earlier_record(&self, peer: &str) -> Result<()> {
        if self.is_open_vswitch() { self.switch.delete_port(peer).await } else { Ok(()) }
    }

    /// Configures the veth pair, and nothing else. `member` is a TAP that the peer will replace.
    pub async fn prepare_pair(&self, uplink: &str, peer: &Interface, member: Option<&Interface>) -> Result<()> {
        let link = peer.read_state().await?;
        let alias = if self.is_open_vswitch() {
            Switch::format_alias()
        } else {
            // A TAP that another program has added to the bridge again has lost the flags that the alias has.
            let mut membership = read_membership(peer).await?.or(Membership::parse_alias(&link.alias));
            if let Some(member) = member.filter(|_| !link.is_up) {
                membership = read_membership(member).await?.or(membership);
            }
            Some(membership.unwrap_or_default().with_bridge(&self.spec.bridge).format_alias())
        };
        // The user-space datapath completes no checksum and segments no frame that `uplink` sends to `peer`. It also
        // leaves each frame to the host's own stack.
        if self.kind == BridgeKind::UserSpaceDatapath {
            run_program("ethtool", &["--offload", uplink, "tx", "off"]).await?;
            link.install_filters(&[Direction::Ingress]).await?;
        }
        run_blocking(move || {
            alias.filter(|alias| *alias != link.alias).iter().try_for_each(|alias| link.set_alias(alias))?;
            disable_unsupported_offloads(link.index).context("cannot change the offloads of the uplink's peer")?;
            disable_host_protocols(&link)
        })
        .await
    }

    /// Adds `peer` unless it is a member, and removes `member`.
    pub async fn add_peer(&self, peer: &str, member: Option<&str>) -> Result<()> {
        if self.is_open_vswitch() {
            let is_new = self.switch.find_bridge(peer).await?.is_none();
            self.switch.add_peer(self.spec, peer, member.filter(|_| is_new)).await?;
            return if let Some(member) = member.filter(|_| !is_new) {
                self.switch.delete_port(member).await
            } else {
                Ok(())
            };
        }
        if let Some(member) = member {
            change_link(&["set", "dev", member, "nomaster"]).await?;
        }
        let peer = peer.to_owned();
        run_blocking(move || {
            let peer = LinkState::read_by_name(&peer)?.with_context(|| format!("{peer} was deleted"))?;
            let membership =
                Membership::parse_alias(&peer.alias).context("the alias of the uplink's peer was changed")?;
            if peer.master_index.is_some() && peer.is_up { Ok(()) } else { membership.join_bridge(&peer) }
        })
        .await
    }
}

async fn read_membership(interface: &Interface) -> Result<Option<Membership>> {
    let link = interface.read_state().await?;
    run_blocking(move || Membership::read_member(&link)).await
}
