//! The HTTP API and the client commands, on running clusters.

mod access;
mod commands;
mod faults;
pub mod fixture;
mod operations;
mod pipelining;
mod requests;
