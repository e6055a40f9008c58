//! Turns a fetched delta into the body that it stands for. The cache sees only that body.

use epochwall_protocol::Time;
use epochwall_protocol::content::{Content, PackedDelta};
use epochwall_protocol::messages::{Body, BodyKey};

use super::{Agent, AgentAction, RuleIndex};

/// A dependency with fewer rules or prefixes is fetched whole, so that all hosts share one body in a relay's cache.
pub const MIN_DELTA_BASE_ITEMS: usize = 512;
/// About 200,000 IPv4 prefixes, or 70,000 rules.
const SHORT_JOB_LIMIT_BYTES: usize = 2 << 20;

/// A version that the host has, and from which it asks for a delta.
#[derive(Clone, Debug)]
pub(super) struct DeltaBase {
    pub key: BodyKey,
    pub content: Content,
}

/// A delta with the content that it applies to.
#[derive(Clone, Debug)]
pub struct DeltaJob {
    base: Content,
    delta: Body<PackedDelta>,
}

impl DeltaJob {
    /// Returns whether the job takes at most a few milliseconds. It reads the base once.
    pub fn is_short(&self) -> bool {
        self.base.get_size_bytes() <= SHORT_JOB_LIMIT_BYTES
    }

    /// A delta that does not fit its base becomes a refusal, after which the whole body is fetched.
    pub fn run(self) -> Body {
        let Body { key, rules: delta, revocations } = self.delta;
        let content = delta.and_then(|(_, delta)| self.base.apply_packed_delta(&delta));
        Body { rules: content.map(|content| (key.revision, content)), key, revocations }
    }
}

impl<I: RuleIndex> Agent<I> {
    pub(super) fn start_delta_job(&mut self, delta: Body<PackedDelta>) {
        let base = self.fetches.requests.take_delta_base(&delta.key);
        self.actions.extend(base.map(|base| AgentAction::ApplyDelta(DeltaJob { base, delta })));
    }

    /// Takes the result of [`DeltaJob::run`].
    pub fn handle_delta_applied(&mut self, body: Body, now: Time) {
        self.measure_outage(now);
        self.adopt_body(body);
        self.reconcile(now);
    }
}
