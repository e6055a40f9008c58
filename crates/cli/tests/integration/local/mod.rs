//! The agent's local commands, on running clusters.

mod commands;
mod fixture;
mod flow_origins;
mod handoff;
mod ports;
mod restart;
mod tables;
mod takeover;
