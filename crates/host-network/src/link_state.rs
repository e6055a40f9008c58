//! Reads and changes an interface by its index, which a rename keeps. Every function blocks, and runs no program.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::io::Errno;
use rustix::net::netlink::SOCK_DIAG;

use crate::netlink::{
    NLA_F_NESTED, NLM_F_DUMP, encode_attribute, encode_string, find_attribute, iter_attributes, read_string, read_u32,
    send_request,
};

const RTM_NEWLINK: u16 = 16;
const RTM_GETLINK: u16 = 18;
const RTM_NEWLINKPROP: u16 = 108;
const RTM_DELLINKPROP: u16 = 109;
const IFLA_IFNAME: u16 = 3;
const IFLA_LINK: u16 = 5;
const IFLA_MASTER: u16 = 10;
const IFLA_LINKINFO: u16 = 18;
const IFLA_IFALIAS: u16 = 20;
const IFLA_EXT_MASK: u16 = 29;
const IFLA_LINK_NETNSID: u16 = 37;
const IFLA_PROP_LIST: u16 = 52;
const IFLA_ALT_IFNAME: u16 = 53;
const IFLA_INFO_KIND: u16 = 1;
const IFLA_INFO_DATA: u16 = 2;
const IFLA_INFO_SLAVE_KIND: u16 = 4;
const IFLA_INFO_SLAVE_DATA: u16 = 5;
const IFLA_BR_VLAN_FILTERING: u16 = 7;
const RTEXT_FILTER_SKIP_STATS: u32 = 8;
const IFF_UP: u32 = 0x1;
const IFF_RUNNING: u32 = 0x40;
const IFF_NOARP: u32 = 0x80;
/// Of `struct ifinfomsg`.
const HEADER_LENGTH: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct LinkState {
    pub index: u32,
    pub name: String,
    pub alternative_names: Vec<String>,
    pub is_up: bool,
    pub has_carrier: bool,
    pub master_index: Option<u32>,
    pub(crate) has_arp: bool,
    pub(crate) alias: String,
    /// The other end of a veth pair, if it is in this network namespace.
    pub(crate) peer_index: Option<u32>,
    /// The value of `IFLA_LINKINFO`.
    details: Vec<u8>,
}

fn encode_header(index: u32, flags: u32, changed_flags: u32) -> Vec<u8> {
    [0, index, flags, changed_flags].map(u32::to_ne_bytes).concat()
}

impl LinkState {
    /// Returns `None` if no interface has `index`.
    pub fn read_by_index(index: u32) -> io::Result<Option<Self>> {
        Self::read_link(encode_header(index, 0, 0))
    }

    pub fn read_by_name(name: &str) -> io::Result<Option<Self>> {
        Self::read_link([encode_header(0, 0, 0), encode_string(IFLA_IFNAME, name)].concat())
    }

    fn read_link(mut request: Vec<u8>) -> io::Result<Option<Self>> {
        request.extend(encode_attribute(IFLA_EXT_MASK, &RTEXT_FILTER_SKIP_STATS.to_ne_bytes()));
        match send_request(None, RTM_GETLINK, 0, &request) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NODEV) => Ok(None),
            replies => Ok(Some(replies?.first().and_then(|reply| Self::parse_message(reply)).ok_or(Errno::BADMSG)?)),
        }
    }

    fn parse_message(message: &[u8]) -> Option<Self> {
        let (flags, attributes) = (read_u32(message, 8)?, message.get(HEADER_LENGTH..)?);
        let find_value = |kind| find_attribute(attributes, &[kind]);
        let properties = iter_attributes(find_value(IFLA_PROP_LIST).unwrap_or_default());
        let alternative_names = properties.filter(|&(kind, _)| kind == IFLA_ALT_IFNAME);
        let peer = find_value(IFLA_LINK).filter(|_| find_value(IFLA_LINK_NETNSID).is_none());
        Some(Self {
            index: read_u32(message, 4)?,
            name: read_string(find_value(IFLA_IFNAME)?),
            alternative_names: alternative_names.map(|(_, name)| read_string(name)).collect(),
            is_up: flags & IFF_UP != 0,
            has_carrier: flags & IFF_RUNNING != 0,
            has_arp: flags & IFF_NOARP == 0,
            master_index: find_value(IFLA_MASTER).and_then(|value| read_u32(value, 0)),
            alias: find_value(IFLA_IFALIAS).map(read_string).unwrap_or_default(),
            peer_index: peer.and_then(|value| read_u32(value, 0)),
            details: find_value(IFLA_LINKINFO).unwrap_or_default().to_vec(),
        })
    }

    /// Adds the other end of each veth pair. Returns `None` if any interface may depend on `indexes`, as on a bridge.
    pub fn add_dependent_indexes(mut indexes: BTreeSet<u32>) -> Option<BTreeSet<u32>> {
        for index in indexes.clone() {
            // The members of a deleted bridge have notifications of their own.
            match Self::read_by_index(index).ok()? {
                Some(link) if link.is_bridge() => return None,
                link => indexes.extend(link.and_then(|link| link.peer_index)),
            }
        }
        Some(indexes)
    }

    fn has_detail(&self, kind: u16, value: &str) -> bool {
        find_attribute(&self.details, &[kind]).is_some_and(|actual| read_string(actual) == value)
    }

    pub fn is_tap(&self) -> bool {
        self.has_detail(IFLA_INFO_KIND, "tun")
    }

    /// Whether the kernel's datapath of Open vSwitch has the interface.
    pub fn is_in_kernel_switch(&self) -> bool {
        self.has_detail(IFLA_INFO_SLAVE_KIND, "openvswitch")
    }

    pub(crate) fn is_bridge(&self) -> bool {
        self.has_detail(IFLA_INFO_KIND, "bridge")
    }

    pub(crate) fn has_vlan_filtering(&self) -> bool {
        self.is_bridge() && find_attribute(&self.details, &[IFLA_INFO_DATA, IFLA_BR_VLAN_FILTERING]) == Some(&[1])
    }

    /// Returns the `IFLA_BRPORT` attributes of a member of a Linux bridge.
    pub(crate) fn get_bridge_port_attributes(&self) -> Option<&[u8]> {
        find_attribute(&self.details, &[IFLA_INFO_SLAVE_DATA])
            .filter(|_| self.has_detail(IFLA_INFO_SLAVE_KIND, "bridge"))
    }

    fn change_link(&self, kind: u16, attributes: &[u8]) -> io::Result<()> {
        send_request(None, kind, 0, &[&encode_header(self.index, 0, 0), attributes].concat()).map(drop)
    }

    pub fn set_up(&self, is_up: bool) -> io::Result<()> {
        send_request(None, RTM_NEWLINK, 0, &encode_header(self.index, u32::from(is_up), IFF_UP)).map(drop)
    }

    pub(crate) fn disable_arp(&self) -> io::Result<()> {
        send_request(None, RTM_NEWLINK, 0, &encode_header(self.index, IFF_NOARP, IFF_NOARP)).map(drop)
    }

    pub fn set_master(&self, master_index: Option<u32>) -> io::Result<()> {
        self.change_link(RTM_NEWLINK, &encode_attribute(IFLA_MASTER, &master_index.unwrap_or(0).to_ne_bytes()))
    }

    pub(crate) fn set_alias(&self, alias: &str) -> io::Result<()> {
        self.change_link(RTM_NEWLINK, &encode_attribute(IFLA_IFALIAS, alias.as_bytes()))
    }

    pub(crate) fn set_bridge_port_attributes(&self, attributes: &[u8]) -> io::Result<()> {
        let data = encode_attribute(IFLA_INFO_SLAVE_DATA | NLA_F_NESTED, attributes);
        self.change_link(RTM_NEWLINK, &encode_attribute(IFLA_LINKINFO | NLA_F_NESTED, &data))
    }

    /// The alternative name that says that a port of this network namespace has the interface under its present index.
    pub fn format_port_mark(&self) -> io::Result<String> {
        Ok(format!("epochwall-port-{}-{}", std::fs::metadata("/proc/self/ns/net")?.ino(), self.index))
    }

    pub fn has_port_mark(&self) -> io::Result<bool> {
        Ok(self.alternative_names.contains(&self.format_port_mark()?))
    }

    pub fn set_port_mark(&self, is_present: bool) -> io::Result<()> {
        self.set_alternative_name(&self.format_port_mark()?, is_present)
    }

    /// Adds or deletes the alternative name `name`.
    pub fn set_alternative_name(&self, name: &str, is_present: bool) -> io::Result<()> {
        let list = encode_attribute(IFLA_PROP_LIST | NLA_F_NESTED, &encode_string(IFLA_ALT_IFNAME, name));
        self.change_link(if is_present { RTM_NEWLINKPROP } else { RTM_DELLINKPROP }, &list)
    }
}

/// The indexes of the interfaces that the user-space datapath of Open vSwitch reads.
///
/// Such a member has no master, and the switch's packet socket gets each frame before any filter does. The socket's BPF
/// program tells it from that of a capture, a DHCP client or the agent, without access to the switch's database.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UserSpaceMembers {
    indexes: BTreeSet<u32>,
    /// The interfaces that have any packet socket. `None` if the kernel cannot list those.
    bound_indexes: Option<BTreeSet<u32>>,
}

impl UserSpaceMembers {
    /// Without `CAP_NET_ADMIN` or the kernel's `CONFIG_PACKET_DIAG`, the set is empty.
    pub fn read_sockets() -> io::Result<Self> {
        const SOCK_DIAG_BY_FAMILY: u16 = 20;
        const AF_PACKET: u8 = 17;
        /// `PACKET_SHOW_INFO | PACKET_SHOW_FILTER`.
        const SHOWN_ATTRIBUTES: u32 = 0x21;
        const PACKET_DIAG_INFO: u16 = 0;
        const PACKET_DIAG_FILTER: u16 = 7;
        /// From `netdev_linux_rxq_construct`: accept 65,535 bytes unless the frame is outgoing.
        const SWITCH_PROGRAM: &str = "4,40 0 0 4294963204,21 0 1 4,6 0 0 0,6 0 0 65535";
        let request = [&[AF_PACKET, 0, 0, 0, 0, 0, 0, 0][..], &SHOWN_ATTRIBUTES.to_ne_bytes(), &[0; 8]].concat();
        let sockets = match send_request(Some(SOCK_DIAG), SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, &request) {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::PROTONOSUPPORT)) => {
                return Ok(Self::default());
            }
            result => result?,
        };
        let find_index = |socket: &Vec<u8>| read_u32(find_attribute(socket.get(16..)?, &[PACKET_DIAG_INFO])?, 0);
        let is_switch = |socket: &&Vec<u8>| {
            let program = socket.get(16..).and_then(|attributes| find_attribute(attributes, &[PACKET_DIAG_FILTER]));
            program.is_some_and(|program| crate::filters::format_program(program) == SWITCH_PROGRAM)
        };
        Ok(Self {
            indexes: sockets.iter().filter(is_switch).filter_map(find_index).collect(),
            bound_indexes: Some(sockets.iter().filter_map(find_index).collect()),
        })
    }

    pub fn contains_interface(&self, index: u32) -> bool {
        self.indexes.contains(&index)
    }

    /// Whether it is certain that no switch in user space reads the interface.
    pub(crate) fn excludes_interface(&self, index: u32) -> bool {
        self.bound_indexes.as_ref().is_some_and(|indexes| !indexes.contains(&index))
    }
}
