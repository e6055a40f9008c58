//! Tests of the lease components, alone and together.

mod random_runs;
mod scenarios;
mod slots;
mod units;
mod world;
mod zones;
