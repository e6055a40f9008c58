//! A store node is ready only if it can serve requests.

use std::process::{Child, Command, Stdio};

use epochwall_harness::cluster::ClusterConfig;
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{TestCluster, wait_until};

struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

#[test]
fn follower_is_not_ready_while_the_url_of_the_leader_leads_to_another_node() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let manifest = cluster.get_manifest();
    let mut command = manifest.find_node("store-2").unwrap().command.clone();
    let index = command.iter().position(|argument| argument == "--api-advertise").unwrap();
    command[index + 1] = manifest.api[1].clone();
    cluster.stop_node("store-2").unwrap();
    let process = NodeProcess(Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap());
    let follower = cluster.get_operator().with_store("store-0");
    wait_until("store-2 leads, and store-0 is not ready", || {
        let reply = follower.send("GET /readyz", Null);
        if reply.status == 200 {
            drop(follower.send("PUT /v1/cluster/leader?timeout_ms=1000", json!({"leader": "store-2"})));
        }
        reply.status == 503 && reply.text.contains("api-advertise")
    });
    drop(process);
    wait_until("store-0 is ready under the next leader", || follower.send("GET /readyz", Null).status == 200);
}
