//! Tests of the replicated state through its commands, and of the encodings. The other state machines are tested in `epochwall-simulation`.

mod changes;
mod fixture;
mod formats;
mod placement;
mod properties;
mod requests;
mod wire_formats;
