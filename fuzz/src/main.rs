//! libFuzzer on the target that `SPECTRAMESH_FUZZ_TARGET` names. The script `run` starts it.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use spectramesh_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("SPECTRAMESH_FUZZ_TARGET").unwrap_or_default();
    let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("choose one of the targets {names:?}"))
});

fn write_seeds() {
    let Some(folder) = std::env::var_os("SPECTRAMESH_FUZZ_SEEDS") else { return };
    for (number, seed) in (TARGET.seeds)().iter().enumerate() {
        std::fs::write(Path::new(&folder).join(format!("seed-{number}")), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |bytes: &[u8]| TARGET.run(bytes));
