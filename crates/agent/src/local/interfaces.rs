//! Inspects a port's interfaces, and disconnects them from the host's own network stack.
//!
//! A packet socket only copies frames. Without these filters the host would also receive, answer and route what a VM
//! sends, and could send to the VM, whatever the gate says and even while no agent runs.

use std::io;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use epochwall_datapath::{AGENT_MARK, KernelDevice};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

/// Classic BPF in `tc`'s notation: return TC_ACT_SHOT. Packet sockets see a frame before the ingress filter does.
const DROP_ALL_PROGRAM: &str = "1,6 0 0 2";
/// SKF_AD_OFF + SKF_AD_MARK.
const MARK_OFFSET: u32 = 0xffff_f014;

/// The fields of `ip -json -details address show` that matter here.
#[derive(Clone, Deserialize)]
pub(super) struct Interface {
    ifname: String,
    pub ifindex: u32,
    link_type: String,
    master: Option<String>,
    /// The lower interface or the peer, if it is in this network namespace.
    link: Option<String>,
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
pub(super) struct Link {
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

pub(super) async fn list_links() -> Result<Vec<Link>> {
    parse_listing(&run_program("ip", &["-json", "-details", "link", "show"]).await?)
}

/// `ip` prints the bytes of a name or an alias unescaped, which must not make the other interfaces unreadable.
fn parse_listing<T: DeserializeOwned>(output: &[u8]) -> Result<Vec<T>> {
    let text = String::from_utf8_lossy(output).replace(|character: char| character.is_ascii_control(), " ");
    serde_json::from_str(&text).context("cannot parse the output of `ip`")
}

/// Returns whether the kernel says that no interface has `index`.
pub(super) fn is_deleted(index: u32) -> bool {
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

    async fn show_interfaces(selector: &[&str]) -> Result<Vec<Self>> {
        let output = run_program("ip", &[&["-json", "-details", "address", "show"], selector].concat()).await?;
        parse_listing(&output)
    }

    /// The agent is the process behind an uplink that is a TAP, so its host side is the network.
    pub fn is_tap(&self) -> bool {
        self.linkinfo.info_kind.as_deref() == Some("tun")
    }

    /// Refuses an interface that the host itself uses.
    pub fn require_unused(&self) -> Result<()> {
        let name = &self.ifname;
        ensure!(self.master.is_none(), "interface {name} belongs to {}", self.master.as_deref().unwrap_or_default());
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

    pub fn open_as_guest(&self) -> Result<KernelDevice> {
        let device = KernelDevice::open_interface(&self.ifname).map_err(describe_error)?;
        SockRef::from(&device.descriptor).set_mark(AGENT_MARK).map_err(describe_error)?;
        Ok(device)
    }

    pub fn open_as_uplink(&self) -> Result<KernelDevice> {
        let open_device = if self.is_tap() { KernelDevice::open_tap } else { KernelDevice::open_interface };
        open_device(&self.ifname).map_err(describe_error)
    }

    pub fn list_guest_filter_commands(&self) -> Vec<FilterCommand> {
        [self.list_ingress_commands(), vec![self.build_filter_command("egress", &build_mark_program())]].concat()
    }

    pub fn list_uplink_filter_commands(&self) -> Vec<FilterCommand> {
        if self.is_tap() { Vec::new() } else { self.list_ingress_commands() }
    }

    /// Deletes the filters of an earlier port that would drop an uplink's frames, and no filter with another program.
    ///
    /// An uplink's frames cannot have [`AGENT_MARK`] instead: they would keep it on their way through the host.
    pub async fn delete_stale_filters(&self) -> Result<()> {
        let ingress_filter = self.is_tap().then(|| ("ingress", DROP_ALL_PROGRAM.to_owned()));
        for (direction, program) in ingress_filter.into_iter().chain([("egress", build_mark_program())]) {
            if self.has_filter(direction, &program).await? {
                let location = ["dev", &self.ifname, direction, "pref", "1", "handle", "1"];
                run_program("tc", &[&["filter", "delete"], &location[..], &["bpf"]].concat()).await?;
            }
        }
        Ok(())
    }

    /// Returns a warning if the interface is up, and no earlier port has disconnected it from the host's stack.
    pub async fn describe_exposure(&self) -> Result<Option<String>> {
        let name = &self.ifname;
        let is_up = KernelDevice::find_link_fault(name, false).is_none();
        Ok((is_up && !self.has_filter("ingress", DROP_ALL_PROGRAM).await?).then(|| {
            format!(
                "{name} was up without a filter, so a guest on it could reach the host; set it up after `port attach`"
            )
        }))
    }

    async fn has_filter(&self, direction: &str, program: &str) -> Result<bool> {
        let filters = run_program("tc", &["filter", "show", "dev", &self.ifname, direction, "pref", "1"]).await?;
        let is_own_filter = |line: &str| line.contains(" handle 0x1 ") && line.contains(&format!("'{program}'"));
        Ok(String::from_utf8_lossy(&filters).lines().any(is_own_filter))
    }

    fn list_ingress_commands(&self) -> Vec<FilterCommand> {
        let qdisc_command = ["qdisc", "replace", "dev", &self.ifname, "clsact"].map(str::to_owned).into();
        vec![qdisc_command, self.build_filter_command("ingress", DROP_ALL_PROGRAM)]
    }

    fn build_filter_command(&self, direction: &str, program: &str) -> FilterCommand {
        let location = ["filter", "replace", "dev", &self.ifname, direction, "pref", "1", "handle", "1"];
        location.into_iter().chain(["bpf", "direct-action", "bytecode", program]).map(str::to_owned).collect()
    }
}

/// The program returns TC_ACT_OK for a frame with the agent's mark, and TC_ACT_SHOT for any other.
fn build_mark_program() -> String {
    format!("4,32 0 0 {MARK_OFFSET},21 0 1 {AGENT_MARK},6 0 0 0,6 0 0 2")
}

/// The arguments of one run of `tc`.
pub(super) type FilterCommand = Vec<String>;

pub(super) async fn run_filter_command(command: &FilterCommand) -> Result<()> {
    run_program("tc", &Vec::from_iter(command.iter().map(String::as_str))).await.map(drop)
}

/// Runs `commands` in one process, which stops at the first that fails. A process for each takes 5 to 10 ms.
pub(super) async fn run_filter_batch(commands: &[FilterCommand]) -> Result<()> {
    let is_quotable = |argument: &String| !argument.contains(['"', '#', '\\']);
    ensure!(commands.iter().flatten().all(is_quotable), "an interface's name cannot be quoted in a batch");
    let script: String = commands.iter().map(|command| format!("\"{}\"\n", command.join("\" \""))).collect();
    let mut child = Command::new("tc").args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    child.stdin.take().expect("the input is piped").write_all(script.as_bytes()).await?;
    let status = child.wait().await?;
    ensure!(status.success(), "`tc -batch` ended with {status}");
    Ok(())
}

fn describe_error(error: io::Error) -> anyhow::Error {
    let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
    anyhow::anyhow!("{error}{}", if is_denied { "; the agent needs CAP_NET_RAW and CAP_NET_ADMIN" } else { "" })
}

async fn run_program(program: &str, arguments: &[&str]) -> Result<Vec<u8>> {
    let output = Command::new(program).args(arguments).output().await;
    let output = output.with_context(|| format!("cannot run `{program}`, which is part of iproute2"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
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

    /// Runs itself again in a network namespace of its own.
    #[tokio::test]
    async fn an_uplink_loses_the_filters_of_a_guest_side_and_keeps_any_other() {
        const NAMESPACE_VARIABLE: &str = "EPOCHWALL_TEST_IN_NAMESPACE";
        let run_command = async |line: &str| run_program("sh", &["-c", line]).await.map(String::from_utf8);
        if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
            if run_command("unshare -rn sh -c 'ip tuntap add a mode tap && tc qdisc add dev a clsact'").await.is_err() {
                return eprintln!("skipped: this user cannot create a TAP with filters in a network namespace");
            }
            let mut command = Command::new("unshare");
            command.arg("-rn").arg(std::env::current_exe().unwrap()).arg("an_uplink_loses_the_filters");
            return assert!(command.env(NAMESPACE_VARIABLE, "1").status().await.unwrap().success());
        }
        run_command("ip tuntap add tap0 mode tap && ip link add veth0 type veth peer name veth1")
            .await
            .unwrap()
            .unwrap();
        for (name, is_guest_side, expected) in
            [("tap0", true, [0, 0]), ("veth0", true, [1, 0]), ("veth1", false, [1, 1])]
        {
            let interface = Interface::inspect(name, &[]).await.unwrap();
            run_filter_batch(&interface.list_guest_filter_commands()).await.unwrap();
            if !is_guest_side {
                run_filter_command(&interface.build_filter_command("egress", "1,6 0 0 0")).await.unwrap();
            }
            interface.delete_stale_filters().await.unwrap();
            for (direction, expected_count) in ["ingress", "egress"].into_iter().zip(expected) {
                let filters = run_command(&format!("tc filter show dev {name} {direction}")).await.unwrap().unwrap();
                assert_eq!(filters.matches("bytecode").count(), expected_count, "{name} {direction}");
            }
        }
    }

    #[test]
    fn only_an_index_without_an_interface_is_deleted() {
        const LOOPBACK_INDEX: u32 = 1;
        assert_eq!([LOOPBACK_INDEX, i32::MAX.cast_unsigned()].map(is_deleted), [false, true]);
    }
}
