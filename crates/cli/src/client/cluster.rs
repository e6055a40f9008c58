//! `epochwall cluster`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::Subcommand;
use epochwall_client::types::{CertificateFilter, Voters};
use epochwall_policy::Id;
use serde_json::json;

use super::output::{format_list, format_table, format_time};
use super::progress::{format_change, wait_until_enforced};
use super::temporary_file::TemporaryFile;
use super::{Context, status};

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Show the leader, relays, witnesses, ill hosts, open migrations and waiting changes
    Status,
    /// Show the status continuously
    Top {
        #[arg(long, default_value_t = 1000, value_name = "MS", value_parser = clap::value_parser!(u64).range(50..))]
        interval_ms: u64,
        /// Stop after this many refreshes
        #[arg(long)]
        count: Option<u64>,
    },
    /// Wait until a revision is enforced
    Wait { revision: u64 },
    /// Save a consistent copy of the store while it runs
    Backup { file: PathBuf },
    /// After a restore, list the VMs that were created, moved, changed or deleted since the backup, and apply that
    Reconcile(super::reconcile::ReconcileArgs),
    /// Let the hosts open their gates after a restore. First reconcile, and repeat the lost changes
    ReleaseSessions,
    /// Make a running store node a voter
    AddVoter { node: Id },
    /// Remove a store node from the cluster
    RemoveVoter { node: Id },
    /// Make another voter the leader
    TransferLeadership { node: Id },
    /// Change the lease duration: how long a cut-off host forwards, and how long it can delay a change
    SetLease { duration_ms: u64 },
    #[command(flatten)]
    Witnesses(super::witnesses::WitnessCommand),
    /// List the nodes' certificates, with their serial numbers and expiry
    Certificates {
        /// Only those whose renewal has failed
        #[arg(long)]
        overdue: bool,
        #[command(flatten)]
        page: super::PageArgs,
    },
    /// Refuse a node certificate and all of its renewals, and close its connections
    RevokeCertificate {
        /// The certificate's serial number in hexadecimal
        serial: String,
    },
    /// List the serial numbers of revoked certificates
    RevokedCertificates,
}

impl ClusterCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        let format_voters = |voters: &Voters| format!("voters: {}", format_list(&voters.voters));
        match self {
            Self::Status => status::print_status(context).await,
            Self::Top { interval_ms, count } => {
                status::run_top(context, Duration::from_millis(interval_ms), count).await
            }
            Self::Wait { revision } => context.print(&wait_until_enforced(context, revision).await?, format_change),
            Self::Backup { file } => {
                let size_bytes = save_backup(context, &file).await?;
                let summary = format!("wrote {} to {}", indicatif::HumanBytes(size_bytes), file.display());
                context.print(&json!({ "file": file.to_string_lossy(), "size_bytes": size_bytes }), |_| summary)
            }
            Self::Reconcile(arguments) => arguments.run(context).await,
            Self::ReleaseSessions => {
                context.print(&client.release_sessions().await?, |_| "sessions: released".to_owned())
            }
            Self::AddVoter { node } => context.print(&client.add_voter(&node).await?, format_voters),
            Self::RemoveVoter { node } => context.print(&client.remove_voter(&node).await?, format_voters),
            Self::TransferLeadership { node } => {
                context.print(&client.transfer_leadership(&node).await?, |result| format!("leader: {}", result.leader))
            }
            Self::SetLease { duration_ms } => {
                context.print(&client.set_lease(duration_ms).await?, |_| format!("lease: {duration_ms} ms"))
            }
            Self::Witnesses(command) => command.run(context).await,
            Self::Certificates { overdue, page } => {
                let filter = CertificateFilter { overdue: overdue.then_some(true) };
                let page = page.fetch(async |query| client.list_certificates(&filter, query).await).await?;
                context.print_page(&page, ["NODE", "SERIAL", "EXPIRES"], |certificate| {
                    let suffix = if certificate.is_overdue { " (renewal overdue)" } else { "" };
                    let expiry = format_time(certificate.expires_unix_time_ms) + suffix;
                    [certificate.node.clone(), certificate.serial.clone(), expiry]
                })
            }
            Self::RevokeCertificate { serial } => {
                context.print(&client.revoke_certificate(&serial).await?, |revocation| match &revocation.node {
                    Some(node) => format!("certificate {serial} of {node}: revoked, and refused from now on"),
                    None => format!(
                        "serial {serial}: the store names no node that uses it, so none may be cut off; a replaced or \
                         unused certificate with it is refused from now on"
                    ),
                })
            }
            Self::RevokedCertificates => context.print(&client.list_all_revoked_certificates().await?, |revoked| {
                format_table(["SERIAL"], revoked.iter().map(|certificate| [certificate.serial.clone()]))
            }),
        }
    }
}

/// Replaces `path` only with a complete, synced backup that only its owner can read.
async fn save_backup(context: &Context, path: &Path) -> Result<u64> {
    let path = &resolve_backup_path(path)?;
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let temporary = TemporaryFile::create_in(directory)
        .with_context(|| format!("cannot create a file in {}", directory.display()))?;
    let mut file = tokio::fs::File::from_std(temporary.clone_file()?);
    let size_bytes = context.client.download_backup(&mut file).await?;
    file.sync_all().await?;
    temporary.persist_as(path).with_context(|| format!("cannot write {}", path.display()))?;
    std::fs::File::open(directory)?.sync_all()?;
    Ok(size_bytes)
}

/// Follows symbolic links, whose last target need not exist, because a rename would replace the link itself.
fn resolve_backup_path(path: &Path) -> Result<PathBuf> {
    match path.metadata() {
        Ok(metadata) => anyhow::ensure!(metadata.is_file(), "{} is not a regular file", path.display()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
        Err(error) => return Err(error).with_context(|| format!("cannot write {}", path.display())),
    }
    let mut path = path.to_owned();
    while let Ok(target) = path.read_link() {
        path.pop();
        path.push(target);
    }
    Ok(path)
}
