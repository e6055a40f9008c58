//! Adds and removes the members of a Linux bridge or of a bridge of Open vSwitch.

use anyhow::{Context, Result, bail, ensure};

use crate::program::{change_link, run_program};
use crate::{Interface, PlugSpec};

/// `ovs-vsctl` otherwise waits forever for a switch that does not run.
const TIMEOUT_OPTION: &str = "--timeout=30";

#[derive(Clone, Copy, PartialEq, Eq)]
enum BridgeKind {
    Linux {
        has_vlan_filtering: bool,
    },
    KernelDatapath,
    /// The switch reads a member through a packet socket, so the member has no master.
    UserSpaceDatapath,
}

pub(crate) struct Bridge<'a> {
    spec: &'a PlugSpec,
    kind: BridgeKind,
    pub mtu: u32,
}

impl<'a> Bridge<'a> {
    pub async fn inspect(spec: &'a PlugSpec) -> Result<Self> {
        let name = &spec.bridge;
        let interface = Interface::find(name).await?.with_context(|| format!("the bridge {name} does not exist"))?;
        let kind = if interface.has_kind("bridge") {
            ensure!(
                spec.iface_id.is_none() && spec.vlan.is_none(),
                "--iface-id and --vlan need a bridge of Open vSwitch, and {name} is a Linux bridge"
            );
            BridgeKind::Linux { has_vlan_filtering: *interface.get_detail("vlan_filtering") == 1 }
        } else {
            ensure!(interface.has_kind("openvswitch") || interface.is_tap(), "interface {name} is not a bridge");
            // The second command also resolves a bridge that stands for one VLAN of its parent.
            let parent = run_vsctl(&["br-to-parent", name]).await;
            let parent = parent.with_context(|| format!("{name} is neither a Linux bridge nor one of Open vSwitch"))?;
            match run_vsctl(&["get", "Bridge", &parent, "datapath_type"]).await?.as_str() {
                "netdev" => BridgeKind::UserSpaceDatapath,
                _ => BridgeKind::KernelDatapath,
            }
        };
        Ok(Self { spec, kind, mtu: interface.mtu })
    }

    pub fn is_open_vswitch(&self) -> bool {
        !matches!(self.kind, BridgeKind::Linux { .. })
    }

    /// Fails if `interface` belongs to anything else.
    pub async fn has_member(&self, interface: &Interface) -> Result<bool> {
        let name = &interface.ifname;
        let mut master = interface.master.clone();
        if self.is_open_vswitch() {
            let query = ["--bare", "--columns=name", "find", "Interface", &format!("name={}", quote_value(name))];
            if !run_vsctl(&query).await?.is_empty() {
                master = Some(run_vsctl(&["iface-to-br", name]).await?);
            }
        }
        match master {
            Some(master) if master != self.spec.bridge => bail!("interface {name} belongs to {master}"),
            master => Ok(master.is_some()),
        }
    }

    /// The uplink replaces the member `tap`, and must not move the guest to another network.
    pub async fn require_same_network(&self, tap: &str) -> Result<()> {
        if let BridgeKind::Linux { has_vlan_filtering } = self.kind {
            ensure!(
                !has_vlan_filtering,
                "{tap} is in a bridge that filters VLANs, and the uplink would lack its VLANs"
            );
            return Ok(());
        }
        let iface_id = run_vsctl(&["--if-exists", "get", "Interface", tap, "external_ids:iface-id"]).await?;
        let iface_id = serde_json::from_str::<String>(&iface_id).unwrap_or(iface_id);
        let expected_id = self.spec.iface_id.as_deref().unwrap_or_default();
        ensure!(iface_id == expected_id, "{tap} has the iface-id {iface_id:?}, and --iface-id is {expected_id:?}");
        let (tag, expected_tag) = (run_vsctl(&["get", "Port", tap, "tag"]).await?, self.format_tag());
        ensure!(tag == expected_tag, "{tap} has the VLAN tag {tag}, and --vlan is {expected_tag}");
        Ok(())
    }

    fn format_tag(&self) -> String {
        self.spec.vlan.map_or_else(|| "[]".to_owned(), |vlan| vlan.to_string())
    }

    /// The user-space datapath completes no checksum and segments no frame that `uplink` sends to `peer`. It also leaves
    /// each frame to the host's own stack.
    pub async fn prepare_uplink(&self, uplink: &str, peer: &Interface) -> Result<()> {
        if self.kind == BridgeKind::UserSpaceDatapath {
            run_program("ethtool", &["--offload", uplink, "tx", "off"]).await?;
            crate::run_filter_batch(&peer.list_uplink_filter_commands()).await?;
        }
        Ok(())
    }

    /// An option that the specification lacks keeps its value, which another program may have set.
    pub async fn add_member(&self, name: &str) -> Result<()> {
        if !self.is_open_vswitch() {
            return change_link(&["set", "dev", name, "master", &self.spec.bridge]).await;
        }
        let tag = format!("tag={}", self.format_tag());
        let iface_id = self.spec.iface_id.as_deref().map(|id| format!("external_ids:iface-id={}", quote_value(id)));
        let mut command = vec!["--may-exist", "add-port", &self.spec.bridge, name];
        command.extend(self.spec.vlan.iter().flat_map(|_| ["--", "set", "Port", name, &tag]));
        command.extend(iface_id.iter().flat_map(|setting| ["--", "set", "Interface", name, setting]));
        run_vsctl(&command).await?;
        // The command succeeds even if the switch cannot open the interface.
        let error = run_vsctl(&["get", "Interface", name, "error"]).await?;
        ensure!(error == "[]", "Open vSwitch cannot use {name}: {error}");
        Ok(())
    }

    pub async fn remove_member(&self, name: &str) -> Result<()> {
        match self.is_open_vswitch() {
            true => delete_switch_port(name).await,
            false => change_link(&["set", "dev", name, "nomaster"]).await,
        }
    }
}

/// Succeeds if Open vSwitch has no port `name`.
pub(crate) async fn delete_switch_port(name: &str) -> Result<()> {
    run_vsctl(&["--if-exists", "del-port", name]).await.map(drop)
}

async fn run_vsctl(arguments: &[&str]) -> Result<String> {
    let output = run_program("ovs-vsctl", &[&[TIMEOUT_OPTION], arguments].concat()).await?;
    Ok(String::from_utf8_lossy(&output).trim().to_owned())
}

/// `ovs-vsctl` reads a string in JSON's notation.
fn quote_value(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}
