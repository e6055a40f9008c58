//! The client of an agent's local API: HTTP and JSON over a Unix socket.

mod socket_path;
mod types;

use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwall_policy::Id;
use http::header::{CONTENT_TYPE, HOST};
use http::{Method, Request, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UnixStream;

pub use self::socket_path::SocketPath;
pub use self::types::*;
use crate::ClientError;
use crate::types::StagedEpoch;

type Result<T> = std::result::Result<T, ClientError>;

/// The name of the socket in an agent's data directory.
pub const AGENT_SOCKET_NAME: &str = "agent.sock";
/// How long the agent may take, apart from a wait that the caller asks for.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a restart, a replay or a port request may take. The agent serves port requests one at a time, and an
/// attachment runs `ip` and `tc` seven times, which may also load kernel modules.
const LONG_OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct AgentClient {
    socket: PathBuf,
}

impl AgentClient {
    pub fn new(socket: PathBuf) -> Self {
        Self { socket }
    }

    pub fn get_socket_path(&self) -> &Path {
        &self.socket
    }

    pub async fn get_status(&self) -> Result<AgentStatus> {
        self.get_json("/v1/status").await
    }

    pub async fn get_gate(&self, vm: &Id) -> Result<GateStatus> {
        self.get_json(&format!("/v1/vms/{vm}")).await
    }

    /// Returns when the VM's gate is open at `epoch` or a later one.
    pub async fn wait_until_open(&self, vm: &Id, epoch: u64, timeout: Duration) -> Result<GateStatus> {
        let path = format!("/v1/vms/{vm}/open?epoch={epoch}&timeout_ms={}", timeout.as_millis());
        self.send_request(Method::GET, &path, Vec::new(), timeout).await
    }

    /// Closes the gate of a paused VM and hands off to the holder of the staged `epoch`.
    pub async fn release_vm(&self, vm: &Id, epoch: u64) -> Result<GateStatus> {
        let body = encode_json(&StagedEpoch { epoch });
        self.send_request(Method::POST, &format!("/v1/vms/{vm}/release"), body, Duration::ZERO).await
    }

    /// Lists the VMs that are placed or staged on the host, or only `vm`.
    pub async fn list_grants(&self, vm: Option<&Id>) -> Result<HostGrants> {
        self.get_json(&vm.map_or_else(|| "/v1/grants".to_owned(), |vm| format!("/v1/grants?vm={vm}"))).await
    }

    /// Returns before the store has decided. Repeat it until [`Self::list_grants`] shows the decision.
    pub async fn report_migration(&self, vm: &Id, report: MigrationReport) -> Result<MigrationReport> {
        self.send_request(Method::POST, &format!("/v1/vms/{vm}/migration"), encode_json(&report), Duration::ZERO).await
    }

    pub async fn report_copy(&self, vm: &Id, report: CopyReport) -> Result<CopyStatus> {
        self.send_request(Method::POST, &format!("/v1/vms/{vm}/copy"), encode_json(&report), Duration::ZERO).await
    }

    /// Lists the VM's vhost-user ports that this agent process has recently detached, and has not attached again.
    pub async fn list_detachments(&self, vm: &Id) -> Result<Vec<Detachment>> {
        self.get_json(&format!("/v1/vms/{vm}/detachments")).await
    }

    pub async fn list_ports(&self) -> Result<Vec<Port>> {
        self.send_request(Method::GET, "/v1/ports", Vec::new(), LONG_OPERATION_TIMEOUT).await
    }

    /// Unlike [`Self::list_ports`], this does not wait for the port requests in progress.
    pub async fn list_vm_ports(&self, vm: &Id) -> Result<Vec<Port>> {
        let mut ports: Vec<Port> = self.get_json(&format!("/v1/ports?vm={vm}")).await?;
        // An agent of release 0.4 ignores the parameter.
        ports.retain(|port| port.vm == *vm);
        Ok(ports)
    }

    /// A `nic` of `None` is the VM's primary NIC.
    pub async fn attach_port(&self, vm: &Id, nic: Option<&Id>, spec: &PortSpec) -> Result<Port> {
        self.send_request(Method::PUT, &format_port_path(vm, nic), encode_json(spec), LONG_OPERATION_TIMEOUT).await
    }

    pub async fn detach_port(&self, vm: &Id, nic: Option<&Id>) -> Result<Port> {
        self.send_request(Method::DELETE, &format_port_path(vm, nic), Vec::new(), LONG_OPERATION_TIMEOUT).await
    }

    pub async fn get_counters(&self, vm: &Id) -> Result<VmCounters> {
        self.get_json(&format!("/v1/vms/{vm}/counters")).await
    }

    /// Returns a sample of the VM's recent drops, oldest first.
    pub async fn list_drops(&self, vm: &Id) -> Result<Vec<DroppedPacket>> {
        self.get_json(&format!("/v1/vms/{vm}/drops")).await
    }

    /// Returns the verdict on each frame of a pcap or pcapng file. Nothing is transmitted.
    pub async fn replay_capture(&self, vm: &Id, query: &ReplayQuery, capture: Vec<u8>) -> Result<Vec<FrameVerdict>> {
        let query = serde_urlencoded::to_string(query).expect("the query has only scalar fields");
        self.send_request(Method::POST, &format!("/v1/vms/{vm}/replay?{query}"), capture, LONG_OPERATION_TIMEOUT).await
    }

    /// Has the agent replaced by a new process of the installed binary, and returns that one's status.
    pub async fn restart_agent(&self) -> Result<AgentStatus> {
        let previous_id = self.get_status().await?.process_id;
        // The old process answers only if the takeover fails.
        match self.send_request::<()>(Method::POST, "/v1/restart", Vec::new(), LONG_OPERATION_TIMEOUT).await {
            Ok(()) | Err(ClientError::AgentUnreachable { .. }) => {}
            Err(error) => return Err(error),
        }
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        loop {
            match self.get_status().await {
                Ok(status) if status.process_id != previous_id => return Ok(status),
                _ if Instant::now() < deadline => tokio::time::sleep(RESTART_POLL_INTERVAL).await,
                Ok(_) => return Err(ClientError::InvalidResponse(format!("process {previous_id} was not replaced"))),
                Err(error) => return Err(error),
            }
        }
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_request(Method::GET, path, Vec::new(), Duration::ZERO).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
        wait: Duration,
    ) -> Result<T> {
        let request = Request::builder().method(method).uri(path).header(HOST, "agent");
        let request = request.header(CONTENT_TYPE, "application/json").body(Full::new(Bytes::from(body)));
        let request = request.map_err(|error| ClientError::Configuration(error.to_string()))?;
        let timeout = wait + RESPONSE_TIMEOUT;
        let response = tokio::time::timeout(timeout, self.exchange_messages(request)).await;
        let (status, body) =
            response.unwrap_or_else(|_| Err(format!("no response within {timeout:?}").into())).map_err(|error| {
                ClientError::AgentUnreachable { socket: self.socket.clone(), reason: error.to_string() }
            })?;
        let describe_error = |error| ClientError::InvalidResponse(format!("HTTP {status}: {error}"));
        match status.is_success() {
            true => serde_json::from_slice(&body).map_err(describe_error),
            false => Err(ClientError::Problem(serde_json::from_slice(&body).map_err(describe_error)?)),
        }
    }

    async fn exchange_messages(
        &self,
        request: Request<Full<Bytes>>,
    ) -> std::result::Result<(StatusCode, Bytes), Box<dyn Error + Send + Sync>> {
        let path = SocketPath::open(&self.socket)?;
        let stream = TokioIo::new(UnixStream::connect(path.get_short_path()).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        tokio::spawn(connection);
        let response = sender.send_request(request).await?;
        Ok((response.status(), response.into_body().collect().await?.to_bytes()))
    }
}

fn encode_json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("request types have string keys")
}

fn format_port_path(vm: &Id, nic: Option<&Id>) -> String {
    nic.map_or_else(|| format!("/v1/ports/{vm}"), |nic| format!("/v1/ports/{vm}/{nic}"))
}
