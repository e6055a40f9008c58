//! The tag that ties a QEMU process to one migration. It is stored in that process, and does not migrate with the VM.

use std::collections::BTreeSet;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::identity::NicPort;
use crate::run_state::RunState;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub vm: Id,
    /// The migration's staged epoch.
    pub epoch: u64,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Source,
    Target,
    /// A target that was seen running. If it is paused now, that is its owner's doing.
    Resumed,
    /// A target that may have received `cont`. If it is paused now, its owner may have done that.
    Resuming,
    /// A target that has never run, and that no driver resumes, although its cutover is recorded.
    Discarded,
    /// A source whose target has confirmed [`Role::Discarded`].
    Reverting,
}

/// What a later run must know, and cannot read from QEMU.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    /// The guest's state at the switchover, if a driver has observed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub run_state: Option<RunState>,
    /// The ports that this target had for the source's NICs before the copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ports: Option<Vec<NicPort>>,
    /// The migration capabilities that a driver has enabled on this source, and has not disabled again.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub enabled_capabilities: BTreeSet<String>,
    /// The netdevs whose links the guest's owner had lowered when a driver last saw their back ends connected.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub disabled_links: BTreeSet<String>,
    /// The netdevs whose back ends a driver last saw disconnected. For any other, `disabled_links` may be outdated.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub disconnected_links: BTreeSet<String>,
    /// The netdevs whose settings come from a sample, so that a later `set_link` may have been missed.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub sampled_links: BTreeSet<String>,
}

/// What the QEMU object holds.
#[derive(Serialize, Deserialize)]
pub struct TagRecord {
    #[serde(flatten)]
    pub tag: Tag,
    #[serde(flatten)]
    pub notes: Notes,
}
