//! The Epochwall classifier crate.
