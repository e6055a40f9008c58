//! Inspects the host's interfaces.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::program::run_program;
use crate::{LinkState, run_blocking};

/// The fields of `ip -json -details address show` that matter here.
#[derive(Clone, Deserialize)]
pub struct Interface {
    pub ifname: String,
    pub ifindex: u32,
    link_type: String,
    pub(crate) master: Option<String>,
    pub(crate) ifalias: Option<String>,
    #[serde(default)]
    pub(crate) mtu: u32,
    operstate: Option<String>,
    /// The lower interface or the peer, if it is in this network namespace.
    pub(crate) link: Option<String>,
    #[serde(default)]
    linkinfo: LinkInfo,
    addr_info: Vec<Address>,
}

#[derive(Clone, Default, Deserialize)]
struct LinkInfo {
    info_kind: Option<String>,
    /// Its fields depend on `info_kind`.
    #[serde(default)]
    info_data: serde_json::Value,
}

#[derive(Clone, Deserialize)]
struct Address {
    local: String,
    scope: String,
}

/// The fields of `ip -json -details link show` that relate two interfaces.
#[derive(Deserialize)]
pub struct Link {
    ifname: String,
    link: Option<String>,
    link_netnsid: Option<i64>,
    #[serde(default)]
    linkinfo: LinkInfo,
}

impl Link {
    /// A VXLAN interface names its lower interface only in its details, where `ip` ignores that one's network namespace.
    fn get_related_name(&self) -> Option<&str> {
        self.link.as_deref().or(self.linkinfo.info_data["link"].as_str().filter(|_| self.link_netnsid.is_none()))
    }
}

pub async fn list_links() -> Result<Vec<Link>> {
    parse_listing(&run_program("ip", &["-json", "-details", "link", "show"]).await?)
}

/// `ip` prints the bytes of a name or an alias unescaped, which must not make the other interfaces unreadable.
fn parse_listing<T: DeserializeOwned>(output: &[u8]) -> Result<Vec<T>> {
    let text = String::from_utf8_lossy(output).replace(|character: char| character.is_ascii_control(), " ");
    serde_json::from_str(&text).context("cannot parse the output of `ip`")
}

/// Returns whether the kernel says that no interface has `index`.
pub fn is_deleted(index: u32) -> bool {
    let socket = std::os::unix::net::UnixDatagram::unbound();
    socket.is_ok_and(|socket| rustix::net::netdevice::index_to_name(socket, index) == Err(rustix::io::Errno::NODEV))
}

impl Interface {
    /// Returns the host's interfaces. The list can be incomplete while interfaces are created or deleted.
    pub async fn list_interfaces() -> Result<Vec<Self>> {
        Self::show_interfaces(&[]).await
    }

    /// Runs `ip` unless `known` has the interface.
    pub async fn inspect(name: &str, known: &[Self]) -> Result<Self> {
        let interface = match known.iter().find(|interface| interface.ifname == name) {
            Some(interface) => interface.clone(),
            None => Self::show_interfaces(&["dev", name]).await?.pop().context("`ip` listed no interface")?,
        };
        ensure!(interface.link_type == "ether", "interface {name} is of type {}, not Ethernet", interface.link_type);
        Ok(interface)
    }

    /// Returns `None` if no interface has `name`.
    pub(crate) async fn find(name: &str) -> Result<Option<Self>> {
        match rustix::net::netdevice::name_to_index(std::os::unix::net::UnixDatagram::unbound()?, name) {
            Err(rustix::io::Errno::NODEV) => Ok(None),
            _ => Self::inspect(name, &[]).await.map(Some),
        }
    }

    async fn show_interfaces(selector: &[&str]) -> Result<Vec<Self>> {
        let output = run_program("ip", &[&["-json", "-details", "address", "show"], selector].concat()).await?;
        parse_listing(&output)
    }

    /// The agent is the process behind an uplink that is a TAP, so its host side is the network.
    pub fn is_tap(&self) -> bool {
        self.has_kind("tun")
    }

    pub(crate) fn has_kind(&self, kind: &str) -> bool {
        self.linkinfo.info_kind.as_deref() == Some(kind)
    }

    /// Returns a field of the details that depend on the interface's kind, or null.
    pub(crate) fn get_detail(&self, name: &str) -> &serde_json::Value {
        &self.linkinfo.info_data[name]
    }

    /// Whether the kernel has processed the carrier, which can take 1 s after the interface was set up.
    pub(crate) fn is_operational(&self) -> bool {
        self.operstate.as_deref() == Some("UP")
    }

    pub async fn read_state(&self) -> Result<LinkState> {
        let index = self.ifindex;
        let link = run_blocking(move || LinkState::read_by_index(index)).await?;
        link.with_context(|| format!("interface {} was deleted", self.ifname))
    }

    /// Whether it is a TAP with Ethernet frames, and the host has an address on it other than one of link scope.
    pub fn is_tap_of_host(&self) -> bool {
        self.is_tap() && self.link_type == "ether" && self.require_no_routable_address().is_err()
    }

    pub fn require_no_master(&self) -> Result<()> {
        let name = &self.ifname;
        ensure!(self.master.is_none(), "interface {name} belongs to {}", self.master.as_deref().unwrap_or_default());
        Ok(())
    }

    pub fn require_no_routable_address(&self) -> Result<()> {
        let name = &self.ifname;
        match self.addr_info.iter().find(|address| address.scope != "link") {
            Some(address) => anyhow::bail!("interface {name} has the host's address {}", address.local),
            None => Ok(()),
        }
    }

    /// The kernel gives every interface an IPv6 address of link scope, but none of IPv4.
    pub fn require_no_ipv4_address(&self) -> Result<()> {
        match self.addr_info.iter().find(|address| address.local.parse::<std::net::Ipv4Addr>().is_ok()) {
            Some(address) => anyhow::bail!("interface {} has the host's address {}", self.ifname, address.local),
            None => Ok(()),
        }
    }

    /// The ingress filter would drop the frames of a VLAN or another interface above this one. Peers name each other.
    pub fn require_no_upper_interface(&self, links: &[Link]) -> Result<()> {
        let is_upper =
            |other: &&Link| other.get_related_name() == Some(&self.ifname) && self.link.as_ref() != Some(&other.ifname);
        match links.iter().find(is_upper) {
            Some(upper) => anyhow::bail!("interface {} carries the traffic of interface {}", self.ifname, upper.ifname),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_ipv6_address_of_link_scope_is_not_the_hosts() {
        let is_accepted = |address: &str| {
            let addresses = serde_json::json!([{"local": address, "scope": "link"}]);
            let fields = serde_json::json!({"ifname": "a", "ifindex": 2, "link_type": "ether", "addr_info": addresses});
            serde_json::from_value::<Interface>(fields).unwrap().require_no_ipv4_address().is_ok()
        };
        assert_eq!(["fe80::1", "169.254.0.1"].map(is_accepted), [true, false]);
    }

    #[test]
    fn an_interface_below_another_is_refused_and_a_peer_is_not() {
        let links = [("bond0", None), ("bond0.100", Some("bond0")), ("veth0", Some("veth1")), ("veth1", Some("veth0"))];
        let fields = links.map(|(name, link)| {
            serde_json::json!({"ifname": name, "ifindex": 2, "link_type": "ether", "link": link, "addr_info": []})
        });
        let links = fields.clone().map(|fields| serde_json::from_value::<Link>(fields).unwrap());
        let interfaces = fields.map(|fields| serde_json::from_value::<Interface>(fields).unwrap());
        let results = interfaces.map(|interface| interface.require_no_upper_interface(&links).is_ok());
        assert_eq!(results, [false, true, true, true]);
    }

    #[test]
    fn a_listing_with_unescaped_bytes_names_the_interface_below_a_vxlan() {
        let output = b"[{\"ifname\":\"\xff\",\"ifalias\":\"\x1b\"},{\"ifname\":\"vxlan0\",\"linkinfo\":{\"info_data\":{\"link\":\"eth0\"}}}]";
        let links = parse_listing::<Link>(output).unwrap();
        assert_eq!(Vec::from_iter(links.iter().map(Link::get_related_name)), [None, Some("eth0")]);
        let moved = br#"[{"ifname":"vxlan0","link_netnsid":0,"linkinfo":{"info_data":{"link":"eth0"}}}]"#;
        assert_eq!(parse_listing::<Link>(moved).unwrap()[0].get_related_name(), None);
    }

    #[test]
    fn only_an_index_without_an_interface_is_deleted() {
        const LOOPBACK_INDEX: u32 = 1;
        assert_eq!([LOOPBACK_INDEX, i32::MAX.cast_unsigned()].map(is_deleted), [false, true]);
    }
}
