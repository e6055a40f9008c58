//! Asks for the VMs' connections while they move and their hosts fail. A query that fails says nothing.

use std::sync::Arc;
use std::time::Duration;

use epochwall_client::MAX_PAGE_SIZE;
use epochwall_client::types::{ConnectionPage, PageQuery};
use epochwall_policy::Id;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::Load;
use crate::history::Record;
use crate::listings::{Listing, convert_connections};

const QUERY_INTERVAL: Duration = Duration::from_millis(40);
const MAX_OUTSTANDING_QUERIES: usize = 16;

pub async fn list_continuously(load: Arc<Load>) {
    let (mut random, mut queries) = (load.create_random("lister", 0), JoinSet::new());
    while load.pause(QUERY_INTERVAL, &mut random).await {
        let vm = load.vms.choose(&mut random).expect("there are VMs");
        queries.spawn(list_connections(load.clone(), vm.id.clone()));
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
    }));
}
