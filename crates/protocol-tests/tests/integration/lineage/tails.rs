//! A surviving log that ends with entries which never committed, and whose revisions a later term has used again.
//! Only a log without strides has such revisions, so those tests run at feature level 3.

use super::released_skips::start_world_at_level_3;
use super::*;

const TAIL_LENGTH: usize = 30;

/// Returns the surviving log. `world` continues on the branch that committed.
fn fork_log(world: &mut World) -> State {
    let mut survived = world.get_state().clone();
    (0..TAIL_LENGTH).for_each(|_| drop(survived.apply(TERM, None)));
    world.elect(world.get_state().clone(), TERM + 1);
    survived
}

#[test]
fn a_host_of_a_later_term_gets_no_lease_and_stops_the_history() {
    for is_reported in [false, true] {
        let mut world = start_world_at_level_3();
        let sessions = [0, 1].map(|host| world.get_state().get_session_id(host).unwrap());
        // A host that has long been silent would be barred at once.
        assert!((0..).zip(sessions).all(|(host, session)| world.renew(
            host,
            session.0,
            world.get_state().get_position()
        )));
        let survived = fork_log(&mut world);
        let lost = world.get_state().get_position();
        let contained = survived.get_position();
        assert!(lost.revision < contained.revision);
        world.elect(survived, RECOVERY_TERM);
        world.run_for(LEASE / 10);
        assert!(world.renew(0, sessions[0].0, contained) && !world.is_stopped());
        match is_reported {
            true => world.report(1, lost),
            false => assert!(!world.renew(1, sessions[1].0, lost)),
        }
        world.run_for(LEASE / 10);
        assert!(world.is_stopped());
    }
}

#[test]
fn a_witness_of_a_later_term_stops_the_history() {
    let mut world = start_world_at_level_3();
    let survived = fork_log(&mut world);
    world.run_for(LEASE / 10);
    assert!(world.get_state().revision < survived.revision);
    world.elect(survived, RECOVERY_TERM);
    world.run_for(LEASE / 10);
    assert!(world.is_stopped());
}

#[test]
fn an_entry_of_the_tail_has_another_body_key_than_the_lost_one_at_its_revision() {
    let common = start_world_at_level_3().get_state().clone();
    let [lost_key, tail_key] = [(TERM + 1, TERM + 1), (TERM, RECOVERY_TERM)].map(|(term, last_term)| {
        let mut state = common.clone();
        state.apply(term, Some(put_policy("acme.db", [term.0.az::<u32>() + 10]).into())).0.unwrap();
        let _ = state.apply(last_term, None);
        let mut effects = EffectLog::new(&state, EFFECT_LOG_LIMIT_BYTES);
        let (_, changed) = state.apply(last_term, Some(put_vm("vm", &["acme.web", "acme.db"]).into()));
        effects.record_entry(&state, &changed, Vec::new);
        let EffectKind::Rules(changes) = &effects.find_entry(state.revision).unwrap().effects[0].effect.kind else {
            panic!("expected rule changes");
        };
        let keys = changes.dependencies.iter().map(|announcement| announcement.body.clone());
        keys.max_by_key(|key| key.revision).unwrap()
    });
    assert_eq!([lost_key.revision, tail_key.revision], [common.revision + 1; 2]);
    assert_ne!(lost_key, tail_key, "a relay would serve the lost body from its cache");
}

#[test]
fn terms_survive_the_encodings_of_release_0_2() {
    let mut world = World::start();
    let position = world.recover();
    assert_eq!(position.term, TERM);
    assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&position).unwrap()), Ok(position));
    let lineage = &world.get_state().lineage;
    let bytes = postcard::to_allocvec(lineage).unwrap();
    assert_eq!(postcard::from_bytes(&bytes).as_ref(), Ok(lineage));
    // Release 0.2 reads the first field as the ended eras, and must find the same end of era 0.
    let ended_eras: Vec<(u64, u64)> = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(Vec::from_iter(ended_eras.into_iter().filter(|&(_, last)| last > 0)), [(0, position.revision.0)]);
}

/// Restarts every witness, and returns the registrations that the leader would propose.
fn restart_witnesses(world: &mut World) -> Vec<Command> {
    for (link, witness) in (0..).zip(&mut world.witnesses) {
        let (id, status) = (parse_id(&format!("witness-{link}")), witness.get_status(world.now));
        let member = Member { id: id.clone(), address: status.address, failure_domain: status.failure_domain };
        *witness = Witness::new(member, 0, status.nonce + 100, world.now);
        world.node.handle_witness_link_opened(link, id, SetKind::Dedicated);
    }
    world.is_committing = false;
    world.run_for(LEADER_TICK_INTERVAL);
    world.is_committing = true;
    let build_registration = |witness: &Witness| {
        let WitnessStatus { failure_domain, nonce, phase, .. } = witness.get_status(world.now);
        let WitnessPhase::Registering { replaces } = phase else { panic!("expected a registration, got {phase:?}") };
        Command::Lease(LeaseCommand::RegisterWitness { id: parse_id(&failure_domain), nonce, replaces })
    };
    world.witnesses.iter().map(build_registration).collect()
}

#[test]
fn a_witness_that_the_tail_registers_renews_no_lapsed_lease_before_the_verification() {
    for (commit_term, is_renewal_expected) in [(TERM, true), (RECOVERY_TERM, false)] {
        let mut world = World::start();
        let (session, position) = (world.get_state().get_session_id(0).unwrap(), world.get_state().get_position());
        assert!(world.renew(0, session.0, position));
        let registrations = restart_witnesses(&mut world);
        world.node.record_raft_term(commit_term);
        registrations.into_iter().for_each(|command| world.commit(command));
        // The statuses of the witnesses also arrive between the tail and the era's first entry.
        world.run_for(LEADER_TICK_INTERVAL);
        world.recover();
        world.run_for(LEASE / 10);
        assert!(world.get_suspension().is_some() && world.witnesses.iter().all(Witness::is_member));
        assert_eq!(world.renew(0, session.0, position), is_renewal_expected, "commit_term={commit_term}");
        world.report_every_session();
        world.run_for(2 * LEASE);
        assert_eq!(world.get_suspension(), None);
    }
}
