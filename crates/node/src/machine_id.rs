//! Which processes share their clocks.

use search::MachineId;

/// Linux draws it at each boot, and containers see their host's.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Machines that have no such file all pass for one.
pub fn own() -> MachineId {
    let id = std::fs::read_to_string(BOOT_ID).unwrap_or_default();
    let digits = id.chars().filter_map(|digit| digit.to_digit(16));
    MachineId(digits.fold(0, |id, digit| id.rotate_left(4) ^ u64::from(digit)))
}
