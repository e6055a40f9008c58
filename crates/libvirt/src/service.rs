//! Runs one follower for each recorded domain, and wakes it when the domain's status or record changes.

use std::collections::HashMap;
use std::convert::Infallible;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, LocalSet, spawn_local};

use crate::LibvirtHost;
use crate::follower::DomainFollower;
use crate::record::{RECORD_SUFFIX, list_recorded_domains};

/// libvirt creates its directory only when it starts, and the kernel can drop events.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Sends the name of each domain whose status or record is replaced or deleted. It blocks, and returns after an error.
fn forward_changes(watcher: &OwnedFd, domain_names: &UnboundedSender<String>) -> Result<()> {
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut reader = inotify::Reader::new(watcher, &mut buffer);
    loop {
        let event = match reader.next() {
            Err(Errno::INTR) => continue,
            result => result?,
        };
        let file_name = event.file_name().and_then(|name| name.to_str().ok()).unwrap_or_default();
        if let Some(name) = file_name.strip_suffix(".xml").or(file_name.strip_suffix(RECORD_SUFFIX)) {
            domain_names.send(name.to_owned())?;
        }
    }
}

impl LibvirtHost {
    pub async fn run_service(self) -> Result<Infallible> {
        self.create_record_directory()?;
        let (host, domain_changes) = (Rc::new(self), Notify::new());
        let run_tasks = async {
            tokio::select! {
                result = Rc::clone(&host).dispatch_changes(&domain_changes) => result,
                result = host.keep_taps_isolated(&domain_changes) => result,
                result = host.keep_taps_off_switch() => result,
            }
        };
        LocalSet::new().run_until(run_tasks).await
    }

    async fn dispatch_changes(self: Rc<Self>, domain_changes: &Notify) -> Result<Infallible> {
        let watcher = inotify::init(CreateFlags::CLOEXEC).context("cannot create an inotify instance")?;
        let (thread_watcher, (sender, mut changed_names)) = (watcher.try_clone()?, unbounded_channel());
        std::thread::spawn(move || {
            forward_changes(&thread_watcher, &sender)
                .inspect_err(|error| tracing::error!(%error, "cannot read changes"))
        });
        let mut followers = HashMap::<String, (Rc<Notify>, JoinHandle<()>)>::new();
        let mut scans = tokio::time::interval(SCAN_INTERVAL);
        scans.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let domain_names = tokio::select! {
                name = changed_names.recv() => {
                    let name = name.context("the thread that watches libvirt's status files has ended")?;
                    followers.get(&name).inspect(|(changes, _)| changes.notify_one());
                    domain_changes.notify_one();
                    vec![name]
                }
                _ = scans.tick() => {
                    self.watch_directories(&watcher)?;
                    list_recorded_domains(&self.record_directory)?
                }
            };
            followers.retain(|_, (_, task)| !task.is_finished());
            for name in domain_names {
                followers.entry(name).or_insert_with_key(|name| {
                    let changes = Rc::new(Notify::new());
                    let follower = DomainFollower::new(Rc::clone(&self), name.clone());
                    (Rc::clone(&changes), spawn_local(follower.follow_domain(changes)))
                });
            }
        }
    }

    fn watch_directories(&self, watcher: &OwnedFd) -> Result<()> {
        for directory in [&self.status_directory, &self.record_directory] {
            match inotify::add_watch(watcher, directory, WatchFlags::MOVED_TO | WatchFlags::DELETE) {
                Ok(_) | Err(Errno::NOENT) => {}
                Err(error) => return Err(error).with_context(|| format!("cannot watch {}", directory.display())),
            }
        }
        Ok(())
    }
}
