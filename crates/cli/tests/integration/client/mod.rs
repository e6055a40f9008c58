//! The HTTP API and the client commands, on running clusters.

mod access;
mod commands;
mod faults;
mod fixture;
mod operations;
mod requests;
