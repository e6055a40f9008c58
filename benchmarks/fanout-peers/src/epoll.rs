//! Level-triggered epoll for readability.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::Errno;

const MAX_EVENT_COUNT: usize = 256;

pub struct Epoll {
    descriptor: OwnedFd,
    events: Vec<Event>,
}

impl Epoll {
    pub fn new() -> io::Result<Self> {
        Ok(Self { descriptor: epoll::create(CreateFlags::CLOEXEC)?, events: Vec::with_capacity(MAX_EVENT_COUNT) })
    }

    pub fn register_source(&self, source: impl AsFd, token: usize) -> io::Result<()> {
        Ok(epoll::add(&self.descriptor, source, EventData::new_u64(token as u64), EventFlags::IN)?)
    }

    /// Returns the tokens of the readable sources, or none after a signal or after `timeout`.
    pub fn wait_for_tokens(&mut self, timeout: Option<Duration>) -> io::Result<impl Iterator<Item = usize>> {
        let timeout = timeout.map(TryInto::try_into).transpose().map_err(io::Error::other)?;
        match epoll::wait(&self.descriptor, spare_capacity(&mut self.events), timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => Ok(self.events.drain(..).map(|event| event.data.u64() as usize)),
            Err(error) => Err(error.into()),
        }
    }
}
