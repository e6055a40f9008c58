//! Tests of the public API over loopback sockets.

mod fixture;
mod messages;
