//! Finds the cluster and the credentials from flags, the environment or a `dev up` directory.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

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
    /// The bearer token; other users can read it from the command line, so prefer EPOCHWALL_TOKEN or --token-file
    #[arg(long, global = true)]
    token: Option<String>,
    /// A file that holds the bearer token. The order is --token, --token-file, EPOCHWALL_TOKEN, EPOCHWALL_TOKEN_FILE
    #[arg(long, global = true, value_name = "FILE")]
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
    pub token: String,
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
        let token = self.read_token()?.or(cluster.map(|cluster| cluster.token.clone()));
        let token = token.ok_or_else(|| require("the token", "--token-file or EPOCHWALL_TOKEN"))?;
        let timeout = Duration::from_millis(self.timeout_ms);
        let client = Client::new(urls, ca_file, &token)?.with_timeout(timeout).with_connect_timeout(CONNECT_TIMEOUT);
        Ok(Context { client, timeout, is_json: self.json, token })
    }

    /// Either flag overrides both variables, so that `--token-file` never acts with an exported operator's token.
    fn read_token(&self) -> Result<Option<String>> {
        let (token, token_file) = match (&self.token, &self.token_file) {
            (None, None) => (
                env::var_os("EPOCHWALL_TOKEN").map(|token| token.to_string_lossy().into_owned()),
                env::var_os("EPOCHWALL_TOKEN_FILE").map(PathBuf::from),
            ),
            (token, token_file) => (token.clone(), token_file.clone()),
        };
        let (None, Some(path)) = (&token, token_file) else { return Ok(token) };
        fs::read_to_string(&path).map(Some).with_context(|| format!("cannot read token file {}", path.display()))
    }

    fn read_cluster_file(&self) -> Result<Option<ClusterFile>> {
        let Some(directory) = &self.dir else { return Ok(None) };
        let path = directory.join("cluster.json");
        let read = || anyhow::Ok(serde_json::from_slice::<ClusterFile>(&fs::read(&path)?)?);
        let cluster = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Some(ClusterFile { ca_file: directory.join(&cluster.ca_file), ..cluster }))
    }
}
