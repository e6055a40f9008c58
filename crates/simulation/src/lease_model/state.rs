//! State of the lease model. Timers count the remaining ticks of real time, so time itself is unbounded.

pub const LEASE_TICKS: u8 = 1;
pub const DRIFT_TICKS: u8 = 1;
/// Real duration of a lease on the slowest agent clock. A faster clock only shortens the lease.
pub const SLOWEST_LEASE_TICKS: u8 = LEASE_TICKS + DRIFT_TICKS;
pub const MAX_TERMS: usize = 3;
pub const MAX_GENERATIONS: usize = 3;
pub const MAX_WITNESSES: usize = 4;

/// The replicated state that concerns one session.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct LogState {
    pub generation: u8,
    /// The generation that the log records for the session.
    pub session_generation: u8,
    pub is_expired: bool,
}

/// One renewal request, with every message about it that was ever sent.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Request {
    /// Term at sending. A quorum round for this request succeeds only in this term or a later one.
    pub term: u8,
    /// Bit per generation named by a leader's grant.
    pub leader_grants: u8,
    /// Per generation, a bit per approving witness.
    pub approvals: [u8; MAX_GENERATIONS],
}

/// The leader of one term. It keeps acting after it is deposed.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Leader {
    pub applied: LogState,
    pub has_applied_first_entry: bool,
    pub wait_ticks: u8,
    pub has_barred: bool,
    /// Bit per witness that has sent a confirmation for this term's fence.
    pub confirmations: u8,
    pub has_proposed_expiry: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct FloorTable {
    pub term: u8,
    pub generation: u8,
    pub refuses_session: bool,
}

impl FloorTable {
    pub fn get_mask(self) -> u32 {
        1 << ((self.term * MAX_GENERATIONS as u8 + self.generation) * 2 + u8::from(self.refuses_session))
    }

    pub fn decode_mask(mask: u32) -> impl Iterator<Item = Self> {
        (0..u32::BITS as u8).filter(move |bit| mask >> bit & 1 == 1).map(|bit| Self {
            term: bit / 2 / MAX_GENERATIONS as u8,
            generation: bit / 2 % MAX_GENERATIONS as u8,
            refuses_session: bit % 2 == 1,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Witness {
    /// Term at process start. A quorum round for its table request succeeds only in this term or a later one.
    pub start_term: u8,
    pub table: Option<FloorTable>,
    pub wait_ticks: u8,
    /// Every table that echoes this process's nonce, as a union of [`FloorTable::get_mask`].
    pub tables_in_flight: u32,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct LeaseState {
    pub committed: LogState,
    pub term: u8,
    pub leaders: [Leader; MAX_TERMS],
    pub witnesses: [Witness; MAX_WITNESSES],
    /// Indexed by age in ticks. An older request grants nothing, so it is dropped.
    pub requests: [Option<Request>; SLOWEST_LEASE_TICKS as usize],
    pub lease_ticks: u8,
    pub accepted_generation: u8,
    pub reported_generation: u8,
    pub restart_count: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    Tick,
    SendRenewal,
    GrantRenewal { term: u8, age: u8 },
    ApproveRenewal { witness: u8, generation: u8, age: u8 },
    AcceptGrant { generation: u8, age: u8 },
    ElectLeader,
    RestartLeaderInSameTerm,
    ApplyLog,
    CommitWitnessSet,
    CommitSessionGeneration,
    BarSession { term: u8 },
    ReceiveFence { witness: u8, term: u8 },
    ProposeExpiry { term: u8 },
    CommitExpiry { term: u8 },
    ReceiveTable { witness: u8, table: FloorTable },
    RestartWitness { witness: u8 },
}
