//! The service keeps a running domain's ports equal to its interfaces. libvirt has no hook for a hot-plug, so a NIC without
//! a port is disabled instead of refused.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use epochwall_host_network::LinkState;
use epochwall_policy::MacAddress;
use tokio::task::{JoinHandle, spawn_local};

use crate::LibvirtHost;
use crate::domain::{Domain, Interface};
use crate::program::run_virsh;
use crate::record::LockedRecord;

/// A failed plug can hold the host's lock of interfaces, so it is repeated after this multiple of its duration.
const RETRY_DELAY_FACTOR: u32 = 10;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// A hot-plugged interface can have the MAC address of another.
type InterfaceKey = (MacAddress, Option<String>);

fn get_key(interface: &Interface) -> InterfaceKey {
    (interface.mac, interface.alias.clone())
}

#[derive(Default)]
pub struct InterfaceFollower {
    /// The error of each interface's last plug, and the time of the next.
    failures: HashMap<InterfaceKey, (String, Instant)>,
    /// By the NIC's description. `virsh` can wait for a job of libvirt, which must delay nothing else.
    virsh_tasks: HashMap<String, JoinHandle<()>>,
    /// The descriptions of the NICs whose disabling has been logged.
    logged_nics: HashSet<String>,
}

impl InterfaceFollower {
    /// Disables each NIC without a port. It waits for neither the agent nor libvirt.
    pub fn disable_nics(&mut self, host: &LibvirtHost, locked: &LockedRecord, domain: &Domain) -> Result<()> {
        self.virsh_tasks.retain(|_, task| !task.is_finished());
        let mut errors = Vec::new();
        for interface in domain.interfaces.iter().filter(|interface| !locked.record.has_plugged_port(interface)) {
            let alias = interface.alias.as_deref().unwrap_or_default();
            let description = format!("the interface {alias} with mac {}", interface.mac);
            if let Some(tap) = interface.get_kernel_name() {
                errors.extend(host.isolate_tap(tap).with_context(|| format!("cannot disable {description}")).err());
            } else if interface.is_host_device {
                self.detach_device(domain, description, alias);
            } else {
                // `domif-setlink` selects the first interface with a MAC address, and refuses the type `vhostuser`. The command
                // is repeated, because QEMU raises the link whenever a vhost-user back end reconnects.
                let command = serde_json::json!({"execute": "set_link", "arguments": {"name": alias, "up": false}});
                self.start_virsh(
                    domain,
                    description,
                    "qemu-monitor-command",
                    ["--cmd".to_owned(), command.to_string()],
                );
            }
        }
        for device in domain.host_devices.iter().filter(|device| device.is_nic()) {
            let description = format!("the host device {}", device.address);
            errors.push(anyhow!("{description} is a NIC without a filter"));
            device.alias.iter().for_each(|alias| self.detach_device(domain, description.clone(), alias));
        }
        join_errors(errors)
    }

    fn detach_device(&mut self, domain: &Domain, description: String, alias: &str) {
        self.start_virsh(domain, description, "detach-device-alias", [alias.to_owned(), "--live".to_owned()]);
    }

    fn start_virsh(&mut self, domain: &Domain, description: String, command: &'static str, arguments: [String; 2]) {
        const RETRY_DELAY: Duration = Duration::from_secs(1);
        let (name, uuid) = (domain.name.clone(), domain.uuid.clone());
        if self.logged_nics.insert(description.clone()) {
            tracing::error!(domain = name, command, "disabling {description}, which cannot have a filter");
        }
        self.virsh_tasks.entry(description.clone()).or_insert_with(|| {
            spawn_local(async move {
                if let Err(error) = run_virsh(command, &uuid, &[&arguments[0], &arguments[1]]).await {
                    tracing::error!(domain = name, "cannot disable {description}: {error:#}");
                }
                tokio::time::sleep(RETRY_DELAY).await;
            })
        });
    }

    /// An interface that fails delays no other.
    pub async fn update_ports(&mut self, host: &LibvirtHost, locked: &mut LockedRecord, domain: &Domain) -> Result<()> {
        let mut errors = Vec::from_iter(host.unplug_ports(locked, &domain.interfaces).await.err());
        let mut interfaces =
            Vec::from_iter(domain.interfaces.iter().filter(|item| !locked.record.has_plugged_port(item)));
        self.failures.retain(|key, _| interfaces.iter().any(|interface| get_key(interface) == *key));
        interfaces.sort_by_key(|interface| self.failures.contains_key(&get_key(interface)));
        for interface in interfaces {
            let (mac, key, start) = (interface.mac, get_key(interface), Instant::now());
            if self.failures.get(&key).is_none_or(|(_, retry_time)| start >= *retry_time) {
                self.failures.remove(&key);
                if let Err(error) = plug_running_interface(host, locked, domain, interface).await {
                    let retry_time = Instant::now() + (start.elapsed() * RETRY_DELAY_FACTOR).min(MAX_RETRY_DELAY);
                    self.failures.insert(key.clone(), (format!("{error:#}"), retry_time));
                }
            }
            errors.extend(
                self.failures.get(&key).map(|(error, _)| anyhow!("the interface with mac {mac} has no port: {error}")),
            );
        }
        join_errors(errors)
    }
}

async fn plug_running_interface(
    host: &LibvirtHost,
    locked: &mut LockedRecord,
    domain: &Domain,
    interface: &Interface,
) -> Result<()> {
    // QEMU would not have a TAP that the plug creates.
    if let Some(tap) = interface.get_kernel_name() {
        LinkState::read_by_name(tap)?
            .with_context(|| format!("{tap} was deleted; detach the interface, and attach it again"))?;
    }
    let grants = host.agent.list_grants(None).await?;
    host.plug_interface(locked, &grants, domain, interface, crate::ports::DomainPhase::Running).await
}

pub fn join_errors(errors: Vec<anyhow::Error>) -> Result<()> {
    let messages = Vec::from_iter(errors.iter().map(|error| format!("{error:#}")));
    if messages.is_empty() { Ok(()) } else { Err(anyhow!(messages.join("; "))) }
}
