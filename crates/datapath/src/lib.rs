//! The Epochwall datapath crate.
