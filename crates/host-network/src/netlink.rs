//! Requests and notifications of netlink(7). A request blocks while another process holds the kernel's RTNL lock.

use std::collections::BTreeSet;
use std::io;

use rustix::io::Errno;
use rustix::net::netlink::{self, SocketAddrNetlink};
use rustix::net::{AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};
use tokio::io::Interest;
use tokio::net::UnixDatagram;

const HEADER_LENGTH: usize = 16;
/// The kernel's messages of a dump have at most 32 KiB.
const BUFFER_LENGTH: usize = 1 << 16;
const NLMSG_ERROR: u16 = 2;
const NLMSG_DONE: u16 = 3;
const NLM_F_REQUEST: u16 = 1;
const NLM_F_ACK: u16 = 4;
pub(crate) const NLM_F_DUMP: u16 = 0x300;
pub(crate) const NLA_F_NESTED: u16 = 1 << 15;
const NLA_TYPE_MASK: u16 = (1 << 14) - 1;
const RTMGRP_LINK: u32 = 0x1;
const RTMGRP_TC: u32 = 0x8;
const RTMGRP_IPV4_IFADDR: u32 = 0x10;
const RTMGRP_IPV6_IFADDR: u32 = 0x100;
/// Announces that IPv6 was enabled on an interface.
const RTMGRP_IPV6_IFINFO: u32 = 0x800;
const RTNLGRP_IPV4_NETCONF: u32 = 24;
const NFNLGRP_NFTABLES: u32 = 7;
const RTM_NEWQDISC: u16 = 36;
const RTM_DELTFILTER: u16 = 45;
const RTM_NEWNETCONF: u16 = 80;
const RTM_DELNETCONF: u16 = 81;

pub(crate) fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub(crate) fn read_string(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes.split(|&byte| byte == 0).next().unwrap_or_default()).into_owned()
}

/// Returns the type and the value of each attribute in `bytes`.
pub(crate) fn iter_attributes(mut bytes: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let length = usize::from(read_u16(bytes, 0)?);
        let attribute = (read_u16(bytes, 2)? & NLA_TYPE_MASK, bytes.get(4..length)?);
        bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some(attribute)
    })
}

/// Follows `path`, which has the type of one attribute for each level of nesting.
pub(crate) fn find_attribute<'a>(bytes: &'a [u8], path: &[u16]) -> Option<&'a [u8]> {
    path.iter().try_fold(bytes, |bytes, &kind| Some(iter_attributes(bytes).find(|(other, _)| *other == kind)?.1))
}

pub(crate) fn encode_attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let length = u16::try_from(4 + value.len()).expect("an attribute has less than 64 KiB");
    let mut bytes = [&length.to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

pub(crate) fn encode_string(kind: u16, text: &str) -> Vec<u8> {
    encode_attribute(kind, &[text.as_bytes(), &[0]].concat())
}

/// Returns the payload of each reply. A `protocol` of `None` is rtnetlink(7).
pub(crate) fn send_request(
    protocol: Option<Protocol>,
    kind: u16,
    flags: u16,
    payload: &[u8],
) -> io::Result<Vec<Vec<u8>>> {
    let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, protocol)?;
    let length = u32::try_from(HEADER_LENGTH + payload.len()).map_err(io::Error::other)?;
    let flags = flags | NLM_F_REQUEST | NLM_F_ACK;
    let request = [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], payload].concat();
    rustix::io::retry_on_intr(|| rustix::net::send(&socket, &request, SendFlags::empty()))?;
    let (mut replies, mut buffer) = (Vec::new(), Box::<[u8]>::new_uninit_slice(BUFFER_LENGTH));
    loop {
        let mut messages: &[u8] = match rustix::net::recv(&socket, &mut buffer[..], RecvFlags::TRUNC) {
            Ok(((messages, _), length)) if length == messages.len() => messages,
            Ok(_) => return Err(Errno::MSGSIZE.into()),
            Err(Errno::INTR) => continue,
            Err(error) => return Err(error.into()),
        };
        while let Some((length, kind)) = read_u32(messages, 0).zip(read_u16(messages, 4)) {
            let payload = messages.get(HEADER_LENGTH..length as usize).ok_or(Errno::BADMSG)?;
            if kind == NLMSG_ERROR || kind == NLMSG_DONE {
                return match read_u32(payload, 0).unwrap_or(0).cast_signed() {
                    0.. => Ok(replies),
                    code => Err(io::Error::from_raw_os_error(-code)),
                };
            }
            replies.push(payload.to_vec());
            messages = messages.get((length as usize).next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

/// Runs `function` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// The interfaces that notifications have named.
#[derive(Default)]
pub struct InterfaceChanges {
    pub indexes: BTreeSet<u32>,
    /// Those whose `tc` filters have changed.
    pub filter_indexes: BTreeSet<u32>,
}

/// The kernel's notifications of one class of changes. `UnixDatagram` only provides the socket's readiness.
pub struct ChangeSubscription(UnixDatagram);

impl ChangeSubscription {
    /// Subscribes to changes of interfaces, of their `tc` filters, and of their `rp_filter` and `disable_ipv6`.
    pub fn subscribe_to_filters() -> io::Result<Self> {
        Self::subscribe_to_groups(None, RTMGRP_LINK | RTMGRP_TC | RTMGRP_IPV6_IFINFO | 1 << (RTNLGRP_IPV4_NETCONF - 1))
    }

    /// Subscribes to changes of interfaces and of their addresses.
    pub fn subscribe_to_addresses() -> io::Result<Self> {
        Self::subscribe_to_groups(None, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR)
    }

    pub fn subscribe_to_nftables() -> io::Result<Self> {
        Self::subscribe_to_groups(Some(netlink::NETFILTER), 1 << (NFNLGRP_NFTABLES - 1))
    }

    fn subscribe_to_groups(protocol: Option<Protocol>, groups: u32) -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, protocol)?;
        rustix::net::bind(&socket, &SocketAddrNetlink::new(0, groups))?;
        UnixDatagram::from_std(socket.into()).map(Self)
    }

    /// Waits for a notification, and takes all queued ones. Returns `None` if notifications were lost.
    pub async fn wait_for_changes(&self) -> Option<InterfaceChanges> {
        const MAX_MESSAGE_COUNT: usize = 1024;
        let read_messages = || {
            // The rest of a longer message is discarded.
            let (mut changes, mut buffer) = (InterfaceChanges::default(), [0; HEADER_LENGTH + 12]);
            for message_count in 0..MAX_MESSAGE_COUNT {
                match rustix::io::read(&self.0, &mut buffer) {
                    Ok(length) => changes.add_message(&buffer[..length]),
                    Err(Errno::AGAIN) if message_count > 0 => break,
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(changes)
        };
        self.0.async_io(Interest::READABLE | Interest::ERROR, read_messages).await.ok()
    }
}

impl InterfaceChanges {
    /// `struct ifinfomsg` and `struct tcmsg` have the index at one offset, and `struct netconfmsg` in its first attribute.
    /// The messages of a notification concern one interface.
    fn add_message(&mut self, message: &[u8]) {
        let Some(kind) = read_u16(message, 4) else { return };
        let offset = if matches!(kind, RTM_NEWNETCONF | RTM_DELNETCONF) { 8 } else { 4 };
        // A negative index stands for the settings `all` and `default`.
        let index = read_u32(message, HEADER_LENGTH + offset).filter(|index| index.cast_signed() > 0);
        let Some(index) = index else { return };
        self.indexes.insert(index);
        self.filter_indexes.extend((RTM_NEWQDISC..=RTM_DELTFILTER).contains(&kind).then_some(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nested_attribute_is_found_after_padding_and_a_malformed_one_ends_the_list() {
        let nested = encode_attribute(2 | NLA_F_NESTED, &[encode_string(1, "ab"), encode_string(3, "c")].concat());
        let bytes = [encode_attribute(1, &[7]), nested].concat();
        assert_eq!(find_attribute(&bytes, &[2, 3]).map(read_string).as_deref(), Some("c"));
        assert_eq!(iter_attributes(&bytes[..bytes.len() - 1]).count(), 1);
        assert_eq!(iter_attributes(&[0; 8]).count(), 0);
    }
}
