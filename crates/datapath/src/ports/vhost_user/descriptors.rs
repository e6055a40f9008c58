//! Checks and closes the descriptors that a front end controls.
//!
//! A `close` can block for as long as the front end chooses: a TCP socket lingers, a file of FUSE is flushed, and a Unix
//! socket releases the descriptors in its unread messages. An exiting process does not linger.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::mpsc::sync_channel;
use std::thread::JoinHandle;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Accepts only a file in memory, because a page fault on any other could block the worker.
pub(super) fn check_memory_file(descriptor: &impl AsFd) -> io::Result<()> {
    let describe_error = |_| io::Error::other("the shared memory is not a memfd, or a file of tmpfs or hugetlbfs");
    rustix::fs::fcntl_get_seals(descriptor).map(drop).map_err(describe_error)
}

/// Calls no operation of the descriptor's file, unlike `fstat`.
pub(super) fn check_eventfd(descriptor: &impl AsRawFd) -> io::Result<()> {
    let target = std::fs::read_link(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
    let target = target.map_err(|error| io::Error::other(format!("cannot identify a descriptor in /proc: {error}")))?;
    let is_eventfd = target.as_os_str() == "anon_inode:[eventfd]";
    is_eventfd.then_some(()).ok_or_else(|| io::Error::other("a descriptor is not an eventfd"))
}

/// Accepts the kinds of descriptor whose close does not wait for the front end.
pub(super) fn check_descriptor(descriptor: &OwnedFd) -> io::Result<()> {
    let describe_error = |error| io::Error::other(format!("{error}, and not a memfd or a file of tmpfs or hugetlbfs"));
    check_memory_file(descriptor).or_else(|_| check_eventfd(descriptor)).map_err(describe_error)
}

/// The socket to a front end and its refused descriptors. A thread of their own closes them, also on a drop.
pub(super) struct FrontEndDescriptors {
    /// The socket is the first.
    descriptors: Vec<OwnedFd>,
    closing_thread: Option<JoinHandle<()>>,
}

impl FrontEndDescriptors {
    pub fn new(socket: OwnedFd) -> Self {
        Self { descriptors: vec![socket], closing_thread: None }
    }

    /// Panics after [`Self::poll_close`].
    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.descriptors[0].as_fd()
    }

    pub fn add_refused_descriptors(&mut self, descriptors: Vec<OwnedFd>) {
        self.descriptors.extend(descriptors);
    }

    /// Starts to close the descriptors, and returns whether all are closed. They stay open if no thread can start.
    pub fn poll_close(&mut self) -> bool {
        if matches!(&self.descriptors[..], [socket] if is_at_end_of_stream(socket)) {
            // The usual exit of a front end starts no thread, whose stack could wait for `release_mappings`.
            self.descriptors.clear();
        } else if !self.descriptors.is_empty() {
            let (sender, receiver) = sync_channel(1);
            let close_descriptors = move || {
                crate::worker::use_main_thread_cpus();
                drop(receiver.recv());
            };
            let builder = std::thread::Builder::new().name("front-end-close".into());
            let Ok(thread) = builder.spawn(close_descriptors) else { return false };
            sender.send(std::mem::take(&mut self.descriptors)).expect("the thread waits for the descriptors");
            self.closing_thread = Some(thread);
        }
        self.closing_thread.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl Drop for FrontEndDescriptors {
    fn drop(&mut self) {
        self.poll_close();
        // Without a thread, they stay open until the process exits.
        std::mem::forget(std::mem::take(&mut self.descriptors));
    }
}

/// Whether `socket` has no unread message, and can receive no further one.
fn is_at_end_of_stream(socket: &OwnedFd) -> bool {
    has_peer_closed(socket.as_fd()) && rustix::io::ioctl_fionread(socket) == Ok(0)
}

pub(super) fn has_peer_closed(socket: BorrowedFd<'_>) -> bool {
    let mut sockets = [PollFd::from_borrowed_fd(socket, PollFlags::RDHUP)];
    poll(&mut sockets, Some(&Timespec::default())).is_ok() && sockets[0].revents().contains(PollFlags::RDHUP)
}
