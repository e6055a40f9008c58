//! Completes in software the offloads that the transmitting device lacks.

use crate::frame::segmentation::OffloadedFrame;
use crate::frame::virtio::{self, HEADER_LENGTH, NEEDS_CHECKSUM};

/// What a device accepts in a virtio header.
#[derive(Clone, Copy)]
pub(crate) enum Offloads {
    /// The kernel checks each header, and completes all offloads but those inside a tunnel.
    Kernel,
    /// A driver trusts its device, so only a header that agrees with its frame passes.
    Negotiated { checksum: bool, tcp_ipv4: bool, tcp_ipv6: bool, ecn: bool },
}

impl Offloads {
    /// Whether the device takes `message`, a virtio header and a frame, as it is.
    #[inline(always)]
    pub fn accepts_frame(self, message: &[u8]) -> bool {
        matches!(message, [flags, virtio::NO_SEGMENTATION, ..] if flags & NEEDS_CHECKSUM == 0)
            || self.accepts_offloaded_frame(message)
    }

    fn accepts_offloaded_frame(self, message: &[u8]) -> bool {
        let frame = OffloadedFrame::parse(message);
        let Self::Negotiated { checksum, tcp_ipv4, tcp_ipv6, ecn } = self else {
            // A packet socket refuses UDP segmentation without a deferred checksum.
            let is_merged_udp = virtio::is_merged_frame(message) && message[1] & !virtio::ECN == virtio::UDP_SEGMENTS;
            return !is_merged_udp && !frame.is_some_and(|frame| frame.is_tunnel());
        };
        let Some(&kind) = message.get(1).filter(|_| checksum && virtio::locate_checksum(message).is_some()) else {
            return false;
        };
        let is_tcp = |is_ipv6| frame.as_ref().is_some_and(|frame| frame.is_plain_tcp(is_ipv6));
        match if ecn { kind & !virtio::ECN } else { kind } {
            virtio::TCP_IPV4 => tcp_ipv4 && is_tcp(false),
            virtio::TCP_IPV6 => tcp_ipv6 && is_tcp(true),
            _ => kind == virtio::NO_SEGMENTATION,
        }
    }

    /// Returns the packets of a frame that the device does not accept, back to back, and the length of each but the
    /// last. Returns `None` if its header is invalid.
    pub fn convert_frame(self, message: &[u8]) -> Option<(Vec<u8>, usize)> {
        if virtio::is_merged_frame(message) {
            let deferred = virtio::defer_merged_checksum(message)?;
            let length = deferred.len();
            return if self.accepts_frame(&deferred) {
                Some((deferred, length))
            } else {
                self.convert_frame(&deferred)
            };
        }
        let (mut bytes, packet_length) = match message.first_chunk::<HEADER_LENGTH>()? {
            [_, virtio::NO_SEGMENTATION, ..] => {
                virtio::locate_checksum(message).map(|_| (message.into(), message.len()))?
            }
            _ => OffloadedFrame::parse(message)?.create_segments()?,
        };
        if matches!(self, Self::Negotiated { checksum: false, .. }) {
            bytes.chunks_mut(packet_length).try_for_each(virtio::complete_checksum)?;
        }
        Some((bytes, packet_length))
    }
}
