//! Each check must fail on a doctored history, and pass on the nearest correct one.

mod adoptions;
mod dependencies;
mod faults;
mod fixture;
mod flow_logs;
mod gates;
mod listings;
mod nics;
mod restores;
mod store;
