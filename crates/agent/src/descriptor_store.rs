//! Keeps a reference to each packet socket and each flow cache in systemd's file descriptor store. Without systemd it does nothing.
//!
//! The last close of a packet socket waits for an RCU grace period, about 30 ms. A process that holds the last reference
//! to each of its sockets therefore needs over a second to exit, and its successor cannot start until then.
//!
//! Without the descriptor of a flow cache, the next process needs `CAP_SYS_ADMIN` to continue it.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};

use epochwall_datapath::{DeviceKind, KernelDevice, PortDevice, PortDevices, PortId, compute_stable_hash};
use sd_notify::NotifyState;

/// systemd passes all names in one variable of at most 128 KiB (`execve(2)`), and the unit stores up to 4,096 descriptors.
const MAX_NAME_LENGTH: usize = 30;
/// Of the names that an agent of release 0.4 has stored before a reload.
const FORMER_NAME_LENGTH: usize = 255;

/// Followed by the id of a BPF map. No port's name has a space.
const MAP_NAME_PREFIX: &str = "flow cache ";

fn shorten_name(port: &str, max_length: usize) -> String {
    if port.len() <= max_length {
        return port.to_owned();
    }
    format!("{port:.*}#{:016x}", max_length - 17, compute_stable_hash(port.as_bytes()))
}

/// Replaces the stored sockets of `port`. A TAP is not stored, because the next process could not open it then.
pub(crate) fn store_sockets(port: &PortId, PortDevices { guest, uplink }: &PortDevices) {
    let name = shorten_name(&port.to_string(), MAX_NAME_LENGTH);
    remove_sockets(&port.to_string());
    let sockets = [guest, uplink].into_iter().filter_map(|device| match device {
        PortDevice::Kernel(KernelDevice { kind: DeviceKind::PacketSocket, descriptor, .. }) => Some(descriptor.as_fd()),
        _ => None,
    });
    // Otherwise systemd would drop a socket whose interface goes down.
    let message = [NotifyState::FdStore, NotifyState::FdName(&name), NotifyState::Custom("FDPOLL=0")];
    let sockets: Vec<_> = sockets.collect();
    if !sockets.is_empty()
        && let Err(error) = sd_notify::notify_with_fds(&message, &sockets)
    {
        tracing::warn!(%port, %error, "cannot pass the port's sockets to systemd");
    }
}

pub(crate) fn remove_sockets(port: &str) {
    for name in BTreeSet::from([MAX_NAME_LENGTH, FORMER_NAME_LENGTH].map(|length| shorten_name(port, length))) {
        if let Err(error) = sd_notify::notify(&[NotifyState::FdStoreRemove, NotifyState::FdName(&name)]) {
            tracing::warn!(port, %error, "cannot remove the port's sockets from systemd");
        }
    }
}

pub(crate) fn store_map(map_id: u32, descriptor: BorrowedFd<'_>) {
    let name = format!("{MAP_NAME_PREFIX}{map_id}");
    let message = [NotifyState::FdStore, NotifyState::FdName(&name), NotifyState::Custom("FDPOLL=0")];
    if let Err(error) = sd_notify::notify_with_fds(&message, &[descriptor]) {
        tracing::warn!(map_id, %error, "cannot pass a flow cache to systemd");
    }
}

pub(crate) fn remove_map(map_id: u32) {
    remove_sockets(&format!("{MAP_NAME_PREFIX}{map_id}"));
}

/// Returns copies of the descriptors of flow caches that an earlier process stored. They stay in the store.
#[allow(unsafe_code)]
pub(crate) fn list_inherited_maps() -> Vec<OwnedFd> {
    if ARE_DISCARDED.is_completed() {
        return Vec::new();
    }
    let inherited = sd_notify::listen_fds_with_names().into_iter().flatten();
    // SAFETY: systemd passed the descriptor to this process, and `discard_inherited_sockets` has not closed it.
    let copy_descriptor = |(descriptor, _)| unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned().ok();
    inherited.filter(|(_, name)| name.starts_with(MAP_NAME_PREFIX)).filter_map(copy_descriptor).collect()
}

static ARE_DISCARDED: std::sync::Once = std::sync::Once::new();

/// Discards the sockets that an earlier process stored. Call this before storing any, and before running a program.
#[allow(unsafe_code)]
pub(crate) fn discard_inherited_sockets() {
    ARE_DISCARDED.call_once(|| match sd_notify::listen_fds_with_names() {
        Ok(inherited) => {
            let adopt_socket = |(descriptor, port): (_, String)| {
                if !port.starts_with(MAP_NAME_PREFIX) {
                    remove_sockets(&port);
                }
                // SAFETY: systemd passed the descriptor to this process, and nothing else takes ownership of it.
                unsafe { OwnedFd::from_raw_fd(descriptor) }
            };
            close_on_thread(inherited.map(adopt_socket).collect());
        }
        // A successor inherits its predecessor's environment, with the names but without the descriptors.
        Err(error) => tracing::debug!(%error, "systemd passed no usable descriptors"),
    });
}

/// If no thread can start, the calling thread closes `descriptors`.
pub(crate) fn close_on_thread(descriptors: Vec<OwnedFd>) {
    if !descriptors.is_empty() {
        let _ = std::thread::Builder::new().name("socket-closer".into()).spawn(move || drop(descriptors));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_ports_have_distinct_names_that_systemd_accepts() {
        let [first, second] = ["a", "b"].map(|nic| shorten_name(&format!("{:v<128}/{nic:n>128}", ""), MAX_NAME_LENGTH));
        assert_ne!(first, second);
        assert_eq!(first, shorten_name(&first, MAX_NAME_LENGTH));
        assert!("LISTEN_FDNAMES=".len() + 4096 * (first.len() + 1) <= 128 << 10);
    }
}
