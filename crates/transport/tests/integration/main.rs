//! Tests of the public API over loopback sockets.

mod authentication;
mod certificates;
mod fixture;
mod listener;
mod messages;
mod renewal;
mod revocations;
