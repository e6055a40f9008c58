//! A cluster with a blocking HTTP client, a command runner and a packet prober.

use std::io::Write;
use std::ops::Deref;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use epochwall_client::{HttpClient, UNKNOWN_STATE_HEADER, create_http_client, load_tls_config};
use epochwall_harness::cluster::{ClusterConfig, LocalCluster};
use epochwall_harness::probe::{Prober, create_tcp_header};
use epochwall_policy::Direction;
use http::HeaderMap;
use http_body_util::BodyExt;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

pub const BINARY: &str = env!("CARGO_BIN_EXE_epochwall");

pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

/// For tests that inject no fault. Each uses a tenant of its own.
pub static SHARED: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::start(&ClusterConfig::new(3, 1, 3)));

pub struct TestCluster {
    cluster: LocalCluster,
    http: HttpClient,
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl TestCluster {
    pub fn start(config: &ClusterConfig) -> Self {
        Self::start_with_binary(Path::new(BINARY), config)
    }

    pub fn start_with_binary(binary: &Path, config: &ClusterConfig) -> Self {
        Self::wrap_cluster(LocalCluster::start(binary, config).unwrap())
    }

    pub fn wrap_cluster(cluster: LocalCluster) -> Self {
        Self { http: create_http_client(load_tls_config(&cluster.get_manifest().ca_file).unwrap()), cluster }
    }

    pub fn get_operator(&self) -> User<'_> {
        let manifest = self.get_manifest();
        User { cluster: self, token: manifest.token.clone(), url: manifest.api[0].clone(), headers: Vec::new() }
    }

    /// Returns the operator whose token the last restore issued.
    pub fn get_restored_operator(&self) -> User<'_> {
        User { token: self.read_restored_token().unwrap(), ..self.get_operator() }
    }

    /// Creates a tenant whose token has the tenant's name.
    pub fn create_tenant(&self, tenant: &str) -> User<'_> {
        self.create_user(json!({"id": tenant, "role": "tenant", "tenant": tenant}))
    }

    pub fn create_user(&self, token: Value) -> User<'_> {
        let created = self.get_operator().send("POST /v1/tokens", token).expect(200);
        User { token: created["secret"].as_str().unwrap().to_owned(), ..self.get_operator() }
    }

    /// Creates the policy `<tenant>.web`, which allows port 80, and places the VM `<tenant>-vm` with it on `host`.
    pub fn create_vm(&self, tenant: &str, host: &str) {
        let operator = self.get_operator();
        operator.send(&format!("PUT /v1/policies/{tenant}.web"), json!({"rules": [create_rule(80)]})).expect(200);
        let spec = json!({"tenant": tenant, "policies": [format!("{tenant}.web")]});
        operator.send(&format!("PUT /v1/vms/{tenant}-vm"), spec).expect(200);
        operator.send(&format!("POST /v1/vms/{tenant}-vm/place"), json!({"host": host})).expect(200);
    }

    /// Returns the leader's id, and the id of one follower.
    pub fn find_leader_and_follower(&self) -> (String, String) {
        let leader = self.get_operator().get("/v1/cluster")["leader"].as_str().unwrap().to_owned();
        let follower = if leader == "store-0" { "store-1" } else { "store-0" };
        (leader, follower.to_owned())
    }

    /// Returns whether `host` forwards a new inbound TCP connection to `port` of `vm`.
    pub fn is_forwarded(&self, host: &str, vm: &str, port: u16) -> bool {
        let header = create_tcp_header(([203, 0, 113, 9], 50_000), ([10, 0, 0, 5], port));
        RUNTIME.block_on(async {
            let prober = Prober::new(self.get_manifest()).await.unwrap();
            prober.send_packet(host, vm, Direction::Ingress, &header).await.unwrap().is_forwarded()
        })
    }
}

/// Waits until a restored store has a leader, and approves every token of its source.
pub fn approve_tokens(cluster: &LocalCluster) {
    let client = cluster.create_client().unwrap().with_token(&cluster.read_restored_token().unwrap()).unwrap();
    wait_until("the tokens are approved", || RUNTIME.block_on(client.approve_suspended_tokens()).is_ok());
}

/// Returns the rule `port-<port>`, which allows inbound TCP.
pub fn create_rule(port: u16) -> Value {
    json!({"id": format!("port-{port}"), "priority": 100, "direction": "ingress", "action": "allow", "protocol": "tcp",
        "destination_ports": port.to_string()})
}

/// Returns `field` of each item of a JSON array.
pub fn list_fields<'a>(items: &'a Value, field: &str) -> Vec<&'a str> {
    items.as_array().unwrap().iter().map(|item| item[field].as_str().unwrap()).collect()
}

#[track_caller]
pub fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_met() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[derive(Clone)]
pub struct User<'a> {
    cluster: &'a TestCluster,
    pub token: String,
    url: String,
    headers: Vec<(&'static str, String)>,
}

impl User<'_> {
    pub fn with_header(&self, name: &'static str, value: impl ToString) -> Self {
        let mut user = self.clone();
        user.headers.push((name, value.to_string()));
        user
    }

    /// Returns a user whose requests go to the store node `id`.
    pub fn with_store(&self, id: &str) -> Self {
        let manifest = self.cluster.get_manifest();
        let index = manifest.nodes.iter().position(|node| node.id.as_str() == id).unwrap();
        Self { url: manifest.api[index].clone(), ..self.clone() }
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.send(&format!("GET {path}"), Value::Null).expect(200)
    }

    /// `request` is a method and a path. A null `body` is omitted.
    pub fn send(&self, request: &str, body: Value) -> Reply {
        self.send_bytes(request, if body.is_null() { Vec::new() } else { body.to_string().into_bytes() })
    }

    pub fn send_bytes(&self, request: &str, body: Vec<u8>) -> Reply {
        let (method, path) = request.split_once(' ').unwrap();
        let mut builder = http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        builder = builder.header("authorization", format!("Bearer {}", self.token));
        if self.headers.iter().all(|(name, _)| *name != UNKNOWN_STATE_HEADER) {
            builder = builder.header(UNKNOWN_STATE_HEADER, "true");
        }
        builder = self.headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, value));
        RUNTIME.block_on(async {
            let (head, body) =
                self.cluster.http.request(builder.body(body.into()).unwrap()).await.unwrap().into_parts();
            let text = String::from_utf8_lossy(&body.collect().await.unwrap().to_bytes()).into_owned();
            Reply { request: request.to_owned(), status: head.status.as_u16(), headers: head.headers, text }
        })
    }

    /// Runs `epochwall` in the cluster's directory with the words of `arguments`.
    pub fn run(&self, arguments: &str) -> Run {
        self.run_with_input(arguments, "")
    }

    pub fn run_with_input(&self, arguments: &str, input: &str) -> Run {
        let mut command = Command::new(BINARY);
        command.current_dir(self.cluster.get_directory()).env("EPOCHWALL_DIR", ".").env("EPOCHWALL_TOKEN", &self.token);
        command.env("XDG_STATE_HOME", self.cluster.get_directory());
        run_command(command, arguments, input)
    }
}

pub fn run_command(mut command: Command, arguments: &str, input: &str) -> Run {
    command.args(arguments.split_whitespace()).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Run { arguments: arguments.to_owned(), exit_code: output.status.code(), stdout, stderr }
}

/// A child process writes the file: a descriptor of this process could be inherited by another test's fork, and would
/// keep the script from being executed.
pub fn write_script(path: &Path, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-c", "cat > \"$0\" && chmod +x \"$0\""]).arg(path);
    run_command(command, "", &format!("#!/bin/sh\n{script}\n")).expect(0, "");
}

#[must_use]
pub struct Reply {
    request: String,
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Reply {
    /// Returns the body. An error must be a problem document.
    #[track_caller]
    pub fn expect(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}: {}", self.request, self.text);
        let body: Value = serde_json::from_str(&self.text).unwrap();
        if status >= 400 {
            assert_eq!(self.headers["content-type"], "application/problem+json");
            assert_eq!(body["status"], status);
        }
        body
    }

    #[track_caller]
    pub fn expect_problem(&self, status: u16, detail: &str) -> Value {
        let problem = self.expect(status);
        assert_contains(problem["detail"].as_str().unwrap(), detail);
        problem
    }
}

#[must_use]
#[derive(Debug)]
pub struct Run {
    arguments: String,
    exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    /// Checks the exit code, and that `text` is in standard output for 0 and in standard error otherwise.
    #[track_caller]
    pub fn expect(&self, exit_code: i32, text: &str) -> &Self {
        assert_eq!(self.exit_code, Some(exit_code), "{}\n{}{}", self.arguments, self.stdout, self.stderr);
        assert_contains(if exit_code == 0 { &self.stdout } else { &self.stderr }, text);
        self
    }

    #[track_caller]
    pub fn expect_json(&self) -> Value {
        serde_json::from_str(&self.expect(0, "").stdout).unwrap()
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}
