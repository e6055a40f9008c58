//! Tests of the replicated state, of the encodings, and of single state machines. `epochwall-simulation` tests them together.

mod agent_rules;
mod changes;
mod fixture;
mod formats;
mod placement;
mod properties;
mod relay_directory;
mod relay_reports;
mod requests;
mod wire_formats;
