//! The projects or accounts that own the groups of an export.
//!
//! A tenant's token can read and change all of its policies, so one tenant must not get the groups of several owners.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use super::Options;
use crate::{Id, error::quote};

/// An error names at most this many owners.
const LISTED_OWNER_LIMIT: usize = 5;

/// The possible owners of each group. An administrator's rule in a project's group names the administrator's project, so
/// a list of rules can give several. An empty set means that the export names none.
#[derive(Default)]
pub(super) struct Owners(BTreeMap<Id, BTreeSet<String>>);

impl Owners {
    pub fn add_group(&mut self, group: &Id, owner: Option<&str>) {
        let owners = self.0.entry(group.clone()).or_default();
        owners.extend(owner.filter(|owner| !owner.is_empty()).map(str::to_owned));
    }

    /// Returns the groups to convert. `owner_kind` is `project` or `account`.
    pub fn select_groups(
        self,
        owner_kind: &str,
        options: &Options,
        warnings: &mut Vec<String>,
    ) -> Result<BTreeSet<Id>> {
        let Self(mut groups) = self;
        let all_owners: BTreeSet<String> = groups.values().flatten().cloned().collect();
        let list_owners = || {
            let names = Vec::from_iter(all_owners.iter().take(LISTED_OWNER_LIMIT).map(|owner| quote(owner)));
            names.join(", ") + if all_owners.len() > LISTED_OWNER_LIMIT { ", ..." } else { "" }
        };
        let unowned_group = groups.iter().find(|(_, owners)| owners.is_empty()).map(|(group, _)| group.clone());
        if let Some(owner) = &options.owner {
            if let Some(group) = unowned_group {
                anyhow::bail!("--owner: the export does not name the {owner_kind} of group {group}");
            }
            ensure!(
                all_owners.contains(owner),
                "--owner {}: the export has no group of that {owner_kind}, only of {}",
                quote(owner),
                list_owners()
            );
            groups.retain(|_, owners| owners.contains(owner));
        }
        let Some(tenant) = &options.tenant else { return Ok(groups.into_keys().collect()) };
        let owns_all = |owner: &String| groups.values().all(|owners| owners.is_empty() || owners.contains(owner));
        ensure!(
            all_owners.is_empty() || all_owners.iter().any(owns_all),
            "the export has groups of {} {owner_kind}s ({}), and tenant {tenant} could read and change them all; convert \
             one {owner_kind} at a time with --owner",
            all_owners.len(),
            list_owners()
        );
        if let Some(group) = unowned_group.filter(|_| groups.len() > 1) {
            warnings.push(format!(
                "the export does not name the {owner_kind} of group {group}; tenant {tenant} gets all {} groups, which is \
                 right only if one {owner_kind} owns them",
                groups.len()
            ));
        }
        let shared_groups = groups.iter().filter(|(_, owners)| owners.len() > 1);
        warnings.extend(shared_groups.map(|(group, owners)| {
            format!(
                "group {group}: its rules name {} {owner_kind}s; check that tenant {tenant} should own it",
                owners.len()
            )
        }));
        Ok(groups.into_keys().collect())
    }
}
