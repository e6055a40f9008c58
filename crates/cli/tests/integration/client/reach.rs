//! `vm reach`.

use serde_json::{Value, json};

use super::fixture::{SHARED, create_rule};

#[test]
fn reach_names_the_first_obstacle_on_either_side_and_for_a_stateless_reply() {
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("re1"));
    let set_rules = |vm: &str, rules: Value| {
        operator.send(&format!("PUT /v1/policies/re1.{vm}"), json!({"rules": rules})).expect(200)
    };
    for (vm, number) in [("web", 5), ("db", 6)] {
        set_rules(vm, json!([]));
        let (mac, address) = (format!("52:54:00:00:00:0{number}"), format!("10.0.0.{number}"));
        let specification =
            json!({"tenant": "re1", "policies": [format!("re1.{vm}")], "mac": mac, "addresses": [address]});
        operator.send(&format!("PUT /v1/vms/re1-{vm}"), specification).expect(200);
    }
    let expect_obstacle = |obstacle: &str| _ = tenant.run("vm reach re1-web re1-db --port 5432").expect(1, obstacle);
    expect_obstacle("VM re1-web drops the first packet at egress");
    set_rules("web", json!([{"id": "out", "priority": 1, "direction": "egress", "action": "allow"}]));
    expect_obstacle("the VM is not placed");

    let list_steps = |query: &str| {
        let steps = tenant.get(&format!("/v1/vms/re1-web/reach?destination_vm=re1-db&{query}"))["steps"].clone();
        let format_step = |step: &Value| {
            format!("{} {} {}", step["vm"], step["is_reply"], step["explanation"]["rule"]["id"]).replace('"', "")
        };
        Vec::from_iter(steps.as_array().unwrap().iter().map(format_step))
    };
    let mut rule = create_rule(5432);
    rule["source_group"] = "re1.web".into();
    set_rules("db", json!([rule]));
    assert_eq!(list_steps("port=5432"), ["re1-web false out", "re1-db false port-5432"]);
    assert_eq!(list_steps("protocol=icmp"), ["re1-web false out", "re1-db false null"]);
    rule["action"] = "allow-stateless".into();
    set_rules("db", json!([rule]));
    assert_eq!(list_steps("port=5432")[2..], ["re1-db true null"]);

    rule["action"] = "allow".into();
    set_rules("db", json!([rule]));
    for (vm, host) in [("web", "host-0"), ("db", "host-1")] {
        operator.send(&format!("POST /v1/vms/re1-{vm}/place"), json!({"host": host})).expect(200);
    }
    tenant.run("vm reach re1-web re1-db --port 5432").expect(0, "10.0.0.5 to 10.0.0.6: reachable");
    tenant.run("vm reach re1-web re1-db --port 22").expect(1, "VM re1-db drops the first packet at ingress");
    tenant.run("vm reach re1-web re1-db --port 5432 --source-address 10.0.0.7").expect(1, "VM re1-web drops");
    tenant.run("vm reach re1-web re1-db").expect(4, "protocol tcp needs port");
    SHARED.create_vm("re2", "host-0");
    tenant.run("vm reach re1-web re2-vm --port 80").expect(3, "does not exist");
}
