//! Follows changes of the TAPs' outbound rate limits, which libvirt makes at a domain's start and in `virsh domiftune`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use epochwall_host_network::{Interface, share_rate_limits};
use rustix::io::Errno;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use tokio::io::Interest;
use tokio::net::UnixDatagram;

use super::isolation;
use super::ports::PortRecord;
use crate::AgentNode;

const RTMGRP_TC: u32 = 8;
const RTM_NEWQDISC: u16 = 36;
const RTM_DELTFILTER: u16 = 45;
const HEADER_LENGTH: usize = 16;

impl AgentNode {
    /// Starts the task at the first call. It first updates the ports that exist.
    pub(super) fn watch_rate_limits(self: &Arc<Self>) -> Result<()> {
        let mut is_watching = self.ports.is_watching_rate_limits.lock();
        if !*is_watching {
            let socket = subscribe_to_changes().context("cannot subscribe to the kernel's changes of tc filters")?;
            let tap_indexes = self.list_tap_indexes();
            tokio::spawn(self.clone().follow_changes(socket, tap_indexes));
            *is_watching = true;
        }
        Ok(())
    }

    fn list_tap_indexes(&self) -> BTreeSet<u32> {
        self.ports
            .get_published_file()
            .ports
            .values()
            .filter_map(|record| Some(record.get_both_indexes()?[0]))
            .collect()
    }

    async fn follow_changes(self: Arc<Self>, socket: UnixDatagram, mut changed_indexes: BTreeSet<u32>) {
        loop {
            for index in changed_indexes {
                let file = self.ports.file.lock().await;
                let mut ports = file.ports.iter();
                let Some((id, record)) = ports.find(|(_, record)| record.interface_indexes[0] == Some(index)) else {
                    continue;
                };
                if let Err(error) = update_rate_limits(record).await {
                    tracing::warn!(port = %id, "cannot apply the TAP's rate limit to the uplink: {error:#}");
                }
            }
            changed_indexes =
                match socket.async_io(Interest::READABLE | Interest::ERROR, || read_changed_indexes(&socket)).await {
                    Ok(indexes) => indexes,
                    // Notifications were lost. The lock waits for a port that is being attached.
                    Err(_) => {
                        drop(self.ports.file.lock().await);
                        self.list_tap_indexes()
                    }
                };
        }
    }
}

async fn update_rate_limits(record: &PortRecord) -> Result<()> {
    let Some((tap, uplink)) = record.spec.tap.as_ref().zip(record.spec.uplink.as_ref()) else { return Ok(()) };
    if record.list_lost_interfaces().is_empty() && isolation::has_program(&Interface::inspect(tap, &[]).await?) {
        share_rate_limits(tap, uplink).await?;
    }
    Ok(())
}

/// The result only provides the readiness of the netlink socket.
fn subscribe_to_changes() -> io::Result<UnixDatagram> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
    rustix::net::bind(&socket, &SocketAddrNetlink::new(0, RTMGRP_TC))?;
    UnixDatagram::from_std(socket.into())
}

/// Empties the socket. Fails with `WouldBlock` if no message has named an interface.
fn read_changed_indexes(socket: &UnixDatagram) -> io::Result<BTreeSet<u32>> {
    let (mut indexes, mut buffer) = (BTreeSet::new(), [0; 8192]);
    loop {
        match rustix::io::read(socket, &mut buffer) {
            Ok(length) => indexes.extend(parse_interface_index(&buffer[..length])),
            Err(Errno::AGAIN) if !indexes.is_empty() => return Ok(indexes),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Reads `struct nlmsghdr` and `struct tcmsg`. The messages of one notification concern one interface.
fn parse_interface_index(message: &[u8]) -> Option<u32> {
    let kind = u16::from_ne_bytes(*message.get(4..)?.first_chunk()?);
    let index = u32::from_ne_bytes(*message.get(HEADER_LENGTH + 4..)?.first_chunk()?);
    (RTM_NEWQDISC..=RTM_DELTFILTER).contains(&kind).then_some(index)
}
