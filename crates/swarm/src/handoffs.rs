//! The link between the source and the target of a migration. It has a real link's steps, and no connection table.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwall_agent_core::TransferAdmission;
use epochwall_policy::Id;
use epochwall_protocol::messages::Handoff;
use epochwall_protocol::{Epoch, HistoryId, LinkId, Revision, Time};

use crate::hosts::HostState;
use crate::worker::{Event, Worker};
use crate::{HostLocation, Swarm};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);

pub(crate) enum PeerMessage {
    // From the source.
    Open(Box<IncomingTransfer>),
    Request(Request),
    Close,
    // From the target.
    Merged,
    Version(Option<Revision>),
    HandoffConfirmed,
    Refused,
    /// From the source to itself.
    Reconnect,
}

/// What the target handles only once it admits the source.
pub(crate) enum Request {
    CopyComplete,
    Handoff(Handoff),
}

struct OutgoingTransfer {
    history: HistoryId,
    vm: Id,
    epoch: Epoch,
    target: HostLocation,
    /// Set once the VM is released.
    handoff: Option<Handoff>,
}

pub(crate) struct IncomingTransfer {
    history: HistoryId,
    vm: Id,
    epoch: Epoch,
    source_id: Id,
    source: HostLocation,
    sent_version: Option<Revision>,
    requests: VecDeque<Request>,
}

/// Both ends know a link by the same random id.
#[derive(Default)]
pub(crate) struct Transfers {
    outgoing: BTreeMap<LinkId, OutgoingTransfer>,
    incoming: BTreeMap<LinkId, IncomingTransfer>,
}

impl Swarm {
    fn send_to_peer(&self, peer: HostLocation, link: LinkId, message: PeerMessage) {
        self.send_event(peer.thread_index, Event::Peer { host_index: peer.host_index, link, message });
    }
}

impl Worker {
    fn create_transfer(&mut self, index: usize, vm: Id, epoch: Epoch, target: &Id) -> Option<OutgoingTransfer> {
        self.cancel_transfer(index, &vm);
        let history = self.hosts[index].agent.get_session_key().map_or(0, |session| session.history);
        // The benchmark migrates no VM between a simulated and a real host.
        Some(OutgoingTransfer { history, vm, epoch, target: *self.swarm.host_locations.get(target)?, handoff: None })
    }

    fn connect_transfer(&mut self, host_index: usize, transfer: OutgoingTransfer) {
        let incoming = IncomingTransfer {
            history: transfer.history,
            vm: transfer.vm.clone(),
            epoch: transfer.epoch,
            source_id: self.get_plan().hosts[host_index].id.clone(),
            source: HostLocation { thread_index: self.thread_index, host_index },
            sent_version: None,
            requests: [transfer.handoff.clone().map_or(Request::CopyComplete, Request::Handoff)].into(),
        };
        let link = rand::random();
        self.swarm.send_to_peer(transfer.target, link, PeerMessage::Open(Box::new(incoming)));
        self.hosts[host_index].transfers.outgoing.insert(link, transfer);
    }

    pub(crate) fn start_transfer(&mut self, index: usize, vm: Id, epoch: Epoch, target: &Id) {
        if let Some(transfer) = self.create_transfer(index, vm, epoch, target) {
            self.connect_transfer(index, transfer);
        }
    }

    pub(crate) fn cancel_transfer(&mut self, index: usize, vm: &Id) {
        for (link, transfer) in self.hosts[index].transfers.outgoing.extract_if(.., |_, transfer| transfer.vm == *vm) {
            self.swarm.send_to_peer(transfer.target, link, PeerMessage::Close);
        }
    }

    pub(crate) fn send_handoff(&mut self, index: usize, target: &Id, handoff: Handoff) {
        let mut transfers = self.hosts[index].transfers.outgoing.iter_mut();
        if let Some((&link, transfer)) =
            transfers.find(|(_, other)| other.vm == handoff.vm && other.epoch == handoff.epoch)
        {
            transfer.handoff = Some(handoff.clone());
            self.swarm.send_to_peer(transfer.target, link, PeerMessage::Request(Request::Handoff(handoff)));
        } else if let Some(transfer) = self.create_transfer(index, handoff.vm.clone(), handoff.epoch, target) {
            self.connect_transfer(
                index,
                OutgoingTransfer { history: handoff.history, handoff: Some(handoff), ..transfer },
            );
        }
    }

    pub(crate) fn confirm_handoff(&self, index: usize, link: LinkId) {
        if let Some(transfer) = self.hosts[index].transfers.incoming.get(&link) {
            self.swarm.send_to_peer(transfer.source, link, PeerMessage::HandoffConfirmed);
        }
    }

    pub(crate) fn handle_peer_message(&mut self, index: usize, link: LinkId, message: PeerMessage, now: Time) {
        if self.hosts[index].state != HostState::Running {
            return;
        }
        let Transfers { outgoing, incoming } = &mut self.hosts[index].transfers;
        match (message, outgoing.get(&link).map(|transfer| (transfer.vm.clone(), transfer.epoch))) {
            (PeerMessage::Open(transfer), _) => drop(incoming.insert(link, *transfer)),
            (PeerMessage::Request(request), _) => {
                incoming.entry(link).and_modify(|transfer| transfer.requests.push_back(request));
            }
            (PeerMessage::Close, _) => drop(incoming.remove(&link)),
            // The source has cancelled the transfer.
            (_, None) => {}
            (PeerMessage::Merged, Some((vm, epoch))) => self.hosts[index].agent.handle_peer_contacted(&vm, epoch, now),
            (PeerMessage::Version(version), Some((vm, epoch))) => {
                self.hosts[index].agent.handle_peer_version(&vm, epoch, version);
            }
            (PeerMessage::HandoffConfirmed, Some((vm, epoch))) => {
                self.statistics.counters.handoffs += 1;
                self.cancel_transfer(index, &vm);
                self.hosts[index].agent.handle_handoff_confirmed(&vm, epoch, now);
            }
            (PeerMessage::Refused, Some((vm, epoch))) => {
                self.hosts[index].agent.handle_peer_lost(&vm, epoch, now);
                let (swarm, source) =
                    (self.swarm.clone(), HostLocation { thread_index: self.thread_index, host_index: index });
                tokio::spawn(async move {
                    tokio::time::sleep(RECONNECT_DELAY).await;
                    swarm.send_to_peer(source, link, PeerMessage::Reconnect);
                });
            }
            (PeerMessage::Reconnect, Some(_)) => {
                outgoing.remove(&link).into_iter().for_each(|transfer| self.connect_transfer(index, transfer));
            }
        }
        self.update_host(index, now, |_| ());
    }

    /// Sends the target's changed versions, and handles the requests that it admits by now. Returns whether there was any.
    pub(crate) fn advance_incoming_transfers(&mut self, index: usize, now: Time) -> bool {
        let (host, mut has_handled_request) = (&mut self.hosts[index], false);
        host.transfers.incoming.retain(|&link, transfer| {
            let IncomingTransfer { history, vm, epoch, source_id, source, sent_version, requests } = transfer;
            let send_message = |message| self.swarm.send_to_peer(*source, link, message);
            let mut admission = host.agent.admit_sender(source_id, *history, vm, *epoch, now);
            let version =
                host.agent.get_staged_version(vm, *epoch).filter(|_| admission == TransferAdmission::Accepted);
            if std::mem::replace(sent_version, version) != version {
                send_message(PeerMessage::Version(version));
            }
            let Some(request) = requests.pop_front_if(|_| admission != TransferAdmission::Early) else { return true };
            has_handled_request = true;
            match request {
                _ if admission != TransferAdmission::Accepted => {}
                Request::CopyComplete => send_message(PeerMessage::Merged),
                Request::Handoff(handoff) => admission = host.agent.handle_handoff(link, source_id, &handoff, now),
            }
            if admission != TransferAdmission::Accepted {
                send_message(PeerMessage::Refused);
            }
            admission == TransferAdmission::Accepted
        });
        has_handled_request
    }
}
