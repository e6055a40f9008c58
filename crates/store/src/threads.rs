//! Threads with a runtime of their own, so that a message wakes one thread and waits behind no API call.

use std::io;

use epochwall_transport::Timer;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::UnboundedReceiver;

/// A thread writes its output after at most this many inputs.
pub(crate) const INPUT_BATCH_SIZE: usize = 256;

/// Returns the runtime of a new thread, which runs for as long as the process, and a timer that it polls.
pub(crate) fn start_thread(name: &str) -> io::Result<(Handle, Timer)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    let timer = {
        let _context = handle.enter();
        Timer::new()?
    };
    Ok((handle, timer))
}

/// Waits for an input or for `timer`, and adds the waiting inputs to the empty `inputs`. Returns whether `timer` has expired.
pub(crate) async fn wait_for_inputs<T>(
    receiver: &mut UnboundedReceiver<T>,
    inputs: &mut Vec<T>,
    timer: &Timer,
) -> bool {
    tokio::select! {
        biased;
        _ = timer.wait_for_expiry() => {}
        _ = receiver.recv_many(inputs, INPUT_BATCH_SIZE) => {
            // The runtime reads the ready links and the timer only while this task waits.
            if inputs.len() == INPUT_BATCH_SIZE {
                tokio::task::yield_now().await;
            }
            return false;
        }
    }
    // Lets the ready links go first, so that a message which has arrived does not count as late.
    tokio::task::yield_now().await;
    inputs.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(INPUT_BATCH_SIZE));
    true
}
