//! Each check must fail on a doctored history, and pass on the nearest correct one.

mod dependencies;
mod faults;
mod fixture;
mod gates;
mod restores;
mod store;
