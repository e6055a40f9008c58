//! Tests of the replicated state, of the encodings, and of single state machines. `epochwall-simulation` tests them together.

mod agent;
mod changes;
mod fixture;
mod formats;
mod leader;
mod lineage;
mod peer_values;
mod placement;
mod properties;
mod relay;
mod requests;
mod uplinks;
mod wire_formats;
