//! An uplink that is a vhost-user front end: the port listens, and a switch connects to it as it would to QEMU.
//!
//! The port owns the memory, so the switch shares none of its own, and never waits for an agent.

mod queues;
mod session;

use std::cell::Cell;
use std::fs::{self, Permissions};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, io};

use arrayvec::ArrayVec;
use epochwall_flow_cache_program::{EGRESS, Headers, parse_packet};
use rustix::io::Errno;
use rustix::net::SocketAddrUnix;
use serde::{Deserialize, Serialize};

use self::queues::{InvalidEntry, Queues};
use self::session::{Session, Stage};
use super::features::Features;
use super::frames::CACHE_LINE_SIZE;
use super::interrupt::{get_context, signal_event};
use super::polling::PollTimer;
use super::{CONNECT_INTERVAL, SOCKET_FLAGS, create_socket, parse_socket_path};
use crate::filter::BATCH_SIZE;
use crate::frame::virtio::HEADER_LENGTH;
use crate::memory::release_mappings;
use crate::ports::offloads::Offloads;
use crate::ports::{FRAME_CAPACITY, FrameBuffers, NextPoll};
use crate::worker::Watcher;

/// The requests that set up this many pairs fit in a socket's default buffer.
const MAX_PAIR_COUNT: usize = 8;
/// 2^64 divided by the golden ratio.
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct VhostUserFrontEnd {
    path: PathBuf,
    pair_count: usize,
    listener: OwnedFd,
    session: Option<Session>,
    /// Present while a worker has the device.
    watcher: Option<Watcher>,
    /// When the sockets are looked at, besides after an event.
    next_service: NextPoll,
    has_invalid_entry: Cell<bool>,
    /// Why the last session has ended, unless the switch has simply closed it.
    last_error: Option<String>,
    /// The receive queue that the next batch starts with.
    next_pair: usize,
    poll_timer: PollTimer,
}

/// A [`VhostUserFrontEnd`] without its descriptors.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedFrontEnd {
    path: PathBuf,
    pair_count: usize,
    session: Option<(Stage, Features)>,
}

impl VhostUserFrontEnd {
    /// Replaces a socket at `path` on which no process listens. The caller's user and group can connect.
    pub fn listen(path: PathBuf, pair_count: usize) -> io::Result<Self> {
        if !(1..=MAX_PAIR_COUNT).contains(&pair_count) {
            let message = format!("an uplink has 1 to {MAX_PAIR_COUNT} pairs of queues, not {pair_count}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let listener = bind_listener(&path, &parse_socket_path(&path)?)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {}: {error}", path.display())))?;
        Self::new(path, pair_count, listener, None)
    }

    fn new(path: PathBuf, pair_count: usize, listener: OwnedFd, session: Option<Session>) -> io::Result<Self> {
        get_context()?;
        Ok(Self {
            path,
            pair_count,
            listener,
            session,
            watcher: None,
            next_service: NextPoll::Immediately,
            has_invalid_entry: Cell::new(false),
            last_error: None,
            next_pair: 0,
            poll_timer: PollTimer::default(),
        })
    }

    pub(in crate::ports) fn save(&self) -> io::Result<(SavedFrontEnd, Vec<OwnedFd>)> {
        let session = self.session.as_ref().map(|session| (session.stage, session.features));
        let mut descriptors = vec![self.listener.as_fd()];
        if let Some(Session { socket, queues, kick, call, .. }) = &self.session {
            descriptors.extend([socket.as_fd(), queues.mapping.file.as_fd(), kick.as_fd(), call.as_fd()]);
        }
        let descriptors =
            descriptors.iter().map(|descriptor| descriptor.try_clone_to_owned()).collect::<io::Result<_>>()?;
        Ok((SavedFrontEnd { path: self.path.clone(), pair_count: self.pair_count, session }, descriptors))
    }

    /// Writes nothing to the queues, so the original can still continue.
    pub(in crate::ports) fn restore(
        SavedFrontEnd { path, pair_count, session }: SavedFrontEnd,
        mut take_descriptor: impl FnMut() -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        let listener = take_descriptor()?;
        let restore_session = |(stage, features)| {
            let (socket, queues) = (take_descriptor()?, Queues::map_file(take_descriptor()?.into(), pair_count)?);
            io::Result::Ok(Session {
                socket,
                stage,
                features,
                queues,
                kick: take_descriptor()?,
                call: take_descriptor()?,
            })
        };
        Self::new(path, pair_count, listener, session.map(restore_session).transpose()?)
    }

    #[inline]
    fn get_running_session(&self) -> Option<&Session> {
        self.session.as_ref().filter(|session| session.stage == Stage::Running && !self.has_invalid_entry.get())
    }

    /// Returns why the device passes no frames, or `None` if it does.
    pub(in crate::ports) fn describe_disconnection(&self) -> Option<String> {
        let state = if self.session.is_some() { "the switch has not answered" } else { "no switch has connected" };
        let reason = self.last_error.as_deref().unwrap_or(state);
        self.get_running_session().is_none().then(|| format!("{}: {reason}", self.path.display()))
    }

    pub(in crate::ports) fn set_watcher(&mut self, watcher: Option<Watcher>) -> io::Result<()> {
        self.unwatch_descriptors();
        (self.watcher, self.next_service) = (watcher, NextPoll::Immediately);
        self.watch_descriptors()
    }

    /// The call is edge-triggered, so its counter is never read.
    fn list_watched_descriptors(&self) -> Vec<&OwnedFd> {
        self.session.as_ref().map_or_else(|| vec![&self.listener], |session| vec![&session.socket, &session.call])
    }

    fn watch_descriptors(&self) -> io::Result<()> {
        let Some(watcher) = &self.watcher else { return Ok(()) };
        self.list_watched_descriptors().iter().try_for_each(|descriptor| watcher.watch(descriptor.as_fd()))
    }

    fn unwatch_descriptors(&self) {
        let Some(watcher) = &self.watcher else { return };
        self.list_watched_descriptors().iter().for_each(|descriptor| watcher.unwatch(descriptor.as_fd()));
    }

    fn replace_session(&mut self, session: Option<Session>) -> io::Result<()> {
        self.unwatch_descriptors();
        release_mappings(std::mem::replace(&mut self.session, session).map(|session| session.queues));
        self.has_invalid_entry.set(false);
        self.watch_descriptors()
    }

    /// Accepts a switch, and handles its replies. `has_event` says that a descriptor of the port has become readable.
    #[inline]
    pub(in crate::ports) fn serve_switch(&mut self, now: Duration, has_event: bool) {
        let is_due = self.next_service <= NextPoll::At(now);
        if (is_due || has_event && self.next_service == NextPoll::Never || self.has_invalid_entry.get())
            && let Err(error) = self.serve_sockets()
        {
            self.disconnect(now, &error);
        }
    }

    #[inline(never)]
    fn serve_sockets(&mut self) -> io::Result<()> {
        self.next_service = NextPoll::Never;
        match &mut self.session {
            Some(_) if self.has_invalid_entry.get() => {
                Err(io::Error::other("the switch has written an invalid used entry"))
            }
            Some(session) => {
                session.handle_replies()?;
                self.last_error.take_if(|_| session.stage == Stage::Running);
                Ok(())
            }
            None => match rustix::net::accept_with(&self.listener, SOCKET_FLAGS) {
                Err(Errno::AGAIN) => Ok(()),
                result => self.replace_session(Some(Session::start(result?, self.pair_count)?)),
            },
        }
    }

    /// The next connection waits, so that a switch that fails at once cannot keep the worker busy.
    #[cold]
    fn disconnect(&mut self, now: Duration, error: &io::Error) {
        let watch_result = self.replace_session(None);
        self.next_service = NextPoll::At(now + CONNECT_INTERVAL);
        let error = watch_result.as_ref().err().unwrap_or(error);
        let error = (error.kind() != io::ErrorKind::UnexpectedEof).then(|| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| error != self.last_error) {
            tracing::warn!(socket = %self.path.display(), error, "the vhost-user switch is disconnected");
        }
        self.last_error = error;
    }

    /// As for a kernel device. Returns `None` if the switch has queued nothing.
    #[inline]
    pub(in crate::ports) fn receive_frames<'a>(
        &mut self,
        buffers: &'a mut FrameBuffers,
        frame_limit: usize,
        now: Duration,
        error_count: &mut u64,
    ) -> Option<ArrayVec<&'a [u8], BATCH_SIZE>> {
        let (mut buffers, mut frames): (&mut [u8], _) = (buffers, ArrayVec::new());
        let frame_count = self.take_frames(frame_limit, |read_frame| {
            let Some(range) = read_frame(&mut buffers[..FRAME_CAPACITY])? else {
                *error_count += 1;
                return Ok(());
            };
            let (buffer, remainder) =
                std::mem::take(&mut buffers).split_at_mut(range.end.next_multiple_of(CACHE_LINE_SIZE));
            buffers = remainder;
            frames.push(&buffer[range]);
            Ok(())
        });
        (frame_count > 0).then(|| {
            self.next_pair = (self.next_pair + 1) % self.pair_count;
            self.poll_timer.record_batch(now);
            frames
        })
    }

    /// Empties the receive queues. Returns the number of frames in them.
    pub(in crate::ports) fn discard_frames(&self) -> usize {
        self.take_frames(usize::MAX, |read_frame| read_frame(&mut []).map(drop))
    }

    /// Calls `visit` for up to `limit` frames, and returns their number. `visit` calls its argument once.
    #[inline]
    fn take_frames(
        &self,
        limit: usize,
        mut visit: impl FnMut(&mut ReadFrame<'_>) -> Result<(), InvalidEntry>,
    ) -> usize {
        let Some(session) = self.get_running_session() else { return 0 };
        let (mut frame_count, mut needs_kick) = (0, false);
        for pair in (self.next_pair..self.pair_count).chain(0..self.next_pair) {
            let queue = session.queues.get_receive_queue(pair);
            let [start, end] = queue.get_unread_range();
            let mut position = start;
            while position != end && frame_count < limit && !self.has_invalid_entry.get() {
                self.has_invalid_entry.set(visit(&mut |output| queue.read_frame(&mut position, end, output)).is_err());
                frame_count += 1;
            }
            if position != start {
                queue.set_interrupts_enabled(false);
                needs_kick |= queue.release_buffers(position);
            }
        }
        kick_switch(session, needs_kick);
        frame_count
    }

    #[inline]
    pub(in crate::ports) fn get_offloads(&self) -> Offloads {
        self.session.as_ref().map(|session| session.features).unwrap_or_default().get_device_offloads()
    }

    /// Returns the number of frames that found their queue full. A flow always has the same queue.
    #[inline]
    pub(in crate::ports) fn write_frames(&self, frames: &[&[u8]]) -> usize {
        let Some(session) = self.get_running_session() else { return frames.len() };
        let pairs: ArrayVec<_, BATCH_SIZE> = frames.iter().map(|frame| select_pair(frame, self.pair_count)).collect();
        let (mut refused_count, mut needs_kick) = (0, false);
        for pair in (0..self.pair_count).filter(|pair| pairs.contains(pair)) {
            let own_frames = frames.iter().zip(&pairs).filter(|(_, other)| **other == pair).map(|(frame, _)| *frame);
            let (count, is_kick_requested) = session.queues.get_transmit_queue(pair).write_frames(own_frames);
            (refused_count, needs_kick) = (refused_count + count, needs_kick | is_kick_requested);
        }
        kick_switch(session, needs_kick);
        refused_count
    }

    /// Returns how many frames the fullest transmit queue takes, or `None` without a switch.
    pub(in crate::ports) fn count_free_descriptors(&self) -> Option<usize> {
        let queues = &self.get_running_session()?.queues;
        (0..self.pair_count).map(|pair| queues.get_transmit_queue(pair).count_free_descriptors()).min()
    }

    /// Call this when the port has found no frames. Unless the queues are polled, it asks the switch for an interrupt.
    #[inline]
    pub(in crate::ports) fn prepare_to_sleep(&self, now: Duration) -> NextPoll {
        let Some(session) = self.get_running_session() else {
            return if self.has_invalid_entry.get() { NextPoll::Immediately } else { self.next_service };
        };
        let has_frames = |pair| {
            let queue = session.queues.get_receive_queue(pair);
            queue.set_interrupts_enabled(true);
            let [start, end] = queue.get_unread_range();
            start != end
        };
        let is_busy = self.poll_timer.is_polling(now) || (0..self.pair_count).any(has_frames);
        if is_busy { NextPoll::Immediately } else { self.next_service }
    }
}

type ReadFrame<'a> = dyn FnMut(&mut [u8]) -> Result<Option<std::ops::Range<usize>>, InvalidEntry> + 'a;

#[inline]
fn kick_switch(session: &Session, needs_kick: bool) {
    if needs_kick && let Err(error) = signal_event(session.kick.as_fd()) {
        tracing::debug!(%error, "cannot kick the switch");
    }
}

/// Anything but plain TCP and UDP takes the first pair.
#[inline]
fn select_pair(message: &[u8], pair_count: usize) -> usize {
    let hash_flow = |frame: &[u8]| {
        let key = parse_packet(&Headers::from_frame(frame), frame.len().try_into().ok()?, EGRESS)?.key;
        let hash = key
            .addresses
            .into_iter()
            .fold(key.ports.into(), |hash: u64, part| (hash ^ part).wrapping_mul(HASH_FACTOR).rotate_left(32));
        Some(hash.wrapping_mul(HASH_FACTOR) >> 32)
    };
    let hash = message.get(HEADER_LENGTH..).filter(|_| pair_count > 1).and_then(hash_flow);
    hash.map_or(0, |hash| ((hash * pair_count as u64) >> 32) as usize)
}

fn bind_listener(path: &Path, address: &SocketAddrUnix) -> io::Result<OwnedFd> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket());
    if is_socket && rustix::net::connect(create_socket()?, address) == Err(Errno::CONNREFUSED) {
        fs::remove_file(path)?;
    }
    let listener = create_socket()?;
    rustix::net::bind(&listener, address)?;
    // Nobody can connect before `listen`.
    fs::set_permissions(path, Permissions::from_mode(0o660))?;
    rustix::net::listen(&listener, 1)?;
    Ok(listener)
}

impl fmt::Debug for VhostUserFrontEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VhostUserFrontEnd").field("path", &self.path).finish_non_exhaustive()
    }
}
