//! The link states of a guest's vhost-user NICs.
//!
//! QEMU lowers such a link when its back end disconnects, and raises it when one connects. The link's state migrates, so
//! a disconnection on the source would last forever on the target. The source keeps following its back end after the
//! copy, so its present state shows what the target's must be. A disconnection overwrites the owner's setting, and
//! `set_link` has no event, so the driver samples the links during the copy. The agent knows of one that precedes a
//! detachment, because QEMU stops the queues of a link that is down.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Context as _;
use epochwall_client::local::Detachment;
use serde_json::json;

use crate::qemu::{Qemu, Result, find_chardev_filename, find_chardev_path, parse_vhost_user_line};
use crate::qmp::QmpError;
use crate::tag::Notes;

/// The offset of `status` in `virtio_net_config`, and its bit `VIRTIO_NET_S_LINK_UP` (virtio 1.2, section 5.1.4).
const STATUS_OFFSET: u64 = 6;
const LINK_UP_BIT: u8 = 1;

/// The state that the guest's owner has given a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkSetting {
    Up,
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum LinkState {
    Up,
    /// The back end is connected, and the link is down.
    Down,
    /// With the path of the back end's socket, if QEMU knows it.
    Disconnected(Option<PathBuf>),
}

/// The state of each link by its netdev's id. It lacks a NIC whose configuration is not mapped as that of a PCI device.
#[derive(Default)]
pub struct Links(BTreeMap<String, LinkState>);

impl Links {
    /// On a source, only the guest's owner can have lowered these.
    pub fn list_down(&self) -> BTreeSet<String> {
        self.list_netdevs(|state| *state == LinkState::Down)
    }

    pub fn list_disconnected(&self) -> BTreeSet<String> {
        self.list_netdevs(|state| matches!(state, LinkState::Disconnected(_)))
    }

    fn list_netdevs(&self, is_selected: impl Fn(&LinkState) -> bool) -> BTreeSet<String> {
        self.0.iter().filter(|(_, state)| is_selected(state)).map(|(netdev, _)| netdev.clone()).collect()
    }

    /// Returns the links of this source that must be up on its target. `disabled` were down before their disconnection.
    pub fn list_enabled<'a>(&'a self, disabled: &'a BTreeSet<String>) -> impl Iterator<Item = &'a str> {
        self.0.iter().filter_map(|(netdev, state)| match state {
            LinkState::Up => Some(netdev.as_str()),
            LinkState::Disconnected(_) if !disabled.contains(netdev) => Some(netdev.as_str()),
            _ => None,
        })
    }
}

impl Notes {
    pub fn record_links(&mut self, links: &Links) {
        for (netdev, state) in &links.0 {
            match state {
                LinkState::Up => self.record_link_setting(netdev, LinkSetting::Up),
                LinkState::Down => self.record_link_setting(netdev, LinkSetting::Down),
                LinkState::Disconnected(_) => continue,
            }
            self.sampled_links.insert(netdev.clone());
        }
        self.disconnected_links = links.list_disconnected();
    }

    /// Corrects the last sample of each link that one of `detachments` has disconnected since. A queue is also stopped in a
    /// paused guest, so it proves no `set_link`: if the sample says up, only the caller's `setting` can decide.
    pub fn record_detachments(
        &mut self,
        links: &Links,
        detachments: &[Detachment],
        setting: Option<LinkSetting>,
    ) -> anyhow::Result<()> {
        for (netdev, state) in &links.0 {
            let LinkState::Disconnected(Some(path)) = state else { continue };
            let detachment = detachments.iter().find(|detachment| detachment.vhost_user == *path);
            let Some(detachment) = detachment.filter(|_| self.sampled_links.contains(netdev)) else { continue };
            if detachment.was_queue_started {
                self.record_link_setting(netdev, LinkSetting::Up);
            } else if !self.disabled_links.contains(netdev) {
                self.record_link_setting(netdev, require_link_setting(netdev, setting)?);
            }
        }
        Ok(())
    }

    fn record_link_setting(&mut self, netdev: &str, setting: LinkSetting) {
        match setting {
            LinkSetting::Up => self.disabled_links.remove(netdev),
            LinkSetting::Down => self.disabled_links.insert(netdev.to_owned()),
        };
    }
}

impl Qemu {
    /// Stores in this source's tag how its links have changed since the last sample.
    pub async fn sample_links(&mut self) -> Result<()> {
        let (links, previous_notes) = (self.read_links().await?, self.notes.clone());
        self.notes.record_links(&links);
        match self.tag.clone() {
            Some(tag) if self.notes != previous_notes => self.write_tag(&tag).await,
            _ => Ok(()),
        }
    }

    /// Takes the first sample of a repeat. `setting` applies to each link that no earlier run saw disconnected.
    pub async fn resume_link_sampling(&mut self, setting: Option<LinkSetting>) -> anyhow::Result<()> {
        let links = self.read_links().await?;
        for netdev in &links.list_disconnected() - &self.notes.disconnected_links {
            self.notes.record_link_setting(&netdev, require_link_setting(&netdev, setting)?);
        }
        self.notes.record_links(&links);
        Ok(())
    }

    /// No command lists the network back ends or a link's state, so this reads the status that the guest would read.
    pub async fn read_links(&mut self) -> Result<Links> {
        let network = self.run_human_command("info network").await?;
        let netdevs: BTreeMap<_, _> = network.lines().filter_map(parse_vhost_user_line).collect();
        if netdevs.is_empty() {
            return Ok(Links::default());
        }
        let mut links = self.read_disconnected_links(&netdevs).await?;
        for (device, address) in list_configuration_regions(&self.run_human_command("info mtree -f -o").await?) {
            let netdev = self.monitor.execute_command("qom-get", json!({"path": device, "property": "netdev"})).await?;
            let Some(id) = netdev.as_str().filter(|id| netdevs.contains_key(id) && !links.contains_key(*id)) else {
                continue;
            };
            let dump = self.run_human_command(&format!("xp /1bu {:#x}", address + STATUS_OFFSET)).await?;
            if let Some(status) = dump.split_once(':').and_then(|(_, value)| value.trim().parse::<u8>().ok()) {
                links.insert(id.to_owned(), if status & LINK_UP_BIT == 0 { LinkState::Down } else { LinkState::Up });
            }
        }
        // A disconnection since the first query must not pass for the owner's setting.
        if links.values().any(|state| *state == LinkState::Down) {
            links.extend(self.read_disconnected_links(&netdevs).await?);
        }
        Ok(Links(links))
    }

    /// `netdevs` has the chardev's label for each netdev's id.
    async fn read_disconnected_links(&mut self, netdevs: &BTreeMap<&str, &str>) -> Result<BTreeMap<String, LinkState>> {
        let chardevs = self.monitor.execute_command("query-chardev", json!({})).await?;
        let is_disconnected =
            |label| find_chardev_filename(&chardevs, label).is_some_and(|name| name.starts_with("disconnected:"));
        let disconnected = netdevs.iter().filter(|(_, label)| is_disconnected(label));
        Ok(disconnected
            .map(|(id, label)| (id.to_string(), LinkState::Disconnected(find_chardev_path(&chardevs, label))))
            .collect())
    }

    /// Does nothing if this QEMU has another id for the netdev.
    pub async fn raise_link(&mut self, netdev: &str) -> Result<()> {
        match self.run_command("set_link", json!({"name": netdev, "up": true})).await {
            Err(QmpError::Refused { class, .. }) if class == "DeviceNotFound" => Ok(()),
            result => result,
        }
    }
}

fn require_link_setting(netdev: &str, setting: Option<LinkSetting>) -> anyhow::Result<LinkSetting> {
    setting.with_context(|| {
        format!(
            "the back end of netdev {netdev} has disconnected from the source QEMU, and no command has observed its link \
             until then; repeat this command with `--link-state up`, or with `--link-state down` if the guest's owner \
             has set that link down"
        )
    })
}

/// Returns the QOM path and the guest-physical address of each NIC's `virtio_net_config`. `views` is the output of
/// `info mtree -f -o`. A region that the guest has partly covered with another one is omitted.
fn list_configuration_regions(views: &str) -> Vec<(String, u64)> {
    let parse_line = |line: &str| {
        let (range, owner) = line.trim().split_once(": virtio-pci-device-virtio-net owner:{dev ")?;
        let (first, last) = range.split_once(' ')?.0.split_once('-')?;
        let (first, last) = (u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(last, 16).ok()?);
        let path = match owner.strip_suffix('}')?.split_once('=')? {
            ("id", id) => format!("/machine/peripheral/{id}"),
            (_, path) => path.to_owned(),
        };
        (last.checked_sub(first)? >= STATUS_OFFSET).then_some((path, first))
    };
    let system_view = views.split("FlatView #").find(|view| view.contains(" AS \"memory\","));
    system_view.unwrap_or_default().lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_configuration_regions_of_the_system_memory_are_listed() {
        let views = "FlatView #0\r
 AS \"virtio-pci-cfg-mem-as\", root: virtio-pci\r
  0000000000002000-0000000000002fff (prio 0, i/o): virtio-pci-device-virtio-net owner:{dev id=unmapped}\r
FlatView #1\r
 AS \"memory\", root: system\r
  00000000febf9000-00000000febf9fff (prio 0, i/o): virtio-pci-isr-virtio-net owner:{dev id=nic}\r
  00000000febfa000-00000000febfafff (prio 0, i/o): virtio-pci-device-virtio-net owner:{dev id=nic}\r
  00000000febfb100-00000000febfbfff (prio 0, i/o): virtio-pci-device-virtio-net @0000000000000100 owner:{dev id=covered}\r
  0000380000002000-0000380000002fff (prio 0, i/o): virtio-pci-device-virtio-net owner:{dev path=/machine/peripheral-anon/device[0]}\r
";
        let expected =
            [("/machine/peripheral/nic", 0xfebf_a000), ("/machine/peripheral-anon/device[0]", 0x3800_0000_2000)];
        assert_eq!(list_configuration_regions(views), expected.map(|(path, address)| (path.to_owned(), address)));
    }
}
