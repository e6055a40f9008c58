//! Tests of one real store node, and of the relay inside it, against mock agents on loopback.

mod addresses;
mod admission;
mod fixture;
mod floods;
mod known_keys;
mod uploads;
mod write_holds;
