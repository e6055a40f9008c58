//! Checks a cluster against its promises.
//!
//! A run records every API call and probe on one clock while nodes fail. The judge then works from that history alone.
//! This crate sees nodes only through their public interfaces, and shares no matching or protocol code with them.

#![forbid(unsafe_code)]

mod adoptions;
mod faults;
mod fleet_list;
mod flow_logs;
mod history;
mod judge;
mod listings;
mod load;
mod packet;
mod rules;
mod run;

pub use judge::Report;
pub use run::{CheckOptions, run_check};
