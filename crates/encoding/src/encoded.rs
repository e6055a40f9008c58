//! A value that is encoded once, for readers with and without support for trailers.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Extension, encode_into, tags};

/// The base and the trailer of a value. Cloning takes constant time.
///
/// Inside another value, it is a byte string with the base, and its trailer is an extension of that value.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Encoded {
    bytes: Bytes,
    base_length: usize,
}

type NestedTrailer = Extension<Bytes, { tags::NESTED_TRAILER }>;

impl Encoded {
    /// It panics like [`encode_into`].
    pub fn new<T: Serialize + ?Sized>(value: &T) -> Self {
        let mut bytes = Vec::with_capacity(128);
        let base_length = encode_into(value, &mut bytes);
        Self { bytes: bytes.into(), base_length }
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }

    /// Returns the encoding that a reader without support for trailers accepts.
    pub fn into_base(mut self) -> Bytes {
        self.bytes.truncate(self.base_length);
        self.bytes
    }
}

/// Takes `bytes` as a base without a trailer.
impl From<Bytes> for Encoded {
    fn from(bytes: Bytes) -> Self {
        Self { base_length: bytes.len(), bytes }
    }
}

impl From<Vec<u8>> for Encoded {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl Deref for Encoded {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Serialize for Encoded {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let trailer: NestedTrailer =
            Extension((self.base_length < self.bytes.len()).then(|| self.bytes.slice(self.base_length..)));
        (self.bytes.slice(..self.base_length), trailer).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Encoded {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match <(Bytes, NestedTrailer)>::deserialize(deserializer)? {
            (base, Extension(None)) => base.into(),
            (base, Extension(Some(trailer))) => {
                Self { base_length: base.len(), bytes: [base, trailer].concat().into() }
            }
        })
    }
}
