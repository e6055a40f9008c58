//! The Epochwall protocol crate.
