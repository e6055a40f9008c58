//! The agent's local commands, on running clusters.

mod commands;
mod fixture;
mod handoff;
mod ports;
mod restart;
mod tables;
mod takeover;
