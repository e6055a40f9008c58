//! End-to-end tests of the `epochwall` binary.

mod bench_classify;
mod client;
mod fleet;
mod local;
mod offline_commands;
