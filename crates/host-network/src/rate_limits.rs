//! Applies a TAP's outbound rate limit to its uplink.
//!
//! A port takes a guest's frames before the TAP's `ingress` qdisc. Both the agent and the flow cache then transmit them on
//! the uplink. So a filter on the uplink's egress runs the same action objects, with the same token buckets and counters.

use anyhow::Result;

use crate::program::{run_program, show_filters};

/// Classic BPF in `tc`'s notation: every frame matches.
const MATCH_ALL_PROGRAM: &str = "1,6 0 0 4294967295";
/// How `tc` prints the key of `u32 match u32 0 0`.
const MATCH_ALL_KEY: &str = "match 00000000/00000000 at 0";
const PRIORITY: &str = "17751";

/// A policer, or a redirection to an `ifb` interface that shapes.
#[derive(Debug, PartialEq, Eq)]
struct Action {
    kind: &'static str,
    index: u32,
}

/// Makes the egress of `uplink`, which has a `clsact` qdisc, run the actions that `tap` has for every received frame.
pub async fn share_rate_limits(tap: &str, uplink: &str) -> Result<()> {
    let location = ["dev", uplink, "egress", "pref", PRIORITY];
    let expected = parse_actions(&show_filters(&["dev", tap, "ingress"]).await?, is_unconditional);
    if expected == parse_actions(&show_filters(&location).await?, |_| true) {
        return Ok(());
    }
    let indexes = Vec::from_iter(expected.iter().map(|action| action.index.to_string()));
    let mut command = [&["filter", if expected.is_empty() { "delete" } else { "replace" }], &location[..]].concat();
    if !expected.is_empty() {
        command.extend(["handle", "1", "bpf", "bytecode", MATCH_ALL_PROGRAM]);
    }
    command.extend(expected.iter().zip(&indexes).flat_map(|(action, index)| ["action", action.kind, "index", index]));
    run_program("tc", &command).await.map(drop)
}

fn is_unconditional(filter: &str) -> bool {
    let (header, mut keys) = (filter.lines().next().unwrap_or_default(), filter.lines().map(str::trim));
    let is_u32_match =
        header.contains(" u32 ") && keys.all(|line| !line.starts_with("match ") || line == MATCH_ALL_KEY);
    header.contains("protocol all ") && header.contains(" chain 0 ") && (is_u32_match || header.contains(" matchall "))
}

/// Returns the actions of the first filter in `listing` that has any and that `is_selected` accepts.
fn parse_actions(listing: &str, is_selected: impl Fn(&str) -> bool) -> Vec<Action> {
    let parse_filter = |filter: &str| {
        let (mut actions, mut words) = (Vec::new(), filter.split_whitespace());
        while let Some(word) = words.next() {
            let (kind, index) = match word {
                "police" => {
                    ("police", words.next().and_then(|text| u32::from_str_radix(text.strip_prefix("0x")?, 16).ok()))
                }
                "mirred" => (
                    "mirred",
                    words.by_ref().skip_while(|&word| word != "index").nth(1).and_then(|text| text.parse().ok()),
                ),
                _ => continue,
            };
            actions.extend(index.map(|index| Action { kind, index }));
        }
        actions
    };
    let filters = listing.split("\nfilter ").filter(|filter| is_selected(filter));
    filters.map(parse_filter).find(|actions| !actions.is_empty()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The output of iproute2 6.1 on Linux 6.12, after libvirt's commands.
    const TAP_FILTERS: &str = "filter parent ffff: protocol all pref 49152 u32 chain 0 \n\
        filter parent ffff: protocol all pref 49152 u32 chain 0 fh 800: ht divisor 1 \n\
        filter parent ffff: protocol all pref 49152 u32 chain 0 fh 800::800 order 2048 key ht 800 bkt 0 *flowid :1 not_in_hw \n  \
        match 00000000/00000000 at 0\n police 0x1a rate 8Mbit burst 1000Kb mtu 64Kb action drop overhead 0b \n\tref 1 bind 1 \n";
    const UPLINK_FILTERS: &str = "filter protocol all bpf chain 0 \n\
        filter protocol all bpf chain 0 handle 0x1 not_in_hw bytecode '1,6 0 0 4294967295'\n\
        \taction order 1:  police 0x1a rate 8Mbit burst 1000Kb mtu 64Kb action drop overhead 0b \n\tref 2 bind 2 \n";

    #[test]
    fn libvirts_policer_is_found_on_both_interfaces() {
        let expected = [Action { kind: "police", index: 26 }];
        assert_eq!(parse_actions(TAP_FILTERS, is_unconditional), expected);
        assert_eq!(parse_actions(UPLINK_FILTERS, |_| true), expected);
    }

    #[test]
    fn a_policer_for_some_frames_is_not_applied_to_all() {
        for (old, new) in
            [("00000000/00000000", "0a000001/ffffffff"), ("protocol all", "protocol ip"), ("chain 0", "chain 1")]
        {
            assert_eq!(parse_actions(&TAP_FILTERS.replace(old, new), is_unconditional), [], "{new}");
        }
    }
}
