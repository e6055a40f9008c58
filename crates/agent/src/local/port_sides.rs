//! Resolves the two sides of a port's specification, and opens their devices.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use epochwall_client::local::PortSpec;
use epochwall_datapath::{AGENT_MARK, KernelDevice, PortDevice, PortDevices, VhostUserDevice, VhostUserFrontEnd};
use epochwall_host_network::{FilterCommand, Interface, list_links, run_filter_command, share_rate_limits};
use socket2::SockRef;

use super::isolation;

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
        if let Some(path) = guest_socket
            .filter(|&path| uplink_socket.or(server_socket).is_some_and(|other| is_same_socket(path, other)))
        {
            bail!("vhost_user and uplink_vhost_user are both {}", path.display());
        }
        if let Some(tap) = sides.guest.get_interface() {
            tap.require_unused().context("the agent must be the only path to the VM")?;
        }
        if let Some(uplink) = sides.uplink.get_interface().filter(|uplink| !uplink.is_tap()) {
            uplink.require_unused().context("an uplink serves one VM alone")?;
        }
        Ok(sides)
    }

    /// Skips `known_indexes`: an upper interface or an address of link scope that appears later must not keep a port from returning.
    pub async fn require_no_host_traffic(&self, known_indexes: [Option<u32>; 2]) -> Result<()> {
        let uplink = self.uplink.get_interface().filter(|uplink| !uplink.is_tap());
        let interfaces = self.guest.get_interface().into_iter().chain(uplink);
        let filtered = Vec::from_iter(interfaces.filter(|interface| !known_indexes.contains(&Some(interface.ifindex))));
        let links = if filtered.is_empty() { Vec::new() } else { list_links().await? };
        filtered.into_iter().try_for_each(|interface| {
            interface.require_no_ipv4_address()?;
            interface.require_no_upper_interface(&links)
        })
    }

    pub async fn describe_exposure(&self) -> Result<Option<String>> {
        match self.guest.get_interface().filter(|tap| !isolation::has_program(tap)) {
            Some(tap) => tap.describe_exposure().await,
            None => Ok(None),
        }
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

    /// Returns the commands that renew the filters of a port that was attached.
    pub fn list_filter_commands(&self) -> impl Iterator<Item = FilterCommand> {
        let guest = self.guest.get_interface().filter(|guest| !isolation::has_program(guest));
        let uplink_commands = self.uplink.get_interface().map(Interface::list_uplink_filter_commands);
        guest.map(Interface::list_guest_filter_commands).into_iter().chain(uplink_commands).flatten()
    }

    /// A TAP admits a rate limit only if the uplink can apply it. With `tc` filters, the kernel refuses the limit's qdisc.
    pub async fn install_filters(&self) -> Result<()> {
        let (guest, uplink) = (self.guest.get_interface(), self.uplink.get_interface());
        let mut commands = uplink.map(Interface::list_uplink_filter_commands).unwrap_or_default();
        let mut limited_sides = guest.zip(uplink).filter(|(guest, uplink)| guest.is_tap() && !uplink.is_tap());
        if let Some(guest) = guest
            && (limited_sides.is_none() || !isolation::install_program(guest).await?)
        {
            limited_sides = None;
            commands.splice(0..0, guest.list_guest_filter_commands());
        }
        for command in commands {
            run_filter_command(&command).await?;
        }
        if let Some(uplink) = uplink {
            isolation::remove_programs(uplink).await?;
            uplink.delete_stale_filters().await?;
        }
        match limited_sides {
            Some((tap, uplink)) => share_rate_limits(&tap.ifname, &uplink.ifname).await,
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
pub(super) fn is_same_socket(first: &Path, second: &Path) -> bool {
    let [first_inode, second_inode] =
        [first, second].map(|path| fs::metadata(path).map(|file| (file.dev(), file.ino())));
    match (first_inode, second_inode) {
        (Ok(first_inode), Ok(second_inode)) => first == second || first_inode == second_inode,
        _ => resolve_links(first) == resolve_links(second),
    }
}

/// Unlike `fs::canonicalize`, this accepts a path whose last target is missing.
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
