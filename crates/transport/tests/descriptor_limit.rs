//! A process of its own, because the test uses up the file descriptors.

use std::fs::File;
use std::time::Duration;

use epochwall_authority::{Authority, CertificateRequest};
use epochwall_transport::{Endpoint, ExpectedPeer, Role, Service};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const SERVICE: Service = Service {
    name: "epochwall/test/1",
    client_roles: &[Role::Store],
    max_client_message_bytes: 1,
    max_server_message_bytes: 1,
};

#[tokio::test]
async fn the_listener_resumes_after_emfile() {
    let directory = tempfile::tempdir().unwrap();
    let request = CertificateRequest::new(Role::Store, "store-0".parse().unwrap());
    let config = Authority::create(directory.path()).unwrap().issue_files(&request, directory.path()).unwrap();
    let endpoint = Endpoint::new(&config).unwrap();
    let mut listener = endpoint.listen("127.0.0.1:0".parse().unwrap(), &[SERVICE]).await.unwrap();
    let address = listener.get_local_address().to_string();

    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut files: Vec<File> = std::iter::from_fn(|| File::open(&config.ca_file).ok()).collect();
    // One descriptor for the client's socket, and none for the accepted one.
    files.pop();
    let mut connect = std::pin::pin!(endpoint.connect(&address, SERVICE, ExpectedPeer::with_roles(&[Role::Store])));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut connect).await.is_err());
    drop(files);
    let _link = connect.await.unwrap();
    assert_eq!(listener.accept().await.peer, endpoint.get_identity());
}
