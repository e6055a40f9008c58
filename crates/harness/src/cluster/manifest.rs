//! `cluster.json`: the nodes of a cluster and how to reach them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufWriter, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochwall_client::Client;
use epochwall_policy::Id;
use epochwall_transport::Role;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{ClusterConfig, NodeOptions, list_zones};
use crate::workload::format_id;

pub(super) const MANIFEST_FILE: &str = "cluster.json";
/// Each node uses this many consecutive ports: links, then the API or probe port, metrics and the proxy.
pub(super) const PORTS_PER_NODE: u16 = 4;
const SERVICE_PORT_OFFSET: u16 = 1;
const METRICS_PORT_OFFSET: u16 = 2;
const PROXY_PORT_OFFSET: u16 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The API URL of each store, in the order of `nodes`.
    pub api: Vec<String>,
    pub ca_file: PathBuf,
    /// The operator's token.
    pub token: String,
    /// The memory-backed directory of the stores on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime_directory: Option<PathBuf>,
    #[serde(default)]
    pub options: NodeOptions,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub role: Role,
    pub id: Id,
    /// The process that was started last. 0 if this directory has started none.
    #[serde(default)]
    pub pid: u32,
    /// Runs the node in the foreground.
    #[serde(default)]
    pub command: Vec<String>,
    /// Variables that are added to the environment of `command`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub environment: BTreeMap<String, String>,
    #[serde(default)]
    pub data_directory: PathBuf,
    #[serde(default)]
    pub log_file: PathBuf,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probe_address: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_address: Option<String>,
    pub failure_domain: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// The name or IP address at which other nodes reach this one.
    pub machine: String,
    /// The port of links between nodes.
    pub port: u16,
}

impl Manifest {
    /// Lays out the nodes of `config`. `locate_node` returns the machine and first port of a role's node by index.
    pub(super) fn lay_out(
        config: &ClusterConfig,
        mut locate_node: impl FnMut(Role, usize) -> Result<(String, u16)>,
    ) -> Result<Self> {
        config.validate()?;
        let name_nodes = |role: Role, count| {
            (0..count).map(move |index| {
                (role, index, format_id(format_args!("{role}-{index}")), format!("{role}-domain-{index}"))
            })
        };
        let agents = (config.hosts.iter().enumerate())
            .map(|(index, host)| (Role::Agent, index, host.id.clone(), host.rack.clone()));
        let names = name_nodes(Role::Store, config.store_count).chain(name_nodes(Role::Relay, config.relay_count));
        let names = names.chain(name_nodes(Role::Witness, config.count_witnesses()));
        let (mut nodes, zones) = (Vec::new(), list_zones(&config.hosts));
        for (role, index, id, failure_domain) in names.chain(agents) {
            let (machine, port) = locate_node(role, index)?;
            nodes.push(Node {
                role,
                id,
                pid: 0,
                command: Vec::new(),
                environment: BTreeMap::new(),
                data_directory: PathBuf::new(),
                log_file: PathBuf::new(),
                probe_address: (role == Role::Agent).then(|| format!("{machine}:{}", port + SERVICE_PORT_OFFSET)),
                metrics_address: (role != Role::Agent).then(|| format!("{machine}:{}", port + METRICS_PORT_OFFSET)),
                failure_domain,
                zone: match role {
                    Role::Agent => config.hosts[index].zone.clone(),
                    _ => zones.iter().cycle().nth(index).map(ToString::to_string),
                },
                machine,
                port,
            });
        }
        Ok(Self {
            api: nodes[..config.store_count].iter().map(Node::get_api_url).collect(),
            ca_file: PathBuf::new(),
            token: String::new(),
            runtime_directory: None,
            options: config.options.clone(),
            nodes,
        })
    }

    /// Reads `directory/cluster.json`, resolving a relative `ca_file` against `directory`.
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let parse_file = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(&path)?)?);
        let manifest = parse_file().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { ca_file: directory.join(&manifest.ca_file), ..manifest })
    }

    /// Replaces `directory/cluster.json` atomically. Only its owner can read it, because it holds the token.
    pub(super) fn write(&self, directory: &Path) -> Result<()> {
        let path = directory.join(MANIFEST_FILE);
        let write_file = || {
            let mut writer = BufWriter::new(NamedTempFile::new_in(directory)?);
            serde_json::to_writer_pretty(&mut writer, self)?;
            writer.write_all(b"\n")?;
            let file = writer.into_inner()?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            anyhow::Ok(())
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns a client with the operator's token.
    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.api, &self.ca_file, &self.token)?)
    }

    pub fn iter_nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the numbers of stores, relays and agents.
    pub fn count_nodes(&self) -> [usize; 3] {
        [Role::Store, Role::Relay, Role::Agent].map(|role| self.iter_nodes(role).count())
    }

    pub fn list_zones(&self) -> BTreeSet<&str> {
        self.nodes.iter().filter_map(|node| node.zone.as_deref()).collect()
    }

    pub fn find_node(&self, id: &str) -> Result<&Node> {
        self.nodes.iter().find(|node| node.id.as_str() == id).with_context(|| format!("the cluster has no node {id:?}"))
    }
}

impl Node {
    /// Returns the node's own IP address in a cluster on one machine.
    pub(super) fn get_loopback_address(&self) -> Option<IpAddr> {
        self.machine.parse().ok().filter(IpAddr::is_loopback)
    }

    fn get_bind_address(&self, port_offset: u16) -> SocketAddr {
        SocketAddr::new(self.get_loopback_address().unwrap_or(Ipv4Addr::UNSPECIFIED.into()), self.port + port_offset)
    }

    pub(super) fn get_listen_address(&self) -> SocketAddr {
        self.get_bind_address(0)
    }

    /// Returns the listen address of a store's API or an agent's probe port.
    pub(super) fn get_service_listen_address(&self) -> SocketAddr {
        self.get_bind_address(SERVICE_PORT_OFFSET)
    }

    pub(super) fn get_metrics_listen_address(&self) -> SocketAddr {
        self.get_bind_address(METRICS_PORT_OFFSET)
    }

    pub(super) fn get_proxy_listen_address(&self) -> SocketAddr {
        self.get_bind_address(PROXY_PORT_OFFSET)
    }

    pub(crate) fn get_advertised_address(&self, has_proxies: bool) -> String {
        format!("{}:{}", self.machine, self.port + if has_proxies { PROXY_PORT_OFFSET } else { 0 })
    }

    pub(super) fn get_api_url(&self) -> String {
        format!("https://{}:{}", self.machine, self.port + SERVICE_PORT_OFFSET)
    }
}
