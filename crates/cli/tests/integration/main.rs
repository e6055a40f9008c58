//! End-to-end tests of the `epochwall` binary.

mod alerts;
mod bench_classify;
mod bench_pipeline;
mod check;
mod client;
mod fleet;
mod history;
mod local;
mod offline_commands;
mod outage;
mod recovered_revisions;
mod witness_slots;
mod zones;
