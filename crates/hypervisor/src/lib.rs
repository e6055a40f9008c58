//! Drives a QEMU live migration together with the VM's firewall.

#![forbid(unsafe_code)]

mod driver;
mod firewall;
mod identity;
mod qemu;
mod qmp;
mod tag;

pub use self::driver::{Driver, MigrationReport};
pub use self::firewall::{ClusterFirewall, Firewall, Placement, convert_aborted_error, convert_late_error};
pub use self::identity::{Backend, NicPort, VmNetwork};
