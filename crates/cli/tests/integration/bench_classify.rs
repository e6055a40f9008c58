//! `epochwall bench classify`.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

const RULES: &str = "@10.1.0.0/16\t0.0.0.0/0\t0 : 65535\t80 : 90\t0x06/0xFF\t0x1000/0x1000\t\r\n\
                     @10.0.0.0/8\t192.168.0.1/32\t0 : 65535\t0 : 65535\t0x00/0x00\t0x0000/0x0000\t\r\n";

fn run_benchmark(directory: &Path, trace: &str, extra_arguments: &[&str]) -> Output {
    fs::write(directory.join("rules"), RULES).unwrap();
    fs::write(directory.join("trace"), trace).unwrap();
    Command::new(env!("CARGO_BIN_EXE_epochwall"))
        .current_dir(directory)
        .args("bench classify --rules rules --trace trace --matches matches --json --duration-ms 0".split(' '))
        .args(extra_arguments)
        .output()
        .unwrap()
}

#[test]
fn classify_writes_the_first_matching_line_of_each_header() {
    let directory = tempfile::tempdir().unwrap();
    // 10.1.0.1 to 192.168.0.1, then to 192.168.0.2. ClassBench's trace generator appends a rule number.
    let trace = "167837697 3232235521 1 90 6\n167837697\t3232235521\t1\t91\t6\t7\n167837697 3232235522 1 80 17\n";
    for extra_arguments in [&[][..], &["--ipv6"], &["--instruction-set", "portable"]] {
        let output = run_benchmark(directory.path(), &trace.repeat(100), extra_arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(fs::read_to_string(directory.path().join("matches")).unwrap(), "0\n1\n-1\n".repeat(100));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        for name in ["packets_per_second", "build_ms", "index_bytes"] {
            assert!(report[name].as_f64().unwrap() > 0.0, "{name} in {report}");
        }
    }
}

#[test]
fn classify_names_the_line_and_column_of_a_bad_header() {
    let directory = tempfile::tempdir().unwrap();
    for (trace, expected) in [
        ("1 2 3 4 6\n1 2 3 65536 6\n", "trace: line 2: destination_port \"65536\""),
        ("10.0.0.1 2 3 4 6\n", "trace: line 1: source \"10.0.0.1\""),
        ("1 2 3 4\n", "trace: line 1: the protocol column is missing"),
        ("\n", "trace has no headers"),
    ] {
        let output = run_benchmark(directory.path(), trace, &[]);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{message}");
    }
}
