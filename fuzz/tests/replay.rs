//! Every target takes its seeds, and each input that once made it fail.

use std::fs;
use std::path::Path;

use spectramesh_fuzz::TARGETS;

#[test]
fn seeds_and_earlier_failures_do_no_harm() {
    for target in TARGETS {
        (target.seeds)().iter().for_each(|seed| target.run(seed));
    }
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions");
    for folder in fs::read_dir(regressions).unwrap().map(Result::unwrap) {
        let target = TARGETS.iter().find(|target| folder.file_name() == target.name).unwrap();
        for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
            println!("{}", file.path().display());
            target.run(&fs::read(file.path()).unwrap());
        }
    }
}
