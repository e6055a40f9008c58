//! Deserializers that stop at a list's limit, instead of first expanding a 64 MiB request into millions of items.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

struct BoundedList<T, const LIMIT: usize>(Vec<T>);

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Visitor<'de> for BoundedList<T, LIMIT> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while let Some(item) = sequence.next_element()? {
            if self.0.len() == LIMIT {
                return Err(A::Error::custom(format_args!("too many items: the limit is {LIMIT}")));
            }
            self.0.push(item);
        }
        Ok(self)
    }
}

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Deserialize<'de> for BoundedList<T, LIMIT> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Self(Vec::new()))
    }
}

pub fn deserialize_list<'de, D: Deserializer<'de>, T: Deserialize<'de>, const LIMIT: usize>(
    input: D,
) -> Result<Vec<T>, D::Error> {
    Ok(BoundedList::<T, LIMIT>::deserialize(input)?.0)
}

pub fn deserialize_optional_list<'de, D: Deserializer<'de>, T: Deserialize<'de>, const LIMIT: usize>(
    input: D,
) -> Result<Option<Vec<T>>, D::Error> {
    Ok(Option::<BoundedList<T, LIMIT>>::deserialize(input)?.map(|list| list.0))
}

struct BoundedMap<K, V, const LIMIT: usize>(BTreeMap<K, V>);

impl<'de, K, V, const LIMIT: usize> Visitor<'de> for BoundedMap<K, V, LIMIT>
where
    K: Deserialize<'de> + Ord + fmt::Display,
    V: Deserialize<'de>,
{
    type Value = BTreeMap<K, V>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self::Value, A::Error> {
        while let Some((key, value)) = map.next_entry()? {
            if self.0.contains_key(&key) {
                return Err(A::Error::custom(format_args!("the key {key} is repeated")));
            }
            if self.0.len() == LIMIT {
                return Err(A::Error::custom(format_args!("too many keys: the limit is {LIMIT}")));
            }
            self.0.insert(key, value);
        }
        Ok(self.0)
    }
}

/// For a field that may be omitted. It refuses `null` and a repeated key.
pub fn deserialize_optional_map<'de, D, K, V, const LIMIT: usize>(input: D) -> Result<Option<BTreeMap<K, V>>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + fmt::Display,
    V: Deserialize<'de>,
{
    input.deserialize_map(BoundedMap::<K, V, LIMIT>(BTreeMap::new())).map(Some)
}
