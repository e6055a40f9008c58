//! Derives the names of a NIC's interfaces, so that a later command finds them without a record.

use epochwall_policy::Id;
use ring::digest::{SHA256, digest};

/// Starts the alias of each TAP and each uplink's peer that `port plug` has created.
pub(crate) const ALIAS_PREFIX: &str = "epochwall ";
pub(crate) const SWITCH_PEER_PREFIX: &str = "ewo";

/// Whether `port plug` has created the interface `uplink` for the NIC.
pub fn is_plugged_pair(host: &Id, vm: &Id, nic: Option<&Id>, uplink: &str) -> bool {
    InterfaceNames::new(host, vm, nic).format_uplink() == uplink
}

/// 48 bits of a hash of the host's, the VM's and the NIC's ids.
pub(crate) struct InterfaceNames([u8; 6]);

impl InterfaceNames {
    pub fn new(host: &Id, vm: &Id, nic: Option<&Id>) -> Self {
        let hash = digest(&SHA256, format!("{host}/{vm}/{}", nic.map_or("", Id::as_str)).as_bytes());
        Self(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    fn format_with_prefix(&self, prefix: &str) -> String {
        self.0.iter().fold(prefix.to_owned(), |name, byte| format!("{name}{byte:02x}"))
    }

    /// The agent's end of the veth pair.
    pub fn format_uplink(&self) -> String {
        self.format_with_prefix("ewu")
    }

    /// The bridge's end of the veth pair. Its name tells `port unplug` whether Open vSwitch has a record of it.
    pub fn format_peer(&self, is_open_vswitch: bool) -> String {
        self.format_with_prefix(if is_open_vswitch { SWITCH_PEER_PREFIX } else { "ewb" })
    }

    /// If `name` is a result of [`Self::format_peer`], returns whether it is for Open vSwitch.
    pub fn parse_peer(name: &str) -> Option<bool> {
        let (prefix, hash) = name.split_at_checked(3)?;
        let is_hash = hash.len() == 12 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        (is_hash && [SWITCH_PEER_PREFIX, "ewb"].contains(&prefix)).then_some(prefix == SWITCH_PEER_PREFIX)
    }

    /// A Linux bridge takes the lowest address of its members, which a new member must not change.
    pub fn format_peer_mac(&self) -> String {
        self.0[1..].iter().fold("fe".to_owned(), |mac, byte| format!("{mac}:{byte:02x}"))
    }

    /// A created TAP has this name until it has its alias.
    pub fn format_temporary_tap(&self) -> String {
        self.format_with_prefix("ewt")
    }

    pub fn format_tap_alias(&self) -> String {
        format!("{ALIAS_PREFIX}{}", self.format_uplink())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A later release must find the interfaces of this one.
    #[test]
    fn names_are_stable_and_differ_by_host_vm_and_nic() {
        let format_uplink = |host: &str, vm: &str, nic: Option<&str>| {
            let nic = nic.map(|nic| nic.parse().unwrap());
            InterfaceNames::new(&host.parse().unwrap(), &vm.parse().unwrap(), nic.as_ref()).format_uplink()
        };
        let name = format_uplink("host-1", "web-1", None);
        assert_eq!(name, "ewuadef23abc2fb");
        let others = [("host-2", "web-1", None), ("host-1", "web-2", None), ("host-1", "web-1", Some("storage"))];
        assert!(others.into_iter().all(|(host, vm, nic)| format_uplink(host, vm, nic) != name));
    }
}
