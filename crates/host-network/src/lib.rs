//! The interfaces of a host's ports: their inspection and filters for the agent, and [`plug_port`] for its callers.

mod bridge;
mod filters;
mod interface;
mod names;
mod plug;
mod program;
mod rate_limits;
mod spec;

pub use filters::{FilterCommand, run_filter_batch, run_filter_command};
pub use interface::{Interface, Link, is_deleted, list_links};
pub use plug::{PlugRefusal, plug_port, unplug_port};
pub use rate_limits::share_rate_limits;
pub use spec::PlugSpec;
