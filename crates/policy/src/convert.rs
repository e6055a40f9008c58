//! `epochwall policy convert`: rules from other firewalls' exports.
//!
//! A conversion never widens access silently. It refuses the file, or reports each difference as a warning.

mod aws;
mod classbench;
mod group;
mod neutron;
mod neutron_ports;
mod openstack_cli;
mod owners;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
pub use group::Members;
pub use neutron_ports::ConvertedVm;
use serde::Serialize;

use crate::{Action, AddressSet, Id, IdError, Reference, Rule, RuleSet, files};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Source {
    /// The output of `aws ec2 describe-security-groups` or `describe-security-group-rules`
    Aws,
    /// A Neutron API response, or `openstack security group rule list` as JSON or CSV
    Neutron,
    /// A ClassBench filter file
    Classbench,
    /// A spreadsheet with Epochwall's field names as its header
    Csv,
    /// A list of addresses and prefixes, which becomes an address set
    Addresses,
}

/// The meaning of a value that may stand for 0 or for any value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Reading {
    /// Any value; may allow more than the original rule
    Any,
    /// The value 0; may allow less than the original rule
    Zero,
}

#[derive(Args, Debug)]
#[command(after_help = "Example:\n  epochwall policy convert --from aws --tenant acme groups.json > policies.json")]
pub struct ConvertArgs {
    /// The format of FILE
    #[arg(long, value_name = "FORMAT")]
    from: Source,
    /// The export, or - for standard input
    file: PathBuf,
    /// The policy or address set id where the file has none [default: the file's name]
    #[arg(long)]
    id: Option<Id>,
    /// Name each policy and address set TENANT.ID
    #[arg(long)]
    tenant: Option<Id>,
    /// Convert only the groups of this Neutron project or AWS account
    #[arg(long, value_name = "ID")]
    owner: Option<String>,
    /// Replace the references to these groups and prefix lists with one rule for each address: {"sg-1": ["10.0.0.5"]}
    #[arg(long, value_name = "FILE")]
    members: Option<PathBuf>,
    /// Neutron: treat groups as stateless where the export does not say
    #[arg(long)]
    stateless: bool,
    /// OpenStack CLI: how to read an ICMP type or code that is not printed
    #[arg(long, value_name = "READING")]
    ambiguous_icmp: Option<Reading>,
    /// Neutron: how to read protocol 0 or ip, which is any for the iptables driver, and zero for OVN and OVS
    #[arg(long, value_name = "READING")]
    ambiguous_protocol: Option<Reading>,
    /// Neutron: give the VM of each bound port the host of its binding
    #[arg(long)]
    place: bool,
    /// Set `log` on every rule that decides a flow
    #[arg(long)]
    log: bool,
}

/// What an export does not contain.
#[derive(Clone, Debug)]
pub struct Options {
    /// The id of a policy that the export does not name.
    pub default_id: Id,
    /// Whether the user chose `default_id`.
    pub is_id_explicit: bool,
    /// The owner of every policy and address set.
    pub tenant: Option<Id>,
    /// The project or account whose groups are converted.
    pub owner: Option<String>,
    pub members: Members,
    pub is_stateless: bool,
    /// Whether the VM of a port gets the host of its binding.
    pub places_vms: bool,
    pub ambiguous_icmp: Option<Reading>,
    pub ambiguous_protocol: Option<Reading>,
}

impl Options {
    pub fn new(default_id: Id) -> Self {
        Self {
            default_id,
            is_id_explicit: false,
            tenant: None,
            owner: None,
            members: Members::default(),
            is_stateless: false,
            places_vms: false,
            ambiguous_icmp: None,
            ambiguous_protocol: None,
        }
    }

    /// An option that `source` ignored would leave the result wider than the user meant.
    fn check_applicability(&self, source: Source) -> Result<()> {
        let has_groups = matches!(source, Source::Aws | Source::Neutron);
        ensure!(has_groups || self.owner.is_none(), "--owner applies only to --from aws and --from neutron");
        ensure!(source == Source::Neutron || !self.is_stateless, "--stateless applies only to --from neutron");
        if let Some(tenant) = &self.tenant
            && let Some((prefix, _)) = tenant.as_str().split_once('.')
        {
            bail!("--tenant {tenant}: a tenant id may not contain '.'; these policies would belong to tenant {prefix}");
        }
        Ok(())
    }

    fn qualify_id(&self, id: &Id) -> Result<Id, IdError> {
        self.tenant.as_ref().map_or_else(|| Ok(id.clone()), |tenant| Id::new(&format!("{tenant}.{id}")))
    }

    /// A sheet is written for Epochwall, so it may already name the tenant.
    fn qualify_references(&self, rules: &RuleSet) -> Result<RuleSet> {
        let mut rules: Vec<_> = rules.iter().collect();
        let references =
            rules.iter_mut().flat_map(|rule| [&mut rule.source_reference, &mut rule.destination_reference]);
        for Reference::Set(id) | Reference::Group(id) in references.flatten() {
            if self.tenant.as_ref().is_some_and(|tenant| !id.as_str().starts_with(&format!("{tenant}."))) {
                *id = self.qualify_id(id)?;
            }
        }
        Ok(RuleSet::from_rules(rules)?)
    }

    fn qualify_keys<T>(&self, items: BTreeMap<Id, T>) -> Result<BTreeMap<Id, T>, IdError> {
        items.into_iter().map(|(id, item)| Ok((self.qualify_id(&id)?, item))).collect()
    }
}

#[derive(Debug, Default)]
pub struct Conversion {
    pub policies: BTreeMap<Id, RuleSet>,
    pub address_sets: BTreeMap<Id, AddressSet>,
    pub vms: Vec<ConvertedVm>,
    /// Each way in which the policies may differ from the export.
    pub warnings: Vec<String>,
}

pub fn convert_text(source: Source, text: &str, options: &Options) -> Result<Conversion> {
    ensure!(!text.trim().is_empty(), "the file is empty");
    options.check_applicability(source)?;
    let name_policy = |(rules, warnings)| Conversion {
        policies: [(options.default_id.clone(), rules)].into(),
        warnings,
        ..Conversion::default()
    };
    let Conversion { policies, address_sets, vms, warnings } = match source {
        Source::Aws => aws::convert_export(text, options)?,
        Source::Neutron => neutron::convert_export(text, options)?,
        Source::Classbench => name_policy(classbench::convert_filters(text)?),
        Source::Csv => {
            name_policy((options.qualify_references(&files::parse_policy(text, files::Format::Csv)?)?, Vec::new()))
        }
        Source::Addresses => Conversion {
            address_sets: [(options.default_id.clone(), files::parse_addresses(text)?)].into(),
            ..Conversion::default()
        },
    };
    let mut conversion = Conversion {
        policies: options.qualify_keys(policies)?,
        address_sets: options.qualify_keys(address_sets)?,
        vms,
        warnings,
    };
    ensure!(!options.places_vms || !conversion.vms.is_empty(), "--place applies only to an export with Neutron ports");
    conversion.warn_about_absent_references();
    Ok(conversion)
}

impl Conversion {
    fn warn_about_absent_references(&mut self) {
        let references = self.policies.values().flat_map(|rules| rules.get_references().iter());
        for reference in BTreeSet::from_iter(references.map(|(_, reference)| reference)) {
            let fix = match reference {
                Reference::Set(id) if !self.address_sets.contains_key(id) => "fill it with `address-set apply`",
                Reference::Group(id) if !self.policies.contains_key(id) => "attach that policy to its members",
                _ => continue,
            };
            self.warnings.push(format!("{reference} is not in the export, and matches nothing until you {fix}"));
        }
    }
}

/// Prints the policies to standard output and the warnings to standard error.
pub fn run(arguments: ConvertArgs) -> Result<()> {
    #[derive(Serialize)]
    struct Policy {
        id: Id,
        #[serde(with = "crate::rule_array")]
        rules: RuleSet,
    }
    #[derive(Serialize)]
    struct NamedSet {
        id: Id,
        #[serde(with = "crate::address_array")]
        addresses: AddressSet,
    }
    #[derive(Serialize)]
    struct Document {
        policies: Vec<Policy>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        address_sets: Vec<NamedSet>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        vms: Vec<ConvertedVm>,
    }
    let ConvertArgs {
        from,
        file,
        id,
        tenant,
        owner,
        members,
        stateless,
        ambiguous_icmp,
        ambiguous_protocol,
        place,
        log,
    } = arguments;
    let read_members =
        |path: PathBuf| Members::parse(&files::read_text(&path)?).with_context(|| files::format_path(&path));
    let derived_id = derive_id(&file);
    let options = Options {
        is_id_explicit: id.is_some(),
        tenant,
        owner,
        default_id: id.or(derived_id.clone()).unwrap_or_else(|| Id::from_validated("imported")),
        members: members.map(read_members).transpose()?.unwrap_or_default(),
        is_stateless: stateless,
        places_vms: place,
        ambiguous_icmp,
        ambiguous_protocol,
    };
    let mut conversion =
        convert_text(from, &files::read_text(&file)?, &options).with_context(|| files::format_path(&file))?;
    if log {
        ensure!(from != Source::Addresses, "--log applies only to rules, and --from addresses has none");
        conversion.policies.values_mut().try_for_each(set_log)?;
    }
    let is_named_by_file = |id: &Id| conversion.policies.contains_key(id) || conversion.address_sets.contains_key(id);
    let used_default_id = options.qualify_id(&options.default_id).ok().filter(is_named_by_file);
    let is_default_id_used = used_default_id.is_some();
    if let Some(id) = used_default_id.filter(|_| !options.is_id_explicit) {
        // An import replaces what has the same id, so two files must not share one unnoticed.
        let path = files::format_path(&file);
        ensure!(derived_id.is_some(), "{path}: no id can be derived from this name; give one with --id");
        let has_usual_extension =
            file.extension().is_none_or(|text| ["txt", "csv", "tsv", "json"].iter().any(|usual| text == *usual));
        if !has_usual_extension || file.file_stem() != Some(options.default_id.as_str().as_ref()) {
            conversion
                .warnings
                .push(format!("{path} is named {id}, as other file names could be; choose an id with --id"));
        }
    }
    if options.is_id_explicit && !is_default_id_used {
        let id = &options.default_id;
        conversion
            .warnings
            .push(format!("--id {id} selects nothing: the export has ids of its own, and all are converted"));
    }
    let document = Document {
        policies: conversion.policies.into_iter().map(|(id, rules)| Policy { id, rules }).collect(),
        address_sets: conversion.address_sets.into_iter().map(|(id, addresses)| NamedSet { id, addresses }).collect(),
        vms: conversion.vms,
    };
    let warnings: String = conversion.warnings.iter().map(|warning| format!("warning: {warning}\n")).collect();
    io::stderr().write_all(warnings.as_bytes())?;
    let mut output = BufWriter::new(io::stdout().lock());
    let result = serde_json::to_writer_pretty(&mut output, &document).map_err(io::Error::from);
    match result.and_then(|()| writeln!(output)).and_then(|()| output.flush()) {
        // The reader, such as `head`, has closed the output, and no work is left.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

fn set_log(rules: &mut RuleSet) -> Result<()> {
    *rules = RuleSet::from_rules(
        rules.iter().map(|rule| Rule { is_logged: rule.action != Action::Pass, ..rule }).collect(),
    )?;
    Ok(())
}

/// Returns the file's name without its extension, in lowercase and with hyphens for punctuation, unless it is not ASCII.
fn derive_id(path: &Path) -> Option<Id> {
    let stem = path.file_stem()?.to_str().filter(|stem| stem.is_ascii())?.to_ascii_lowercase();
    let name = stem.replace(|character: char| !character.is_ascii_alphanumeric() && !"._".contains(character), "-");
    Id::new(name.trim_matches(['-', '.', '_'])).ok()
}
