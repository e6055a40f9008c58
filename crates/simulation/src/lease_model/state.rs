//! State of the lease model. Timers count the remaining ticks of real time, so time itself is unbounded.

use az::Az;

pub const SHORT_LEASE_TICKS: u8 = 1;
pub const LONG_LEASE_TICKS: u8 = 2;
/// What the slowest agent clock adds to a lease. A faster clock only shortens the lease.
pub const DRIFT_TICKS: u8 = 1;
pub const MAX_SETS: usize = 3;
pub const MAX_WITNESSES: usize = 4;

/// The committed log. Each field holds the revision of an entry, or a bit per revision; the first entry has revision 1.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Log {
    pub length: u8,
    /// A floor requires the revision of its own entry. A bar is a floor that the agent never meets.
    pub floors: u16,
    pub lease_changes: u16,
    pub installation: Option<u8>,
    pub attestation: Option<u8>,
    pub retirement: Option<u8>,
}

impl Log {
    pub fn append_entry(&mut self) -> u8 {
        self.length += 1;
        self.length
    }

    /// Returns the first floor or change of the witness view after `revision`. Other entries do not concern the agent.
    pub fn find_next_change(&self, revision: u8) -> Option<u8> {
        let is_change =
            |&next: &u8| self.floors >> next & 1 == 1 || [self.installation, self.attestation].contains(&Some(next));
        (revision + 1..=self.length).find(is_change)
    }

    /// Returns the floor in the table at `revision`.
    pub fn get_floor(&self, revision: u8) -> u8 {
        (self.floors & ((2 << revision) - 1)).checked_ilog2().unwrap_or(0).az::<u8>()
    }

    /// Returns the lease in the table at `revision`.
    pub fn get_lease_ticks(&self, revision: u8) -> u8 {
        let change_count = (self.lease_changes & ((2 << revision) - 1)).count_ones();
        if change_count.is_multiple_of(2) { LONG_LEASE_TICKS } else { SHORT_LEASE_TICKS }
    }
}

/// Returns whether `entry` is committed at or before `revision`.
pub fn is_applied(entry: Option<u8>, revision: u8) -> bool {
    entry.is_some_and(|entry| entry <= revision)
}

/// One renewal request, with every reply to it that was ever sent.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Request {
    /// The ticks since it was sent. It is dropped once it can grant nothing.
    pub age: u8,
    pub claim: u8,
    /// A bit per set that it was sent to.
    pub sets: u8,
    /// Per set, a bit per approving witness.
    pub approvals: [u8; MAX_SETS],
    /// The same, for the approvals of a long lease.
    pub long_approvals: [u8; MAX_SETS],
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Witness {
    /// The revision of its table. `None` from a restart until it has one.
    pub table: Option<u8>,
    /// The length of the log at the start of this process. Its incarnation is committed no earlier.
    pub start_revision: u8,
    /// How long its approvals can still last.
    pub wait_ticks: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Leader {
    /// The revision at which it last read the table.
    pub applied: u8,
    /// Per witness that has answered for the floor at `applied`, the time until its approvals have ended.
    pub answer_ticks: [Option<u8>; MAX_WITNESSES],
    /// The time until the first set can be retired.
    pub retirement_ticks: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct LeaseState {
    pub log: Log,
    pub leader: Leader,
    pub witnesses: [Witness; MAX_WITNESSES],
    pub restart_count: u8,
    /// The revision through which the agent has received changes, and so that of its witness view.
    pub received: u8,
    pub enforced: u8,
    pub lease_ticks: u8,
    pub request: Option<Request>,
    /// The highest revision that any leader has counted the host as enforcing, by a fence.
    pub fenced: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    Tick,
    SendRenewal,
    ApproveRenewal { witness: u8, set: u8, is_provisional: bool },
    AcceptGrant { set: u8 },
    ReceiveChange,
    EnforceChange,
    ReceiveTable { witness: u8, revision: u8 },
    RestartWitness { witness: u8 },
    RaiseFloor,
    ChangeLease,
    InstallSet,
    StopAndAttestSet,
    ApplyEntry,
    ElectLeader,
    ReceiveAnswer { witness: u8 },
    CompleteFence,
    StartRetirement,
    RetireSet,
}
