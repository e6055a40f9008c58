//! A store node is ready only if it can serve requests.

use std::process::{Child, Command, Stdio};

use epochwall_harness::cluster::ClusterConfig;
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{TestCluster, wait_until};

pub(super) struct NodeProcess(pub Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

pub(super) fn restart_with_api_url(cluster: &TestCluster, store: &str, url: &str) -> NodeProcess {
    let mut command = cluster.get_manifest().find_node(store).unwrap().command.clone();
    let index = command.iter().position(|argument| argument == "--api-advertise").unwrap();
    command[index + 1] = url.to_owned();
    cluster.stop_node(store).unwrap();
    NodeProcess(Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn follower_is_not_ready_while_the_url_of_the_leader_leads_to_another_node() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let process = restart_with_api_url(&cluster, "store-2", &cluster.get_manifest().api[1]);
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
