//! Model checks and a deterministic simulation of the control plane.

#![forbid(unsafe_code)]

pub mod cluster;
pub mod gap_model;
pub mod grant_model;
pub mod lease_model;
pub mod oracle;
pub mod overload;
pub mod pin_model;
pub mod random_run;
pub mod restore_model;
pub mod reversal_model;
pub mod review_model;
pub mod slot_model;
pub mod stride_model;
pub mod workload;
pub mod zone_model;
