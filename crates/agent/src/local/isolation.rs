//! Gives a TAP an [`IsolationProgram`] in place of its `tc` filters, whose qdisc would exclude libvirt's.
//!
//! The program's id is recorded first, in an alternative name of the TAP. The record thus lasts as long as the TAP does.

use anyhow::{Context, Result};
use epochwall_datapath::IsolationProgram;
use epochwall_host_network::{Interface, run_filter_batch};
use tokio::task::spawn_blocking;

const NAME_PREFIX: &str = "epochwall-guard-";

fn list_program_ids(tap: &Interface) -> impl Iterator<Item = u32> {
    tap.altnames.iter().filter_map(|name| name.strip_prefix(NAME_PREFIX)?.parse().ok())
}

pub(super) fn has_program(tap: &Interface) -> bool {
    list_program_ids(tap).any(|id| IsolationProgram::is_attached(tap.ifindex, id))
}

/// Returns false if this host cannot load the program.
pub(super) async fn install_program(tap: &Interface) -> Result<bool> {
    if !has_program(tap) {
        let index = tap.ifindex;
        let program = match spawn_blocking(move || IsolationProgram::load(index)).await? {
            Ok(program) => program,
            Err(error) => {
                tracing::info!(tap = tap.ifname, %error, "cannot load a tcx program, so the TAP gets tc filters");
                return Ok(false);
            }
        };
        tap.change_alternative_name("add", &format!("{NAME_PREFIX}{}", program.id)).await?;
        let result = spawn_blocking(move || program.attach(index)).await?;
        result.with_context(|| format!("cannot attach a tcx program to {}", tap.ifname))?;
        // `tap` names only those that an interruption has left incomplete.
        remove_programs(tap).await?;
    }
    tap.delete_guest_filters().await?;
    Ok(true)
}

pub(super) async fn remove_programs(tap: &Interface) -> Result<()> {
    for id in list_program_ids(tap) {
        let index = tap.ifindex;
        let result = spawn_blocking(move || IsolationProgram::detach(index, id)).await?;
        result.with_context(|| format!("cannot detach the tcx program {id} from {}", tap.ifname))?;
        tap.change_alternative_name("del", &format!("{NAME_PREFIX}{id}")).await?;
    }
    Ok(())
}

/// Gives the TAP of a detached port `tc` filters, which its owner can delete. One with an `ingress` qdisc keeps its program.
pub(super) async fn replace_program_by_filters(name: &str, index: u32) -> Result<()> {
    let tap = Interface::inspect(name, &[]).await?;
    if tap.ifindex == index && has_program(&tap) && run_filter_batch(&tap.list_guest_filter_commands()).await.is_ok() {
        remove_programs(&tap).await?;
    }
    Ok(())
}
