//! Tests of the replicated state, of the encodings, and of single state machines. `epochwall-simulation` tests them together.

mod agent;
mod agent_fixture;
mod changes;
mod claimed_releases;
mod fetches;
mod fixture;
mod formats;
mod leader;
mod leader_fixture;
mod lineage;
mod liveness;
mod peer_values;
mod placement;
mod placement_outcomes;
mod properties;
mod reconciliation;
mod relay;
mod replay;
mod requests;
mod shared_ids;
mod sizes;
mod store;
mod undecided_migrations;
mod uplinks;
mod wire_formats;
mod witness_revocations;
