//! A Unix stream socket on which another program listens.

use std::io;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::Path;

use crate::json::LineDestination;

pub(crate) struct SocketOutput {
    address: SocketAddr,
    stream: Option<UnixStream>,
}

impl SocketOutput {
    /// The listener may start later.
    pub fn new(path: &Path) -> io::Result<Self> {
        Ok(Self { address: SocketAddr::from_pathname(path)?, stream: None })
    }
}

impl LineDestination for SocketOutput {
    type Stream = UnixStream;

    fn open_stream(&mut self) -> io::Result<&mut UnixStream> {
        let stream = self.stream.take().map_or_else(|| UnixStream::connect_addr(&self.address), Ok)?;
        Ok(self.stream.insert(stream))
    }

    fn abandon_line(&mut self, _: usize) {
        self.stream = None;
    }
}
