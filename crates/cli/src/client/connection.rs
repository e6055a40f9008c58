//! Finds the cluster and the credentials from flags, the environment or a `dev up` directory.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::Args;
use epochwall_client::{Client, MAX_TIMEOUT_MS};
use serde::Deserialize;

use super::exit_code::UsageError;

/// How long a command keeps trying while no node is reachable or has a leader.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct ContextArgs {
    /// API URLs of the store nodes
    #[arg(long, global = true, env = "EPOCHWALL_API", value_name = "URL,...", value_delimiter = ',')]
    api: Vec<String>,
    /// The cluster's CA certificate
    #[arg(long, global = true, env = "EPOCHWALL_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// The bearer token; other users can read it from the command line, so prefer the variable or --token-file
    #[arg(long, global = true, env = "EPOCHWALL_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file that holds the bearer token; --token takes precedence
    #[arg(long, global = true, env = "EPOCHWALL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A directory from `dev up` or `dev plan`, which supplies whatever the options above do not
    #[arg(long, global = true, env = "EPOCHWALL_DIR")]
    dir: Option<PathBuf>,
    /// How long each request may take, including the wait for enforcement
    #[arg(long, global = true, env = "EPOCHWALL_TIMEOUT_MS", default_value_t = 30_000, value_name = "MS",
        value_parser = clap::value_parser!(u64).range(1..=MAX_TIMEOUT_MS))]
    timeout_ms: u64,
    /// Print JSON for scripts
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
}

/// The fields of `cluster.json` that a client needs.
#[derive(Deserialize)]
struct ClusterFile {
    api: Vec<String>,
    ca_file: PathBuf,
    token: String,
}

pub struct Context {
    pub client: Client,
    pub timeout: Duration,
    pub is_json: bool,
}

impl ContextArgs {
    /// Connects, and runs `command` on a single-threaded runtime.
    pub fn run(&self, command: impl AsyncFnOnce(&Context) -> Result<()>) -> Result<()> {
        let context = self.create_context()?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command(&context))
    }

    fn create_context(&self) -> Result<Context> {
        let cluster = self.read_cluster_file()?;
        let cluster = cluster.as_ref();
        let require = |what: &str, options: &str| {
            UsageError(format!("{what} is not set: use {options}, or --dir with a directory from `dev up`"))
        };
        let urls = Some(&self.api).filter(|urls| !urls.is_empty()).or(cluster.map(|cluster| &cluster.api));
        let urls = urls.ok_or_else(|| require("the API address", "--api or EPOCHWALL_API"))?;
        let ca_file = self.ca_file.as_ref().or(cluster.map(|cluster| &cluster.ca_file));
        let ca_file = ca_file.ok_or_else(|| require("the CA certificate", "--ca-file or EPOCHWALL_CA_FILE"))?;
        let token = match (&self.token, &self.token_file, cluster) {
            (Some(token), _, _) | (None, None, Some(ClusterFile { token, .. })) => token.clone(),
            (None, Some(path), _) => {
                fs::read_to_string(path).with_context(|| format!("cannot read token file {}", path.display()))?
            }
            (None, None, None) => return Err(require("the token", "--token-file or EPOCHWALL_TOKEN").into()),
        };
        let timeout = Duration::from_millis(self.timeout_ms);
        let client = Client::new(urls, ca_file, &token)?.with_timeout(timeout).with_connect_timeout(CONNECT_TIMEOUT);
        Ok(Context { client, timeout, is_json: self.json })
    }

    fn read_cluster_file(&self) -> Result<Option<ClusterFile>> {
        let Some(directory) = &self.dir else { return Ok(None) };
        let path = directory.join("cluster.json");
        let read = || anyhow::Ok(serde_json::from_slice::<ClusterFile>(&fs::read(&path)?)?);
        let cluster = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Some(ClusterFile { ca_file: directory.join(&cluster.ca_file), ..cluster }))
    }
}
