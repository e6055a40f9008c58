//! Model checks and a deterministic simulation of the control plane.

pub mod lease_model;
