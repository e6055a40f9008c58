//! The wire messages. A change to their encoding needs a new version in the transport's service names.

mod agent;
mod effects;
mod queries;
mod sizes;
mod store;

pub use self::agent::*;
pub use self::effects::*;
pub use self::queries::*;
pub use self::sizes::*;
pub use self::store::*;
