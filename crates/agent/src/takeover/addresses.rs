//! Resolves the witnesses' names before the commit point, for a predecessor that passes on no addresses.

use std::fmt;
use std::time::{Duration, Instant};

use epochwall_names::{Name, NameCache};
use epochwall_protocol::messages::WitnessSet;

/// The predecessor renews no lease during this wait.
const BLOCKING_LOOKUP_TIMEOUT: Duration = Duration::from_millis(50);
/// It covers two name servers that time out, and ends before the predecessor stops waiting for this process.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);

/// The successor could not renew the lease.
pub(super) struct UnresolvedWitnesses(Vec<Name>);

impl UnresolvedWitnesses {
    pub fn wait_for_lookups(&self) {
        wait_for_lookups(&self.0, LOOKUP_TIMEOUT);
    }
}

impl fmt::Display for UnresolvedWitnesses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the new process could not renew the lease")?;
        let mut errors = self.0.iter().filter_map(|name| name.require_addresses().err());
        errors.try_for_each(|error| write!(formatter, "; {error}"))
    }
}

impl fmt::Debug for UnresolvedWitnesses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::error::Error for UnresolvedWitnesses {}

/// Fails unless a majority of each of `sets` has an address. The lookups continue after a failure.
pub(super) fn resolve_witnesses<'a>(
    cache: &NameCache,
    sets: impl Iterator<Item = &'a WitnessSet>,
) -> Result<(), UnresolvedWitnesses> {
    let list_names =
        |set: &WitnessSet| Vec::from_iter(set.members.iter().map(|member| cache.get_name(&member.address)));
    let sets = Vec::from_iter(sets.map(|set| (set.get_majority(), list_names(set))));
    let mut names = Vec::from_iter(sets.iter().flat_map(|(_, names)| names).cloned());
    names.retain(|name| name.refresh_addresses(Duration::MAX).is_some() || name.list_addresses().is_empty());
    wait_for_lookups(&names, BLOCKING_LOOKUP_TIMEOUT);
    let count_resolved = |names: &[Name]| names.iter().filter(|name| !name.list_addresses().is_empty()).count();
    match sets.iter().all(|(majority, names)| count_resolved(names) >= *majority) {
        true => Ok(()),
        false => Err(UnresolvedWitnesses(names)),
    }
}

#[allow(clippy::disallowed_methods, reason = "it precedes the commit point")]
fn wait_for_lookups(names: &[Name], timeout: Duration) {
    let deadline = Instant::now() + timeout;
    names.iter().for_each(|name| name.wait_for_lookup(deadline.saturating_duration_since(Instant::now())));
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use epochwall_protocol::Revision;
    use epochwall_protocol::messages::{Member, SetKind, SetStatus};
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn takeover_needs_addresses_for_a_majority_and_a_later_attempt_has_the_slow_answers() {
        let (resume, receiver) = mpsc::channel::<()>();
        let receiver = Mutex::new(receiver);
        let cache = NameCache::new(move |name| {
            receiver.lock().recv().unwrap_err();
            Ok(Vec::from_iter((name == "slow:1").then(|| ([192, 0, 2, 2], 1).into())))
        });
        let members = ["192.0.2.1:1", "slow:1", "unknown:1"].map(|address| Member {
            id: "witness".parse().unwrap(),
            address: address.to_owned(),
            failure_domain: String::new(),
        });
        let set =
            WitnessSet { id: Revision(1), kind: SetKind::Store, status: SetStatus::Current, members: members.into() };
        let error = resolve_witnesses(&cache, [&set].into_iter()).unwrap_err();
        assert!(error.to_string().contains("cannot resolve slow:1"), "{error}");
        drop(resume);
        wait_for_lookups(&error.0, Duration::from_secs(3_600));
        resolve_witnesses(&cache, [&set].into_iter()).unwrap();
    }
}
