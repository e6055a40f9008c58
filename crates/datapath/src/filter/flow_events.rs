//! Makes flow records of the rules' decisions on packets. [`super::flow_scan`] makes those of existing connections.

use std::hash::BuildHasher;
use std::time::Duration;

use arrayvec::ArrayVec;
use az::WrappingAs;
use epochwall_flow_log::{FlowEvent, FlowRecord, FlowWriter};
use epochwall_policy::{Action, Id};

use super::log_selection::{LogSelector, LoggedVerdict, has_logging, may_be_logged};
use super::policies::Query;
use super::{BATCH_SIZE, Context, VmState};
use crate::verdict::Verdict;
use crate::{ConnectionTable, Gate};

/// A flow without an entry has one record in this many milliseconds.
const REPEAT_INTERVAL: u64 = 10_000;
/// With more such flows, the interval ends early.
const MAX_RECENT_FLOWS: usize = 100_000;

/// What one VM has logged.
pub(crate) struct FlowRecorder {
    writer: FlowWriter,
    selector: LogSelector,
    /// The generation of the rules of `selector`.
    generation: u32,
    /// Secret, so that a sender cannot hide a flow behind another's digest.
    hasher: foldhash::quality::RandomState,
    /// The digests of the verdicts on flows without an entry since `interval_start`.
    recent_flows: foldhash::HashSet<u64>,
    interval_start: u64,
    /// The tenant and the epoch of everything that is remembered.
    owner: Option<(Id, u64)>,
    /// By entry index, the digest of the last logged verdict, or zero.
    entry_digests: Vec<u32>,
    /// The records of the current batch, which await its lease check. Each has the index and the digest of its entry.
    pending: Vec<(FlowRecord, Option<(u32, u32)>)>,
}

impl FlowRecorder {
    pub fn new(writer: FlowWriter) -> Box<Self> {
        let (selector, hasher, recent_flows, entry_digests, pending) = Default::default();
        let (generation, interval_start, owner) = (0, 0, None);
        Box::new(Self {
            writer,
            selector,
            generation,
            hasher,
            recent_flows,
            interval_start,
            owner,
            entry_digests,
            pending,
        })
    }

    /// Forgets what was logged for another tenant or epoch.
    fn adopt_owner(&mut self, gate: &Gate) {
        if self.owner.as_ref().is_none_or(|(tenant, epoch)| (tenant, *epoch) != (&gate.tenant, gate.epoch)) {
            self.owner = Some((gate.tenant.clone(), gate.epoch));
            self.forget_verdicts();
        }
    }

    fn forget_verdicts(&mut self) {
        (self.recent_flows, self.entry_digests) = Default::default();
    }

    /// Returns whether the digest has changed.
    fn replace_entry_digest(&mut self, entry_index: u32, digest: u32) -> bool {
        let index = entry_index as usize;
        if index >= self.entry_digests.len() && digest != 0 {
            self.entry_digests.resize(index + 1, 0);
        }
        self.entry_digests.get_mut(index).is_some_and(|current| std::mem::replace(current, digest) != digest)
    }

    /// Submits the records of a batch, unless the lease has ended during it.
    #[inline]
    pub(super) fn finish_batch(&mut self, is_lease_valid: bool) {
        if !self.pending.is_empty() {
            self.submit_pending_records(is_lease_valid);
        }
    }

    #[inline(never)]
    fn submit_pending_records(&mut self, is_lease_valid: bool) {
        let (mut pending, unix_time_ms) = (std::mem::take(&mut self.pending), FlowRecord::read_unix_time_ms());
        for (record, entry) in pending.drain(..).filter(|_| is_lease_valid) {
            if self.writer.submit_record(FlowRecord { unix_time_ms, ..record })
                && let Some((entry_index, digest)) = entry
            {
                self.replace_entry_digest(entry_index, digest);
            }
        }
        self.pending = pending;
    }
}

fn to_entry_digest(digest: u64) -> u32 {
    digest.wrapping_as::<u32>().max(1)
}

impl VmState {
    /// Logs the resolved `queries`, which have decided packets by their own direction. Each has one of `verdicts`.
    #[inline(always)]
    pub(super) fn log_decisions(
        &mut self,
        context: &Context<'_>,
        queries: &[Query<'_>],
        verdicts: impl IntoIterator<Item = Verdict>,
    ) {
        if self.flow_recorder.is_some() && queries.iter().any(|query| may_be_logged(context.gate, query)) {
            self.record_decisions(context, queries, &ArrayVec::<_, BATCH_SIZE>::from_iter(verdicts), FlowEvent::New, 0);
        }
    }

    /// Logs the resolved `query`, which has forwarded a packet in an adoption.
    pub(super) fn log_adoption(
        &mut self,
        context: &Context<'_>,
        query: &Query<'_>,
        event: FlowEvent,
        is_assumed: bool,
    ) {
        self.record_decisions(context, std::slice::from_ref(query), &[Verdict::Forward], event, is_assumed.into());
    }

    /// Forgets what was logged if `gate` logs nothing, because no pass then notes the verdicts that change.
    pub fn follow_logging(&mut self, gate: &Gate) {
        if let Some(recorder) = self.flow_recorder.as_deref_mut().filter(|_| !has_logging(gate)) {
            recorder.forget_verdicts();
        }
    }

    /// `assumed` is as in [`LogSelector::select_verdicts`].
    #[inline(never)]
    fn record_decisions(
        &mut self,
        context: &Context<'_>,
        queries: &[Query<'_>],
        verdicts: &[Verdict],
        event: FlowEvent,
        assumed: u64,
    ) {
        let (&Context { gate, nic, now, .. }, Some(recorder)) = (context, self.flow_recorder.as_deref_mut()) else {
            return;
        };
        recorder.adopt_owner(gate);
        if std::mem::replace(&mut recorder.generation, self.policies.get_generation()) != recorder.generation {
            recorder.selector = LogSelector::new(gate);
        }
        if now >= recorder.interval_start + REPEAT_INTERVAL || recorder.recent_flows.len() >= MAX_RECENT_FLOWS {
            recorder.recent_flows.clear();
            recorder.interval_start = now;
        }
        let FlowRecorder { writer, selector, hasher, recent_flows, pending, .. } = recorder;
        let nic = gate.identity.additional_nics.iter().map(|(id, _)| id).find(|id| Some(id.as_str()) == nic);
        let get_drop_reason =
            |index: usize| if let Verdict::Drop(reason) = verdicts[index] { Some(reason) } else { None };
        let mut opened_indexes = ArrayVec::<u32, BATCH_SIZE>::new();
        selector.select_verdicts(gate, queries, assumed, get_drop_reason, |index, verdict| {
            let (query, digest, store) = (&queries[index], hasher.hash_one(verdict), &self.connections);
            let may_have_opened = verdicts[index] == Verdict::Forward && query.get_entry_action() == Action::Allow;
            let entry_index = may_have_opened.then(|| store.find(query.key, store.hash_key(query.key), now)).flatten();
            let entry_index = entry_index.filter(|&index| store.get(index).has_action(Action::Allow));
            let is_first = match entry_index {
                // Several packets of a batch can precede their entry.
                Some(index) => !opened_indexes.contains(&index) && opened_indexes.try_push(index).is_ok(),
                None => recent_flows.insert(digest),
            };
            if is_first && writer.admit_record(&gate.tenant, &gate.vm, Duration::from_millis(now)) {
                let record = verdict.to_record(gate, query, event, nic.cloned());
                pending.push((record, entry_index.map(|index| (index, to_entry_digest(digest)))));
            }
        });
    }
}

impl ConnectionTable {
    /// Notes the current verdict of each entry index, which is `None` if it is not logged. Keeps in `verdicts` only those that
    /// still need a record.
    pub(super) fn retain_unlogged_verdicts<T>(
        &self,
        gate: &Gate,
        verdicts: &mut Vec<(u32, Option<(LoggedVerdict<'_>, T)>)>,
    ) {
        let retain_verdicts = |state: &mut VmState| {
            let recorder = state.flow_recorder.as_deref_mut()?;
            recorder.adopt_owner(gate);
            verdicts.retain(|(entry_index, verdict)| {
                let digest =
                    verdict.as_ref().map_or(0, |(verdict, _)| to_entry_digest(recorder.hasher.hash_one(verdict)));
                recorder.replace_entry_digest(*entry_index, digest) && digest != 0
            });
            Some(())
        };
        if self.access_state(retain_verdicts).flatten().is_none() {
            verdicts.clear();
        }
    }
}
