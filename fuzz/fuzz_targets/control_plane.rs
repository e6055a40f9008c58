//! A leading store node and a relay that receive arbitrary well-formed requests and messages. Neither may panic.

#![no_main]

use std::time::Duration;

use epochwall_lease::{FencerConfig, WitnessToStore};
use epochwall_policy::{Id, RuleSet, VmIdentity};
use epochwall_protocol::messages::{
    AgentToRelay, Hello, HostBatch, HostEvent, RelayToStore, SessionRequest, SetKind, VmSpec,
};
use epochwall_protocol::{Epoch, HistoryId, LinkId, Location, Term, Time};
use epochwall_relay_core::{Relay, RelayAction, RelayConfig};
use epochwall_state::command::{Command, Request};
use epochwall_state::{State, Tables};
use epochwall_store_core::leader::LeaderConfig;
use epochwall_store_core::shard::ShardCount;
use epochwall_store_core::{ShardedNode, StoreAction};

const HISTORY: HistoryId = 1;
const TERM: Term = Term(1);
const RELAY_LINK: LinkId = 10;
const FUZZED_RELAY_LINK: LinkId = 11;
const WITNESS_LINK: LinkId = 12;

#[derive(Debug, serde::Deserialize)]
enum Event {
    Request(Command),
    /// The flag selects one of two hosts.
    Agent(bool, AgentToRelay),
    Relay(RelayToStore),
    Witness(WitnessToStore),
    AdvanceMilliseconds(u16),
}

struct Cluster {
    store: ShardedNode,
    relay: Relay,
    now: Time,
}

fn create_location(address: &str) -> Location {
    Location { address: address.to_owned(), failure_domain: address.to_owned(), zone: None }
}

fn create_id(text: &str) -> Id {
    Id::new(text).unwrap()
}

impl Cluster {
    /// Hosts `a` and `b` have sessions 1 and 2, and VM `v` with policy `p` is on `a`.
    fn new() -> Self {
        let now = Time::ZERO;
        let config = RelayConfig { location: create_location("r"), capacity: 10, body_cache_limit_bytes: 1 << 10 };
        let mut relay = Relay::new(config);
        relay.handle_store_link_opened(RELAY_LINK, create_id("store"), now);
        let mut store = ShardedNode::new(
            LeaderConfig { fencer: FencerConfig::default(), secret: [1; 32], shard_count: ShardCount::from_limit(2) },
            1 << 12,
        );
        store.restore_state(State::from(Tables::new(HISTORY, Duration::from_secs(5))));
        store.handle_raft_status(Some(TERM), Vec::new(), now);
        store.handle_relay_link_opened(RELAY_LINK, create_id("r"), false, now);
        store.handle_relay_link_opened(FUZZED_RELAY_LINK, create_id("s"), false, now);
        store.handle_witness_link_opened(WITNESS_LINK, create_id("w"), SetKind::Dedicated);
        let mut cluster = Self { store, relay, now };
        for (link, host) in [(0, create_id("a")), (1, create_id("b"))] {
            cluster.relay.handle_agent_link_opened(link, host.clone(), now);
            let request = SessionRequest {
                feature_level: Default::default(),
                description: Default::default(),
                nonce: [0; 32],
                abandoned_secrets: Vec::new(),
                failure_domain: String::new(),
                handoff_address: String::new(),
            };
            cluster.commit_command(Command::OpenSession { host, request });
        }
        let spec = VmSpec {
            tenant: create_id("t"),
            operator_policies: Vec::new(),
            policies: vec![create_id("p")],
            identity: VmIdentity::default(),
        };
        cluster.commit_command(Command::PutPolicy { id: create_id("p"), rules: RuleSet::default() });
        cluster.commit_command(Command::PutVm { id: create_id("v"), spec });
        cluster.commit_command(Command::PlaceVm {
            id: create_id("v"),
            host: create_id("a"),
            expected_epoch: Epoch::ZERO,
        });
        assert!(cluster.store.get_state().unwrap().get_vm("v").unwrap().get_placement().is_some());
        cluster.handle_event(Event::AdvanceMilliseconds(25));
        // Most messages are ignored before a subscription or a hello, which mutation alone rarely produces.
        for link in [false, true] {
            cluster.handle_event(Event::Agent(link, AgentToRelay::Subscribe { is_primary: true }));
        }
        assert!(cluster.relay.count_hosts() == (2, 0) && cluster.relay.has_leader());
        let hello = Hello {
            history: HISTORY,
            term: TERM,
            location: create_location("s"),
            capacity: 10,
            former_hosts: Default::default(),
        };
        cluster.handle_event(Event::Relay(RelayToStore::Hello(hello)));
        let events = vec![(0, HostEvent::Attached { host: create_id("a"), is_primary: false })];
        cluster.handle_event(Event::Relay(RelayToStore::Hosts(HostBatch { events, ..HostBatch::default() })));
        cluster
    }

    fn commit_command(&mut self, command: Command) {
        drop(self.store.apply_entry(TERM, Some(Request::from(command)), self.now));
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Request(command) => self.commit_command(command),
            Event::Agent(link, message) => self.relay.handle_agent_message(link.into(), message, self.now),
            Event::Relay(message) => self.store.handle_relay_message(FUZZED_RELAY_LINK, message, self.now),
            Event::Witness(message) => self.store.handle_witness_message(WITNESS_LINK, &message, self.now),
            Event::AdvanceMilliseconds(milliseconds) => {
                self.now += Duration::from_millis(milliseconds.into());
                self.store.handle_timeout(self.now);
                self.relay.handle_timeout(self.now);
            }
        }
        while self.deliver_action() {}
    }

    /// Returns whether there was an action.
    fn deliver_action(&mut self) -> bool {
        if let Some(action) = self.store.poll_action(self.now) {
            match action {
                StoreAction::SendToRelay(RELAY_LINK, message) => {
                    self.relay.handle_store_message(RELAY_LINK, message, self.now)
                }
                StoreAction::ServeBody(link, job) => {
                    self.relay.handle_store_message(link, job.build_message(), self.now)
                }
                StoreAction::Propose(command) => self.commit_command(command),
                _ => {}
            }
        } else if let Some(action) = self.relay.poll_action(self.now) {
            if let RelayAction::SendToStore(link, message) = action {
                self.store.handle_relay_message(link, message, self.now);
            }
        } else {
            return self.relay.poll_update(self.now).is_some();
        }
        true
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut cluster = Cluster::new();
    let mut input = bytes;
    while let Ok((event, remainder)) = epochwall_encoding::decode_prefix(input) {
        cluster.handle_event(event);
        input = remainder;
    }
});
