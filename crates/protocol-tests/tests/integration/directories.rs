//! How the revoked serial numbers pass from a relay to an agent.

use std::ops::Range;
use std::sync::Arc;

use epochwall_agent_core::{Agent, AgentAction};
use epochwall_encoding::encode;
use epochwall_protocol::messages::{AgentToRelay, Directory, StoreToRelay};
use epochwall_protocol::{LinkId, Location};
use epochwall_relay_core::{Relay, RelayAction, RelayConfig};

use crate::agent_fixture::{PriorityIndex, START_TIME, create_config};
use crate::fixture::parse_id;

const STORE_LINK: LinkId = 1_000;
const SMALL_BYTES: Range<usize> = 1..200;
const WHOLE_BYTES: Range<usize> = 90_000..110_000;

fn list_serials(numbers: Range<u32>) -> Vec<String> {
    numbers.map(|number| format!("{number:032}")).collect()
}

/// An agent whose link 0 leads to the relay.
struct DirectoryFixture {
    relay: Relay,
    agent: Agent<PriorityIndex>,
    serials: Vec<String>,
    is_fetch_lost: bool,
}

impl DirectoryFixture {
    fn new() -> Self {
        let location = Location { address: String::new(), failure_domain: String::new(), zone: None };
        let mut relay = Relay::new(RelayConfig { location, capacity: 1, body_cache_limit_bytes: 0 });
        relay.handle_store_link_opened(STORE_LINK, parse_id("store"), START_TIME);
        let agent = Agent::new(create_config(), Vec::new(), START_TIME);
        Self { relay, agent, serials: Vec::new(), is_fetch_lost: false }
    }

    fn publish_serials(&mut self, sequence: u64, numbers: Range<u32>) -> usize {
        let stamp = (1, Default::default(), sequence);
        let directory = Directory { stamp, relays: Vec::new(), revoked_serials: list_serials(numbers) };
        self.relay.handle_store_message(STORE_LINK, StoreToRelay::Directory(Arc::new(directory)), START_TIME);
        self.exchange_messages()
    }

    fn open_link(&mut self) -> usize {
        self.relay.handle_agent_link_closed(0, START_TIME);
        self.relay.handle_agent_link_opened(0, parse_id("host"), START_TIME);
        self.exchange_messages()
    }

    /// Returns the number of bytes that the agent has received.
    fn exchange_messages(&mut self) -> usize {
        let mut size_bytes = 0;
        while let Some(action) = self.relay.poll_action(START_TIME) {
            let RelayAction::SendToAgent(link, message) = action else { continue };
            size_bytes += encode(&message).len();
            self.agent.handle_relay_message(link, message, START_TIME);
            while let Some(action) = self.agent.poll_action() {
                match action {
                    AgentAction::SetRevokedSerials(serials) => self.serials = serials,
                    AgentAction::Send(link, fetch @ AgentToRelay::FetchDirectory) if !self.is_fetch_lost => {
                        self.relay.handle_agent_message(link, fetch, START_TIME);
                    }
                    _ => {}
                }
            }
        }
        size_bytes
    }
}

#[test]
fn agent_gets_the_whole_list_once_and_then_only_new_serial_numbers() {
    let mut fixture = DirectoryFixture::new();
    fixture.publish_serials(1, 1..3_000);
    assert!(WHOLE_BYTES.contains(&fixture.open_link()));
    assert_eq!(fixture.serials, list_serials(1..3_000));
    assert!(SMALL_BYTES.contains(&fixture.publish_serials(2, 0..3_001)));
    assert_eq!(fixture.serials, list_serials(0..3_001));
    assert!(SMALL_BYTES.contains(&fixture.open_link()));
}

#[test]
fn agent_whose_fetch_is_lost_repeats_it_on_its_next_link() {
    let mut fixture = DirectoryFixture::new();
    fixture.publish_serials(1, 0..3_000);
    fixture.is_fetch_lost = true;
    fixture.open_link();
    fixture.is_fetch_lost = false;
    fixture.open_link();
    assert_eq!(fixture.serials, list_serials(0..3_000));
}

#[test]
fn list_that_has_lost_a_serial_number_is_fetched_once() {
    let mut fixture = DirectoryFixture::new();
    fixture.publish_serials(1, 0..3_000);
    fixture.open_link();
    assert!(WHOLE_BYTES.contains(&fixture.publish_serials(2, 1..3_001)));
    assert!(SMALL_BYTES.contains(&fixture.publish_serials(3, 1..3_002)));
    assert_eq!(fixture.serials, list_serials(1..3_002));
}
