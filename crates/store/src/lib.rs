//! The Epochwall store crate.
