//! Sets of hosts. Copying or combining one takes a few microseconds, even if it holds a whole fleet.

use std::fmt;
use std::ops::{Deref, DerefMut};

use az::Az;
use epochwall_protocol::HostIndex;
use roaring::RoaringBitmap;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It iterates in order, and is encoded as a sorted `Vec<HostIndex>`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct HostSet(pub RoaringBitmap);

impl HostSet {
    pub fn len(&self) -> usize {
        self.0.len().az()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn to_vec(&self) -> Vec<HostIndex> {
        let mut hosts = vec![0; self.len()];
        let _ = self.iter().next_many(&mut hosts);
        hosts
    }

    pub(super) fn set_membership(&mut self, host: HostIndex, is_member: bool) {
        match is_member {
            true => self.insert(host),
            false => self.remove(host),
        };
    }
}

impl Deref for HostSet {
    type Target = RoaringBitmap;

    fn deref(&self) -> &RoaringBitmap {
        &self.0
    }
}

impl DerefMut for HostSet {
    fn deref_mut(&mut self) -> &mut RoaringBitmap {
        &mut self.0
    }
}

impl FromIterator<HostIndex> for HostSet {
    fn from_iter<I: IntoIterator<Item = HostIndex>>(hosts: I) -> Self {
        Self(hosts.into_iter().collect())
    }
}

impl fmt::Debug for HostSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for HostSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|host| sequence.serialize_element(&host))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for HostSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}
