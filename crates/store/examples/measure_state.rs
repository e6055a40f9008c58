//! Times the replicated state on a scenario's entries: applying them, and writing, reading and indexing a snapshot.
//!
//! `cargo run --release -p epochwall-store --example measure_state -- --hosts 30000 --duration 40 --changes-per-second 3000`

use std::collections::{BTreeMap, HashSet};
use std::hint::black_box;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use az::Az;
use clap::Parser;
use epochwall_harness::workload::{EventKind, NamedSet, Scenario, ScenarioConfig, Vm, Workload};
use epochwall_lease::LeaseCommand;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressDelta, Digest, Id, Reference, RulePatch, RuleSet};
use epochwall_protocol::content::Difference;
use epochwall_protocol::messages::SessionRequest;
use epochwall_protocol::{Epoch, Term, compute_digest};
use epochwall_state::command::{Author, Command, Idempotency, Request};
use epochwall_state::{AuditNote, AuditScope, BatchItem, BulkEdit, Decision, PlacementOutcome, State, Tables, VmEdit};
use epochwall_store_core::{EFFECT_LOG_LIMIT_BYTES, EffectLog};

/// That of a store node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The leader logs acknowledgements at this interval, or once there are this many.
const ACKNOWLEDGEMENT_INTERVAL_MS: u64 = 500;
const ACKNOWLEDGED_CHANGE_COUNT: usize = 256;
const LARGE_POLICY_RULE_COUNT: usize = 10_000;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    scenario: ScenarioConfig,
    /// Load the production fleet, with its groups and sets, instead of the storm's. Applies no events.
    #[arg(long = "production-fleet")]
    is_production_fleet: bool,
    /// Use the region scenario instead of the storm.
    #[arg(long = "region", conflicts_with = "is_production_fleet")]
    is_region: bool,
    /// Gather the creations in the region's largest group for this long. With 0, each is an entry.
    #[arg(long, default_value_t = 200)]
    batch_interval_ms: u64,
    /// Read this many bytes before each entry, as a node's other work evicts the state from the CPU's caches.
    #[arg(long, default_value_t = 0)]
    eviction_bytes: usize,
    /// Capture a snapshot before the events, and hold it while they are applied, so that each copies what it changes first.
    #[arg(long = "during-snapshot")]
    is_during_snapshot: bool,
    /// Save the final snapshot, which `epochwall store init --from-backup` accepts.
    #[arg(long)]
    snapshot_file: Option<PathBuf>,
}

struct Benchmark {
    state: State,
    /// Set once the policies are loaded.
    effect_log: Option<EffectLog>,
    eviction_buffer: Vec<u8>,
    request_count: u64,
    last_batch: String,
    durations: BTreeMap<(&'static str, &'static str), Vec<Duration>>,
}

fn parse_id(text: &str) -> Id {
    text.parse().expect("the id is valid")
}

fn create_edit(tenant: &Id, policies: &[Id], addresses: &[IpNet]) -> VmEdit {
    let (tenant, policies, addresses) = (Some(tenant.clone()), Some(policies.to_vec()), Some(addresses.to_vec()));
    VmEdit { can_create: true, tenant, policies, addresses, ..VmEdit::default() }
}

impl Benchmark {
    /// Adds what the API adds to a client's command. The leader's own have none of it.
    fn build_request(&mut self, command: Command) -> Request {
        use Command::{Acknowledge, OpenSession, RecordPlacements, RetireGrant, WriteVms};
        let scope = match &command {
            Acknowledge { .. } | OpenSession { .. } | RecordPlacements(_) | RetireGrant { .. } | WriteVms(_) => {
                return command.into();
            }
            _ => match command.get_dependency_id() {
                Some(id) => id.get_owner().map_or(AuditScope::Cluster, |owner| AuditScope::Tenant(parse_id(owner))),
                None if matches!(command, Command::BulkLoad { .. }) => return command.into(),
                None => AuditScope::Vm,
            },
        };
        self.request_count += 1;
        let key =
            u128::from_le_bytes(*compute_digest(&self.request_count.to_le_bytes()).first_chunk().expect("32 bytes"));
        let is_tenant = matches!(command, Command::PatchPolicy { .. });
        let (method, path, body) = ("PATCH".to_owned(), "x".repeat(32), "x".repeat(160));
        Request {
            author: Some(Author { name: parse_id("token"), is_tenant, unix_time_ms: self.request_count }),
            idempotency: Some(Idempotency { key, fingerprint: 0 }),
            audit: Some(Box::new(AuditNote {
                scope,
                method,
                path,
                body,
                body_size_bytes: 160,
                user: Default::default(),
            })),
            ..command.into()
        }
    }

    /// Times decoding `command` as a request, and applying it.
    fn apply_command(&mut self, label: &'static str, command: Command) -> anyhow::Result<()> {
        let entry = self.build_request(command).encode();
        black_box(self.eviction_buffer.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
        let start = Instant::now();
        let (result, effects) = self.state.apply(Term(1), Some(Request::decode(&entry)?));
        self.durations.entry((label, "")).or_default().push(start.elapsed());
        if let Some(effect_log) = &mut self.effect_log {
            let start = Instant::now();
            effect_log.record_entry(&self.state, &effects, Vec::new);
            self.durations.entry((label, ": effects")).or_default().push(start.elapsed());
            if let Some(entry) = effect_log.find_entry(self.state.revision).filter(|_| effects.item_results.len() > 1) {
                let counts =
                    (effects.changed.len(), entry.effects.len(), entry.count_hosts(), entry.omitted_hosts.len());
                self.last_batch = format!("groups, effects, hosts and omitted hosts of the last batch: {counts:?}");
            }
        }
        Ok(effects.item_results.into_iter().chain([result]).try_for_each(|result| result.map(drop))?)
    }

    fn load_fleet(&mut self, workload: &Workload) -> anyhow::Result<()> {
        for host in &workload.hosts {
            let (failure_domain, handoff_address) = (host.rack.clone(), "192.0.2.1:7402".to_owned());
            let request = SessionRequest {
                nonce: [0; 32],
                abandoned_secrets: vec![],
                failure_domain,
                handoff_address,
                feature_level: Default::default(),
                description: Default::default(),
            };
            self.apply_command("open a session", Command::OpenSession { host: host.id.clone(), request })?;
        }
        self.apply_command("install the secret", Command::Lease(LeaseCommand::InstallSecret([1; 32])))?;
        for NamedSet { id, addresses } in workload.address_sets.iter().cloned() {
            self.apply_command("load a set", Command::PutAddressSet { id, addresses })?;
        }
        // The policies that others name have no rules.
        let mut policies = Vec::from_iter(&workload.policies);
        policies.sort_by_key(|policy| !policy.rules.is_empty());
        for policies in policies.chunks(100) {
            let policies = policies.iter().map(|policy| (policy.id.clone(), policy.rules.clone())).collect();
            self.apply_command("load 100 policies", Command::BulkLoad { policies, vms: Vec::new() })?;
        }
        if !workload.fleet_policies.is_empty() {
            self.apply_command(
                "set fleet policies",
                Command::SetFleetPolicies { policies: workload.fleet_policies.clone() },
            )?;
        }
        // As the fleet benchmark does: the members of groups first, and then all VMs with their hosts.
        let is_member = |vm: &&Vm| {
            let is_named = |id: &Id| self.state.list_referrers(&Reference::Group(id.clone())).next().is_some();
            vm.policies.iter().any(is_named)
        };
        let (members, mut vms) = (Vec::from_iter(workload.vms.iter().filter(is_member)), Vec::from_iter(&workload.vms));
        vms.sort_by_cached_key(|vm| compute_digest(vm.host.as_str().as_bytes()));
        self.effect_log = Some(EffectLog::new(&self.state, EFFECT_LOG_LIMIT_BYTES));
        for (label, vms, has_hosts) in [("load 5,000 members", members, false), ("place 5,000 VMs", vms, true)] {
            for vms in vms.chunks(5000) {
                let create_item = |Vm { id, tenant, host, policies, addresses }: &Vm| {
                    (id.clone(), create_edit(tenant, policies, addresses), has_hosts.then(|| host.clone()))
                };
                let vms = vms.iter().copied().map(create_item).collect();
                self.apply_command(label, Command::EditBulk(BulkEdit { vms, ..BulkEdit::default() }))?;
                let acknowledgement = Command::Acknowledge { through: self.state.revision, except: Vec::new() };
                self.apply_command("acknowledge a load", acknowledgement)?;
            }
        }
        Ok(())
    }

    fn apply_events(&mut self, workload: &Workload, batch_interval_ms: u64) -> anyhow::Result<()> {
        let large_policies = workload.policies.iter().filter(|policy| policy.rules.len() >= LARGE_POLICY_RULE_COUNT);
        let large_policies: HashSet<_> = large_policies.map(|policy| &policy.id).collect();
        let (mut acknowledged_at_ms, mut batched_at_ms, mut batch) = (0, 0, Vec::new());
        for event in &workload.events {
            if event.time_ms >= acknowledged_at_ms + ACKNOWLEDGEMENT_INTERVAL_MS
                || self.state.unacknowledged.len() >= ACKNOWLEDGED_CHANGE_COUNT
            {
                acknowledged_at_ms = event.time_ms;
                self.acknowledge_changes()?;
            }
            if event.time_ms >= batched_at_ms + batch_interval_ms && !batch.is_empty() {
                batched_at_ms = event.time_ms;
                self.create_batch(std::mem::take(&mut batch))?;
            }
            let (id, patch) = match &event.kind {
                EventKind::AddRules { policy, rules } => {
                    (policy.clone(), RulePatch { add: RuleSet::from_rules(rules.clone())?, remove: Vec::new() })
                }
                EventKind::RemoveRules { policy, rule_ids } => {
                    (policy.clone(), RulePatch { add: RuleSet::default(), remove: rule_ids.clone() })
                }
                EventKind::CreateVm { vm, tenant, host, policies, addresses } => {
                    let edit = Box::new(create_edit(tenant, policies, addresses));
                    let creation = Command::EditVm { id: vm.clone(), edit, tenant: None };
                    let placement =
                        Command::PlaceVm { id: vm.clone(), host: host.clone(), expected_epoch: Epoch::ZERO };
                    match event.label.as_str() {
                        "create_group_vm" if batch_interval_ms > 0 => batch.push((creation, placement)),
                        label => {
                            self.apply_command(
                                if label == "create_vm" { "creation" } else { "creation, large group" },
                                creation,
                            )?;
                            self.apply_command("placement", placement)?;
                        }
                    }
                    continue;
                }
                kind => {
                    self.apply_other_event(kind)?;
                    continue;
                }
            };
            let label = match event.label.as_str() {
                "wide" => "wide patch",
                _ if large_policies.contains(&id) => "patch, 10,000+ rules",
                _ => "patch",
            };
            self.apply_command(label, Command::PatchPolicy { id, patch })?;
        }
        Ok(())
    }

    fn acknowledge_changes(&mut self) -> anyhow::Result<()> {
        let placements = self.state.placement_outcomes.pending.keys();
        let outcomes = placements.map(|&revision| (revision, PlacementOutcome::Ready)).collect();
        self.apply_command("record placements", Command::RecordPlacements(outcomes))?;
        self.apply_command("acknowledge", Command::Acknowledge { through: self.state.revision, except: Vec::new() })
    }

    /// Each of `commands` creates a VM, and places it.
    fn create_batch(&mut self, commands: Vec<(Command, Command)>) -> anyhow::Result<()> {
        let (creations, placements): (Vec<_>, Vec<_>) = commands.into_iter().unzip();
        let items = creations.into_iter().filter_map(|command| BatchItem::from_request(self.build_request(command)));
        let batch = Command::WriteVms(items.collect());
        self.apply_command("batch of creations", batch)?;
        placements.into_iter().try_for_each(|command| self.apply_command("placement", command))
    }

    fn apply_other_event(&mut self, kind: &EventKind) -> anyhow::Result<()> {
        match kind {
            EventKind::Migrate { vm, target_host, .. } => self.migrate_vm(vm, target_host),
            EventKind::PatchAddressSet { set, add, remove } => {
                let patch = AddressDelta { removed: remove.clone(), added: add.clone() };
                let label = if patch.is_patchable() { "patch of a set" } else { "refresh of a set" };
                self.apply_command(label, Command::PatchAddressSet { id: set.clone(), patch })
            }
            EventKind::DeleteVm { vm } => {
                let epoch = self.state.vms[vm].latest_epoch;
                self.apply_command("deletion", Command::DeleteVm { id: vm.clone() })?;
                self.apply_command("retirement", Command::RetireGrant { vm: vm.clone(), epoch, handoff: None })
            }
            other => anyhow::bail!("the scenario has an unexpected event: {other:?}"),
        }
    }

    fn migrate_vm(&mut self, id: &Id, target: &Id) -> anyhow::Result<()> {
        let (source_epoch, epoch) = (self.state.vms[id].latest_epoch, Epoch::from_revision(self.state.revision + 1));
        self.apply_command("migration step", Command::PrepareMigration { id: id.clone(), target: target.clone() })?;
        let cutover = Command::FinishMigration { id: id.clone(), epoch, decision: Decision::Cutover };
        self.apply_command("migration step", cutover)?;
        self.apply_command("retirement", Command::RetireGrant { vm: id.clone(), epoch: source_epoch, handoff: None })
    }
}

fn time_step<T>(label: &str, step: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = step();
    println!("{label:<22} {:>9.3} s", start.elapsed().as_secs_f64());
    result
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let workload = match options.is_production_fleet {
        true => Workload { events: Vec::new(), ..Scenario::Production.generate_workload(&options.scenario)? },
        false if options.is_region => Scenario::Region.generate_workload(&options.scenario)?,
        false => Scenario::Storm.generate_workload(&options.scenario)?,
    };
    let state = Tables::new(1, Duration::from_secs(5)).into();
    let mut benchmark = Benchmark {
        state,
        eviction_buffer: Vec::new(),
        request_count: 0,
        effect_log: None,
        last_batch: String::new(),
        durations: BTreeMap::new(),
    };
    time_step("load", || benchmark.load_fleet(&workload))?;
    benchmark.eviction_buffer = vec![1; options.eviction_bytes];
    let captured = options.is_during_snapshot.then(|| time_step("capture", || Tables::clone(&benchmark.state)));
    time_step("events", || benchmark.apply_events(&workload, options.batch_interval_ms))?;
    drop(captured);
    println!("{}", benchmark.last_batch);
    println!("{:<32} {:>9} {:>9} {:>9} {:>9} {:>9}", "entry, in µs", "count", "mean", "p50", "p99", "max");
    for ((entry, step), durations) in &mut benchmark.durations {
        let label = format!("{entry}{step}");
        durations.sort_unstable();
        let mean = durations.iter().sum::<Duration>() / durations.len().az::<u32>();
        let [p50, p99, max] = [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        let cells = [mean, p50, p99, max].map(|duration| format!("{:>9.1}", duration.as_secs_f64() * 1e6));
        println!("{label:<32} {:>9} {}", durations.len(), cells.join(" "));
    }

    let mut snapshot = Vec::new();
    benchmark.state.write_snapshot(&mut snapshot)?;
    println!("snapshot of {} bytes, SHA-256 {}", snapshot.len(), Digest(compute_digest(&snapshot)));
    options.snapshot_file.iter().try_for_each(|path| std::fs::write(path, &snapshot))?;
    time_step("write", || benchmark.state.write_snapshot(&mut std::io::sink()))?;
    let tables = time_step("read", || Tables::read_snapshot(&mut snapshot.as_slice()))?;
    let state = time_step("index", || State::from(tables));
    time_step("clone", || state.clone());
    Ok(())
}
