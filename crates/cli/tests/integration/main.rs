//! End-to-end tests of the `epochwall` binary.

mod client;
mod fleet;
mod local;
mod offline_commands;
