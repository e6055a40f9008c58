//! `epochwall bench classify`: times the production index on pre-parsed headers.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{BufWriter, Write};
use std::net::{IpAddr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use az::Az;
use epochwall_classifier::{InstructionSet, Ipv4Key, Ipv6Key, Key, Lookup, Outcome, PolicyIndex};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Direction, RuleSet, classbench};
use serde::Serialize;

const BATCH_SIZE: usize = 64;
/// A short trace is repeated within a pass, so that reading the clock is negligible.
const MIN_PASS_PACKETS: usize = 1 << 16;
const TRACE_COLUMNS: [(&str, u32); 5] = [
    ("source", u32::MAX),
    ("destination", u32::MAX),
    ("source_port", u16::MAX as u32),
    ("destination_port", u16::MAX as u32),
    ("protocol", u8::MAX as u32),
];

#[derive(clap::Args)]
pub struct ClassifyArgs {
    /// ClassBench rule file. With several, the trace's sixth column is the 0-based index of each header's file
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    rules: Vec<PathBuf>,
    /// One header per line, in decimal: source destination source_port destination_port protocol
    #[arg(long, value_name = "FILE")]
    trace: PathBuf,
    /// Write the 0-based first matching line of each header, or -1
    #[arg(long, value_name = "OUT")]
    matches: Option<PathBuf>,
    /// How long to repeat the trace. The result is the median pass
    #[arg(long, default_value_t = 1000)]
    duration_ms: u64,
    /// Use this instruction set instead of the fastest: avx512, avx2, sse4.2 or portable
    #[arg(long, value_name = "NAME", value_parser = parse_instruction_set)]
    instruction_set: Option<InstructionSet>,
    /// Measure IPv6, with each address embedded in 2001:db8::/32
    #[arg(long)]
    ipv6: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    packets_per_second: f64,
    build_ms: f64,
    index_bytes: usize,
    rule_count: usize,
    header_count: usize,
    instruction_set: &'static str,
    /// The index's estimate of its slowest lookup.
    worst_case_ns: u32,
}

struct Header {
    fields: [u32; TRACE_COLUMNS.len()],
    policy_index: usize,
}

pub fn run_benchmark(args: &ClassifyArgs) -> anyhow::Result<()> {
    let rule_sets = args.rules.iter().map(|path| read_rules(path, args.ipv6)).collect::<anyhow::Result<Vec<_>>>()?;
    let headers = read_trace(&args.trace, rule_sets.len())?;
    let instruction_set = args.instruction_set.unwrap_or_else(|| InstructionSet::list_supported()[0]);

    let build_start = Instant::now();
    let indexes: Vec<_> = rule_sets.iter().map(PolicyIndex::build).collect();
    let build_time = build_start.elapsed();

    let duration = Duration::from_millis(args.duration_ms);
    let (packets_per_second, outcomes) = if args.ipv6 {
        measure_lookups(instruction_set, &indexes, &headers, duration, |[source, destination, ports @ .., protocol]| {
            let [source, destination] = [source, destination].map(embed_address);
            Ipv6Key::new(source, destination, protocol.az::<u8>(), ports[0].az::<u16>(), ports[1].az::<u16>())
        })
    } else {
        measure_lookups(instruction_set, &indexes, &headers, duration, |[source, destination, ports @ .., protocol]| {
            Ipv4Key::new(source, destination, protocol.az::<u8>(), ports[0].az::<u16>(), ports[1].az::<u16>())
        })
    };
    if let Some(path) = &args.matches {
        write_matches(path, &outcomes).with_context(|| format!("cannot write {}", path.display()))?;
    }

    let costs = indexes.iter().map(|index| index.get_lookup_cost(Direction::Ingress, args.ipv6));
    let report = Report {
        packets_per_second: packets_per_second.round(),
        build_ms: build_time.as_secs_f64() * 1e3,
        index_bytes: indexes.iter().map(PolicyIndex::get_size_bytes).sum(),
        rule_count: rule_sets.iter().map(RuleSet::len).sum(),
        header_count: headers.len(),
        instruction_set: instruction_set.get_name(),
        worst_case_ns: costs.max().unwrap_or(0),
    };
    let text = if args.json { serde_json::to_string(&report)? } else { format_report(&report) };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn format_report(report: &Report) -> String {
    let Report { build_ms, index_bytes, rule_count, header_count, instruction_set, .. } = report;
    format!(
        "{:.1} million packets/s ({header_count} headers, {instruction_set})\n\
         {rule_count} rules indexed in {build_ms:.2} ms and {index_bytes} bytes",
        report.packets_per_second / 1e6
    )
}

/// Returns the packets per second of the median pass, and the outcome of each header.
fn measure_lookups<K: Key>(
    instruction_set: InstructionSet,
    indexes: &[PolicyIndex],
    headers: &[Header],
    duration: Duration,
    create_key: impl Fn([u32; 5]) -> K,
) -> (f64, Vec<Outcome>) {
    let keys: Vec<_> = headers.iter().map(|header| create_key(header.fields)).collect();
    let policies: Vec<_> = headers.iter().map(|header| &indexes[header.policy_index]).collect();
    let mut outcomes = vec![Outcome::default(); keys.len()];
    let mut lookups = [Lookup { index: &indexes[0], direction: Direction::Ingress, key: K::default() }; BATCH_SIZE];
    let repeat_count = MIN_PASS_PACKETS.div_ceil(keys.len());
    let mut pass_times = Vec::new();
    let start = Instant::now();
    while pass_times.is_empty() || start.elapsed() < duration {
        let pass_start = Instant::now();
        for _ in 0..repeat_count {
            for (batch, outcomes) in outcomes.chunks_mut(BATCH_SIZE).enumerate() {
                let start = batch * BATCH_SIZE;
                let keys = &keys[start..][..outcomes.len()];
                if let [index] = indexes {
                    instruction_set.classify_keys(index, Direction::Ingress, black_box(keys), outcomes);
                    continue;
                }
                for ((lookup, &key), &index) in lookups.iter_mut().zip(keys).zip(&policies[start..]) {
                    lookup.key = key;
                    lookup.index = index;
                }
                instruction_set.classify_batch(black_box(&lookups[..outcomes.len()]), outcomes);
            }
        }
        pass_times.push(pass_start.elapsed());
    }
    pass_times.sort_unstable();
    ((repeat_count * keys.len()) as f64 / pass_times[pass_times.len() / 2].as_secs_f64(), outcomes)
}

fn parse_instruction_set(name: &str) -> Result<InstructionSet, String> {
    let supported = InstructionSet::list_supported();
    supported.iter().copied().find(|candidate| candidate.get_name() == name).ok_or_else(|| {
        let names: Vec<_> = supported.iter().map(|candidate| candidate.get_name()).collect();
        format!("this CPU supports {}", names.join(", "))
    })
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn read_rules(path: &Path, is_ipv6: bool) -> anyhow::Result<RuleSet> {
    let mut rules = classbench::parse_rules(&read_text(path)?).with_context(|| path.display().to_string())?;
    if is_ipv6 {
        for prefix in rules.iter_mut().flat_map(|rule| [&mut rule.source, &mut rule.destination]).flatten() {
            if let IpAddr::V4(address) = prefix.addr() {
                let address = Ipv6Addr::from_bits(embed_address(address.to_bits()));
                *prefix = IpNet::new(address.into(), 32 + prefix.prefix_len())?;
            }
        }
    }
    RuleSet::from_rules(rules).with_context(|| path.display().to_string())
}

fn embed_address(address: u32) -> u128 {
    0x2001_0db8 << 96 | u128::from(address) << 64
}

fn read_trace(path: &Path, policy_count: usize) -> anyhow::Result<Vec<Header>> {
    let text = read_text(path)?;
    let headers = (text.lines().enumerate())
        .filter(|(_, line)| !line.trim().is_empty())
        .map(|(index, line)| {
            parse_header(line, policy_count).with_context(|| format!("{}: line {}", path.display(), index + 1))
        })
        .collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!headers.is_empty(), "{} has no headers", path.display());
    Ok(headers)
}

/// Ignores further columns, such as the rule number that ClassBench's trace generator appends.
fn parse_header(line: &str, policy_count: usize) -> anyhow::Result<Header> {
    let mut columns = line.split_whitespace();
    let mut parse_column = |(name, max_value): (&str, u32)| {
        let Some(text) = columns.next() else { bail!("the {name} column is missing") };
        let value = text.parse().ok().filter(|&value| value <= max_value);
        value.with_context(|| format!("{name} {text:.40?}: use a decimal number from 0 to {max_value}"))
    };
    let mut header = Header { fields: [0; _], policy_index: 0 };
    for (field, column) in header.fields.iter_mut().zip(TRACE_COLUMNS) {
        *field = parse_column(column)?;
    }
    if policy_count > 1 {
        header.policy_index = parse_column(("policy index", policy_count.az::<u32>() - 1))? as usize;
    }
    Ok(header)
}

/// The priority of a ClassBench rule is its line index.
fn write_matches(path: &Path, outcomes: &[Outcome]) -> std::io::Result<()> {
    let mut writer = BufWriter::new(File::create(path)?);
    for outcome in outcomes {
        writeln!(writer, "{}", outcome.get_priority().map_or(-1, i64::from))?;
    }
    writer.flush()
}
