//! Orders of events that uniform steps rarely take.

use super::*;

impl World {
    /// Runs one late migration of the first flow, in which each step may be left out. Uniform steps rarely take this order,
    /// in which a late table can narrow an entry's origins.
    pub(super) fn run_late_migration(&mut self) {
        let send_packet: Step = |world| {
            let direction = *Direction::ALL.choose(&mut world.random).unwrap();
            world.send_packet(0, direction);
        };
        let [tick, change_rule]: [Step; 2] = [Self::advance_time, Self::change_rule];
        (0..2).for_each(|direction| self.set_action(0, direction, Some(Action::Allow)));
        let steps: [(u32, Step); 17] = [
            (50, Self::copy_table),
            (90, send_packet),
            (20, |world| world.evict_flow(0)),
            (60, tick),
            (100, |world| world.cut_over(false)),
            (90, send_packet),
            (20, change_rule),
            (20, |world| world.restart_agent(false)),
            (20, |world| world.set_action(0, 0, Some(Action::AllowStateless))),
            (60, tick),
            (50, send_packet),
            (100, Self::deliver_late_tables),
            (30, tick),
            (30, |world| world.set_action(0, 0, Some(Action::Allow))),
            (100, change_rule),
            (100, send_packet),
            (100, send_packet),
        ];
        self.take_optional_steps(&steps);
    }

    /// Runs a migration that ends without a delivery, and one to the host that has kept its table. Each step may be left out.
    pub(super) fn run_return_to_kept_table(&mut self) {
        let connect: Step = |world| {
            let origin = *Direction::ALL.choose(&mut world.random).unwrap();
            world.connect(2, origin);
        };
        (0..2).for_each(|direction| self.set_action(2, direction, Some(Action::Allow)));
        self.take_optional_steps(&[
            (90, connect),
            (30, Self::change_rule),
            (60, Self::copy_table),
            (60, |world| world.cut_over(false)),
            (100, Self::end_migration),
            (30, Self::change_rule),
            (30, Self::copy_table),
            (90, connect),
            (30, Self::change_rule),
            (100, |world| world.cut_over(false)),
            (20, |world| world.restart_agent(false)),
            (20, Self::deliver_late_tables),
            (80, Self::change_rule),
        ]);
    }

    fn take_optional_steps(&mut self, steps: &[(u32, Step)]) {
        for &(percent, take_step) in steps {
            if self.random.random_range(0..100) < percent {
                take_step(self);
            }
        }
    }
}
