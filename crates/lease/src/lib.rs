//! Leases: hosts renew them at witnesses, and the leader fences them with committed floors.
//!
//! An agent's [`Renewer`] claims a revision that its host enforces. A [`Witness`] approves the claim unless it is below
//! the host's [`Floor`] in the replicated [`LeaseTable`], which any store node supplies through a [`WitnessFeed`]. A
//! majority of any one witness set grants a lease. The leader's [`Fencer`] raises the floor of a late host, and counts
//! the host as enforcing it once the earlier approvals of a majority of every set have ended.
//!
//! Besides the bound on clock drift, safety assumes that a store node's id and address belong to one process at a time.
//! For a dedicated witness, its [`WitnessSlot`] checks that.

#![forbid(unsafe_code)]

mod datagram;
mod feed;
mod fencer;
mod renewer;
mod round_trip;
mod slots;
mod stated_handoffs;
mod table;
mod timing;
mod witness;

pub use datagram::{DATAGRAM_BYTES, Datagram, SerialDigest};
pub use feed::{
    ApprovalAges, FenceAnswer, HostAnswer, SerialStatement, StoreToWitness, TableUpdate, WitnessFeed, WitnessStatus,
    WitnessToStore,
};
pub use fencer::{
    AwaitedChanges, FenceStatus, Fencer, FencerAction, FencerConfig, FencerInput, LateHost, WitnessHealth,
    count_mass_lateness_hosts, get_long_wait,
};
pub use renewer::{Renewer, RenewerAction};
pub use round_trip::PingMeter;
pub use slots::{MachineId, SlotCommandError, SlotList, SlotListError, SlotState, WitnessRefusal, WitnessSlot};
pub use table::{
    ClusterSecret, DEFAULT_LEASE, Floor, LeaseCommand, LeaseTable, MAX_LEASE, MAX_RAISED_LEASE, MIN_LEASE, SlotCommand,
    get_unlisted_set_id,
};
pub use timing::{BACKLOG_TIMEOUT, LISTING_DELAY, STATUS_INTERVAL, STATUS_TIMEOUT};
pub use witness::{Witness, WitnessCounters, WitnessPhase};
