//! The datapath's public API with real threads and sockets, and the model check of its snapshot protocol.

mod fixture;
mod gates;
mod ports;
mod probe;
#[path = "../../src/publication.rs"]
mod publication;
mod publication_model;
mod replay;
mod synchronization;
mod synthetic;
mod tap;
mod vhost_user;
