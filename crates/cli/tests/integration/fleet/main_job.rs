use std::fmt::Write;
use std::time::Duration;

use epochwall_client::types::{Placement, PolicyPatch, VmSpec};
use epochwall_client::{Client, WriteOptions};
use epochwall_harness::cluster::{ClusterConfig, LocalCluster, RestartDisk};
use epochwall_harness::probe::{Prober, create_tcp_header};
use epochwall_policy::{Action, Direction, PortRange, Rule, RuleSet, classbench, protocol};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use super::{BINARY, run_successfully};

const VM: &str = "web-1";
const POLICY: &str = "shop.web";

async fn place_vm(client: &Client, rules: &RuleSet) {
    let options = WriteOptions::default();
    client.put_policy(POLICY, rules, &options).await.unwrap();
    client.put_vm(VM, &VmSpec::new("shop".parse().unwrap(), vec![POLICY.parse().unwrap()]), &options).await.unwrap();
    client.place_vm(VM, &Placement { host: "host-0".parse().unwrap(), expected_epoch: None }, &options).await.unwrap();
}

#[test]
fn the_demo_shows_a_cut_off_source_that_stops_forwarding() {
    let output = run_successfully("demo", &[]);
    assert!(output.contains("host-1's lease expired and it stopped forwarding"), "{output}");
}

/// Overlapping filters inside 10.0.0.0/22, so that about half of the random packets match one.
fn generate_classbench_file(random: &mut StdRng) -> String {
    let mut text = String::new();
    for _ in 0..300 {
        let [source, destination] = [(); 2].map(|()| {
            let length = random.random_range(24..=27);
            format!(
                "10.0.{}.{}/{length}",
                random.random_range(0..4),
                u32::from(random.random::<u8>()) >> (32 - length) << (32 - length)
            )
        });
        let (number, first_port) = (["0x06", "0x11"].choose(random).unwrap(), random.random_range(1000..1050));
        let last_port = first_port + random.random_range(0..100);
        writeln!(
            text,
            "@{source}\t{destination}\t0 : 65535\t{first_port} : {last_port}\t{number}/0xFF\t0x0000/0x0000\t"
        )
        .unwrap();
    }
    text
}

#[tokio::test]
async fn a_converted_classbench_policy_follows_its_vm_and_gives_the_reference_verdicts() {
    let cluster = LocalCluster::start(BINARY, &ClusterConfig::new(1, 0, 2)).unwrap();
    let (client, prober) = (cluster.create_client().unwrap(), Prober::new(cluster.get_manifest()).await.unwrap());
    let mut random = StdRng::seed_from_u64(1);
    let (text, path) = (generate_classbench_file(&mut random), cluster.get_directory().join("filters"));
    std::fs::write(&path, &text).unwrap();
    let converted: Value =
        serde_json::from_str(&run_successfully("policy convert --from classbench", &[&path])).unwrap();
    let rules = serde_json::from_value(converted["policies"][0]["rules"].clone()).unwrap();
    place_vm(&client, &RuleSet::from_rules(rules).unwrap()).await;
    let reference = RuleSet::from_rules(classbench::parse_rules(&text).unwrap()).unwrap();

    let mut check_verdicts = async |open_host: &str, closed_host: &str| {
        let mut forwarded_count = 0;
        for _ in 0..500 {
            let [source, destination] = [(); 2].map(|()| [10, 0, random.random_range(0..4), random.random()]);
            let mut header = create_tcp_header(
                (source, random.random_range(2000..60_000)),
                (destination, random.random_range(1000..1100)),
            );
            header.protocol = *[protocol::TCP, protocol::UDP].choose(&mut random).unwrap();
            let reply = prober.send_packet(open_host, VM, Direction::Ingress, &header).await.unwrap();
            assert_eq!(reply.is_forwarded(), reference.find_match(Direction::Ingress, &header).is_some(), "{header:?}");
            assert!(!prober.send_packet(closed_host, VM, Direction::Ingress, &header).await.unwrap().is_forwarded());
            forwarded_count += usize::from(reply.is_forwarded());
        }
        assert!((100..400).contains(&forwarded_count), "{forwarded_count} of 500 packets matched");
    };
    let options = WriteOptions::default();
    let staged = client.prepare_migration(VM, &"host-1".parse().unwrap(), &options).await.unwrap();
    check_verdicts("host-0", "host-1").await;
    client.cut_over_migration(VM, staged.epoch.unwrap(), &options).await.unwrap();
    check_verdicts("host-1", "host-0").await;
}

fn create_port_rule(port: u16) -> RuleSet {
    let rule = Rule::new(format!("port-{port}").parse().unwrap(), 1, Direction::Ingress, Action::Allow);
    RuleSet::from_rules(vec![Rule {
        protocol: Some(protocol::TCP),
        destination_ports: PortRange::single(port),
        ..rule
    }])
    .unwrap()
}

#[tokio::test]
async fn killing_and_restarting_every_process_loses_no_acknowledged_change() {
    let cluster = LocalCluster::start(BINARY, &ClusterConfig::new(3, 2, 2).with_lease_ms(2000)).unwrap();
    let (client, prober) = (cluster.create_client().unwrap(), Prober::new(cluster.get_manifest()).await.unwrap());
    let ids: Vec<_> = cluster.get_manifest().nodes.iter().map(|node| node.id.as_str()).collect();
    let probe_port = async |port| {
        let header = create_tcp_header(([192, 0, 2, 1], 50_000), ([10, 0, 0, 5], port));
        prober.send_packet("host-0", VM, Direction::Ingress, &header).await
    };
    let mut port = 1000;
    place_vm(&client, &create_port_rule(port)).await;
    for is_power_loss in [false, true] {
        let mut revision = 0;
        for _ in 0..20 {
            let patch = PolicyPatch {
                remove: vec![format!("port-{port}").parse().unwrap()],
                add: create_port_rule(port + 1),
                ..Default::default()
            };
            revision = client.patch_policy(POLICY, &patch, &WriteOptions::default()).await.unwrap().revision;
            port += 1;
        }
        ids.iter().for_each(|id| cluster.pause_node(id).unwrap());
        ids.iter().for_each(|id| cluster.kill_node(id).unwrap());
        for id in &ids {
            if is_power_loss {
                cluster.clear_runtime_directory(id).unwrap();
            }
            cluster.restart_node(id, RestartDisk::Current).unwrap();
        }
        let wait_for_gate = async {
            while !probe_port(port).await.is_ok_and(|reply| reply.is_forwarded()) {
                assert!(
                    !probe_port(port - 1).await.is_ok_and(|reply| reply.is_forwarded()),
                    "a revoked rule came back"
                );
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_gate).await.expect("the gate reopens");
        let reply = probe_port(port - 1).await.unwrap();
        assert_eq!((reply.is_forwarded(), reply.version), (false, revision));
        let policy = client.get_policy(POLICY).await.unwrap();
        assert_eq!((policy.version, policy.rules), (revision, create_port_rule(port)));
        cluster.wait_until_ready().unwrap();
    }
}
