//! Counts the work of a whole agent, whose relay is the test.

use epochwall_agent_core::LISTED_STATUS_COUNT;
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_lease::{LeaseCommand, LeaseTable};
use epochwall_protocol::messages::{GrantState, *};
use epochwall_protocol::{Epoch, Revision, SessionId, compute_digest};
use epochwall_transport::Role;

use super::*;

/// Returns a whole state with `vm_count` VMs, for the session that `nonce` requested.
fn build_state(nonce: [u8; 32], vm_count: usize) -> RelayToAgent {
    let mut table = LeaseTable::new(1, Duration::from_secs(5));
    table.apply(Revision(1), &LeaseCommand::InstallSecret([1; 32]));
    let (terms, witnesses) = (table.get_session_terms(0, SessionId(2)).unwrap(), table.get_witness_view());
    let view = VmView {
        arrival: Default::default(),
        origin: Default::default(),
        modified: Revision(3),
        spec_version: Revision(3),
        tenant: "acme".parse().unwrap(),
        policies: Vec::new(),
        operator_policy_count: 0,
        identity: Default::default(),
        grants: vec![GrantView { epoch: Epoch(3), state: GrantState::Active, peer: None }],
        revocations: Default::default(),
    };
    let vms = (0..vm_count).map(|index| (format!("vm-{index}").parse().unwrap(), view.clone())).collect();
    let (session, rules) = (
        Some(SessionOffer {
            nonce,
            terms,
            witnesses,
            previous_end: Default::default(),
            may_lack_guests: Default::default(),
        }),
        RuleChanges { vms, ..Default::default() },
    );
    let kind = EffectKind::Host(Box::new(HostState { session, rules, lineage: Default::default() }));
    let effect = Arc::new(Effect { history: 1, era: 0, revision: Revision(3), kind });
    RelayToAgent::Update(vec![ChainedEffect { previous: Revision::ZERO, effect }])
}

#[tokio::test]
async fn creating_the_tables_of_new_vms_lists_no_other_vms() {
    const VM_COUNT: usize = 200;
    let directory = tempfile::tempdir().unwrap();
    let request = CertificateRequest::new(Role::Agent, "host".parse().unwrap());
    let files = Authority::create(directory.path()).unwrap().issue_files(&request, directory.path()).unwrap();
    let endpoint = Endpoint::new(&files).unwrap();
    let listener = endpoint.listen(([127, 0, 0, 1], 0).into(), SERVICES).await.unwrap();
    let config = AgentNodeConfig {
        flow_log: Default::default(),
        data_directory: directory.path().join("data"),
        runtime_directory: Some(directory.path().join("runtime")),
        failure_domain: String::new(),
        zone: None,
        seed_addresses: Vec::new(),
        datapath: DatapathConfig::default(),
        fixed_settings: String::new(),
    };
    let lock = DirectoryLock::acquire(&config.data_directory).unwrap();
    let node = AgentNode::start(&config, lock, endpoint, listener, String::new()).await.unwrap();
    node.resources.lock.flush_secrets();
    let record = std::fs::read(config.data_directory.join(lock::FILE_NAME)).unwrap();
    // The record ends with the current secret.
    let secret: &epochwall_protocol::messages::SessionSecret = record.last_chunk().unwrap();
    let state = build_state(compute_digest(secret), VM_COUNT);

    let initial_count = LISTED_STATUS_COUNT.get();
    node.update(|agent, now| agent.handle_relay_message(0, state, now));
    let listed_count = LISTED_STATUS_COUNT.get() - initial_count;
    assert_eq!(node.core.lock().tables.len(), VM_COUNT);
    assert!(listed_count <= 2 * VM_COUNT, "{listed_count} statuses were listed for {VM_COUNT} VMs");
}
