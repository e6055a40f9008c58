//! Reads and writes workload directories, one JSON line in memory per thread.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use epochwall_policy::{Id, Rule, RuleSet};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Policy, Workload};

const HOSTS_FILE: &str = "hosts.jsonl";
const POLICIES_FILE: &str = "policies.jsonl";
const VMS_FILE: &str = "vms.jsonl";
const EVENTS_FILE: &str = "events.jsonl";
const ADDRESS_SETS_FILE: &str = "address_sets.jsonl";
const PHASES_FILE: &str = "phases.jsonl";
const FLEET_POLICIES_FILE: &str = "fleet_policies.jsonl";

#[derive(Serialize, Deserialize)]
struct FleetPolicyRecord {
    id: Id,
}

#[derive(Serialize, Deserialize)]
struct PolicyRecord {
    id: Id,
    rules: Vec<Rule>,
}

impl Workload {
    pub fn read_directory(directory: &Path) -> Result<Self> {
        let pack_policy =
            |record: PolicyRecord| Ok(Policy { id: record.id, rules: RuleSet::from_rules(record.rules)? });
        let workload = Self {
            hosts: read_records(&directory.join(HOSTS_FILE), Ok)?,
            policies: read_records(&directory.join(POLICIES_FILE), pack_policy)?,
            address_sets: read_optional_records(&directory.join(ADDRESS_SETS_FILE), Ok)?,
            fleet_policies: read_optional_records(&directory.join(FLEET_POLICIES_FILE), |FleetPolicyRecord { id }| {
                Ok(id)
            })?,
            vms: read_records(&directory.join(VMS_FILE), Ok)?,
            events: read_records(&directory.join(EVENTS_FILE), Ok)?,
            phases: read_optional_records(&directory.join(PHASES_FILE), Ok)?,
        };
        workload.validate().with_context(|| format!("invalid workload in {}", directory.display()))?;
        Ok(workload)
    }

    /// Refuses to overwrite a file. Omits the optional files that would be empty.
    pub fn write_directory(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let unpack_policy =
            |policy: &Policy| PolicyRecord { id: policy.id.clone(), rules: policy.rules.iter().collect() };
        write_records(&directory.join(HOSTS_FILE), &self.hosts)?;
        write_records(&directory.join(POLICIES_FILE), self.policies.iter().map(unpack_policy))?;
        if !self.address_sets.is_empty() {
            write_records(&directory.join(ADDRESS_SETS_FILE), &self.address_sets)?;
        }
        if !self.fleet_policies.is_empty() {
            let records = self.fleet_policies.iter().map(|id| FleetPolicyRecord { id: id.clone() });
            write_records(&directory.join(FLEET_POLICIES_FILE), records)?;
        }
        if !self.phases.is_empty() {
            write_records(&directory.join(PHASES_FILE), &self.phases)?;
        }
        write_records(&directory.join(VMS_FILE), &self.vms)?;
        write_records(&directory.join(EVENTS_FILE), &self.events)
    }
}

fn read_optional_records<Record: DeserializeOwned, Item: Send>(
    path: &Path,
    convert: impl Fn(Record) -> Result<Item> + Sync,
) -> Result<Vec<Item>> {
    if path.try_exists()? { read_records(path, convert) } else { Ok(Vec::new()) }
}

fn read_records<Record: DeserializeOwned, Item: Send>(
    path: &Path,
    convert: impl Fn(Record) -> Result<Item> + Sync,
) -> Result<Vec<Item>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |line: std::io::Result<String>| convert(serde_json::from_str(&line?)?);
    let mut items = BufReader::new(file)
        .lines()
        .zip(1usize..)
        .filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()))
        .par_bridge()
        .map(|(line, line_number)| {
            Ok((line_number, parse_line(line).with_context(|| format!("{}:{line_number}", path.display()))?))
        })
        .collect::<Result<Vec<_>>>()?;
    items.sort_unstable_by_key(|(line_number, _)| *line_number);
    Ok(items.into_iter().map(|(_, item)| item).collect())
}

fn write_records(path: &Path, records: impl IntoIterator<Item: Serialize>) -> Result<()> {
    let write_file = || -> std::io::Result<()> {
        let mut writer = BufWriter::new(File::create_new(path)?);
        for record in records {
            serde_json::to_writer(&mut writer, &record)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
