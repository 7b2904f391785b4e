//! A short `spectramesh chaos`, small enough for two busy cores.

use std::process::Command;

#[test]
fn a_short_run_of_faults_breaks_no_promise() {
    let flags = "chaos --seed 1 --seconds 20 --labs 6 --batches-per-s 8 --json";
    let run =
        Command::new(env!("CARGO_BIN_EXE_spectramesh")).args(flags.split(' ')).output().unwrap();
    let printed = String::from_utf8_lossy(&run.stdout);
    assert!(run.status.success(), "{printed}{}", String::from_utf8_lossy(&run.stderr));
    let report: serde_json::Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    assert_eq!(report["violations"], 0);
    for (figure, least) in [
        ("faults", 7),
        ("answers", 50),
        ("deposits", 20),
        ("withdrawals", 3),
        ("policy_changes", 2),
        ("access_decisions", 10),
        ("restores", 1),
        ("blocks", 10),
        ("removal_probes", 100),
    ] {
        assert!(report[figure].as_u64() >= Some(least), "too few {figure}: {printed}");
    }
}
