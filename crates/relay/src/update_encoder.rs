//! Encodes an effect once for all of its hosts. Their updates differ only in the revisions that chain the effects.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use epochwall_encoding::Encoded;
use epochwall_protocol::messages::{ChainedEffect, Effect, RelayToAgent};

/// The indexes of [`RelayToAgent::Update`] and [`RelayToAgent::SharedUpdate`].
const UPDATE_VARIANT: u32 = 1;
const SHARED_UPDATE_VARIANT: u32 = 7;
/// A thread keeps this many effects, each of at most this estimated size.
const CACHED_EFFECT_COUNT: usize = 16;
const CACHED_EFFECT_LIMIT_BYTES: usize = 256 << 10;

/// An effect and its encoding. `None` if that has a trailer, which cannot be concatenated.
type CachedEffect = (Arc<Effect>, Option<Bytes>);

thread_local! {
    /// Most recently added first.
    static CACHE: RefCell<VecDeque<CachedEffect>> = const { RefCell::new(VecDeque::new()) };
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Returns the same as [`Encoded::new`].
pub(crate) fn encode_message(message: &RelayToAgent) -> Encoded {
    let joined = match message {
        RelayToAgent::Update(effects) => join_effects(effects, None),
        RelayToAgent::SharedUpdate(effects, host_count) => join_effects(effects, Some(*host_count)),
        _ => None,
    };
    joined.unwrap_or_else(|| Encoded::new(message))
}

fn join_effects(effects: &[ChainedEffect], host_count: Option<u32>) -> Option<Encoded> {
    if effects.len() > CACHED_EFFECT_COUNT {
        return None;
    }
    let variant = if host_count.is_some() { SHARED_UPDATE_VARIANT } else { UPDATE_VARIANT };
    CACHE.with_borrow_mut(|cache| {
        BUFFER.with_borrow_mut(|output| {
            output.clear();
            *output = postcard::to_extend(&(variant, effects.len()), std::mem::take(output)).ok()?;
            for ChainedEffect { previous, effect } in effects {
                *output = postcard::to_extend(previous, std::mem::take(output)).ok()?;
                output.extend_from_slice(find_or_encode_effect(cache, effect)?);
            }
            if let Some(host_count) = host_count {
                *output = postcard::to_extend(&host_count, std::mem::take(output)).ok()?;
            }
            Some(Bytes::copy_from_slice(output).into())
        })
    })
}

fn find_or_encode_effect<'a>(cache: &'a mut VecDeque<CachedEffect>, effect: &Arc<Effect>) -> Option<&'a [u8]> {
    let index = cache.iter().position(|(cached, _)| Arc::ptr_eq(cached, effect));
    if index.is_none() {
        if effect.estimate_size_bytes() > CACHED_EFFECT_LIMIT_BYTES {
            return None;
        }
        let encoded = Encoded::new(effect);
        let (length, base) = (encoded.len(), encoded.into_base());
        cache.truncate(CACHED_EFFECT_COUNT - 1);
        cache.push_front((effect.clone(), (base.len() == length).then_some(base)));
    }
    cache[index.unwrap_or(0)].1.as_deref()
}

#[cfg(test)]
mod tests {
    use epochwall_encoding::Extension;
    use epochwall_protocol::Revision;
    use epochwall_protocol::messages::{EffectKind, RuleChanges};

    use super::*;

    #[test]
    fn every_run_of_effects_has_the_ordinary_encoding() {
        let create_effect = |number: u64| {
            let acknowledged_ages = Extension((number == 25).then(|| vec![(number, Revision(number))]));
            let kind = EffectKind::Rules(RuleChanges { acknowledged_ages, ..RuleChanges::default() });
            let effect = Arc::new(Effect { history: 1, era: 2, revision: Revision(1 << number), kind });
            ChainedEffect { previous: Revision(number << number), effect }
        };
        let effects = Vec::from_iter((0..30).map(create_effect));
        for run in (1..20).flat_map(|length| effects.windows(length)) {
            for message in [RelayToAgent::Update(run.to_vec()), RelayToAgent::SharedUpdate(run.to_vec(), 300)] {
                assert_eq!(encode_message(&message), Encoded::new(&message));
            }
        }
        assert!(join_effects(&effects[..2], None).is_some() && join_effects(&effects[24..26], None).is_none());
    }
}
