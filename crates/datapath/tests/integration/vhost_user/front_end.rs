//! A vhost-user front end and virtio-net driver, written from the specifications.

use std::fs::File;
use std::io::{IoSlice, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use az::Az;
use epochwall_datapath::{PortDevice, VhostUserDevice};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::fixture::{TIMEOUT, wait_until};

pub mod request {
    pub const GET_FEATURES: u32 = 1;
    pub const SET_FEATURES: u32 = 2;
    pub const SET_MEM_TABLE: u32 = 5;
    pub const SET_LOG_BASE: u32 = 6;
    pub const SET_VRING_NUM: u32 = 8;
    pub const SET_VRING_ADDR: u32 = 9;
    pub const SET_VRING_BASE: u32 = 10;
    pub const GET_VRING_BASE: u32 = 11;
    pub const SET_VRING_KICK: u32 = 12;
    pub const SET_VRING_CALL: u32 = 13;
    pub const SET_PROTOCOL_FEATURES: u32 = 16;
    pub const SET_VRING_ENABLE: u32 = 18;
    pub const GET_MAX_MEM_SLOTS: u32 = 36;
    pub const ADD_MEM_REG: u32 = 37;
    pub const REM_MEM_REG: u32 = 38;
}

/// `VERSION_1`, `PROTOCOL_FEATURES` and `INDIRECT_DESC`.
pub const BASIC: u64 = 1 << 32 | 1 << 30 | 1 << 28;
/// Checksums and TSO in both directions.
pub const OFFLOADS: u64 = 0b11 | 0b11 << 7 | 0b11 << 11;
pub const MERGED_BUFFERS: u64 = 1 << 15;
const LOG_ALL: u64 = 1 << 26;
pub const NEXT: u16 = 1;
pub const WRITE: u16 = 2;
pub const INDIRECT: u16 = 4;
pub const RECEIVE: usize = 0;
pub const TRANSMIT: usize = 1;
pub const QUEUE_SIZE: u16 = 512;
/// Two adjacent regions of half this size. A guest-physical address is an offset in the file.
pub const MEMORY_SIZE: u64 = 4 << 20;
pub const PAGE_SIZE: u64 = 4096;
pub const FRONT_END_BASE: u64 = 0x7f00_0000_0000;
const FIRST_BUFFER_ADDRESS: u64 = 1 << 20;

/// The address, length, flags and next index.
pub type Descriptor = (u64, u32, u16, u16);

pub fn encode_descriptors(descriptors: &[Descriptor]) -> Vec<u8> {
    let encode = |&(address, length, flags, next): &Descriptor| {
        [&address.to_le_bytes()[..], &length.to_le_bytes(), &flags.to_le_bytes(), &next.to_le_bytes()].concat()
    };
    descriptors.iter().flat_map(encode).collect()
}

/// Returns the addresses of the descriptor table, the available ring and the used ring.
pub fn get_ring_addresses(queue: usize) -> [u64; 3] {
    [0, 0x4000, 0x8000].map(|offset| queue as u64 * 0x1_0000 + offset)
}

pub fn create_memory(size: u64) -> File {
    let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(size).unwrap();
    file
}

pub struct FrontEnd {
    pub memory: File,
    pub socket: UnixStream,
    pub calls: [OwnedFd; 2],
    listener: UnixListener,
    kicks: [OwnedFd; 2],
    features: u64,
    available_indexes: [u16; 2],
    next_descriptors: [u16; 2],
    next_address: u64,
    /// The position of the next entry to read in the used ring of the receive queue.
    receive_index: u16,
}

impl FrontEnd {
    /// Call [`Self::start`] once the device is attached.
    pub fn listen(path: &Path, features: u64) -> (Self, PortDevice) {
        let create_event = |_| eventfd(0, EventfdFlags::CLOEXEC).unwrap();
        let front_end = Self {
            memory: create_memory(MEMORY_SIZE),
            socket: UnixStream::pair().unwrap().0,
            calls: std::array::from_fn(create_event),
            listener: UnixListener::bind(path).unwrap(),
            kicks: std::array::from_fn(create_event),
            features,
            available_indexes: [0; 2],
            next_descriptors: [0; 2],
            next_address: FIRST_BUFFER_ADDRESS,
            receive_index: 0,
        };
        (front_end, VhostUserDevice::new(path.to_owned()).unwrap().into())
    }

    pub fn accept_back_end(&mut self) {
        rustix::net::sockopt::set_socket_timeout(&self.listener, rustix::net::sockopt::Timeout::Recv, Some(TIMEOUT))
            .unwrap();
        self.socket = self.listener.accept().unwrap().0;
        self.socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    }

    /// Accepts a connection and starts both queues. Like QEMU, it enables them before it sets the features.
    pub fn start(&mut self) {
        self.accept_back_end();
        self.send_request(request::SET_PROTOCOL_FEATURES, &[2], &[]);
        (0..2).for_each(|queue| self.send_request(request::SET_VRING_ENABLE, &[queue | 1 << 32], &[]));
        self.send_request(request::SET_FEATURES, &[self.features], &[]);
        let regions = [0, MEMORY_SIZE / 2].map(|start| [start, MEMORY_SIZE / 2, FRONT_END_BASE + start, start]);
        self.send_request(request::SET_MEM_TABLE, &[&[2], regions.as_flattened()].concat(), &[self.memory.as_fd(); 2]);
        for queue in [RECEIVE, TRANSMIT] {
            let index = queue as u64;
            self.send_request(request::SET_VRING_NUM, &[index | u64::from(QUEUE_SIZE) << 32], &[]);
            self.send_request(request::SET_VRING_BASE, &[index], &[]);
            self.set_ring_addresses(queue, false);
            self.send_request(request::SET_VRING_KICK, &[index], &[self.kicks[queue].as_fd()]);
            self.send_request(request::SET_VRING_CALL, &[index], &[self.calls[queue].as_fd()]);
        }
        self.wait_for_requests();
    }

    fn set_ring_addresses(&self, queue: usize, is_logged: bool) {
        let [descriptors, available, used] = get_ring_addresses(queue).map(|address| FRONT_END_BASE + address);
        let payload = [queue as u64 | u64::from(is_logged) << 32, descriptors, used, available, used - FRONT_END_BASE];
        self.send_request(request::SET_VRING_ADDR, &payload, &[]);
    }

    /// Returns the log.
    pub fn start_logging(&mut self) -> File {
        let log = create_memory(MEMORY_SIZE / PAGE_SIZE / 8);
        self.send_request(request::SET_LOG_BASE, &[MEMORY_SIZE / PAGE_SIZE / 8, 0], &[log.as_fd()]);
        self.receive_reply();
        self.send_request(request::SET_FEATURES, &[self.features | LOG_ALL], &[]);
        [RECEIVE, TRANSMIT].into_iter().for_each(|queue| self.set_ring_addresses(queue, true));
        self.wait_for_requests();
        log
    }

    /// Stops both queues and starts them again, as QEMU does before it sends a new log.
    pub fn restart_queues(&mut self) {
        for queue in [RECEIVE, TRANSMIT] {
            self.send_request(request::GET_VRING_BASE, &[queue as u64], &[]);
            self.receive_reply();
        }
        for queue in [RECEIVE, TRANSMIT] {
            self.send_request(request::SET_VRING_KICK, &[queue as u64], &[self.kicks[queue].as_fd()]);
        }
        self.wait_for_requests();
    }

    pub fn send_request(&self, request: u32, payload: &[u64], descriptors: &[BorrowedFd<'_>]) {
        let header = [request, 1, size_of_val(payload).az::<u32>()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(64))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(descriptors));
        let parts = [bytemuck::cast_slice(&header), bytemuck::cast_slice(payload)].map(IoSlice::new);
        sendmsg(&self.socket, &parts, &mut control, SendFlags::NOSIGNAL).unwrap();
    }

    /// Returns the first word of the payload.
    pub fn receive_reply(&mut self) -> u64 {
        let mut header = [0u32; 3];
        self.socket.read_exact(bytemuck::cast_slice_mut(&mut header)).unwrap();
        let mut payload = vec![0u64; header[2] as usize / 8];
        self.socket.read_exact(bytemuck::cast_slice_mut(&mut payload)).unwrap();
        payload[0]
    }

    pub fn wait_for_requests(&mut self) {
        self.send_request(request::GET_FEATURES, &[], &[]);
        assert_eq!(self.receive_reply() & self.features, self.features);
    }

    pub fn read_bytes(&self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    fn read_number(&self, address: u64, length: usize) -> u64 {
        self.read_bytes(address, length).iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    /// Returns the address of the copy.
    pub fn store_bytes(&mut self, bytes: &[u8]) -> u64 {
        self.memory.write_all_at(bytes, self.next_address).unwrap();
        self.next_address += bytes.len() as u64;
        self.next_address - bytes.len() as u64
    }

    /// Makes a chain available, without a kick. Its `next` indexes count from its first descriptor.
    pub fn add_chain(&mut self, queue: usize, chain: &[Descriptor]) {
        if self.next_descriptors[queue] + chain.len().az::<u16>() > QUEUE_SIZE {
            self.next_descriptors[queue] = 0;
        }
        let head = self.next_descriptors[queue];
        self.next_descriptors[queue] += chain.len().az::<u16>();
        let relocate = |&(address, length, flags, next): &Descriptor| (address, length, flags, next.wrapping_add(head));
        let bytes = encode_descriptors(&chain.iter().map(relocate).collect::<Vec<_>>());
        self.memory.write_all_at(&bytes, get_ring_addresses(queue)[0] + 16 * u64::from(head)).unwrap();
        self.add_head(queue, head);
    }

    pub fn add_head(&mut self, queue: usize, head: u16) {
        let ([_, available, _], index) = (get_ring_addresses(queue), self.available_indexes[queue]);
        self.memory.write_all_at(&head.to_le_bytes(), available + 4 + 2 * u64::from(index % QUEUE_SIZE)).unwrap();
        self.available_indexes[queue] = index.wrapping_add(1);
        self.publish_available_index(queue, 0);
    }

    /// A file write is not atomic, so this uses a mapping.
    #[allow(unsafe_code)]
    pub fn publish_available_index(&self, queue: usize, excess: u16) {
        let options = memmap2::MmapOptions::new().offset(get_ring_addresses(queue)[1]).len(4).clone();
        let mapping = options.map_raw(&self.memory).unwrap();
        // SAFETY: the field is aligned and inside `mapping`, and the back end accesses it atomically too.
        let index = unsafe { std::sync::atomic::AtomicU16::from_ptr(mapping.as_mut_ptr().add(2).cast()) };
        index.store(self.available_indexes[queue].wrapping_add(excess).to_le(), std::sync::atomic::Ordering::SeqCst);
    }

    pub fn is_kick_needed(&self) -> bool {
        self.read_number(get_ring_addresses(TRANSMIT)[2], 2) == 0
    }

    pub fn kick_device(&self) {
        rustix::io::write(&self.kicks[TRANSMIT], &1u64.to_ne_bytes()).unwrap();
    }

    /// `message` has a 12-byte header. Kicks only if the device asks for it.
    pub fn send_message(&mut self, message: &[u8]) {
        let address = self.store_bytes(message);
        self.add_chain(TRANSMIT, &[(address, message.len().az::<u32>(), 0, 0)]);
        if self.is_kick_needed() {
            self.kick_device();
        }
    }

    pub fn send_frame(&mut self, frame: &[u8]) {
        self.send_message(&[&[0; 12], frame].concat());
    }

    pub fn add_receive_buffers(&mut self, count: usize, length: u32) {
        for _ in 0..count {
            let address = self.store_bytes(&vec![0xee; length as usize]);
            self.add_chain(RECEIVE, &[(address, length, WRITE, 0)]);
        }
    }

    pub fn get_used_index(&self, queue: usize) -> u16 {
        self.read_number(get_ring_addresses(queue)[2] + 2, 2).az::<u16>()
    }

    fn receive_entry(&mut self) -> Vec<u8> {
        wait_until(|| self.get_used_index(RECEIVE) != self.receive_index);
        let [descriptors, _, used] = get_ring_addresses(RECEIVE);
        let entry = self.read_number(used + 4 + 8 * u64::from(self.receive_index % QUEUE_SIZE), 8);
        self.receive_index = self.receive_index.wrapping_add(1);
        let (mut descriptor, written_length, mut bytes) =
            (descriptors + 16 * (entry & 0xffff), (entry >> 32) as usize, vec![]);
        while bytes.len() < written_length {
            bytes.extend(
                self.read_bytes(self.read_number(descriptor, 8), self.read_number(descriptor + 8, 4).az::<usize>()),
            );
            descriptor = descriptors + 16 * self.read_number(descriptor + 14, 2);
        }
        bytes[..written_length].to_vec()
    }

    /// Returns a 12-byte header and a frame.
    pub fn receive_message(&mut self) -> Vec<u8> {
        let mut message = self.receive_entry();
        (1..message[10]).for_each(|_| message.extend(self.receive_entry()));
        message
    }

    #[track_caller]
    pub fn assert_next_frame(&mut self, expected: &[u8]) {
        assert_eq!(&self.receive_message()[12..], expected);
    }
}
