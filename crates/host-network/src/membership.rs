//! The membership of a plugged uplink's peer in its bridge. Every function blocks.
//!
//! The kernel forgets a member's bridge and flags when a Linux bridge is deleted. The peer's alias keeps them, for the agent to
//! restore.

use anyhow::{Context, Result, bail, ensure};

use crate::host_protocols::{disable_host_protocols, has_host_protocols};
use crate::names::{ALIAS_PREFIX, InterfaceNames};
use crate::netlink::{encode_attribute, find_attribute};
use crate::{LinkState, UserSpaceMembers};

/// The name, the `IFLA_BRPORT` type and the default of each flag that affects which frames a member gets or may send.
const FLAGS: [(&str, u16, u8); 14] = [
    ("hairpin", 4, 0),
    ("guard", 5, 0),
    ("root_block", 6, 0),
    ("fastleave", 7, 0),
    ("learning", 8, 1),
    ("flood", 9, 1),
    ("proxy_arp", 10, 0),
    ("mcast_router", 25, 1),
    ("mcast_flood", 27, 1),
    ("mcast_to_unicast", 28, 0),
    ("bcast_flood", 30, 1),
    ("neigh_suppress", 32, 0),
    ("isolated", 33, 0),
    ("locked", 39, 0),
];
/// Stands in the alias for VLANs and static addresses, which it cannot hold.
const INCOMPLETE_WORD: &str = "incomplete";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    bridge: String,
    /// Those that differ from the default, as an index of [`FLAGS`] and a value.
    flags: Vec<(usize, u8)>,
    /// The member depends on VLANs or on static entries of the forwarding database.
    is_incomplete: bool,
}

impl Membership {
    pub(crate) fn new(bridge: &str) -> Self {
        Self { bridge: bridge.to_owned(), ..Self::default() }
    }

    /// Returns `None` unless `member` is in a Linux bridge.
    pub(crate) fn read_member(member: &LinkState) -> Result<Option<Self>> {
        let Some((index, attributes)) = member.master_index.zip(member.get_bridge_port_attributes()) else {
            return Ok(None);
        };
        let Some(bridge) = LinkState::read_by_index(index)? else { return Ok(None) };
        let flags = Vec::from_iter(FLAGS.iter().enumerate().filter_map(|(index, &(_, kind, default))| {
            Some((index, *find_attribute(attributes, &[kind])?.first()?)).filter(|&(_, value)| value != default)
        }));
        let needs_static_entries = flags.iter().any(|&(index, _)| matches!(FLAGS[index].0, "learning" | "locked"));
        Ok(Some(Self {
            is_incomplete: needs_static_entries || bridge.has_vlan_filtering(),
            bridge: bridge.name,
            flags,
        }))
    }

    pub(crate) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    pub(crate) fn parse_alias(alias: &str) -> Option<Self> {
        let mut words = alias.strip_prefix(ALIAS_PREFIX)?.split(' ');
        let mut membership = Self::new(words.next()?.strip_prefix("bridge=")?);
        for word in words {
            let parse_flag = |(name, value): (&str, &str)| {
                Some((FLAGS.iter().position(|flag| flag.0 == name)?, value.parse().ok()?))
            };
            match word.split_once('=').and_then(parse_flag) {
                Some(flag) => membership.flags.push(flag),
                None => membership.is_incomplete = true,
            }
        }
        Some(membership)
    }

    pub(crate) fn format_alias(&self) -> String {
        let mut words = vec![format!("{ALIAS_PREFIX}bridge={}", self.bridge)];
        words.extend(self.flags.iter().map(|&(index, value)| format!("{}={value}", FLAGS[index].0)));
        words.extend(self.is_incomplete.then(|| INCOMPLETE_WORD.to_owned()));
        words.join(" ")
    }

    pub(crate) fn with_bridge(self, bridge: &str) -> Self {
        Self { bridge: bridge.to_owned(), ..self }
    }

    /// `peer` passes no frame without the flags, because it is down until the caller sets it up.
    pub(crate) fn join_bridge(&self, peer: &LinkState) -> Result<()> {
        let bridge = LinkState::read_by_name(&self.bridge)?.filter(LinkState::is_bridge);
        let bridge = bridge.with_context(|| format!("the bridge {} does not exist", self.bridge))?;
        peer.set_up(false)?;
        peer.set_master(Some(bridge.index)).with_context(|| format!("cannot add {} to {}", peer.name, bridge.name))?;
        let attributes = self.flags.iter().flat_map(|&(index, value)| encode_attribute(FLAGS[index].1, &[value]));
        match Vec::from_iter(attributes) {
            attributes if attributes.is_empty() => Ok(()),
            attributes => peer.set_bridge_port_attributes(&attributes).context("cannot set the bridge port's flags"),
        }
    }
}

/// How the peer of a plugged uplink differs from a correct one.
#[derive(Clone, Debug)]
pub enum PeerDefect {
    /// The host's own stack would accept its frames while it is in no bridge.
    HostProtocols(LinkState),
    /// It is up and in no bridge, so the port passes no frame.
    NoBridge(LinkState),
    /// It is up, and Open vSwitch does not read it. Its settings were in the switch's database, so the agent cannot add it.
    NoSwitch(LinkState),
    /// Its Linux bridge, which has this name, is down.
    BridgeDown(String),
    /// Its alias does not have its present bridge and flags.
    OutdatedAlias(LinkState, Membership),
}

impl PeerDefect {
    /// An uplink that `port plug` has not created has no defect.
    pub fn inspect_peer(uplink: &LinkState, members: &UserSpaceMembers) -> Result<Vec<Self>> {
        let peer = uplink.peer_index.map(LinkState::read_by_index).transpose()?.flatten();
        // `port plug` sets it up last.
        let Some(peer) = peer.filter(|peer| peer.is_up) else { return Ok(Vec::new()) };
        let Some(is_for_switch) = InterfaceNames::parse_peer(&peer.name) else { return Ok(Vec::new()) };
        let mut defects = Vec::from_iter(has_host_protocols(&peer).then(|| Self::HostProtocols(peer.clone())));
        defects.extend(Self::inspect_membership(peer, is_for_switch, members)?);
        Ok(defects)
    }

    fn inspect_membership(peer: LinkState, is_for_switch: bool, members: &UserSpaceMembers) -> Result<Option<Self>> {
        let Some(master_index) = peer.master_index else {
            // A list of sockets can omit one while others are closed, and `members` may be older than the peer.
            let is_absent = |members: &UserSpaceMembers| members.excludes_interface(peer.index);
            return Ok(match is_for_switch {
                true => (is_absent(members) && is_absent(&UserSpaceMembers::read_sockets()?))
                    .then_some(Self::NoSwitch(peer)),
                false => Some(Self::NoBridge(peer)),
            });
        };
        let Some(membership) = Membership::read_member(&peer)? else { return Ok(None) };
        Ok(match LinkState::read_by_index(master_index)? {
            _ if membership.format_alias() != peer.alias => Some(Self::OutdatedAlias(peer, membership)),
            bridge => bridge.filter(|bridge| !bridge.is_up).map(|bridge| Self::BridgeDown(bridge.name)),
        })
    }

    /// Returns `None` if the defect stops no frame.
    pub fn describe_fault(&self) -> Option<String> {
        let peer = match self {
            Self::NoBridge(peer) => peer,
            Self::NoSwitch(peer) => {
                return Some(format!(
                    "{}: the uplink's peer is in no bridge; start Open vSwitch, or repeat `port plug`",
                    peer.name
                ));
            }
            Self::BridgeDown(bridge) => return Some(format!("{bridge}: the bridge is down")),
            Self::HostProtocols(_) | Self::OutdatedAlias(..) => return None,
        };
        let remedy = match Membership::parse_alias(&peer.alias).filter(|membership| !membership.is_incomplete) {
            Some(membership) => format!("the agent adds it once the bridge {} exists", membership.bridge),
            None => "repeat `port plug`, and restore the member's VLANs and static addresses".to_owned(),
        };
        Some(format!("{}: the uplink's peer is in no bridge; {remedy}", peer.name))
    }

    pub fn repair_peer(&self) -> Result<()> {
        match self {
            Self::NoSwitch(_) | Self::BridgeDown(_) => bail!(self.describe_fault().unwrap_or_default()),
            Self::HostProtocols(peer) => disable_host_protocols(peer),
            Self::OutdatedAlias(peer, membership) => Ok(peer.set_alias(&membership.format_alias())?),
            Self::NoBridge(peer) => {
                let membership = Membership::parse_alias(&peer.alias).filter(|membership| !membership.is_incomplete);
                let membership = membership.with_context(|| format!("the settings of {} are unknown", peer.name))?;
                let has_vlans =
                    LinkState::read_by_name(&membership.bridge)?.is_some_and(|new| new.has_vlan_filtering());
                ensure!(
                    !has_vlans,
                    "the bridge {} filters VLANs, and those of {} are unknown",
                    membership.bridge,
                    peer.name
                );
                membership.join_bridge(peer)?;
                Ok(peer.set_up(true)?)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alias_keeps_every_flag_and_fits_the_kernels_limit() {
        let flags = Vec::from_iter((0..FLAGS.len()).map(|index| (index, 1)));
        let membership = Membership { bridge: "b".repeat(15), flags, is_incomplete: true };
        assert!(membership.format_alias().len() < 256);
        assert_eq!(Membership::parse_alias(&membership.format_alias()), Some(membership));
        assert!(Membership::parse_alias("epochwall bridge=br0 later_flag=1").unwrap().is_incomplete);
        assert_eq!(Membership::parse_alias("uplink of web-1"), None);
    }
}
