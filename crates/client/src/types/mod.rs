//! The JSON bodies and query strings of the API. Requests refuse unknown fields; responses may gain fields.

mod access;
mod address_sets;
mod audit;
mod bounded;
mod certificates;
mod changes;
mod cluster;
mod connections;
mod explanations;
mod fleet_policies;
mod policies;
mod ports;
mod previews;
mod reach;
mod reconciliation;
mod traffic;
mod transactions;
mod vms;
mod witness_slots;
mod zones;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use self::access::*;
pub use self::address_sets::*;
pub use self::audit::*;
pub use self::certificates::*;
pub use self::changes::*;
pub use self::cluster::*;
pub use self::connections::*;
pub use self::explanations::*;
pub use self::fleet_policies::*;
pub use self::policies::*;
pub use self::ports::*;
pub use self::previews::*;
pub use self::reach::*;
pub use self::reconciliation::*;
pub use self::traffic::*;
pub use self::transactions::*;
pub use self::vms::*;
pub use self::witness_slots::*;
pub use self::zones::*;

/// One page of a list.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// Pass this as `after` to get the next page. Null on the last page.
    pub next: Option<String>,
}

impl<T> Default for Page<T> {
    fn default() -> Self {
        Self { items: Vec::new(), next: None }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The `next` value of the previous page.
    pub after: Option<String>,
    /// The greatest number of items. Defaults to 1,000.
    #[param(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
}
