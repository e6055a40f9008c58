//! Rule files as people and spreadsheets save them.

use epochwall_policy::{RuleSet, files::read_policy_file};

use crate::assert_contains;

const CSV: &str = include_str!("../data/web.csv");
const YAML: &str = include_str!("../data/web.yaml");
const JSON: &str = include_str!("../data/web.json");

fn read_file(name: &str, content: impl AsRef<[u8]>) -> Result<RuleSet, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(name);
    std::fs::write(&path, content).unwrap();
    read_policy_file(&path).map_err(|error| format!("{error:#}"))
}

#[track_caller]
fn assert_same_policy(name: &str, content: impl AsRef<[u8]>) {
    let text = String::from_utf8_lossy(content.as_ref());
    let expected = epochwall_policy::rule_array::parse_json(&JSON.as_bytes()[9..JSON.len() - 2]).unwrap();
    assert_eq!(read_file(name, &content), Ok(expected), "{name}: {text}");
}

#[test]
fn encodings_line_ends_and_file_names_do_not_change_the_policy() {
    for (name, text) in [("web.csv", CSV), ("web.yaml", YAML), ("web.json", JSON)] {
        for name in [name, &name.to_uppercase(), "web.txt"] {
            assert_same_policy(name, text);
        }
        assert_same_policy(name, text.trim_end());
        assert_same_policy(name, format!("\u{feff}{text}"));
        assert_same_policy(name, text.replace('\n', "\r\n"));
        assert_same_policy(name, text.replace('\n', "\r"));
        assert_same_policy(name, text.replace('\n', "  \n\n"));
        assert_same_policy(
            name,
            format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>(),
        );
        assert_same_policy(name, text.chars().map(|character| character as u8).collect::<Vec<_>>());
    }
}

#[test]
fn yaml_in_flow_style_is_recognized_without_an_extension() {
    for text in ["[{id: a, priority: 1, direction: ingress, action: deny}]", "{rules: []}", "[]"] {
        assert_eq!(read_file("rules", text).unwrap(), read_file("rules.yaml", text).unwrap());
    }
    for text in ["{}", "[", "[{}]"] {
        assert!(read_file("rules", text).is_err(), "{text}");
    }
    assert_contains(&read_file("rules", r#"[ {"id": "a",}]"#).unwrap_err(), &["invalid JSON"]);
}

#[test]
fn spreadsheet_layouts_do_not_change_the_policy() {
    for text in [
        CSV.replace(',', ";"),
        CSV.replace(',', "\t"),
        CSV.replace(',', "|"),
        CSV.replace(",\"Scanner, reported twice\"", ",").replace(',', " , "),
        CSV.replace(", reported", " reported").replace('\n', ",,\n,,,\n"),
        CSV.lines().map(|line| format!(",{line}\n")).collect(),
        CSV.to_uppercase(),
        CSV.replace(",22,", ",22.0,").replace("notes", "Remarks"),
        CSV.replace("source_ports", "Source Ports"),
        CSV.replace("1024-65535", "1024 – 65535"),
        format!("Web servers, production\n,,,\n{CSV}"),
        format!("sep=;\n{}", CSV.replace(',', ";")),
    ] {
        assert_same_policy("web.csv", text);
    }
}

#[test]
fn the_output_of_other_commands_is_a_rule_file() {
    let policy = JSON.replacen('{', r#"{"id": "web", "version": 7, "vm_count": 1, "host_count": 1, "#, 1);
    assert_same_policy("web.json", &policy);
    assert_same_policy("web.yaml", &policy);
    assert_same_policy("web.json", format!(r#"{{"policies": [{policy}]}}"#));
    let error = read_file("web.json", format!(r#"{{"policies": [{policy}, {policy}]}}"#)).unwrap_err();
    assert_contains(&error, &["2 policies", "policy import"]);
}

#[test]
fn yaml_aliases_are_resolved_and_scalars_are_not_reinterpreted() {
    let yaml = "\
- &base {id: no, priority: 010, direction: ingress, action: allow, protocol: tcp, source: &office 10.0.0.0/8}
- {id: 1e3, <<: *base, destination: *office, destination_ports: 022}";
    let json = r#"[
        {"id": "no", "priority": 10, "direction": "ingress", "action": "allow", "protocol": "tcp", "source": "10.0.0.0/8"},
        {"id": "1e3", "priority": 10, "direction": "ingress", "action": "allow", "protocol": "tcp",
         "source": "10.0.0.0/8", "destination": "10.0.0.0/8", "destination_ports": 22}]"#;
    assert_eq!(read_file("a.yaml", yaml).unwrap(), read_file("a.json", json).unwrap());
}

#[test]
fn references_and_descriptions_are_the_same_in_every_format() {
    let json = r#"[
        {"id": "a", "priority": 1, "direction": "ingress", "action": "pass", "source_set": "any", "description": "=Any, 1.0"},
        {"id": "b", "priority": 2, "direction": "ingress", "action": "allow", "source_group": "web-1.0", "description": "ANY"},
        {"id": "c", "priority": 3, "direction": "ingress", "action": "deny"}]"#;
    let yaml = "\
- {id: a, priority: 1, direction: ingress, action: pass, source_set: any, description: '=Any, 1.0'}
- {id: b, priority: 2, direction: ingress, action: allow, source_group: web-1.0, description: ANY}
- {id: c, priority: 3, direction: ingress, action: deny, description: }";
    let csv = "\
id,priority,direction,action,source,source_set,Source Group,description
a,1,ingress,pass,,any,,\"=Any, 1.0\"
b,2,ingress,allow,any,,web-1.0,ANY
c,3,ingress,deny,any,,,";
    let expected = read_file("a.json", json).unwrap();
    assert_eq!(expected.get_references().len(), 2);
    assert_eq!(read_file("a.yaml", yaml).unwrap(), expected);
    assert_eq!(read_file("a.csv", csv).unwrap(), expected);
    assert_contains(&read_file("a.csv", csv.replace("deny,any", "deny,")).unwrap_err(), &["line 4", "blank"]);
    let without_source = "id,priority,direction,action,source_set\na,1,ingress,allow,";
    assert_contains(&read_file("a.csv", without_source).unwrap_err(), &["source_set: the cell is blank"]);
}

#[test]
fn a_protocol_that_no_packet_matches_is_refused() {
    for number in [0, 43, 44, 51, 60] {
        for (source, is_valid) in [("::/0", false), ("0.0.0.0/0", true), ("any", false)] {
            let text = format!("id,priority,direction,action,protocol,source\nx,1,ingress,deny,{number},{source}");
            match read_file("a.csv", text) {
                Ok(_) => assert!(is_valid, "protocol {number} from {source}"),
                Err(error) => assert!(!is_valid && error.contains("extension header"), "{error}"),
            }
        }
    }
    let json = r#"[{"id": "x", "priority": 1, "direction": "egress", "action": "deny", "protocol": 44}]"#;
    for name in ["a.json", "a.yaml"] {
        assert_contains(&read_file(name, json).unwrap_err(), &["line 1", "rule \"x\"", "protocol 44"]);
    }
    // A stored policy with such a rule stays readable.
    assert_eq!(epochwall_policy::rule_array::parse_json(json.as_bytes()).unwrap().len(), 1);
}

#[test]
fn an_error_names_the_file_line_field_and_fix() {
    let append_rule = |row: &str| format!("{CSV}{row}\n");
    for (name, text, expected) in [
        ("a.yaml", YAML.replace("10.0.0.5", "10.0.0.5/8"), &["line 14", "ssh-office", "destination", "10.0.0.0/8"][..]),
        ("a.yaml", YAML.replace("source_ports", "sourceports"), &["line 15", "sourceports", "unknown field"]),
        ("a.yaml", YAML.replace("destination: 10.0.0.5", "source: any"), &["line 14", "source", "repeated"]),
        ("a.yaml", YAML.replace(" 198.51.100.0/24", ""), &["line 7", "source null"]),
        ("a.yaml", YAML.replace("ports: 22", "ports: [22, 80]"), &["line 16", "destination_ports", "one range"]),
        ("a.yaml", YAML.replace("id: dns", "id: ssh-office"), &["line 18", "duplicate id"]),
        ("a.yaml", YAML.replace("    action: deny", "   action: deny"), &["line 6", "invalid YAML"]),
        ("a.yaml", format!("{YAML}source: 10.0.0.0/8\n"), &["line 19", "unknown top-level field \"source\""]),
        ("a.yaml", format!("{YAML}rules: []\n"), &["line 19", "repeated"]),
        ("a.yaml", format!("{YAML}---\n[]\n"), &["line 20", "second YAML document"]),
        ("a.yaml", "- id:\u{a0}web\n".to_owned(), &["line 1", "id:\\u{a0}web", "plain space"]),
        ("a.yaml", "rules:\n".to_owned(), &["expected a list"]),
        ("a.yaml", "# rules\n".to_owned(), &["expected `rules:`"]),
        ("a.json", JSON.replace("\"22\"", "\"22-21\""), &["line 4", "destination_ports", "21-22"]),
        ("a.json", JSON.replace("\"icmp_type\"", "\"icmp\""), &["line 6", "\"icmp\"", "unknown field"]),
        ("a.json", JSON.replace("\"53\"}", "\"53\"},"), &["line 9", "invalid JSON"]),
        ("a.json", JSON.replace("]}", "], \"rules\": []}"), &["line 9", "repeated"]),
        ("a.json", " \n".to_owned(), &["empty"]),
        ("a.csv", CSV.replace("203.0.113.0/24", ""), &["line 3", "ssh-office", "source", "blank", "write any"]),
        ("a.csv", CSV.replace(",22,", ",,").replace('\n', "\r\n\r\n"), &["line 5", "destination_ports", "blank"]),
        ("a.csv", CSV.replace(",0,any", ",0,").replace('\n', "\r"), &["line 4", "icmp_code", "blank"]),
        ("a.csv", CSV.replace("deny,any", "deny,"), &["line 2", "protocol", "blank"]),
        ("a.csv", CSV.replace("source_ports", "sport"), &["line 1", "unknown column \"sport\""]),
        ("a.csv", CSV.replace("destination,", "source,"), &["line 1", "\"source\" is repeated"]),
        ("a.csv", CSV.replace("Büro", "\"Büro"), &["line 3", "close its quote"]),
        ("a.csv", CSV.replace("1024-65535", "Jan-80"), &["line 3", "source_ports", "Jan-80"]),
        ("a.csv", append_rule("cut,1,ingress,allow,tcp"), &["line 6", "source", "blank"]),
        ("a.csv", append_rule("web,1,ingress,allow,tcp,any,any,any,80,443,,,x"), &["line 6", "extra separator"]),
        ("a.csv", format!("block,1,ingress,deny\n{CSV}"), &["line 1", "above the header"]),
        ("a.csv", CSV.split_once('\n').unwrap().1.to_owned(), &["no header row"]),
        ("a.csv", CSV.replace("2000", "2.000"), &["line 4", "priority \"2.000\""]),
        ("a.csv", CSV.lines().next().unwrap().to_owned(), &["no rules follow the header"]),
        ("a.csv", "PK\x03\x04".to_owned(), &["save the sheet as CSV"]),
    ] {
        let error = read_file(name, text).unwrap_err();
        assert_contains(&error, expected);
        assert_contains(&error, &[name]);
    }
}

#[test]
fn log_is_the_same_in_every_format_and_refused_where_it_has_no_effect() {
    let json = r#"[{"id": "a", "priority": 1, "direction": "ingress", "action": "deny", "log": true},
        {"id": "b", "priority": 1, "direction": "ingress", "action": "pass", "log": false}]"#;
    let yaml = "- {id: a, priority: 1, direction: ingress, action: deny, log: true}\n\
                - {id: b, priority: 1, direction: ingress, action: pass}";
    let csv = "id,priority,direction,action,Log\na,1,ingress,deny,TRUE\nb,1,ingress,pass,";
    let (expected, has_logged_rule) = epochwall_policy::detect_logged_rules(|| read_file("a.json", json).unwrap());
    assert!(has_logged_rule && expected.select_logged_rules().iter_ids().eq(["a"]));
    assert_eq!(
        [read_file("a.yaml", yaml).unwrap(), read_file("a.csv", csv).unwrap()],
        [expected.clone(), expected.clone()]
    );
    let printed = serde_json::to_string(&Vec::from_iter(expected.iter())).unwrap();
    assert_eq!((printed.matches("log").count(), read_file("a.json", &printed).unwrap()), (1, expected));
    assert!(!epochwall_policy::detect_logged_rules(|| read_file("a.json", json.replace("true", "false")).unwrap()).1);
    for (old, new, message) in [
        ("true", "1", "use true or false"),
        ("true", "null", "use true or false"),
        ("true", "\"yes\"", "use true or false"),
        ("false", "true", "a pass rule decides no flow"),
    ] {
        let error = read_file("a.json", json.replace(old, new)).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}
