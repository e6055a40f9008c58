//! The Epochwall api crate.
