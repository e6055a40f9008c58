//! The name of a real port.

use std::fmt;
use std::str::FromStr;

use epochwall_policy::Id;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// One NIC of one VM. Its text is `VM` for the primary NIC, and `VM/NIC` for an additional one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PortId {
    pub vm: Id,
    pub nic: Option<Id>,
}

impl From<Id> for PortId {
    fn from(vm: Id) -> Self {
        Self { vm, nic: None }
    }
}

impl FromStr for PortId {
    type Err = <Id as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((vm, nic)) = text.split_once('/') else { return text.parse::<Id>().map(Self::from) };
        Ok(Self { vm: vm.parse()?, nic: Some(nic.parse()?) })
    }
}

impl fmt::Display for PortId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.vm)?;
        self.nic.iter().try_for_each(|nic| write!(formatter, "/{nic}"))
    }
}

impl Serialize for PortId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PortId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
