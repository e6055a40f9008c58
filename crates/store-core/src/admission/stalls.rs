//! Tells a stall of the hosts from overload. Refusing writes shortens no stall: they arrive at a rate that the fleet has just
//! carried, and complete once it ends.

/// A slowdown that lasts longer, in windows of [`BACKLOG_WINDOW`](epochwall_protocol::timing::BACKLOG_WINDOW), is a loss of capacity.
const MAX_STALL_WINDOW_COUNT: u32 = 30;
/// Arrivals vary from one window to the next.
const RATE_TOLERANCE: f64 = 1.25;
/// The weight of a window in the average rate.
const SMOOTHING_FACTOR: f64 = 0.2;

#[derive(Clone, Debug, Default)]
pub(super) struct StallDetector {
    /// The average completions in a window whose changes were quick.
    proven_rate: f64,
    pending_count: usize,
    /// Since the last quick window.
    window_count: u32,
    arrival_count: usize,
}

impl StallDetector {
    /// Returns whether the window is not quick, and the proven rate explains both the arrivals and the backlog.
    pub fn record_window(&mut self, is_quick: bool, completed_count: usize, pending_count: usize) -> bool {
        let previous_count = std::mem::replace(&mut self.pending_count, pending_count);
        if is_quick {
            self.proven_rate += SMOOTHING_FACTOR * (completed_count as f64 - self.proven_rate);
            (self.window_count, self.arrival_count) = (0, 0);
            return false;
        }
        self.window_count = self.window_count.saturating_add(1);
        self.arrival_count += (pending_count + completed_count).saturating_sub(previous_count);
        // A stall begins up to two windows before its first slow completion.
        let compute_limit = |window_count: u32| RATE_TOLERANCE * self.proven_rate * f64::from(window_count);
        self.window_count <= MAX_STALL_WINDOW_COUNT
            && self.arrival_count as f64 <= compute_limit(self.window_count)
            && pending_count as f64 <= compute_limit(self.window_count + 2)
    }
}
