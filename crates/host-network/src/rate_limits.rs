//! Applies a TAP's outbound rate limits to its uplink.
//!
//! A port takes a guest's frames before the TAP's `ingress` qdisc. Both the agent and the flow cache then transmit them on
//! the uplink. So the uplink's egress gets a copy of each filter, which runs the same action objects, with the same token
//! buckets and counters.

use std::ops::Range;

use anyhow::{Result, ensure};

use crate::filters::{Direction, list_filters};
use crate::program::{run_program, show_filters};
use crate::{LinkState, run_blocking};

/// Classic BPF in `tc`'s notation: every frame matches.
const MATCH_ALL_PROGRAM: &str = "1,6 0 0 4294967295";
/// Of the copies on the uplink.
const PRIORITIES: Range<u32> = 17_751..18_751;

/// A policer, a mirror, a redirection to an `ifb` interface that shapes, or a plain verdict.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Action {
    kind: &'static str,
    index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Filter {
    protocol: String,
    /// The value, the mask and the offset of each key of `u32` that some frame fails.
    keys: Vec<[String; 3]>,
    actions: Vec<Action>,
}

/// One filter of the output of `tc filter show`.
struct ListedFilter {
    priority: u32,
    /// `None` if the filter cannot be copied.
    filter: Option<Filter>,
    is_limit: bool,
}

/// The ingress filters of a guest's interface.
pub struct RateLimits {
    tap: String,
    filters: Vec<ListedFilter>,
}

impl RateLimits {
    pub async fn read_filters(tap: &LinkState) -> Result<Self> {
        let index = tap.index;
        let has_filters =
            run_blocking(move || list_filters(index, Direction::Ingress)).await?.iter().any(|filter| !filter.is_own);
        let listing = if has_filters { show_filters(&["dev", &tap.name, "ingress"]).await? } else { String::new() };
        Ok(Self { tap: tap.name.clone(), filters: parse_filters(&listing) })
    }

    /// Fails if a port would end a limit. `can_copy` says whether the uplink can have the filters.
    pub fn require_limits_kept(&self, can_copy: bool) -> Result<()> {
        let mut lost_limits =
            self.filters.iter().filter(|listed| listed.is_limit && (!can_copy || listed.filter.is_none()));
        lost_limits.next().map_or(Ok(()), |listed| {
            let remedy =
                if can_copy { "use `u32` or `matchall` in chain 0" } else { "a limit needs an uplink that is a veth" };
            anyhow::bail!(
                "a port bypasses the limit in the ingress filter of {} with priority {}; {remedy}",
                self.tap,
                listed.priority
            )
        })
    }

    /// Makes the egress of `uplink`, which has a `clsact` qdisc, run the filters that can be copied.
    pub async fn copy_filters(&self, uplink: &LinkState) -> Result<()> {
        let expected = Vec::from_iter(self.filters.iter().filter_map(|listed| listed.filter.as_ref()));
        let index = uplink.index;
        if expected.is_empty() && run_blocking(move || list_filters(index, Direction::Egress)).await?.is_empty() {
            return Ok(());
        }
        let location = ["dev", &uplink.name, "egress"];
        let mut copies = parse_filters(&show_filters(&location).await?);
        copies.retain(|listed| PRIORITIES.contains(&listed.priority));
        if copies.iter().map(|listed| listed.filter.as_ref()).eq(expected.iter().copied().map(Some)) {
            return Ok(());
        }
        // The new copies precede or follow the old ones, which are deleted afterwards. So the limit is never absent.
        let count = u32::try_from(expected.len())?;
        let start = match copies.first().zip(copies.last()) {
            Some((first, last)) if first.priority < PRIORITIES.start + count => last.priority + 1,
            _ => PRIORITIES.start,
        };
        ensure!(start + count <= PRIORITIES.end, "{} has too many ingress filters: {count}", self.tap);
        let additions = (start..).zip(expected).map(|(priority, filter)| ("add", priority, filter.list_arguments()));
        let deletions = copies.iter().map(|listed| ("delete", listed.priority, Vec::new()));
        for (operation, priority, arguments) in Vec::from_iter(additions.chain(deletions)) {
            let priority = priority.to_string();
            let mut command = [&["filter", operation], &location[..], &["pref", &priority]].concat();
            command.extend(arguments.iter().map(String::as_str));
            run_program("tc", &command).await?;
        }
        Ok(())
    }
}

impl Filter {
    fn list_arguments(&self) -> Vec<String> {
        let mut arguments = vec!["protocol", &self.protocol];
        arguments.extend(if self.keys.is_empty() { &["bpf", "bytecode", MATCH_ALL_PROGRAM][..] } else { &["u32"] });
        arguments
            .extend(self.keys.iter().flat_map(|[value, mask, offset]| ["match", "u32", value, mask, "at", offset]));
        // Without an action, a class makes a match end the classification.
        arguments.extend(["classid", ":1"].into_iter().filter(|_| self.actions.is_empty()));
        let actions = self
            .actions
            .iter()
            .flat_map(|action| ["action", action.kind, "index", &action.index.to_string()].map(str::to_owned));
        arguments.into_iter().map(str::to_owned).chain(actions).collect()
    }
}

/// Omits the lines that only introduce a classifier or one of its hash tables.
fn parse_filters(listing: &str) -> Vec<ListedFilter> {
    let parse_entry = |entry: &str| {
        let header = Vec::from_iter(entry.lines().next()?.split_whitespace());
        let find_value = |name: &str| header.iter().skip_while(|&&word| word != name).nth(1).copied();
        find_value("handle").or(find_value("fh").filter(|handle| handle.contains("::")))?;
        let priority = find_value("pref")?;
        let is_selector_known = match find_value(priority)? {
            "u32" => find_value("link").is_none() && find_value("ht")?.len() == 3 && !entry.contains("input dev"),
            "matchall" => true,
            "basic" => {
                !entry.contains('(') || entry.find("action order").is_some_and(|end| !entry[..end].contains('('))
            }
            "bpf" => entry.contains(MATCH_ALL_PROGRAM) && !header.contains(&"direct-action"),
            _ => false,
        };
        let filter = find_value("protocol").zip(parse_keys(entry)).zip(parse_actions(entry));
        let filter =
            filter.filter(|_| is_selector_known && find_value("chain") == Some("0") && !entry.contains("goto chain"));
        Some(ListedFilter {
            priority: priority.parse().ok()?,
            filter: filter.map(|((protocol, keys), actions)| Filter { protocol: protocol.to_owned(), keys, actions }),
            is_limit: entry.contains("police 0x") || entry.contains(" Redirect to device "),
        })
    };
    listing.split("\nfilter ").filter_map(parse_entry).collect()
}

/// Returns `None` if a key has a variable offset or tests the mark.
fn parse_keys(entry: &str) -> Option<Vec<[String; 3]>> {
    let mut keys = Vec::new();
    for line in entry.lines().skip(1) {
        match Vec::from_iter(line.split_whitespace())[..] {
            ["match", key, "at", offset] if offset.parse::<i32>().is_ok() => {
                let (value, mask) = key.split_once('/')?;
                keys.extend(
                    (mask != "00000000").then(|| [format!("0x{value}"), format!("0x{mask}"), offset.to_owned()]),
                );
            }
            ["match" | "mark", ..] => return None,
            _ => {}
        }
    }
    Some(keys)
}

/// Returns `None` if an action is of another kind than those of [`Action`].
fn parse_actions(entry: &str) -> Option<Vec<Action>> {
    let (mut actions, mut words) = (Vec::new(), entry.split_whitespace());
    while let Some(word) = words.next() {
        let Some(kind) = ["police", "mirred", "gact"].into_iter().find(|&kind| kind == word) else { continue };
        let index = match kind {
            "police" => u32::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?,
            _ => words.by_ref().skip_while(|&word| word != "index").nth(1)?.parse().ok()?,
        };
        actions.push(Action { kind, index });
    }
    (actions.len() >= entry.matches("action order ").count()).then_some(actions)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The output of iproute2 6.1 on Linux 6.12, after libvirt's commands.
    const TAP_FILTERS: &str = "filter parent ffff: protocol all pref 49152 u32 chain 0 \n\
        filter parent ffff: protocol all pref 49152 u32 chain 0 fh 800: ht divisor 1 \n\
        filter parent ffff: protocol all pref 49152 u32 chain 0 fh 800::800 order 2048 key ht 800 bkt 0 *flowid :1 not_in_hw \n  \
        match 00000000/00000000 at 0\n police 0x1a rate 8Mbit burst 1000Kb mtu 64Kb action drop overhead 0b \n\tref 1 bind 1 \n";
    const UPLINK_FILTERS: &str = "filter protocol all pref 17751 bpf chain 0 \n\
        filter protocol all pref 17751 bpf chain 0 handle 0x1 not_in_hw bytecode '1,6 0 0 4294967295'\n\
        \taction order 1:  police 0x1a rate 8Mbit burst 1000Kb mtu 64Kb action drop overhead 0b \n\tref 2 bind 2 \n";

    fn format_copies(listing: &str) -> Vec<String> {
        parse_filters(listing)
            .into_iter()
            .filter_map(|listed| Some(listed.filter?.list_arguments().join(" ")))
            .collect()
    }

    #[test]
    fn libvirts_policer_is_found_on_both_interfaces() {
        let expected = ["protocol all bpf bytecode 1,6 0 0 4294967295 action police index 26"];
        assert_eq!(format_copies(TAP_FILTERS), expected);
        assert_eq!(format_copies(UPLINK_FILTERS), expected);
    }

    #[test]
    fn a_policer_for_some_frames_keeps_its_selector() {
        let listing = TAP_FILTERS.replace("00000000/00000000 at 0", "0a000001/ffffffff at 12").replace(" all ", " ip ");
        assert_eq!(
            format_copies(&listing),
            ["protocol ip u32 match u32 0x0a000001 0xffffffff at 12 action police index 26"]
        );
    }

    #[test]
    fn a_limit_that_cannot_be_copied_is_refused() {
        let is_kept = |listing: &str, can_copy| {
            RateLimits { tap: "tap0".into(), filters: parse_filters(listing) }.require_limits_kept(can_copy).is_ok()
        };
        assert!(is_kept(TAP_FILTERS, true) && !is_kept(TAP_FILTERS, false));
        for (old, new) in
            [("chain 0", "chain 1"), (" u32 ", " flower "), ("at 0", "at nexthdr+0"), ("key ht 800", "key ht 1")]
        {
            assert!(!is_kept(&TAP_FILTERS.replace(old, new), true), "{new}");
        }
    }
}
