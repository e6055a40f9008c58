//! Drives a QEMU live migration together with the VM's firewall.

#![forbid(unsafe_code)]

mod driver;
mod firewall;
mod identity;
mod links;
mod qemu;
mod qmp;
mod rollback;
mod run_state;
mod sending;
mod tag;

pub use self::driver::{Driver, DriverOptions, MigrationReport};
pub use self::firewall::{ClusterFirewall, Firewall, Placement, convert_aborted_error, convert_late_error};
pub use self::identity::{Backend, NicPort, VmNetwork};
pub use self::links::LinkSetting;
pub use self::run_state::RunState;
