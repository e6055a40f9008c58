//! Creates a cluster's directory (addresses, certificates, command lines, the first store's disk) and starts it.

use std::fs::{self, DirBuilder};
use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use az::Az;
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::{Role, TransportConfig};
use rayon::prelude::*;

use super::manifest::{MANIFEST_FILE, PORTS_PER_NODE};
use super::process::{Processes, StopMode, stop_processes};
use super::readiness::wait_for_processes;
use super::restored_token::find_restored_token;
use super::{ClusterConfig, Manifest, Node};

pub(super) const CERTIFICATE_DIRECTORY: &str = "certificates";
const RUNTIME_ROOT: &str = "/dev/shm";
/// A symbolic link from a runtime directory to the cluster directory that reserved it.
const OWNER_LINK: &str = "owner";
/// Below the ephemeral ports, so that no outbound connection takes the port of a node that is down.
const LOCAL_PORTS: Range<u16> = 10_000..16_000;
const NODES_PER_SUBNET: usize = 250;
const MAX_LOCAL_NODE_COUNT: usize = 256 * NODES_PER_SUBNET;
const MAX_SEED_COUNT: usize = 4;

/// Starts a cluster that outlives this process. In a directory that already has one, starts the nodes that are down,
/// and adopts the operator token of a restore.
pub fn start_cluster(binary: &Path, directory: &Path, config: &ClusterConfig) -> Result<Manifest> {
    let directory = create_directory(directory)?;
    let mut manifest = if directory.join(MANIFEST_FILE).exists() {
        Manifest::read(&directory)?
    } else {
        create_cluster(binary, &directory, config)?
    };
    reclaim_runtime_directory(&manifest, &directory)?;
    if let Some(token) = find_restored_token(&manifest)? {
        manifest.token = token.secret;
        manifest.write(&directory)?;
        fs::remove_file(token.source_path)?;
    }
    let mut processes = Processes::default();
    let result = (processes.spawn_missing(&mut manifest.nodes))
        .and_then(|()| manifest.write(&directory))
        .and_then(|()| wait_for_processes(&manifest, &mut processes));
    if result.is_err() {
        processes.kill_all();
    }
    result.map(|()| manifest)
}

/// Stops every process of the cluster in `directory`, also those restarted by others, and returns their number.
pub fn stop_cluster(directory: &Path, mode: StopMode) -> Result<usize> {
    let manifest = Manifest::read(directory)?;
    let stopped_count = stop_processes(&manifest.nodes, mode)?;
    if let Some(runtime_directory) = &manifest.runtime_directory
        && is_reserved_by(runtime_directory, &directory.canonicalize()?)
    {
        fs::remove_dir_all(runtime_directory)
            .with_context(|| format!("cannot remove {}", runtime_directory.display()))?;
    }
    Ok(stopped_count)
}

/// Fills the absolute path `directory` with everything that a cluster on this machine needs. Starts no node.
pub(super) fn create_cluster(binary: &Path, directory: &Path, config: &ClusterConfig) -> Result<Manifest> {
    config.validate()?;
    let node_count = config.store_count + config.relay_count + config.count_witnesses() + config.hosts.len();
    ensure!(node_count <= MAX_LOCAL_NODE_COUNT, "{node_count} nodes exceed one machine's {MAX_LOCAL_NODE_COUNT}");
    ensure_empty(directory)?;
    let (network, port, runtime_directory) = reserve_addresses(directory)?;
    let create_files = || {
        let mut node_index = 0;
        let mut manifest = Manifest::lay_out(config, |_, _| {
            let (subnet, offset) = (node_index / NODES_PER_SUBNET, node_index % NODES_PER_SUBNET);
            node_index += 1;
            Ok((Ipv4Addr::new(127, network, subnet.az::<u8>(), offset.az::<u8>() + 1).to_string(), port))
        })?;
        manifest.runtime_directory = Some(runtime_directory.clone());
        let authority = Authority::create(&directory.join(CERTIFICATE_DIRECTORY))?;
        prepare_nodes(&mut manifest, |_| true, binary, directory, &authority, config.has_proxies)?;
        manifest.token = initialize_store(&manifest, binary, &manifest.nodes[0].data_directory, config.has_proxies)?;
        manifest.write(directory)?;
        Ok(manifest)
    };
    create_files().inspect_err(|_| {
        // `directory` was empty, so it holds only a partial cluster. The first error is the one to report.
        for path in [runtime_directory.clone()]
            .into_iter()
            .chain([CERTIFICATE_DIRECTORY, "data", "logs"].map(|name| directory.join(name)))
        {
            let _ = fs::remove_dir_all(path);
        }
    })
}

/// Returns the absolute path.
pub(super) fn create_directory(directory: &Path) -> Result<PathBuf> {
    (fs::create_dir_all(directory).and_then(|()| directory.canonicalize()))
        .with_context(|| format!("cannot create the directory {}", directory.display()))
}

/// Refuses a directory that holds files under the names that a cluster uses.
pub(super) fn ensure_empty(directory: &Path) -> Result<()> {
    for name in [MANIFEST_FILE, CERTIFICATE_DIRECTORY, "data", "logs"] {
        ensure!(
            !directory.join(name).exists(),
            "{} already exists; use a new directory",
            directory.join(name).display()
        );
    }
    Ok(())
}

/// Chooses a network `127.N.0.0/16` and a first port, which every node uses on its own address.
///
/// The runtime directory's name holds the reservation, so it lasts while nodes are down.
fn reserve_addresses(directory: &Path) -> Result<(u8, u16, PathBuf)> {
    for _ in 0..100 {
        let network = rand::random_range(16..=254);
        let port = rand::random_range(LOCAL_PORTS) / PORTS_PER_NODE * PORTS_PER_NODE;
        let address = Ipv4Addr::new(127, network, 0, 1);
        let is_free = |port| TcpListener::bind((address, port)).is_ok() && UdpSocket::bind((address, port)).is_ok();
        let runtime_directory = Path::new(RUNTIME_ROOT).join(format!("epochwall-dev-{network}-{port}"));
        if (port..port + PORTS_PER_NODE).all(is_free) && reserve_runtime_directory(&runtime_directory, directory)? {
            return Ok((network, port, runtime_directory));
        }
    }
    bail!("found no free loopback ports in {LOCAL_PORTS:?}")
}

pub(super) fn name_runtime_directory() -> PathBuf {
    Path::new(RUNTIME_ROOT).join(format!("epochwall-dev-{:016x}", rand::random::<u64>()))
}

/// Reserves the runtime directory again after `stop_cluster` or a reboot removed it.
pub(super) fn reclaim_runtime_directory(manifest: &Manifest, directory: &Path) -> Result<()> {
    let Some(runtime_directory) = &manifest.runtime_directory else {
        bail!("{} is a plan for several machines; start it with `epochwall dev start`", directory.display());
    };
    ensure!(
        reserve_runtime_directory(runtime_directory, directory)? || is_reserved_by(runtime_directory, directory),
        "another cluster has reserved this cluster's addresses in {}",
        runtime_directory.display()
    );
    Ok(())
}

/// Returns false if `runtime_directory` exists.
fn reserve_runtime_directory(runtime_directory: &Path, owner: &Path) -> Result<bool> {
    let result = DirBuilder::new().mode(0o700).create(runtime_directory);
    match result.and_then(|()| symlink(owner, runtime_directory.join(OWNER_LINK))) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot create {}", runtime_directory.display())),
    }
}

fn is_reserved_by(runtime_directory: &Path, owner: &Path) -> bool {
    fs::read_link(runtime_directory.join(OWNER_LINK)).is_ok_and(|target| target == owner)
}

/// Gives each node that `is_selected` its certificate, directories and command line under `directory`.
pub(super) fn prepare_nodes(
    manifest: &mut Manifest,
    is_selected: impl Fn(&Node) -> bool + Sync,
    binary: &Path,
    directory: &Path,
    authority: &Authority,
    has_proxies: bool,
) -> Result<()> {
    let list_addresses =
        |role| manifest.iter_nodes(role).map(|node| node.get_advertised_address(has_proxies)).collect();
    let (stores, relays): (Vec<_>, Vec<_>) = (list_addresses(Role::Store), list_addresses(Role::Relay));
    let seeds = if relays.is_empty() { &stores } else { &relays };
    let certificate_directory = create_directory(&directory.join(CERTIFICATE_DIRECTORY))?;
    let log_directory = create_directory(&directory.join("logs"))?;
    manifest.ca_file = TransportConfig::from_directory(&certificate_directory, "").ca_file;
    let runtime_directory = manifest.runtime_directory.as_ref().context("the cluster has no runtime directory")?;
    let options = &manifest.options;
    manifest.nodes.par_iter_mut().enumerate().filter(|(_, node)| is_selected(node)).try_for_each(|(index, node)| {
        let mut request = CertificateRequest::new(node.role, node.id.clone());
        if node.role == Role::Store {
            request = request.with_names([&node.machine]);
        }
        if let Some(seconds) = options.certificate_seconds {
            request.validity = std::time::Duration::from_secs(seconds.into());
        }
        let credentials = authority.issue_files(&request, &certificate_directory)?;
        node.data_directory = create_directory(&directory.join("data").join(node.id.as_str()))?;
        node.log_file = log_directory.join(format!("{}.log", node.id));
        let mut flags = vec![
            ("--ca-file", format_path(&credentials.ca_file)?),
            ("--certificate-file", format_path(&credentials.certificate_file)?),
            ("--key-file", format_path(&credentials.key_file)?),
            ("--listen", node.get_listen_address().to_string()),
            ("--advertise", node.get_advertised_address(has_proxies)),
            ("--failure-domain", node.failure_domain.clone()),
        ];
        let zone = options.has_machine_zones.then(|| node.machine.clone()).or(node.zone.clone());
        flags.extend(zone.map(|zone| ("--zone", zone)));
        flags.extend(node.get_loopback_address().map(|address| ("--source-address", address.to_string())));
        if matches!(node.role, Role::Store | Role::Agent) {
            flags.push(("--data-directory", format_path(&node.data_directory)?));
            flags.push(("--runtime-directory", format_path(&runtime_directory.join(node.id.as_str()))?));
        }
        if node.role != Role::Agent {
            flags.push(("--stores", stores.join(",")));
            flags.push(("--metrics-listen", node.get_metrics_listen_address().to_string()));
        }
        let extra_arguments: &[String] = match node.role {
            Role::Store => {
                flags.push(("--api-listen", node.get_service_listen_address().to_string()));
                flags.push(("--api-advertise", node.get_api_url()));
                flags.extend((options.get_witness_count() == 0).then(|| ("--witnesses", "0".to_owned())));
                &options.store_arguments
            }
            Role::Relay => &options.relay_arguments,
            Role::Witness => &[],
            Role::Agent => {
                let own_seeds =
                    (0..seeds.len().min(MAX_SEED_COUNT)).map(|offset| &*seeds[(index + offset) % seeds.len()]);
                flags.push(("--relays", own_seeds.collect::<Vec<_>>().join(",")));
                flags.push(("--probe-address", node.get_service_listen_address().to_string()));
                &options.agent_arguments
            }
        };
        node.command = vec![format_path(binary)?, node.role.to_string()];
        node.command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]));
        node.command.extend_from_slice(extra_arguments);
        Ok(())
    })
}

fn format_path(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("the path {} is not UTF-8", path.display()))?.to_owned())
}

/// Creates the first store's disk in `data_directory`, and returns the operator's token.
pub(super) fn initialize_store(
    manifest: &Manifest,
    binary: &Path,
    data_directory: &Path,
    has_proxies: bool,
) -> Result<String> {
    let token_directory = tempfile::tempdir()?;
    let token_file = token_directory.path().join("token");
    let mut command = create_init_command(manifest, binary, &manifest.nodes[0], has_proxies);
    command.arg("--data-directory").arg(data_directory).arg("--token-file").arg(&token_file);
    command.args(manifest.options.lease_ms.map(|lease_ms| format!("--lease-ms={lease_ms}")));
    command.args(manifest.options.max_lease_ms.map(|lease_ms| format!("--max-lease-ms={lease_ms}")));
    run_init_command(command)?;
    Ok(fs::read_to_string(token_file)?.trim().to_owned())
}

/// Returns `store init` for `node`, with the cluster's stores as the voters, and a slot for each witness.
pub(super) fn create_init_command(manifest: &Manifest, binary: &Path, node: &Node, has_proxies: bool) -> Command {
    let mut command = Command::new(binary);
    command.args(["store", "init", "--id", node.id.as_str()]);
    for store in manifest.iter_nodes(Role::Store) {
        command.arg(format!("--voter={}={}", store.id, store.get_advertised_address(has_proxies)));
    }
    for witness in manifest.iter_nodes(Role::Witness) {
        let slot = format!("{}={}", witness.id, witness.get_advertised_address(has_proxies));
        command.arg(match witness.zone.as_ref().filter(|_| manifest.options.has_zone_witnesses) {
            Some(zone) => format!("--zone-witness={zone}:{slot}"),
            None => format!("--witness={slot}"),
        });
    }
    command
}

/// Returns the standard output.
pub(super) fn run_init_command(mut command: Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {}", command.get_program().display()))?;
    ensure!(output.status.success(), "`store init` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
