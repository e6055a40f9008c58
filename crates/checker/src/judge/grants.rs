//! Replays placements and migrations into the grants of one VM.

use std::collections::HashMap;

use epochwall_policy::Id;

use super::model::{Grant, LostSource, Staging, Unplacement, VmModel, WriteResult};
use crate::history::{Commit, NEVER, Operation, Promise, Time, Write};

impl Grant {
    /// Returns a grant whose epoch is `revision`, and whose gate may open from `sent` on.
    pub fn new(host: &Id, incarnation: u64, revision: u64, sent: Time) -> Self {
        Self {
            host: host.clone(),
            incarnation,
            revision,
            sent,
            staging: None,
            may_open_from: sent,
            confirmed_open: None,
            confirmed_release: None,
            may_close_from: NEVER,
            fenced_from: NEVER,
            table_epoch: revision,
        }
    }
}

impl Staging {
    /// Reads then show no migration, and another may begin. Until one does, a cutover or an abort is still accepted.
    pub fn is_recovered(&self) -> bool {
        self.source_epoch > self.epoch
    }
}

impl VmModel {
    fn get_latest_grant(&self) -> Option<(u64, &Grant)> {
        let (epoch, grant) = self.grants.last_key_value()?;
        (Some(grant.incarnation) == self.get_incarnation()).then_some((*epoch, grant))
    }

    /// Whether `grant` is the first since an unplacement, at which the VM's host has dropped its table.
    pub fn follows_unplacement(&self, grant: &Grant) -> bool {
        let last = self.unplacements.iter().rfind(|unplacement| unplacement.revision < grant.revision);
        last.is_some_and(|last| {
            last.incarnation == grant.incarnation && self.grants.range(last.revision..grant.revision).next().is_none()
        })
    }

    fn get_open_staging(&self) -> Option<Staging> {
        self.get_latest_grant()?.1.staging.filter(|staging| staging.resolution.is_none())
    }

    /// The store gives an undecided migration's source a new epoch after its session has ended. That was known at `time`.
    ///
    /// It excuses neither a closed gate nor a lost connection. Without such a migration, `epoch` stays unexplained.
    pub fn recover_source(&mut self, epoch: u64, time: Time) {
        let Some(staging) = self.get_open_staging().filter(|staging| !staging.is_recovered()) else { return };
        let source = &self.grants[&staging.source_epoch];
        let grant = Grant {
            staging: Some(Staging { source_epoch: epoch, ..staging }),
            table_epoch: source.table_epoch,
            ..Grant::new(&source.host, self.grants[&staging.epoch].incarnation, epoch, staging.sent)
        };
        self.lost_sources.push(LostSource { host: grant.host.clone(), from: staging.sent, until: time });
        self.grants.insert(epoch, grant);
    }

    pub fn apply_placement(
        &mut self,
        write: &Write,
        commit: Commit,
        release_times: &HashMap<u64, Time>,
    ) -> WriteResult {
        let incarnation = self.get_incarnation().ok_or((Promise::Linearizability, "the VM did not exist"))?;
        let unplacement = self.unplacements.last().filter(|last| last.incarnation == incarnation);
        let latest_epoch = self.get_latest_grant().map(|(epoch, _)| epoch).max(unplacement.map(|last| last.epoch));
        let is_unplaced = unplacement.is_some_and(|last| Some(last.epoch) == latest_epoch);
        let new_epoch = commit.epoch.filter(|epoch| self.grants.range(epoch..).next().is_none());
        let new_epoch = new_epoch.ok_or((Promise::P3, "the new epoch is not greater than every earlier one"));
        let create_grant = |host: &Id, table_epoch| Grant {
            confirmed_open: write.acknowledged,
            table_epoch,
            ..Grant::new(host, incarnation, commit.revision, write.sent)
        };
        match (&write.operation, self.get_open_staging()) {
            (Operation::Place { host, expected_epoch }, _) if *expected_epoch == latest_epoch => {
                let epoch = new_epoch?;
                self.revoke_grants(write, commit, epoch);
                self.grants.insert(epoch, create_grant(host, epoch));
            }
            (Operation::Unplace { expected_epoch }, None) if Some(*expected_epoch) == latest_epoch => {
                let epoch = new_epoch?;
                self.revoke_grants(write, commit, epoch);
                self.unplacements.push(Unplacement { incarnation, epoch, revision: commit.revision, sent: write.sent });
            }
            (Operation::Prepare { target }, staging) if !is_unplaced => {
                // A second migration implies a recovery of the source, whether or not anything showed it.
                if let Some(staging) = staging.filter(|staging| !staging.is_recovered()) {
                    let source = self.grants[&staging.source_epoch].host.clone();
                    self.lost_sources.push(LostSource { host: source, from: staging.sent, until: commit.received });
                }
                let source_epoch = staging
                    .map(|staging| staging.source_epoch)
                    .or(latest_epoch)
                    .ok_or((Promise::P3, "the VM was not placed"))?;
                let epoch = new_epoch?;
                let released = release_times.get(&epoch).copied().unwrap_or(NEVER);
                self.allow_closing(released);
                let grant = Grant {
                    staging: Some(Staging {
                        epoch,
                        source_epoch,
                        sent: write.sent,
                        confirmed: write.acknowledged.unwrap_or(NEVER),
                        resolution: None,
                    }),
                    may_open_from: released,
                    confirmed_open: None,
                    ..create_grant(target, self.grants[&source_epoch].table_epoch)
                };
                self.grants.insert(epoch, grant);
            }
            (Operation::Cutover { epoch }, Some(staging))
                if *epoch == staging.epoch && commit.epoch != Some(*epoch) =>
            {
                // A recovery of the source has revoked the staged epoch, whether or not anything showed it.
                let new_epoch = new_epoch?;
                let source = self.grants[&staging.source_epoch].host.clone();
                self.lost_sources.push(LostSource { host: source, from: staging.sent, until: commit.received });
                self.revoke_grants(write, commit, new_epoch);
                self.grants.insert(new_epoch, create_grant(&self.grants[epoch].host, new_epoch));
            }
            (Operation::Cutover { epoch }, Some(staging))
                if *epoch == staging.epoch && Some(*epoch) == latest_epoch =>
            {
                self.revoke_grants(write, commit, *epoch);
                let grant = self.grants.get_mut(epoch).expect("the latest epoch has a grant");
                grant.may_open_from = grant.may_open_from.min(write.sent);
                grant.confirmed_open = write.acknowledged;
            }
            (Operation::Abort { epoch: staged_epoch }, Some(staging)) if *staged_epoch == staging.epoch => {
                let epoch = new_epoch?;
                let source = &self.grants[&staging.source_epoch];
                let is_released = release_times.contains_key(staged_epoch) && !staging.is_recovered();
                let grant = create_grant(&source.host, if is_released { epoch } else { source.table_epoch });
                let source_grants = self.grants.iter().filter(|(_, other)| other.host == grant.host);
                let open_epochs: Vec<_> =
                    source_grants.filter(|(_, other)| other.may_close_from == NEVER).map(|(epoch, _)| *epoch).collect();
                self.revoke_grants(write, commit, epoch);
                // A source that has not released the VM changes its epoch without a gap.
                for open_epoch in open_epochs {
                    self.grants.entry(open_epoch).and_modify(|grant| grant.may_close_from = NEVER);
                }
                self.grants.insert(epoch, grant);
            }
            _ => return Err((Promise::P3, "the write was committed although it did not name the VM's current epoch")),
        }
        Ok(())
    }

    /// Records that `write` ends any migration and revokes the grants before `next_epoch`.
    pub fn revoke_grants(&mut self, write: &Write, commit: Commit, next_epoch: u64) {
        if let Some(staging) = self.grants.values_mut().next_back().and_then(|grant| grant.staging.as_mut()) {
            staging.resolution.get_or_insert((commit.revision, write.sent));
        }
        for (_, grant) in self.grants.range_mut(..next_epoch) {
            grant.may_close_from = grant.may_close_from.min(write.sent);
            grant.fenced_from = grant.fenced_from.min(write.acknowledged.unwrap_or(NEVER));
        }
    }

    pub fn allow_closing(&mut self, time: Time) {
        self.grants.values_mut().for_each(|grant| grant.may_close_from = grant.may_close_from.min(time));
    }
}
