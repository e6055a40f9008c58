//! The order in which uploads and small writes reach the log.

use az::Az;
use epochwall_policy::{Action, Direction, Rule, RuleSet};
use epochwall_protocol::Revision;
use epochwall_state::command::{Command, Refusal, Request};
use epochwall_state::{PolicyWrite, UploadChunk, UploadPlan};
use epochwall_store::StoreError;

use crate::fixture::*;

/// Returns a plan that creates `policy` with at least `chunk_count` chunks.
fn plan_creation(policy: &str, chunk_count: usize) -> UploadPlan {
    let build_rule = |n| Rule::new(parse_id(&format!("{n:060}")), n, Direction::Ingress, Action::Allow);
    let rules = RuleSet::from_rules((0..2000 * chunk_count.az::<u32>()).map(build_rule).collect()).unwrap();
    let plan = PolicyWrite::Put(rules).plan_upload(&parse_id(policy), None).unwrap();
    assert!(plan.chunks.len() >= chunk_count);
    plan
}

async fn submit_plan(fixture: &Fixture, tenant: &str, plan: UploadPlan) -> Result<u64, StoreError> {
    Ok(fixture.store.submit_upload(plan, Some(parse_id(tenant)), Request::from, || ()).await?.revision.0)
}

fn count_uploads(fixture: &Fixture) -> usize {
    fixture.store.read_state(|state| state.uploads.len()).unwrap()
}

#[tokio::test]
async fn another_tenants_writes_overtake_a_backlog_of_uploads() {
    let fixture = Fixture::start().await;
    let [first, second, third] = ["acme.a", "acme.b", "acme.c"].map(|policy| plan_creation(policy, 40));
    let (short_plan, start_revision) = (plan_creation("globex.a", 10), fixture.get_revision());
    let small_command = Command::PutPolicy { id: parse_id("initech.a"), rules: RuleSet::default() };
    let (.., short_revision, small_outcome) = tokio::join!(biased;
        submit_plan(&fixture, "acme", first),
        submit_plan(&fixture, "acme", second),
        submit_plan(&fixture, "acme", third),
        submit_plan(&fixture, "globex", short_plan),
        fixture.store.submit(small_command.into(), || ()),
    );
    let first_revision = fixture.store.read_state(|state| {
        assert_eq!(state.get_usage("acme").rule_count, 240_000);
        ["acme.a", "acme.b", "acme.c"].map(|id| state.get_policy_version(&parse_id(id))).into_iter().min()
    });
    assert!(Some(Some(Revision(short_revision.unwrap()))) < first_revision);
    assert!(small_outcome.unwrap().revision < Revision(start_revision + 10));
    assert_eq!(count_uploads(&fixture), 0);
    fixture.store.get_consensus().shut_down().await;
}

#[tokio::test]
async fn upload_that_is_cancelled_or_void_is_freed_and_changes_nothing() {
    let fixture = Fixture::start().await;
    let has_chunk =
        || fixture.store.read_state(|state| state.uploads.values().any(|upload| upload.content.count_items() > 0));
    let wait_for_chunk = async {
        while has_chunk() != Some(true) {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_chunk => {}
        result = submit_plan(&fixture, "acme", plan_creation("acme.a", 40)) => panic!("the upload ended with {result:?}"),
    }
    wait_until(|| count_uploads(&fixture) == 0).await;

    let mut plan = plan_creation("acme.a", 3);
    plan.chunks[1] = UploadChunk::Add(RuleSet::default());
    let result = submit_plan(&fixture, "acme", plan).await;
    assert!(matches!(result, Err(StoreError::Refused(Refusal::UploadIncomplete))), "{result:?}");
    wait_until(|| count_uploads(&fixture) == 0).await;
    assert_eq!(fixture.store.read_state(|state| state.policies.len()), Some(0));
    fixture.store.get_consensus().shut_down().await;
}
