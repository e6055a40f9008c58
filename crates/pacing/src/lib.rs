//! Rate limits and retry delays. The caller supplies the time and the randomness, so state machines can use them.

#![forbid(unsafe_code)]

mod backoff;
mod rate_limiter;

pub use backoff::{add_jitter, compute_backoff};
pub use rate_limiter::RateLimiter;
