use super::*;

const MILLISECOND: i64 = 1_000_000;
const SECOND: i64 = 1000 * MILLISECOND;
/// The rates of the slewed clocks, in thousandths: the kernel's limits, chrony's default limits, and no slewing.
const RATES: [i64; 5] = [775, 917, 1000, 1083, 1225];

/// The kernel's clocks. Each read takes 20 ns.
struct SimulatedKernel {
    rate_per_mille: i64,
    raw_time: Cell<i64>,
    suspended_time: Cell<i64>,
    read_count: Cell<usize>,
    /// The thread is descheduled for 3 s before the read with this index.
    delayed_read: Cell<Option<usize>>,
    measured_suspended_time: AtomicI64,
}

impl SimulatedKernel {
    fn new(rate_per_mille: i64) -> Self {
        Self {
            rate_per_mille,
            raw_time: Cell::new(100 * SECOND),
            suspended_time: Cell::new(0),
            read_count: Cell::new(0),
            delayed_read: Cell::new(None),
            measured_suspended_time: AtomicI64::new(i64::MIN),
        }
    }

    fn run_for(&self, duration: i64) {
        self.raw_time.update(|time| time + duration);
    }

    fn suspend_for(&self, duration: i64) {
        self.suspended_time.update(|time| time + duration);
    }

    fn read_clock(&self, clock: ClockId) -> i64 {
        let is_delayed = self.delayed_read.get() == Some(self.read_count.get());
        self.read_count.update(|count| count + 1);
        self.run_for(if is_delayed { 3 * SECOND } else { 20 });
        let monotonic_time = self.raw_time.get() * self.rate_per_mille / 1000;
        match clock {
            ClockId::MonotonicRaw => self.raw_time.get(),
            ClockId::Monotonic => monotonic_time,
            ClockId::Boottime => monotonic_time + self.suspended_time.get(),
            other => panic!("clock {other:?} is not simulated"),
        }
    }

    fn get_true_time(&self) -> i64 {
        LEASE_CLOCK_ORIGIN_NS + self.raw_time.get() + self.suspended_time.get()
    }

    fn check_lease_clock(&self) {
        let earliest = self.get_true_time() - 100;
        let reading = measure_lease_clock(&|clock| self.read_clock(clock), &self.measured_suspended_time);
        let expected = earliest..=self.get_true_time();
        assert!(expected.contains(&reading), "{reading} is outside {expected:?} at rate {}", self.rate_per_mille);
    }
}

#[test]
fn lease_clock_counts_suspension_and_ignores_slewing() {
    for kernel in RATES.map(SimulatedKernel::new) {
        for _ in 0..3 {
            kernel.check_lease_clock();
            kernel.run_for(5 * SECOND);
            kernel.check_lease_clock();
            kernel.suspend_for(7 * SECOND);
        }
    }
}

#[test]
fn delay_between_two_reads_neither_hides_nor_invents_a_suspension() {
    for read_index in 0..4 {
        for suspended_time in [0, SECOND] {
            let kernel = SimulatedKernel::new(917);
            kernel.check_lease_clock();
            kernel.suspend_for(suspended_time);
            kernel.delayed_read.set(Some(kernel.read_count.get() + read_index));
            kernel.check_lease_clock();
            kernel.check_lease_clock();
        }
    }
}

#[test]
fn upper_bound_is_close_and_mostly_takes_one_read() {
    for kernel in RATES.map(SimulatedKernel::new) {
        let bound = Cell::new(UpperBound::EXPIRED);
        let mut previous_reading = Duration::ZERO;
        let call_count = 10_000;
        for index in 0..call_count {
            kernel.run_for(1000);
            if index % 1000 == 999 {
                kernel.suspend_for(index * 20);
            }
            let reading = read_upper_bound(&bound, &|clock| kernel.read_clock(clock), &kernel.measured_suspended_time);
            let true_time = to_duration(kernel.get_true_time());
            let expected = true_time..true_time + Duration::from_micros(100);
            assert!(reading >= std::mem::replace(&mut previous_reading, reading));
            assert!(expected.contains(&reading), "{reading:?} is outside {expected:?}");
        }
        assert!(kernel.read_count.get() < 11_000, "{} reads in {call_count} calls", kernel.read_count.get());
    }
}

#[test]
fn converted_boot_time_is_never_later_than_the_true_time() {
    for kernel in RATES.map(SimulatedKernel::new) {
        let boot_time = to_duration(kernel.read_clock(ClockId::Boottime));
        let true_time = to_duration(kernel.get_true_time());
        kernel.run_for(SECOND);
        let converted =
            convert_boot_time(boot_time, &|clock| kernel.read_clock(clock), &kernel.measured_suspended_time);
        let expected = true_time - Duration::from_millis(650)..=true_time;
        assert!(expected.contains(&converted), "{converted:?} is outside {expected:?}");
    }
}

#[test]
fn boot_clock_reaches_a_converted_deadline_before_the_lease_ends() {
    for (rate, delayed_read) in RATES.into_iter().flat_map(|rate| [None, Some(0), Some(1)].map(|read| (rate, read))) {
        let kernel = SimulatedKernel::new(rate);
        let deadline = kernel.get_true_time() + 10 * SECOND;
        let convert_deadline = || {
            convert_lease_deadline(
                to_duration(deadline),
                &|clock| kernel.read_clock(clock),
                &kernel.measured_suspended_time,
            )
        };
        kernel.delayed_read.set(delayed_read);
        let converted = convert_deadline().unwrap();
        assert!(to_duration(kernel.read_clock(ClockId::Boottime) + SECOND) < converted, "{rate}");
        kernel.run_for(deadline - kernel.get_true_time());
        assert!(converted < to_duration(kernel.read_clock(ClockId::Boottime)), "{rate}");
        assert_eq!(convert_deadline(), None);
    }
}

#[test]
fn system_clocks_agree_with_each_other() {
    let start = read_lease_clock();
    assert!(read_lease_clock_upper_bound() >= start);
    let authority_start = read_authority_clock();
    sleep_on_authority_clock(Duration::from_millis(5));
    assert!(read_authority_clock() - authority_start >= Duration::from_millis(5));
    assert!(read_lease_clock() - start >= Duration::from_millis(5));
    let converted = convert_boot_time_to_lease_time(read_boot_clock());
    assert!((start - Duration::from_secs(60)..=read_lease_clock()).contains(&converted));
}

#[test]
fn namespace_offset_is_that_of_the_boot_clock() {
    assert_eq!(parse_boot_clock_offset("monotonic     5     0\nboottime     -60     7\n"), Some(-59_999_999_993));
    assert_eq!(parse_boot_clock_offset("1 5 0\n7 2 0\n"), Some(2_000_000_000));
    assert_eq!(parse_boot_clock_offset("monotonic 5 0\n"), None);
}
