//! The operations on leases and witnesses.

use epochwall_policy::Id;
use http::Method;

use crate::types::{
    Change, LeaseDuration, WitnessAddress, WitnessFence, WitnessReplacement, WitnessSlotChange, ZoneFence,
};
use crate::{Client, ClientError, WriteOptions};

impl Client {
    /// Sets the duration of the leases that witnesses grant from now on.
    pub async fn set_lease(&self, duration_ms: u64) -> Result<Change, ClientError> {
        self.write(Method::PUT, "/v1/cluster/lease", Some(&LeaseDuration { duration_ms }), &WriteOptions::default())
            .await
    }

    /// Asserts that a majority of the witness set is stopped, and waits one lease for the set to be dropped.
    pub async fn fence_witness_set(&self, set: u64, fence: &WitnessFence) -> Result<Change, ClientError> {
        let path = format!("/v1/cluster/witness-sets/{set}/fence");
        self.write(Method::POST, &path, Some(fence), &WriteOptions::default()).await
    }

    /// Asserts that a majority of the zone's witnesses is stopped, and waits the maximum lease for the zone's sessions to end.
    pub async fn fence_zone(&self, zone: &Id, fence: &ZoneFence) -> Result<Change, ClientError> {
        self.write(Method::POST, &format!("/v1/cluster/zones/{zone}/fence"), Some(fence), &WriteOptions::default())
            .await
    }

    /// Asserts that no earlier image of a voter's disk will ever run, and replaces the witness slots.
    pub async fn set_witness_slots(&self, slots: Vec<WitnessAddress>) -> Result<Change, ClientError> {
        let body = WitnessSlotChange { slots, are_old_images_destroyed: true };
        self.write(Method::PUT, "/v1/cluster/witness-slots", Some(&body), &WriteOptions::default()).await
    }

    /// Asserts that the machine of `registration` is stopped for good, so that another can take over the slot of `witness`.
    pub async fn replace_witness(&self, witness: &Id, registration: String) -> Result<Change, ClientError> {
        let path = format!("/v1/cluster/witness-slots/{witness}/replace");
        self.write(Method::POST, &path, Some(&WitnessReplacement { registration }), &WriteOptions::default()).await
    }
}
