//! Compares links with plain TCP and with tokio-rustls plus a writer task, on loopback.
//!
//! `link_benchmark` runs three alternating rounds, each contender in a new process. `link_benchmark NAME` runs one.
//! The echo server is one thread. It needs a limit of about 11,000 open files.

mod contenders;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::Az;
use bytes::Bytes;
use contenders::{Contender, Reader, Writer};
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::{Backoff, Role};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

const SMALL_MESSAGE: Bytes = Bytes::from_static(&[7; 100]);
const ROUND_TRIP_COUNT: usize = 20_000;
const LINK_COUNT: usize = 5000;
const FAN_OUT_ROUND_COUNT: usize = 20;
const STORM_THREAD_COUNT: usize = 4;
const STORM_TIMEOUT: Duration = Duration::from_secs(300);
const BULK_MESSAGE_BYTES: usize = 16 << 20;
const BULK_MESSAGE_COUNT: usize = 40;

type LinkHalves = (Writer, Reader);

fn main() -> Result<()> {
    let Some(name) = std::env::args().nth(1) else {
        for name in ["tcp", "tokio-rustls", "epochwall"].repeat(3) {
            ensure!(
                std::process::Command::new(std::env::current_exe()?).arg(name).status()?.success(),
                "{name} failed"
            );
        }
        return Ok(());
    };
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let directory = tempfile::tempdir()?;
    let request = CertificateRequest::new(Role::Store, "store-0".parse()?).with_names(["127.0.0.1"]);
    let config = Authority::create(directory.path())?.issue_files(&request, directory.path())?;
    let contender = Contender::new(&name, &config)?;

    let server_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let address = server_runtime.block_on(contender.clone().start_echo_server())?;
    let storm_runtime = Builder::new_multi_thread().worker_threads(STORM_THREAD_COUNT).enable_all().build()?;
    let client_runtime = Builder::new_current_thread().enable_all().build()?;
    println!("{name}");
    client_runtime.block_on(async {
        // A spawned task, unlike the future of `block_on`, is scheduled like the tasks of a node.
        let (server, storm) = (server_runtime.handle().clone(), storm_runtime.handle().clone());
        tokio::spawn(async move {
            let mut link = contender.connect(address).await?;
            measure_round_trips(&mut link).await?;
            measure_fan_out(&contender, address).await?;
            measure_storm(&contender, address, &server, &storm, &mut link).await?;
            measure_bulk(&mut link).await
        })
        .await?
    })
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn read_resident_bytes() -> Result<usize> {
    let statistics = std::fs::read_to_string("/proc/self/statm")?;
    Ok(statistics.split(' ').nth(1).context("/proc/self/statm has no second field")?.parse::<usize>()? * 4096)
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort();
    format!("p50 {:.1?} p99 {:.1?}", samples[samples.len() / 2], samples[samples.len() * 99 / 100])
}

async fn time_round_trip((writer, reader): &mut LinkHalves) -> Result<Duration> {
    let start = Instant::now();
    writer.send(SMALL_MESSAGE).await?;
    ensure!(reader.receive().await? == SMALL_MESSAGE, "the echo differs from the message");
    Ok(start.elapsed())
}

async fn measure_round_trips(link: &mut LinkHalves) -> Result<()> {
    let cpu_start = read_cpu_time(ClockId::ProcessCPUTime);
    let mut samples = Vec::with_capacity(ROUND_TRIP_COUNT);
    for _ in 0..ROUND_TRIP_COUNT {
        samples.push(time_round_trip(link).await?);
    }
    let cpu_time = (read_cpu_time(ClockId::ProcessCPUTime) - cpu_start) / (2 * ROUND_TRIP_COUNT).az::<u32>();
    println!("  round trip: {}; CPU per message, both ends: {cpu_time:.2?}", format_percentiles(samples));
    Ok(())
}

async fn measure_fan_out(contender: &Contender, address: SocketAddr) -> Result<()> {
    let resident_start = read_resident_bytes()?;
    let mut links = Vec::with_capacity(LINK_COUNT);
    for _ in 0..LINK_COUNT {
        let mut link = contender.connect(address).await?;
        time_round_trip(&mut link).await?;
        links.push(link);
    }
    let link_bytes = (read_resident_bytes()? - resident_start) / (2 * LINK_COUNT);
    let cpu_start = read_cpu_time(ClockId::ProcessCPUTime);
    for _ in 0..FAN_OUT_ROUND_COUNT {
        for (writer, _) in &mut links {
            writer.send(SMALL_MESSAGE).await?;
        }
        for (_, reader) in &mut links {
            ensure!(reader.receive().await? == SMALL_MESSAGE, "the echo differs from the message");
        }
    }
    let cpu_time =
        (read_cpu_time(ClockId::ProcessCPUTime) - cpu_start) / (2 * LINK_COUNT * FAN_OUT_ROUND_COUNT).az::<u32>();
    println!("  {LINK_COUNT} links: CPU per message, both ends: {cpu_time:.2?}; memory per end: {link_bytes} B");
    Ok(())
}

/// Opens `LINK_COUNT` links at once, while `link` keeps exchanging messages with the same server thread.
async fn measure_storm(
    contender: &Contender,
    address: SocketAddr,
    server: &Handle,
    storm_runtime: &Handle,
    link: &mut LinkHalves,
) -> Result<()> {
    // Lets the server close the links of the previous measurement.
    tokio::time::sleep(Duration::from_millis(300)).await;
    let read_server_cpu_time = || server.spawn(async { read_cpu_time(ClockId::ThreadCPUTime) });
    let (start, cpu_start) = (Instant::now(), read_server_cpu_time().await?);
    let mut connections = JoinSet::new();
    for _ in 0..LINK_COUNT {
        let contender = contender.clone();
        let establish_link = async move {
            let mut backoff = Backoff::default();
            let mut retry_count = 0;
            // The listener closes the connections beyond its queue, so a slower machine needs more attempts.
            loop {
                match contender.connect(address).await {
                    Ok(mut link) => return time_round_trip(&mut link).await.map(|_| (link, retry_count)),
                    Err(error) if start.elapsed() > STORM_TIMEOUT => {
                        return Err(error.context(format!("no link after {STORM_TIMEOUT:?}")));
                    }
                    Err(_) => retry_count += 1,
                }
                backoff.wait().await;
            }
        };
        connections.spawn_on(establish_link, storm_runtime);
    }
    let is_finished = Arc::new(AtomicBool::new(false));
    let finish_flag = Arc::clone(&is_finished);
    let storm = storm_runtime.spawn(async move {
        let links = connections.join_all().await;
        finish_flag.store(true, Ordering::Relaxed);
        links
    });
    let mut samples = Vec::new();
    while samples.is_empty() || !is_finished.load(Ordering::Relaxed) {
        samples.push(time_round_trip(link).await?);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let rate = LINK_COUNT as f64 / start.elapsed().as_secs_f64();
    let cpu_time = (read_server_cpu_time().await? - cpu_start) / LINK_COUNT.az::<u32>();
    let retry_count: usize = storm.await?.into_iter().map(|link| link.map(|link| link.1)).sum::<Result<_>>()?;
    let longest = samples.iter().max().copied().unwrap_or_default();
    println!("  storm: {rate:.0} links/s, {retry_count} retries; server CPU per link: {cpu_time:.0?}");
    println!("  round trip during the storm: {} max {longest:.1?}", format_percentiles(samples));
    tokio::time::sleep(Duration::from_millis(300)).await;
    Ok(())
}

/// Sends a small message after each bulk message, and times its echo.
async fn measure_bulk((writer, reader): &mut LinkHalves) -> Result<()> {
    let bulk_message = Bytes::from(vec![1; BULK_MESSAGE_BYTES]);
    let mut samples = Vec::new();
    let start = Instant::now();
    for _ in 0..BULK_MESSAGE_COUNT {
        let bulk_start = Instant::now();
        writer.send_bulk(bulk_message.clone()).await?;
        // An inline writer is busy until here, so the small message was due 2 ms after the start at the latest.
        let due_time = bulk_start + Duration::from_millis(2);
        while Instant::now() < due_time {
            tokio::task::yield_now().await;
        }
        writer.send(SMALL_MESSAGE).await?;
        for _ in 0..2 {
            if reader.receive().await? == SMALL_MESSAGE {
                samples.push(due_time.elapsed());
            }
        }
    }
    ensure!(samples.len() == BULK_MESSAGE_COUNT, "{} echoes, expected {BULK_MESSAGE_COUNT}", samples.len());
    let rate = (BULK_MESSAGE_BYTES * BULK_MESSAGE_COUNT) as f64 / start.elapsed().as_secs_f64() / 1e9;
    println!("  bulk: {rate:.2} GB/s; round trip behind a 16 MiB message: {}", format_percentiles(samples));
    Ok(())
}
