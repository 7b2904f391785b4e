//! Which processes share their clocks.

use std::sync::LazyLock;

/// Linux draws it at each boot, and containers see their host's.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Machines that have no such file all pass for one.
pub fn machine_id() -> u64 {
    static OWN: LazyLock<u64> = LazyLock::new(|| {
        let id = std::fs::read_to_string(BOOT_ID).unwrap_or_default();
        let digits = id.chars().filter_map(|digit| digit.to_digit(16));
        digits.fold(0, |id, digit| id.rotate_left(4) ^ u64::from(digit))
    });
    *OWN
}
