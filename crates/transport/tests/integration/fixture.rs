//! An authority in a temporary directory, and links between its nodes.

use std::time::Duration;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::{Endpoint, ExpectedPeer, Link, Listener, Role, Service, TransportConfig, TransportError};
use tempfile::TempDir;

pub const SERVICE: Service = Service {
    name: "epochwall/test/1",
    client_roles: &[Role::Agent],
    max_client_message_bytes: 64 << 20,
    max_server_message_bytes: 64 << 20,
};
pub const ANY_STORE: ExpectedPeer = ExpectedPeer::with_roles(&[Role::Store]);

pub struct Fixture {
    pub directory: TempDir,
    pub authority: Authority,
}

impl Fixture {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { authority: Authority::create(directory.path()).unwrap(), directory }
    }

    pub fn issue_files(&self, role: Role, id: &str) -> TransportConfig {
        self.authority.issue_files(&CertificateRequest::new(role, id.parse().unwrap()), self.directory.path()).unwrap()
    }

    pub fn create_endpoint(&self, role: Role, id: &str) -> Endpoint {
        Endpoint::new(&self.issue_files(role, id)).unwrap()
    }

    pub async fn start_store(&self, services: &[Service]) -> (Endpoint, Listener) {
        let store = self.create_endpoint(Role::Store, "store-0");
        let listener = store.listen("127.0.0.1:0".parse().unwrap(), services).await.unwrap();
        (store, listener)
    }
}

pub async fn connect_to_store(client: &Endpoint, listener: &Listener) -> Result<Link, TransportError> {
    client.connect(&listener.get_local_address().to_string(), SERVICE, ANY_STORE).await
}

/// Returns the client's link and the server's. The client uses the limits of `SERVICE`.
pub async fn create_link_pair(server_service: Service) -> (Link, Link) {
    let fixture = Fixture::new();
    let (_, mut listener) = fixture.start_store(&[server_service]).await;
    let client = connect_to_store(&fixture.create_endpoint(Role::Agent, "host-0"), &listener).await.unwrap();
    (client, listener.accept().await)
}

/// Turns a hang into a failure.
pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), future).await.expect("the operation did not complete within 30 s")
}
