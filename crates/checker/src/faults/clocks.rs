//! Steps each node's wall clock with libfaketime, or slews its clocks, during all other faults.
//!
//! The library changes only what a process reads through libc, such as `Instant`. It would apply a step to a slewed
//! monotonic clock too, so a run does one or the other.

use std::collections::HashSet;
use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochwall_harness::cluster::{LocalCluster, Manifest, Node, Role};
use rand::Rng;

use crate::history::{ClockStep, Record};
use crate::load::Load;

/// libfaketime reads a node's offset file again after this time.
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Certificates are valid from 30 days before their issuance.
const MAX_OFFSET_SECONDS: i64 = 20 * 86_400;
const STEP_PROBABILITY: f64 = 0.1;
const FAULTY_NODE_STEP_PROBABILITY: f64 = 0.5;
/// chrony's default limit. Hosts run slow and the other nodes fast, which would make a lease outlast the wait for it.
const SLEW_RATE: f64 = 1.0 / 12.0;
const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
/// libfaketime creates these files, followed by the pid, and a killed process leaves them behind.
const SHARED_MEMORY_PREFIXES: [&str; 2] = ["faketime_shm_", "sem.faketime_sem_"];

/// Must outlive the cluster.
pub struct FakeClocks {
    library: PathBuf,
    /// Holds each node's offset file.
    directory: PathBuf,
    is_slewed: bool,
    earlier_leaked_files: HashSet<PathBuf>,
}

impl FakeClocks {
    pub fn create(library: &Path, output_directory: &Path, is_slewed: bool) -> Result<Self> {
        let library = library.canonicalize().with_context(|| format!("cannot find {}", library.display()))?;
        let directory = output_directory.canonicalize()?.join("clocks");
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(Self { library, directory, is_slewed, earlier_leaked_files: list_leaked_files() })
    }

    pub fn add_environment(&self, node: &mut Node) {
        node.environment.insert("LD_PRELOAD".into(), self.library.display().to_string());
        if self.is_slewed {
            let rate = if node.role == Role::Agent { 1.0 - SLEW_RATE } else { 1.0 + SLEW_RATE };
            node.environment.insert("FAKETIME".into(), format!("+0 x{rate:.4}"));
            return;
        }
        let variables = [
            ("FAKETIME_TIMESTAMP_FILE", self.directory.join(node.id.as_str()).display().to_string()),
            ("FAKETIME_CACHE_DURATION", STEP_INTERVAL.as_secs().to_string()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ];
        node.environment.extend(variables.map(|(name, value)| (name.to_owned(), value)));
    }

    /// The dynamic linker ignores a library that it cannot load.
    pub fn check_preloaded(&self, cluster: &LocalCluster) -> Result<()> {
        let mappings = fs::read_to_string(format!("/proc/{}/maps", cluster.get_manifest().nodes[0].pid))?;
        let library = self.library.to_string_lossy();
        ensure!(mappings.contains(&*library), "the nodes did not load {library}");
        Ok(())
    }

    pub async fn step_continuously(&self, manifest: &Manifest, load: &Load) -> Result<Infallible> {
        let (mut random, temporary_path) = (load.create_random("clocks", 0), self.directory.join(".offset"));
        loop {
            tokio::time::sleep(STEP_INTERVAL).await;
            for node in &manifest.nodes {
                let is_faulty = load.faulty_nodes.read().contains(&node.id);
                if !random.random_bool(if is_faulty { FAULTY_NODE_STEP_PROBABILITY } else { STEP_PROBABILITY }) {
                    continue;
                }
                let offset_seconds = random.random_range(-MAX_OFFSET_SECONDS..=MAX_OFFSET_SECONDS);
                let path = self.directory.join(node.id.as_str());
                (fs::write(&temporary_path, format!("{offset_seconds:+}\n")))
                    .and_then(|()| fs::rename(&temporary_path, &path))
                    .with_context(|| format!("cannot write {}", path.display()))?;
                let (node, time) = (node.id.clone(), load.recorder.read_clock());
                load.recorder.append(Record::ClockStep(ClockStep { node, time, offset_seconds }));
            }
        }
    }
}

impl Drop for FakeClocks {
    fn drop(&mut self) {
        // Another check may remove a file first.
        list_leaked_files().difference(&self.earlier_leaked_files).for_each(|path| _ = fs::remove_file(path));
    }
}

/// Returns libfaketime's files of processes that have ended.
fn list_leaked_files() -> HashSet<PathBuf> {
    let is_leaked = |name: &str| {
        let pid = SHARED_MEMORY_PREFIXES.iter().find_map(|prefix| name.strip_prefix(prefix));
        pid.is_some_and(|pid| !Path::new("/proc").join(pid).exists())
    };
    let entries = fs::read_dir(SHARED_MEMORY_DIRECTORY).into_iter().flatten().flatten();
    entries.filter(|entry| is_leaked(&entry.file_name().to_string_lossy())).map(|entry| entry.path()).collect()
}
