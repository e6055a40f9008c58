//! The agent's command-line options for flow logs.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};

const DEFAULT_RATE_LIMIT: u32 = 20_000;

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Flow logs")]
pub struct FlowLogConfig {
    /// Append flow records to this file, as JSON lines. It may be rotated at any time
    #[arg(long, env = "EPOCHWALL_FLOW_LOG_FILE", value_name = "PATH")]
    pub flow_log_file: Option<PathBuf>,
    /// Send flow records, as JSON lines, to the program that listens on this Unix stream socket
    #[arg(long, env = "EPOCHWALL_FLOW_LOG_SOCKET", value_name = "PATH")]
    pub flow_log_socket: Option<PathBuf>,
    /// Send flow records to this IPFIX collector, over UDP
    #[arg(long, env = "EPOCHWALL_IPFIX_COLLECTOR", value_name = "HOST:PORT", value_parser = parse_collector)]
    pub ipfix_collector: Option<String>,
    /// Most flow records per second from the packets of one VM. Further ones are counted as lost
    #[arg(long, env = "EPOCHWALL_FLOW_LOG_RATE_LIMIT", default_value_t = DEFAULT_RATE_LIMIT,
        value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub flow_log_rate_limit: u32,
    /// Also name the rules of policies that the VM's tenant does not own. Use it only if no tenant reads the records
    #[arg(long, env = "EPOCHWALL_FLOW_LOG_OPERATOR_RULES")]
    pub flow_log_operator_rules: bool,
}

impl Default for FlowLogConfig {
    fn default() -> Self {
        Self {
            flow_log_file: None,
            flow_log_socket: None,
            ipfix_collector: None,
            flow_log_rate_limit: DEFAULT_RATE_LIMIT,
            flow_log_operator_rules: false,
        }
    }
}

fn parse_collector(text: &str) -> Result<String, String> {
    let has_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port != 0);
    let is_host = |host: &str| !host.is_empty() && host.contains(':') == host.starts_with('[');
    match text.rsplit_once(':') {
        Some((host, port)) if is_host(host) && has_port(port) => Ok(text.to_owned()),
        _ => Err("expected HOST:PORT, such as 192.0.2.7:4739 or [2001:db8::7]:4739".to_owned()),
    }
}

impl FlowLogConfig {
    pub fn has_output(&self) -> bool {
        self.flow_log_file.is_some() || self.flow_log_socket.is_some() || self.ipfix_collector.is_some()
    }

    /// Refuses a file inside one of `directories`, which must not fill up.
    pub fn check_file_location<'a>(&self, directories: impl IntoIterator<Item = &'a Path>) -> Result<()> {
        let Some(path) = &self.flow_log_file else { return Ok(()) };
        let resolve_parent = |_| std::path::absolute(path)?.with_file_name("").canonicalize();
        let resolved = path.canonicalize().or_else(resolve_parent);
        let resolved = resolved.with_context(|| format!("--flow-log-file {}: invalid directory", path.display()))?;
        for directory in directories.into_iter().filter_map(|directory| directory.canonicalize().ok()) {
            ensure!(
                !resolved.starts_with(&directory),
                "--flow-log-file {} is inside the agent's directory {}, which must not fill up; use another, such as \
                 /var/log/epochwall",
                path.display(),
                directory.display()
            );
        }
        Ok(())
    }
}
