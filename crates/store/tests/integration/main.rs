//! Tests of one real store node, and of the relay inside it, against mock agents and relays on loopback.

mod bulk_loads;
mod fixture;
mod floods;
mod snapshots;
mod upgrades;
