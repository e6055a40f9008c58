//! The wire and disk form of a set. Equal sets have equal bytes.
//!
//! A format version byte is followed by the IPv4 and then the IPv6 prefixes. Each family has a count and then its
//! prefixes in order: a length byte, and the distance from the previous address. Counts and distances are varints.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::AddressSet;
use crate::range::{Address, Range};
use crate::tree::Tree;

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("address set format version {0} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the address set is truncated or has an invalid integer")]
    Truncated,
    #[error("prefix {0} of an address set's family is invalid or out of order")]
    InvalidPrefix(usize),
    #[error("the address set has {0} trailing bytes")]
    TrailingBytes(usize),
}

impl AddressSet {
    pub fn encode(&self) -> Vec<u8> {
        encode_tree(&self.0.ipv6, encode_tree(&self.0.ipv4, vec![FORMAT_VERSION]))
    }

    /// Validates untrusted `bytes`. Time and memory are proportional to their length.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let version = take_value(&mut bytes)?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::UnsupportedVersion(version));
        }
        let set = Self::from_trees(decode_tree(&mut bytes)?, decode_tree(&mut bytes)?);
        if bytes.is_empty() { Ok(set) } else { Err(DecodeError::TrailingBytes(bytes.len())) }
    }
}

fn encode_tree<A: Address>(tree: &Tree<A>, output: Vec<u8>) -> Vec<u8> {
    let mut previous_address = 0;
    tree.iter().fold(append_value(output, tree.range_count), |output, range| {
        let distance = range.first.into() - std::mem::replace(&mut previous_address, range.first.into());
        append_value(output, (range.get_prefix_length(), distance))
    })
}

fn decode_tree<A: Address>(bytes: &mut &[u8]) -> Result<Tree<A>, DecodeError> {
    let mut ranges: Vec<Range<A>> = Vec::new();
    for index in 0..take_value::<usize>(bytes)? {
        let (prefix_length, distance) = take_value(bytes)?;
        let previous = ranges.last().copied();
        let address = previous.map_or(0, |range| range.first.into()).checked_add(distance);
        let range = address.and_then(|address| Range::<A>::new(address, prefix_length));
        let range = range.filter(|&range| Some(range.first.into()) == address && previous < Some(range));
        ranges.push(range.ok_or(DecodeError::InvalidPrefix(index))?);
    }
    Ok(Tree::new(&ranges))
}

fn append_value(output: Vec<u8>, value: impl Serialize) -> Vec<u8> {
    postcard::to_extend(&value, output).expect("integers can be serialized")
}

fn take_value<T: de::DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, remaining) = postcard::take_from_bytes(bytes).map_err(|_| DecodeError::Truncated)?;
    *bytes = remaining;
    Ok(value)
}

impl Serialize for AddressSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode())
    }
}

impl<'de> Deserialize<'de> for AddressSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(&Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
