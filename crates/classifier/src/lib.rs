//! Finds the best matching rule of a policy for batches of packets.
//!
//! A [`PolicyIndex`] has one part per direction and address family. A part keeps most rules in hash tables and the
//! others in a bitmap index, the remainder. Rules that name address sets have an index of their own.
//! `docs/classifier.md` describes all three and bounds the cost of a lookup.

#![forbid(unsafe_code)]

// Vectors and slots are read as narrower elements.
const _: () = assert!(cfg!(target_endian = "little"), "the classifier requires a little-endian target");

mod batch;
mod bindings;
mod block;
mod build;
mod cost;
mod entry;
mod index;
mod instruction_set;
mod key;
mod lanes;
mod logged_rules;
mod lookup;
mod outcome;
mod overflow;
mod part;
mod patch;
mod patched_blocks;
mod probes;
mod remainder;
mod selection;
mod set_index;
mod set_rules;
mod shape;
mod shape_search;
mod sort;
mod tables;

pub use bindings::{SetBindings, SetReplacement};
pub use index::{PolicyIndex, iter_fingerprints, iter_match_fingerprints};
pub use instruction_set::InstructionSet;
pub use key::{Ipv4Key, Ipv6Key, Key, PacketKey};
pub use logged_rules::LoggedRules;
pub use lookup::{Lookup, classify_batch};
pub use outcome::Outcome;
pub use set_index::SetIndex;
pub use set_rules::ReferenceUse;
pub use set_rules::{BoundSets, SetPlan};
