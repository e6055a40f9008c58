//! The Epochwall relay crate.
