//! The records of `events.jsonl`.

use epochwall_policy::address_array::deserialize_prefixes;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, Rule};
use serde::{Deserialize, Deserializer, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    #[serde(deserialize_with = "deserialize_name")]
    pub id: String,
    #[serde(deserialize_with = "deserialize_milliseconds")]
    pub time_ms: u64,
    #[serde(default)]
    pub label: String,
    /// Marks deliberate overload: a 429 is no failure, and latency is reported under `label` only.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_overload: bool,
    #[serde(flatten)]
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventKind {
    AddRules {
        policy: Id,
        rules: Vec<Rule>,
    },
    ReplacePolicy {
        policy: Id,
        rules: Vec<Rule>,
    },
    RemoveRules {
        policy: Id,
        rule_ids: Vec<Id>,
    },
    PatchAddressSet {
        set: Id,
        #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_prefixes")]
        add: Vec<IpNet>,
        #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_prefixes")]
        remove: Vec<IpNet>,
    },
    CreateVm {
        vm: Id,
        tenant: Id,
        host: Id,
        policies: Vec<Id>,
        #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_prefixes")]
        addresses: Vec<IpNet>,
    },
    SetVmPolicies {
        vm: Id,
        policies: Vec<Id>,
    },
    DeleteVm {
        vm: Id,
    },
    Migrate {
        vm: Id,
        target_host: Id,
        #[serde(deserialize_with = "deserialize_milliseconds")]
        precopy_ms: u64,
    },
    AbortMigration {
        vm: Id,
        #[serde(deserialize_with = "deserialize_name")]
        migration: String,
    },
    Kill {
        #[serde(flatten)]
        selector: FaultSelector,
    },
    Pause {
        #[serde(flatten)]
        selector: FaultSelector,
        #[serde(deserialize_with = "deserialize_milliseconds")]
        duration_ms: u64,
    },
    Partition {
        #[serde(flatten)]
        selector: FaultSelector,
        #[serde(deserialize_with = "deserialize_milliseconds")]
        duration_ms: u64,
        #[serde(default)]
        direction: PartitionDirection,
    },
    Restart {
        #[serde(deserialize_with = "deserialize_name")]
        kill: String,
        #[serde(default)]
        disk: Disk,
        #[serde(
            default,
            skip_serializing_if = "Option::is_none",
            deserialize_with = "deserialize_optional_milliseconds"
        )]
        snapshot_time_ms: Option<u64>,
    },
}

impl EventKind {
    pub fn get_policy(&self) -> Option<&Id> {
        match self {
            Self::AddRules { policy, .. } | Self::ReplacePolicy { policy, .. } | Self::RemoveRules { policy, .. } => {
                Some(policy)
            }
            _ => None,
        }
    }

    pub fn get_address_set(&self) -> Option<&Id> {
        match self {
            Self::PatchAddressSet { set, .. } => Some(set),
            _ => None,
        }
    }

    pub fn get_vm(&self) -> Option<&Id> {
        match self {
            Self::CreateVm { vm, .. }
            | Self::SetVmPolicies { vm, .. }
            | Self::DeleteVm { vm }
            | Self::Migrate { vm, .. }
            | Self::AbortMigration { vm, .. } => Some(vm),
            _ => None,
        }
    }

    /// Returns the rules that the event sends.
    pub fn get_rules(&self) -> &[Rule] {
        match self {
            Self::AddRules { rules, .. } | Self::ReplacePolicy { rules, .. } => rules,
            _ => &[],
        }
    }

    /// Returns the number of rules or prefixes that the event sends.
    pub fn count_items(&self) -> usize {
        match self {
            Self::PatchAddressSet { add, remove, .. } => add.len() + remove.len(),
            _ => self.get_rules().len(),
        }
    }

    /// Returns the policies that the event attaches to a VM.
    pub fn get_attached_policies(&self) -> &[Id] {
        match self {
            Self::CreateVm { policies, .. } | Self::SetVmPolicies { policies, .. } => policies,
            _ => &[],
        }
    }

    pub fn get_fault_selector(&self) -> Option<&FaultSelector> {
        match self {
            Self::Kill { selector } | Self::Pause { selector, .. } | Self::Partition { selector, .. } => Some(selector),
            _ => None,
        }
    }
}

/// Names the nodes that a fault hits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultSelector {
    pub target: FaultTarget,
    /// A node id, a rack, a zone, `all`, or for one node, rack or zone `any`, `current` or `first`, which is always the same.
    #[serde(deserialize_with = "deserialize_name")]
    pub name: String,
}

impl FaultSelector {
    pub fn is_all(&self) -> bool {
        self.name == "all"
    }

    pub fn is_any(&self) -> bool {
        self.name == "any" || self.name == "current" || self.is_first()
    }

    pub fn is_first(&self) -> bool {
        self.name == "first"
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    Host,
    Rack,
    /// Its hosts, relays and witnesses.
    Zone,
    Relay,
    StoreLeader,
    StoreFollower,
}

/// Which bytes a partition holds back, as seen from the partitioned nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartitionDirection {
    #[default]
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Current,
    Empty,
    Old,
}

/// Accepts a JSON string or number.
pub(super) fn deserialize_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    match serde_json::Value::deserialize(deserializer)? {
        serde_json::Value::String(text) => Ok(text),
        serde_json::Value::Number(number) => Ok(number.to_string()),
        other => Err(serde::de::Error::custom(format!("{other} is neither a string nor a number"))),
    }
}

/// Rounds a fraction to the nearest millisecond.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
fn deserialize_optional_milliseconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    match Option::<f64>::deserialize(deserializer)? {
        Some(value) if value < 0.0 => Err(serde::de::Error::custom(format!("the time {value} ms is negative"))),
        value => Ok(value.map(|value| value.round() as u64)),
    }
}

fn deserialize_milliseconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    deserialize_optional_milliseconds(deserializer)?.ok_or_else(|| serde::de::Error::custom("a time is null"))
}
