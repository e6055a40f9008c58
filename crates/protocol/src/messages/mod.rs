//! The wire messages. A change to their encoding needs a new version in the transport's service names.

mod agent;
mod directory_delta;
mod effects;
mod fleet;
mod queries;
mod sessions;
mod sizes;
mod store;
mod supplements;
mod vms;
mod witness_sets;

pub use self::agent::*;
pub use self::directory_delta::*;
pub use self::effects::*;
pub use self::fleet::*;
pub use self::queries::*;
pub use self::sessions::*;
pub use self::sizes::*;
pub use self::store::*;
pub use self::supplements::*;
pub use self::vms::*;
pub use self::witness_sets::*;
