//! Several writes of policies and address sets that take effect together.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::bounded::deserialize_list;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    /// Each names another policy or address set. Their order has no effect.
    #[serde(deserialize_with = "deserialize_list::<_, _, 64>")]
    #[schema(min_items = 1, max_items = 64)]
    pub writes: Vec<TransactionWrite>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionWrite {
    pub method: WriteMethod,
    /// `/v1/policies/{id}` or `/v1/address-sets/{id}`.
    pub path: String,
    /// The body of that request. A deletion has none, or `{"source_revision": N}`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub body: Option<Box<RawValue>>,
    /// The `version` that the resource must have. 0 means that it must not exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub if_match: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum WriteMethod {
    Put,
    Patch,
    Delete,
}

impl TransactionWrite {
    pub fn new(method: WriteMethod, path: String, body: &impl Serialize) -> serde_json::Result<Self> {
        Ok(Self { method, path, body: Some(serde_json::value::to_raw_value(body)?), if_match: None })
    }
}
