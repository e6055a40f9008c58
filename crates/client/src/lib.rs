//! The Epochwall client crate.
