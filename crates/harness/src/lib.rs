//! The Epochwall harness crate.
