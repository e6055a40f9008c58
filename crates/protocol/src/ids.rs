//! The numbers that order the log. Each has a type of its own, and is encoded as a `u64`.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);
        }

        impl From<$name> for u64 {
            fn from(id: $name) -> Self {
                id.0
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

/// For an id that is the revision of the entry which created its subject.
macro_rules! implement_revision_conversions {
    ($name:ident) => {
        impl $name {
            pub const fn from_revision(revision: Revision) -> Self {
                Self(revision.0)
            }

            pub const fn to_revision(self) -> Revision {
                Revision(self.0)
            }
        }
    };
}

/// Adds and subtracts distances.
macro_rules! implement_offsets {
    ($name:ident) => {
        impl $name {
            pub const fn saturating_add(self, distance: u64) -> Self {
                Self(self.0.saturating_add(distance))
            }

            pub const fn saturating_sub(self, distance: u64) -> Self {
                Self(self.0.saturating_sub(distance))
            }

            /// Returns 0 unless `earlier` is less.
            pub const fn get_distance_from(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, distance: u64) -> Self {
                Self(self.0 + distance)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, distance: u64) {
                self.0 += distance;
            }
        }

        impl Sub for $name {
            type Output = u64;

            fn sub(self, earlier: Self) -> u64 {
                self.0 - earlier.0
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            fn sub(self, distance: u64) -> Self {
                Self(self.0 - distance)
            }
        }
    };
}

define_id! {
    /// A position in the replicated log.
    Revision
}
define_id! {
    /// The fencing token of a grant: the revision that created the grant.
    Epoch
}
define_id! {
    /// One incarnation of a host's agent: the revision that opened the session.
    SessionId
}
define_id! {
    /// A Raft term.
    Term
}
implement_revision_conversions!(Epoch);
implement_revision_conversions!(SessionId);
implement_offsets!(Revision);
implement_offsets!(Epoch);
implement_offsets!(Term);
