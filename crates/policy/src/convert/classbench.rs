//! ClassBench filters as public rules.

use anyhow::{Result, ensure};

use crate::{
    Id, MAX_RULES_PER_POLICY, PortRange, Rule, RuleSet,
    classbench::{Filter, iter_filters},
    fields::check_protocol_can_match,
    files::check_line_count,
    protocol,
    rule_set::RuleCollector,
};

/// Returns the rules and the warnings.
pub(super) fn convert_filters(text: &str) -> Result<(RuleSet, Vec<String>)> {
    check_line_count(text)?;
    let mut collector = RuleCollector::default();
    let (mut warnings, mut flag_lines) = (Vec::new(), Vec::new());
    for (index, filter) in iter_filters(text).enumerate() {
        ensure!(
            index < MAX_RULES_PER_POLICY,
            "the file exceeds the limit of {MAX_RULES_PER_POLICY} filters per policy"
        );
        let Filter { rule, has_flags } = filter?;
        let line = u64::from(rule.priority) + 1;
        flag_lines.extend(has_flags.then_some(line));
        let has_ports = rule.source_ports != PortRange::ANY || rule.destination_ports != PortRange::ANY;
        match rule.protocol {
            None if has_ports => {
                warnings.push(format!("line {line}: ports without a protocol; converted for tcp, udp and sctp only"));
                for name in ["tcp", "udp", "sctp"] {
                    let id = Id::from_validated(&format!("{}-{name}", rule.id));
                    collector.push_rule(&Rule { id, protocol: protocol::get_number(name), ..rule.clone() })?;
                }
            }
            Some(number) if has_ports && !protocol::has_ports(number) => {
                warnings.push(format!("line {line}: protocol {number} has no ports; the filter is omitted"));
            }
            Some(number) if check_protocol_can_match(&rule).is_err() => {
                warnings
                    .push(format!("line {line}: protocol {number} is an IPv6 extension header; the filter is omitted"));
            }
            _ => collector.push_rule(&rule)?,
        }
    }
    if let Some(first_line) = flag_lines.first() {
        warnings.push(format!(
            "flags: rules cannot test TCP flags, so every filter with a nonzero mask in column 6 now allows any flags \
             ({} in total, the first on line {first_line})",
            flag_lines.len()
        ));
    }
    Ok((collector.finish()?, warnings))
}
