//! The Epochwall transport crate.
