//! A state with three hosts, two policies and one placed VM, and shorthands for commands.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Direction, Id, Reference, Rule, RuleSet, VmIdentity};
use epochwall_protocol::feature_level::{FEATURE_LEVEL, FeatureLevel, LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::{GrantState, SessionRequest, VmSpec};
use epochwall_protocol::{Epoch, HostIndex, Term, compute_digest};
use epochwall_state::command::{Command, Outcome, Refusal, Request};
use epochwall_state::{Decision, State, Tables};

pub const TERM: Term = Term(1);
pub const HOSTS: [&str; 3] = ["host-0", "host-1", "host-2"];

pub fn parse_id(text: &str) -> Id {
    text.parse().unwrap()
}

fn build_rule(priority: u32) -> Rule {
    Rule::new(parse_id(&format!("rule-{priority}")), priority, Direction::Ingress, Action::Allow)
}

/// Returns one rule for each of `priorities`.
pub fn build_rules(priorities: impl IntoIterator<Item = u32>) -> RuleSet {
    RuleSet::from_rules(priorities.into_iter().map(build_rule).collect()).unwrap()
}

pub fn build_spec(policies: &[&str]) -> VmSpec {
    let policies = policies.iter().copied().map(parse_id).collect();
    VmSpec { tenant: parse_id("acme"), operator_policies: Vec::new(), policies, identity: VmIdentity::default() }
}

pub fn build_address(number: usize) -> IpNet {
    IpNet::V4(Ipv4Addr::from((10 << 24) + u32::try_from(number).unwrap()).into())
}

pub fn build_member_spec(policies: &[&str], addresses: impl IntoIterator<Item = usize>) -> VmSpec {
    let mut spec = build_spec(policies);
    spec.identity.primary_nic.addresses = addresses.into_iter().map(build_address).collect();
    spec
}

pub fn reference_set(id: &str) -> Reference {
    Reference::Set(parse_id(id))
}

pub fn reference_group(policy: &str) -> Reference {
    Reference::Group(parse_id(policy))
}

/// Gives the policy one rule for each of `references`.
pub fn put_referrer(id: &str, references: impl IntoIterator<Item = Reference>) -> Command {
    let rules = (0..).zip(references).map(|(n, reference)| Rule { source_reference: Some(reference), ..build_rule(n) });
    Command::PutPolicy { id: parse_id(id), rules: RuleSet::from_rules(rules.collect()).unwrap() }
}

pub fn put_set(id: &str, addresses: impl IntoIterator<Item = usize>) -> Command {
    Command::PutAddressSet { id: parse_id(id), addresses: addresses.into_iter().map(build_address).collect() }
}

pub fn set_fleet_policies(policies: &[&str]) -> Command {
    Command::SetFleetPolicies { policies: policies.iter().copied().map(parse_id).collect() }
}

pub fn put_policy(id: &str, priorities: impl IntoIterator<Item = u32>) -> Command {
    Command::PutPolicy { id: parse_id(id), rules: build_rules(priorities) }
}

pub fn put_vm(id: &str, policies: &[&str]) -> Command {
    Command::PutVm { id: parse_id(id), spec: build_spec(policies) }
}

pub fn delete_vm(id: &str) -> Command {
    Command::DeleteVm { id: parse_id(id) }
}

pub fn place_vm(id: &str, host: usize, expected_epoch: Epoch) -> Command {
    Command::PlaceVm { id: parse_id(id), host: parse_id(HOSTS[host]), expected_epoch }
}

pub fn prepare_migration(id: &str, target: usize) -> Command {
    Command::PrepareMigration { id: parse_id(id), target: parse_id(HOSTS[target]) }
}

pub fn finish_migration(id: &str, epoch: Epoch, decision: Decision) -> Command {
    Command::FinishMigration { id: parse_id(id), epoch, decision }
}

pub fn retire_grant(vm: &str, epoch: Epoch) -> Command {
    Command::RetireGrant { vm: parse_id(vm), epoch, handoff: None }
}

/// Each secret is one byte, repeated.
pub fn open_session(host: usize, secret: u8, abandoned_secrets: &[u8]) -> Command {
    let request = SessionRequest {
        nonce: compute_digest(&[secret; 16]),
        abandoned_secrets: abandoned_secrets.iter().map(|&byte| [byte; 16]).collect(),
        failure_domain: "rack-1".to_owned(),
        handoff_address: format!("{}:7400", HOSTS[host]),
        feature_level: Default::default(),
        description: Default::default(),
    };
    Command::OpenSession { host: parse_id(HOSTS[host]), request }
}

pub fn encode_snapshot(tables: &Tables) -> Vec<u8> {
    let mut bytes = Vec::new();
    tables.write_snapshot(&mut bytes).unwrap();
    bytes
}

/// Panics unless `actual` equals the file `golden/<file_name>`, whose name holds the format's version.
pub fn assert_golden(file_name: &str, actual: &[u8]) {
    let golden_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/integration/golden");
    if std::fs::read(golden_directory.join(file_name)).ok().as_deref() != Some(actual) {
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(file_name);
        std::fs::write(&path, actual).unwrap();
        panic!("the encoding differs from golden/{file_name}, so it needs a new version; see {}", path.display());
    }
}

/// Panics unless the tables differ in nothing but the revision, the term and the recorded refusals.
pub fn assert_unchanged(before: &Tables, after: &Tables) {
    let mut expected = before.clone();
    expected.lineage.record_term(TERM, before.revision);
    if expected.lineage.get_term() != after.lineage.get_term() {
        let mut state = State::from(before.clone());
        let _ = state.apply(TERM, None);
        expected = Tables::clone(&state);
    }
    expected.revision = after.revision;
    expected.refused_requests = after.refused_requests.clone();
    assert!(encode_snapshot(&expected) == encode_snapshot(after), "{before:?} changed to {after:?}");
}

pub fn lower_to_level_3(state: State) -> State {
    let mut tables = Tables::clone(&state);
    tables.feature_level = LEVEL_3;
    tables.into()
}

pub struct Fixture {
    pub state: State,
    /// The epoch at which `vm` is active on host 0.
    pub first_epoch: Epoch,
}

impl Fixture {
    /// Each host's session has the secret 0. `vm` has the policy `acme.web`, and `acme.db` is unattached.
    pub fn new() -> Self {
        Self::with_level(FEATURE_LEVEL)
    }

    pub fn with_level(feature_level: FeatureLevel) -> Self {
        let mut tables = Tables::new(1, Duration::from_secs(5));
        tables.feature_level = feature_level;
        if feature_level >= LEVEL_4 {
            // The first entry then makes no stride, and has revision 1.
            tables.lineage.record_last_term(TERM);
        }
        let mut fixture = Self { state: tables.into(), first_epoch: Epoch::ZERO };
        for host in 0..HOSTS.len() {
            fixture.accept(open_session(host, 0, &[]));
        }
        fixture.accept(put_policy("acme.web", [1]));
        fixture.accept(put_policy("acme.db", [2]));
        fixture.accept(put_vm("vm", &["acme.web"]));
        fixture.first_epoch = fixture.accept(place_vm("vm", 0, Epoch::ZERO)).epoch.unwrap();
        fixture.accept(Command::Acknowledge { through: fixture.state.revision, except: Vec::new() });
        fixture
    }

    #[track_caller]
    pub fn accept(&mut self, request: impl Into<Request>) -> Outcome {
        self.state.apply(TERM, Some(request.into())).0.unwrap()
    }

    /// Also asserts that the request changes nothing.
    #[track_caller]
    pub fn refuse(&mut self, request: impl Into<Request>) -> Refusal {
        let before = Tables::clone(&self.state);
        let refusal = self.state.apply(TERM, Some(request.into())).0.unwrap_err();
        assert_unchanged(&before, &self.state);
        refusal
    }

    pub fn expire_session(&mut self, host: HostIndex) {
        let sessions = vec![(host, self.state.get_session_id(host).unwrap())];
        self.accept(Command::ExpireSessions { term: TERM, sessions });
    }

    /// Stages `vm` on `target`, and returns the staged epoch.
    pub fn stage(&mut self, target: usize) -> Epoch {
        self.accept(prepare_migration("vm", target)).epoch.unwrap()
    }

    pub fn list_grants(&self) -> Vec<(HostIndex, Epoch, GrantState)> {
        self.state.vms["vm"].grants.iter().map(|grant| (grant.host, grant.epoch, grant.state)).collect()
    }
}
