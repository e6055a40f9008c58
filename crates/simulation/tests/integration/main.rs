//! Model checks, random seeds and scripted scenarios. Every duration here is simulated time.

mod expiry_races;
mod known_faults;
mod lease_model;
mod migrations;
mod outages;
mod random_runs;
mod scenario;
mod sessions;
