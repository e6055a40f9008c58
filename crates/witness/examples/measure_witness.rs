//! Measures how many renewals one witness answers per second of its thread's CPU time, over loopback.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use clap::Parser;
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_lease::*;
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_protocol::{Revision, SessionId};
use epochwall_transport::{Endpoint, Role, services};
use epochwall_witness::{WitnessConfig, WitnessNode};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100_000)]
    hosts: u32,
    /// Requests per host.
    #[arg(long, default_value_t = 10)]
    rounds: u32,
    /// Sending threads.
    #[arg(long, default_value_t = 4)]
    threads: u32,
    /// Requests that each thread keeps in flight. With 1 thread and 1 request, the witness wakes for each.
    #[arg(long, default_value_t = 32)]
    window: usize,
    /// Requests per second of all threads, evenly spaced as a fleet sends them. 45,000 need a window of about 150.
    #[arg(long)]
    rate: Option<u32>,
}

/// Returns the CPU time of this process's thread named `witness`.
fn read_witness_cpu_time() -> Duration {
    let mut tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let task = tasks.find(|task| std::fs::read_to_string(task.join("comm")).is_ok_and(|name| name == "witness\n"));
    let statistics = std::fs::read_to_string(task.unwrap().join("schedstat")).unwrap();
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}

fn build_requests(table: &LeaseTable, hosts: impl Iterator<Item = u32>, round_count: u32) -> Vec<Datagram> {
    let create_renewer =
        |host| Renewer::new(table.get_session_terms(host, SessionId(1)).unwrap(), table.get_witness_view());
    let mut renewers: Vec<_> = hosts.map(create_renewer).collect();
    let mut requests = Vec::new();
    for round in 0..round_count {
        for renewer in &mut renewers {
            renewer.handle_timeout(Revision::ZERO, Duration::from_secs(10) * round);
            if let Some(RenewerAction::Send { datagram, .. }) = renewer.poll_action() {
                requests.push(datagram);
            }
        }
    }
    requests
}

fn send_requests(address: SocketAddr, requests: &[Datagram], window: usize, interval: Duration) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    let mut send_at = Instant::now();
    for index in 0..requests.len() + window {
        while Instant::now() < send_at {
            std::hint::spin_loop();
        }
        send_at += interval;
        if index >= window {
            socket.recv(&mut [0; DATAGRAM_BYTES]).expect("a reply was lost");
        }
        if let Some(request) = requests.get(index) {
            socket.send(request).unwrap();
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let Arguments { hosts, rounds, threads, window, rate } = Arguments::parse();
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::create(directory.path()).unwrap();
    let create_endpoint = |role, id: &str| {
        let request = CertificateRequest::new(role, id.parse().unwrap());
        Endpoint::new(&authority.issue_files(&request, directory.path()).unwrap()).unwrap()
    };
    let any_port: SocketAddr = "127.0.0.1:0".parse().unwrap();
    let mut listener = create_endpoint(Role::Store, "store").listen(any_port, &[services::WITNESS_FEED]).await.unwrap();
    let address = listener.get_local_address();
    let member = Member { id: "witness".parse().unwrap(), address: address.to_string(), failure_domain: "rack".into() };
    let config = WitnessConfig {
        listen_address: address,
        advertised_address: member.address.clone(),
        failure_domain: member.failure_domain.clone(),
        store_addresses: vec![address.to_string()],
        record_path: None,
    };
    let node = WitnessNode::start(config, create_endpoint(Role::Witness, "witness")).unwrap();
    let mut link = listener.accept().await;
    let message = link.receiver.receive().await.unwrap();
    let WitnessToStore::Status(WitnessStatus { nonce, .. }) = message else { panic!("expected a status") };
    let mut table = LeaseTable::new(1, Duration::from_secs(5));
    table.apply(Revision(1), &LeaseCommand::InstallSecret([1; 32]));
    table.apply(Revision(2), &LeaseCommand::RegisterWitness { id: member.id.clone(), nonce, replaces: None });
    table.apply(
        Revision(3),
        &LeaseCommand::InstallSet { id: Revision(2), kind: SetKind::Dedicated, members: vec![member] },
    );
    link.sender.send(&WitnessFeed::default().handle_message(&table, &message).unwrap());
    while !node.get_statistics().is_member {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let requests: Vec<_> =
        (0..threads).map(|thread| build_requests(&table, (thread..hosts).step_by(threads as usize), rounds)).collect();
    let interval = rate.map_or(Duration::ZERO, |rate| Duration::from_secs(threads.into()) / rate);
    let start_cpu_time = read_witness_cpu_time();
    let start = Instant::now();
    std::thread::scope(|scope| {
        for requests in &requests {
            scope.spawn(move || send_requests(address, requests, window, interval));
        }
    });
    let seconds = start.elapsed().as_secs_f64();
    let cpu_seconds = (read_witness_cpu_time() - start_cpu_time).as_secs_f64();
    let approved = node.get_statistics().counters.approved;
    assert_eq!(approved, u64::from(hosts) * u64::from(rounds));
    println!("{:.0} renewals/s, {:.0} per CPU second", approved as f64 / seconds, approved as f64 / cpu_seconds);
}
