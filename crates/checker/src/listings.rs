//! What the API has said about a VM's tracked connections.

use epochwall_client::types::{Connection, ConnectionVerdict};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Direction, Id, Rule};
use serde::{Deserialize, Serialize};

use crate::history::Time;
use crate::packet::{CONNECTION_PORT, Packet, get_member_address};
use crate::rules::create_id;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub vm: Id,
    pub sent: Time,
    pub received: Time,
    pub host: Id,
    pub epoch: u64,
    pub version: u64,
    /// Whether the answer claims to lack no connection.
    pub is_complete: bool,
    pub connections: Vec<(Packet, ConnectionVerdict)>,
    /// For a preview, the policy that would get [`create_previewed_rule`]. `connections` then has the cut ones.
    pub previewed_policy: Option<Id>,
}

/// It denies the connections to half of the peers, before any other rule of its policy.
pub fn create_previewed_rule() -> Rule {
    Rule {
        destination: IpNet::new(get_member_address(0), 29).ok().map(|prefix| prefix.trunc()),
        ..Rule::new(create_id("previewed"), 0, Direction::Egress, Action::Deny)
    }
}

/// Returns the first packet and the verdict of each connection that a VM has opened to [`CONNECTION_PORT`].
pub fn convert_connections(connections: &[Connection]) -> Vec<(Packet, ConnectionVerdict)> {
    let convert_connection = |connection: &Connection| {
        let Connection { direction, protocol, destination: peer, source_port, destination_port, .. } = *connection;
        let is_on_second_nic = connection.nic.is_some();
        let packet =
            Packet { direction, protocol, peer, source_port, destination_port, is_reply: false, is_on_second_nic };
        ((direction, destination_port) == (Direction::Egress, CONNECTION_PORT)).then_some((packet, connection.verdict))
    };
    connections.iter().filter_map(convert_connection).collect()
}
