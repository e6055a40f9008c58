//! Disconnects an interface from the host's own network stack, with `tc` filters or an [`IsolationProgram`].
//!
//! The program's id is recorded first, in an alternative name of the interface. The record thus lasts as long as that does.

use std::io;

use anyhow::{Context, Result, bail};
use epochwall_datapath::IsolationProgram;
use epochwall_host_network::{Direction, LinkState, list_filters, run_blocking};

const NAME_PREFIX: &str = "epochwall-guard-";

/// What decides first about a frame that no flow cache has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Isolation {
    Program,
    Filter,
    /// The tcx program with this id. It can pass a frame to the host without running any later program or filter.
    ForeignProgram(u32),
    Missing,
}

impl Isolation {
    pub fn is_effective(self) -> bool {
        matches!(self, Self::Program | Self::Filter)
    }
}

/// An interface of a port, with the directions in which it must drop frames.
#[derive(Clone)]
pub(super) struct IsolatedLink {
    pub link: LinkState,
    directions: &'static [Direction],
    cache_program_ids: Vec<u32>,
}

impl IsolatedLink {
    /// The agent is the process behind an uplink that is a TAP, so that needs no filter.
    pub fn new(link: LinkState, is_guest_side: bool, cache_program_ids: Vec<u32>) -> Self {
        let directions: &[_] = match is_guest_side {
            true => &Direction::BOTH,
            false if link.is_tap() => &[],
            false => &[Direction::Ingress],
        };
        Self { link, directions, cache_program_ids }
    }

    fn list_program_ids(&self) -> Vec<u32> {
        self.link.alternative_names.iter().filter_map(|name| name.strip_prefix(NAME_PREFIX)?.parse().ok()).collect()
    }

    /// Returns the tcx programs other than flow caches, in order. It blocks.
    fn list_programs(&self, direction: Direction) -> Vec<u32> {
        let mut ids = IsolationProgram::list_programs(self.link.index, direction == Direction::Ingress);
        ids.retain(|id| !self.cache_program_ids.contains(id));
        ids
    }

    /// Returns the isolation of each direction. It blocks.
    pub fn inspect_isolation(&self) -> io::Result<Vec<Isolation>> {
        let inspect_direction = |&direction: &Direction| {
            Ok(match self.list_programs(direction).first() {
                Some(id) if self.list_program_ids().contains(id) => Isolation::Program,
                Some(&id) => Isolation::ForeignProgram(id),
                None if list_filters(self.link.index, direction)?.first().is_some_and(|filter| filter.is_own) => {
                    Isolation::Filter
                }
                None => Isolation::Missing,
            })
        };
        self.directions.iter().map(inspect_direction).collect()
    }

    /// Also reads the interface's names again.
    pub async fn read_isolation(&mut self) -> Result<Vec<Isolation>> {
        let mut current = self.clone();
        let result = run_blocking(move || {
            let link = LinkState::read_by_index(current.link.index)?;
            current.link = link.with_context(|| format!("interface {} was deleted", current.link.name))?;
            anyhow::Ok((current.inspect_isolation()?, current))
        });
        let isolation;
        (isolation, *self) = result.await?;
        Ok(isolation)
    }

    pub async fn is_isolated(&mut self) -> Result<bool> {
        Ok(self.read_isolation().await?.into_iter().all(Isolation::is_effective))
    }

    /// The program needs no qdisc, and precedes other programs. It is the fallback unless `prefers_program` is set.
    pub async fn install_isolation(&mut self, prefers_program: bool) -> Result<()> {
        if self.directions.is_empty() {
            return Ok(());
        }
        let has_program = self.read_isolation().await?.iter().all(|&isolation| isolation == Isolation::Program);
        if prefers_program && (has_program || self.install_program().await?) {
            return self.link.delete_guest_filters().await;
        }
        let result = self.link.install_filters(self.directions).await;
        if self.is_isolated().await? || !prefers_program && self.install_program().await? {
            return Ok(());
        }
        result.with_context(|| format!("cannot install the filters of {}", self.link.name))?;
        bail!("another program or filter of {} precedes the port's filter", self.link.name)
    }

    /// Returns false if this host cannot load the program.
    async fn install_program(&mut self) -> Result<bool> {
        let side = self.clone();
        let attach_program = move || {
            let Self { link, directions, .. } = &side;
            let program = match IsolationProgram::load(link.index) {
                Ok(program) => program,
                Err(error) => {
                    tracing::info!(interface = link.name, %error, "cannot load a tcx program");
                    return Ok(false);
                }
            };
            link.set_alternative_name(&format!("{NAME_PREFIX}{}", program.id), true)?;
            for &direction in *directions {
                program.attach(
                    link.index,
                    direction == Direction::Ingress,
                    side.list_programs(direction).first().copied(),
                )?;
            }
            // `link` names only the earlier ones.
            side.detach_programs().map(|()| true)
        };
        run_blocking(attach_program).await.with_context(|| format!("cannot attach a tcx program to {}", self.link.name))
    }

    fn detach_programs(&self) -> io::Result<()> {
        self.list_program_ids().into_iter().try_for_each(|id| {
            IsolationProgram::detach(self.link.index, id)?;
            self.link.set_alternative_name(&format!("{NAME_PREFIX}{id}"), false)
        })
    }

    async fn remove_programs(&mut self) -> Result<()> {
        self.read_isolation().await?;
        let side = self.clone();
        let result = run_blocking(move || side.detach_programs()).await;
        result.with_context(|| format!("cannot detach a tcx program from {}", self.link.name))
    }

    /// Deletes what would drop an uplink's frames because it was an earlier port's guest side.
    ///
    /// An uplink's frames cannot have the agent's mark instead: they would keep it on their way through the host.
    pub async fn install_uplink_isolation(&mut self) -> Result<()> {
        self.install_isolation(false).await?;
        let side = self.clone();
        let has_stale_program =
            move || side.list_programs(Direction::Egress).iter().any(|id| side.list_program_ids().contains(id));
        if run_blocking(has_stale_program).await {
            self.remove_programs().await?;
            self.install_isolation(false).await?;
        }
        self.link.delete_filters(if self.link.is_tap() { &Direction::BOTH } else { &[Direction::Egress] }).await
    }

    pub async fn remove_guest_isolation(&mut self) -> Result<()> {
        self.remove_programs().await?;
        self.link.delete_guest_filters().await
    }

    /// Gives the guest side of a detached port `tc` filters, which its owner can delete. It keeps its program if it has an
    /// `ingress` qdisc or another program.
    pub async fn replace_program_by_filters(&mut self) -> Result<()> {
        let (side, own_ids) = (self.clone(), self.list_program_ids());
        let has_only_own_programs = move || {
            let ids = Direction::BOTH.map(|direction| side.list_programs(direction)).concat();
            !ids.is_empty() && ids.iter().all(|id| own_ids.contains(id))
        };
        if run_blocking(has_only_own_programs).await && self.link.install_filters(&Direction::BOTH).await.is_ok() {
            self.remove_programs().await?;
        }
        Ok(())
    }
}
