//! The host's own stack gets the frames of an uplink's peer whose bridge is deleted. These settings make it ignore them: an
//! interface without an address fails every check of the reverse path. A bridge reads none of them. Every function blocks.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::LinkState;

/// Returns the file of each setting that is 0. An interface that lacks a protocol has no such file.
fn list_cleared_settings(peer: &LinkState) -> impl Iterator<Item = PathBuf> {
    [("ipv4", "rp_filter"), ("ipv6", "disable_ipv6")]
        .map(|(family, setting)| Path::new("/proc/sys/net").join(family).join("conf").join(&peer.name).join(setting))
        .into_iter()
        .filter(|path| fs::read(path).is_ok_and(|value| value.trim_ascii() == b"0"))
}

pub(crate) fn has_host_protocols(peer: &LinkState) -> bool {
    peer.has_arp || list_cleared_settings(peer).next().is_some()
}

pub(crate) fn disable_host_protocols(peer: &LinkState) -> Result<()> {
    if peer.has_arp {
        peer.disable_arp().with_context(|| format!("cannot disable ARP on {}", peer.name))?;
    }
    list_cleared_settings(peer).try_for_each(|path| match fs::write(&path, "1") {
        // The interface was deleted, or a container has a read-only /proc/sys.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ReadOnlyFilesystem) => Ok(()),
        result => result.with_context(|| format!("cannot write {}", path.display())),
    })
}
