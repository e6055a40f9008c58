//! Turns a fetched delta into the body that it stands for. The cache sees only that body.

use epochwall_protocol::Time;
use epochwall_protocol::content::{Content, PackedDelta};
use epochwall_protocol::messages::{Body, BodyKey};

use super::{Agent, AgentAction, RuleIndex};

/// A dependency with fewer rules or prefixes is fetched whole, so that all hosts share one body in a relay's cache.
pub const MIN_DELTA_BASE_ITEMS: usize = 512;

/// A version that the host has, and from which it asks for a delta.
#[derive(Clone, Debug)]
pub(super) struct DeltaBase {
    pub key: BodyKey,
    pub content: Content,
}

/// A delta to apply on another thread.
#[derive(Clone, Debug)]
pub struct DeltaJob {
    base: Content,
    delta: Body<PackedDelta>,
}

impl DeltaJob {
    /// Returns the number of rules or prefixes of the base, which the job reads once.
    pub fn count_items(&self) -> usize {
        self.base.count_items()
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
