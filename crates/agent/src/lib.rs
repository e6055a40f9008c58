//! The Epochwall agent crate.
