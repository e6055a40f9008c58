//! The local API: HTTP and JSON on a Unix socket that only the agent's user can open.

mod adoption;
mod detachments;
mod flow_caches;
mod gates;
mod grants;
mod isolation;
mod port_defects;
mod port_repair;
mod port_sides;
mod port_states;
mod ports;
mod problem;
mod reattachment;
mod statistics;

use std::fs::{self, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, Uri};
use axum::routing::{get, post, put};
use epochwall_client::MAX_BODY_BYTES;
use epochwall_client::local::SocketPath;
use socket2::{Domain, SockAddr, Socket, Type};

pub(crate) use self::flow_caches::{FlowCacheRegistry, InheritedCaches};
pub(crate) use self::ports::{PortRegistry, close_ports};
use self::problem::LocalError;
pub(crate) use self::statistics::{convert_counters, describe_drops};
use crate::AgentNode;

const LISTEN_BACKLOG: i32 = 128;

type NodeState = State<Arc<AgentNode>>;

/// The caller holds the directory's lock, so a socket at `path` is one that a dead agent left.
#[allow(clippy::disallowed_methods, reason = "it precedes the session")]
pub(crate) fn bind_private_socket(path: &Path) -> anyhow::Result<UnixListener> {
    let bind_socket = || {
        fs::remove_file(path)
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        socket.bind(&SockAddr::unix(SocketPath::open(path)?.get_short_path())?)?;
        // Nobody can connect before `listen`.
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        socket.listen(LISTEN_BACKLOG)?;
        io::Result::Ok(OwnedFd::from(socket).into())
    };
    bind_socket().with_context(|| format!("cannot listen on {}", path.display()))
}

impl AgentNode {
    pub(crate) async fn serve_local_api(self: Arc<Self>) -> io::Result<()> {
        let listener = tokio::net::UnixListener::from_std(self.resources.api_listener.try_clone()?)?;
        axum::serve(listener, create_router().with_state(self)).await
    }
}

fn create_router() -> Router<Arc<AgentNode>> {
    Router::new()
        .route("/v1/status", get(gates::get_status))
        .route("/v1/restart", post(restart_agent))
        .route("/v1/vms/{vm}", get(gates::get_gate))
        .route("/v1/vms/{vm}/open", get(gates::wait_until_open))
        .route("/v1/vms/{vm}/release", post(gates::release_vm))
        .route("/v1/vms/{vm}/migration", post(grants::report_migration))
        .route("/v1/vms/{vm}/copy", post(grants::report_copy))
        .route("/v1/vms/{vm}/detachments", get(detachments::list_detachments))
        .route("/v1/grants", get(grants::list_grants))
        .route("/v1/vms/{vm}/counters", get(statistics::get_counters))
        .route("/v1/vms/{vm}/drops", get(statistics::list_drops))
        .route("/v1/vms/{vm}/replay", post(statistics::replay_capture))
        .route("/v1/ports", get(ports::list_ports))
        .route("/v1/ports/{*port}", put(ports::attach_port).delete(ports::detach_port))
        .fallback(async |uri: Uri| LocalError::new(StatusCode::NOT_FOUND, format!("{} does not exist", uri.path())))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(axum::middleware::map_response(problem::convert_rejection))
}

/// After a successful takeover this process exits, so only a failure has a response.
async fn restart_agent(State(node): NodeState) -> LocalError {
    let Err(error) = node.run_successor().await;
    LocalError::new(StatusCode::CONFLICT, format!("{error:#}; the running agent continues"))
}
