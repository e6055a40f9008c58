//! The packet semantics, tested through the pipeline with a controlled clock.

mod addresses;
mod changes;
mod control;
mod crash;
mod deltas;
mod evicted_flows;
mod eviction;
mod explain;
mod extensions;
pub(crate) mod fixture;
mod flow_cache;
mod fragments;
pub(crate) mod frames;
mod late_tables;
mod lossless;
mod nics;
mod offloads;
mod outdated;
mod parsing;
mod pins;
mod reference;
mod sets;
mod statistics;
mod tcp;
mod tracking;
mod transfer;
mod tunnel;
