//! The operations on address sets and the fleet policies, and transactions.

use std::fmt::Display;
use std::time::Duration;

use epochwall_policy::{AddressSet, Id};
use http::Method;

use crate::endpoints::{NO_BODY, NO_QUERY, Result, format_path};
use crate::types::*;
use crate::{Client, WriteOptions};

const COLLECTION: &str = "address-sets";

impl Client {
    pub async fn put_address_set(
        &self,
        id: impl Display,
        addresses: &AddressSet,
        options: &WriteOptions,
    ) -> Result<Change> {
        let body = AddressSetMembers { addresses: addresses.clone(), is_shared: None, source_revision: None };
        self.write(Method::PUT, &format_path(COLLECTION, id)?, Some(&body), options).await
    }

    pub async fn patch_address_set(
        &self,
        id: impl Display,
        patch: &AddressSetPatch,
        options: &WriteOptions,
    ) -> Result<Change> {
        self.write(Method::PATCH, &format_path(COLLECTION, id)?, Some(patch), options).await
    }

    /// Refused while a rule names the set.
    pub async fn delete_address_set(&self, id: impl Display, options: &WriteOptions) -> Result<Change> {
        self.write(Method::DELETE, &format_path(COLLECTION, id)?, NO_BODY, options).await
    }

    /// Restores the addresses of `version` as a new version.
    pub async fn roll_back_address_set(
        &self,
        id: impl Display,
        version: u64,
        options: &WriteOptions,
    ) -> Result<Change> {
        let path = format_path(COLLECTION, id)? + "/rollback";
        self.write(Method::POST, &path, Some(&Rollback { version }), options).await
    }

    /// Returns the set as it was at `version`, which must be in its retained history, or else the current one.
    pub async fn get_address_set(&self, id: impl Display, version: Option<u64>) -> Result<NamedAddressSet> {
        self.read(&format_path(COLLECTION, id)?, &PolicyQuery { version }).await
    }

    pub async fn get_address_set_history(&self, id: impl Display) -> Result<AddressSetHistory> {
        self.read(&(format_path(COLLECTION, id)? + "/history"), NO_QUERY).await
    }

    pub async fn list_address_sets(&self, filter: &PolicyFilter, page: &PageQuery) -> Result<Page<AddressSetSummary>> {
        self.read_page("/v1/address-sets", filter, page).await
    }

    pub async fn list_shared_address_sets(&self, page: &PageQuery) -> Result<Page<AddressSetSummary>> {
        self.read_page("/v1/address-sets", &SharingFilter { is_shared: Some(true) }, page).await
    }

    /// Writes several policies and address sets at one revision, or none.
    pub async fn submit_transaction(&self, transaction: &Transaction, options: &WriteOptions) -> Result<Change> {
        self.write(Method::POST, "/v1/transactions", Some(transaction), options).await
    }

    pub async fn get_fleet_policies(&self) -> Result<FleetPolicies> {
        self.read("/v1/fleet-policies", NO_QUERY).await
    }

    /// Makes every present and future VM try `policies` first. Those that have a scope keep it.
    pub async fn put_fleet_policies(&self, policies: &[Id], options: &WriteOptions) -> Result<Change> {
        self.put_fleet_list(&FleetPolicyList { policies: policies.to_vec(), scopes: None }, None, options).await
    }

    /// With `revert_after`, the previous list returns unless [`Self::confirm_fleet_policies`] is called in time.
    pub async fn put_fleet_list(
        &self,
        list: &FleetPolicyList,
        revert_after: Option<Duration>,
        options: &WriteOptions,
    ) -> Result<Change> {
        let query = revert_after.map_or(String::new(), |timeout| format!("?revert_after_ms={}", timeout.as_millis()));
        self.write(Method::PUT, &format!("/v1/fleet-policies{query}"), Some(list), options).await
    }

    pub async fn confirm_fleet_policies(&self, revision: u64, options: &WriteOptions) -> Result<Change> {
        self.write(Method::POST, "/v1/fleet-policies/confirm", Some(&FleetConfirmation { revision }), options).await
    }

    /// Counts the VMs that a write of `list` would affect, and changes nothing.
    pub async fn preview_fleet_policies(&self, list: &FleetPolicyList) -> Result<FleetPreview> {
        self.write(Method::POST, "/v1/fleet-policies/preview", Some(list), &WriteOptions::default()).await
    }
}
