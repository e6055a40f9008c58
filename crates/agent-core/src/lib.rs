//! A host's agent: it holds a session and its lease, applies updates, decides which gates are open, hands VMs off and
//! reports what it enforces.
//!
//! Each `handle_*` method records an event and then calls `reconcile`, which derives every action from the resulting state.

#![forbid(unsafe_code)]

mod arrivals;
mod body_requests;
mod builds;
mod cache;
mod completed_releases;
mod deltas;
mod dependency_graph;
mod fetches;
mod gates;
mod grants;
mod hosted_vms;
mod inventory;
mod leader_contact;
mod lookup_map;
mod lost_tables;
mod migration_outcomes;
mod predecessors;
mod relay_ranking;
mod report;
mod restart;
mod rule_versions;
mod session;
mod shared_policies;
mod slot_reviews;
mod staged_sources;
mod tables;
mod timelines;
mod turn_scheduler;
mod updates;
mod uplinks;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochwall_classifier::SetBindings;
use epochwall_policy::{Id, RevocationRecord, RuleDelta, RuleSet, VmIdentity};

pub use self::arrivals::LossCause;
pub use self::builds::BuildPriority;
pub use self::cache::{EditJob, EditResult, Index as GateIndex};
pub use self::completed_releases::CompletedReleases;
pub use self::deltas::{DeltaJob, MIN_DELTA_BASE_ITEMS};
pub use self::grants::{ReleaseError, TransferAdmission};
pub use self::inventory::FinalView;
#[cfg(debug_assertions)]
pub use self::report::LISTED_STATUS_COUNT;
pub use self::restart::{SavedAdditions, SavedAgent};
pub use self::staged_sources::StagedSource;
pub use self::tables::{ORPHAN_RETENTION, TABLE_DELIVERY_TIMEOUT, TableLabel};
use epochwall_lease::{Datagram, Renewer, SerialDigest};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{
    AbandonedSession, AgentToRelay, Body, DescriptionField, Directory, Handoff, Peer, RelayToAgent, SessionKey,
    SessionSecret, WitnessView,
};
use epochwall_protocol::{Epoch, HistoryId, LinkId, Revision, Time};

/// The searchable form of one version of a policy. Cloning must be O(1).
pub trait RuleIndex: Clone {
    /// Returns `None` if the result needs a full build.
    fn apply_delta(&self, delta: &RuleDelta) -> Option<Self>;
    /// Whether a full build would search faster. The index is correct either way.
    fn needs_rebuild(&self) -> bool;
}

#[derive(Clone, Debug)]
pub struct AgentConfig {
    pub host: Id,
    pub failure_domain: String,
    /// Relays of this zone are preferred.
    pub zone: Option<String>,
    pub handoff_address: String,
    /// Relays or store nodes from which the agent learns the directory.
    pub seed_addresses: Vec<String>,
    /// Secret and random for each process.
    pub random_seed: [u8; 32],
}

#[derive(Clone, Debug)]
pub struct Gate<I> {
    pub epoch: Epoch,
    pub version: Revision,
    pub tenant: Id,
    pub identity: Arc<VmIdentity>,
    /// In evaluation order.
    pub policies: Vec<(Id, I)>,
    pub tiers: Tiers,
    /// The members of each set and group that `policies` name. Gates whose policies name the same share them.
    pub sets: SetBindings,
    /// Of the fleet's list of policies, and of the VM's.
    pub list_records: [RevocationRecord; 2],
    pub policy_records: Vec<RevocationRecord>,
    pub set_records: Arc<[RevocationRecord]>,
}

/// The first of a gate's policies are the fleet's, the next the operator's, and the rest the tenant's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tiers {
    pub fleet_count: usize,
    pub operator_count: usize,
}

/// A change of one policy, set or group in many gates.
#[derive(Clone, Debug)]
pub struct IndexReplacement<I> {
    /// Sorted. A closed gate stays closed, and each open one has `dependency`.
    pub vms: Arc<Vec<Id>>,
    pub dependency: DependencyId,
    /// That of `dependency`. It becomes the version of each gate that has a lower one.
    pub version: Revision,
    pub index: GateIndex<I>,
    pub record: RevocationRecord,
}

/// Each action must be complete before the next one begins.
#[derive(Clone, Debug)]
pub enum AgentAction<I> {
    /// Pass the link's messages to [`Agent::handle_relay_message`], and its failure to [`Agent::handle_link_closed`].
    Connect {
        link: LinkId,
        address: String,
    },
    Disconnect(LinkId),
    Send(LinkId, AgentToRelay),
    /// Pass the answers to [`Agent::handle_lease_datagram`].
    SendToWitness {
        address: Arc<str>,
        datagram: Datagram,
    },
    /// Resolve the names of these witnesses.
    SetWitnesses(WitnessView),
    /// Keep these where only a successor that holds this process's lock, in this boot, reads them.
    StoreSecrets(Vec<SessionSecret>),
    SetRevokedSerials(Vec<String>),
    /// Index the rules off the packet path, and pass the result to [`Agent::handle_index_built`].
    BuildIndex {
        build: u64,
        rules: RuleSet,
        /// Other rules with their index, from which a delta may lead to the result sooner than a full build.
        base: Option<(RuleSet, I)>,
        priority: BuildPriority,
    },
    /// Run the job on another thread, and pass the result to [`Agent::handle_edits_applied`].
    ApplyEdits(EditJob),
    /// Run the job, on another thread unless it is short, and pass the result to [`Agent::handle_delta_applied`].
    ApplyDelta(DeltaJob),
    /// Give the VM an empty connection table.
    CreateTable(Id),
    DropTable(Id),
    /// Keep the table where a later process in this boot finds it, together with `label`.
    LabelTable {
        vm: Id,
        label: Box<TableLabel>,
    },
    /// Opens, changes or closes (`None`) the listed gates. Complete once every worker has left the older state.
    SetGates {
        lease_deadline: Time,
        gates: Vec<(Id, Option<Gate<I>>)>,
    },
    /// Makes all the changes at once. Complete once every worker has left the older state.
    ReplaceIndexes(Vec<IndexReplacement<I>>),
    ExtendLease(Time),
    /// Start copying the VM's connection table to the holder of `epoch`, in place of any earlier transfer of this VM.
    /// Call [`Agent::handle_peer_contacted`] once the peer has merged the table, and [`Agent::handle_peer_lost`] when
    /// the link fails.
    StartTransfer {
        vm: Id,
        epoch: Epoch,
        peer: Peer,
    },
    CancelTransfer(Id),
    /// Send the rest of the connection table, then the handoff. Repeat that until the transfer is cancelled or
    /// replaced, or the peer answers. Pass the answer to [`Agent::handle_handoff_confirmed`].
    SendHandoff {
        peer: Peer,
        handoff: Handoff,
    },
    /// Tell the source on this link that the gate is open.
    ConfirmHandoff(LinkId),
    /// The VM may have had flows until `time` that its table lacks, and that no host will deliver.
    RecordLoss {
        vm: Id,
        time: Time,
        cause: LossCause,
    },
    /// The VM's rules before `revision` may have allowed flows that no revocation record has.
    RecordUnknownRules {
        vm: Id,
        revision: Revision,
    },
    /// The guest has stayed here from the gate of `epoch` until the restore that started `history`.
    ConfirmRestoredTable {
        vm: Id,
        epoch: Epoch,
        history: HistoryId,
    },
    /// Another host may have run the VM before `epoch`, and seen the ports of this table's TCP entries reused.
    MarkOutdated {
        vm: Id,
        epoch: Epoch,
    },
}

#[derive(Clone, Debug)]
pub struct Agent<I> {
    config: AgentConfig,
    uplinks: uplinks::Uplinks,
    secrets: session::Secrets,
    abandoned_session: Option<AbandonedSession>,
    final_views: inventory::FinalViews,
    session: Option<session::Session>,
    /// That of the certificate with which the agent opens links.
    serial: Option<SerialDigest>,
    /// When the request to open or end the session is next sent.
    request_at: Time,
    is_stopping: bool,
    /// For [`Report::description`](epochwall_protocol::messages::Report::description).
    reported_description: DescriptionField,
    /// A VM's view has changed since the last report.
    has_new_view: bool,
    /// Whether the last report's statuses assume a lease, and the orphans that it lists. `None` if that is unknown.
    status_inputs: Option<(bool, Vec<(Id, Epoch)>)>,
    /// Empty until the session's first update.
    vms: hosted_vms::HostedVms<I>,
    cache: cache::DependencyCache<I>,
    fetches: fetches::Fetches,
    timelines: timelines::Timelines,
    /// The VMs that have a connection table. Tables outlive a session.
    table_records: BTreeMap<Id, tables::ConnectionTableRecord>,
    /// The VMs outside the view whose tables show that no earlier session has released them, each with its table's epoch.
    unreleased_orphans: Vec<(Id, Epoch)>,
    inherited_sources: staged_sources::InheritedSources,
    completed_releases: CompletedReleases,
    recent_outcomes: migration_outcomes::RecentOutcomes,
    /// The guests that were here at this revision have ended with the host's previous boot.
    previous_boot_revision: Option<Revision>,
    /// The history of the last view, and the time of this process's first view in it.
    history_start: (HistoryId, Time),
    table_loss: Option<lost_tables::TableLoss>,
    /// This process's previous session, and the last revision that it received. Unlike an inherited position, it does not lag.
    previous_session: Option<(SessionKey, Revision)>,
    /// The earliest time at which a table may become unused.
    table_deadline: Option<Time>,
    outage: report::OutageMeter,
    /// The earliest time at which a handoff or a wait for rules times out, or an outdated VM gets its turn.
    vm_deadline: Option<Time>,
    /// Since when only lagging gates have kept the host below its floor.
    below_floor_since: Option<Time>,
    publication: slot_reviews::Publication,
    /// Changes of open gates that are not yet in an action.
    index_replacements: Vec<IndexReplacement<I>>,
    /// Gate changes that are not yet in an action. They follow those replacements.
    gate_changes: Vec<(Id, Option<Gate<I>>)>,
    /// Actions that must follow those gate changes.
    deferred_actions: Vec<AgentAction<I>>,
    actions: VecDeque<AgentAction<I>>,
}

impl<I: RuleIndex> Agent<I> {
    /// `inherited_secrets` are those that an earlier process, now provably gone, stored last.
    pub fn new(config: AgentConfig, inherited_secrets: Vec<SessionSecret>, now: Time) -> Self {
        let mut agent = Self::create(config, inherited_secrets, now);
        agent.rotate_secret();
        agent.reconcile(now);
        agent
    }

    fn create(config: AgentConfig, secrets: Vec<SessionSecret>, now: Time) -> Self {
        Self {
            uplinks: uplinks::Uplinks::new(&config),
            config,
            secrets: session::Secrets::new(secrets),
            abandoned_session: None,
            final_views: Default::default(),
            session: None,
            serial: None,
            request_at: Time::ZERO,
            is_stopping: false,
            reported_description: DescriptionField::NONE,
            has_new_view: false,
            status_inputs: None,
            vms: hosted_vms::HostedVms::default(),
            cache: cache::DependencyCache::default(),
            fetches: fetches::Fetches::default(),
            timelines: Default::default(),
            table_records: BTreeMap::new(),
            unreleased_orphans: Vec::new(),
            inherited_sources: Default::default(),
            completed_releases: CompletedReleases::default(),
            recent_outcomes: Default::default(),
            previous_boot_revision: None,
            history_start: (0, now),
            table_loss: None,
            previous_session: None,
            table_deadline: None,
            outage: report::OutageMeter::new(now),
            vm_deadline: None,
            below_floor_since: None,
            publication: Default::default(),
            index_replacements: Vec::new(),
            gate_changes: Vec::new(),
            deferred_actions: Vec::new(),
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<AgentAction<I>> {
        self.actions.pop_front()
    }

    /// Returns when [`Self::handle_timeout`] is next due. Any other call can change it.
    pub fn get_next_deadline(&self) -> Time {
        let renewal_at = self.get_renewer().map(Renewer::get_next_deadline);
        let deadlines = [
            renewal_at,
            self.get_request_deadline(),
            self.fetches.requests.get_next_deadline(),
            self.vm_deadline,
            self.table_deadline,
        ];
        deadlines.into_iter().flatten().fold(self.uplinks.get_next_deadline(), Time::min)
    }

    /// Pass the datagrams that have arrived to [`Self::handle_lease_datagram`] first.
    pub fn handle_timeout(&mut self, now: Time) {
        self.cache.apply_deferred_edits();
        self.expire_records(now);
        self.fetches.expire_preparations(&mut self.cache, now);
        if self.table_deadline.is_some_and(|deadline| now >= deadline) {
            self.drop_unused_tables(now);
        }
        self.reconcile(now);
    }

    pub fn handle_link_closed(&mut self, link: LinkId, now: Time) {
        self.uplinks.handle_link_closed(link, now);
        self.fetches.requests.handle_link_closed(link);
        self.reconcile(now);
    }

    /// Call this while a long message arrives.
    pub fn handle_link_progress(&mut self, link: LinkId, now: Time) {
        self.uplinks.record_progress(link, now);
    }

    pub fn handle_relay_message(&mut self, link: LinkId, message: RelayToAgent, now: Time) {
        self.measure_outage(now);
        self.record_leader_contact(link, &message, now);
        if self.uplinks.record_message(link, now) {
            self.request_at = Time::ZERO;
            self.fetches.requests.request_check();
        }
        match message {
            RelayToAgent::Directory(directory) => self.adopt_directory(directory, now),
            RelayToAgent::DirectoryDelta(delta) => {
                let (directory, is_exact) = delta.merge_directory(self.uplinks.get_directory());
                if !is_exact && directory.stamp >= self.uplinks.get_directory().stamp {
                    self.actions.push_back(AgentAction::Send(link, AgentToRelay::FetchDirectory));
                }
                self.adopt_directory(directory, now);
            }
            RelayToAgent::Update(effects) | RelayToAgent::SharedUpdate(effects, _) => {
                self.uplinks.record_update(link, now);
                self.apply_update(effects, now);
            }
            RelayToAgent::Body(body) => {
                self.actions.push_back(AgentAction::Send(link, AgentToRelay::BodyReceived));
                self.adopt_body(body);
            }
            RelayToAgent::Delta(delta) => {
                // The relay paces its hosts by their receipts, which thus include the time of a job that runs at once.
                self.start_delta_job(delta);
                self.actions.push_back(AgentAction::Send(link, AgentToRelay::BodyReceived));
            }
            RelayToAgent::Pong(_) => {
                self.uplinks.record_pong(link, now);
                self.record_relay_contact();
            }
            RelayToAgent::AvoidRelay(_) if self.session.is_none() => self.uplinks.record_refusal(link, now),
            RelayToAgent::AvoidRelay(address) => {
                self.uplinks.avoid_relay(&address, now);
                self.fetches.requests.request_check();
            }
        }
        self.reconcile(now);
    }

    fn adopt_directory(&mut self, directory: Arc<Directory>, now: Time) {
        let revoked_serials = self.uplinks.adopt_directory(&self.config, directory, now);
        self.actions.extend(revoked_serials.map(AgentAction::SetRevokedSerials));
    }

    fn adopt_body(&mut self, body: Body) {
        if let Some(session) = &self.session {
            let id = body.key.id.clone();
            self.fetches.handle_body(&mut self.cache, session.key.history, body);
            if let Some((version, index @ cache::Index::Addresses(_))) = self.cache.get_index(&id) {
                let recorded = (index, self.cache.get_record(&id, version));
                self.vms.supply_index(&id, version, &recorded, session.received);
            }
        }
    }

    pub fn handle_index_built(&mut self, build: u64, index: I, now: Time) {
        let revision = self.session.as_ref().map_or(Revision::ZERO, |session| session.received);
        for (policy, version, index) in self.cache.handle_built(build, index) {
            self.vms.supply_index(&policy, version, &(index, self.cache.get_record(&policy, version)), revision);
        }
        self.reconcile(now);
    }

    /// Returns the rules of `policy` as last received.
    pub fn get_policy_rules(&self, policy: &Id) -> Option<RuleSet> {
        self.cache.get_content(&DependencyId::Policy(policy.clone()))?.as_rules().cloned()
    }

    /// Whether the host that `vm` left in a cold move may still deliver entries. They cause no gap, unlike a migration's.
    pub fn awaits_table_of_cold_move(&self, vm: &Id, now: Time) -> bool {
        self.vms.get(vm).map(|vm| &vm.grants.predecessors).is_some_and(|predecessors| {
            predecessors.staged_epoch.is_none() && predecessors.get_delivery_deadline().is_some_and(|end| now < end)
        })
    }

    fn reconcile(&mut self, now: Time) {
        self.vms.add_versions(&self.cache);
        self.derive_actions(now);
    }

    /// Leaves the gates of outdated VMs as they are, and reports their changes as lagging.
    fn derive_actions(&mut self, now: Time) {
        self.measure_outage(now);
        self.update_gates(now);
        let is_behind = self.session.as_ref().and_then(session::Session::get_missing_revision).is_some();
        let is_lagging = self.session.as_ref().and_then(session::Session::get_closing_deadline).is_some();
        let lease = self.get_renewer().map_or(Time::MAX, Renewer::get_lease_duration);
        self.uplinks.check_progress(
            is_behind,
            is_lagging && self.fetches.requests.has_foreground_request(),
            lease,
            now,
        );
        self.uplinks.check_session(self.has_session(), now);
        self.uplinks.select_links(now, &mut self.actions);
        self.uplinks.sample_round_trips(now, &mut self.actions);
        self.prune_inherited_sources(now);
        self.send_reports(now);
        self.send_session_request(now);
        self.renew_lease(now);
        self.request_rules();
        self.fetches.requests.send_requests(&mut self.uplinks, now, &mut self.actions);
    }
}
