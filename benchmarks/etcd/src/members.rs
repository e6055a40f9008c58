//! Three etcd members on loopback, with default durability.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::rpc::Connection;

const MEMBER_COUNT: usize = 3;
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;
const START_TIMEOUT: Duration = Duration::from_secs(30);

/// Dropping it kills the members and removes their data.
pub struct Members {
    pub client_urls: Vec<String>,
    _processes: Vec<Child>,
    directory: TempDir,
}

impl Members {
    pub async fn start(binary: &Path) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("etcd-baseline-").tempdir()?;
        // Development clusters start at 127.16.0.0.
        let subnet = format!("127.{}.{}", rand::random_range(1..16), rand::random::<u8>());
        let format_url = |index: usize, port| format!("http://{subnet}.{}:{port}", index + 1);
        let peers: Vec<_> =
            (0..MEMBER_COUNT).map(|index| format!("member-{index}={}", format_url(index, PEER_PORT))).collect();
        let spawn_member = |index| {
            let name = format!("member-{index}");
            let (client_url, peer_url) = (format_url(index, CLIENT_PORT), format_url(index, PEER_PORT));
            Command::new(binary)
                .args(["--name", &name, "--initial-cluster", &peers.join(",")])
                .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
                .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
                .args(["--logger=zap", "--log-level=error", "--quota-backend-bytes=8589934592", "--data-dir"])
                .arg(directory.path().join(&name))
                .stderr(File::create(directory.path().join(format!("{name}.log")))?)
                .kill_on_drop(true)
                .spawn()
        };
        let processes = (0..MEMBER_COUNT).map(spawn_member).collect::<Result<_, _>>();
        let members = Self {
            client_urls: (0..MEMBER_COUNT).map(|index| format_url(index, CLIENT_PORT)).collect(),
            _processes: processes.with_context(|| format!("cannot run {}", binary.display()))?,
            directory,
        };
        members.wait_until_ready().await?;
        Ok(members)
    }

    async fn wait_until_ready(&self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        for (index, url) in self.client_urls.iter().enumerate() {
            let put_value = async || Connection::open(url).await?.put_value("ready".into(), Vec::new()).await;
            while !matches!(tokio::time::timeout_at(deadline.into(), put_value()).await, Ok(Ok(()))) {
                let log = std::fs::read_to_string(self.directory.path().join(format!("member-{index}.log")))?;
                ensure!(Instant::now() < deadline, "{url} is not ready after {START_TIMEOUT:?}:\n{log}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }
}
