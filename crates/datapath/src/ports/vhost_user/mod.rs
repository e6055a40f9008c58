//! A vhost-user back end for virtio-net: frames pass through rings in the memory of a front end, such as QEMU or DPDK's
//! virtio-user. The front end listens, and the port connects to it, again after any loss of the connection.
//!
//! The worker that has the port also handles the front end's requests, between batches. [`front_end`] has the opposite role.

mod backend;
mod bus_error;
mod connection;
mod descriptors;
mod features;
mod frames;
pub(crate) mod front_end;
mod interrupt;
mod memory;
mod polling;
mod ring;

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, io};

use arrayvec::ArrayVec;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};

use self::backend::{Backend, RECEIVE_QUEUE, SavedBackend, TRANSMIT_QUEUE};
use self::connection::Connection;
use self::descriptors::FrontEndDescriptors;
use self::polling::PollTimer;
use super::offloads::Offloads;
use super::{FrameBuffers, NextPoll};
use crate::filter::BATCH_SIZE;
use crate::worker::Watcher;

const CONNECT_INTERVAL: Duration = Duration::from_millis(100);
const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);
const MAX_REQUESTS_PER_TURN: usize = 8;

pub struct VhostUserDevice {
    path: PathBuf,
    connection: Option<Connection>,
    /// Those of the last connection. The next one waits for their close, so a front end can block only one thread.
    closing_descriptors: Option<FrontEndDescriptors>,
    /// Present while a worker has the device.
    watcher: Option<Watcher>,
    may_have_requests: bool,
    next_connect_time: Duration,
    /// Why the device is not connected, unless the front end is simply absent.
    last_error: Option<String>,
    poll_timer: PollTimer,
}

/// A [`VhostUserDevice`] without its descriptors.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedVhostUserDevice {
    path: PathBuf,
    backend: Option<SavedBackend>,
}

impl VhostUserDevice {
    /// The socket at `path` need not exist yet.
    pub fn new(path: PathBuf) -> io::Result<Self> {
        parse_socket_path(&path)?;
        Ok(Self {
            path,
            connection: None,
            closing_descriptors: None,
            watcher: None,
            may_have_requests: true,
            next_connect_time: Duration::ZERO,
            last_error: None,
            poll_timer: PollTimer::default(),
        })
    }

    pub(super) fn save(&self) -> io::Result<(SavedVhostUserDevice, Vec<OwnedFd>)> {
        let (mut saved, mut descriptors) =
            (SavedVhostUserDevice { path: self.path.clone(), backend: None }, Vec::new());
        if let Some(connection) = &self.connection {
            let backend = connection.lock_backend();
            if !backend.has_faulted {
                let (saved_backend, backend_descriptors) = backend.save();
                saved.backend = Some(saved_backend);
                for descriptor in backend_descriptors.chain([connection.get_socket()]) {
                    descriptors.push(descriptor.try_clone_to_owned()?);
                }
            }
        }
        Ok((saved, descriptors))
    }

    pub(super) fn restore(
        SavedVhostUserDevice { path, backend }: SavedVhostUserDevice,
        mut take_descriptor: impl FnMut() -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        let mut device = Self::new(path)?;
        let Some(saved) = backend else { return Ok(device) };
        let descriptors: Vec<_> =
            (0..saved.count_descriptors()).map(|_| take_descriptor()).collect::<io::Result<_>>()?;
        let socket = FrontEndDescriptors::new(take_descriptor()?);
        interrupt::get_context()?;
        match Backend::restore(saved, descriptors).and_then(|backend| Connection::new(socket, backend)) {
            Ok(connection) => device.connection = Some(connection),
            Err(error) if is_own_error(&error) => return Err(error),
            // The front end has shrunk or sealed a file. It is disconnected once the predecessor closes its socket.
            Err(error) => device.disconnect(Duration::ZERO, &error),
        }
        Ok(device)
    }

    /// Returns why the device has no front end, or `None` if it has one.
    pub(super) fn describe_disconnection(&self) -> Option<String> {
        let reason = self.last_error.as_deref().unwrap_or("no front end listens");
        self.connection.is_none().then(|| format!("{}: {reason}", self.path.display()))
    }

    /// Returns whether the front end has started the transmit queue, or `None` without a front end.
    pub(super) fn is_queue_started(&self) -> Option<bool> {
        self.connection.as_ref().map(|connection| connection.lock_backend().get_transmit_kick().is_some())
    }

    pub(super) fn set_watcher(&mut self, watcher: Option<Watcher>) -> io::Result<()> {
        self.unwatch_descriptors();
        self.watcher = watcher;
        self.watch_descriptors()
    }

    /// The kick is edge-triggered, so its counter is never read.
    fn watch_descriptors(&self) -> io::Result<()> {
        let (Some(watcher), Some(connection)) = (&self.watcher, &self.connection) else { return Ok(()) };
        watcher.watch(connection.get_socket())?;
        connection.lock_backend().get_transmit_kick().into_iter().try_for_each(|kick| watcher.watch(kick))
    }

    /// The front end keeps the kick open, so closing it here would not end its registration.
    fn unwatch_descriptors(&self) {
        let (Some(watcher), Some(connection)) = (&self.watcher, &self.connection) else { return };
        watcher.unwatch(connection.get_socket());
        if let Some(kick) = connection.lock_backend().get_transmit_kick() {
            watcher.unwatch(kick);
        }
    }

    /// Connects, and handles queued requests. `has_event` says that a descriptor of the port has become readable.
    #[inline]
    pub(super) fn serve_front_end(&mut self, now: Duration, has_event: bool) {
        self.may_have_requests |= has_event;
        let result = match &self.connection {
            None if now >= self.next_connect_time => self.connect(now),
            Some(connection) if connection.lock_backend().has_faulted => {
                Err(io::Error::other("a page of the shared memory has been truncated or cannot be allocated"))
            }
            Some(_) if self.may_have_requests => self.handle_requests(),
            _ => Ok(()),
        };
        if let Err(error) = result {
            self.disconnect(now, &error);
        }
    }

    #[cold]
    fn connect(&mut self, now: Duration) -> io::Result<()> {
        self.closing_descriptors.take_if(|descriptors| descriptors.poll_close());
        if self.closing_descriptors.is_some() {
            self.last_error.get_or_insert_with(|| "a descriptor of the last connection is still closing".to_owned());
            self.next_connect_time = now + CONNECT_INTERVAL;
            return Ok(());
        }
        let socket = create_socket()?;
        rustix::net::connect(&socket, &SocketAddrUnix::new(&self.path)?)?;
        self.connection = Some(Connection::new(FrontEndDescriptors::new(socket), Backend::default())?);
        self.watch_descriptors()
    }

    #[inline(never)]
    fn handle_requests(&mut self) -> io::Result<()> {
        for _ in 0..MAX_REQUESTS_PER_TURN {
            self.may_have_requests = self.connection.as_ref().map_or(Ok(false), Connection::has_request)?;
            if !self.may_have_requests {
                break;
            }
            self.unwatch_descriptors();
            self.connection.iter_mut().try_for_each(Connection::handle_request)?;
            self.watch_descriptors()?;
        }
        Ok(())
    }

    #[cold]
    fn disconnect(&mut self, now: Duration, error: &io::Error) {
        use io::ErrorKind::{ConnectionRefused, NotFound, UnexpectedEof};
        self.unwatch_descriptors();
        if let Some(connection) = self.connection.take() {
            self.closing_descriptors = Some(connection.into_descriptors());
        }
        self.closing_descriptors.take_if(|descriptors| descriptors.poll_close());
        self.next_connect_time = now + CONNECT_INTERVAL;
        let error = (!matches!(error.kind(), NotFound | ConnectionRefused | UnexpectedEof)).then(|| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != self.last_error) {
            tracing::warn!(socket = %self.path.display(), error, "the vhost-user front end is disconnected");
        }
        self.last_error = error;
    }

    /// As for a kernel device. Returns `None` if the driver has queued nothing.
    #[inline]
    pub(super) fn receive_frames<'a>(
        &mut self,
        buffers: &'a mut FrameBuffers,
        frame_limit: usize,
        now: Duration,
        error_count: &mut u64,
    ) -> Option<ArrayVec<&'a [u8], BATCH_SIZE>> {
        let frames = self.connection.as_ref()?.lock_backend().access_ring(TRANSMIT_QUEUE, |ring, features| {
            let count = Some(ring.count_available().min(frame_limit)).filter(|&count| count > 0)?;
            ring.set_kicks_enabled(false);
            Some(frames::read_frames(ring, features, count, buffers, error_count))
        })??;
        self.poll_timer.record_batch(now);
        Some(frames)
    }

    #[inline]
    pub(super) fn get_offloads(&self) -> Offloads {
        let features = self.connection.as_ref().map(|connection| connection.lock_backend().features);
        features.unwrap_or_default().get_driver_offloads()
    }

    /// Returns the number of frames that the driver had no buffers for.
    #[inline]
    pub(super) fn write_frames(&self, frames: &[&[u8]]) -> usize {
        let write_to_ring = |connection: &Connection| {
            let mut backend = connection.lock_backend();
            backend.access_ring(RECEIVE_QUEUE, |ring, features| frames::write_frames(ring, features, frames))
        };
        self.connection.as_ref().and_then(write_to_ring).unwrap_or(frames.len())
    }

    /// Returns `None` unless the driver's receive queue is running.
    pub(super) fn count_receive_buffers(&self) -> Option<usize> {
        self.connection.as_ref()?.lock_backend().access_ring(RECEIVE_QUEUE, |ring, _| ring.count_available())
    }

    /// Skips the frames that another process has taken from the driver's transmit queue since [`Self::save`].
    pub(super) fn restore_position(&self) {
        if let Some(connection) = &self.connection {
            connection.lock_backend().access_started_ring(TRANSMIT_QUEUE, |ring, _| ring.restore_position());
        }
    }

    /// Empties the driver's transmit queue. Returns the number of frames in it.
    pub(super) fn discard_frames(&self) -> usize {
        let discard_from_ring = |connection: &Connection| {
            connection.lock_backend().access_started_ring(TRANSMIT_QUEUE, |ring, _| frames::discard_frames(ring))
        };
        self.connection.as_ref().and_then(discard_from_ring).unwrap_or(0)
    }

    /// Call this when the port has found no frames. Unless the ring is polled, it asks the driver for a kick.
    #[inline]
    pub(super) fn prepare_to_sleep(&self, now: Duration) -> NextPoll {
        let Some(connection) = &self.connection else { return NextPoll::At(self.next_connect_time) };
        if self.may_have_requests || self.poll_timer.is_polling(now) {
            return NextPoll::Immediately;
        }
        let mut backend = connection.lock_backend();
        let has_frames = backend.access_ring(TRANSMIT_QUEUE, |ring, _| {
            ring.set_kicks_enabled(true);
            ring.count_available() > 0
        });
        if has_frames.unwrap_or(backend.has_faulted) { NextPoll::Immediately } else { NextPoll::Never }
    }
}

fn parse_socket_path(path: &Path) -> io::Result<SocketAddrUnix> {
    SocketAddrUnix::new(path).ok().filter(|_| path.is_absolute()).ok_or_else(|| {
        let message = format!("socket path {path:.200?} must be absolute, and have at most 108 bytes");
        io::Error::new(io::ErrorKind::InvalidInput, message)
    })
}

fn create_socket() -> io::Result<OwnedFd> {
    Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SOCKET_FLAGS, None)?)
}

/// Whether this process lacks a resource, so that its predecessor should keep the port.
fn is_own_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::EMFILE | libc::ENFILE))
}

impl fmt::Debug for VhostUserDevice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VhostUserDevice").field("path", &self.path).finish_non_exhaustive()
    }
}
