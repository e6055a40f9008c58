//! Starts clusters of real processes, injects faults, and drives workloads against them.
//!
//! Nodes are seen only through their public interfaces: command lines, the HTTP API and the probe port.

pub mod bench;
pub mod cluster;
pub mod demo;
pub mod probe;
pub mod swarm;
pub mod workload;
