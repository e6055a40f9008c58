//! A write that is refused under overload changes nothing, and one that is committed beside it is kept.

use super::Report;
use crate::history::{FloodOutcome, History, Promise};

pub fn check_floods(history: &History, report: &mut Report) {
    for flood in &history.floods {
        for (index, write) in flood.writes.iter().enumerate() {
            report.counts.overload_refusals += usize::from(write.outcome == FloodOutcome::Overloaded);
            let lacks_predecessor = write.is_pipelined && !flood.writes[..index].last().is_some_and(|it| it.is_applied);
            let reason = match (write.outcome, write.is_applied) {
                (FloodOutcome::Overloaded | FloodOutcome::Refused, true) => "was refused, and has taken effect",
                (FloodOutcome::Committed, false) => "was committed, and is lost",
                (_, true) if lacks_predecessor => "has taken effect without its predecessor",
                _ => continue,
            };
            let reason = format!("write {index} of the flood of {} {reason}", flood.object);
            report.add_violation(Promise::Durability, flood.sent, &reason, write);
        }
    }
}
