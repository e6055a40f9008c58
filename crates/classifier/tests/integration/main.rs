//! Compares the index with the linear reference matcher on every instruction set of this CPU.

mod builds;
mod bursts;
mod deltas;
mod hostile;
mod reference;
mod sets;
