//! Repeats a cutover that the log refuses because the VM's rules have changed since its target confirmed them.

use std::time::Duration;

use tokio::time::Instant;

use crate::error::Result;

/// After this many refusals, the writes that change the VM's rules wait for the cutover.
const UNHELD_ATTEMPT_LIMIT: usize = 4;
/// Each further hold lasts twice as long, so a target that dies delays writes by about its own earlier latency.
const FIRST_HOLD_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(5);

/// `attempt_cutover` fails at the request's deadline. `hold_writes` returns a guard, which ends its hold when dropped.
pub async fn repeat_cutover<T, F: Future<Output = Result<T>>, Guard>(
    attempt_cutover: impl Fn() -> F,
    hold_writes: impl Fn(Duration) -> Guard,
) -> Result<T> {
    let (mut hold, mut timeout, mut refusal_count) = (None::<(Guard, Instant)>, FIRST_HOLD_TIMEOUT, 0);
    loop {
        match attempt_cutover().await {
            Err(error) if error.0.get_code() == "rules-changed" => refusal_count += 1,
            result => return result,
        }
        // A write that preceded the hold can still refuse an attempt. Ending the hold for that would admit the next.
        if refusal_count >= UNHELD_ATTEMPT_LIMIT && hold.as_ref().is_none_or(|(_, end)| Instant::now() >= *end) {
            hold = Some((hold_writes(timeout), Instant::now() + timeout));
            timeout = MAX_HOLD_TIMEOUT.min(timeout * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::rc::{Rc, Weak};

    use epochwall_state::command::Refusal;

    use super::*;

    /// The rules change during every attempt that starts without a hold, and during `late_write_count` more.
    #[tokio::test]
    async fn continuous_edits_are_held_until_an_attempt_at_the_present_version_succeeds() {
        for late_write_count in [0, 20] {
            let (hold, attempt_count, remaining_count) =
                (RefCell::new(Weak::new()), Cell::new(0), Cell::new(late_write_count));
            let attempt_cutover = || async {
                attempt_count.set(attempt_count.get() + 1);
                assert!(attempt_count.get() < 100, "the cutover starves");
                let is_held = hold.borrow().strong_count() > 0;
                match is_held && remaining_count.replace(remaining_count.get() - 1) == 0 {
                    true => Ok(()),
                    false => Err(Refusal::RulesChanged("vm".parse().unwrap()).into()),
                }
            };
            let hold_writes = |_| {
                let guard = Rc::new(());
                hold.replace(Rc::downgrade(&guard));
                guard
            };
            assert!(repeat_cutover(attempt_cutover, hold_writes).await.is_ok());
            assert_eq!(attempt_count.get(), 5 + late_write_count);
            assert_eq!(hold.borrow().strong_count(), 0, "the hold outlasts the cutover");
        }
    }
}
