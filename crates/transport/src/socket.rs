//! Creation and options of TCP sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use az::Az;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The kernel closes a connection whose peer has acknowledged nothing, or has read nothing, for this long.
const USER_TIMEOUT: Duration = Duration::from_secs(10);
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(5)).with_interval(Duration::from_secs(1));
/// Limits the unsent bytes in the kernel, which a priority message cannot overtake.
const UNSENT_LIMIT_BYTES: u32 = 64 << 10;
/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    let options = SockRef::from(&socket);
    // Outbound sockets need it too: without it, one in TIME_WAIT keeps a listener from binding its port.
    options.set_reuse_address(true)?;
    options.set_tcp_nodelay(true)?;
    options.set_tcp_keepalive(&KEEPALIVE)?;
    options.set_tcp_user_timeout(Some(USER_TIMEOUT))?;
    options.set_tcp_notsent_lowat(UNSENT_LIMIT_BYTES)?;
    Ok(socket)
}

/// Accepted sockets inherit the listener's options.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn connect_from(source: Option<IpAddr>, destination: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(destination)?;
    if let Some(source) = source {
        defer_port_allocation(&socket)?;
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(destination).await
}

/// Sets `IP_BIND_ADDRESS_NO_PORT`, so that `connect` picks the port and one port serves many destinations.
#[allow(unsafe_code)]
fn defer_port_allocation(socket: &TcpSocket) -> io::Result<()> {
    let enabled: libc::c_int = 1;
    // SAFETY: the descriptor is open while `socket` is borrowed, and the pointer and length describe `enabled`.
    let status = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_IP,
            libc::IP_BIND_ADDRESS_NO_PORT,
            (&raw const enabled).cast(),
            size_of::<libc::c_int>().az::<libc::socklen_t>(),
        )
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_ends_have_the_options_and_the_source_address_is_used() {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let source = IpAddr::from([127, 0, 0, 9]);
        let address = listener.local_addr().unwrap();
        let client = connect_from(Some(source), address).await.unwrap();
        let (server, remote_address) = listener.accept().await.unwrap();
        assert_eq!(remote_address.ip(), source);
        for options in [SockRef::from(&client), SockRef::from(&server)] {
            assert!(options.tcp_nodelay().unwrap() && options.keepalive().unwrap());
            assert_eq!(options.tcp_keepalive_time().unwrap(), Duration::from_secs(5));
            assert_eq!(options.tcp_user_timeout().unwrap(), Some(USER_TIMEOUT));
            assert_eq!(options.tcp_notsent_lowat().unwrap(), UNSENT_LIMIT_BYTES);
        }
    }
}
