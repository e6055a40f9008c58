//! The commands for witness slots.

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use crate::client::fixture::{TestCluster, assert_contains, wait_until};
use crate::history::{STORES, power_off, wait_for_suspension};

fn start_cluster() -> TestCluster {
    TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(1000))
}

fn get_slots(cluster: &TestCluster) -> Value {
    cluster.get_operator().get("/v1/cluster")["lease"]["witness_slots"].clone()
}

fn wait_for_refusal(cluster: &TestCluster, text: &str) {
    wait_until(&format!("a refusal says {text:?}"), || {
        get_slots(cluster)["refused_witnesses"].to_string().contains(text)
    });
}

#[test]
fn a_witness_on_another_machine_is_refused_until_its_slot_is_released() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    let path = "POST /v1/cluster/witness-slots/witness-0/replace";
    let first_registration = json!({"registration": get_slots(&cluster)["slots"][0]["registration"]});
    operator.send(path, first_registration.clone()).expect_problem(409, "is running");
    operator.send("POST /v1/cluster/witness-slots/other/replace", first_registration.clone()).expect(404);
    cluster.kill_node("witness-0").unwrap();
    std::fs::remove_file(cluster.get_manifest().ca_file.with_file_name("witness-0.pem.machine")).unwrap();
    cluster.restart_node("witness-0", RestartDisk::Current).unwrap();
    wait_for_refusal(&cluster, "registered on another machine");
    operator.run("cluster status").expect(0, "cluster replace-witness witness-0 --confirm-stopped");
    let log_file = &cluster.get_manifest().find_node("witness-0").unwrap().log_file;
    wait_until("the witness logs the reason", || {
        std::fs::read_to_string(log_file).unwrap().contains("another machine")
    });

    operator.run("cluster replace-witness witness-0").expect(2, "--confirm-stopped");
    operator.run("cluster replace-witness witness-0 --confirm-stopped").expect(0, "can register");
    operator.run("audit list --resource cluster/witness-slots").expect(0, "/replace");
    wait_until("the successor is registered", || {
        get_slots(&cluster)["slots"][0]["registration"] != first_registration["registration"]
    });
    assert_eq!(get_slots(&cluster)["refused_witnesses"], json!([]));
    cluster.kill_node("witness-0").unwrap();
    wait_until("the late retry is refused for its registration", || {
        operator.send(path, first_registration.clone()).expect(409)["type"]
            .to_string()
            .contains("registration-mismatch")
    });
}

#[test]
fn a_late_fence_does_not_cover_a_member_that_has_registered_since() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    let get_set = || {
        let sets = operator.get("/v1/cluster")["lease"]["witness_sets"].clone();
        sets.as_array().unwrap().iter().find(|set| set["kind"] == "dedicated").cloned().unwrap()
    };
    let set = get_set();
    cluster.kill_node("witness-0").unwrap();
    cluster.restart_node("witness-0", RestartDisk::Current).unwrap();
    wait_until("witness-0 has registered again", || get_set()["registration"] != set["registration"]);
    // The paused host cannot confirm the set's withdrawal, so the set stays listed.
    cluster.pause_node("host-0").unwrap();
    ["witness-0", "witness-1"].iter().for_each(|witness| cluster.kill_node(witness).unwrap());
    let path = format!("POST /v1/cluster/witness-sets/{}/fence", set["id"]);
    wait_until("the late fence is refused for its registration", || {
        let problem = operator.send(&path, json!({"registration": set["registration"]})).expect(409);
        problem["type"].to_string().contains("registration-mismatch")
    });
}

#[test]
fn only_the_witnesses_of_changed_slots_are_accepted() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    let slots = get_slots(&cluster);
    assert_eq!(slots["state"], "fixed");
    let format_slot = |slot: &Value| format!("{}={}", slot["id"].as_str().unwrap(), slot["address"].as_str().unwrap());
    let arguments = Vec::from_iter(slots["slots"].as_array().unwrap().iter().map(format_slot));
    let set_witnesses =
        |arguments: &str| operator.run(&format!("cluster set-witnesses {arguments} --confirm-images-destroyed"));
    operator.run("cluster set-witnesses --none").expect(2, "--confirm-images-destroyed");
    let unconfirmed = json!({"slots": [], "are_old_images_destroyed": false});
    operator.send("PUT /v1/cluster/witness-slots", unconfirmed).expect_problem(400, "destroy every image");
    assert_contains(&set_witnesses(&arguments[..2].join(" ")).stderr, "a cluster has 0, 3 or 5");

    set_witnesses("--none").expect(0, "witness slots");
    wait_for_refusal(&cluster, "witness-2 has no witness slot");
    let list_witnesses = || operator.get("/v1/cluster")["lease"]["witnesses"].clone();
    wait_until("hosts renew at the store node", || list_witnesses() == json!(["store-0"]));
    set_witnesses(&arguments.join(" ")).expect(0, "witness-0,witness-1,witness-2");
    wait_until("the witnesses form a set", || list_witnesses() == json!(["witness-0", "witness-1", "witness-2"]));
}

#[test]
fn a_restore_takes_the_slots_of_its_source_unless_others_are_named() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    operator.run("cluster backup backup").expect(0, "wrote");
    cluster.kill_node("store-0").unwrap();
    let node = cluster.get_manifest().find_node("store-0").unwrap();
    let restore = |directory: &str, flags: &str| {
        let voter = format!("--id store-0 --voter store-0={}:{}", node.machine, node.port);
        let files = format!("--data-directory {directory} --token-file {directory}.token --from-backup backup");
        operator.run(&format!("store init {files} {voter} {flags}"))
    };
    let list_ids = |directory: &str| {
        let tables = epochwall_store::read_stopped_node(&cluster.get_directory().join(directory), false).unwrap();
        Vec::from_iter(tables.leases.get_slot_state().get_slots().unwrap().iter().map(|slot| slot.id.to_string()))
    };
    restore("same", "").expect(0, "Created history");
    assert_eq!(list_ids("same"), ["witness-0", "witness-1", "witness-2"]);
    restore("other", "--witness a=a.invalid:1 --witness b=b.invalid:1 --witness c=c.invalid:1")
        .expect(0, "Created history");
    assert_eq!(list_ids("other"), ["a", "b", "c"]);
    assert_contains(&restore("invalid", "--witness a=a.invalid:1").stderr, "a cluster has 0, 3 or 5");
}

#[test]
fn a_recovery_with_open_slots_needs_the_attestation_that_other_images_are_destroyed() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let operator = cluster.get_operator().with_store("store-0");
    // The change stays pending, because a voter lacks it.
    cluster.stop_node("store-2").unwrap();
    operator.run("cluster set-witnesses --none --confirm-images-destroyed").expect(0, "witness slots");
    power_off(&cluster, &STORES[..2]);
    cluster.clear_runtime_directory("store-2").unwrap();
    STORES.iter().for_each(|store| cluster.restart_node(store, RestartDisk::Current).unwrap());
    let suspension = wait_for_suspension(&cluster, "slots were fixed");
    let command = suspension.split('`').find_map(|part| part.strip_prefix("epochwall ")).unwrap();
    let refusal = operator.run(&command.replace(" --confirm-images-destroyed", ""));
    assert_contains(&refusal.stderr, "are_old_images_destroyed is false");
    operator.run(command).expect(0, "fenced");
}
