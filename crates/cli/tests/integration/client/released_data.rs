//! A data directory and a backup that commit 6bbaf7d wrote open whole.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use epochwall_state::Tables;
use serde_json::Value;

use super::fixture::{TestCluster, approve_tokens, wait_until};

fn get_data_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/6bbaf7d").join(name)
}

fn read_expected() -> Value {
    serde_json::from_slice(&fs::read(get_data_path("expected.json")).unwrap()).unwrap()
}

/// Returns a cluster whose only node was restarted on the data that `fill_directory` wrote.
fn start_on_data(fill_directory: impl FnOnce(&TestCluster, &Path)) -> TestCluster {
    // A dedicated witness would outlive the first cluster, and prove that the data lacks its history.
    let mut config = ClusterConfig::new(1, 0, 0);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    cluster.kill_node("store-0").unwrap();
    cluster.clear_runtime_directory("store-0").unwrap();
    let directory = &cluster.get_manifest().find_node("store-0").unwrap().data_directory;
    fs::remove_dir_all(directory).unwrap();
    fs::create_dir(directory).unwrap();
    fill_directory(&cluster, directory);
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    let probe = || cluster.get_operator().run("token whoami --timeout-ms 1000");
    wait_until("the node has replaced the first cluster's tokens", || probe().stderr.contains("unknown or revoked"));
    cluster
}

/// Panics unless `actual` has every field of `expected`, apart from `ignored_fields`, with the same value.
fn assert_includes(actual: &Value, expected: &Value, ignored_fields: &[&str], path: &str) {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            for (name, value) in fields.iter().filter(|(name, _)| !ignored_fields.contains(&name.as_str())) {
                assert_includes(&actual[name], value, ignored_fields, &format!("{path}.{name}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual.iter().zip(expected).for_each(|(left, right)| assert_includes(left, right, ignored_fields, path));
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Compares the API's responses with those of 6bbaf7d, and returns the revision of a repeat of its idempotent request.
fn check_responses(cluster: &TestCluster, expected: &Value, ignored_vm_fields: &[&str]) -> Value {
    let (mut operator, mut tenant) = (cluster.get_operator(), cluster.get_operator());
    operator.token = expected["operator_token"].as_str().unwrap().to_owned();
    tenant.token = expected["tenant_token"].as_str().unwrap().to_owned();
    for (path, response) in expected["responses"].as_object().unwrap() {
        assert_includes(&operator.get(path), response, if path == "/v1/vms" { ignored_vm_fields } else { &[] }, path);
    }
    let version = tenant.get("/v1/policies/acme.web")["version"].clone();
    let patch = &expected["keyed_patch"];
    let repeating = tenant.with_header("idempotency-key", patch["key"].as_str().unwrap());
    let body = patch["body"].as_str().unwrap().into();
    let change = repeating.send_bytes("PATCH /v1/policies/acme.web?wait=false&timeout_ms=60000", body).expect(202);
    assert_eq!(tenant.get("/v1/policies/acme.web")["version"], version);
    change["revision"].clone()
}

#[test]
fn data_directory_replays_to_the_state_of_the_backup() {
    let mut expected = read_expected();
    let copy_files = |directory: &Path| {
        for (name, length) in expected["file_lengths"].as_object().unwrap() {
            fs::copy(get_data_path("store-0").join(name), directory.join(name)).unwrap();
            File::options().write(true).open(directory.join(name)).unwrap().set_len(length.as_u64().unwrap()).unwrap();
        }
    };
    let cluster = start_on_data(|_, directory| copy_files(directory));
    let mut operator = cluster.get_operator();
    operator.token = expected["operator_token"].as_str().unwrap().to_owned();
    // The store gives no backup until it is verified, which ends the hosts' sessions.
    let copy = cluster.get_directory().join("copy");
    fs::create_dir(&copy).unwrap();
    copy_files(&copy);
    let replayed = epochwall_store::read_stopped_node(&copy, false).unwrap();
    let released = Tables::read_snapshot(&mut File::open(get_data_path("backup")).unwrap()).unwrap();
    let describe = |tables: &Tables| {
        let Tables { history, leases, policies, vms, hosts, tokens, revoked_serials, quotas, .. } = tables;
        format!("{:?}", (history, leases.get_lease(), policies, vms, hosts, tokens, revoked_serials, quotas))
    };
    assert_eq!(describe(&replayed), describe(&released));
    let witnesses = released.leases.list_sets().last().unwrap();
    assert!(replayed.leases.list_sets().iter().any(|set| set.members == witnesses.members));
    assert_eq!(Value::from_iter(witnesses.members.iter().map(|witness| witness.id.as_str())), expected["witnesses"]);

    // The hosts and their witnesses are gone, so the store serves nothing else until the operator attests that. The hosts'
    // sessions then expire, and the open migration loses its source.
    let set = replayed.leases.list_sets().iter().find(|set| set.members == witnesses.members).unwrap();
    // The repeat finds the set dropped.
    for keyed in [operator.with_header("idempotency-key", "fence")].iter().cycle().take(2) {
        keyed.send(&format!("POST /v1/cluster/witness-sets/{}/fence", set.id), Value::Null).expect(200);
    }
    crate::history::attest_suspension(&operator, "from before the witness slots were fixed");
    operator.run("audit list --resource cluster/witness-sets").expect(0, "/fence");
    let vms = expected["responses"]["/v1/vms"]["items"].as_array_mut().unwrap();
    let migrating = vms.iter_mut().find(|vm| vm["id"] == "migrating").unwrap();
    migrating["host"] = Value::Null;
    migrating["epoch"] = 0.into();
    migrating["migration"]["state"] = "source_lost".into();
    assert_eq!(check_responses(&cluster, &expected, &[]), expected["keyed_patch"]["revision"]);
}

#[test]
fn backup_is_restored() {
    let cluster = start_on_data(|cluster, _| {
        fs::copy(get_data_path("backup"), cluster.get_directory().join("backup")).unwrap();
        let node = cluster.get_manifest().find_node("store-0").unwrap();
        let voter = format!("--id store-0 --voter store-0={}:{}", node.machine, node.port);
        let source = "--from-backup backup --confirm-stopped --resume-with-old-rules";
        let command = format!("store init --data-directory data/store-0 {voter} {source}");
        cluster.get_operator().run(&command).expect(1, "no answer from relay-0");
        let command = (0..3).fold(command, |command, index| format!("{command} --confirm-unreachable relay-{index}"));
        cluster.get_operator().run(&command).expect(0, "2 policies and 5 VMs");
    });
    // A restore issues new epochs and versions, and ends every session, which the open migration's source loses.
    let renewed_fields = ["epoch", "latest_epoch", "version", "last_cutover", "state", "host"];
    let expected = read_expected();
    approve_tokens(&cluster);
    let mut operator = cluster.get_operator();
    operator.token = expected["operator_token"].as_str().unwrap().to_owned();
    let restored_id = cluster.get_restored_operator().get("/v1/identity")["id"].as_str().unwrap().to_owned();
    operator.run(&format!("token revoke {restored_id}")).expect(0, "revoked");
    crate::history::attest_suspension(&operator, "waits for hosts");
    check_responses(&cluster, &expected, &renewed_fields);
    let command = format!("vm get moved --json --token {}", expected["tenant_token"].as_str().unwrap());
    assert_eq!(cluster.get_operator().run(&command).expect_json()["host"], "host-1");
}
