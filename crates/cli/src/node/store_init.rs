//! `epochwall store init`

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use epochwall_lease::{DEFAULT_LEASE, MAX_LEASE, SlotList, SlotState, WitnessSlot};
use epochwall_policy::Id;
use epochwall_protocol::Term;
use epochwall_state::{State, Tables, TokenRole};
use epochwall_store::{RestoreOptions, create_tables, read_stopped_nodes, restore_tables};
use epochwall_transport::certificates::{WriteMode, write_file};

use super::parse_node_address;

#[expect(clippy::cast_possible_truncation, reason = "the value fits, and a constant cannot call `az`")]
const LEASE_RANGE_MS: std::ops::RangeInclusive<u64> = 500..=MAX_LEASE.as_millis() as u64;

/// In the data directory, the token of a restore without `--token-file`.
const DEFAULT_TOKEN_FILE_NAME: &str = "operator.token";
/// In the data directory, the path of a restore's `--token-file`, where `dev up` finds the token.
const TOKEN_PATH_FILE_NAME: &str = "operator-token-path";

/// Create a cluster, or restore one. Run this once, for one voter; the others start with empty data directories
#[derive(Args)]
pub struct InitArgs {
    /// This voter's data directory, which must be empty
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// This voter's id, as in its certificate
    #[arg(long)]
    id: Id,
    /// A voter and its advertised address. Repeat it for each voter, this one included
    #[arg(long = "voter", required = true, value_name = "ID=HOST:PORT", value_parser = parse_node_address)]
    voters: Vec<(Id, String)>,
    /// A dedicated witness and its advertised address. Repeat it for three or five [default: the slots of a restore's
    /// source, or else the witnesses that run when the first policy or VM is created]
    #[arg(long = "witness", value_name = "ID=HOST:PORT", value_parser = parse_node_address)]
    witnesses: Vec<(Id, String)>,
    /// A witness that renews only the hosts whose --zone is ZONE. Repeat it for three or five in each zone. A zone that is cut
    /// off then keeps forwarding, and blocks the changes that touch it. Only a restore changes this choice
    #[arg(long = "zone-witness", value_name = "ZONE:ID=HOST:PORT", value_parser = parse_zone_witness, conflicts_with = "witnesses")]
    zone_witnesses: Vec<WitnessSlot>,
    /// New file that receives an operator token. A restore suspends every other token [default in a restore:
    /// operator.token in the data directory]
    #[arg(long, value_name = "FILE", required_unless_present = "source")]
    token_file: Option<PathBuf>,
    /// How long a host may forward without contact, and so how long a silent host delays a change [default: 5000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(LEASE_RANGE_MS))]
    lease_ms: Option<u64>,
    /// The longest lease that `cluster set-lease` accepts, and so how long a recovery or a restore takes. A restore can
    /// raise it to 30000 [default: the lease, and at least 5000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(LEASE_RANGE_MS))]
    max_lease_ms: Option<u64>,
    /// Restore this backup as a new history. First stop every store node and witness of the old cluster
    #[arg(long, group = "source", value_name = "FILE")]
    from_backup: Option<PathBuf>,
    /// Like --from-backup, from the data directory of a stopped store node. Repeat it for a majority of the voters; the
    /// most advanced log is used
    #[arg(long, group = "source", value_name = "DIRECTORY")]
    from_data_directory: Vec<PathBuf>,
    /// Attest that the other voters' directories are lost, and lose every write that only those held
    #[arg(long, requires = "from_data_directory")]
    confirm_other_disks_lost: bool,
    /// Use the intact prefix of a damaged log in --from-data-directory, and lose every write after it
    #[arg(long, requires = "from_data_directory")]
    accept_damaged_log: bool,
    /// Attest that every old store node and witness is stopped. Without this, a restored store serves no write until
    /// `cluster fence-witnesses` attests it
    #[arg(long, requires = "source")]
    confirm_stopped: bool,
    /// Attest that this old store node is stopped, although its machine does not answer. Repeat it for each such node
    #[arg(long, requires = "source", value_name = "ID")]
    confirm_unreachable: Vec<Id>,
    /// Keep every gate closed until `cluster release-sessions`, so that you can first repeat the lost changes. This is
    /// the default of a restore
    #[arg(long, requires = "source")]
    hold_sessions: bool,
    /// Open the gates without `cluster release-sessions`, under the source's rules and certificates, including those
    /// that were revoked since
    #[arg(long, requires = "source", conflicts_with = "hold_sessions")]
    resume_with_old_rules: bool,
}

pub fn initialize_store(arguments: InitArgs) -> Result<()> {
    let InitArgs { data_directory, id, voters, .. } = &arguments;
    let voter_ids: BTreeSet<_> = voters.iter().map(|(id, _)| id).collect();
    ensure!(voter_ids.len() == voters.len(), "--voter names an id more than once");
    ensure!(voter_ids.contains(id), "--id {id} is not among the voters");
    let (mut tables, secret) = add_operator_token(load_tables(&arguments)?)?;
    set_witness_slots(&mut tables, &arguments)?;
    let is_restore = tables.restore.is_some();
    let token_file = arguments.token_file.clone().unwrap_or_else(|| data_directory.join(DEFAULT_TOKEN_FILE_NAME));
    let (existing_files, mut new_files) = (list_files(data_directory), Vec::new());
    // The directory exists by then, and holds no store's data.
    let write_files = |writer: &mut dyn Write| {
        let mut write_new_file = |path: PathBuf, contents: &[u8]| {
            write_file(&path, contents, 0o600, WriteMode::CreateDurably).map(|()| new_files.push(path))
        };
        write_new_file(token_file.clone(), format!("{secret}\n").as_bytes())
            .context("cannot create the token file")
            .map_err(std::io::Error::other)?;
        if is_restore && arguments.token_file.is_some() {
            let path = token_file.canonicalize()?;
            write_new_file(data_directory.join(TOKEN_PATH_FILE_NAME), path.as_os_str().as_bytes())
                .map_err(std::io::Error::other)?;
        }
        tables.write_snapshot(writer)
    };
    let result = epochwall_consensus::create_cluster(data_directory, tables.history, id, voters, write_files);
    if result.is_err() {
        new_files.iter().for_each(|path| _ = std::fs::remove_file(path));
    }
    let ownership_result = assign_new_files_to_owner(data_directory, &existing_files);
    result.with_context(|| format!("cannot create a cluster in {}", data_directory.display()))?;
    ownership_result
        .with_context(|| format!("cannot give the new files to the owner of {}", data_directory.display()))?;
    let (history, policy_count, vm_count) = (tables.history, tables.policies.len(), tables.vms.len());
    println!(
        "Created history {history} with {policy_count} policies and {vm_count} VMs. Start all {} voters.",
        voters.len()
    );
    if is_restore {
        println!(
            "The new operator token is in {}; move it to a safe place. Every other token is suspended until you approve \
             it: see `epochwall token list --suspended`. Then run `epochwall cluster reconcile`.",
            token_file.display()
        );
    }
    if tables.are_sessions_held() {
        println!("No traffic passes until you run `epochwall cluster release-sessions`.");
    }
    if *tables.leases.get_slot_state() == SlotState::Open {
        println!(
            "No --witness is named. Start any dedicated witnesses before you create the first policy or VM, which fixes \
             the witness slots."
        );
    }
    if let Some(set) = tables.leases.find_unlisted_set().filter(|_| !arguments.confirm_stopped) {
        println!(
            "The store stays suspended until you attest that every old store node and witness has been stopped: \
             `epochwall cluster fence-witnesses {} --confirm-stopped`.",
            set.id
        );
    }
    Ok(())
}

fn parse_zone_witness(text: &str) -> Result<WitnessSlot> {
    let parts = text.split_once(':').filter(|(zone, _)| !zone.contains('='));
    let (zone, witness) = parts.context("expected ZONE:ID=HOST:PORT")?;
    let (zone, (id, address)) = (zone.parse::<Id>().context("invalid zone")?, parse_node_address(witness)?);
    Ok(WitnessSlot { id, address, zone: Some(zone.to_string()) })
}

/// Without `--witness` or `--zone-witness`, checks the slots of the source against the new voters.
fn set_witness_slots(tables: &mut Tables, arguments: &InitArgs) -> Result<()> {
    let voter_ids = Vec::from_iter(arguments.voters.iter().map(|(id, _)| id.clone()));
    let check_slots = |witnesses| SlotList::new(witnesses, &voter_ids).context("invalid --witness");
    let check_zone_slots = |slots| SlotList::from_zone_slots(slots, &voter_ids).context("invalid --zone-witness");
    let slots = match tables.leases.get_slot_state().get_slots() {
        _ if !arguments.witnesses.is_empty() => check_slots(arguments.witnesses.clone()),
        _ if !arguments.zone_witnesses.is_empty() => check_zone_slots(arguments.zone_witnesses.clone()),
        Some(slots) if tables.leases.has_zones() => check_zone_slots(slots.to_vec()),
        Some(slots) => check_slots(slots.iter().map(|slot| (slot.id.clone(), slot.address.clone())).collect()),
        None => return Ok(()),
    };
    tables.fix_witness_slots(slots?);
    Ok(())
}

/// Returns an empty set if `directory` cannot be read, as when it does not exist yet.
fn list_files(directory: &Path) -> BTreeSet<PathBuf> {
    std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// The store node runs as the owner of `data_directory`, and could not open the files that root has created in it.
fn assign_new_files_to_owner(data_directory: &Path, existing_files: &BTreeSet<PathBuf>) -> std::io::Result<()> {
    let metadata = data_directory.metadata()?;
    if !rustix::process::geteuid().is_root() || metadata.uid() == 0 {
        return Ok(());
    }
    list_files(data_directory)
        .difference(existing_files)
        .try_for_each(|path| lchown(path, Some(metadata.uid()), Some(metadata.gid())))
}

fn load_tables(arguments: &InitArgs) -> Result<Tables> {
    let lease = arguments.lease_ms.map(Duration::from_millis);
    let max_lease = arguments.max_lease_ms.map(Duration::from_millis);
    let tables = match (&arguments.from_backup, &arguments.from_data_directory[..]) {
        (Some(path), _) => {
            let read_backup = || anyhow::Ok(Tables::read_snapshot(&mut File::open(path)?)?);
            read_backup().with_context(|| format!("cannot read the backup {}", path.display()))?
        }
        (_, directories @ [_, ..]) => {
            let (tables, required_count) = read_stopped_nodes(directories, arguments.accept_damaged_log)?;
            if let Some(required_count) = required_count.filter(|_| !arguments.confirm_other_disks_lost) {
                bail!(
                    "another voter may hold acknowledged writes after revision {}; repeat --from-data-directory for the \
                     directories of {required_count} different voters, or give those writes up with \
                     --confirm-other-disks-lost. A second copy of a directory, or that of a removed voter, does not count",
                    tables.revision
                );
            }
            tables
        }
        (None, []) => {
            let mut tables = create_tables(lease.unwrap_or(DEFAULT_LEASE));
            let max_lease = max_lease.unwrap_or(tables.leases.get_max_lease());
            let lease_ms = tables.leases.get_lease().as_millis();
            ensure!(
                max_lease.as_millis() >= lease_ms,
                "--max-lease-ms must be at least the lease, which is {lease_ms} ms"
            );
            tables.leases.set_max_lease(max_lease);
            return Ok(tables);
        }
    };
    restore_tables(
        tables,
        &RestoreOptions {
            lease,
            max_lease,
            voters: &arguments.voters,
            is_stop_confirmed: arguments.confirm_stopped,
            unreachable_nodes: &arguments.confirm_unreachable,
            holds_sessions: !arguments.resume_with_old_rules,
        },
    )
}

/// Also returns the token's secret.
fn add_operator_token(tables: Tables) -> Result<(Tables, String)> {
    let id = if tables.restore.is_some() { format!("operator-{}", tables.history) } else { "operator".to_owned() };
    let (secret, command) = epochwall_api::generate_token(id.parse()?, TokenRole::Operator, false, None);
    let mut state = State::from(tables);
    state.apply(Term::ZERO, Some(command.into())).0?;
    Ok((Tables::clone(&state), secret))
}
