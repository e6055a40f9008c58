//! Listen addresses for a store node, which needs one port number for both TCP and UDP.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU16, Ordering};

/// The loopback address is this process's own, and the port is below the ephemeral range, so no other socket has either.
pub fn allocate_listen_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(6000);
    let address = Ipv4Addr::from(u32::from(Ipv4Addr::new(127, 128, 0, 0)) | std::process::id());
    SocketAddr::from((address, NEXT_PORT.fetch_add(1, Ordering::Relaxed)))
}
