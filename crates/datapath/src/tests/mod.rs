//! The packet semantics, tested through the pipeline with a controlled clock.

mod addresses;
mod changes;
mod control;
mod crash;
mod deltas;
mod eviction;
mod explain;
mod fixture;
mod fragments;
mod frames;
mod parsing;
mod reference;
mod sets;
mod statistics;
mod tracking;
mod transfer;
mod tunnel;
