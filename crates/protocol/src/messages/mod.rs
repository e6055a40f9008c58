//! The wire messages. A change to their encoding needs a new version in the transport's service names.

mod agent;
mod effects;
mod store;

pub use self::agent::*;
pub use self::effects::*;
pub use self::store::*;
