//! Resolves the two sides of a port's specification, and opens their devices.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use epochwall_client::local::PortSpec;
use epochwall_datapath::{
    AGENT_MARK, KernelDevice, PortDevice, PortDevices, PortId, VhostUserDevice, VhostUserFrontEnd,
};
use epochwall_host_network::{
    Interface, LinkState, RateLimits, UserSpaceMembers, is_plugged_pair, list_links, run_blocking,
};
use socket2::SockRef;

use super::isolation::IsolatedLink;
use super::port_defects::{GUEST_SIDE, UPLINK_SIDE};
use crate::AgentNode;

/// As many as the kernel follows.
const MAX_SYMBOLIC_LINKS: usize = 40;

#[derive(Clone)]
enum Side {
    Interface(Box<Interface>),
    Socket(PathBuf),
    Server { path: PathBuf, pair_count: usize },
}

#[derive(Clone)]
pub(super) struct PortSides {
    guest: Side,
    uplink: Side,
}

impl Side {
    /// `fields` names `interface` and `socket` in the specification.
    async fn inspect(
        interface: Option<&str>,
        socket: Option<&Path>,
        fields: &str,
        known: &[Interface],
    ) -> Result<Self> {
        match (interface, socket) {
            (Some(name), None) => Interface::inspect(name, known).await.map(Box::new).map(Self::Interface),
            (None, Some(path)) => Ok(Self::Socket(path.to_owned())),
            _ => bail!("give exactly one of {fields}"),
        }
    }

    fn get_interface(&self) -> Option<&Interface> {
        if let Self::Interface(interface) = self { Some(interface) } else { None }
    }

    fn open_device(&self, open_interface: fn(&Interface) -> Result<KernelDevice>) -> Result<PortDevice> {
        Ok(match self {
            Self::Interface(interface) => open_interface(interface)?.into(),
            Self::Socket(path) => VhostUserDevice::new(path.clone())?.into(),
            Self::Server { path, pair_count } => VhostUserFrontEnd::listen(path.clone(), *pair_count)?.into(),
        })
    }
}

impl PortSides {
    /// Runs `ip` for each interface that `known` lacks.
    pub async fn inspect(spec: &PortSpec, known: &[Interface]) -> Result<Self> {
        let [tap, uplink] = [&spec.tap, &spec.uplink].map(Option::as_deref);
        let [guest_socket, uplink_socket, server_socket] =
            [&spec.vhost_user, &spec.uplink_vhost_user, &spec.uplink_vhost_user_server].map(Option::as_deref);
        ensure!(
            spec.uplink_queues.is_none() || server_socket.is_some(),
            "uplink_queues needs uplink_vhost_user_server"
        );
        let sides = Self {
            guest: Side::inspect(tap, guest_socket, "tap and vhost_user", known).await?,
            uplink: match server_socket {
                Some(path) => {
                    ensure!(
                        uplink.is_none() && uplink_socket.is_none(),
                        "uplink_vhost_user_server excludes any other uplink"
                    );
                    Side::Server { path: path.to_owned(), pair_count: spec.uplink_queues.unwrap_or(1) }
                }
                None => Side::inspect(uplink, uplink_socket, "uplink and uplink_vhost_user", known).await?,
            },
        };
        if let [Some(tap_index), Some(uplink_index)] = sides.get_interface_indexes() {
            ensure!(tap_index != uplink_index, "tap and uplink are both {}", tap.unwrap_or_default());
        }
        if let Some((path, other_path)) = guest_socket.zip(uplink_socket.or(server_socket)) {
            let [first, second] = [path, other_path].map(Path::to_owned);
            let is_same = run_blocking(move || is_same_socket(&first, &second)).await;
            ensure!(!is_same, "vhost_user and uplink_vhost_user are both {}", path.display());
        }
        Ok(sides)
    }

    /// Refuses an interface that the host or a bridge uses, and a rate limit that the port would end. It skips
    /// `known_indexes`: they have their filters, so nothing that appears on them later may keep a port from returning.
    ///
    /// `port plug` takes the guest's side off its bridge only after the attachment, and sets `accepts_member` for that.
    pub async fn require_unused(&self, known_indexes: [Option<u32>; 2], accepts_member: bool) -> Result<()> {
        let is_new = |interface: &&Interface| !known_indexes.contains(&Some(interface.ifindex));
        let filtered_uplink = self.uplink.get_interface().filter(|uplink| !uplink.is_tap());
        let (guest, uplink) = (self.guest.get_interface().filter(is_new), filtered_uplink.filter(is_new));
        if let Some(guest) = guest {
            let require_only_path = async {
                if !accepts_member {
                    guest.require_no_master()?;
                    ensure!(
                        !self.is_guest_member().await?,
                        "interface {} belongs to a bridge of Open vSwitch",
                        guest.ifname
                    );
                }
                guest.require_no_routable_address()
            };
            require_only_path.await.context("the agent must be the only path to the VM")?;
            RateLimits::read_filters(&guest.read_state().await?)
                .await?
                .require_limits_kept(filtered_uplink.is_some())?;
        }
        if let Some(uplink) = uplink {
            uplink
                .require_no_master()
                .and(uplink.require_no_routable_address())
                .context("an uplink serves one VM alone")?;
        }
        let links = if guest.or(uplink).is_none() { Vec::new() } else { list_links().await? };
        guest.into_iter().chain(uplink).try_for_each(|interface| {
            interface.require_no_ipv4_address()?;
            interface.require_no_upper_interface(&links)
        })
    }

    /// Whether the guest's side is in a bridge of any kind.
    pub async fn is_guest_member(&self) -> Result<bool> {
        let Some(guest) = self.guest.get_interface() else { return Ok(false) };
        let members = run_blocking(UserSpaceMembers::read_sockets).await?;
        Ok(guest.require_no_master().is_err() || members.contains_interface(guest.ifindex))
    }

    pub async fn read_links(&self) -> Result<[Option<LinkState>; 2]> {
        let mut links = [None, None];
        for (link, side) in links.iter_mut().zip([&self.guest, &self.uplink]) {
            if let Some(interface) = side.get_interface() {
                *link = Some(interface.read_state().await?);
            }
        }
        Ok(links)
    }

    pub fn get_interface_indexes(&self) -> [Option<u32>; 2] {
        [&self.guest, &self.uplink].map(|side| Some(side.get_interface()?.ifindex))
    }

    /// Runs on another thread, because a failure closes the first device, which takes tens of milliseconds.
    pub async fn open_devices(&self) -> Result<PortDevices> {
        let Self { guest, uplink } = self.clone();
        let open_both = move || {
            let guest = guest.open_device(open_as_guest)?;
            Ok(PortDevices { guest, uplink: uplink.open_device(open_as_uplink)? })
        };
        tokio::task::spawn_blocking(open_both).await?
    }
}

impl AgentNode {
    /// Whether `port plug` has created the port's `uplink`.
    pub(super) fn is_plugged_port(&self, id: &PortId, uplink: &str) -> bool {
        is_plugged_pair(&self.endpoint.get_identity().id, &id.vm, id.nic.as_ref(), uplink)
    }

    /// Isolates both `links`, or only `selected_side`.
    ///
    /// The guest's side admits libvirt's `ingress` qdisc only with the program, so it gets that if the uplink can apply the limit.
    pub(super) async fn install_isolation(
        &self,
        id: &PortId,
        [guest, uplink]: [Option<LinkState>; 2],
        selected_side: Option<usize>,
    ) -> Result<()> {
        let prefers_program = guest.as_ref().zip(uplink.as_ref()).is_some_and(|(guest, uplink)| {
            guest.is_tap() && !uplink.is_tap() || self.is_plugged_port(id, &uplink.name)
        });
        if let Some(link) = guest.filter(|_| selected_side != Some(UPLINK_SIDE)) {
            IsolatedLink::new(link, true, self.list_cache_program_ids()).install_isolation(prefers_program).await?;
        }
        match uplink.filter(|_| selected_side != Some(GUEST_SIDE)) {
            Some(link) => {
                IsolatedLink::new(link, false, self.list_cache_program_ids()).install_uplink_isolation().await
            }
            None => Ok(()),
        }
    }
}

fn open_as_guest(interface: &Interface) -> Result<KernelDevice> {
    let device = KernelDevice::open_interface(&interface.ifname).map_err(describe_error)?;
    SockRef::from(&device.descriptor).set_mark(AGENT_MARK).map_err(describe_error)?;
    Ok(device)
}

fn open_as_uplink(interface: &Interface) -> Result<KernelDevice> {
    let open_device = if interface.is_tap() { KernelDevice::open_tap } else { KernelDevice::open_interface };
    open_device(&interface.ifname).map_err(describe_error)
}

fn describe_error(error: io::Error) -> anyhow::Error {
    let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
    anyhow::anyhow!("{error}{}", if is_denied { "; the agent needs CAP_NET_RAW and CAP_NET_ADMIN" } else { "" })
}

/// Whether two paths lead to one socket, which need not exist yet.
#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
pub(super) fn is_same_socket(first: &Path, second: &Path) -> bool {
    let [first_inode, second_inode] =
        [first, second].map(|path| fs::metadata(path).map(|file| (file.dev(), file.ino())));
    match (first_inode, second_inode) {
        (Ok(first_inode), Ok(second_inode)) => first == second || first_inode == second_inode,
        _ => resolve_links(first) == resolve_links(second),
    }
}

/// Unlike `fs::canonicalize`, this accepts a path whose last target is missing.
#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
fn resolve_links(path: &Path) -> PathBuf {
    let follow_link = |path: &PathBuf| Some(path.parent()?.join(fs::read_link(path).ok()?));
    let targets = std::iter::successors(Some(path.to_owned()), follow_link);
    let target = targets.take(MAX_SYMBOLIC_LINKS).last().unwrap_or_default();
    let resolve_directory = || Some(target.parent()?.canonicalize().ok()?.join(target.file_name()?));
    resolve_directory().unwrap_or(target)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[tokio::test]
    async fn one_socket_is_refused_as_both_sides_through_any_link() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        symlink("socket", get_path("alias")).unwrap();
        symlink(".", get_path("directory")).unwrap();
        let is_refused = async |name| {
            let spec = serde_json::json!({"vhost_user": get_path("socket"), "uplink_vhost_user": get_path(name)});
            PortSides::inspect(&serde_json::from_value(spec).unwrap(), &[]).await.is_err()
        };
        assert!(is_refused("alias").await && is_refused("directory/socket").await && !is_refused("other").await);
        ["socket", "other"].into_iter().for_each(|name| fs::write(get_path(name), []).unwrap());
        fs::hard_link(get_path("socket"), get_path("copy")).unwrap();
        assert!(is_refused("alias").await && is_refused("copy").await && !is_refused("other").await);
    }
}
