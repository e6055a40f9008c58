//! Nodes whose standard error is not read.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use epochwall_harness::cluster::ClusterConfig;

use super::fixture::{TestCluster, wait_until};
use super::readiness::NodeProcess;

/// Starts `id`, which is stopped, with a full socket as its standard error. The socket's other end must stay open.
fn start_with_blocked_stderr(cluster: &TestCluster, id: &str) -> (NodeProcess, UnixStream) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let node = cluster.get_manifest().find_node(id).unwrap();
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).envs(&node.environment).stderr(OwnedFd::from(writer));
    (NodeProcess(command.spawn().unwrap()), reader)
}

#[test]
fn store_that_fails_exits_although_its_stderr_is_blocked() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 0));
    cluster.stop_node("store-0").unwrap();
    fs::remove_file(cluster.get_directory().join("certificates/store-0.key")).unwrap();
    let (mut process, _reader) = start_with_blocked_stderr(&cluster, "store-0");
    wait_until("the store has exited", || process.0.try_wait().unwrap().is_some());
    assert_eq!(process.0.wait().unwrap().code(), Some(1));
}

#[test]
fn host_forwards_although_the_stderr_of_every_role_is_blocked() {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    cluster.create_vm("acme", "host-0");
    let ids = ["host-0", "relay-0", "store-0"];
    ids.iter().for_each(|id| cluster.stop_node(id).unwrap());
    let _processes = ids.map(|id| start_with_blocked_stderr(&cluster, id));
    let operator = cluster.get_operator();
    // A new VM's placement is confirmed only once its gate is open.
    wait_until("the store serves requests", || operator.run("vm list --timeout-ms 1000").stdout.contains("acme-vm"));
    cluster.create_vm("other", "host-0");
    assert!(cluster.is_forwarded("host-0", "other-vm", 80));
}
