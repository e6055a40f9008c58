//! The HTTP API and the client commands, on running clusters.

mod access;
mod address_sets;
mod audit;
mod certificates;
mod closed_output;
mod commands;
mod cordons;
mod drops;
mod evacuations;
mod failover;
mod faults;
pub mod fixture;
mod large_policies;
mod operations;
mod pipelining;
mod placements;
mod reconciliation;
mod released_clients;
mod released_data;
mod repeats;
mod requests;
mod restrictions;
mod revocations;
mod roles;
mod skipped_writes;
mod tokens;
mod updates;
