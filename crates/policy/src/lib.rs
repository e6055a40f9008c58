//! The Epochwall policy crate.
