//! Tells the hosts that are fetching a body which of their relays has stalled.
//!
//! An agent seldom tests a relay during a transfer, and one that has lost the store nodes still answers its pings. The
//! leader tests every relay all the time.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_protocol::messages::StoreToRelay;
use epochwall_protocol::{HostIndex, LinkId};

use super::directory::DirectoryPublisher;
use super::reports::Reports;
use super::routes::Routes;
use crate::StoreAction;

/// With more fetching hosts, their own load may be what stalls a relay, and repeated fetches would add to it.
const FETCHING_HOST_LIMIT: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct Redirections {
    /// Each host that has been told during its current fetch, with the link of the stalled relay.
    notified: BTreeSet<(HostIndex, LinkId)>,
}

impl Redirections {
    pub fn plan_notices(
        &mut self,
        reports: &Reports,
        routes: &Routes,
        directory: &DirectoryPublisher,
    ) -> Vec<StoreAction> {
        let hosts = reports.get_fetching_hosts();
        let previous = std::mem::take(&mut self.notified);
        let mut slots_by_links: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &host in hosts.iter().take_while(|_| hosts.len() <= FETCHING_HOST_LIMIT) {
            let Some(steady) = routes.list_routes(host).find(|route| routes.is_steady(route.relay)) else { continue };
            for stalled in routes.list_routes(host).filter(|route| !routes.is_steady(route.relay)) {
                let [link, stalled_link] = [steady, stalled].map(|route| routes.get_link(route.relay));
                self.notified.insert((host, stalled_link));
                if !previous.contains(&(host, stalled_link)) {
                    slots_by_links.entry((link, stalled_link)).or_default().push(steady.slot);
                }
            }
        }
        let create_notice = |((link, stalled_link), slots)| {
            let relay = directory.get_relays().values().find(|relay| relay.link == stalled_link)?;
            Some(StoreAction::SendToRelay(
                link,
                StoreToRelay::AvoidRelay { address: relay.location.address.clone(), slots },
            ))
        };
        slots_by_links.into_iter().filter_map(create_notice).collect()
    }
}
