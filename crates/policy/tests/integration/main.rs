mod addresses;
mod convert;
mod files;
mod limits;
mod owners;
mod partial_input;
mod ports;
mod references;
mod revocations;
mod rule_set;
mod validation;

#[track_caller]
fn assert_contains(message: &str, expected_parts: &[&str]) {
    for expected in expected_parts {
        assert!(message.contains(expected), "expected {expected:?} in: {message}");
    }
}
