//! Reads a domain's XML, and the status file in which libvirt saves each change of a running domain.
//!
//! libvirt replaces that file atomically, before it sends the change's event. Unlike its API, the file shows the flags of a
//! migration, can be read from a hook, and never waits for a job or for QEMU.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use epochwall_policy::{Id, MacAddress};
use roxmltree::{Document, Node};

use crate::LibvirtHost;
use crate::tracker::GuestState;

const METADATA_NAMESPACE: &str = "urn:epochwall:libvirt";
/// `VIR_MIGRATE_POSTCOPY`.
const POST_COPY_FLAG: u32 = 1 << 15;
/// `VIR_MIGRATE_OFFLINE`, with which a migration copies only the domain's definition.
const OFFLINE_FLAG: u32 = 1 << 10;

#[derive(Debug, Default, PartialEq)]
pub struct Domain {
    pub name: String,
    pub uuid: String,
    /// Its metadata exempts it from the firewall.
    pub is_unfiltered: bool,
    pub interfaces: Vec<Interface>,
    pub host_devices: Vec<HostDevice>,
    /// Those of `<qemu:commandline>`.
    pub qemu_arguments: Vec<String>,
}

/// A PCI device that is passed through to the guest.
#[derive(Debug, PartialEq)]
pub struct HostDevice {
    /// As in sysfs.
    pub address: String,
    pub alias: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Interface {
    /// The `type` attribute.
    pub kind: String,
    pub mac: MacAddress,
    /// `None` until libvirt has chosen a name.
    pub tap: Option<String>,
    /// libvirt creates the TAP, and refuses one that exists.
    pub is_managed: bool,
    pub is_multi_queue: bool,
    pub mtu: Option<u32>,
    pub script: Option<String>,
    pub alias: Option<String>,
    /// It is a PCI function of the host, whose link QEMU does not control.
    pub is_host_device: bool,
}

#[derive(Debug, PartialEq)]
pub struct DomainStatus {
    pub domain: Domain,
    pub guest: GuestState,
    /// Its migration may switch to post-copy.
    pub is_post_copy: bool,
    /// The target of its outgoing migration has confirmed the guest's arrival.
    pub has_departed: bool,
}

fn find_child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|child| child.has_tag_name(name))
}

fn find_child_attribute<'a>(node: Node<'a, '_>, child: &str, attribute: &str) -> Option<&'a str> {
    find_child(node, child)?.attribute(attribute)
}

impl HostDevice {
    fn parse_element(node: Node) -> Result<Self> {
        let address = find_child(node, "source").and_then(|source| find_child(source, "address"));
        let [domain, bus, slot, function] = ["domain", "bus", "slot", "function"].map(|name| {
            let text = address.and_then(|address| address.attribute(name)?.strip_prefix("0x"));
            text.with_context(|| format!("the address of a PCI <hostdev> has no hexadecimal {name}"))
        });
        Ok(Self {
            address: format!("{}:{}:{}.{}", domain?, bus?, slot?, function?),
            alias: find_child_attribute(node, "alias", "name").map(str::to_owned),
        })
    }
}

impl Interface {
    /// Returns the name of its TAP or macvtap. The `<target>` of another type names no interface of the kernel.
    pub fn get_kernel_name(&self) -> Option<&str> {
        self.tap.as_deref().filter(|_| ["ethernet", "bridge", "network", "direct"].contains(&self.kind.as_str()))
    }

    fn parse_element(node: Node) -> Result<Self> {
        let parse_number =
            |child, attribute| find_child_attribute(node, child, attribute).map(str::parse::<u32>).transpose();
        Ok(Self {
            kind: node.attribute("type").context("an <interface> has no type")?.to_owned(),
            mac: find_child_attribute(node, "mac", "address").context("an <interface> has no <mac>")?.parse()?,
            tap: find_child_attribute(node, "target", "dev").map(str::to_owned),
            is_managed: find_child_attribute(node, "target", "managed") != Some("no"),
            is_multi_queue: parse_number("driver", "queues")? > Some(1),
            mtu: parse_number("mtu", "size")?,
            script: find_child_attribute(node, "script", "path").map(str::to_owned),
            alias: find_child_attribute(node, "alias", "name").map(str::to_owned),
            is_host_device: find_child_attribute(node, "actual", "type").or(node.attribute("type")) == Some("hostdev"),
        })
    }
}

impl Domain {
    /// Lists the ids by which the domain itself can name its VM.
    pub fn list_vm_ids(&self) -> impl Iterator<Item = Id> {
        [&self.name, &self.uuid].into_iter().filter_map(|name| name.parse().ok())
    }

    /// Lists the TAPs and macvtaps of its interfaces, and each that `<qemu:commandline>` names.
    pub fn list_kernel_names(&self) -> impl Iterator<Item = &str> {
        const MAX_NAME_LENGTH: usize = 15;
        let options = self.qemu_arguments.iter().flat_map(|argument| argument.split(','));
        let names = options.filter_map(|option| option.strip_prefix("ifname="));
        let names = names.filter(|name| (1..=MAX_NAME_LENGTH).contains(&name.len()));
        self.interfaces.iter().filter_map(Interface::get_kernel_name).chain(names)
    }

    pub fn parse_xml(text: &str) -> Result<Self> {
        Self::parse_element(Document::parse(text)?.root_element())
    }

    fn parse_element(node: Node) -> Result<Self> {
        ensure!(node.has_tag_name("domain"), "expected <domain>, and found <{}>", node.tag_name().name());
        let read_text = |name| {
            let text = find_child(node, name).and_then(|child| child.text());
            text.map(str::to_owned).with_context(|| format!("the domain has no <{name}>"))
        };
        let list_children = |name| find_child(node, name).into_iter().flat_map(|child| child.children());
        let interfaces = list_children("devices").filter(|device| device.has_tag_name("interface"));
        let host_devices = list_children("devices")
            .filter(|device| device.has_tag_name("hostdev") && device.attribute("type") == Some("pci"));
        let arguments =
            node.children().filter(|child| child.has_tag_name("commandline")).flat_map(|child| child.children());
        Ok(Self {
            host_devices: host_devices.map(HostDevice::parse_element).collect::<Result<_>>()?,
            qemu_arguments: arguments
                .filter(|child| child.has_tag_name("arg"))
                .filter_map(|argument| argument.attribute("value").map(str::to_owned))
                .collect(),
            name: read_text("name")?,
            uuid: read_text("uuid")?,
            is_unfiltered: list_children("metadata")
                .any(|child| child.has_tag_name((METADATA_NAMESPACE, "unfiltered"))),
            interfaces: interfaces.map(Interface::parse_element).collect::<Result<_>>()?,
        })
    }
}

impl DomainStatus {
    fn parse_xml(text: &str) -> Result<Self> {
        let document = Document::parse(text)?;
        let root = document.root_element();
        let read_job = |attribute| find_child_attribute(root, "job", attribute);
        let state = root.attribute("state").context("the status has no state")?;
        let pause_reason = root.attribute("reason").filter(|_| state == "paused");
        let flags = match read_job("async") {
            Some("migration in") => read_job("flags").context("the migration's job has no flags")?,
            Some("migration out") => read_job("flags").unwrap_or("0"),
            _ => "0",
        };
        let flags = u32::from_str_radix(flags.trim_start_matches("0x"), 16)?;
        let outgoing_phase =
            read_job("phase").filter(|_| read_job("async") == Some("migration out") && flags & OFFLINE_FLAG == 0);
        let guest = match (read_job("async"), pause_reason) {
            (Some("migration out"), _) => GuestState::Sending {
                job: read_job("asyncStarted").map_or(Ok(0), str::parse)?,
                // A guest that its owner has paused keeps that reason.
                is_switchover: pause_reason == Some("migration")
                    || pause_reason.is_some() && matches!(outgoing_phase, Some("perform3_done" | "confirm3")),
            },
            (Some("migration in"), _) => GuestState::Receiving,
            (_, Some("migration")) => GuestState::Interrupted,
            (_, Some("user")) => GuestState::Paused,
            _ if state == "running" => GuestState::Running,
            _ => GuestState::Other,
        };
        Ok(Self {
            domain: Domain::parse_element(find_child(root, "domain").context("the status has no <domain>")?)?,
            guest,
            is_post_copy: guest == GuestState::Receiving && flags & POST_COPY_FLAG != 0,
            has_departed: outgoing_phase == Some("confirm3"),
        })
    }

    /// Returns `None` if the domain is not running.
    pub fn read_file(status_directory: &Path, domain_name: &str) -> Result<Option<Self>> {
        let path = status_directory.join(format!("{domain_name}.xml"));
        match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map_err(Into::into).and_then(|text| DomainStatus::parse_xml(&text)).map(Some),
        }
        .with_context(|| format!("cannot read {}", path.display()))
    }
}

impl LibvirtHost {
    pub(crate) fn read_status(&self, domain_name: &str) -> Result<Option<DomainStatus>> {
        DomainStatus::read_file(&self.status_directory, domain_name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_domain(content: &str) -> String {
        format!("<domain type='qemu'><name>web</name><uuid>1</uuid>{content}</domain>")
    }

    fn parse_status(attributes: &str, job: &str) -> Result<DomainStatus> {
        DomainStatus::parse_xml(&format!(
            "<!-- generated --><domstatus {attributes}>{job}{}</domstatus>",
            format_domain("")
        ))
    }

    #[test]
    fn only_the_pause_of_an_outgoing_migration_is_a_switchover() {
        let outgoing = "<job type='none' async='migration out' phase='perform3' flags='0x1' asyncStarted='7'/>";
        let incoming = "<job type='none' async='migration in' phase='finish3' flags='0x1'/>";
        let create_sending = |is_switchover| GuestState::Sending { job: 7, is_switchover };
        for (attributes, job, expected) in [
            ("state='running' reason='booted'", "", GuestState::Running),
            ("state='running' reason='migrated'", outgoing, create_sending(false)),
            ("state='paused' reason='user'", outgoing, create_sending(false)),
            ("state='paused' reason='migration'", outgoing, create_sending(true)),
            ("state='paused' reason='migration'", "", GuestState::Interrupted),
            ("state='running' reason='migrated'", incoming, GuestState::Receiving),
            ("state='paused' reason='user'", "", GuestState::Paused),
            ("state='paused' reason='save'", "<job async='save' flags='0x0'/>", GuestState::Other),
            ("state='shutdown' reason='unknown'", "", GuestState::Other),
        ] {
            assert_eq!(parse_status(attributes, job).unwrap().guest, expected, "{attributes} {job}");
        }
    }

    #[test]
    fn only_a_confirmed_copy_is_a_departure_and_a_paused_guest_has_a_switchover() {
        for (phase, flags, expected_switchover, expected_departure) in [
            ("perform3", "0x1", false, false),
            ("perform3_done", "0x1", true, false),
            ("confirm3", "0x1", true, true),
            ("confirm3_cancelled", "0x1", false, false),
            ("confirm3", "0x408", false, false),
        ] {
            let job = format!("<job async='migration out' phase='{phase}' flags='{flags}' asyncStarted='7'/>");
            let status = parse_status("state='paused' reason='user'", &job).unwrap();
            assert_eq!(status.guest, GuestState::Sending { job: 7, is_switchover: expected_switchover }, "{job}");
            assert_eq!(status.has_departed, expected_departure, "{job}");
        }
    }

    #[test]
    fn an_incoming_migration_must_show_whether_it_is_post_copy() {
        let parse_flags = |flags| parse_status("state='paused'", &format!("<job async='migration in' {flags}/>"));
        assert!(parse_flags("flags='0x8001'").unwrap().is_post_copy);
        assert!(!parse_flags("flags='0x17fff'").unwrap().is_post_copy);
        assert!(parse_flags("").is_err() && parse_flags("flags='many'").is_err());
    }

    #[test]
    fn an_interface_has_its_tap_queues_and_mtu() {
        let devices = "<devices><disk/><interface type='ethernet'><mac address='52:54:00:00:00:05'/><target dev='tap0'/>\
                       <driver queues='2'/><mtu size='9000'/></interface></devices>";
        let (kind, mac, tap) = ("ethernet".into(), "52:54:00:00:00:05".parse().unwrap(), Some("tap0".into()));
        let expected = Interface {
            kind,
            mac,
            tap,
            is_managed: true,
            is_multi_queue: true,
            mtu: Some(9000),
            script: None,
            alias: None,
            is_host_device: false,
        };
        assert_eq!(Domain::parse_xml(&format_domain(devices)).unwrap().interfaces, [expected]);
        assert!(Domain::parse_xml(&format_domain("<devices><interface type='user'/></devices>")).is_err());
    }

    #[test]
    fn only_metadata_of_this_namespace_exempts_a_domain() {
        let is_unfiltered = |namespace| {
            let metadata = format!("<metadata><a:unfiltered xmlns:a='{namespace}'/></metadata>");
            Domain::parse_xml(&format_domain(&metadata)).unwrap().is_unfiltered
        };
        assert_eq!([METADATA_NAMESPACE, "urn:other"].map(is_unfiltered), [true, false]);
    }
}
