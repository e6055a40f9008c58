//! The tag that ties a QEMU process to one migration. It is stored in that process, and does not migrate with the VM.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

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
    /// A target that may have received `cont` while its source had not confirmed `quit`.
    Resuming,
    /// A target that has never run, and that no driver resumes, although its cutover is recorded.
    Discarded,
    /// A source whose target has confirmed [`Role::Discarded`].
    Reverting,
}

/// What the QEMU object holds.
#[derive(Serialize, Deserialize)]
pub struct TagRecord {
    #[serde(flatten)]
    pub tag: Tag,
    /// The guest's owner has paused it during the copy. QEMU's run states after the copy hide that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_paused: bool,
}
