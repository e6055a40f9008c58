//! The commands that tenants use.

use std::fs;
use std::process::Command;

use serde_json::json;

use super::fixture::{BINARY, SHARED, assert_contains, create_rule, list_fields, run_command};

#[test]
fn explain_applies_the_ports_checks_before_the_rules() {
    SHARED.create_vm("explain", "host-1");
    let operator = SHARED.get_operator();
    operator.run("vm update explain-vm --mac 52:54:00:00:00:05 --addresses 10.0.0.5").expect(0, "enforced");
    let dhcp = "--direction egress --protocol udp --source-port 68 --destination-port 67";
    let reply = "--direction egress --source-port 80 --destination-port 50000";
    for (addresses, fields, drop_reason, expected_text) in [
        (["203.0.113.9", "10.0.0.5"], "--destination-port 80", None, "opened under earlier rules"),
        (["203.0.113.9", "10.0.0.6"], "--destination-port 80", Some("spoofed_address"), "destination is not"),
        (["10.0.0.5", "203.0.113.9"], reply, Some("no_matching_rule"), "its destination opened"),
        (["0.0.0.0", "255.255.255.255"], dhcp, None, "not a well-formed"),
        (["10.0.0.5", "203.0.113.9"], dhcp, Some("no_matching_rule"), "no rule matches"),
    ] {
        let command =
            format!("vm explain explain-vm --source {} --destination {} {fields}", addresses[0], addresses[1]);
        operator.run(&command).expect(0, expected_text);
        let explanation = operator.run(&format!("{command} --json")).expect_json();
        assert_eq!(explanation["drop_reason"], json!(drop_reason), "{command}");
        assert_eq!(explanation["verdict"], drop_reason.map_or("forward", |_| "drop"), "{command}");
    }
}

#[test]
fn policy_is_applied_explained_and_rolled_back() {
    SHARED.create_vm("apply", "host-1");
    let tenant = SHARED.create_tenant("apply");
    let write_file = |name: &str, text: &str| fs::write(SHARED.get_directory().join(name), text).unwrap();
    let probe_ports = || [22, 80, 443].map(|port| SHARED.is_forwarded("host-1", "apply-vm", port));
    let rule = "- {id: ssh, priority: 1, direction: ingress, action: allow, protocol: tcp, destination_ports: 22";
    write_file("apply.yaml", &format!("rules:\n{rule}, source: 203.0.113.0/24}}\n"));
    write_file("typo.yaml", &format!("rules:\n{rule}, sorce: 203.0.113.0/24}}\n"));
    write_file(
        "apply.csv",
        "id,priority,direction,action,protocol,destination_ports\r\nssh,1,ingress,allow,tcp,443\r\n",
    );

    let dry_run = tenant.run("policy apply apply.web apply.yaml --dry-run");
    dry_run.expect(0, "1 rule added, 0 changed, 1 removed; affects 1 VM on 1 host");
    dry_run.expect(0, "- port-80: priority 100").expect(0, "+ ssh: priority 1 ingress allow tcp from 203.0.113.0/24");
    tenant.run("policy apply apply.web typo.yaml").expect(1, "typo.yaml").expect(1, "sorce");
    assert_eq!(probe_ports(), [false, true, false]);

    let applied = tenant.run("policy apply apply.web apply.yaml --json").expect_json();
    assert_eq!(probe_ports(), [true, false, false]);
    let explanation = tenant
        .run("vm explain apply-vm --source 203.0.113.9 --destination 10.0.0.5 --destination-port 22 --json")
        .expect_json();
    let epoch = &tenant.get("/v1/vms/apply-vm")["epoch"];
    assert_eq!(
        ["verdict", "policy", "version", "epoch", "host"].map(|field| &explanation[field]),
        [&json!("drop"), &json!("apply.web"), &applied["revision"], epoch, &json!("host-1")]
    );
    assert_eq!(explanation["drop_reason"], "identity_undeclared");
    tenant
        .run("vm explain apply-vm --source 192.0.2.1 --destination 10.0.0.5 --destination-port 22")
        .expect(0, "no rule matches");
    tenant.run("vm explain apply-vm --source 192.0.2.1 --destination 10.0.0.5").expect(4, "destination_port");

    tenant.run("policy apply apply.web apply.csv").expect(0, "0 rules added, 1 changed, 0 removed");
    assert_eq!(probe_ports(), [false, false, true]);
    let rolled_back = tenant.run("policy rollback apply.web --json").expect_json();
    assert_eq!(probe_ports(), [true, false, false]);
    let history = &tenant.run("policy history apply.web --json").expect_json()["versions"];
    assert_eq!(list_fields(history, "author")[..3], ["apply"; 3]);
    assert_eq!([&history[0]["version"], &history[2]["version"]], [&rolled_back["revision"], &applied["revision"]]);
    assert!(history[0]["unix_time_ms"].as_u64() >= history[3]["unix_time_ms"].as_u64().max(Some(1)));
    tenant.send("POST /v1/policies/apply.web/rollback", json!({"version": history[3]["version"]})).expect(200);
    assert_eq!(probe_ports(), [false, true, false]);

    let exported = tenant.run("policy get apply.web --json").expect(0, "port-80").stdout.clone();
    tenant.run_with_input("policy apply apply.copy -", &exported).expect(0, "enforced");
    tenant.run("policy patch apply.copy --add apply.csv --remove port-80").expect(0, "enforced");
    tenant.run("policy get apply.copy").expect(0, "any port 443");
    tenant.run("policy list --limit 1").expect(0, "apply.copy");
    tenant.run("policy delete apply.web").expect(4, "attached");
    tenant.run("policy delete apply.copy").expect(0, "deleted");
    tenant.run("policy get apply.copy").expect(3, "does not exist");
}

#[test]
fn import_refuses_a_file_before_applying_any_policy() {
    let tenant = SHARED.create_tenant("import");
    let import_policies = |second_id: &str| {
        let policies = ["import.a", second_id].map(|id| json!({"id": id, "rules": [create_rule(80)]}));
        tenant.run_with_input("policy import -", &json!({"policies": policies}).to_string())
    };
    import_policies("import.a").expect(1, "more than once");
    import_policies("foreign.b").expect(5, "foreign.b");
    assert_eq!(tenant.get("/v1/policies")["items"], json!([]));
    import_policies("import.b").expect(0, "import.b: revision");
    assert_eq!(
        list_fields(&tenant.run("policy list --all --json").expect_json()["items"], "id"),
        ["import.a", "import.b"]
    );
}

#[test]
fn vm_is_created_migrated_and_deleted() {
    let operator = SHARED.get_operator();
    operator.send("PUT /v1/policies/life.web", json!({"rules": [create_rule(80)]})).expect(200);
    let probe_hosts = || ["host-0", "host-1", "host-2"].map(|host| SHARED.is_forwarded(host, "life-vm", 80));
    operator.run("vm create life-vm --tenant life --policies life.web --host host-9").expect(3, "host-9");
    operator.run("vm create life-vm --tenant life --policies life.web --host host-0").expect(0, "open on host-0");
    operator.run("vm create life-vm --tenant other").expect(4, "already exists");
    operator.run("vm migrate life-vm --to host-1 --prepare").expect(0, "staged on host-1");
    operator.run("vm list --migrating --tenant life").expect(0, "host-0 to host-1");
    operator.run("vm migrate life-vm --abort").expect(0, "open on its source");
    assert_eq!(probe_hosts(), [true, false, false]);
    operator.run("vm migrate life-vm --to host-1 --hook false").expect(1, "was aborted");
    operator.run("vm migrate life-vm --to host-1").expect(0, "open on host-1");
    assert_eq!(probe_hosts(), [false, true, false]);
    let epoch = &operator.run("vm get life-vm --json").expect_json()["latest_epoch"];
    operator.run(&format!("vm place life-vm --host host-2 --expected-epoch {epoch}")).expect(0, "open on host-2");
    assert_eq!(probe_hosts(), [false, false, true]);
    operator.run("vm delete life-vm").expect(0, "deleted");
    assert_eq!(probe_hosts(), [false; 3]);
}

#[test]
fn cluster_is_found_from_flags_and_offline_commands_need_none() {
    let run_without_environment = |arguments: &str| {
        let mut command = Command::new(BINARY);
        command.env_clear().current_dir(SHARED.get_directory());
        run_command(command, arguments, "")
    };
    let manifest = SHARED.get_manifest();
    fs::write(SHARED.get_directory().join("flag-token"), format!("{}\r\n", manifest.token)).unwrap();
    let flags =
        format!("--api {} --ca-file {} --token-file flag-token", manifest.api.join(","), manifest.ca_file.display());
    run_without_environment(&format!("host get host-0 {flags}")).expect(0, "live");
    run_without_environment("host list --dir .").expect(0, "host-2");
    run_without_environment("host list").expect(2, "--api");
    run_without_environment("--help").expect(0, "Exit codes");
    for shell in ["bash", "zsh", "fish"] {
        assert_contains(&run_without_environment(&format!("completions {shell}")).stdout, "evacuate");
    }
}

#[test]
fn operator_adds_changes_and_removes_additional_nics() {
    SHARED.create_vm("nics", "host-2");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("nics"));
    let update_vm = |flags: &str| operator.run(&format!("vm update nics-vm {flags}"));
    update_vm("--mac 52:54:00:00:00:01 --addresses 10.0.0.5").expect(0, "enforced");
    update_vm("--nic storage --mac 52:54:00:00:00:02").expect(0, "enforced");
    update_vm("--nic storage --addresses 10.1.0.5").expect(0, "enforced");
    update_vm("--nic transit --source-check false").expect(0, "enforced");
    let vm = tenant.get("/v1/vms/nics-vm");
    let nics = &vm["additional_nics"];
    assert_eq!(
        json!([
            vm["addresses"],
            nics[0]["mac"],
            nics[0]["addresses"],
            nics[0]["source_check"],
            nics[1]["source_check"]
        ]),
        json!([["10.0.0.5/32"], "52:54:00:00:00:02", ["10.1.0.5/32"], true, false])
    );

    let explain = "vm explain nics-vm --source 203.0.113.9 --destination 10.1.0.5 --destination-port 80 --json";
    tenant.run(explain).expect(0, "spoofed_address");
    tenant.run(&format!("{explain} --nic storage")).expect(0, "forward");

    let create_spec = |nics: serde_json::Value| json!({"tenant": "nics", "policies": [], "additional_nics": nics});
    tenant.send("PUT /v1/vms/nics-vm", create_spec(json!([]))).expect_problem(403, "additional_nics");
    let too_many: Vec<_> = (0..16).map(|index| json!({"id": format!("nic-{index}")})).collect();
    for (nics, message) in [
        (json!([{"id": "a"}, {"id": "a"}]), "twice"),
        (json!([{"id": "a", "adresses": []}]), "adresses"),
        (json!(too_many), "15"),
    ] {
        operator.send("PUT /v1/vms/nics-vm", create_spec(nics)).expect_problem(400, message);
    }
    update_vm("--remove-nics transit").expect(0, "enforced");
    update_vm("--remove-nics transit").expect(1, "no such additional NIC");
    assert_eq!(operator.get("/v1/vms/nics-vm")["additional_nics"], json!([nics[0]]));
}

#[test]
fn imported_neutron_port_is_a_placed_vm_that_enforces_its_group() {
    let rule = json!({"id": "https", "direction": "ingress", "ethertype": "IPv4", "protocol": "tcp", "port_range_min": 443,
        "port_range_max": 443, "remote_ip_prefix": "0.0.0.0/0", "remote_group_id": null});
    let port = json!({"id": "imported-port", "project_id": "p", "device_owner": "compute:nova", "admin_state_up": true,
        "mac_address": "fa:16:3e:00:00:01", "fixed_ips": [{"subnet_id": "net", "ip_address": "10.0.0.5"}],
        "security_groups": ["web"], "binding:host_id": "host-2"});
    let export = json!({"ports": [port], "security_groups": [{"id": "web", "security_group_rules": [rule]}]});
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("imported"));
    let conversion =
        operator.run_with_input("policy convert --from neutron --tenant imported --place -", &export.to_string());
    let document = conversion.expect_json().to_string();
    tenant.run_with_input("policy import -", &document).expect(1, "operator token");
    operator.run_with_input("policy import - --dry-run", &document).expect(0, "1 VM: dry run");
    operator.send("GET /v1/policies/imported.web", serde_json::Value::Null).expect(404);
    for _ in 0..2 {
        operator.run_with_input("policy import -", &document).expect(0, "1 VM: ");
    }
    let vm = tenant.get("/v1/vms/imported-port");
    assert_eq!([&vm["host"], &vm["policies"]], [&json!("host-2"), &json!(["imported.web"])]);
    let explain = |port| {
        let packet = format!("--source 192.0.2.1 --destination 10.0.0.5 --destination-port {port}");
        tenant.run(&format!("vm explain imported-port {packet} --json")).expect_json()["policy"].take()
    };
    assert_eq!([explain(443), explain(22)], [json!("imported.web"), json!(null)]);
}
