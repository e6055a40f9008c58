//! The short form of the `check_grant_model` example.

use epochwall_simulation::grant_model::{Bounds, search_states};

#[test]
fn every_interleaving_keeps_the_promises_and_converges() {
    let all_bounds = [
        Bounds::new(2, 2, 0, 0),
        Bounds::new(2, 1, 1, 0),
        Bounds::new(2, 1, 0, 1),
        Bounds { upload_count: 1, ..Bounds::new(1, 0, 1, 0) },
        Bounds { upload_count: 1, ..Bounds::new(1, 0, 0, 1) },
        Bounds { has_neighbor: true, ..Bounds::new(1, 0, 3, 0) },
    ];
    for bounds in all_bounds {
        let result = search_states(bounds, 1);
        assert_eq!(result.counterexample, None, "{bounds:?}");
        assert!(result.state_count > 1_000, "{bounds:?} has only {} states", result.state_count);
    }
}
