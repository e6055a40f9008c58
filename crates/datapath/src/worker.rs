//! A worker thread, and the scheduler that shares its time between ports.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use az::Az;
use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::pipeline::Pipeline;
use crate::ports::{FrameBuffers, NextPoll, Port, create_frame_buffers};

/// A busy worker looks for newly readable ports this often.
const POLL_INTERVAL: Duration = Duration::from_micros(50);
/// A turn with more searches of single sets takes about as long as a neighbour's ring needs to fill.
const LONG_TURN_SET_SEARCHES: usize = 8192;
const COMMAND_EVENT: u64 = 0;

pub(crate) type SharedPort = Arc<Mutex<dyn Port>>;

enum Command {
    Add { port_id: u64, port: SharedPort },
    Remove { port_id: u64 },
    Stop,
}

struct Mailbox {
    epoll: OwnedFd,
    /// An eventfd that is readable while `commands` may have elements.
    signal: OwnedFd,
    commands: Mutex<Vec<Command>>,
    next_port_id: AtomicU64,
    port_count: AtomicU64,
}

/// Dropping it stops the thread, and waits for the end of its turn.
pub(crate) struct Worker {
    mailbox: Arc<Mailbox>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn spawn(name: String, pipeline: Pipeline, cpu: Option<usize>) -> io::Result<Self> {
        let mailbox = Arc::new(Mailbox {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            signal: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            commands: Mutex::default(),
            next_port_id: AtomicU64::new(COMMAND_EVENT + 1),
            port_count: AtomicU64::new(0),
        });
        epoll::add(&mailbox.epoll, &mailbox.signal, EventData::new_u64(COMMAND_EVENT), EventFlags::IN)?;
        let scheduler = Scheduler {
            mailbox: mailbox.clone(),
            pipeline,
            buffers: create_frame_buffers(),
            ports: Vec::new(),
            virtual_time: Duration::ZERO,
        };
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let thread = std::thread::Builder::new().name(name).spawn(move || {
            let _ = sender.send(cpu.map_or(Ok(()), pin_thread));
            scheduler.run();
        })?;
        let worker = Self { mailbox, thread: Some(thread) };
        receiver.recv().map_err(io::Error::other)??;
        Ok(worker)
    }

    /// Gives `port` its first turn. The port stays with this worker until the registration is dropped.
    pub fn add_port(&self, port: SharedPort) -> Registration {
        let port_id = self.mailbox.next_port_id.fetch_add(1, Ordering::Relaxed);
        self.mailbox.port_count.fetch_add(1, Ordering::Relaxed);
        self.mailbox.send_command(Command::Add { port_id, port });
        Registration { watcher: Watcher { mailbox: self.mailbox.clone(), port_id } }
    }

    pub fn get_port_count(&self) -> u64 {
        self.mailbox.port_count.load(Ordering::Relaxed)
    }
}

impl Mailbox {
    fn send_command(&self, command: Command) {
        self.commands.lock().push(command);
        rustix::io::write(&self.signal, &1u64.to_ne_bytes()).expect("an eventfd accepts an increment");
    }
}

/// A port's membership in one worker's schedule.
pub(crate) struct Registration {
    pub watcher: Watcher,
}

/// Selects the descriptors that wake one port.
#[derive(Clone)]
pub(crate) struct Watcher {
    mailbox: Arc<Mailbox>,
    port_id: u64,
}

impl Watcher {
    /// Gives the port a turn whenever `descriptor` becomes readable.
    pub fn watch(&self, descriptor: BorrowedFd<'_>) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::ET | EventFlags::EXCLUSIVE;
        Ok(epoll::add(&self.mailbox.epoll, descriptor, EventData::new_u64(self.port_id), flags)?)
    }

    pub fn unwatch(&self, descriptor: BorrowedFd<'_>) {
        // It fails only if `descriptor` is not watched.
        let _ = epoll::delete(&self.mailbox.epoll, descriptor);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let Watcher { mailbox, port_id } = &self.watcher;
        mailbox.port_count.fetch_sub(1, Ordering::Relaxed);
        mailbox.send_command(Command::Remove { port_id: *port_id });
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.mailbox.send_command(Command::Stop);
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("a packet worker panicked");
        }
    }
}

pub(crate) fn pin_thread(cpu: usize) -> io::Result<()> {
    let mut cpus = CpuSet::new();
    if cpu < CpuSet::MAX_CPU {
        cpus.set(cpu);
    }
    sched_setaffinity(None, &cpus)
        .map_err(|error| io::Error::other(format!("cannot pin a thread to CPU {cpu}: {error}")))
}

/// A thread that a pinned worker starts would otherwise share the worker's CPU.
pub(crate) fn use_main_thread_cpus() {
    unpin_thread(None);
}

/// Lets every thread of the process use the CPUs of the main thread.
///
/// The last thread to exit frees the address space, which takes 10 ms or more. A pinned worker would take that time
/// from a successor's worker on the same CPU.
pub fn unpin_all_threads() {
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        unpin_thread(task.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?)));
    }
}

/// A `thread_id` of `None` is the calling thread.
fn unpin_thread(thread_id: Option<Pid>) {
    let _ = sched_getaffinity(Some(rustix::process::getpid())).and_then(|cpus| sched_setaffinity(thread_id, &cpus));
}

struct ScheduledPort {
    id: u64,
    port: SharedPort,
    next_poll: NextPoll,
    /// Whether a descriptor has become readable since the last turn.
    has_event: bool,
    /// The worker time that the port has used, raised to the scheduler's virtual time when it was idle.
    used_time: Duration,
    /// The port gets no turn before this time, even after an event.
    throttled_until: Duration,
}

/// Start-time fair queueing: the next turn goes to the runnable port that has used the least time. A VM with expensive
/// packets therefore gets fewer turns, and its neighbours keep their share.
///
/// A neighbour cannot queue frames for the whole of a long turn. After one, a port therefore leaves as much time to each
/// other port, even if they are idle.
struct Scheduler {
    mailbox: Arc<Mailbox>,
    pipeline: Pipeline,
    buffers: FrameBuffers,
    ports: Vec<ScheduledPort>,
    /// The `used_time` at which the last turn started.
    virtual_time: Duration,
}

impl Scheduler {
    fn run(mut self) {
        while self.poll_events() {
            let next_poll = self.pipeline.now + POLL_INTERVAL;
            while self.run_next_turn() && self.pipeline.now < next_poll {}
        }
    }

    /// Returns false if no port is runnable.
    fn run_next_turn(&mut self) -> bool {
        let port_count = self.ports.len();
        let runnable = self.ports.iter_mut().filter(|port| port.next_poll == NextPoll::Immediately);
        let Some(port) = runnable.min_by_key(|port| port.used_time) else { return false };
        self.virtual_time = self.virtual_time.max(port.used_time);
        let start = self.pipeline.now;
        let mut locked_port = port.port.lock();
        if std::mem::take(&mut port.has_event) {
            locked_port.note_event();
        }
        port.next_poll = locked_port.poll_port(&mut self.pipeline, &mut self.buffers);
        drop(locked_port);
        self.pipeline.update_time();
        let turn_time = self.pipeline.now - start;
        port.used_time = self.virtual_time + turn_time;
        if std::mem::take(&mut self.pipeline.set_search_count) > LONG_TURN_SET_SEARCHES {
            port.throttled_until = start + turn_time * port_count.az::<u32>();
            port.next_poll = NextPoll::At(port.throttled_until);
        }
        true
    }

    /// Sleeps until a port is runnable. Returns false when the worker must stop.
    fn poll_events(&mut self) -> bool {
        let timeout = self.ports.iter().filter_map(|port| match port.next_poll {
            NextPoll::Immediately => Some(Duration::ZERO),
            NextPoll::At(time) => Some(time.saturating_sub(self.pipeline.now)),
            NextPoll::Never => None,
        });
        let timeout = timeout.min().and_then(|timeout| Timespec::try_from(timeout).ok());
        let mut storage = [MaybeUninit::uninit(); 64];
        let events = match epoll::wait(&self.mailbox.epoll, &mut storage, timeout.as_ref()) {
            Ok((events, _)) => events,
            Err(rustix::io::Errno::INTR) => &mut [],
            Err(error) => panic!("epoll_wait failed: {error}"),
        };
        self.pipeline.update_time();
        for port in &mut self.ports {
            let is_due = matches!(port.next_poll, NextPoll::At(time) if time <= self.pipeline.now);
            port.has_event |= events.iter().any(|event| event.data.u64() == port.id);
            if is_due || (port.has_event && port.throttled_until <= self.pipeline.now) {
                port.next_poll = NextPoll::Immediately;
            }
        }
        events.iter().all(|event| event.data.u64() != COMMAND_EVENT) || self.apply_commands()
    }

    fn apply_commands(&mut self) -> bool {
        // Resets the eventfd. It fails only if the counter is already zero.
        let _ = rustix::io::read(&self.mailbox.signal, &mut [0; 8]);
        for command in std::mem::take(&mut *self.mailbox.commands.lock()) {
            match command {
                Command::Add { port_id, port } => self.ports.push(ScheduledPort {
                    id: port_id,
                    port,
                    next_poll: NextPoll::Immediately,
                    has_event: true,
                    used_time: self.virtual_time,
                    throttled_until: Duration::ZERO,
                }),
                Command::Remove { port_id } => self.ports.retain(|port| port.id != port_id),
                Command::Stop => return false,
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    /// Reports the start of each turn.
    struct SearchingPort {
        set_search_count: usize,
        turn_starts: std::sync::mpsc::Sender<Duration>,
        event: Arc<OwnedFd>,
    }

    const TURN_TIME: Duration = Duration::from_millis(2);

    impl Port for SearchingPort {
        fn poll_port(&mut self, pipeline: &mut Pipeline, _: &mut FrameBuffers) -> NextPoll {
            if self.set_search_count > 0 {
                let _ = self.turn_starts.send(pipeline.now);
                std::thread::sleep(TURN_TIME);
                pipeline.set_search_count += self.set_search_count;
                rustix::io::write(&self.event, &1u64.to_ne_bytes()).unwrap();
            }
            NextPoll::Never
        }
    }

    #[test]
    fn a_port_with_long_turns_gets_only_its_share_beside_idle_ports() {
        let (_publisher, mut readers) = crate::publication::Publisher::new(1);
        let worker = Worker::spawn("worker".into(), Pipeline::new(readers.remove(0)), None).unwrap();
        let ((sender, turn_starts), event) =
            (std::sync::mpsc::channel(), Arc::new(eventfd(0, EventfdFlags::CLOEXEC).unwrap()));
        let registrations = [0, 0, 0, LONG_TURN_SET_SEARCHES + 1].map(|set_search_count| {
            worker.add_port(Arc::new(Mutex::new(SearchingPort {
                set_search_count,
                turn_starts: sender.clone(),
                event: event.clone(),
            })))
        });
        registrations[3].watcher.watch(event.as_fd()).unwrap();
        let turn_starts = [(); 4].map(|()| turn_starts.recv_timeout(Duration::from_secs(60)).unwrap());
        assert!(turn_starts.is_sorted_by(|&previous, &next| next >= previous + 4 * TURN_TIME), "{turn_starts:?}");
    }

    #[test]
    fn pinned_thread_is_unpinned_by_another_thread() {
        let main_cpus = sched_getaffinity(Some(rustix::process::getpid())).unwrap();
        pin_thread(rustix::thread::sched_getcpu()).unwrap();
        std::thread::spawn(unpin_all_threads).join().unwrap();
        assert_eq!(sched_getaffinity(None).unwrap(), main_cpus);
    }
}
