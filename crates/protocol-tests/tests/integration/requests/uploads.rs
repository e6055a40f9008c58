//! Policy writes that enter the log in chunks.

use az::Az;
use epochwall_policy::{MAX_RULES_PER_POLICY, RuleSet};
use epochwall_protocol::content::DependencyId;
use epochwall_state::{PolicyWrite, UploadChunk, UploadId, UploadPlan};

use super::*;

fn plan_put(fixture: &Fixture, id: &str, rules: RuleSet) -> UploadPlan {
    PolicyWrite::Put(rules).plan_upload(&parse_id(id), fixture.state.policies.get(id).map(|policy| &**policy)).unwrap()
}

fn upload_chunks(fixture: &mut Fixture, plan: &UploadPlan, chunks: &[UploadChunk]) -> UploadId {
    let upload = fixture.accept(plan.build_begin_command()).revision;
    for chunk in chunks {
        let request = Request::from(Command::ExtendUpload { upload, chunk: chunk.clone() });
        let (result, effects) = fixture.state.apply(TERM, Some(Request::decode(&request.encode()).unwrap()));
        assert!(result.is_ok() && effects.changed.is_empty() && effects.change.is_none());
    }
    upload
}

#[test]
fn upload_has_the_same_result_as_one_entry() {
    let (mut uploaded, mut direct, mut random) = (Fixture::new(), Fixture::new(), StdRng::seed_from_u64(1));
    for step in 0..40 {
        let (id, density) = (["acme.web", "acme.new"][step % 2], [0.0, 0.01, 0.5, 0.99, 1.0][step / 4 % 5]);
        let mut rules: Vec<_> = build_rules((0..8000).filter(|_| random.random_bool(density))).iter().collect();
        rules.iter_mut().for_each(|rule| rule.priority += u32::from(random.random_bool(0.1)));
        let rules = RuleSet::from_rules(rules).unwrap();
        let plan = plan_put(&uploaded, id, rules.clone());
        let upload = upload_chunks(&mut uploaded, &plan, &plan.chunks);
        uploaded.state = restore_state(&uploaded.state);
        while direct.state.revision < uploaded.state.revision {
            _ = direct.state.apply(TERM, None);
        }
        let expected = direct.accept(Command::PutPolicy { id: parse_id(id), rules });
        assert_eq!(uploaded.accept(plan.build_commit_command(upload)), expected);
        let describe = |state: &State| {
            let policy = &state.policies[id];
            let deltas = policy.history.iter().flat_map(|entry| &entry.edit).map(|edit| edit.delta.clone());
            let changes = format!("{:?}", state.unacknowledged);
            (policy.content.clone(), Vec::from_iter(deltas), state.get_usage("acme"), changes, state.uploads.len())
        };
        assert_eq!(describe(&uploaded.state), describe(&direct.state), "step {step}");
    }
}

#[test]
fn largest_policy_is_replaced_in_bounded_chunks() {
    let (mut fixture, limit) = (Fixture::new(), MAX_RULES_PER_POLICY.az::<u32>());
    fixture.accept(put_policy("acme.web", limit..2 * limit));
    let count_edits = |chunk: &UploadChunk| match chunk {
        UploadChunk::EditAddresses(_) => panic!("a policy has no addresses"),
        UploadChunk::Remove(ids) | UploadChunk::KeepOnly(ids) => ids.len(),
        UploadChunk::Add(rules) => rules.len(),
    };
    let scattered = plan_put(&fixture, "acme.web", build_rules((limit..2 * limit).filter(|index| index % 100 > 0)));
    assert_eq!(scattered.chunks.iter().map(count_edits).max(), Some(256));
    let plan = plan_put(&fixture, "acme.web", build_rules(0..limit));
    assert_eq!(plan.chunks.iter().map(count_edits).max(), Some(5120));
    assert!(plan.chunks.iter().all(|chunk| epochwall_encoding::encode(chunk).len() < 140 << 10));
    let upload = upload_chunks(&mut fixture, &plan, &plan.chunks);
    fixture.accept(plan.build_commit_command(upload));
    assert_eq!(fixture.state.policies["acme.web"].content, build_rules(0..limit));
    fixture.accept(put_vm("vm", &[]));
    let (_, effects) = fixture.state.apply(TERM, Some(Command::DeletePolicy { id: parse_id("acme.web") }.into()));
    assert_eq!(effects.garbage.len(), 1);
}

#[test]
fn commit_is_void_unless_the_base_and_every_chunk_are_intact() {
    let mut fixture = Fixture::new();
    let plan = plan_put(&fixture, "acme.web", build_rules(2..12_000));
    let last_index = plan.chunks.len() - 1;
    let partial = upload_chunks(&mut fixture, &plan, &plan.chunks[..last_index]);
    assert_eq!(fixture.refuse(plan.build_commit_command(partial)), Refusal::UploadIncomplete);
    let late_removal = Command::ExtendUpload { upload: partial, chunk: UploadChunk::Remove(vec![parse_id("rule-10")]) };
    assert_eq!(fixture.refuse(late_removal), Refusal::UploadIncomplete);
    let late_removal = Command::ExtendUpload { upload: partial, chunk: UploadChunk::KeepOnly(Vec::new()) };
    assert_eq!(fixture.refuse(late_removal), Refusal::UploadIncomplete);

    let freed = upload_chunks(&mut fixture, &plan, &plan.chunks);
    fixture.accept(Command::FreeUpload { upload: freed });
    assert_eq!(fixture.refuse(plan.build_commit_command(freed)), Refusal::UploadIncomplete);

    let stale = upload_chunks(&mut fixture, &plan, &plan.chunks);
    let base = fixture.accept(put_policy("acme.web", [1, 90_000])).revision;
    assert_eq!(
        fixture.refuse(plan.build_commit_command(stale)),
        Refusal::BaseMoved(DependencyId::Policy(parse_id("acme.web")))
    );
    assert_eq!(
        fixture.refuse(plan.build_begin_command()),
        Refusal::BaseMoved(DependencyId::Policy(parse_id("acme.web")))
    );
    assert_eq!(fixture.refuse(UploadPlan { base, ..plan }.build_commit_command(stale)), Refusal::UploadIncomplete);

    assert_eq!(fixture.state.uploads.len(), 2);
    _ = fixture.state.apply(TERM + 1, None);
    assert!(fixture.state.uploads.is_empty());
}

#[test]
fn quota_is_checked_at_the_begin_and_again_at_the_commit() {
    let mut fixture = Fixture::new();
    let plan = plan_put(&fixture, "acme.new", build_rules(0..2000));
    let upload = upload_chunks(&mut fixture, &plan, &plan.chunks);
    let quota = Some(Quota { max_rules: 2000, ..Quota::default() });
    fixture.accept(Command::SetQuota { tenant: parse_id("acme"), quota });
    for command in [plan.build_begin_command(), plan.build_commit_command(upload)] {
        assert!(matches!(fixture.refuse(build_tenant_request(command)), Refusal::QuotaExceeded { count: 2002, .. }));
    }
}
