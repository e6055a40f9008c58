//! `epochwall policy import`: applies the address sets, policies and VMs of one file.

mod joint_write;
mod stored_vms;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context as _, Result, bail, ensure};
use epochwall_client::types::{BulkAddressSet, BulkLoad, BulkPolicy, BulkVm, Role};
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::{Action, AddressSet, Id, Reference, RuleSet, files};
use serde::Deserialize;

use self::joint_write::JointWrite;
use self::stored_vms::list_changed_vms;
use super::Context;
use super::apply::{ApplyArgs, Content, Snapshot, fetch_current};
use super::output::format_quantity;
use super::progress::{describe_partial_failure, describe_skipped_writes, retry_while_limited};

/// Other writes wait while a load is applied.
const VMS_PER_LOAD: usize = 2_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    policies: Vec<BulkPolicy>,
    #[serde(default)]
    address_sets: Vec<BulkAddressSet>,
    #[serde(default)]
    vms: Vec<BulkVm>,
}

/// The content that the file gives each id, and the version that it replaces.
type Replacements<C> = BTreeMap<Id, (C, Snapshot<C>)>;

/// Validates the whole file, then applies its sets and its policies one by one, and its VMs in bulk. Edits that could allow
/// too much in that order are one write, between the policies and the VMs.
pub async fn import_policies(context: &Context, file: &Path, apply: &ApplyArgs) -> Result<()> {
    let name = file.display();
    let Document { policies, address_sets, vms } = files::parse_json_document(&files::read_text(file)?)
        .with_context(|| format!("{name} is not valid output of `policy convert`"))?;
    ensure!(!policies.is_empty() || !address_sets.is_empty(), "{name}: the file holds no policy");
    let has_source_revision = policies.iter().any(|policy| policy.source_revision.is_some())
        || address_sets.iter().any(|set| set.source_revision.is_some());
    ensure!(!has_source_revision, "{name}: an import takes no source_revision; send the file to POST /v1/bulk");
    let is_permitted = vms.is_empty() || context.client.get_identity().await?.role == Role::Operator;
    ensure!(is_permitted, "{name}: only an operator token can import both policies and VMs");
    let loads = plan_vm_loads(&vms);
    let mut order: Vec<Id> = policies.iter().map(|policy| policy.id.clone()).collect();
    // Reading everything first finds a name that the token cannot reach before anything changes.
    let mut policies =
        fetch_replaced(context, file, policies.into_iter().map(|policy| (policy.id, policy.rules))).await?;
    let mut sets = fetch_replaced(context, file, address_sets.into_iter().map(|set| (set.id, set.addresses))).await?;
    let missing_references = find_missing_references(context, &policies, &sets).await?;
    let changed_vms = list_changed_vms(context, &vms, &policies).await?;
    let joint_write = JointWrite::take_edits(&mut sets, &mut policies, changed_vms);
    order.retain(|id| policies.contains_key(id));

    let planned_count = sets.len() + missing_references.len() + order.len() + joint_write.iter().len() + loads.len();
    let mut write_count = 0;
    let apply_all = async {
        for (id, (addresses, current)) in sets {
            replace_content(context, apply, &id, current, &addresses).await?;
            write_count += 1;
        }
        // Policies may name each other's groups, so no order of writes suffices.
        for reference in missing_references {
            let version = if apply.dry_run { Some(0) } else { create_empty(context, &reference).await? };
            write_count += 1;
            let Some(version) = version else { continue };
            if let Reference::Group(id) = &reference
                && let Some((_, current)) = policies.get_mut(id)
            {
                current.version = version;
            } else {
                let verb = if apply.dry_run { "would be" } else { "was" };
                eprintln!(
                    "warning: {reference} did not exist, and {verb} created empty; rules that name it match nothing yet"
                );
            }
        }
        for id in order {
            let (rules, current) = policies.remove(&id).expect("the ids are distinct");
            replace_content(context, apply, &id, current, &rules).await?;
            write_count += 1;
        }
        if let Some(joint_write) = joint_write {
            joint_write.submit(context, apply).await?;
            write_count += 1;
        }
        for load in &loads {
            apply.load_vms(context, load).await?;
            write_count += 1;
        }
        Ok(())
    };
    let Err(mut error) = apply_all.await else { return Ok(()) };
    if let skipped_count @ 1.. = planned_count - write_count - 1 {
        let writes = format_quantity(skipped_count, "later write");
        error = describe_skipped_writes(error, || format!("the import did not send {writes}; repeat it"));
    }
    Err(match write_count > 0 && !apply.dry_run {
        true => describe_partial_failure(
            error,
            format!("the import stopped after {}", format_quantity(write_count, "write")),
        ),
        false => error,
    })
}

/// Places no VM before all exist, because each later load would edit the groups on every host that has a VM by then.
fn plan_vm_loads(vms: &[BulkVm]) -> Vec<BulkLoad> {
    let unplaced = Vec::from_iter(vms.iter().map(|vm| BulkVm { host: None, ..vm.clone() }));
    let placed = Vec::from_iter(vms.iter().filter(|vm| vm.host.is_some()).cloned());
    let chunks = match vms.len() <= VMS_PER_LOAD {
        true => Vec::from_iter(vms.chunks(VMS_PER_LOAD)),
        false => unplaced.chunks(VMS_PER_LOAD).chain(placed.chunks(VMS_PER_LOAD)).collect(),
    };
    chunks.into_iter().map(|vms| BulkLoad { vms: vms.to_vec(), ..BulkLoad::default() }).collect()
}

/// Another import may have created `id` empty since `current` was read, which is no conflicting write.
async fn replace_content<C: Content + Default + PartialEq>(
    context: &Context,
    apply: &ApplyArgs,
    id: &Id,
    current: Snapshot<C>,
    content: &C,
) -> Result<()> {
    let was_missing = current.version == 0;
    let mut result = apply.apply_content(context, id, current, content, &Default::default()).await;
    let is_conflict = |error: &anyhow::Error| error.downcast_ref().is_some_and(is_version_mismatch);
    if was_missing && result.as_ref().is_err_and(is_conflict) {
        let current = fetch_current::<C>(context, id).await?;
        if current.content == C::default() {
            result = apply.apply_content(context, id, current, content, &Default::default()).await;
        }
    }
    result.with_context(|| format!("{} {id}", C::NAME))
}

fn is_version_mismatch(error: &ClientError) -> bool {
    error.get_status() == Some(412)
}

async fn fetch_replaced<C: Content>(
    context: &Context,
    file: &Path,
    items: impl Iterator<Item = (Id, C)>,
) -> Result<Replacements<C>> {
    let mut replacements = BTreeMap::new();
    for (id, content) in items {
        ensure!(!replacements.contains_key(&id), "{}: {} {id} appears more than once", file.display(), C::NAME);
        let current = fetch_current(context, &id).await?;
        replacements.insert(id, (content, current));
    }
    Ok(replacements)
}

/// Returns the references that will not exist once `sets` are written. One that the file does not define either must be
/// named only by allow rules, which an empty substitute cannot widen.
async fn find_missing_references(
    context: &Context,
    policies: &Replacements<RuleSet>,
    sets: &Replacements<AddressSet>,
) -> Result<BTreeSet<Reference>> {
    let references = policies.values().flat_map(|(rules, _)| rules.get_references().iter());
    let mut missing = BTreeSet::new();
    for reference in BTreeSet::from_iter(references.map(|(_, reference)| reference)) {
        let is_present = match reference {
            Reference::Set(id) => sets.contains_key(id) || check_existence::<AddressSet>(context, id).await?,
            Reference::Group(id) => match policies.get(id) {
                Some((_, current)) => current.version > 0,
                None => check_existence::<RuleSet>(context, id).await?,
            },
        };
        missing.extend((!is_present).then(|| reference.clone()));
    }
    let is_undefined = |reference: &&Reference| {
        missing.contains(reference) && !matches!(reference, Reference::Group(id) if policies.contains_key(id))
    };
    for (policy, (rules, _)) in policies {
        for rule in rules.iter_rules_with_references() {
            if let Some(reference) = rule.iter_references().find(is_undefined)
                && matches!(rule.action, Action::Deny | Action::Pass)
            {
                bail!(
                    "policy {policy}: {} rule \"{}\" names {reference}, which does not exist; create it first",
                    rule.action,
                    rule.id
                );
            }
        }
    }
    Ok(missing)
}

async fn check_existence<C: Content>(context: &Context, id: &Id) -> Result<bool, ClientError> {
    match retry_while_limited(context, async || C::list_versions(&context.client, id).await).await {
        Err(error) if error.get_status() == Some(404) => Ok(false),
        // A tenant's policy may keep a reference that an operator wrote. The store judges that.
        Err(error) if error.get_status() == Some(403) => Ok(true),
        result => result.map(|_| true),
    }
}

/// Returns the version, or `None` if another client has created `reference` meanwhile. Nothing uses the new policy or set
/// yet, so no host is awaited.
async fn create_empty(context: &Context, reference: &Reference) -> Result<Option<u64>> {
    let options = WriteOptions { if_match: Some(0), ..WriteOptions::without_waiting() };
    let create = async || match reference {
        Reference::Set(id) => context.client.put_address_set(id, &AddressSet::default(), &options).await,
        Reference::Group(id) => context.client.put_policy(id, &RuleSet::default(), &options).await,
    };
    match retry_while_limited(context, create).await {
        Err(error) if is_version_mismatch(&error) => Ok(None),
        result => Ok(Some(result.with_context(|| reference.to_string())?.revision)),
    }
}
