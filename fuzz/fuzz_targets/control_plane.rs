//! A leader and a relay that receive arbitrary well-formed requests and messages. Neither may panic.

#![no_main]

use std::time::Duration;

use epochwall_policy::{Id, RuleSet, VmIdentity};
use epochwall_protocol::command::{Command, Request, SessionRequest};
use epochwall_protocol::leader::{Leader, LeaderAction, LeaderConfig};
use epochwall_protocol::messages::{
    AgentToRelay, Entry, Hello, RelayToLeader, SessionKey, Subscription, WitnessRequest,
};
use epochwall_protocol::relay::{Relay, RelayAction, RelayConfig};
use epochwall_protocol::replica::Replica;
use epochwall_protocol::state::{State, Tables, VmSpec};
use epochwall_protocol::{HistoryId, LinkId, Term, Time};

const HISTORY: HistoryId = 1;
const TERM: Term = 1;
const RELAY_LINK: LinkId = 10;
const FUZZED_RELAY_LINK: LinkId = 11;

#[derive(Debug, serde::Deserialize)]
enum Event {
    Request(Command),
    /// The flag selects one of two hosts.
    Agent(bool, AgentToRelay),
    Relay(RelayToLeader),
    Witness(WitnessRequest),
    AdvanceMilliseconds(u16),
}

struct Cluster {
    replica: Replica,
    leader: Leader,
    relay: Relay,
    now: Time,
}

fn create_id(text: &str) -> Id {
    Id::new(text).unwrap()
}

impl Cluster {
    /// Hosts `a` and `b` have sessions 1 and 2, and VM `v` with policy `p` is on `a`.
    fn new() -> Self {
        let (state, now) = (State::from(Tables::new(HISTORY, Duration::from_secs(5))), Time::ZERO);
        let config = RelayConfig {
            nonce: 1,
            address: "r".to_owned(),
            failure_domain: String::new(),
            zone: None,
            is_embedded: false,
        };
        let mut relay = Relay::new(config, now);
        relay.handle_snapshot(state.clone());
        let mut leader = Leader::new(LeaderConfig { witness_limit: 3 }, TERM, &state, now);
        leader.handle_link_opened(&state, RELAY_LINK, create_id("r"), false, now);
        leader.handle_link_opened(&state, FUZZED_RELAY_LINK, create_id("s"), false, now);
        let mut cluster = Self { replica: Replica::new(state, 1 << 20), leader, relay, now };
        for (link, host) in [(0, create_id("a")), (1, create_id("b"))] {
            cluster.relay.handle_agent_link_opened(link, host.clone());
            let request = SessionRequest {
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
        cluster.commit_command(Command::PlaceVm { id: create_id("v"), host: create_id("a"), expected_epoch: 0 });
        assert!(cluster.replica.state.get_vm("v").unwrap().get_placement().is_some());
        cluster.handle_event(Event::AdvanceMilliseconds(25));
        // Most messages are ignored before a subscription or a hello, which mutation alone rarely produces.
        for link in [false, true] {
            let session = SessionKey { history: HISTORY, id: 1 + u64::from(link) };
            let subscription = Subscription { session, number: 0, revision: 2, vms: Vec::new(), policies: Vec::new() };
            cluster.handle_event(Event::Agent(link, AgentToRelay::Subscribe(subscription)));
        }
        assert_eq!(cluster.relay.count_subscribers(), 2);
        let (address, failure_domain) = ("s".to_owned(), "s".to_owned());
        let hello = Hello { history: HISTORY, nonce: 2, address, failure_domain, zone: None, stream_after: Some(0) };
        cluster.handle_event(Event::Relay(RelayToLeader::Hello(hello)));
        cluster
    }

    fn commit_command(&mut self, command: Command) {
        let request = Request::from(command);
        let (_, effects) = self.replica.apply(Entry { term: TERM, data: Some(request.encode()) }, Some(request));
        self.leader.handle_applied(&self.replica, &effects, self.now);
        self.leader.feed_urgent_relays(&self.replica, self.now);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Request(command) => self.commit_command(command),
            Event::Agent(link, message) => self.relay.handle_agent_message(link.into(), message, self.now),
            Event::Relay(message) => self.leader.handle_message(&self.replica, FUZZED_RELAY_LINK, message, self.now),
            Event::Witness(request) => drop(self.relay.handle_witness_request(&request, self.now)),
            Event::AdvanceMilliseconds(milliseconds) => {
                self.now += Duration::from_millis(milliseconds.into());
                self.leader.tick(&self.replica, self.now);
                self.relay.tick(self.now);
            }
        }
        while self.deliver_action() {}
    }

    /// Returns whether there was an action.
    fn deliver_action(&mut self) -> bool {
        if let Some(action) = self.leader.poll_action() {
            match action {
                LeaderAction::Send(RELAY_LINK, message) => {
                    self.relay.handle_leader_message(RELAY_LINK, message, self.now)
                }
                LeaderAction::Propose(command) => self.commit_command(command),
                LeaderAction::StartQuorumRound(round) => {
                    self.leader.handle_quorum_round(&self.replica.state, round, self.now)
                }
                _ => {}
            }
        } else if let Some(action) = self.relay.poll_action() {
            if let RelayAction::SendToLeader(link, message) = action {
                self.leader.handle_message(&self.replica, link, message, self.now);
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
    while let Ok((event, remainder)) = postcard::take_from_bytes(input) {
        cluster.handle_event(event);
        input = remainder;
    }
});
