//! Measures builds and changes on ClassBench rule files, and prints a Markdown table.
//!
//! `cargo run --release -p epochwall-classifier --example measure_changes -- FILE...`

use std::alloc::{GlobalAlloc, Layout, System};
use std::error::Error;
use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Rule, RuleDelta, RuleSet, classbench};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

const BUILD_COUNT: usize = 21;
const WARM_CHANGE_COUNT: usize = 10_000;
const LARGE_CHANGE_COUNT: usize = 300;
const COLD_CHANGE_COUNT: usize = 300;
/// Larger than the last-level cache.
const EVICTION_BYTES: usize = 96 << 20;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods forward their arguments unchanged to the system allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn main() -> Result<(), Box<dyn Error>> {
    println!(
        "| File | Build, ns per rule | Peak bytes per rule | Change, µs: p50 / p99 | Cold data | Cold data and code | Changes per rebuild | 100 rules, µs |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for path in std::env::args().skip(1) {
        let rules = classbench::parse_rules(&std::fs::read_to_string(&path)?)?;
        let set = RuleSet::from_rules(rules.clone())?;
        let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
        PEAK_BYTES.store(initial_bytes, Relaxed);
        let mut build_times: Vec<_> = (0..BUILD_COUNT).map(|_| time_call(|| drop(PolicyIndex::build(&set)))).collect();
        let peak_bytes = (PEAK_BYTES.load(Relaxed) - initial_bytes) / set.len();
        let build_ns = get_percentile(&mut build_times, 50).as_nanos() / set.len() as u128;

        let (warm_times, rebuild_count) = measure_changes(rules.clone(), 1, WARM_CHANGE_COUNT, &mut [], false)?;
        let (large_times, _) = measure_changes(rules.clone(), 100, LARGE_CHANGE_COUNT, &mut [], false)?;
        let mut eviction_buffer = vec![0; EVICTION_BYTES];
        let (cold_data_times, _) = measure_changes(rules.clone(), 1, COLD_CHANGE_COUNT, &mut eviction_buffer, true)?;
        let (cold_times, _) = measure_changes(rules, 1, COLD_CHANGE_COUNT, &mut eviction_buffer, false)?;
        let [warm, cold_data, cold, large] = [warm_times, cold_data_times, cold_times, large_times].map(|mut times| {
            let [median, tail] = [50, 99].map(|percent| get_percentile(&mut times, percent).as_secs_f64() * 1e6);
            format!("{median:.1} / {tail:.1}")
        });
        println!(
            "| {path} | {build_ns} | {peak_bytes} | {warm} | {cold_data} | {cold} | {} | {large} |",
            WARM_CHANGE_COUNT / rebuild_count.max(1)
        );
    }
    Ok(())
}

/// Holds back some `rules`, then alternately adds `change_size` of those and removes as many. Each time includes
/// freeing the old version. Returns the times, and how often the index asked for a rebuild. `warms_code` changes another
/// index between the eviction and the timed change, as on a machine where changes are frequent.
fn measure_changes(
    mut rules: Vec<Rule>,
    change_size: usize,
    change_count: usize,
    eviction_buffer: &mut [u8],
    warms_code: bool,
) -> Result<(Vec<Duration>, usize), Box<dyn Error>> {
    let mut random = StdRng::seed_from_u64(1);
    rules.shuffle(&mut random);
    let mut absent_rules = rules.split_off(rules.len() - change_size.max(rules.len() / 10));
    let mut index = PolicyIndex::build(&RuleSet::from_rules(rules.clone())?);
    let other_index = PolicyIndex::build(&RuleSet::from_rules(rules[..rules.len().min(100)].to_vec())?);
    let other_delta = RuleDelta { added: RuleSet::from_rules(absent_rules[..1].to_vec())?, ..RuleDelta::default() };
    let (mut times, mut rebuild_count) = (Vec::new(), 0);
    for change in 0..change_count {
        let mut delta = RuleDelta::default();
        let (source, target, changed) = if change % 2 == 0 {
            (&mut absent_rules, &mut rules, &mut delta.added)
        } else {
            (&mut rules, &mut absent_rules, &mut delta.removed)
        };
        let moved = Vec::from_iter((0..change_size).map(|_| source.swap_remove(random.random_range(0..source.len()))));
        *changed = RuleSet::from_rules(moved.clone())?;
        target.extend(moved);
        black_box(&mut *eviction_buffer).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        if warms_code {
            black_box(other_index.apply_delta(&other_delta).and_then(|index| index.apply_delta(&other_delta.invert())));
        }
        // A delta has just been decoded when an agent applies it.
        black_box(delta.iter_ids().count());
        times.push(time_call(|| index = index.apply_delta(&delta).expect("a small delta is patched")));
        if index.needs_rebuild() {
            index = PolicyIndex::build(&RuleSet::from_rules(rules.clone())?);
            rebuild_count += 1;
        }
    }
    Ok((times, rebuild_count))
}

fn time_call(call: impl FnOnce()) -> Duration {
    let start = Instant::now();
    call();
    start.elapsed()
}

fn get_percentile(times: &mut [Duration], percent: usize) -> Duration {
    *times.select_nth_unstable(times.len() * percent / 100).1
}
