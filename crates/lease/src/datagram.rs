//! The authenticated datagrams between agents and witnesses, and their keys.
//!
//! Requests and replies have one size and one layout: ten little-endian 64-bit fields and a truncated HMAC-SHA256.

use std::ops::Deref;
use std::time::Duration;

use az::{SaturatingAs, WrappingAs};
use epochwall_protocol::lineage::{Era, get_era};
use epochwall_protocol::messages::{Secret, SetId};
use epochwall_protocol::{Epoch, HistoryId, HostIndex, Revision, SessionId, Term, Time, compute_digest};
use ring::hmac;
use serde::{Deserialize, Serialize};

use super::table::Floor;
use epochwall_protocol::messages::MemberTag;

const FIELD_COUNT: usize = 10;
const BODY_BYTES: usize = FIELD_COUNT * 8;
const TAG_BYTES: usize = 16;
pub const DATAGRAM_BYTES: usize = BODY_BYTES + TAG_BYTES;

/// The kinds of datagram. A change to the layout needs new values.
const REQUEST: u32 = u32::from_le_bytes(*b"EW1Q");
const ROUND_TRIP_NOTICE: u32 = u32::from_le_bytes(*b"EW1T");
const SERIAL_NOTICE: u32 = u32::from_le_bytes(*b"EW1S");
const HANDOFF_NOTICE: u32 = u32::from_le_bytes(*b"EW1H");
const APPROVAL: u32 = u32::from_le_bytes(*b"EW1A");
const EXTENSION: u32 = u32::from_le_bytes(*b"EW1E");
const REFUSAL: u32 = u32::from_le_bytes(*b"EW1R");

/// Stands for a certificate's serial number, which is too long for a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SerialDigest(u64);

impl SerialDigest {
    pub fn from_serial(serial: &str) -> Self {
        Self(u64::from_le_bytes(*compute_digest(serial.as_bytes()).first_chunk().expect("a digest has 32 bytes")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub history: HistoryId,
    pub era: Era,
    /// As in a [`Position`](epochwall_protocol::lineage::Position). A reply omits it.
    pub term: Term,
    pub host: HostIndex,
    pub claim: Floor,
    pub set: SetId,
    pub member: MemberTag,
    /// On the agent's clock.
    pub sent_at: Time,
    /// The revision that the agent had received when a relay last answered its ping. A reply omits it.
    pub contact_revision: Revision,
    /// If set, the datagram only states this, in place of `contact_revision`, and gets no reply.
    pub notice: Option<Notice>,
}

/// What a host tells the leader through the witnesses, because it may reach no relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Notice {
    RoundTrip(Duration),
    /// That of the host's certificate.
    Serial(SerialDigest),
    /// The host has received the handoff to this staged epoch.
    Handoff(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The lease is provisional if `floor_revision` is above the request's `contact_revision`.
    Approved {
        lease: Duration,
        floor_revision: Revision,
        /// The witness may lack floors, so this counts only if the host's lease has not ended when it arrives.
        is_extension: bool,
    },
    Refused {
        floor: Floor,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Datagram([u8; DATAGRAM_BYTES]);

impl Deref for Datagram {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Datagram {
    /// Returns the request and, for a reply, its verdict. Neither is authentic until [`Signer::verify_datagram`] says so.
    pub(super) fn parse(bytes: &[u8]) -> Option<(Request, Option<Verdict>)> {
        let (fields, _) = <&[u8; DATAGRAM_BYTES]>::try_from(bytes).ok()?.as_chunks::<8>();
        let [head, history, era, session, revision, set, member, sent_at, first, second] =
            std::array::from_fn(|index| u64::from_le_bytes(fields[index]));
        let kind = head.wrapping_as::<u32>();
        let verdict = match kind {
            REQUEST | ROUND_TRIP_NOTICE | SERIAL_NOTICE | HANDOFF_NOTICE => None,
            APPROVAL | EXTENSION => Some(Verdict::Approved {
                lease: Duration::from_nanos(first),
                floor_revision: Revision(second),
                is_extension: kind == EXTENSION,
            }),
            REFUSAL => {
                Some(Verdict::Refused { floor: Floor { session: SessionId(first), revision: Revision(second) } })
            }
            _ => return None,
        };
        let host = (head >> 32) as HostIndex;
        let claim = Floor { session: SessionId(session), revision: Revision(revision) };
        let sent_at = Duration::from_nanos(sent_at);
        let (contact_revision, term) = if verdict.is_none() { (first, second) } else { (0, 0) };
        // An encoded position implies its era by its term.
        let term = if get_era(Term(term)) == era { term } else { 0 };
        let notice = match kind {
            ROUND_TRIP_NOTICE => Some(Notice::RoundTrip(Duration::from_nanos(first))),
            SERIAL_NOTICE => Some(Notice::Serial(SerialDigest(first))),
            HANDOFF_NOTICE => Some(Notice::Handoff(Epoch(first))),
            _ => None,
        };
        let request = Request {
            history,
            era,
            term: Term(term),
            host,
            claim,
            set: Revision(set),
            member,
            sent_at,
            contact_revision: Revision(contact_revision),
            notice,
        };
        Some((request, verdict))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Signer(hmac::Key);

impl Signer {
    pub fn new(secret: &Secret) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &secret.0))
    }

    pub fn compute_digest(&self, parts: &[&[u8]]) -> [u8; 32] {
        let mut context = hmac::Context::with_key(&self.0);
        parts.iter().for_each(|part| context.update(part));
        context.sign().as_ref().try_into().expect("HMAC-SHA256 has 32 bytes")
    }

    pub fn derive_session_key(&self, host: HostIndex, session: SessionId) -> Secret {
        Secret(self.compute_digest(&[&host.to_le_bytes(), &session.0.to_le_bytes()]))
    }

    pub fn sign_datagram(&self, request: &Request, verdict: Option<Verdict>) -> Datagram {
        let (kind, first, second) = match verdict {
            None => match request.notice {
                None => (REQUEST, request.contact_revision.0, request.term.0),
                Some(Notice::Serial(serial)) => (SERIAL_NOTICE, serial.0, request.term.0),
                Some(Notice::Handoff(epoch)) => (HANDOFF_NOTICE, epoch.0, request.term.0),
                Some(Notice::RoundTrip(round_trip)) => {
                    (ROUND_TRIP_NOTICE, round_trip.as_nanos().saturating_as::<u64>(), request.term.0)
                }
            },
            Some(Verdict::Approved { lease, floor_revision, is_extension }) => (
                if is_extension { EXTENSION } else { APPROVAL },
                lease.as_nanos().saturating_as::<u64>(),
                floor_revision.0,
            ),
            Some(Verdict::Refused { floor }) => (REFUSAL, floor.session.0, floor.revision.0),
        };
        let Request { history, era, host, claim, set, member, sent_at, .. } = *request;
        let head = u64::from(host) << 32 | u64::from(kind);
        let fields: [u64; FIELD_COUNT] = [
            head,
            history,
            era,
            claim.session.0,
            claim.revision.0,
            set.0,
            member,
            sent_at.as_nanos().saturating_as::<u64>(),
            first,
            second,
        ];
        let mut bytes = [0; DATAGRAM_BYTES];
        let (body, tag) = bytes.split_at_mut(BODY_BYTES);
        body.copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        tag.copy_from_slice(&self.compute_digest(&[body])[..TAG_BYTES]);
        Datagram(bytes)
    }

    pub fn verify_datagram(&self, bytes: &[u8]) -> bool {
        let Some((body, tag)) = bytes.split_last_chunk::<TAG_BYTES>() else { return false };
        subtle::ConstantTimeEq::ct_eq(&self.compute_digest(&[body])[..TAG_BYTES], tag).into()
    }
}
