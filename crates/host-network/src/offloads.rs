//! Turns off the offloads of an uplink's peer that the agent's packet socket cannot receive, so the kernel completes them.

use std::io;

use rustix::io::Errno;
use rustix::net::netlink::GENERIC;

use crate::netlink::{NLA_F_NESTED, encode_attribute, encode_string, find_attribute, read_u16, send_request};

const GENL_ID_CTRL: u16 = 16;
const CTRL_CMD_GETFAMILY: u8 = 3;
const CTRL_ATTR_FAMILY_ID: u16 = 1;
const CTRL_ATTR_FAMILY_NAME: u16 = 2;
const ETHTOOL_MSG_FEATURES_SET: u8 = 12;
const ETHTOOL_A_FEATURES_HEADER: u16 = 1;
const ETHTOOL_A_FEATURES_WANTED: u16 = 3;
const ETHTOOL_A_HEADER_DEV_INDEX: u16 = 1;
const ETHTOOL_A_BITSET_BITS: u16 = 3;
const ETHTOOL_A_BITSET_BITS_BIT: u16 = 1;
const ETHTOOL_A_BITSET_BIT_NAME: u16 = 2;

/// A virtio header cannot describe SCTP's offloads, or the frames that `rx-gro-list` has merged. It describes UDP segmentation from Linux 6.2.
fn list_unsupported_features(kernel_release: &str) -> Vec<&'static str> {
    let version = Vec::from_iter(kernel_release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()));
    let udp_features = ["tx-udp-segmentation"].into_iter().filter(|_| version[..] < [6, 2][..]);
    ["tx-checksum-sctp", "tx-sctp-segmentation", "tx-gso-list"].into_iter().chain(udp_features).collect()
}

/// Blocks. It does nothing before Linux 5.7, whose ethtool has no netlink interface.
pub(crate) fn disable_unsupported_offloads(interface_index: u32) -> io::Result<()> {
    let request = [vec![CTRL_CMD_GETFAMILY, 1, 0, 0], encode_string(CTRL_ATTR_FAMILY_NAME, "ethtool")].concat();
    let replies = match send_request(Some(GENERIC), GENL_ID_CTRL, 0, &request) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let family =
        replies.first().and_then(|reply| read_u16(find_attribute(reply.get(4..)?, &[CTRL_ATTR_FAMILY_ID])?, 0));
    let nest_attributes = |kind: u16, attributes: &[u8]| encode_attribute(kind | NLA_F_NESTED, attributes);
    // A bit that is listed without a value is cleared.
    let encode_bit = |name| nest_attributes(ETHTOOL_A_BITSET_BITS_BIT, &encode_string(ETHTOOL_A_BITSET_BIT_NAME, name));
    let features = list_unsupported_features(&rustix::system::uname().release().to_string_lossy());
    let bits = Vec::from_iter(features.into_iter().flat_map(encode_bit));
    let header = encode_attribute(ETHTOOL_A_HEADER_DEV_INDEX, &interface_index.to_ne_bytes());
    let request = [
        vec![ETHTOOL_MSG_FEATURES_SET, 1, 0, 0],
        nest_attributes(ETHTOOL_A_FEATURES_HEADER, &header),
        nest_attributes(ETHTOOL_A_FEATURES_WANTED, &nest_attributes(ETHTOOL_A_BITSET_BITS, &bits)),
    ];
    send_request(Some(GENERIC), family.ok_or(Errno::BADMSG)?, 0, &request.concat()).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn udp_segmentation_stays_on_from_linux_6_2() {
        let is_disabled = |release| list_unsupported_features(release).contains(&"tx-udp-segmentation");
        let releases = ["5.15.0", "6.1.0-37-amd64", "6.2.0", "6.12.43+deb12-amd64", "7.0"];
        assert_eq!(releases.map(is_disabled), [true, true, false, false, false]);
    }
}
