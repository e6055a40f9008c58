//! Tests of the replicated state, of the encodings, and of single state machines. `epochwall-simulation` tests them together.

mod changes;
mod fixture;
mod formats;
mod lineage;
mod peer_values;
mod placement;
mod properties;
mod requests;
