//! Finds the NICs of a domain that no port can filter.

use anyhow::{Result, bail};

use crate::domain::{Domain, HostDevice};

/// These options of QEMU define a network back end, or read a file that can.
const NETWORK_OPTIONS: [&str; 4] = ["netdev", "nic", "net", "readconfig"];
/// The file name of the one script that is known to connect a TAP to nothing.
const ISOLATION_SCRIPT: &str = "libvirt-isolate";

impl HostDevice {
    /// Whether its PCI class is that of network controllers.
    pub fn is_nic(&self) -> bool {
        let class = std::fs::read_to_string(format!("/sys/bus/pci/devices/{}/class", self.address));
        class.is_ok_and(|class| class.starts_with("0x02"))
    }
}

impl Domain {
    pub fn require_filterable_nics(&self) -> Result<()> {
        const REMEDY: &str = "use an <interface> of type 'ethernet', or mark the domain as unfiltered";
        for (index, argument) in self.qemu_arguments.iter().enumerate() {
            let Some(option) = argument.strip_prefix('-').map(|option| option.trim_start_matches('-')) else {
                continue;
            };
            let value = self.qemu_arguments.get(index + 1).map_or("", String::as_str);
            // The class of a device that bypasses libvirt is unknown.
            let is_host_device = option == "device" && value.contains("vfio-pci");
            if NETWORK_OPTIONS.contains(&option) || option == "set" && value.starts_with("netdev.") || is_host_device {
                bail!("`{argument} {value}` in <qemu:commandline> can connect a NIC without a filter; {REMEDY}");
            }
        }
        if let Some(device) = self.host_devices.iter().find(|device| device.is_nic()) {
            bail!("the host device {} is a NIC, which no port can filter; {REMEDY}", device.address);
        }
        for interface in &self.interfaces {
            if let Some(script) =
                interface.script.as_ref().filter(|path| !path.is_empty() && !path.ends_with(ISOLATION_SCRIPT))
            {
                bail!(
                    "the interface with mac {} has the script {script}, which can connect its TAP before that has a filter; \
                     name only /usr/lib/epochwall/{ISOLATION_SCRIPT}",
                    interface.mac
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_domain(content: &str) -> Domain {
        let namespace = "xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'";
        Domain::parse_xml(&format!("<domain {namespace}><name>web</name><uuid>1</uuid>{content}</domain>")).unwrap()
    }

    #[test]
    fn a_network_back_end_in_qemus_arguments_is_refused() {
        let is_accepted = |arguments: &str| {
            let elements = String::from_iter(arguments.split(' ').map(|value| format!("<qemu:arg value='{value}'/>")));
            parse_domain(&format!("<qemu:commandline>{elements}</qemu:commandline>")).require_filterable_nics().is_ok()
        };
        for arguments in [
            "-netdev user,id=a",
            "--nic user",
            "-s -net tap",
            "-readconfig a",
            "-set netdev.hostnet0.type=user",
            "-device vfio-pci,host=1:0.0",
        ] {
            assert!(!is_accepted(arguments), "{arguments}");
        }
        assert!(is_accepted("-name net -device virtio-rng-pci -set device.net0.mq=on"));
    }

    #[test]
    fn only_the_isolation_script_is_accepted() {
        let is_accepted = |path| {
            let interface = format!(
                "<interface type='ethernet'><mac address='52:54:00:00:00:05'/><script path='{path}'/></interface>"
            );
            parse_domain(&format!("<devices>{interface}</devices>")).require_filterable_nics().is_ok()
        };
        assert_eq!(["/usr/lib/epochwall/libvirt-isolate", "", "/etc/qemu-ifup"].map(is_accepted), [true, true, false]);
    }

    #[test]
    fn a_pci_host_device_has_its_address_in_sysfs() {
        let source =
            "<source><address domain='0x0000' bus='0x3b' slot='0x0a' function='0x1'/></source><alias name='hostdev0'/>";
        let devices =
            format!("<devices><hostdev type='pci'>{source}</hostdev><hostdev type='usb'><source/></hostdev></devices>");
        let expected = HostDevice { address: "0000:3b:0a.1".into(), alias: Some("hostdev0".into()) };
        assert_eq!(parse_domain(&devices).host_devices, [expected]);
    }
}
