//! Gives each port between two interfaces a flow cache, and takes the caches of earlier processes over or stops them.
//!
//! A cache is [recorded](record) before its program is attached. Before it first forwards, the port file gets the form
//! that keeps release 0.3 from starting: that release would open a session while the cache forwards under the old one.

mod record;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result, ensure};
use epochwall_datapath::{FlowCache, FlowCacheAttachment, FlowCacheMode, FlowCacheProgram, PortId};
use epochwall_host_network::run_blocking;
use epochwall_protocol::messages::SessionSecret;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::spawn_blocking;

use self::record::{Attachments, create_writing_job, read_attachments};
use super::ports::{PortFile, PortRecord};
use crate::descriptor_store::{list_inherited_maps, remove_map, store_map};
use crate::{AgentNode, DirectoryLock};

const LOST_INTERFACE_REASON: &str = "an interface was deleted";

pub(crate) struct FlowCacheRegistry {
    mode: FlowCacheMode,
    /// As recorded. Those that the datapath lacks are inactive.
    attachments: Mutex<Attachments>,
    /// Why the last attempt to give a port a cache failed.
    failures: Mutex<BTreeMap<PortId, String>>,
}

impl FlowCacheRegistry {
    pub fn new(mode: FlowCacheMode) -> Self {
        Self { mode, attachments: Mutex::default(), failures: Mutex::default() }
    }
}

/// The caches of an earlier process. They forward under its lease until [`AgentNode::adopt_flow_caches`].
#[derive(Default)]
pub(crate) struct InheritedCaches {
    attachments: Attachments,
    caches: Vec<(PortId, FlowCache)>,
}

impl InheritedCaches {
    /// For a process without a running predecessor. Also returns the secrets that prove the earlier sessions ended. There are
    /// none if a cache can be neither mapped nor detached, so the next session then waits for the previous lease.
    pub fn recover(lock: &DirectoryLock) -> (Self, Vec<SessionSecret>) {
        let mut inherited = Self::default();
        let Err(error) = inherited.open_caches(lock) else { return (inherited, lock.read_secrets()) };
        tracing::warn!("cannot stop the flow caches of the previous agent, so its lease must end first: {error}");
        lock.write_secrets(Vec::new());
        lock.flush_secrets();
        if lock.read_secrets().is_empty() {
            let _ = create_writing_job(lock, inherited.attachments.clone())();
        }
        (inherited, Vec::new())
    }

    fn open_caches(&mut self, lock: &DirectoryLock) -> io::Result<()> {
        self.attachments = read_attachments(lock)?;
        let (mut descriptors, mut result) = (list_inherited_maps(), Ok(()));
        for (id, attachment) in &self.attachments {
            let descriptor = descriptors.extract_if(.., |descriptor| attachment.has_map(&*descriptor)).next();
            match attachment.open_cache(descriptor) {
                Ok(cache) => self.caches.push((id.clone(), cache)),
                Err(error) => {
                    tracing::info!(port = %id, %error, "detaching a flow cache that this process cannot map");
                    result = result.and(attachment.detach());
                }
            }
        }
        result
    }

    /// For a successor, whose predecessor has passed the descriptors of all its active caches.
    pub fn from_descriptors(lock: &DirectoryLock, descriptors: Vec<(PortId, OwnedFd)>) -> Result<Self> {
        let attachments = read_attachments(lock).context("cannot take the flow caches over")?;
        let open_cache = |(id, descriptor): (PortId, _)| {
            let attachment = attachments.get(&id).with_context(|| format!("the flow cache of {id} has no record"))?;
            Ok((id, attachment.open_cache(Some(descriptor))?))
        };
        let caches = descriptors.into_iter().map(open_cache).collect::<Result<_>>()?;
        Ok(Self { attachments, caches })
    }
}

impl AgentNode {
    /// After the call, no cache forwards anything that this process's gates and lease do not permit. It must precede this
    /// process's first request or report, so no other task may have run.
    pub(crate) fn adopt_flow_caches(&self, InheritedCaches { attachments, caches }: InheritedCaches) {
        assert!(
            caches.is_empty() || Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread,
            "an agent with flow caches needs a single-threaded runtime"
        );
        let file = self.ports.get_published_file();
        for (id, cache) in caches {
            let attachment = attachments[&id];
            let has_port =
                file.ports.get(&id).and_then(PortRecord::get_both_indexes) == Some(attachment.interface_indexes);
            if !has_port || !attachment.is_attached() {
                cache.deactivate();
                continue;
            }
            // It blocks only before a session. A predecessor with a cache has already renamed the file.
            let result = self.ports.create_renaming_job(true)().inspect_err(|_| cache.deactivate());
            if let Err(error) = result.and_then(|()| self.activate_cache(&id, attachment, cache)) {
                tracing::warn!(port = %id, "cannot continue the flow cache: {error:#}");
            }
        }
        *self.flow_caches.attachments.lock() = attachments;
    }

    fn activate_cache(&self, id: &PortId, attachment: FlowCacheAttachment, cache: FlowCache) -> Result<()> {
        store_map(attachment.map_id, cache.get_descriptor());
        Ok(self.datapath.add_flow_cache(id.clone(), cache)?)
    }

    /// Call this once the ports have stopped. Their inactive programs stay attached for the next process.
    pub(crate) fn release_flow_caches(&self) {
        self.create_release_job()();
    }

    fn create_release_job(&self) -> impl FnOnce() + use<> {
        let rename_file = self.ports.create_renaming_job(false);
        move || {
            if let Err(error) = rename_file() {
                tracing::warn!("release 0.3 will refuse this data directory: {error:#}");
            }
        }
    }

    /// Returns why the port has no cache, if it has none.
    pub(super) fn explain_missing_cache(&self, id: &PortId, record: &PortRecord) -> String {
        match self.flow_caches.mode {
            FlowCacheMode::Off => "the agent has --flow-cache off".to_owned(),
            _ if record.get_both_indexes().is_none() => "the port has a vhost-user side".to_owned(),
            _ => self.flow_caches.failures.lock().get(id).cloned().unwrap_or_else(|| "it is being attached".to_owned()),
        }
    }

    fn get_active_attachment(&self, id: &PortId) -> Option<FlowCacheAttachment> {
        let attachment = self.flow_caches.attachments.lock().get(id).copied();
        attachment.filter(|_| self.datapath.has_flow_cache(id))
    }

    /// Whether something else has detached the program of the port's cache. The port then receives no frames. It blocks.
    pub(super) fn is_program_missing(&self, id: &PortId) -> bool {
        self.get_active_attachment(id).is_some_and(|attachment| !attachment.is_attached())
    }

    /// Whether another program precedes that of the port's cache, and can keep every frame from it. It blocks.
    pub(super) fn is_program_displaced(&self, id: &PortId) -> bool {
        self.get_active_attachment(id).is_some_and(|attachment| !attachment.is_first() && attachment.is_attached())
    }

    pub(super) fn list_cache_program_ids(&self) -> Vec<u32> {
        self.flow_caches.attachments.lock().values().map(|attachment| attachment.program_id).collect()
    }

    /// Runs [`Self::update_flow_cache`] for every port and every cache. Other port commands can run in between.
    pub(super) async fn update_flow_caches(&self) {
        let mut ids = Vec::from_iter(self.flow_caches.attachments.lock().keys().cloned());
        let file = self.ports.get_published_file();
        ids.extend(file.ports.iter().filter(|(_, port)| port.get_both_indexes().is_some()).map(|(id, _)| id.clone()));
        ids.sort();
        ids.dedup();
        for id in ids {
            self.update_flow_cache(&*self.ports.file.lock().await, &id).await;
        }
    }

    /// Gives the port a cache if it is attached and can have one, and removes any other. A port works without a cache.
    pub(super) async fn update_flow_cache(&self, file: &PortFile, id: &PortId) {
        let attachment = self.get_active_attachment(id);
        let has_cache =
            attachment.is_some() && run_blocking(move || attachment.is_some_and(|item| item.is_first())).await;
        let is_enabled = self.flow_caches.mode == FlowCacheMode::Auto && self.datapath.get_port_status(id).is_some();
        let port = file.ports.get(id).filter(|port| is_enabled && port.get_both_indexes().is_some());
        if self.is_stopping() || port.is_some() && has_cache {
            return;
        }
        let mut result = self.remove_cache(id).await;
        if let Some(port) = port.filter(|_| result.is_ok()) {
            result = self.create_cache(id, port).await;
            if result.is_err() && !self.is_stopping() {
                result = result.and(self.remove_cache(id).await);
            }
        }
        let mut failures = self.flow_caches.failures.lock();
        let previous_reason = failures.remove(id);
        if let Err(reason) = result.map_err(|error| format!("{error:#}")) {
            if previous_reason.as_ref() != Some(&reason) {
                tracing::warn!(port = %id, "the port has no flow cache: {reason}");
            }
            failures.insert(id.clone(), reason);
        }
    }

    /// Keeps the record of the program, which an interface still has when it returns from another network namespace.
    pub(super) fn stop_flow_cache(&self, id: &PortId) {
        self.datapath.remove_flow_cache(id);
        self.flow_caches.failures.lock().insert(id.clone(), LOST_INTERFACE_REASON.to_owned());
    }

    async fn create_cache(&self, id: &PortId, port: &PortRecord) -> Result<()> {
        let indexes = port.get_both_indexes().context("a side is no interface")?;
        let record = port.clone();
        let ([guest, uplink], _) = run_blocking(move || record.read_links()).await?;
        let (_, uplink) = guest.zip(uplink).context(LOST_INTERFACE_REASON)?;
        ensure!(!uplink.is_tap(), "the uplink is a TAP; use one end of a veth pair");
        let program = spawn_blocking(move || FlowCacheProgram::load(indexes)).await??;
        let attachment = program.get_attachment();
        self.record_attachment(id, Some(attachment)).await?;
        run_blocking(self.ports.create_renaming_job(true)).await?;
        self.activate_cache(id, attachment, spawn_blocking(|| program.attach()).await??)
    }

    async fn remove_cache(&self, id: &PortId) -> Result<()> {
        let Some(attachment) = self.flow_caches.attachments.lock().get(id).copied() else { return Ok(()) };
        self.datapath.remove_flow_cache(id);
        remove_map(attachment.map_id);
        if self.datapath.list_flow_caches().is_empty() {
            run_blocking(self.create_release_job()).await;
        }
        spawn_blocking(move || attachment.detach()).await?.context("cannot detach the previous program")?;
        self.record_attachment(id, None).await
    }

    /// The caller holds the lock of the port file, which orders the writes.
    async fn record_attachment(&self, id: &PortId, attachment: Option<FlowCacheAttachment>) -> Result<()> {
        let write_record = {
            let mut attachments = self.flow_caches.attachments.lock();
            attachments.remove(id);
            attachments.extend(attachment.map(|attachment| (id.clone(), attachment)));
            create_writing_job(&self.resources.lock, attachments.clone())
        };
        run_blocking(write_record).await.context("cannot record the flow cache in agent.lock")
    }
}
