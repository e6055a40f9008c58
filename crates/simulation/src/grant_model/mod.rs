//! An exhaustive search over the real store, relay and agent machines, for one VM and one policy, and optionally a
//! neighbor on the first host.
//!
//! Leases are assumed safe, which [`crate::lease_model`] checks: a lease lasts exactly until its session ends. Reports
//! reach the leader at once, so changes are acknowledged as early as possible. Everything else is a choice: when a
//! proposal commits, how many of its effects each host's relay has received, and when a build, handoff or timeout happens.

mod host;
mod leases;
mod uploads;
mod world;

use epochwall_state::Decision;
use stateright::{Checker, Model, Property};

use self::world::World;
use crate::workload::Edit;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub host_count: usize,
    /// Stagings, cutovers, aborts, cold moves, unplacements, deletions and creations.
    pub placement_count: u8,
    /// Policy edits and detachments.
    pub change_count: u8,
    /// Expiries and restarts.
    pub failure_count: u8,
    /// Staged replacements of the policy.
    pub upload_count: u8,
    /// The first host also has a VM with the policy and one of its own, so that its VMs can lag separately.
    pub has_neighbor: bool,
}

impl Bounds {
    pub const fn new(host_count: usize, placement_count: u8, change_count: u8, failure_count: u8) -> Self {
        Self { host_count, placement_count, change_count, failure_count, upload_count: 0, has_neighbor: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Prepare {
        host: usize,
    },
    Finish(Decision),
    Place {
        host: usize,
    },
    Unplace,
    Delete,
    /// Reuses the deleted VM's id.
    Create {
        host: usize,
    },
    ChangePolicy(Edit),
    ChangeNeighborPolicy(Edit),
    DetachPolicy,
    /// Logs the start of an upload, and all of its chunks but the last.
    BeginUpload,
    /// Logs the entry at `index` of those that the uploads have left: a last chunk, a preparation, a freeing or a commit.
    ContinueUpload {
        index: usize,
    },
    Expire {
        host: usize,
    },
    Crash {
        host: usize,
    },
    Upgrade {
        host: usize,
    },
    CommitProposal {
        index: usize,
    },
    /// The host's relay receives effects, and sends one update for all of them.
    Synchronize {
        host: usize,
        effect_count: usize,
    },
    FinishBuild {
        host: usize,
        index: usize,
    },
    Release {
        host: usize,
    },
    /// A handoff stays deliverable, so it can be late, repeated or lost.
    DeliverHandoff {
        index: usize,
    },
    TimeOutHandoff {
        host: usize,
    },
    /// The witness requires the revision that the host has received, until its lagging gates have closed.
    TimeOutRules {
        host: usize,
    },
}

#[derive(Debug)]
pub struct SearchResult {
    pub state_count: usize,
    /// The violation, and the steps that lead to it.
    pub counterexample: Option<(String, Vec<Step>)>,
}

impl Model for Bounds {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(*self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.list_internal_steps(steps);
        world.list_external_steps(steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take_step(step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |_, world: &World| world.check_promises().is_ok())]
    }
}

const PROPERTY: &str = "the promises hold";

pub fn search_states(bounds: Bounds, thread_count: usize) -> SearchResult {
    let checker = bounds.checker().threads(thread_count).spawn_dfs().join();
    let counterexample = checker.discovery(PROPERTY).map(|path| {
        (path.last_state().check_promises().expect_err("the path ends in a violation"), path.into_actions())
    });
    SearchResult { state_count: checker.unique_state_count(), counterexample }
}
