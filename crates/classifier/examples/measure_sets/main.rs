//! Times a policy of 1,000 rules that name sets, and checks every match. Prints one JSON line per kind of traffic.
//!
//! `benchmarks/classifier/compare_sets.py` runs it beside `rte_acl`.

mod workload;

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, BufWriter, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_classifier::{
    BoundSets, InstructionSet, Ipv4Key, Ipv6Key, Key, Outcome, PolicyIndex, SetBindings, SetIndex, SetReplacement,
};
use epochwall_policy::{Direction, RuleSet, protocol};
use rand::prelude::*;
use workload::{Header, Prefix, Shape, Traffic, Workload, create_reference};

const BATCH_SIZE: usize = 64;

#[derive(Parser)]
struct Arguments {
    shape: Shape,
    /// Per set
    #[arg(long, default_value_t = 50_000)]
    member_count: usize,
    #[arg(long)]
    ipv6: bool,
    /// Search the sets one by one, as a VM does until its set index is built
    #[arg(long)]
    without_set_index: bool,
    /// Remove this many members and add them again, one by one, before the traffic
    #[arg(long, default_value_t = 10)]
    edit_count: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1 << 18)]
    header_count: usize,
    /// How long to repeat each trace. The result is the median pass
    #[arg(long, default_value_t = 200)]
    duration_ms: u64,
    /// avx512, avx2, sse4.2 or portable; the fastest by default
    #[arg(long)]
    instruction_set: Option<String>,
    /// Write the rules with each set expanded, in ClassBench form, and the traces with their matching rules
    #[arg(long, conflicts_with = "ipv6")]
    output_directory: Option<PathBuf>,
}

struct Classifier<'a> {
    instruction_set: InstructionSet,
    index: &'a PolicyIndex,
    sets: BoundSets<'a>,
    duration: Duration,
}

fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let random = &mut StdRng::seed_from_u64(arguments.seed);
    let workload = Workload::generate(arguments.shape, arguments.member_count, arguments.ipv6, random);
    let rules = RuleSet::from_rules(workload.list_rules()).map_err(io::Error::other)?;
    let build_start = Instant::now();
    let index = PolicyIndex::build(&rules);
    let build_ms = build_start.elapsed().as_secs_f64() * 1e3;
    let mut bindings: SetBindings = (workload.sets.iter().enumerate())
        .map(|(number, set)| {
            let set: AddressSet = set.iter().map(|&prefix| workload.convert_prefix(prefix)).collect();
            (create_reference(number), set.with_host_tables())
        })
        .collect();
    let build_start = Instant::now();
    let set_index = (!arguments.without_set_index).then(|| Arc::new(SetIndex::build(&bindings)));
    let set_index_build_ms = build_start.elapsed().as_secs_f64() * 1e3;
    let mut adoption_times = Vec::new();
    for _ in 0..arguments.edit_count {
        let set_number = random.random_range(0..workload.sets.len());
        let member = workload.convert_prefix(*workload.sets[set_number].choose(random).expect("a set has members"));
        let reference = create_reference(set_number);
        let position = bindings.iter().position(|(other, _)| *other == reference).expect("every set is bound");
        for (removed, added) in [(vec![member], vec![]), (vec![], vec![member])] {
            let set =
                bindings.get(&reference).expect("every set is bound").apply_delta(&AddressDelta { removed, added });
            bindings.replace_set(position, &SetReplacement::new(set));
            let start = Instant::now();
            black_box(index.plan_set_search(&bindings, set_index.as_ref()));
            adoption_times.push(start.elapsed());
        }
    }
    adoption_times.sort_unstable();
    let plan = index.plan_set_search(&bindings, set_index.as_ref()).expect("every set is bound");
    let is_selected =
        |set: &InstructionSet| arguments.instruction_set.as_ref().is_none_or(|name| name == set.get_name());
    let instruction_set = InstructionSet::list_supported().into_iter().find(is_selected);
    let classifier = Classifier {
        instruction_set: instruction_set.ok_or_else(|| io::Error::other("this CPU lacks --instruction-set"))?,
        index: &index,
        sets: plan.bind_sets(&bindings),
        duration: Duration::from_millis(arguments.duration_ms),
    };
    if let Some(directory) = &arguments.output_directory {
        fs::create_dir_all(directory)?;
        write_expanded_rules(directory, &workload)?;
    }
    for &traffic in Traffic::value_variants() {
        let name = traffic.to_possible_value().expect("no variant is skipped").get_name().to_owned();
        let headers = workload.generate_trace(traffic, arguments.header_count, random);
        let (packets_per_second, matches) = if arguments.ipv6 {
            classifier.measure_trace(&headers, |&Header { addresses, ports }| {
                let [source, destination] = addresses.map(Workload::embed_address);
                Ipv6Key::new(source, destination, protocol::TCP, ports[0], ports[1])
            })
        } else {
            classifier.measure_trace(&headers, |&Header { addresses, ports }| {
                Ipv4Key::new(addresses[0], addresses[1], protocol::TCP, ports[0], ports[1])
            })
        };
        assert!(matches == workload.find_matches(&headers), "the {name} trace has a wrong match");
        if let Some(directory) = &arguments.output_directory {
            write_trace(&directory.join(&name), &headers, &matches)?;
        }
        let report = serde_json::json!({
            "traffic": name,
            "packets_per_second": packets_per_second.round(),
            "matched_count": matches.iter().flatten().count(),
            "build_ms": build_ms,
            "index_bytes": index.get_size_bytes(),
            "set_index_build_ms": set_index_build_ms,
            "set_index_bytes": set_index.as_ref().map(|set_index| set_index.get_size_bytes()),
            "adoption_us": adoption_times.get(adoption_times.len() / 2).map(|time| time.as_secs_f64() * 1e6),
            "worst_case_ns": index.get_lookup_cost_with_plan(Direction::Ingress, arguments.ipv6, &plan),
        });
        writeln!(io::stdout(), "{report}")?;
    }
    Ok(())
}

impl Classifier<'_> {
    /// Returns the packets per second of the median pass, and the priority of each header's match.
    fn measure_trace<K: Key>(&self, headers: &[Header], create_key: impl Fn(&Header) -> K) -> (f64, Vec<Option<u32>>) {
        let keys: Vec<_> = headers.iter().map(create_key).collect();
        let mut outcomes = vec![Outcome::default(); keys.len()];
        let (mut pass_times, start) = (Vec::new(), Instant::now());
        while pass_times.is_empty() || start.elapsed() < self.duration {
            let pass_start = Instant::now();
            for (keys, outcomes) in keys.chunks(BATCH_SIZE).zip(outcomes.chunks_mut(BATCH_SIZE)) {
                self.instruction_set.classify_keys_with_sets(
                    self.index,
                    Direction::Ingress,
                    self.sets,
                    black_box(keys),
                    outcomes,
                );
            }
            pass_times.push(pass_start.elapsed());
        }
        pass_times.sort_unstable();
        let rate = keys.len() as f64 / pass_times[pass_times.len() / 2].as_secs_f64();
        (rate, outcomes.into_iter().map(Outcome::get_priority).collect())
    }
}

/// Every rule expands to the same number of consecutive lines.
fn write_expanded_rules(directory: &Path, workload: &Workload) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(directory.join("expanded.rules"))?);
    let format_prefix = |prefix: &Prefix| format!("{}/{}", Ipv4Addr::from_bits(prefix.first), prefix.get_length());
    for rule in &workload.rules {
        let destinations =
            rule.destination_set.map_or(&[Prefix { first: 0, last: u32::MAX }][..], |set| &workload.sets[set]);
        for source in workload.sets[rule.source_set].iter().map(format_prefix) {
            for destination in destinations.iter().map(format_prefix) {
                writeln!(
                    file,
                    "@{source}\t{destination}\t0 : 65535\t{} : {}\t0x06/0xFF",
                    rule.ports.first, rule.ports.last
                )?;
            }
        }
    }
    file.flush()
}

fn write_trace(path: &Path, headers: &[Header], matches: &[Option<u32>]) -> io::Result<()> {
    let format_header = |Header { addresses, ports }: &Header| {
        format!("{} {} {} {} {}\n", addresses[0], addresses[1], ports[0], ports[1], protocol::TCP)
    };
    fs::write(path.with_extension("trace"), headers.iter().map(format_header).collect::<String>())?;
    let format_match = |priority: &Option<u32>| format!("{}\n", priority.map_or(-1, i64::from));
    fs::write(path.with_extension("matches"), matches.iter().map(format_match).collect::<String>())
}
