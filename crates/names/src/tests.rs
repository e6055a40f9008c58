use super::*;

type Answers = mpsc::Sender<io::Result<Vec<SocketAddr>>>;

/// Each lookup of the cache blocks until the test sends its answer.
fn create_cache() -> (NameCache, Answers) {
    let (sender, receiver) = mpsc::channel();
    let receiver = Mutex::new(receiver);
    (NameCache::new(move |_| receiver.lock().recv().unwrap_or(Ok(Vec::new()))), sender)
}

fn create_addresses(hosts: &[u8]) -> Vec<SocketAddr> {
    hosts.iter().map(|&host| ([192, 0, 2, host], 1).into()).collect()
}

fn run_lookup(name: &Name, answers: &Answers, answer: io::Result<Vec<SocketAddr>>) {
    assert!(name.refresh_addresses(Duration::ZERO).is_some());
    answers.send(answer).unwrap();
    name.wait_for_lookup(Duration::MAX);
}

#[test]
fn last_addresses_stay_while_a_lookup_is_pending_or_fails() {
    let (cache, answers) = create_cache();
    let name = cache.get_name("relay:1");
    run_lookup(&name, &answers, Err(io::Error::other("no server")));
    assert_eq!(name.require_addresses().unwrap_err().to_string(), "cannot resolve relay:1: no server");
    run_lookup(&name, &answers, Ok(create_addresses(&[1])));
    assert_eq!(name.refresh_addresses(Duration::MAX), None);
    let started_at = name.refresh_addresses(Duration::ZERO);
    assert_eq!(cache.get_name("relay:1").refresh_addresses(Duration::ZERO), started_at, "one lookup runs at a time");
    assert_eq!(name.list_addresses(), create_addresses(&[1]));
    run_lookup(&name, &answers, Err(io::Error::other("no server")));
    run_lookup(&name, &answers, Ok(Vec::new()));
    assert_eq!(name.require_addresses().unwrap(), create_addresses(&[1]));
    run_lookup(&name, &answers, Ok(create_addresses(&[2])));
    assert_eq!(name.list_addresses(), create_addresses(&[2]));
}

#[test]
fn demotion_outlasts_a_lookup_and_new_addresses_come_first() {
    let (cache, answers) = create_cache();
    let name = cache.get_name("relay:1");
    run_lookup(&name, &answers, Ok(create_addresses(&[1, 2, 3])));
    name.demote_address(create_addresses(&[1])[0]);
    run_lookup(&name, &answers, Ok(create_addresses(&[1, 2, 4])));
    assert_eq!(name.list_addresses(), create_addresses(&[4, 2, 1]));
}

#[test]
fn successor_has_the_addresses_without_a_lookup() {
    let ((cache, answers), (successor, _answers)) = (create_cache(), create_cache());
    run_lookup(&cache.get_name("relay:1"), &answers, Ok(create_addresses(&[1])));
    cache.get_name("unresolved:1");
    assert_eq!(cache.get_name("192.0.2.9:1").refresh_addresses(Duration::ZERO), None);
    successor.inherit_addresses(cache.save_addresses());
    assert_eq!(successor.save_addresses(), SavedAddresses::from([("relay:1".to_owned(), create_addresses(&[1]))]));
}

#[test]
fn full_cache_keeps_the_names_that_are_in_use() {
    let (cache, _answers) = create_cache();
    let name = cache.get_name("witness:1");
    (0..NAME_LIMIT + 100).for_each(|index| drop(cache.get_name(&format!("host-{index}:1"))));
    assert_eq!(cache.names.lock().len(), NAME_LIMIT);
    assert!(Arc::ptr_eq(&cache.get_name("witness:1").0, &name.0));
}
