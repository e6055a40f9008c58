//! Neutron's ports.

use epochwall_policy::convert::{Conversion, Options, Source, convert_text};
use serde_json::{Value, json};

use crate::assert_contains;

fn create_port(id: &str, project: &str, fields: Value) -> Value {
    let mut port = json!({"id": id, "project_id": project, "device_owner": "compute:nova", "admin_state_up": true,
        "mac_address": "fa:16:3e:00:00:01", "fixed_ips": [{"subnet_id": "net", "ip_address": "10.0.0.5"}],
        "security_groups": ["web"], "binding:host_id": "Host-1", "status": "ACTIVE"});
    port.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    port
}

fn convert_ports(ports: &[Value], edit_options: impl FnOnce(&mut Options)) -> Result<Conversion, String> {
    let rule = json!({"id": "peers", "direction": "ingress", "ethertype": "IPv4", "protocol": null, "port_range_min": null,
        "port_range_max": null, "remote_ip_prefix": null, "remote_group_id": "web"});
    let export = json!({"ports": ports, "subnets": [{"id": "net", "enable_dhcp": true, "gateway_ip": "10.0.0.1"}],
        "security_groups": [{"id": "web", "project_id": "red", "stateful": true, "security_group_rules": [rule]},
            {"id": "db", "project_id": "blue", "stateful": true, "security_group_rules": []}]});
    let mut options = Options::new("default".parse().unwrap());
    edit_options(&mut options);
    convert_text(Source::Neutron, &export.to_string(), &options).map_err(|error| format!("{error:#}"))
}

fn select_red(options: &mut Options) {
    (options.tenant, options.owner) = ("acme".parse().ok(), Some("red".to_owned()));
}

#[test]
fn each_guest_port_of_the_owner_becomes_a_vm() {
    let pairs = json!([{"ip_address": "10.1.0.0/24", "mac_address": "00:00:5e:00:01:01"}]);
    let dhcp_addresses = json!([{"subnet_id": "net", "ip_address": "10.0.0.2"}]);
    let ports = [
        create_port("paired", "red", json!({"allowed_address_pairs": pairs})),
        create_port("open", "red", json!({"port_security_enabled": false, "security_groups": [], "fixed_ips": []})),
        create_port(
            "down",
            "red",
            json!({"port_security_enabled": false, "admin_state_up": false, "binding:host_id": ""}),
        ),
        create_port("dhcp", "", json!({"device_owner": "network:dhcp", "fixed_ips": dhcp_addresses})),
        create_port("foreign", "blue", json!({"security_groups": ["db"]})),
    ];
    let conversion = convert_ports(&ports, |options| {
        select_red(options);
        options.places_vms = true;
    });
    let Conversion { vms, policies, warnings, .. } = conversion.unwrap();
    let servers = json!(["10.0.0.1", "10.0.0.2"]);
    let expected = json!([
        {"id": "paired", "host": "host-1", "tenant": "acme", "policies": ["acme.web"], "mac": "fa:16:3e:00:00:01",
            "addresses": ["10.0.0.5/32", "10.1.0.0/24"], "additional_macs": ["00:00:5e:00:01:01"], "dhcp_servers": servers,
            "source_check": true, "serves_dhcp": false, "advertises_routers": false},
        {"id": "open", "host": "host-1", "tenant": "acme", "policies": ["acme.neutron-unfiltered"], "mac": "fa:16:3e:00:00:01",
            "addresses": ["fe80::f816:3eff:fe00:1/128"], "additional_macs": [], "dhcp_servers": [],
            "source_check": false, "serves_dhcp": true, "advertises_routers": true},
        {"id": "down", "tenant": "acme", "policies": [], "mac": "fa:16:3e:00:00:01",
            "addresses": ["10.0.0.5/32"], "additional_macs": [], "dhcp_servers": servers,
            "source_check": true, "serves_dhcp": false, "advertises_routers": false}]);
    assert_eq!(json!(vms), expected);
    assert_eq!(Vec::from_iter(policies.keys().map(|id| id.as_str())), ["acme.neutron-unfiltered", "acme.web"]);
    assert_eq!(warnings.len(), 3, "{warnings:?}");
    assert_contains(&warnings[0], &["each address from each MAC address"]);
    assert_contains(&warnings[1], &["admin_state_up"]);
    assert_contains(&warnings[2], &["port paired", "group acme.web", "10.1.0.0/24"]);
}

#[test]
fn address_pair_of_a_remote_group_member_gets_a_warning() {
    let pairs = json!([{"ip_address": "0.0.0.0/0", "mac_address": "fa:16:3e:00:00:01"}]);
    let ports = [
        create_port("plain", "red", json!({})),
        create_port("unnamed", "blue", json!({"allowed_address_pairs": pairs, "security_groups": ["db"]})),
        create_port("router", "red", json!({"allowed_address_pairs": pairs})),
    ];
    let Conversion { mut warnings, .. } = convert_ports(&ports, |_| {}).unwrap();
    warnings.retain(|warning| warning.starts_with("port "));
    assert_eq!(warnings.len(), 1, "{warnings:?}");
    assert_contains(&warnings[0], &["port router", "group web", "0.0.0.0/0", "OVN"]);
}

#[test]
fn without_a_tenant_each_vm_belongs_to_its_project() {
    let ports = [create_port("a", "red", json!({})), create_port("b", "blue", json!({}))];
    let Conversion { vms, warnings, .. } = convert_ports(&ports, |_| {}).unwrap();
    assert_eq!(
        Vec::from_iter(vms.iter().map(|vm| (vm.tenant.as_str(), vm.host.is_some()))),
        [("red", false), ("blue", false)]
    );
    assert_contains(&warnings.join("\n"), &["only the members in the port's own project"]);
}

#[test]
fn port_that_cannot_be_expressed_refuses_the_file() {
    let pair = |index| json!({"ip_address": format!("10.1.{index}.0/24"), "mac_address": "fa:16:3e:00:00:01"});
    for (fields, expected) in [
        (json!({"security_groups": ["db"]}), "port a: security group db is not converted"),
        (json!({"security_groups": null}), "null, expected a sequence"),
        (json!({"allowed_address_pairs": Vec::from_iter((0..256).map(pair))}), "257 addresses; the limit is 256"),
    ] {
        assert_contains(&convert_ports(&[create_port("a", "red", fields)], select_red).unwrap_err(), &[expected]);
    }
    let port = create_port("a", "red", json!({}));
    assert_contains(&convert_ports(&[port.clone(), port], select_red).unwrap_err(), &["more than once"]);
    assert_contains(&convert_ports(&[create_port("a", "", json!({}))], |_| {}).unwrap_err(), &["no tenant id"]);
}
