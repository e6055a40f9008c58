//! The part of a record that holds references, a description and the field `log`.
//!
//! | Bytes | Content |
//! |---|---|
//! | 1 | not zero: bits 0-1 and 2-3 the kind of the source and destination reference, bit 4 has description, bit 5 is logged |
//! | 0 or 1 + n, twice | id length, id |
//! | 0 or 2 + n | description length, big-endian, then its UTF-8 bytes |

use az::Az;

use super::take_array;
use crate::{Description, Id, Reference, Rule};

const SET: u8 = 1;
const GROUP: u8 = 2;
const HAS_DESCRIPTION: u8 = 1 << 4;
/// Release 0.3 cannot decode a record with this.
const IS_LOGGED: u8 = 1 << 5;

/// A parsed extension, whose texts are not validated yet.
#[derive(Default)]
pub(super) struct Extension<'a> {
    /// The kind and id of the source and the destination reference.
    references: [Option<(u8, &'a [u8])>; 2],
    description: Option<&'a [u8]>,
    pub is_logged: bool,
}

pub(super) fn is_extension_needed(rule: &Rule) -> bool {
    rule.iter_references().next().is_some() || rule.description.is_some() || rule.is_logged
}

pub(super) fn encode_extension(rule: &Rule, output: &mut Vec<u8>) {
    let encode_kind = |reference: &Option<Reference>| match reference {
        None => 0,
        Some(Reference::Set(_)) => SET,
        Some(Reference::Group(_)) => GROUP,
    };
    let flags = u8::from(rule.description.is_some()) * HAS_DESCRIPTION + u8::from(rule.is_logged) * IS_LOGGED;
    output.push(encode_kind(&rule.source_reference) | encode_kind(&rule.destination_reference) << 2 | flags);
    for id in rule.iter_references().map(|reference| reference.get_id().as_str()) {
        output.push(id.len().az::<u8>());
        output.extend_from_slice(id.as_bytes());
    }
    if let Some(text) = rule.description.as_ref().map(Description::as_str) {
        output.extend(text.len().az::<u16>().to_be_bytes());
        output.extend_from_slice(text.as_bytes());
    }
}

impl<'a> Extension<'a> {
    /// Removes an extension from the start of `input`.
    pub fn take(input: &mut &'a [u8]) -> Option<Self> {
        let [flags] = take_array(input).filter(|&[flags]| (1..IS_LOGGED << 1).contains(&flags))?;
        let mut extension = Self { is_logged: flags & IS_LOGGED != 0, ..Self::default() };
        for (reference, kind) in extension.references.iter_mut().zip([flags & 0b11, flags >> 2 & 0b11]) {
            if kind != 0 {
                let [length] = take_array(input)?;
                *reference = Some((kind, input.split_off(..usize::from(length))?));
            }
        }
        if flags & HAS_DESCRIPTION != 0 {
            let length = u16::from_be_bytes(take_array(input)?);
            extension.description = Some(input.split_off(..usize::from(length))?);
        }
        Some(extension)
    }

    /// `has_prefix` tells whether the record has a source and a destination prefix.
    pub fn is_valid(&self, has_prefix: [bool; 2]) -> bool {
        let is_description_valid =
            |text: &[u8]| (1..=Description::MAX_BYTES).contains(&text.len()) && str::from_utf8(text).is_ok();
        self.references.iter().zip(has_prefix).all(|(reference, has_prefix)| {
            reference.is_none_or(|(kind, id)| !has_prefix && matches!(kind, SET | GROUP) && Id::is_valid(id))
        }) && self.description.is_none_or(is_description_valid)
    }

    /// Returns the source and the destination reference of a valid extension.
    pub fn decode_references(&self) -> [Option<Reference>; 2] {
        self.references.map(|reference| {
            let (kind, id) = reference?;
            let id = Id::from_validated(str::from_utf8(id).expect("a validated id is ASCII"));
            Some(if kind == SET { Reference::Set(id) } else { Reference::Group(id) })
        })
    }

    pub fn decode_description(&self) -> Option<Description> {
        let text = str::from_utf8(self.description?).expect("a validated description is UTF-8");
        Description::parse(text).expect("a validated description is within the limit")
    }
}
