//! Immutable sets of IPv4 and IPv6 prefixes. The store keeps them, and the hosts match packets against the same form.

mod bucket;
mod encoding;
mod host_table;
mod lanes;
mod lineage;
mod member_index;
mod memory;
mod node;
mod packed_delta;
mod range;
mod search;
mod set;
mod tree;

pub use encoding::DecodeError;
pub use lineage::Lineage;
pub use member_index::{HOST_LEVEL, Matches, MemberIndex};
pub use packed_delta::PackedAddressDelta;
pub use range::Address;
pub use search::{MAX_QUERIES, find_members, iter_bits};
pub use set::{AddressDelta, AddressSet};
