//! The Epochwall consensus crate.
