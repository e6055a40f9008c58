//! The agent's local commands, on running clusters.

mod commands;
mod fixture;
mod handoff;
mod restart;
mod tables;
mod takeover;
