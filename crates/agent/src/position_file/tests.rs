use epochwall_protocol::{Revision, Term};
use tempfile::TempDir;

use super::*;

const POSITION: Position = Position { history: 1, era: 2, revision: Revision(3), term: Term(4) };
const LATER_POSITION: Position = Position { revision: Revision(9), ..POSITION };

/// Returns a data directory whose file has [`POSITION`], and a runtime directory.
fn create_directories() -> [TempDir; 2] {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    write_position(&directories[0].path().join(FILE_NAME), &mut None, POSITION).unwrap();
    directories
}

fn open_file([data, runtime]: &[TempDir; 2]) -> PositionFile {
    PositionFile::open(data.path(), Some(runtime.path()), &[])
}

fn wait_for_writer_exit(file: &PositionFile) {
    while file.0.state.lock().writer == WriterState::Running {
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_damaged_file_holds_no_position() {
    let directories = create_directories();
    assert_eq!(open_file(&directories).get_position(), Some(POSITION));
    let path = directories[0].path().join(FILE_NAME);
    let bytes = std::fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        for content in [&damaged[..], &bytes[..index]] {
            std::fs::write(&path, content).unwrap();
            assert_eq!(read_position(&path), None);
        }
    }
}

#[test]
fn position_outlives_a_crash_before_any_write_to_the_disk() {
    let directories = create_directories();
    let file = open_file(&directories);
    for revision in (4..8).map(Revision) {
        file.set_position(Position { revision, ..POSITION });
        assert_eq!(open_file(&directories).get_position(), Some(Position { revision, ..POSITION }));
    }
    let moved_file = PositionFile::open(directories[0].path(), None, &[directories[1].path().to_owned()]);
    assert_eq!(moved_file.get_position(), file.get_position());
    assert_eq!(read_position(&file.0.path), Some(POSITION));
}

#[test]
fn record_counts_only_if_it_continues_the_file() {
    let older_position = Position { revision: Revision(2), ..POSITION };
    for position in [Position { history: 2, ..LATER_POSITION }, Position { era: 3, ..LATER_POSITION }, older_position] {
        let directories = create_directories();
        let file = open_file(&directories);
        file.set_position(position);
        assert!(file.0.state.lock().needs_prompt_write(), "{position:?}");
        assert_eq!(open_file(&directories).get_position(), Some(POSITION));
    }
    let directories = create_directories();
    open_file(&directories).set_position(LATER_POSITION);
    std::fs::remove_file(directories[0].path().join(FILE_NAME)).unwrap();
    assert_eq!(open_file(&directories).get_position(), None);
}

#[test]
fn last_position_reaches_the_disk_before_the_writer_exits() {
    let directories = create_directories();
    let file = open_file(&directories);
    for revision in (4..1000).map(Revision) {
        file.set_position(Position { revision, ..POSITION });
        file.start_writing();
    }
    wait_for_writer_exit(&file);
    assert_eq!(read_position(&file.0.path), file.get_position());
}

#[test]
fn position_of_a_crashed_process_reaches_the_disk_without_a_session() {
    let directories = create_directories();
    open_file(&directories).set_position(LATER_POSITION);
    let file = open_file(&directories);
    file.start_writing();
    wait_for_writer_exit(&file);
    assert_eq!(read_position(&file.0.path), Some(LATER_POSITION));
}

#[test]
fn every_position_needs_a_prompt_write_without_a_runtime_directory() {
    let [data, runtime] = create_directories();
    for runtime_directory in [None, Some(runtime.path().join("missing"))] {
        let file = PositionFile::open(data.path(), runtime_directory.as_deref(), &[]);
        file.set_position(LATER_POSITION);
        assert!(file.0.state.lock().needs_prompt_write());
    }
}

#[test]
fn stop_removes_the_record_only_once_the_file_has_its_position() {
    for is_writable in [true, false] {
        let directories = create_directories();
        let file = open_file(&directories);
        file.set_position(LATER_POSITION);
        if !is_writable {
            std::fs::remove_file(&file.0.path).and_then(|()| std::fs::create_dir(&file.0.path)).unwrap();
        }
        file.close();
        let is_written = read_position(&file.0.path) == Some(LATER_POSITION);
        assert!(is_written || read_record(directories[1].path()) == Some(LATER_POSITION));
        assert!(is_writable || !is_written);
    }
}

/// Returns whether the next process distrusts the runtime directory, after `end_process` and the loss of that directory.
fn lose_record(directories: &[TempDir; 2], end_process: fn(&PositionFile), has_rebooted: bool) -> bool {
    let file = open_file(directories);
    file.set_position(LATER_POSITION);
    end_process(&file);
    wait_for_writer_exit(&file);
    PositionRecord::remove_from(directories[1].path());
    detect_record_loss(directories[0].path(), directories[1].path(), &[], has_rebooted)
}

#[test]
fn runtime_directory_that_loses_a_record_is_not_trusted_again() {
    let directories = create_directories();
    assert!(lose_record(&directories, PositionFile::start_writing, false));
    assert!(lose_record(&directories, PositionFile::close, true));
    assert!(!detect_record_loss(directories[0].path(), Path::new("/another-directory"), &[], false));
}

#[test]
fn stop_reboot_and_crash_with_a_record_leave_the_runtime_directory_trusted() {
    assert!(!lose_record(&create_directories(), PositionFile::start_writing, true));
    assert!(!lose_record(&create_directories(), PositionFile::close, false));
    let directories = create_directories();
    let file = open_file(&directories);
    file.set_position(LATER_POSITION);
    file.start_writing();
    wait_for_writer_exit(&file);
    assert!(!detect_record_loss(directories[0].path(), directories[1].path(), &[], false));
    file.close();
    assert!(!detect_record_loss(directories[0].path(), directories[1].path(), &[], false));
}

#[test]
fn only_a_shared_position_waits_for_a_delay_which_is_under_a_second() {
    let directories = create_directories();
    let file = open_file(&directories);
    // The first position with a record is written at once, because the file must say that it has one.
    file.set_position(Position { revision: Revision(4), ..POSITION });
    assert_eq!(file.schedule_writing(), None);
    wait_for_writer_exit(&file);
    for (revision, host_count, delay_limit) in [(5, 10, 10 * SYNC_SPACING), (6, u32::MAX, SYNC_INTERVAL)] {
        file.record_host_count(host_count);
        file.set_position(Position { revision: Revision(revision), ..POSITION });
        assert!(file.schedule_writing().is_some_and(|delay| delay < delay_limit));
        assert_eq!(file.schedule_writing(), None, "a second delay would postpone the write");
        assert!(file.0.state.lock().writer == WriterState::Scheduled);
        file.start_writing();
        wait_for_writer_exit(&file);
        assert_eq!(read_position(&file.0.path), file.get_position());
    }
    file.set_position(LATER_POSITION);
    assert_eq!(file.schedule_writing(), None);
    wait_for_writer_exit(&file);
    assert_eq!(read_position(&file.0.path), Some(LATER_POSITION));
}
