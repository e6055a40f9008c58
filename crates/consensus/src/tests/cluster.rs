//! A cluster in one process, and the faults that tests apply to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use az::{SaturatingAs, WrappingAs};
use bytes::Bytes;
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_policy::Id;
use epochwall_transport::{Endpoint, Role};
use futures_util::FutureExt;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::proxy::{BlockedPairs, Proxy, get_source_address};
use super::{DiskFaults, History, TEST_TIMEOUT, wait_for_value, wait_until};
use crate::types::RaftId;
use crate::{Consensus, ConsensusConfig, SERVICES, StateMachine, Status, create_cluster};

pub const ELECTION_TIMEOUT: Duration = Duration::from_millis(150);

pub struct Process {
    pub consensus: Consensus<History>,
    pub history: Arc<History>,
    accept_task: JoinHandle<()>,
}

pub struct Store {
    pub id: Id,
    pub config: ConsensusConfig,
    pub endpoint: Endpoint,
    pub proxy: Proxy,
    /// The stores in its `--stores`, by default all.
    pub listed_indexes: Vec<usize>,
    pub process: Option<Process>,
}

pub struct Cluster {
    pub stores: Vec<Store>,
    /// Every content whose proposal succeeded, with the position that it returned.
    pub acknowledged: Vec<(usize, Bytes)>,
    proposal_count: usize,
    blocked_pairs: BlockedPairs,
    directory: TempDir,
}

impl Cluster {
    /// Creates a cluster on store 0, with the first `voter_count` stores as voters, and starts nothing.
    pub async fn create(voter_count: usize, store_count: usize) -> Self {
        let _ = tracing_subscriber::fmt()
            .with_test_writer()
            .with_ansi(false)
            .with_env_filter("epochwall_consensus=info")
            .try_init();
        let directory = tempfile::tempdir().unwrap();
        let authority = Authority::create(directory.path()).unwrap();
        let blocked_pairs = BlockedPairs::default();
        let mut stores = Vec::new();
        for index in 0..store_count {
            let id: Id = format!("store-{index}").parse().unwrap();
            let request = CertificateRequest::new(Role::Store, id.clone());
            let mut transport = authority.issue_files(&request, directory.path()).unwrap();
            transport.source_address = Some(get_source_address(index));
            let config = ConsensusConfig {
                runtime_directory: Some(directory.path().join(format!("runtime-{index}"))),
                election_timeout_ms: ELECTION_TIMEOUT.as_millis().saturating_as::<u64>(),
                ..ConsensusConfig::new(directory.path().join(format!("data-{index}")))
            };
            let proxy = Proxy::start(index, blocked_pairs.clone()).await;
            let (endpoint, listed_indexes) = (Endpoint::new(&transport).unwrap(), (0..store_count).collect());
            stores.push(Store { id, config, endpoint, proxy, listed_indexes, process: None });
        }
        let cluster = Self { stores, acknowledged: Vec::new(), proposal_count: 0, blocked_pairs, directory };
        cluster.initialize_store(0, 1, voter_count).unwrap();
        cluster
    }

    pub fn initialize_store(&self, index: usize, cluster_id: u64, voter_count: usize) -> anyhow::Result<()> {
        let describe = |store: &Store| (store.id.clone(), store.proxy.address.to_string());
        let voters: Vec<_> = self.stores[..voter_count].iter().map(describe).collect();
        let write_state = History::default().capture_snapshot();
        create_cluster(self.get_data_directory(index), cluster_id, &self.stores[index].id, &voters, write_state)
    }

    pub async fn start(voter_count: usize) -> Self {
        Self::create(voter_count, voter_count).await.start_all().await
    }

    /// Three voters led by store 0, with an election timeout that a busy machine does not reach.
    pub async fn start_with_stable_leader() -> Self {
        let mut cluster = Self::create(3, 3).await;
        cluster.stores.iter_mut().for_each(|store| store.config.election_timeout_ms = 3000);
        cluster.start_stores(0..3).await;
        wait_until("every store runs Raft", || (0..3).all(|index| cluster.get_raft_id(index).is_some())).await;
        cluster.get_consensus(0).node.get_instance().unwrap().raft.trigger().elect(false).await.unwrap();
        cluster.move_leadership(0).await;
        cluster.wait_until_converged().await;
        cluster
    }

    pub async fn start_all(mut self) -> Self {
        self.start_stores(0..self.stores.len()).await;
        self.wait_until_converged().await;
        self
    }

    pub fn set_snapshot_threshold(&mut self, bytes: u64) {
        self.stores.iter_mut().for_each(|store| store.config.snapshot_threshold_bytes = bytes);
    }

    pub async fn try_start_store(&mut self, index: usize) -> anyhow::Result<()> {
        let addresses: Vec<_> = self.stores.iter().map(|store| store.proxy.address.to_string()).collect();
        let store = &mut self.stores[index];
        let mut listener = store.endpoint.listen("127.0.0.1:0".parse()?, SERVICES).await?;
        let (config, endpoint, history) = (store.config.clone(), store.endpoint.clone(), Arc::new(History::default()));
        let (address, api_url) = (addresses[index].clone(), format!("https://{}", store.id));
        let addresses = store.listed_indexes.iter().map(|listed| addresses[*listed].clone()).collect();
        let consensus = Consensus::start(config, endpoint, address, addresses, api_url, Arc::clone(&history)).await?;
        *store.proxy.backend.lock() = Some(listener.get_local_address());
        let acceptor = consensus.clone();
        let accept_task = tokio::spawn(async move {
            loop {
                acceptor.accept_link(listener.accept().await);
            }
        });
        store.process = Some(Process { consensus, history, accept_task });
        Ok(())
    }

    pub async fn start_stores(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.try_start_store(index).await.unwrap();
        }
    }

    /// Stops processes without a transfer of leadership. Their marks survive.
    pub async fn kill_stores(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let mut processes = Vec::new();
        for index in indexes {
            *self.stores[index].proxy.backend.lock() = None;
            processes.extend(self.stores[index].process.take());
        }
        let stop_process = async |process: Process| {
            process.accept_task.abort();
            let faults = &process.consensus.node.storage.log.shared.faults;
            // A stalled write never reaches the disk.
            faults.is_full.fetch_or(faults.is_stalled.load(Ordering::SeqCst), Ordering::SeqCst);
            faults.is_stalled.store(false, Ordering::SeqCst);
            process.consensus.stop().await;
        };
        futures_util::future::join_all(processes.into_iter().map(stop_process)).await;
    }

    /// Stops processes and removes their marks.
    pub async fn power_off_stores(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        self.kill_stores(indexes.clone()).await;
        for index in indexes {
            fs::remove_dir_all(self.stores[index].config.runtime_directory.as_ref().unwrap()).unwrap();
        }
    }

    pub fn get_data_directory(&self, index: usize) -> &Path {
        &self.stores[index].config.data_directory
    }

    /// Restarts a store, and returns a copy of its disk from in between.
    pub async fn copy_disk(&mut self, index: usize) -> PathBuf {
        self.kill_stores([index]).await;
        let copy = tempfile::tempdir_in(self.directory.path()).unwrap().keep();
        copy_directory(self.get_data_directory(index), &copy);
        self.start_stores([index]).await;
        self.wait_until_converged().await;
        copy
    }

    pub fn restore_disk(&self, index: usize, copy: &Path) {
        self.erase_disk(index);
        copy_directory(copy, self.get_data_directory(index));
    }

    pub fn erase_disk(&self, index: usize) {
        fs::remove_dir_all(self.get_data_directory(index)).unwrap();
    }

    /// Inverts one bit of the first occurrence of `pattern` in the files whose names start with `name_prefix`.
    pub fn corrupt_file(&self, index: usize, name_prefix: &str, pattern: &[u8]) {
        let (path, offset) = self.find_content(index, name_prefix, pattern);
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    /// Returns the file and the offset of that occurrence.
    pub fn find_content(&self, index: usize, name_prefix: &str, pattern: &[u8]) -> (PathBuf, usize) {
        for entry in fs::read_dir(self.get_data_directory(index)).unwrap().map(Result::unwrap) {
            let bytes = fs::read(entry.path()).unwrap();
            if entry.file_name().to_string_lossy().starts_with(name_prefix)
                && let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern)
            {
                return (entry.path(), offset);
            }
        }
        panic!("no file {name_prefix}* contains {pattern:?}");
    }

    pub fn get_last_content(&self) -> Bytes {
        self.acknowledged.last().unwrap().1.clone()
    }

    pub async fn wait_for_failure(&self, index: usize) -> String {
        let failure = tokio::time::timeout(TEST_TIMEOUT, self.get_consensus(index).wait_for_failure()).await;
        failure.expect("the store did not fail").to_string()
    }

    /// Blocks connections that a store of `sources` opens to a store of `targets`.
    pub fn block_connections(&self, sources: &[usize], targets: &[usize]) {
        let pairs = sources.iter().flat_map(|source| targets.iter().map(move |target| (*source, *target)));
        self.blocked_pairs.send_modify(|blocked| blocked.extend(pairs));
    }

    pub fn isolate_store(&self, index: usize) {
        self.block_connections(&[index], &self.list_others(index));
        self.block_connections(&self.list_others(index), &[index]);
    }

    /// The old address then leads nowhere.
    pub async fn change_address(&mut self, index: usize) {
        self.stores[index].proxy = Proxy::start(index, self.blocked_pairs.clone()).await;
    }

    pub fn heal_network(&self) {
        self.blocked_pairs.send_modify(|blocked| blocked.clear());
    }

    pub fn list_others(&self, index: usize) -> Vec<usize> {
        (0..self.stores.len()).filter(|other| *other != index).collect()
    }

    fn list_running(&self) -> Vec<usize> {
        (0..self.stores.len()).filter(|index| self.stores[*index].process.is_some()).collect()
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.stores[index].process.as_ref().expect("the store is running")
    }

    pub fn get_consensus(&self, index: usize) -> &Consensus<History> {
        &self.get_process(index).consensus
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_consensus(index).watch_status().borrow().clone()
    }

    pub fn get_raft_id(&self, index: usize) -> Option<RaftId> {
        self.get_consensus(index).node.get_instance().map(|instance| instance.raft_id)
    }

    pub fn get_disk_faults(&self, index: usize) -> &DiskFaults {
        &self.get_consensus(index).node.storage.log.shared.faults
    }

    /// Among the stores that consider themselves leaders, the one with the highest term.
    pub fn find_leader(&self) -> Option<usize> {
        let leaders = self.list_running().into_iter().filter(|index| self.get_status(*index).is_leader);
        leaders.max_by_key(|index| self.get_status(*index).term)
    }

    pub async fn wait_for_leader(&self) -> usize {
        wait_for_value("a store leads", || self.find_leader()).await
    }

    pub async fn move_leadership(&self, index: usize) {
        let transfer = async {
            while let leader = self.wait_for_leader().await
                && leader != index
            {
                let _ = self.get_consensus(leader).transfer_leadership(Some(&self.stores[index].id)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, transfer).await.expect("leadership was not transferred");
    }

    /// Proposes a unique content of at least `length` bytes, again under a new content until a proposal succeeds.
    pub async fn write_entry(&mut self, length: usize) {
        let write = async {
            loop {
                self.proposal_count += 1;
                let mut content = format!("entry {}.", self.proposal_count).into_bytes();
                content.resize(length.max(content.len()), self.proposal_count.wrapping_as::<u8>());
                let content = Bytes::from(content);
                match self.get_consensus(self.wait_for_leader().await).propose(content.clone()).await {
                    Ok(position) => return self.acknowledged.push((position, content)),
                    Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
                }
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, write).await.expect("no proposal succeeded");
    }

    pub async fn write_entries(&mut self, count: usize) {
        for _ in 0..count {
            self.write_entry(0).await;
        }
    }

    /// Waits until every running store is an admitted voter, then checks their histories.
    pub async fn wait_until_converged(&mut self) {
        self.check_histories(&self.list_running()).await;
    }

    /// Checks that the stores become admitted, agree, and have every acknowledged entry at its position.
    pub async fn check_histories(&mut self, indexes: &[usize]) {
        let is_established_voter = |index: &usize| {
            let node = &self.get_consensus(*index).node;
            let is_membership_final = node.get_instance().is_some_and(|instance| {
                let stored = instance.get_membership();
                stored.nodes().count() == self.get_status(*index).members.len()
                    && stored.get_node(&instance.raft_id) == Some(&node.own_peer)
            });
            self.get_status(*index).is_admitted && is_membership_final
        };
        wait_until("the stores are admitted", || indexes.iter().all(is_established_voter)).await;
        self.write_entry(0).await;
        let length = self.acknowledged.last().unwrap().0 + 1;
        let mut histories = Vec::new();
        for index in indexes {
            let entries = &self.get_process(*index).history.entries;
            let get_prefix = || Some(entries.lock().as_ref()?.get(..length)?.to_vec());
            histories.push(wait_for_value("a store has applied the last entry", get_prefix).await);
        }
        assert!(histories.windows(2).all(|pair| pair[0] == pair[1]), "the stores' histories differ");
        for (position, content) in &self.acknowledged {
            let actual = histories[0].get(*position).and_then(|(_, data)| data.as_ref());
            assert!(actual == Some(content), "the acknowledged entry at position {position} is lost");
        }
    }

    /// Leaves store 0 as the leader, with acknowledged entries that store 1 has and store 2, now killed, lacks.
    pub async fn commit_without_store_2(&mut self) {
        self.move_leadership(0).await;
        self.kill_stores([2]).await;
        self.write_entries(5).await;
    }

    /// Checks, for long enough to hold several elections, that none of the stores commits or confirms anything.
    pub async fn assert_unavailable(&self, indexes: &[usize]) {
        for _ in 0..8 {
            tokio::time::sleep(ELECTION_TIMEOUT).await;
            for index in indexes {
                assert!(self.get_consensus(*index).confirm_leadership().await.is_err(), "store {index} leads");
                let failure = self.get_consensus(*index).wait_for_failure().now_or_never();
                assert!(failure.is_none(), "store {index} has failed: {failure:?}");
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in self.stores.iter().filter_map(|store| store.process.as_ref()) {
            process.consensus.node.storage.log.shared.faults.is_stalled.store(false, Ordering::SeqCst);
            process.history.is_stalled.store(false, Ordering::SeqCst);
            process.accept_task.abort();
        }
    }
}

pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}
