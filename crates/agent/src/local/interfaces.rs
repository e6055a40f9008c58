//! Inspects a port's interfaces, and disconnects them from the host's own network stack.
//!
//! A packet socket only copies frames. Without these filters the host would also receive, answer and route what a VM
//! sends, and could send to the VM, whatever the gate says and even while no agent runs.

use std::io;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use epochwall_datapath::KernelDevice;
use serde::Deserialize;
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

/// Marks the frames that the agent sends to a VM.
const AGENT_MARK: u32 = 0x4557_4c4c;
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
    #[serde(default)]
    linkinfo: LinkInfo,
    addr_info: Vec<Address>,
}

#[derive(Clone, Default, Deserialize)]
struct LinkInfo {
    info_kind: Option<String>,
}

#[derive(Clone, Deserialize)]
struct Address {
    local: String,
    scope: String,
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
        serde_json::from_slice(&output).context("cannot parse the output of `ip`")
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
        // Returns TC_ACT_OK for a frame with the agent's mark, and TC_ACT_SHOT for any other.
        let program = format!("4,32 0 0 {MARK_OFFSET},21 0 1 {AGENT_MARK},6 0 0 0,6 0 0 2");
        [self.list_ingress_commands(), vec![self.build_filter_command("egress", &program)]].concat()
    }

    pub fn list_uplink_filter_commands(&self) -> Vec<FilterCommand> {
        if self.is_tap() { Vec::new() } else { self.list_ingress_commands() }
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
    fn only_an_index_without_an_interface_is_deleted() {
        const LOOPBACK_INDEX: u32 = 1;
        assert_eq!([LOOPBACK_INDEX, i32::MAX.cast_unsigned()].map(is_deleted), [false, true]);
    }
}
