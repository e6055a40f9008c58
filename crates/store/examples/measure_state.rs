//! Times the replicated state on the storm's entries: applying them, and writing, reading and indexing a snapshot.
//!
//! `cargo run --release -p epochwall-store --example measure_state -- --hosts 30000 --duration 40 --changes-per-second 3000`

use std::collections::{BTreeMap, HashSet};
use std::hint::black_box;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use az::Az;
use clap::Parser;
use epochwall_harness::workload::{EventKind, NamedSet, Scenario, ScenarioConfig, Workload};
use epochwall_policy::{Digest, Id, NicIdentity, RulePatch, RuleSet};
use epochwall_protocol::messages::{SessionRequest, VmSpec};
use epochwall_protocol::{Epoch, Term, compute_digest};
use epochwall_state::command::{Author, BulkVm, Command, Idempotency, Request};
use epochwall_state::{Decision, State, Tables};

/// The leader logs acknowledgements at this interval.
const ACKNOWLEDGEMENT_INTERVAL_MS: u64 = 500;
const LARGE_POLICY_RULE_COUNT: usize = 10_000;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    scenario: ScenarioConfig,
    /// Load the production fleet, with its groups and sets, instead of the storm's. Applies no events.
    #[arg(long = "production-fleet")]
    is_production_fleet: bool,
    /// Read this many bytes before each entry, as a node's other work evicts the state from the CPU's caches.
    #[arg(long, default_value_t = 0)]
    eviction_bytes: usize,
    /// Save the final snapshot, which `epochwall store init --from-backup` accepts.
    #[arg(long)]
    snapshot_file: Option<PathBuf>,
}

struct Benchmark {
    state: State,
    eviction_buffer: Vec<u8>,
    durations: BTreeMap<&'static str, Vec<Duration>>,
}

impl Benchmark {
    /// Times decoding `command` as a request, and applying it.
    fn apply_command(&mut self, label: &'static str, command: Command) -> anyhow::Result<()> {
        let key = u128::from_le_bytes(compute_digest(&self.state.revision.0.to_le_bytes())[..16].try_into()?);
        let is_tenant = matches!(command, Command::PatchPolicy { .. });
        let author = Author { name: "tenant-token".parse()?, is_tenant, unix_time_ms: self.state.revision.0 };
        let idempotency = Some(Idempotency { key, fingerprint: 0 });
        let entry = Request { author: Some(author), idempotency, ..command.into() }.encode();
        black_box(self.eviction_buffer.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
        let start = Instant::now();
        let (result, _) = self.state.apply(Term(1), Some(Request::decode(&entry)?));
        self.durations.entry(label).or_default().push(start.elapsed());
        Ok(result.map(drop)?)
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
            };
            self.apply_command("open a session", Command::OpenSession { host: host.id.clone(), request })?;
        }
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
        for vms in workload.vms.chunks(5000) {
            let vms = vms.iter().map(|vm| {
                let (tenant, policies) = (vm.tenant.clone(), vm.policies.clone());
                let identity = NicIdentity { addresses: vm.addresses.clone(), ..NicIdentity::default() }.into();
                let spec = VmSpec { tenant, operator_policies: Vec::new(), policies, identity };
                BulkVm { id: vm.id.clone(), spec, host: Some(vm.host.clone()) }
            });
            self.apply_command("load 5,000 VMs", Command::BulkLoad { policies: Vec::new(), vms: vms.collect() })?;
        }
        Ok(())
    }

    fn apply_events(&mut self, workload: &Workload) -> anyhow::Result<()> {
        let large_policies = workload.policies.iter().filter(|policy| policy.rules.len() >= LARGE_POLICY_RULE_COUNT);
        let large_policies: HashSet<_> = large_policies.map(|policy| &policy.id).collect();
        let mut acknowledged_at_ms = 0;
        for event in &workload.events {
            if event.time_ms >= acknowledged_at_ms + ACKNOWLEDGEMENT_INTERVAL_MS {
                acknowledged_at_ms = event.time_ms;
                let through = self.state.revision;
                self.apply_command("acknowledge", Command::Acknowledge { through, except: Vec::new() })?;
            }
            let (id, patch) = match &event.kind {
                EventKind::AddRules { policy, rules } => {
                    (policy.clone(), RulePatch { add: RuleSet::from_rules(rules.clone())?, remove: Vec::new() })
                }
                EventKind::RemoveRules { policy, rule_ids } => {
                    (policy.clone(), RulePatch { add: RuleSet::default(), remove: rule_ids.clone() })
                }
                EventKind::Migrate { vm, target_host, .. } => {
                    self.migrate_vm(vm, target_host)?;
                    continue;
                }
                other => anyhow::bail!("the storm has an unexpected event: {other:?}"),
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

    fn migrate_vm(&mut self, id: &Id, target: &Id) -> anyhow::Result<()> {
        let (source_epoch, epoch) = (self.state.vms[id].latest_epoch, self.state.revision + 1);
        [
            Command::PrepareMigration { id: id.clone(), target: target.clone() },
            Command::FinishMigration {
                id: id.clone(),
                epoch: Epoch::from_revision(epoch),
                decision: Decision::Cutover,
            },
            Command::RetireGrant { vm: id.clone(), epoch: source_epoch, handoff: None },
        ]
        .into_iter()
        .try_for_each(|command| self.apply_command("migration step", command))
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
        false => Scenario::Storm.generate_workload(&options.scenario)?,
    };
    let state = Tables::new(1, Duration::from_secs(5)).into();
    let mut benchmark = Benchmark { state, eviction_buffer: Vec::new(), durations: BTreeMap::new() };
    benchmark.load_fleet(&workload)?;
    benchmark.eviction_buffer = vec![1; options.eviction_bytes];
    benchmark.apply_events(&workload)?;
    println!("{:<22} {:>9} {:>9} {:>9} {:>9} {:>9}", "entry, in µs", "count", "mean", "p50", "p99", "max");
    for (label, durations) in &mut benchmark.durations {
        durations.sort_unstable();
        let mean = durations.iter().sum::<Duration>() / durations.len().az::<u32>();
        let [p50, p99, max] = [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        let cells = [mean, p50, p99, max].map(|duration| format!("{:>9.1}", duration.as_secs_f64() * 1e6));
        println!("{label:<22} {:>9} {}", durations.len(), cells.join(" "));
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
