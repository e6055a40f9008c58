//! The interfaces of a host's ports: their inspection and filters for the agent, and [`plug_port`] for its callers.

mod bridge;
mod filters;
mod host_protocols;
mod interface;
mod link_state;
mod membership;
mod names;
mod netlink;
mod offloads;
mod open_vswitch;
mod plug;
mod program;
mod rate_limits;
mod spec;

pub use filters::{Direction, list_filters};
pub use interface::{Interface, Link, is_deleted, list_links};
pub use link_state::{LinkState, UserSpaceMembers};
pub use membership::PeerDefect;
pub use names::is_plugged_pair;
pub use netlink::{ChangeSubscription, InterfaceChanges, run_blocking};
pub use plug::{PlugRefusal, plug_port, remove_taps_from_switch, unplug_port};
pub use program::run_program_with_input;
pub use rate_limits::RateLimits;
pub use spec::PlugSpec;
