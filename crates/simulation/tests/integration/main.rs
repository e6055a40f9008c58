//! Model checks, random seeds and scripted scenarios. Every duration here is simulated time.

mod distant_hosts;
mod distribution;
mod expiry_races;
mod fence_progress;
mod grant_model;
mod independence;
mod known_faults;
mod lease_continuity;
mod lease_model;
mod leases;
mod link_cuts;
mod lost_entries;
mod migrations;
mod one_way_links;
mod outages;
mod random_runs;
mod recoveries;
mod recovery_model;
mod releases;
mod restore_model;
mod scenario;
mod sessions;
mod tables;
mod takeovers;
mod tentative_floors;
mod undecided_migrations;
