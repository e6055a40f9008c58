//! Prefixes as a JSON array of strings: `#[serde(with = "epochwall_policy::address_array")]`.

use std::fmt;

use ipnet::IpNet;
use serde::{
    Deserializer, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{
    AddressSet, MAX_ADDRESSES_PER_SET,
    fields::{Value, check_address_family, parse_prefix_value},
};

/// Writes IPv4 before IPv6, each in address order.
pub fn serialize<S: Serializer>(addresses: &AddressSet, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(addresses.iter())
}

/// Like [`deserialize_prefixes`]. A repeated prefix counts once.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AddressSet, D::Error> {
    Ok(AddressSet::from_prefixes(&deserialize_prefixes(deserializer)?))
}

/// Reads addresses and prefixes as rules do, and stops at the first error or at the limit of a set.
pub fn deserialize_prefixes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    deserializer.deserialize_seq(ArrayVisitor { parse_member: parse_input_member })
}

/// Like [`deserialize_stored_prefixes`]. A repeated prefix counts once.
pub fn deserialize_stored<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AddressSet, D::Error> {
    Ok(AddressSet::from_prefixes(&deserialize_stored_prefixes(deserializer)?))
}

/// Also accepts what fails [`check_address_family`]. A stored set may have such a member, which must stay readable and
/// removable.
pub fn deserialize_stored_prefixes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    deserializer.deserialize_seq(ArrayVisitor { parse_member: parse_prefix_value })
}

/// Parses `value` and appends it. The error names the value, the cause and the fix.
#[cfg(feature = "files")]
pub(crate) fn push_prefix(prefixes: &mut Vec<IpNet>, value: &Value) -> Result<(), String> {
    ArrayVisitor { parse_member: parse_input_member }.push_member(prefixes, value)
}

fn parse_input_member(value: &Value) -> Result<IpNet, String> {
    parse_prefix_value(value).and_then(|prefix| check_address_family(prefix).map(|()| prefix))
}

struct ArrayVisitor {
    parse_member: fn(&Value) -> Result<IpNet, String>,
}

impl ArrayVisitor {
    fn push_member(&self, prefixes: &mut Vec<IpNet>, value: &Value) -> Result<(), String> {
        if prefixes.len() == MAX_ADDRESSES_PER_SET {
            return Err(format!(
                "too many addresses: the limit is {MAX_ADDRESSES_PER_SET} per set; split them across sets"
            ));
        }
        prefixes.push((self.parse_member)(value).map_err(|reason| format!("address {}: {reason}", value.render()))?);
        Ok(())
    }
}

impl<'de> Visitor<'de> for ArrayVisitor {
    type Value = Vec<IpNet>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of addresses and prefixes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<IpNet>, A::Error> {
        let mut prefixes = Vec::new();
        while let Some(value) = sequence.next_element()? {
            self.push_member(&mut prefixes, &value).map_err(A::Error::custom)?;
        }
        Ok(prefixes)
    }
}
