//! Attaches a port that adopts connections to one new VM after another, and then changes, migrates and deletes the VM.
//!
//! These VMs and their policies share nothing with the others, so the judge needs none of their writes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use az::SaturatingAs;
use epochwall_client::local::{AgentClient, PortSpec};
use epochwall_client::types::{Change, Placement, VmSpec};
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::{Action, Direction, Id, PortRange, Rule, RuleSet, protocol};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tokio::time::{sleep, timeout};

use super::{CALL_TIMEOUT, Load, RETRY_DELAY};
use crate::adoptions::{Adoption, Segment, Service};
use crate::history::{Record, Reply};
use crate::packet::{FIRST_SOURCE_PORT, Packet};
use crate::rules::create_id;

pub const DRIVER_COUNT: usize = 2;
const PERIOD: Duration = Duration::from_secs(1);
/// Most periods thus end during one of the steps, and some are cut short by the migration.
const MEAN_STEP_INTERVAL: Duration = Duration::from_millis(400);
const SEGMENT_INTERVAL: Duration = Duration::from_millis(10);
/// A guest port joins the connections after this many segments, so that some start in each phase.
const SEGMENTS_PER_PORT: usize = 16;
const SERVICES: [Service; 3] = [Service::Kept, Service::Revoked, Service::Added];

#[derive(Clone, Copy)]
enum Step {
    RepeatAttachment,
    AddRule,
    RevokeRule,
    Migrate,
}

struct Round<'a> {
    load: &'a Load,
    vm: Id,
    policy: Id,
    /// The VM's host, as far as the driver knows.
    host: Id,
    services: Vec<Service>,
    random: &'a mut StdRng,
}

pub async fn drive_adoptions(load: Arc<Load>, index: usize) {
    let (mut random, mut round_count) = (load.create_random("adoptions", index), 0);
    while load.pause(RETRY_DELAY, &mut random).await {
        round_count += 1;
        let name = format!("a{index}-{round_count}");
        let host = load.settings.hosts.choose(&mut random).expect("a cluster has a host").clone();
        let (vm, policy) = (create_id(format!("{}-{name}", load.tenant)), create_id(format!("{}.{name}", load.tenant)));
        let (agent, directory) = (&load.agents[&host], &load.agent_directories[&host]);
        // Nothing listens on these sockets. The probes stand in for the guest and the network.
        let port = PortSpec {
            vhost_user: Some(directory.join(format!("{name}g"))),
            uplink_vhost_user: Some(directory.join(format!("{name}u"))),
            adopt_connections_ms: Some(PERIOD.as_millis().saturating_as()),
            ..PortSpec::default()
        };
        let services = vec![Service::Kept, Service::Revoked];
        let mut round = Round { load: &load, vm, policy, host, services, random: &mut random };
        if let Some(mut adoption) = round.start_adoption(agent, &port).await {
            round.run_steps(&mut adoption, agent, &port).await;
            load.recorder.append(Record::Adoption(adoption));
        }
        // What a fault leaves behind ends with the cluster.
        let _ = timeout(CALL_TIMEOUT, agent.detach_port(&round.vm, None)).await;
        let options = WriteOptions::without_waiting();
        round.write(load.client.delete_vm(&round.vm, &options)).await;
        round.write(load.client.delete_policy(&round.policy, &options)).await;
    }
}

impl Round<'_> {
    /// Returns `None` if a fault has prevented or delayed the write.
    async fn write(&self, call: impl Future<Output = Result<Change, ClientError>>) -> Option<Change> {
        let _rollback_count = self.load.rollback_count.read().await;
        call.await.ok()
    }

    async fn put_policy(&self) -> Option<Change> {
        let create_rule = |&service: &Service| Rule {
            protocol: Some(protocol::TCP),
            destination_ports: PortRange::single(service as u16),
            ..Rule::new(create_id(format!("port-{}", service as u16)), 0, Direction::Egress, Action::Allow)
        };
        let rules = RuleSet::from_rules(self.services.iter().map(create_rule).collect()).expect("the rules are valid");
        self.write(self.load.client.put_policy(&self.policy, &rules, &WriteOptions::default())).await
    }

    async fn start_adoption(&self, agent: &AgentClient, port: &PortSpec) -> Option<Adoption> {
        let (Load { client, recorder, tenant, .. }, options) = (self.load, WriteOptions::default());
        self.put_policy().await?;
        let spec = VmSpec { source_check: Some(false), ..VmSpec::new(tenant.clone(), vec![self.policy.clone()]) };
        self.write(client.put_vm(&self.vm, &spec, &options)).await?;
        let placement = Placement { host: self.host.clone(), expected_epoch: None };
        let epoch = self.write(client.place_vm(&self.vm, &placement, &options)).await?.epoch?;
        let sent = recorder.read_clock();
        timeout(CALL_TIMEOUT, agent.attach_port(&self.vm, None, port)).await.ok()?.ok()?;
        let first_segment = self.send_segment(Service::Kept, FIRST_SOURCE_PORT, Direction::Ingress).await;
        (first_segment.reply?.epoch == epoch).then(|| Adoption {
            vm: self.vm.clone(),
            host: self.host.clone(),
            epoch,
            sent,
            received: first_segment.sent,
            period: PERIOD.as_micros().saturating_as(),
            revocation: None,
            segments: vec![first_segment],
        })
    }

    async fn run_steps(&mut self, adoption: &mut Adoption, agent: &AgentClient, port: &PortSpec) {
        let mut steps = [Step::RepeatAttachment, Step::AddRule, Step::RevokeRule, Step::Migrate];
        steps.shuffle(self.random);
        for step in steps {
            self.send_segments(adoption).await;
            match step {
                _ if self.load.is_stopped() => return,
                Step::RepeatAttachment => drop(timeout(CALL_TIMEOUT, agent.attach_port(&self.vm, None, port)).await),
                Step::AddRule => {
                    self.services.push(Service::Added);
                    self.put_policy().await;
                }
                Step::RevokeRule => {
                    self.services.retain(|&service| service != Service::Revoked);
                    let sent = self.load.recorder.read_clock();
                    adoption.revocation = Some((sent, self.put_policy().await.map(|change| change.revision)));
                }
                Step::Migrate => _ = self.migrate_vm(adoption).await,
            }
        }
        self.send_segments(adoption).await;
    }

    async fn migrate_vm(&mut self, adoption: &mut Adoption) -> Option<()> {
        let (client, options) = (&self.load.client, WriteOptions::default());
        let target = self.load.settings.hosts.iter().filter(|host| **host != self.host).choose(self.random)?;
        let epoch = self.write(client.prepare_migration(&self.vm, target, &options)).await?.epoch?;
        self.send_segments(adoption).await;
        self.write(client.cut_over_migration(&self.vm, epoch, &options)).await?;
        self.host = target.clone();
        Some(())
    }

    async fn send_segments(&mut self, adoption: &mut Adoption) {
        let deadline = Instant::now() + MEAN_STEP_INTERVAL.mul_f64(self.random.random_range(0.0..2.0));
        while Instant::now() < deadline {
            let newest_index: u16 = (adoption.segments.len() / SEGMENTS_PER_PORT).saturating_as();
            let index = if self.random.random() { newest_index } else { self.random.random_range(0..=newest_index) };
            let service = SERVICES[self.random.random_range(0..SERVICES.len())];
            let direction = if self.random.random_bool(0.4) { Direction::Egress } else { Direction::Ingress };
            adoption.segments.push(self.send_segment(service, FIRST_SOURCE_PORT + index, direction).await);
            sleep(SEGMENT_INTERVAL).await;
        }
    }

    async fn send_segment(&self, service: Service, guest_port: u16, direction: Direction) -> Segment {
        let is_reply = direction == Direction::Ingress;
        let packet = Packet {
            source_port: guest_port,
            destination_port: service as u16,
            is_reply,
            ..Packet::create_connection(0)
        };
        let (host, recorder) = (self.host.clone(), &self.load.recorder);
        let (sent, frame) = (recorder.read_clock(), packet.build_acknowledgement());
        let reply = self.load.probers[&host].send_frame(host.as_str(), self.vm.as_str(), direction, &frame).await.ok();
        let reply = reply.map(|reply| Reply { verdict: reply.verdict, epoch: reply.epoch, version: reply.version });
        Segment { service, guest_port, direction, host, sent, received: recorder.read_clock(), reply }
    }
}
