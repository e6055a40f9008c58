//! The levels that select which rules and fields a cluster uses.

use epochwall_encoding::{Extension, tags};

/// Selects the rules by which entries are applied, so that replicas of different releases compute the same state.
///
/// A release that changes the result of any entry defines the next level, and keeps the old results below it. The leader
/// proposes `RaiseFeatureLevel` once every store node supports the new level, so an upgrade needs no pause.
pub type FeatureLevel = u32;

/// The highest level that this release supports, and that of a new cluster.
pub const FEATURE_LEVEL: FeatureLevel = LEVEL_5;

/// The level of release 0.5. Every result that differs from release 0.4 requires it, as does every command or stored field that
/// release 0.4 lacks.
pub const LEVEL_5: FeatureLevel = 5;

/// The level of release 0.4. Entries can have extension fields, and every result that differs from release 0.3 requires it.
pub const LEVEL_4: FeatureLevel = 4;

/// The level of release 0.3. Every result that differs from release 0.2 requires the state to have reached it.
pub const LEVEL_3: FeatureLevel = 3;

/// The level of release 0.2. An entry at this level leaves a higher state's level as it is, and follows that level's rules.
pub const LEVEL_2: FeatureLevel = 2;

/// The highest level that an agent supports. One of release 0.3, or behind a relay of that release, states none.
pub type AgentLevel = Extension<FeatureLevel, { tags::AGENT_LEVEL }>;
