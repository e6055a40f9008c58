//! The parameters of `port plug`.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};

/// A TAP accepts no larger MTU.
const MTU_RANGE: RangeInclusive<u32> = 68..=65_521;
const VLAN_RANGE: RangeInclusive<u16> = 1..=4094;
const MAX_NAME_LENGTH: usize = 15;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlugSpec {
    /// It is created if it is missing, and taken off `bridge` if it is a member.
    pub tap: String,
    /// A Linux bridge, or one of Open vSwitch.
    pub bridge: String,
    /// Defaults to the bridge's, or to an existing TAP's if that is larger.
    pub mtu: Option<u32>,
    /// The name of a logical switch port of OVN.
    pub iface_id: Option<String>,
    /// The VLAN of an access port of Open vSwitch.
    pub vlan: Option<u16>,
    /// Applies to a created TAP.
    pub is_multi_queue: bool,
    /// The user who may open a created TAP without `CAP_NET_ADMIN`. Defaults to the caller.
    pub tap_owner: Option<String>,
    pub adopt_connections: Option<Duration>,
    /// Refuses a TAP that is in `bridge`, whose unfiltered frames may wait in its queue for a guest that has yet to start.
    pub refuses_member: bool,
}

impl PlugSpec {
    pub(crate) fn validate(&self) -> Result<()> {
        for (option, name) in [("--tap", &self.tap), ("--bridge", &self.bridge)] {
            let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
            ensure!(
                (1..=MAX_NAME_LENGTH).contains(&name.len())
                    && name.bytes().all(is_valid_byte)
                    && !name.starts_with(['-', '.']),
                "{option} is {name:?}; use 1 to {MAX_NAME_LENGTH} letters, digits and characters of \"-_.\", with neither '-' nor '.' first"
            );
        }
        if let Some(mtu) = self.mtu {
            ensure!(MTU_RANGE.contains(&mtu), "--mtu is {mtu}; use {} to {}", MTU_RANGE.start(), MTU_RANGE.end());
        }
        if let Some(vlan) = self.vlan {
            ensure!(VLAN_RANGE.contains(&vlan), "--vlan is {vlan}; use {} to {}", VLAN_RANGE.start(), VLAN_RANGE.end());
        }
        ensure!(self.iface_id.as_deref() != Some(""), "--iface-id is empty");
        Ok(())
    }

    /// A port with a lower MTU than its bridge or its TAP would lose frames.
    pub(crate) fn select_mtu(&self, bridge_mtu: u32, tap_mtu: Option<u32>) -> u32 {
        self.mtu.unwrap_or(bridge_mtu.max(tap_mtu.unwrap_or(0)).min(*MTU_RANGE.end()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_spec(tap: &str) -> PlugSpec {
        PlugSpec { tap: tap.to_owned(), bridge: "br-int".to_owned(), ..PlugSpec::default() }
    }

    #[test]
    fn a_name_that_the_kernel_would_truncate_or_expand_is_refused() {
        assert!(create_spec("tap0123456789-a").validate().is_ok());
        for name in ["", "tap0123456789-ab", "tap%d", "tap:1", "a b", "-tap", "..", "a/b"] {
            assert!(create_spec(name).validate().is_err(), "{name:?}");
        }
    }

    #[test]
    fn the_default_mtu_lowers_neither_the_bridges_nor_the_taps() {
        let spec = create_spec("tap0");
        let mtus = [(9000, None), (9000, Some(1500)), (1500, Some(9000)), (65_535, None)];
        assert_eq!(mtus.map(|(bridge, tap)| spec.select_mtu(bridge, tap)), [9000, 9000, 9000, 65_521]);
        assert_eq!(PlugSpec { mtu: Some(1442), ..spec }.select_mtu(1500, Some(9000)), 1442);
    }
}
