//! The commands that need no cluster: `policy convert` and `certificate`.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};

fn run_binary(directory: &Path, arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_epochwall")).current_dir(directory).args(arguments.split(' ')).output().unwrap()
}

fn parse_output(output: &Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn convert_prints_policies_and_keeps_warnings_apart() {
    let directory = tempfile::tempdir().unwrap();
    let filter = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF 0x1000/0x1000\n";
    std::fs::write(directory.path().join("Edge(1).txt"), filter).unwrap();
    let output = run_binary(directory.path(), "policy convert --from classbench --tenant acme Edge(1).txt");
    let rule = json!({"id": "r0", "priority": 0, "direction": "ingress", "action": "allow", "protocol": "tcp",
        "source": "10.0.0.0/8", "destination": "0.0.0.0/0", "destination_ports": "80"});
    assert_eq!(parse_output(&output), json!({"policies": [{"id": "acme.edge-1", "rules": [rule]}]}));
    assert!(output.stderr.starts_with(b"warning: flags"));
}

#[test]
fn convert_keeps_a_reference_unless_members_are_supplied() {
    let directory = tempfile::tempdir().unwrap();
    let permission = json!({"IpProtocol": "-1", "UserIdGroupPairs": [{"GroupId": "sg-2"}]});
    let export =
        json!({"SecurityGroups": [{"GroupId": "sg-1", "IpPermissions": [permission], "IpPermissionsEgress": []}]});
    std::fs::write(directory.path().join("aws.json"), export.to_string()).unwrap();
    std::fs::write(directory.path().join("members.json"), r#"{"sg-2": ["10.0.0.5"]}"#).unwrap();
    let output = run_binary(directory.path(), "policy convert --from aws aws.json");
    assert_eq!(parse_output(&output)["policies"][0]["rules"][0]["source_group"], "sg-2");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("warning") && message.contains("sg-2"), "{message}");
    let output = run_binary(directory.path(), "policy convert --from aws --members members.json aws.json");
    assert_eq!(parse_output(&output)["policies"][0]["rules"][0]["source"], "10.0.0.5/32");
    std::fs::write(directory.path().join("members.json"), r#"{"sg-2": ["10.0.0.5"], "sg-2": ["10.0.0.6"]}"#).unwrap();
    let output = run_binary(directory.path(), "policy convert --from aws --members members.json aws.json");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("listed twice"));
}

#[test]
fn a_certificate_is_issued_rotated_and_shown() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments| parse_output(&run_binary(directory.path(), &format!("certificate {arguments}")));
    run_command("create-authority --authority-directory ca");
    let issued = run_command("issue --authority-directory ca --output-directory nodes --role agent host-0");
    let rotated = run_command("rotate --authority-directory ca --output-directory nodes host-0");
    assert_eq!(run_command("show nodes/host-0.pem"), rotated);
    assert_eq!((&rotated["role"], &rotated["id"]), (&json!("agent"), &json!("host-0")));
    assert_ne!(issued["serial"], rotated["serial"]);
}

#[test]
fn convert_derives_no_id_that_another_file_name_could_share_silently() {
    let directory = tempfile::tempdir().unwrap();
    let convert_file = |name: &str, options: &str| {
        std::fs::write(directory.path().join(name), "192.0.2.1\n").unwrap();
        let output = run_binary(directory.path(), &format!("policy convert --from addresses {name}{options}"));
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    for name in ["\u{529e}\u{516c}\u{5ba4}.txt", "\u{43e}\u{444}\u{438}\u{441}-1.txt", "+.txt"] {
        let (is_converted, message) = convert_file(name, "");
        assert!(!is_converted && message.contains("--id"), "{name}: {message}");
        assert_eq!(convert_file(name, " --id office"), (true, String::new()));
    }
    assert_eq!(convert_file("office.txt", ""), (true, String::new()));
    for name in ["Office.txt", "office.v6"] {
        let (is_converted, message) = convert_file(name, "");
        assert!(is_converted && message.starts_with("warning:"), "{message}");
    }
}
