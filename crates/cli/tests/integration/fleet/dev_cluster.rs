use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use epochwall_harness::cluster::{Manifest, wait_until_ready};
use serde_json::Value;

use super::{BINARY, run_command, run_successfully, wait_until};

/// Runs `dev down` when dropped, so that a failed test leaves no process.
struct ClusterDirectory(PathBuf);

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        run_command("dev down --force --dir", &[&self.0]);
    }
}

fn is_running(pid: u32) -> bool {
    std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command| !command.is_empty())
}

#[test]
fn dev_down_stops_a_node_that_was_restarted_from_its_recorded_command() {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory(root.path().join("with space"));
    run_successfully("dev up --stores 1 --relays 1 --hosts 2 --dir", &[&directory.0]);
    let json: Value = serde_json::from_slice(&std::fs::read(directory.0.join("cluster.json")).unwrap()).unwrap();
    let nodes = json["nodes"].as_array().unwrap();
    let names: Vec<_> =
        nodes.iter().map(|node| (node["role"].as_str().unwrap(), node["id"].as_str().unwrap())).collect();
    assert_eq!(names[..2], [("store", "store-0"), ("relay", "relay-0")]);
    assert_eq!(names[2..5], ["witness-0", "witness-1", "witness-2"].map(|id| ("witness", id)));
    assert_eq!(names[5..], [("agent", "host-0"), ("agent", "host-1")]);
    assert!(nodes[5]["probe_address"].as_str().unwrap().parse::<std::net::SocketAddr>().is_ok());
    assert!(Path::new(nodes[0]["data_directory"].as_str().unwrap()).is_dir());

    let manifest = Manifest::read(&directory.0).unwrap();
    let agent = manifest.find_node("host-0").unwrap();
    let pid = rustix::process::Pid::from_raw(agent.pid.try_into().unwrap()).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::KILL).unwrap();
    wait_until("the agent's port is free", || std::net::UdpSocket::bind(agent.probe_address.as_ref().unwrap()).is_ok());
    let mut restarted =
        Command::new(&agent.command[0]).args(&agent.command[1..]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the agent runs", || is_running(restarted.id()));
    assert_eq!(run_successfully("dev down --dir", &[&directory.0]), "Stopped 7 processes.\n");
    restarted.wait().unwrap();
    assert!(!manifest.nodes.iter().any(|node| is_running(node.pid)));
    assert!(!manifest.runtime_directory.unwrap().exists());

    assert!(!run_command("dev up --hosts 3 --dir", &[&directory.0]).status.success());
    run_successfully("dev up --dir", &[&directory.0]);
    let again = Manifest::read(&directory.0).unwrap();
    assert_eq!((again.api, again.token), (manifest.api, manifest.token));
    assert!(again.nodes.iter().all(|node| is_running(node.pid)));
}

#[test]
fn a_cluster_is_removed_when_its_owner_is_killed() {
    let root = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args("bench fleet --scenario steady --hosts 4 --stores 1 --relays 0 --duration 600".split(' '));
    let mut owner = command.env("TMPDIR", root.path()).stderr(Stdio::null()).spawn().unwrap();
    let list_directories = || std::fs::read_dir(root.path()).unwrap().map(|entry| entry.unwrap().path());
    let find_manifest =
        || list_directories().find_map(|path| Manifest::read(&path).ok().filter(|manifest| manifest.nodes[0].pid != 0));
    wait_until("the nodes have started", || find_manifest().is_some());
    let manifest = find_manifest().unwrap();
    owner.kill().unwrap();
    owner.wait().unwrap();
    wait_until("the directory is removed", || list_directories().next().is_none());
    assert!(!manifest.nodes.iter().any(|node| is_running(node.pid)));
    assert!(!manifest.runtime_directory.unwrap().exists());
}

#[test]
fn a_planned_cluster_runs_the_benchmark_twice_and_reloads_only_what_changed() {
    let root = tempfile::tempdir().unwrap();
    let plan = root.path().join("plan");
    let subnet = format!("127.255.{}", rand::random::<u8>());
    let machines =
        format!("--store-machines {subnet}.1 --relay-machines {subnet}.1 --agent-machines {subnet}.2,{subnet}.3");
    run_successfully(&format!("dev plan {machines} --hosts 4 --lease-ms 4000 --dir"), &[&plan]);
    let _directories = [1, 2, 3].map(|index| {
        let directory = ClusterDirectory(root.path().join(format!("machine-{index}")));
        let command = format!("dev start --new-cluster --machine {subnet}.{index} --plan");
        run_successfully(&command, &[&plan, Path::new("--dir"), &directory.0]);
        directory
    });
    wait_until_ready(&Manifest::read(&plan).unwrap()).unwrap();
    assert!(run_successfully("host list --dir", &[&plan]).contains("host-3"));
    let [first, second] = [(); 2].map(|()| {
        let command = "bench fleet --scenario storm --hosts 4 --duration 1 --changes-per-second 20 --json --cluster";
        let report: Value = serde_json::from_str(&run_successfully(command, &[&plan])).unwrap();
        assert_eq!(report["failed_operations"], 0, "{report}");
        report["loaded_rule_count"].as_u64().unwrap()
    });
    assert!(second > 0 && second < first / 2, "loaded {first} rules, then {second}");
}

#[test]
fn dev_up_returns_once_the_cluster_has_witnesses() {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory(root.path().join("cluster"));
    run_successfully("dev up --stores 1 --relays 3 --hosts 1 --dir", &[&directory.0]);
    let client = Manifest::read(&directory.0).unwrap().create_client().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert_eq!(runtime.block_on(client.get_cluster()).unwrap().lease.witnesses.len(), 3);
}
