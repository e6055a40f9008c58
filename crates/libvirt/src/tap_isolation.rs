//! Keeps a TAP from the host's own stack from its creation until it has a port, with rules of nftables.
//!
//! libvirt sets a hot-plugged TAP up and passes it to QEMU before any other program learns of it. So the rules exist
//! beforehand, outlive the service, and apply to every TAP that is not known to belong to something else.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};
use epochwall_host_network::{Interface, LinkState, run_blocking, run_program_with_input};

use crate::domain::DomainStatus;
use crate::record::DomainRecord;

/// The family of each table, its hooks for received and for sent frames, and a further condition on the interface's name.
///
/// A bridge's TAPs are exempt unless libvirt has named them, because agents and other programs put their own there.
const TABLES: [(&str, [&str; 2], Option<&str>); 3] = [
    ("inet", ["prerouting", "postrouting"], None),
    ("arp", ["input", "output"], None),
    ("bridge", ["prerouting", "postrouting"], Some(LIBVIRT_PREFIX)),
];
const LIBVIRT_PREFIX: &str = "vnet";
/// Is inverted in each exempt index. `nft` lists an interface's own index as its name, and refuses to load a saved ruleset that
/// names a missing interface.
const INDEX_MASK: u32 = 1 << 30;

/// The TAPs that the rules do not apply to.
#[derive(Default, PartialEq)]
struct Exemptions {
    indexes: BTreeSet<u32>,
    /// Of the host's own TAPs, which their programs may create again while the service is down.
    names: BTreeSet<String>,
}

impl Exemptions {
    fn format_script(&self) -> String {
        let format_set = |name: &str, kind: &str, elements: Vec<String>| match elements.join(", ") {
            elements if elements.is_empty() => format!("set {name} {{ type {kind}; }}\n"),
            elements => format!("set {name} {{ type {kind}; elements = {{ {elements} }}; }}\n"),
        };
        let mut script = String::new();
        for (family, hooks, prefix) in TABLES {
            script += &format!(
                "add table {family} epochwall\ndelete table {family} epochwall\ntable {family} epochwall {{\n"
            );
            let indexes = self.indexes.iter().map(|index| (index ^ INDEX_MASK).to_string());
            script += &format_set("exempt_indexes", "iface_index", indexes.collect());
            script +=
                &format_set("exempt_names", "ifname", self.names.iter().map(|name| format!("\"{name}\"")).collect());
            for (hook, key) in hooks.into_iter().zip(["iif", "oif"]) {
                let name_match = prefix.map(|prefix| format!("{key}name \"{prefix}*\" ")).unwrap_or_default();
                script += &format!(
                    "chain {hook} {{\ntype filter hook {hook} priority -500;\n{name_match}meta {key}kind \"tun\" meta {key}type ether \
                     meta {key}group 0 {key} ^ {INDEX_MASK} != @exempt_indexes {key}name != @exempt_names \
                     counter drop\n}}\n"
                );
            }
            script += "}\n";
        }
        script
    }
}

pub struct TapIsolation {
    status_directory: PathBuf,
    record_directory: PathBuf,
    /// What this process has last written, and how `nft` listed that.
    written: Option<(Exemptions, Vec<u8>)>,
}

impl TapIsolation {
    pub fn new(host: &crate::LibvirtHost) -> Self {
        Self {
            status_directory: host.status_directory.clone(),
            record_directory: host.record_directory.clone(),
            written: None,
        }
    }

    /// Fails if a table is missing.
    pub async fn list_rules() -> Result<Vec<u8>> {
        // nftables 1.0.6 finds only the last table of a script that lists several.
        let list_table = async |family| {
            run_program_with_input("nft", &["--stateless", "list", "table", family, "epochwall"], "").await
        };
        Ok(futures_util::future::try_join_all(TABLES.map(|(family, ..)| list_table(family))).await?.concat())
    }

    /// Replaces the tables in one transaction, unless they are as this process has written them and as the host needs them.
    pub async fn update_rules(&mut self) -> Result<()> {
        let (status_directory, record_directory) = (self.status_directory.clone(), self.record_directory.clone());
        let read_domains = move || {
            // The lock keeps a hook and the service from writing in another order than they have read.
            let lock = File::open(&record_directory).and_then(|file| file.lock().map(|()| file))?;
            anyhow::Ok((lock, list_unfollowed_taps(&status_directory, &record_directory)?))
        };
        let (_lock, indexes) = run_blocking(read_domains).await?;
        let mut exemptions = Exemptions { indexes, ..Exemptions::default() };
        let interfaces = Interface::list_interfaces().await?.into_iter();
        for tap in interfaces.filter(|tap| tap.is_tap_of_host() && !tap.ifname.starts_with(LIBVIRT_PREFIX)) {
            exemptions.indexes.insert(tap.ifindex);
            let is_plain_name = tap.ifname.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
            exemptions.names.extend(is_plain_name.then_some(tap.ifname));
        }
        if let Some((written, listing)) = &self.written
            && *written == exemptions
            && Self::list_rules().await.is_ok_and(|current| current == *listing)
        {
            return Ok(());
        }
        let result = run_program_with_input("nft", &["--file", "-"], &exemptions.format_script()).await;
        result.context("cannot install the rules that isolate a hot-plugged TAP")?;
        self.written = Some((exemptions, Self::list_rules().await?));
        Ok(())
    }
}

/// Returns the TAPs of the running domains that are marked `unfiltered`, or were started without the hook. It blocks.
fn list_unfollowed_taps(
    status_directory: &std::path::Path,
    record_directory: &std::path::Path,
) -> Result<BTreeSet<u32>> {
    let entries = match fs::read_dir(status_directory) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
        result => result.with_context(|| format!("cannot list {}", status_directory.display()))?,
    };
    let mut indexes = BTreeSet::new();
    for entry in entries {
        let file_name = entry?.file_name();
        let Some(name) = file_name.to_str().and_then(|name| name.strip_suffix(".xml")) else { continue };
        let read_status = |record: DomainRecord| {
            if record.is_active { Ok(None) } else { DomainStatus::read_file(status_directory, name) }
        };
        match DomainRecord::read_file(record_directory, name).and_then(read_status) {
            Ok(status) => {
                for tap in status.iter().flat_map(|status| status.domain.list_kernel_names()) {
                    indexes.extend(LinkState::read_by_name(tap)?.map(|link| link.index));
                }
            }
            Err(error) => tracing::warn!(domain = name, "the domain's TAPs stay isolated: {error:#}"),
        }
    }
    Ok(indexes)
}
