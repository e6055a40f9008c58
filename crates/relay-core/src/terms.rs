//! Tells hosts the terms of their effects, which are part of their [positions](epochwall_protocol::lineage::Position).

use std::collections::VecDeque;
use std::sync::Arc;

use epochwall_protocol::lineage::{Era, get_era};
use epochwall_protocol::messages::{ChainedEffect, Effect, EffectKind};
use epochwall_protocol::{HistoryId, Revision, Term};

/// The leader of an era that this many others have followed has long since stopped sending effects.
const ERA_LIMIT: usize = 16;

/// The notice of the latest term of each era.
#[derive(Clone, Debug, Default)]
pub(super) struct TermNotices(VecDeque<((HistoryId, Era), Arc<Effect>)>);

impl TermNotices {
    pub fn record_notice(&mut self, notice: Arc<Effect>, term: Term) {
        let key = (notice.history, get_era(term));
        match self.0.iter_mut().find(|(other, _)| *other == key) {
            Some((_, known)) if known.get_announced_term() < Some(term) => *known = notice,
            Some(_) => {}
            None => {
                self.0.push_front((key, notice));
                self.0.truncate(ERA_LIMIT);
            }
        }
    }

    /// Puts its era's notice before each run of effects, because an agent may handle a link's updates in any order.
    pub fn insert_notices(&self, mut effects: Vec<ChainedEffect>) -> Vec<ChainedEffect> {
        let get_key = |chained: &ChainedEffect| (chained.effect.history, chained.effect.era);
        for index in (0..effects.len()).rev() {
            let key = get_key(&effects[index]);
            // The notice counts only for a host that is in its era, which a whole state may have brought about just now.
            let continues_run = effects[..index].last().is_some_and(|previous| {
                get_key(previous) == key && !matches!(previous.effect.kind, EffectKind::Host(_))
            });
            if !continues_run && let Some((_, notice)) = self.0.iter().find(|(other, _)| *other == key) {
                effects.insert(index, ChainedEffect { previous: Revision::ZERO, effect: notice.clone() });
            }
        }
        effects
    }
}
