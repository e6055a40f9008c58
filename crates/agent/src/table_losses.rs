//! The times at which connection tables were lost, kept until their VMs have new tables, which then carry them.
//!
//! Each time is in the name of an empty file beside the tables, so that it passes to the next process as they do.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_policy::Id;

/// Follows the VM's id, which is empty for the loss of all tables, and precedes the milliseconds of the clock.
const NAME_SEPARATOR: &str = "@lost-";

/// The key `None` stands for every VM: a crash has lost the runtime directory, or a table that was not in it.
#[derive(Default)]
pub(crate) struct TableLosses(BTreeMap<Option<Id>, Duration>);

impl TableLosses {
    /// Returns the name of the file that records this loss.
    pub fn add_loss(&mut self, vm: Option<Id>, time: Duration) -> String {
        let latest_time = self.0.entry(vm.clone()).or_default();
        *latest_time = time.max(*latest_time);
        format_file_name(vm.as_ref(), *latest_time)
    }

    /// Returns the arguments of [`Self::add_loss`] if `name` is that of a loss.
    pub fn parse_file_name(name: &str) -> Option<(Option<Id>, Duration)> {
        let (vm, milliseconds) = name.rsplit_once(NAME_SEPARATOR)?;
        let vm = if vm.is_empty() { None } else { Some(vm.parse().ok()?) };
        Some((vm, Duration::from_millis(milliseconds.parse().ok()?)))
    }

    pub fn list_file_names(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(vm, time)| format_file_name(vm.as_ref(), *time))
    }

    /// Returns the time of the latest loss that a new table of `vm` must record.
    pub fn take_loss_time(&mut self, vm: &Id) -> Option<Duration> {
        self.0.remove(&Some(vm.clone())).max(self.get_directory_loss_time())
    }

    pub fn get_directory_loss_time(&self) -> Option<Duration> {
        self.0.get(&None).copied()
    }

    /// Call this once the VMs of the first view have tables.
    pub fn clear_directory_loss(&mut self) {
        self.0.remove(&None);
    }

    pub fn remove_losses_before(&mut self, cutoff_time: Duration) {
        self.0.retain(|_, time| *time >= cutoff_time);
    }
}

pub(crate) fn format_file_name(vm: Option<&Id>, time: Duration) -> String {
    format!("{}{NAME_SEPARATOR}{}", vm.map_or("", Id::as_str), time.as_millis())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::PathBuf;

    use epochwall_agent_core::TableLabel;
    use epochwall_datapath::{Datapath, DatapathConfig, TABLE_MARKER_NAME, read_clock};
    use tempfile::TempDir;

    use super::*;
    use crate::AgentCore;
    use crate::memory_tests::create_agent;
    use crate::rule_files::RuleFiles;
    use crate::table_files::{TableFiles, list_paths};

    #[derive(Clone, Copy, Debug)]
    enum Restart {
        Stop,
        Crash,
        Takeover,
    }

    const RESTARTS: [Restart; 3] = [Restart::Stop, Restart::Crash, Restart::Takeover];

    struct Host {
        directory: TempDir,
        runtime_directory: PathBuf,
        core: AgentCore,
    }

    impl Host {
        fn start() -> Self {
            let directory = tempfile::tempdir_in("/dev/shm").unwrap();
            let runtime_directory = directory.path().join("runtime");
            Self { core: start_core(&directory, false), directory, runtime_directory }
        }

        fn restart_agent(&mut self, restart: Restart) {
            if matches!(restart, Restart::Stop) {
                self.core.save_tables();
                // A container's tmpfs does not outlive its stop.
                let _ = fs::remove_dir_all(&self.runtime_directory);
            }
            self.core = start_core(&self.directory, matches!(restart, Restart::Takeover));
        }

        fn take_loss_time(&mut self, vm: &str) -> Option<u128> {
            self.core.table_files.losses.take_loss_time(&vm.parse().unwrap()).map(|time| time.as_millis())
        }
    }

    fn start_core(directory: &TempDir, has_session: bool) -> AgentCore {
        let files = TableFiles::open(Some(&directory.path().join("runtime")), directory.path(), "boot", has_session);
        let mut core = AgentCore::new(create_agent(), files, RuleFiles::open(directory.path(), "boot", Duration::ZERO));
        core.write_table_marker();
        core.table_files.replace_earlier_directories(directory.path());
        core.remove_unused_table_files();
        core
    }

    #[test]
    fn agent_without_tables_loses_none_in_a_restart() {
        let mut host = Host::start();
        for restart in RESTARTS.into_iter().cycle().take(4) {
            host.restart_agent(restart);
            assert_eq!(host.take_loss_time("vm"), None, "{restart:?}");
        }
    }

    #[test]
    fn crash_counts_as_a_loss_only_if_a_file_of_a_table_could_not_be_written() {
        let (datapath, vm) = (Datapath::start(&DatapathConfig::default()).unwrap(), "vm".parse::<Id>().unwrap());
        for blocked_name in [None, Some("vm@1-1.v1"), Some("vm@1-1.label3")] {
            let mut host = Host::start();
            // A file cannot be created in place of a directory.
            let directory = list_paths(&host.runtime_directory).next().unwrap();
            blocked_name.into_iter().for_each(|name| fs::create_dir(directory.join(name)).unwrap());
            let table = host.core.create_table(&datapath, &vm);
            host.core.label_table(vm.clone(), TableLabel::new(1, 1));
            table.set_delivery_deadline(Some(Duration::MAX));
            let marker_path = directory.join(TABLE_MARKER_NAME);
            assert_eq!(marker_path.exists(), blocked_name.is_none(), "{blocked_name:?}");
            host.core.write_table_marker();
            host.restart_agent(Restart::Crash);
            assert_eq!(host.take_loss_time("vm").is_some(), blocked_name.is_some(), "{blocked_name:?}");
        }
    }

    #[test]
    fn table_that_a_stop_could_not_save_is_lost_only_with_the_runtime_directory() {
        let (datapath, vm) = (Datapath::start(&DatapathConfig::default()).unwrap(), "vm".parse::<Id>().unwrap());
        for is_directory_lost in [false, true] {
            let mut host = Host::start();
            host.core.start_vm_state(&datapath, vm.clone());
            host.core.label_table(vm.clone(), TableLabel::new(1, 1));
            fs::create_dir_all(host.directory.path().join("tables-boot/vm@1-1.v1")).unwrap();
            host.core.save_tables();
            if is_directory_lost {
                fs::remove_dir_all(&host.runtime_directory).unwrap();
            }
            host.core = start_core(&host.directory, false);
            assert_eq!(host.take_loss_time("vm").is_some(), is_directory_lost);
        }
    }

    #[test]
    fn cleared_loss_of_the_runtime_directory_does_not_return_after_a_crash() {
        let mut host = Host::start();
        fs::remove_dir_all(&host.runtime_directory).unwrap();
        host.restart_agent(Restart::Crash);
        host.core.table_files.clear_directory_loss();
        host.restart_agent(Restart::Crash);
        assert_eq!(host.take_loss_time("vm"), None);
    }

    #[test]
    fn loss_of_the_runtime_directory_keeps_its_time_through_restarts() {
        let mut host = Host::start();
        fs::remove_dir_all(&host.runtime_directory).unwrap();
        host.restart_agent(Restart::Crash);
        let loss_time = host.take_loss_time("vm").unwrap();
        while read_clock().as_millis() <= loss_time {
            std::thread::yield_now();
        }
        for restart in RESTARTS {
            host.restart_agent(restart);
            assert_eq!(host.take_loss_time("vm"), Some(loss_time), "{restart:?}");
        }
    }

    #[test]
    fn dropped_table_of_another_history_stays_lost_through_restarts_until_its_entries_have_expired() {
        let (datapath, vm) = (Datapath::start(&DatapathConfig::default()).unwrap(), "vm".parse::<Id>().unwrap());
        for (restart, is_expired) in RESTARTS.into_iter().flat_map(|restart| [(restart, false), (restart, true)]) {
            let mut host = Host::start();
            host.core.start_vm_state(&datapath, vm.clone());
            host.core.label_table(vm.clone(), TableLabel::new(1, 1));
            host.core.table_files.record_drop(&vm, 2);
            host.core.remove_vm_state(&vm);
            let elapsed_time = Duration::from_secs(if is_expired { 602 } else { 300 });
            host.core.remove_expired_losses(&datapath, read_clock() + elapsed_time);
            host.core.remove_unused_table_files();
            (0..2).for_each(|_| host.restart_agent(restart));
            assert_eq!(host.take_loss_time("other"), None);
            assert_eq!(host.take_loss_time("vm").is_none(), is_expired, "{restart:?}");
        }
    }
}
