//! End-to-end tests of the `epochwall` binary.

mod client;
mod offline_commands;
