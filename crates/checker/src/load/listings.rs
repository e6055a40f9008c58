//! Asks for the VMs' connections, and for previews, while they move and their hosts fail. A query that fails says nothing.

use std::sync::Arc;
use std::time::Duration;

use epochwall_client::MAX_PAGE_SIZE;
use epochwall_client::types::{ConnectionPage, PageQuery, PolicyPatch, PreviewQuery, VmPreview};
use epochwall_policy::{Id, RuleSet};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::Load;
use crate::history::{Promise, Record};
use crate::listings::{Listing, convert_connections, create_previewed_rule};

const QUERY_INTERVAL: Duration = Duration::from_millis(40);
const MAX_OUTSTANDING_QUERIES: usize = 16;
/// With more VMs, a preview names one.
const MAX_UNNAMED_VM_COUNT: usize = 50;

pub async fn list_continuously(load: Arc<Load>) {
    let (mut random, mut queries) = (load.create_random("lister", 0), JoinSet::new());
    while load.pause(QUERY_INTERVAL, &mut random).await {
        let vm = load.vms.choose(&mut random).expect("there are VMs");
        let policy_index = vm.view.lock().policy_indexes.choose(&mut random).copied();
        match policy_index.filter(|&index| index < load.get_tenant_policy_count() && random.random_bool(0.3)) {
            Some(index) => queries.spawn(preview_change(load.clone(), vm.id.clone(), load.policies[index].id.clone())),
            None => queries.spawn(list_connections(load.clone(), vm.id.clone())),
        };
        if queries.len() >= MAX_OUTSTANDING_QUERIES {
            queries.join_next().await;
        }
    }
    queries.join_all().await;
}

async fn list_connections(load: Arc<Load>, vm: Id) {
    let (sent, query) = (load.recorder.read_clock(), PageQuery { after: None, limit: Some(MAX_PAGE_SIZE) });
    let Ok(page) = load.client.list_vm_connections(&vm, &query).await else { return };
    let (ConnectionPage { items, next, host, epoch, version, is_complete }, received) =
        (page, load.recorder.read_clock());
    let (is_complete, connections) = (is_complete && next.is_none(), convert_connections(&items));
    load.recorder.append(Record::Listing(Listing {
        vm,
        sent,
        received,
        host,
        epoch,
        version,
        is_complete,
        connections,
        previewed_policy: None,
    }));
}

async fn preview_change(load: Arc<Load>, vm: Id, policy: Id) {
    let add = RuleSet::from_rules(vec![create_previewed_rule()]).expect("the rule is valid");
    let query = PreviewQuery { vms: (load.vms.len() > MAX_UNNAMED_VM_COUNT).then(|| vm.to_string()) };
    let (patch, sent) = (PolicyPatch { add, remove: Vec::new(), ..Default::default() }, load.recorder.read_clock());
    let Ok(preview) = load.client.preview_policy_patch(&policy, &patch, &query).await else { return };
    let received = load.recorder.read_clock();
    if preview.is_complete && preview.vms.iter().any(|vm| !vm.is_complete || vm.epoch.is_none()) {
        load.recorder
            .report_violation(Promise::LiveState, format!("a complete preview has an unknown VM: {preview:?}"));
    }
    for VmPreview { vm, host, epoch, version, is_complete, cut_connection_count, samples, .. } in preview.vms {
        let (Some(host), Some(epoch), Some(version)) = (host, epoch, version) else { continue };
        let is_complete = is_complete && samples.len() as u64 == cut_connection_count;
        let (connections, previewed_policy) = (convert_connections(&samples), Some(policy.clone()));
        let listing = Listing { vm, sent, received, host, epoch, version, is_complete, connections, previewed_policy };
        load.recorder.append(Record::Listing(listing));
    }
}
