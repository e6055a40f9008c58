//! End-to-end tests of the `epochwall` binary.

mod client;
mod fleet;
mod offline_commands;
