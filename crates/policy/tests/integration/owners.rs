//! Exports with the groups of several projects or accounts.

use epochwall_policy::convert::{Options, Source, convert_text};
use serde_json::{Value, json};

use crate::assert_contains;

/// Returns the converted ids and the warnings, or the error.
fn convert_export(source: Source, export: &Value, tenant: &str, owner: Option<&str>) -> Result<[String; 2], String> {
    let (tenant, owner) = (tenant.parse().ok(), owner.map(str::to_owned));
    let options = Options { tenant, owner, ..Options::new("default".parse().unwrap()) };
    let conversion = convert_text(source, &export.to_string(), &options).map_err(|error| format!("{error:#}"))?;
    let ids = Vec::from_iter(conversion.policies.keys().chain(conversion.address_sets.keys()).map(|id| id.as_str()));
    Ok([ids.join(" "), conversion.warnings.join("\n")])
}

fn create_neutron_rule(id: &str, group: &str, project: &str) -> Value {
    json!({"id": id, "security_group_id": group, "project_id": project, "direction": "ingress", "ethertype": "IPv4",
        "protocol": null, "port_range_min": null, "port_range_max": null, "remote_ip_prefix": null,
        "remote_group_id": null, "remote_address_group_id": null})
}

#[test]
fn one_tenant_gets_the_groups_of_one_owner() {
    type CreateItem = fn(&str, &str) -> Value;
    let forms: [(Source, &str, CreateItem); 6] = [
        (
            Source::Neutron,
            "security_groups",
            |id, owner| json!({"id": id, "project_id": owner, "security_group_rules": []}),
        ),
        (
            Source::Neutron,
            "security_groups",
            |id, owner| json!({"id": id, "tenant_id": owner, "security_group_rules": []}),
        ),
        (Source::Neutron, "address_groups", |id, owner| json!({"id": id, "project_id": owner, "addresses": []})),
        (Source::Neutron, "security_group_rules", |id, owner| create_neutron_rule(id, id, owner)),
        (
            Source::Aws,
            "SecurityGroups",
            |id, owner| json!({"GroupId": id, "OwnerId": owner, "VpcId": id, "IpPermissions": [], "IpPermissionsEgress": []}),
        ),
        (Source::Aws, "SecurityGroupRules", |id, owner| {
            json!({"SecurityGroupRuleId": id, "GroupId": id, "GroupOwnerId": owner, "IsEgress": false,
                "IpProtocol": "-1", "CidrIpv4": "10.0.0.0/8"})
        }),
    ];
    for (source, field, create_item) in forms {
        let export = json!({field: [create_item("a", "one"), create_item("b", "two"), create_item("c", "one")]});
        let convert = |tenant, owner| convert_export(source, &export, tenant, owner).map(|[ids, _]| ids);
        assert_contains(&convert("acme", None).unwrap_err(), &["\"one\", \"two\"", "--owner"]);
        assert_eq!(convert("acme", Some("one")).unwrap(), "acme.a acme.c", "{field}");
        assert_eq!(convert("", Some("two")).unwrap(), "b", "{field}");
        assert_eq!(convert("", None).unwrap(), "a b c", "{field}");
        assert_contains(&convert("acme", Some("three")).unwrap_err(), &["has no group of that"]);

        let export = json!({field: [create_item("a", ""), create_item("b", "")]});
        assert_contains(&convert_export(source, &export, "acme", None).unwrap()[1], &["tenant acme gets all 2 groups"]);
        assert_contains(&convert_export(source, &export, "acme", Some("one")).unwrap_err(), &["does not name the"]);
    }
}

#[test]
fn an_administrators_rule_does_not_change_the_owner_of_its_group() {
    let rules = [create_neutron_rule("r1", "a", "one"), create_neutron_rule("r2", "a", "admin")];
    let group = json!({"id": "a", "project_id": "one", "stateful": true, "security_group_rules": rules});
    let convert = |export, owner| convert_export(Source::Neutron, &export, "acme", owner);
    assert_eq!(convert(json!({"security_group": group}), None).unwrap(), ["acme.a", ""]);
    assert!(convert(json!({"security_group": group}), Some("admin")).is_err());
    assert_contains(&convert(json!({"security_group_rules": rules}), None).unwrap()[1], &["its rules name 2 projects"]);
}

#[test]
fn an_option_that_would_not_mean_what_it_says_is_refused() {
    let convert = |tenant, owner| convert_export(Source::Addresses, &json!(["10.0.0.1"]), tenant, owner).unwrap_err();
    assert_contains(&convert("acme.dev", None), &["would belong to tenant acme"]);
    assert_contains(&convert("acme", Some("one")), &["--owner applies only to"]);
    assert_contains(&convert_export(Source::Aws, &json!([{}]), "", None).unwrap_err(), &["without --query"]);
}
