//! The field type that is encoded in the trailer. Serde passes no context, so the trailer's fields are thread-local.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use crate::trailer::Field;

/// A field that an earlier release lacks. It is `None` if the writer did not set it, or did not know it.
///
/// `TAG` is a constant of [`tags`](crate::tags). The type works only with this crate's functions. With any other
/// serializer it fails, so that no field is lost unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Extension<T, const TAG: u32>(pub Option<T>);

impl<T, const TAG: u32> Extension<T, TAG> {
    pub const NONE: Self = Self(None);

    pub const fn new(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T, const TAG: u32> Default for Extension<T, TAG> {
    fn default() -> Self {
        Self::NONE
    }
}

impl<T, const TAG: u32> Deref for Extension<T, TAG> {
    type Target = Option<T>;

    fn deref(&self) -> &Option<T> {
        &self.0
    }
}

impl<T, const TAG: u32> DerefMut for Extension<T, TAG> {
    fn deref_mut(&mut self) -> &mut Option<T> {
        &mut self.0
    }
}

impl<T: Serialize, const TAG: u32> Serialize for Extension<T, TAG> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let value = self.0.as_ref().map(crate::encode);
        update_context(|context| {
            let occurrence = context.count_occurrence(TAG);
            context.fields.extend(value.map(|value| Field { tag: TAG, occurrence, value: value.into() }));
        })
        .ok_or_else(|| ser::Error::custom(format_args!("extension {TAG} needs epochwall_encoding::encode")))?;
        serializer.serialize_unit()
    }
}

impl<'de, T: DeserializeOwned, const TAG: u32> Deserialize<'de> for Extension<T, TAG> {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        let value = update_context(|context| {
            let key = (TAG, context.count_occurrence(TAG));
            let index = context.fields.binary_search_by_key(&key, |field| (field.tag, field.occurrence)).ok()?;
            Some(std::mem::take(&mut context.fields[index].value))
        })
        .ok_or_else(|| de::Error::custom(format_args!("extension {TAG} needs epochwall_encoding::decode")))?;
        value.map(|value| crate::decode(&value)).transpose().map(Self).map_err(de::Error::custom)
    }
}

/// The state of one call of `encode` or `decode`.
#[derive(Default)]
struct Context {
    fields: Vec<Field>,
    /// The tags that the base has passed, and how often. A value has few distinct tags.
    occurrence_counts: Vec<(u32, u32)>,
}

impl Context {
    /// Returns the number of earlier calls with `tag`.
    fn count_occurrence(&mut self, tag: u32) -> u32 {
        match self.occurrence_counts.iter_mut().find(|(known_tag, _)| *known_tag == tag) {
            Some((_, count)) => std::mem::replace(count, *count + 1),
            None => {
                self.occurrence_counts.push((tag, 1));
                0
            }
        }
    }
}

thread_local! {
    static CONTEXT: RefCell<Option<Context>> = const { RefCell::new(None) };
}

fn update_context<R>(update: impl FnOnce(&mut Context) -> R) -> Option<R> {
    CONTEXT.with_borrow_mut(|context| context.as_mut().map(update))
}

/// Runs `function` with a context that starts with `fields`, and returns the context's fields afterwards.
fn run_in_context<R>(fields: Vec<Field>, function: impl FnOnce() -> R) -> (R, Vec<Field>) {
    let outer = CONTEXT.replace(Some(Context { fields, occurrence_counts: Vec::new() }));
    let result = function();
    (result, CONTEXT.replace(outer).unwrap_or_default().fields)
}

/// Returns the extensions that `serialize` has passed and that are set.
pub(crate) fn collect_fields<R>(serialize: impl FnOnce() -> R) -> (R, Vec<Field>) {
    run_in_context(Vec::new(), serialize)
}

/// Gives `fields` to the extensions that `deserialize` passes.
pub(crate) fn supply_fields<R>(mut fields: Vec<Field>, deserialize: impl FnOnce() -> R) -> R {
    fields.sort_unstable_by_key(|field| (field.tag, field.occurrence));
    run_in_context(fields, deserialize).0
}
