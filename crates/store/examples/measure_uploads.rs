//! Measures how long large policy writes hold the state: as one entry, and as the entries of an upload.

use std::time::{Duration, Instant};

use anyhow::Result;
use epochwall_policy::{Action, Direction, Id, Rule, RuleSet};
use epochwall_protocol::Term;
use epochwall_state::command::{Command, Request};
use epochwall_state::{PolicyWrite, State, Tables};

/// Returns `rule_count` IPv6 rules, of which every `stride`th has a different priority.
fn build_rules(rule_count: u32, stride: u32) -> Result<RuleSet> {
    let build_rule = |index: u32| -> Result<Rule> {
        let priority = index + u32::from(index % stride == stride - 1);
        Ok(Rule {
            source: Some(format!("2001:db8::{:x}:{:x}/128", index >> 16, index & 0xffff).parse()?),
            ..Rule::new(format!("rule-{index:06}").parse()?, priority, Direction::Ingress, Action::Allow)
        })
    };
    Ok(RuleSet::from_rules((0..rule_count).map(build_rule).collect::<Result<_>>()?)?)
}

/// Returns the time to decode and apply the command's entry.
fn apply_command(state: &mut State, command: Command) -> Result<Duration> {
    let (entry, start) = (Request::from(command).encode(), Instant::now());
    let (result, _effects) = state.apply(Term(1), Some(Request::decode(&entry)?));
    result?;
    Ok(start.elapsed())
}

fn main() -> Result<()> {
    let id: Id = "acme.web".parse()?;
    println!("| Rules | Edited | One entry | Planning | Entries | Median entry | Longest entry |");
    for (rule_count, stride) in [(20_000, 1), (100_000, 1), (100_000, 2), (100_000, 100)] {
        let mut state = State::from(Tables::new(1, Duration::from_secs(5)));
        apply_command(&mut state, Command::PutPolicy { id: id.clone(), rules: build_rules(rule_count, u32::MAX)? })?;
        let rules = build_rules(rule_count, stride)?;
        let whole = apply_command(&mut state.clone(), Command::PutPolicy { id: id.clone(), rules: rules.clone() })?;
        let start = Instant::now();
        let plan = PolicyWrite::Put(rules).plan_upload(&id, Some(&state.policies[&id]))?;
        let planning = start.elapsed();
        let mut times = vec![apply_command(&mut state, plan.build_begin_command())?];
        let upload = state.revision;
        for chunk in &plan.chunks {
            times.push(apply_command(&mut state, Command::ExtendUpload { upload, chunk: chunk.clone() })?);
        }
        times.push(apply_command(&mut state, plan.build_commit_command(upload))?);
        times.sort_unstable();
        let (edited_count, entry_count) = (rule_count / stride, times.len());
        let (median, longest) = (times[entry_count / 2], times[entry_count - 1]);
        println!(
            "| {rule_count} | {edited_count} | {whole:.1?} | {planning:.1?} | {entry_count} | {median:.2?} | {longest:.2?} |"
        );
    }
    Ok(())
}
