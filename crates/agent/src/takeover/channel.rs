//! Blocking exchange of messages and file descriptors on a Unix stream.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) struct Channel {
    stream: UnixStream,
    deadline: Instant,
}

impl Channel {
    /// Every call fails once `timeout` has passed from now.
    pub fn new(stream: UnixStream, timeout: Duration) -> io::Result<Self> {
        stream.set_nonblocking(false)?;
        Ok(Self { stream, deadline: Instant::now() + timeout })
    }

    /// Replaces the deadline.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.deadline = Instant::now() + timeout;
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = vec![0; 8];
        epochwall_encoding::encode_into(message, &mut frame);
        let length = frame.len() as u64 - 8;
        frame[..8].copy_from_slice(&length.to_le_bytes());
        self.write_all(&frame)
    }

    pub fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 8];
        self.read_exact(&mut length)?;
        let mut bytes = Vec::new();
        self.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
        epochwall_encoding::decode(&bytes).map_err(io::Error::other)
    }

    /// Reads the message `()`, or fails and makes the peer's attempt to send it fail too.
    pub fn receive_commit(&mut self) -> io::Result<()> {
        self.receive_message().or_else(|error| {
            self.stream.shutdown(Shutdown::Read)?;
            // The message is one write, so it is now either queued whole or refused.
            self.stream.read_exact(&mut [0; 8]).map_err(|_| error)
        })
    }

    pub fn send_descriptor(&mut self, descriptor: impl AsFd) -> io::Result<()> {
        let (mut space, descriptors) =
            ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [descriptor.as_fd()]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        self.run_with_deadline(|stream| {
            Ok(sendmsg(stream, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?)
        })?;
        Ok(())
    }

    pub fn receive_descriptor(&mut self) -> io::Result<OwnedFd> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC;
        self.run_with_deadline(|stream| Ok(recvmsg(stream, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?))?;
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        descriptor.ok_or_else(|| io::Error::other("a file descriptor did not arrive"))
    }

    fn run_with_deadline<T>(&self, call: impl FnOnce(&UnixStream) -> io::Result<T>) -> io::Result<T> {
        let remaining_time = self.deadline.saturating_duration_since(Instant::now());
        if remaining_time.is_zero() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.stream.set_read_timeout(Some(remaining_time))?;
        self.stream.set_write_timeout(Some(remaining_time))?;
        let is_timeout = |error: &io::Error| error.kind() == io::ErrorKind::WouldBlock;
        call(&self.stream).map_err(|error| if is_timeout(&error) { io::ErrorKind::TimedOut.into() } else { error })
    }
}

impl Read for Channel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.run_with_deadline(|mut stream| stream.read(buffer))
    }
}

impl Write for Channel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.run_with_deadline(|mut stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_channels(first_timeout: Duration) -> (Channel, Channel) {
        let (first, second) = UnixStream::pair().unwrap();
        (Channel::new(first, first_timeout).unwrap(), Channel::new(second, Duration::from_secs(60)).unwrap())
    }

    #[test]
    fn commit_that_was_written_counts_after_the_deadline() {
        let (mut predecessor, mut successor) = create_channels(Duration::ZERO);
        successor.send_message(&()).unwrap();
        predecessor.receive_commit().unwrap();
    }

    #[test]
    fn commit_cannot_be_written_once_it_has_timed_out() {
        let (mut predecessor, mut successor) = create_channels(Duration::from_millis(10));
        assert_eq!(predecessor.receive_commit().unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(successor.send_message(&()).unwrap_err().kind(), io::ErrorKind::BrokenPipe);
    }
}
