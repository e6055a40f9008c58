//! `cluster backup`.

use std::fs;
use std::process::Command;

use epochwall_harness::cluster::ClusterConfig;
use rustix::process::{Pid, Signal, kill_process};

use super::fixture::{BINARY, TestCluster, wait_until};

#[test]
fn interrupted_backup_leaves_no_temporary_file() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 0));
    let output_directory = cluster.get_directory().join("backups");
    fs::create_dir(&output_directory).unwrap();
    let count_files = || fs::read_dir(&output_directory).unwrap().count();
    cluster.pause_node("store-0").unwrap();
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::KILL] {
        let mut command = Command::new(BINARY);
        command.args(["cluster", "backup", "backups/backup", "--dir", "."]).current_dir(cluster.get_directory());
        let mut client = command.spawn().unwrap();
        wait_until("the temporary file is open", || {
            let descriptors = fs::read_dir(format!("/proc/{}/fd", client.id())).unwrap().flatten();
            let mut targets = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
            targets.any(|target| target.parent().is_some_and(|directory| directory.ends_with("backups")))
        });
        kill_process(Pid::from_child(&client), signal).unwrap();
        assert!(!client.wait().unwrap().success());
        assert_eq!(count_files(), 0);
    }
    cluster.resume_node("store-0").unwrap();
}
